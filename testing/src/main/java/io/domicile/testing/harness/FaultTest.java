package io.domicile.testing.harness;

import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Topology;
import io.domicile.server.pki.PemFiles;
import io.domicile.testing.history.Call;
import io.domicile.testing.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One run of the harness: start a cluster, apply load and faults, heal, and check. */
final class FaultTest {
    /** Bounds every wait for progress without faults. It allows for nine JVMs on two busy cores. */
    static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    /** Lets followers apply the last entries before the audit, which judges each node by its own state. */
    private static final Duration IDLE_TIME_BEFORE_AUDIT = Duration.ofSeconds(3);

    /**
     * The parameters of a run. The seed fixes the faults and the requests, but not their interleaving.
     *
     * @param duration how long faults are injected; extended until every kind has occurred once
     * @param changesMembership whether nodes are also added, drained, removed and replaced
     * @param combinesFeatures whether purges, deadlines, feed readers and backup agents are added
     * @param directory an empty directory for the cluster, the history and the marker receptions
     */
    record Settings(
            long seed,
            Duration duration,
            int customerCount,
            int nodesPerRegion,
            boolean changesMembership,
            boolean combinesFeatures,
            Path directory) {}

    private final Settings settings;
    private final RunLog log;
    private final SplittableRandom random;
    private final AllowedSets allowedSets = new AllowedSets();

    FaultTest(Settings settings, RunLog log) {
        this.settings = settings;
        this.log = log;
        random = new SplittableRandom(settings.seed());
    }

    /** Reports its findings to the log. */
    void runTest() throws IOException, InterruptedException {
        TrafficChecker trafficChecker = new TrafficChecker(allowedSets, log);
        try (ProxiedCluster cluster = ProxiedCluster.create(
                settings.directory().resolve("cluster"), settings.nodesPerRegion(), trafficChecker, log::printEvent)) {
            // The nodes are detached, so they would outlive an interrupted run.
            Thread shutdownHook = new Thread(cluster::killNodesAndHalt);
            Runtime.getRuntime().addShutdownHook(shutdownHook);
            try {
                cluster.getProcesses().start();
                try (RecordingClients clients = new RecordingClients(
                        cluster.getProcesses().getDirectory(), settings.changesMembership(), log)) {
                    runWorkload(cluster, clients);
                }
            } finally {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
            }
        }
        trafficChecker.writeReceptions(settings.directory().resolve("marker-receptions.csv"));
    }

    private void runWorkload(ProxiedCluster cluster, RecordingClients clients)
            throws IOException, InterruptedException {
        FileChecker fileChecker = new FileChecker(allowedSets, log);
        cluster.getProcesses().getStatus().nodes().forEach(fileChecker::addNode);
        MoveChecker moveChecker =
                new MoveChecker(readAuthorities(cluster.getProcesses().getDirectory()), allowedSets, fileChecker, log);
        Workload.Services services = new Workload.Services(clients, allowedSets, moveChecker, new TaskGroup(log), log);
        RetentionWorkload retention = new RetentionWorkload(services);
        List<BackupWorkload> backups = new ArrayList<>();
        if (settings.combinesFeatures()) {
            SplittableRandom featureRandom = new SplittableRandom(Long.reverseBytes(settings.seed()));
            for (String jurisdiction : clients.listJurisdictions()) {
                String region = clients.chooseRegion(jurisdiction, featureRandom);
                backups.add(new BackupWorkload(cluster, region, settings.changesMembership(), fileChecker, log));
            }
            retention.startWorkers(featureRandom);
            backups.forEach(backup -> backup.startFaults(featureRandom.split()));
        }
        Workload workload = new Workload(services);
        workload.startCustomers(settings.customerCount(), random.split());

        // Its own stream leaves the draws of the faults and of the other requests unchanged.
        TransferWorkload transfers = new TransferWorkload(clients, log, new SplittableRandom(~settings.seed()));
        transfers.startTransfers();
        PartWorkload parts = new PartWorkload(clients, log);
        parts.startWorkers(new SplittableRandom(Long.reverse(settings.seed())));

        Path backupDirectory = settings.directory().resolve("backups");
        List<NodeSupervisor> supervisors = clients.listJurisdictions().stream()
                .map(jurisdiction -> new NodeSupervisor(
                        cluster.getProcesses(),
                        clients.chooseAdminClient(jurisdiction, random),
                        fileChecker,
                        backupDirectory,
                        log))
                .toList();
        List<CallChecker.Outage> outages = injectFaults(cluster, clients, supervisors, fileChecker);
        for (BackupWorkload backup : backups) {
            backup.stopFaults();
        }

        log.printEvent("all faults are healed; waiting for the moves to finish");
        Map<Integer, String> residences = workload.finishCustomers(RECOVERY_TIMEOUT);
        transfers.finishTransfers(RECOVERY_TIMEOUT);
        parts.finishWorkers(RECOVERY_TIMEOUT);
        retention.finishWorkers(RECOVERY_TIMEOUT);
        for (NodeSupervisor supervisor : supervisors) {
            supervisor.waitForRecovery(RECOVERY_TIMEOUT);
        }

        log.printEvent("checking the files and the history");
        clients.listJurisdictions().forEach(fileChecker::checkJurisdiction);
        residences.forEach(fileChecker::checkDurability);
        for (NodeSupervisor supervisor : supervisors) {
            // A flipped bit that nothing has read would be a finding.
            supervisor.replaceCorruptedDisk();
            supervisor.waitForRecovery(RECOVERY_TIMEOUT);
        }
        for (BackupWorkload backup : backups) {
            backup.checkCopies(settings.directory());
        }
        if (settings.combinesFeatures()) {
            clients.listJurisdictions().forEach(fileChecker::checkJurisdiction);
            residences.forEach(fileChecker::checkAgentCopies);
        }
        Thread.sleep(IDLE_TIME_BEFORE_AUDIT);
        cluster.getProcesses().stop();
        AuditChecker.checkCluster(cluster.getProcesses().getDirectory().root(), log);
        List<Call> history = clients.getHistory();
        CallChecker.checkHistory(history, outages, log);
        HistoryFile.writeCalls(settings.directory().resolve("history.jsonl"), history);
    }

    /** Runs one injector per jurisdiction. Their first faults together cover every kind. */
    private List<CallChecker.Outage> injectFaults(
            ProxiedCluster cluster, RecordingClients clients, List<NodeSupervisor> supervisors, FileChecker fileChecker)
            throws InterruptedException {
        List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
        Collections.shuffle(kinds, random);
        TaskGroup tasks = new TaskGroup(log);
        List<FaultInjector> injectors = new ArrayList<>();
        for (int index = 0; index < supervisors.size(); index++) {
            Topology.Jurisdiction jurisdiction =
                    cluster.getTopology().jurisdictions().get(index);
            NodeSupervisor supervisor = supervisors.get(index);
            MembershipOperator operator = settings.changesMembership()
                    ? new MembershipOperator(cluster, clients, supervisor, fileChecker, log)
                    : null;
            FaultInjector injector = new FaultInjector(cluster, jurisdiction, supervisor, operator, log);
            List<FaultKind> initialKinds = IntStream.iterate(
                            index, kindIndex -> kindIndex < kinds.size(), kindIndex -> kindIndex + supervisors.size())
                    .mapToObj(kinds::get)
                    .toList();
            SplittableRandom injectorRandom = random.split();
            injectors.add(injector);
            tasks.startTask(
                    "faults of " + jurisdiction.name(),
                    () -> injector.injectFaults(initialKinds, settings.duration(), injectorRandom));
        }
        tasks.joinAll(settings.duration().plus(RECOVERY_TIMEOUT.multipliedBy(5)));
        return injectors.stream()
                .flatMap(injector -> injector.getOutages().stream())
                .toList();
    }

    private static Map<String, X509Certificate> readAuthorities(ClusterDirectory directory) throws IOException {
        Map<String, X509Certificate> authorities = new HashMap<>();
        for (Topology.Jurisdiction jurisdiction : directory.topology().jurisdictions()) {
            authorities.put(
                    jurisdiction.name(),
                    PemFiles.readCertificate(directory.getAuthorityCertificateFile(jurisdiction.name())));
        }
        return authorities;
    }
}
