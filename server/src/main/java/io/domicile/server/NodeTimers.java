package io.domicile.server;

import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.core.catalog.BalancerSettings;
import io.domicile.core.catalog.CatalogAgent;
import io.domicile.core.catalog.CatalogHost;
import io.domicile.core.catalog.CatalogStore;
import io.domicile.core.runtime.TimeExchange;
import io.domicile.core.transaction.WorkAgent;
import io.domicile.protocol.Clock;
import io.domicile.protocol.wire.Response;
import io.domicile.server.admin.AdminService;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.server.metrics.NodeMonitor;
import io.domicile.server.metrics.ProcessMeter;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.FileDescriptors;
import java.io.File;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic work of a node outside its shards: the catalog agent, the trust marker, certificates and disk space. */
final class NodeTimers implements AutoCloseable {
    private static final long CHECK_INTERVAL_MILLIS = 1_000;
    private static final long RETIREMENT_INTERVAL_MILLIS = 10_000;
    private static final long DESCRIPTOR_CHECK_INTERVAL_MILLIS = 30_000;
    private static final Logger LOG = LoggerFactory.getLogger(NodeTimers.class);

    private final NodeSetup setup;
    private final DataDirectory dataDirectory;
    private final NodeMetrics metrics;

    /** Its tasks use no volume, since the node keeps leading while its data volume hangs and its log is elsewhere. */
    private final ScheduledExecutorService executor = createExecutor("timers");

    private final ScheduledExecutorService volumeExecutor = createExecutor("volume-timers");
    private final ScheduledExecutorService certificateExecutor = createExecutor("certificate-timer");

    NodeTimers(NodeSetup setup, DataDirectory dataDirectory, NodeMetrics metrics) {
        this.dataDirectory = dataDirectory;
        this.setup = setup;
        this.metrics = metrics;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // No task throws, and all end with the executor.
    void start(CatalogStore store, CatalogHost host, ProcessMeter meter) {
        Integer delaySeconds = setup.config.deadNodeDelaySeconds();
        BalancerSettings settings = delaySeconds == null
                ? BalancerSettings.DEFAULT
                : BalancerSettings.DEFAULT.withDeadNodeDelayMillis(TimeUnit.SECONDS.toMillis(delaySeconds));
        CatalogAgent agent = new CatalogAgent(setup.node.id(), store, host, Clock.SYSTEM, settings);
        executor.scheduleWithFixedDelay(
                () -> metrics.setNodeCosts(meter.measureCosts()), 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        volumeExecutor.scheduleWithFixedDelay(this::checkDiskSpace, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        executor.scheduleWithFixedDelay(
                NodeTimers::checkFileDescriptors, 0, DESCRIPTOR_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        certificateExecutor.scheduleWithFixedDelay(
                this::checkCertificates, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        volumeExecutor.scheduleWithFixedDelay(
                dataDirectory::renewTrustMarker, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        executor.scheduleWithFixedDelay(agent::tick, 0, CatalogAgent.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Lets the node that leads the catalog's first group complete interrupted retirements. */
    @SuppressWarnings("FutureReturnValueIgnored") // No task throws, and all end with the executor.
    void startRetirements(AdminService admin, NodeMonitor monitor) {
        Runnable check = () -> monitor.collectStatuses().thenAccept(statuses -> {
            if (CatalogAgent.isBalancer(
                    setup.topology, statuses.stream().flatMap(Optional::stream).toList())) {
                admin.resumeRetirements();
            }
        });
        executor.scheduleWithFixedDelay(
                check, RETIREMENT_INTERVAL_MILLIS, RETIREMENT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // No task throws, and all end with the executor.
    void startPolling(FoundingConfirmation confirmation) {
        volumeExecutor.scheduleWithFixedDelay(confirmation::pollFiles, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    void startWorkAgent(ShardRunner shard, DomicileClient client) {
        WorkAgent agent = new WorkAgent(
                client.getJurisdiction(),
                request -> OperatorCalls.sendRequest(client, request).thenApply(Response::getControlResult),
                error -> error instanceof DomicileException failure && failure.getCode() == ErrorCode.RECORDS_DAMAGED);
        scheduleRounds(
                WorkAgent.TICK_MILLIS,
                () -> shard.pollDueCustomers(agent.getFreeTaskCount()).thenAccept(agent::startWork));
    }

    void startTimeExchange(ShardRunner shard, DomicileClient client) {
        scheduleRounds(
                TimeExchange.INTERVAL_MILLIS,
                () -> shard.pollTimeRequest()
                        .thenCompose(request -> request.isEmpty()
                                ? CompletableFuture.<Void>completedFuture(null)
                                : OperatorCalls.sendRequest(client, request.get())
                                        .thenAccept(response -> shard.receiveSharedTime(response.getSharedTime()))));
    }

    /** Skips a round while the previous one runs, and ignores failed ones. */
    @SuppressWarnings("FutureReturnValueIgnored") // No task throws, and all end with the executor.
    private void scheduleRounds(long intervalMillis, Supplier<CompletableFuture<Void>> round) {
        AtomicBoolean isRunning = new AtomicBoolean();
        Runnable tick = () -> {
            if (!isRunning.getAndSet(true)) {
                round.get().whenComplete((_, _) -> isRunning.set(false));
            }
        };
        executor.scheduleWithFixedDelay(tick, 0, intervalMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdown();
        volumeExecutor.shutdown();
        certificateExecutor.shutdown();
    }

    private static ScheduledExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
    }

    private static void checkFileDescriptors() {
        if (FileDescriptors.getShortageCount() > 0) {
            LOG.warn(
                    "The node is near its limit of {} open files, so it closes connections and will stop writing as with"
                            + " a full disk; raise 'ulimit -n' or LimitNOFILE, and restart it",
                    FileDescriptors.getLimit());
        }
    }

    private void checkDiskSpace() {
        File directory = setup.config.createDiskPaths().listDirectories().stream()
                .map(Path::toFile)
                .min(Comparator.comparing((File volume) -> volume.getUsableSpace() >= NodeMetrics.MIN_FREE_DISK_BYTES)
                        .thenComparingDouble(
                                volume -> (double) volume.getUsableSpace() / (double) volume.getTotalSpace()))
                .orElseThrow();
        boolean wasFull = metrics.isDiskFull();
        metrics.setDiskSpace(directory.getUsableSpace(), directory.getTotalSpace());
        if (metrics.isDiskFull() && !wasFull) {
            LOG.error(
                    "The volume of {} has less than {} MiB free, so the node will stop writing; enlarge the volume,"
                            + " and never delete files in the data directory",
                    directory,
                    NodeMetrics.MIN_FREE_DISK_BYTES >> 20);
        } else if (wasFull && !metrics.isDiskFull()) {
            LOG.info("The volume of {} has free space again", directory);
        }
    }

    private void checkCertificates() {
        NodeCertificates certificates = setup.certificates;
        certificates.reloadChangedFiles(Instant.now());
        certificates.warnBeforeExpiry(Instant.now());
        metrics.setCertificateState(certificates.getExpiries(), certificates.hasRejectedFiles());
    }
}
