package io.domicile.testing.harness;

import static io.domicile.testing.harness.ClientRetries.callUntilSuccess;

import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalStatus;
import io.domicile.client.BlockingClient;
import io.domicile.client.CustomerPage;
import io.domicile.client.CustomerQuery;
import io.domicile.client.DomicileClient;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Role;
import io.domicile.testing.harness.RunLog.Check;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.SplittableRandom;

/** The backup agent and the feed reader of one jurisdiction. It kills the agent, and compares both with the final records. */
final class BackupWorkload {
    private static final int MIN_UPTIME_MILLIS = 2_000;
    private static final int MAX_UPTIME_MILLIS = 20_000;
    private static final int MAX_DOWNTIME_MILLIS = 3_000;

    private final LocalCluster processes;
    private final LocalStatus.Backup agent;
    private final DomicileClient feedClient;
    private final FeedFollower follower;
    private final TaskGroup faultTasks;
    private final TaskGroup readerTasks;
    private final RunLog log;
    private volatile boolean isStopping;

    /** Starts an agent and a reader in {@code region}. */
    BackupWorkload(ProxiedCluster cluster, String region, boolean allowsRecoveries, FileChecker fileChecker, RunLog log)
            throws IOException {
        this.log = log;
        processes = cluster.getProcesses();
        agent = cluster.startAgent(region);
        fileChecker.addAgent(agent);
        ClusterDirectory directory = processes.getDirectory();
        cluster.addCredentials(directory.getCredentialFiles(region, Role.FEED));
        feedClient = directory.createClientBuilder(region, Role.FEED).build();
        follower = new FeedFollower(feedClient.asBlocking(), allowsRecoveries, log);
        faultTasks = new TaskGroup(log);
        readerTasks = new TaskGroup(log);
        readerTasks.startTask("feed of " + agent.jurisdiction(), follower::followFeed);
    }

    void startFaults(SplittableRandom random) {
        faultTasks.startTask("faults of " + agent.name(), () -> {
            do {
                Thread.sleep(random.nextInt(MIN_UPTIME_MILLIS, MAX_UPTIME_MILLIS));
                checkAgentProcess(readAgentStatus(), log);
                log.printEvent(agent.name() + ": kill");
                processes.kill(agent.name());
                Thread.sleep(random.nextInt(MAX_DOWNTIME_MILLIS));
                processes.restart(agent.name());
                log.incrementCounter("agent_restarts");
            } while (!isStopping);
        });
    }

    void stopFaults() throws InterruptedException {
        isStopping = true;
        faultTasks.joinAll(FaultTest.RECOVERY_TIMEOUT);
    }

    /** The call follows the last write. The files of the export are written to {@code outputDirectory}. */
    void checkCopies(Path outputDirectory) throws InterruptedException {
        checkAgentProcess(readAgentStatus(), log);
        readerTasks.startTask("comparison of " + agent.name(), () -> compareCopies(outputDirectory));
        readerTasks.joinAll(FaultTest.RECOVERY_TIMEOUT);
        feedClient.close();
    }

    static void checkAgentProcess(LocalStatus.Backup status, RunLog log) {
        if (status.pid() == null) {
            log.reportViolation(Check.PROCESS_EXIT, status.name() + " exited; see the logs in " + status.directory());
        }
    }

    /** The command is not repeated, because the agent replaces what it has found damaged. */
    static void checkVerification(CommandRunner.Result result, RunLog log) {
        if (result.exitCode() != 0) {
            log.reportViolation(
                    Check.BACKUP, "backup verify exited with " + result.exitCode() + ": " + result.stderr());
        }
    }

    private void compareCopies(Path outputDirectory) throws IOException, InterruptedException {
        RecordCopy expected = scanResidents();
        CommandRunner runner = new CommandRunner(processes.getDirectory().root());
        String regionOption = "--region=" + agent.region();
        String restorePoint = runner.runUntilSuccess("backup", "create", regionOption)
                .required("restore_point")
                .asText();
        follower.setFinalState(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(restorePoint)), expected);
        Path idFile = Files.write(outputDirectory.resolve(agent.name() + "-ids.txt"), expected.getCustomerIds());
        Path exportFile = outputDirectory.resolve(agent.name() + "-export.jsonl");
        runner.runUntilSuccess(
                "backup",
                "export",
                regionOption,
                "--at=" + restorePoint,
                "--customers-from=" + idFile,
                "--file=" + exportFile);
        RecordCopy.readExport(exportFile).checkEquality(expected, Check.BACKUP, log);
        checkVerification(runner.runCommand("backup", "verify", regionOption), log);
    }

    private RecordCopy scanResidents() throws InterruptedException {
        BlockingClient client = feedClient.asBlocking();
        RecordCopy records = new RecordCopy();
        for (Optional<CustomerQuery> next = Optional.of(CustomerQuery.DEFAULT); next.isPresent(); ) {
            CustomerQuery query = next.get();
            CustomerPage page =
                    callUntilSuccess("listing of " + agent.jurisdiction(), () -> client.listCustomers(query));
            for (CustomerPage.Entry customer : page.customers()) {
                scanCustomer(client, customer.id().orElseThrow(), records);
            }
            next = page.nextQuery();
        }
        return records;
    }

    private static void scanCustomer(BlockingClient client, String customerId, RecordCopy records)
            throws InterruptedException {
        records.addCustomer(customerId);
        for (Optional<ScanQuery> next = Optional.of(ScanQuery.ofPrefix("")); next.isPresent(); ) {
            ScanQuery query = next.get();
            ScanPage page = callUntilSuccess("scan of " + customerId, () -> client.scan(customerId, query));
            page.records().forEach(entry -> records.putRecord(customerId, entry.key(), entry.value(), entry.version()));
            next = page.nextQuery();
        }
    }

    private LocalStatus.Backup readAgentStatus() {
        return processes.getStatus().backups().stream()
                .filter(status -> status.name().equals(agent.name()))
                .findFirst()
                .orElseThrow();
    }
}
