package io.domicile.server;

import static java.util.Objects.requireNonNullElse;

import io.domicile.client.DomicileClient;
import io.domicile.core.host.DiskListener;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.server.admin.AdminService;
import io.domicile.server.admin.NodeHealth;
import io.domicile.server.admin.RecoveryGuard;
import io.domicile.server.admin.Surveyor;
import io.domicile.server.audit.AuditLog;
import io.domicile.server.audit.RequestAuditor;
import io.domicile.server.console.ConsoleSite;
import io.domicile.server.console.Sampler;
import io.domicile.server.http.HttpApi;
import io.domicile.server.limits.ConnectionLimit;
import io.domicile.server.limits.PortLimits;
import io.domicile.server.metrics.Logging;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.server.metrics.NodeMonitor;
import io.domicile.server.metrics.ProcessMeter;
import io.domicile.server.net.AgentNotifier;
import io.domicile.server.net.LeaseService;
import io.domicile.server.net.LinkContext;
import io.domicile.server.net.MapGossip;
import io.domicile.server.net.NodeIo;
import io.domicile.server.net.NodeTls;
import io.domicile.server.net.RevocationFilter;
import io.domicile.server.net.SecretVerifier;
import io.domicile.server.net.ShardConnections;
import io.domicile.server.warmup.WarmUpThread;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.wal.LogSettings;
import io.domicile.transport.Acceptor;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.EventLoops;
import io.domicile.transport.TlsContexts;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node. It owns its process: it configures the log, stops on SIGTERM, and halts on a fatal error. */
public final class DomicileServer implements AutoCloseable {
    private static final long HANDOVER_TIMEOUT_MILLIS = 2_000;
    private static final long HANDOVER_POLL_MILLIS = 10;

    /** Lets the last responses and frames leave. */
    private static final long DRAIN_MILLIS = 200;

    private static final long LOOP_STOP_TIMEOUT_MILLIS = 3_000;
    /** A node with such a log has had load, and probably returns to it. */
    private static final long MIN_LOGGED_RECORDS_FOR_WARM_UP = 50_000;

    private static final Logger LOG = LoggerFactory.getLogger(DomicileServer.class);

    private final NodeSetup setup;
    private final DataDirectory directory;
    private final boolean startsUntrusted;
    private final TopologyHolder holder;
    private final Topology.Node listenAddress;
    private final NodeTls tls;
    private final SettingsFile settingsFile;
    private final SecretVerifier secretVerifier;
    private final MapGossip gossip;
    private final RevocationFilter revocations;
    private final NodeMetrics metrics;
    private final AuditLog auditLog;
    private final NodeTimers timers;
    private final LoopClients clients;
    private final EventLoopGroup shardLoops;
    private final EventLoopGroup handshakeLoops = EventLoops.createGroup("handshake", 1);
    private final EventLoopGroup dialLoops = EventLoops.createGroup("dial", 1);
    private final EventLoopGroup httpLoops;
    private final EventLoopGroup ioLoops = EventLoops.createPacedGroup("io", 1, NodeIo.POLL_INTERVAL, 1);
    private final NodeIo io;
    private final LeaseService leases = new LeaseService();
    private final NodeLogs logs = new NodeLogs();
    private final List<ShardRunner> shards = new ArrayList<>();
    private final CountDownLatch terminated = new CountDownLatch(1);
    private final AtomicReference<String> stopReason = new AtomicReference<>();

    /** Until it completes, the node admits no user, because its disk may lack revocations. It follows {@link #mapDiscovery}. */
    private final CompletableFuture<Void> firstMapExchange = new CompletableFuture<>();

    /** Until it completes, the node admits no link of a peer, so it takes no part in a founding. */
    private final CompletableFuture<Void> mapDiscovery = new CompletableFuture<>();

    /** Until it completes, the node refuses customer requests, which would otherwise commit when a peer returns. */
    private final CompletableFuture<Void> appliedRevocations;

    private final CompletableFuture<Surveyor> surveyor = new CompletableFuture<>();
    private @Nullable HttpApi httpApi;
    private @Nullable NodeMonitor monitor;

    private DomicileServer(
            NodeSetup setup,
            DataDirectory directory,
            SettingsFile settingsFile,
            TopologyHolder holder,
            AuditLog auditLog) {
        this.settingsFile = settingsFile;
        this.secretVerifier =
                new SecretVerifier(setup.topology, setup.location, setup.secretFingerprint, this::stopWithReason);
        this.auditLog = auditLog;
        this.setup = setup;
        this.directory = directory;
        this.startsUntrusted = directory.isUntrusted();
        this.holder = holder;
        this.listenAddress = setup.getListenAddress(holder.getTopology());
        this.tls = setup.certificates.getTls();
        this.metrics = new NodeMetrics(setup.location.regionIndex());
        this.shardLoops = EventLoops.createPacedGroup(
                "shard",
                setup.topology.shardCount(),
                ShardRunner.POLL_INTERVAL,
                ShardRunner.MAX_POLL_INTERVAL,
                ShardRunner.MIN_READY_COUNT_FOR_POLL_INTERVAL);
        this.io = new NodeIo(ioLoops.next(), setup.node.id(), setup.topology.shardCount());
        this.httpLoops =
                EventLoops.createGroup("http", Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
        this.gossip = new MapGossip(
                handshakeLoops.next(),
                holder,
                setup::applyDialOverrides,
                tls,
                secretVerifier,
                setup.location.regionIndex());
        this.appliedRevocations = gossip.getFirstLocalExchange().thenCompose(_ -> awaitQueuedTasks());
        this.revocations =
                new RevocationFilter(holder, () -> appliedRevocations.isDone() && secretVerifier.isVerified());
        holder.addRevocationListener(revocations::closeRevoked);
        this.clients = new LoopClients(setup, holder, () -> shards.stream().anyMatch(ShardRunner::isIsolated));
        this.timers = new NodeTimers(setup, directory, metrics);
        metrics.registerAuditFailures(auditLog::getFailureCount);
    }

    /**
     * Starts a node, and returns once all its ports listen. It opens no port unless the certificate and the data
     * directory belong to the configured node. Every exception has a message for the operator.
     *
     * @param restored the data directory may have been rolled back, so the node recovers before it votes or answers
     */
    public static DomicileServer start(NodeConfig config, boolean restored) throws IOException {
        return start(config, restored, UnaryOperator.identity());
    }

    static DomicileServer start(NodeConfig config, boolean restored, UnaryOperator<Disk> diskDecorator)
            throws IOException {
        ClassPreloader.startLinking();
        Logging.configureLog(config.logFile(), config.logLevel());
        NodeSetup setup = new NodeSetup(config, diskDecorator);
        DataDirectory directory = DataDirectory.open(config.createDiskPaths(), setup.createStamp(), restored);
        SettingsFile settingsFile;
        TopologyHolder holder;
        AuditLog auditLog;
        try {
            settingsFile = new SettingsFile(setup);
            holder = new TopologyHolder(config.dataDirectory(), setup.topology, setup.node.id());
            auditLog = new AuditLog(
                    requireNonNullElse(
                            config.auditDirectory(), config.dataDirectory().resolve("audit")),
                    setup.node.name());
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
        DomicileServer server = new DomicileServer(setup, directory, settingsFile, holder, auditLog);
        try {
            // Not in the background: two threads that initialize dependent classes can deadlock.
            ClassPreloader.preloadModules();
            server.startShards();
            server.startServices();
        } catch (IOException | RuntimeException e) {
            server.releaseResources();
            throw e;
        }
        LOG.info(
                "Node {} listens on {}: port {}, border port {}, HTTP port {}",
                setup.node.name(),
                server.listenAddress.host(),
                server.listenAddress.port(),
                server.listenAddress.borderPort(),
                server.listenAddress.httpPort());
        return server;
    }

    /** Completes on a shard's loop once all shards have caught up, or have tried for 3 s. Optional work waits for it. */
    public CompletableFuture<Void> getStartup() {
        return CompletableFuture.allOf(
                shards.stream().map(ShardRunner::getStartup).toArray(CompletableFuture<?>[]::new));
    }

    /**
     * Waits until the node has stopped.
     *
     * @throws IllegalArgumentException if it stopped because it was removed from the cluster, or its disk was rejected
     */
    public void awaitTermination() throws InterruptedException {
        terminated.await();
        String reason = stopReason.get();
        if (reason != null) {
            throw new IllegalArgumentException(reason);
        }
    }

    /** Hands the leaderships over, waiting at most 2 s, finishes the HTTP requests, and stops the node. */
    @Override
    public synchronized void close() {
        if (terminated.getCount() == 0) {
            return;
        }
        LOG.info("Stopping: handing leadership over");
        if (monitor != null) {
            monitor.markStopping();
        }
        shards.forEach(ShardRunner::beginShutdown);
        if (httpApi != null) {
            httpApi.beginDrain();
        }
        if (!awaitHandover()) {
            LOG.warn("Some groups found no other leader within {} ms", HANDOVER_TIMEOUT_MILLIS);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(DRAIN_MILLIS));
        if (httpApi != null) {
            httpApi.finishDrain();
        }
        releaseResources();
        LOG.info("Stopped");
        terminated.countDown();
    }

    /** Closes the node when the JVM shuts down. The JVM retains the node until then, even if it is closed earlier. */
    public void addShutdownHook() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopProcess, "shutdown"));
    }

    private void stopProcess() {
        close();
        Logging.closeLog();
    }

    private void startShards() throws IOException {
        setup.cpuPinner.start(setup.topology.shardCount());
        LOG.info("Opening {} shards of {}", setup.topology.shardCount(), setup.config.dataDirectory());
        if (startsUntrusted) {
            LOG.warn("The disk is new or may be an old copy: the node recovers from both peers before it serves");
            WarmUpThread.prepareRebuild();
        }
        if (!setup.volume.getOverwritesInPlace()) {
            LOG.warn(
                    "File system {} may keep erased contents, so receipts say that the bytes were not overwritten",
                    setup.volume.getFileSystem());
        }
        RequestAuditor auditor =
                new RequestAuditor(auditLog, holder, revocations::isInitialized, this::prepareRecovery);
        logs.startRecovery(
                directory,
                LogSettings.DEFAULT.fitToCheckpoints(setup.createShardSettings().checkpointBytes()),
                setup,
                metrics);
        List<CompletableFuture<ShardRunner>> opening = new ArrayList<>();
        CustomerIdSample idSample = settingsFile.wasPresent() ? null : new CustomerIdSample(setup);
        for (int index = 0; index < setup.topology.shardCount(); index++) {
            LinkContext links = new LinkContext(
                    shardLoops.next(),
                    dialLoops.next(),
                    index,
                    tls,
                    setup.secretFingerprint,
                    gossip::requestExchange,
                    leases,
                    io);
            opening.add(CompletableFuture.supplyAsync(
                    () -> new ShardRunner(
                            setup, directory, logs, holder.getTopology(), links, auditor, metrics, idSample),
                    links.loop()));
        }
        CompletionException failure = null;
        for (CompletableFuture<ShardRunner> shard : opening) {
            try {
                shards.add(shard.join());
            } catch (CompletionException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw new IOException("cannot open the shards of " + setup.config.dataDirectory() + ": "
                    + Logging.describeWithoutContents(failure));
        }
        if (idSample == null || idSample.provesSecret()) {
            secretVerifier.markVerified();
        }
        secretVerifier.runWhenAgreed(() -> Thread.ofPlatform().name("settings").start(settingsFile::writeIfMissing));
        // Before the acceptor admits a new node, the shards must know it.
        holder.addPreparer(topology -> {
            Topology dialTopology = setup.applyDialOverrides(topology);
            shards.forEach(shard -> shard.updateTopology(topology, dialTopology));
        });
        holder.addListener(this::handleTopologyChange);
        holder.setExclusionListener(() -> stopWithReason(TopologyHolder.describeExclusion(setup.node)));
        holder.setUnsupportedListener(this::stopWithReason);
        holder.setTrustCheck(() -> shards.stream().anyMatch(ShardRunner::hasTrustedReplica));
        ShardDiskListener listener = new ShardDiskListener();
        shards.forEach(shard -> shard.start(listener));
        listener.durableStarts.acquireUninterruptibly(shards.size());
        directory.markTrusted();
        timers.startPolling(listener.foundingConfirmation);
        if (shards.stream().mapToLong(ShardRunner::getInitialLogPosition).sum() >= MIN_LOGGED_RECORDS_FOR_WARM_UP) {
            WarmUpThread.startWarmUp(getStartup(), running -> shards.forEach(shard -> shard.setWarmingUp(running)));
        } else {
            shards.getFirst().runWhenBusy(WarmUpThread::startProfiling);
        }
    }

    /** Holds the lock of {@link #close}, since a peer can stop the node as soon as the first port listens. */
    private synchronized void startServices() throws IOException {
        EventLoop serviceLoop = httpLoops.next();
        monitor = new NodeMonitor(
                shards.stream()
                        .<Supplier<CompletableFuture<ShardStatus>>>map(shard -> shard::requestStatus)
                        .toList(),
                this::findUnfinishedStartupStep,
                serviceLoop);
        holder.addListener(clients::updateTopology);
        DomicileClient client = clients.getClient(serviceLoop);
        leases.start(setup.node.id(), serviceLoop, client);
        metrics.setMapVersions(holder.getTopology());

        PortLimits limits = PortLimits.createForProcess("port");
        limits.startShedding(handshakeLoops);
        ioLoops.execute(() -> TimeSlices.requestTimeSlice(NodeIo.POLL_INTERVAL));
        shards.forEach(ShardRunner::notifyListening);
        bindShardPort(
                "port",
                listenAddress.port(),
                tls.local(),
                limits.handshakes(),
                io.getLoop(),
                (shard, connection) -> connection.getHello().getIsShared()
                        ? io.acceptConnection(connection, holder.getTopology(), limits)
                        : shard.acceptLocalConnection(connection, limits));
        startMapDiscovery();
        bindBorderPort();
        ClientCatalogStore catalogStore = new ClientCatalogStore(client);
        AdminService admin = new AdminService(client, catalogStore, holder, auditLog);
        surveyor.complete(admin.getSurveyor());
        ConsoleSite console = new ConsoleSite(
                List.of(client.getJurisdiction()), new Sampler(setup.node.name(), admin.getSurveyor(), client));
        HttpApi api = new HttpApi(
                tls.local(),
                revocations,
                clients::getClient,
                console,
                admin,
                setup.clusterSecret,
                auditLog,
                monitor,
                metrics);
        httpApi = api;
        gossip.exchangeLocalMaps().join();
        mapDiscovery.thenRun(() -> firstMapExchange.complete(null));
        bindPort("http_port", listenAddress.httpPort(), address -> api.bind(httpLoops, address));
        if (setup.config.healthPort() != null) {
            bindPort("health_port", setup.config.healthPort(), address -> api.bindHealthPort(serviceLoop, address));
        }
        gossip.start();
        new AgentNotifier(handshakeLoops.next(), holder, tls.local(), setup.node.id()).start();
        timers.startRetirements(admin, monitor);
        shards.forEach(shard -> timers.startWorkAgent(shard, client));
        shards.forEach(shard -> timers.startTimeExchange(shard, client));
        timers.start(
                catalogStore,
                new NodeCatalogHost(holder, monitor, setup.config.dataDirectory(), List.copyOf(shards)),
                new ProcessMeter(setup.config.dataDirectory()));
    }

    /** A possible founder of an only jurisdiction first waits for the map of any added node, which is then its witness. */
    @SuppressWarnings("FutureReturnValueIgnored") // It returns mapDiscovery.
    private void startMapDiscovery() {
        List<Topology.Jurisdiction> maps = holder.getTopology().jurisdictions();
        if (maps.size() == 1
                && maps.getFirst().version() == 0
                && !startsUntrusted
                && shards.stream().noneMatch(ShardRunner::hasTrustedReplica)) {
            mapDiscovery.completeOnTimeout(null, MapGossip.MAP_DISCOVERY_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            mapDiscovery.complete(null);
        }
    }

    private Optional<String> findUnfinishedStartupStep(List<ShardStatus> statuses) {
        return hasAllReplicas(statuses)
                ? Optional.empty()
                : Optional.of(secretVerifier
                        .describeWait()
                        .orElse("the node has not received the map, or has not opened all its replicas"));
    }

    /** The map that an added node is installed with gives it no replica, so that map alone proves nothing. */
    private boolean hasAllReplicas(List<ShardStatus> statuses) {
        return revocations.isInitialized()
                && NodeHealth.hasOpenedAllReplicas(holder.getNewestTopology(), setup.node.id(), statuses);
    }

    /** The connection of a revoked user is closed by a task on its own event loop. */
    private CompletableFuture<Void> awaitQueuedTasks() {
        List<CompletableFuture<Void>> barriers = new ArrayList<>();
        for (EventLoopGroup group : List.of(shardLoops, httpLoops, ioLoops)) {
            group.forEach(loop -> barriers.add(CompletableFuture.runAsync(() -> {}, loop)));
        }
        return CompletableFuture.allOf(barriers.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> prepareRecovery(ForcedRebuild order) {
        return surveyor.thenCompose(Surveyor::surveyShards).thenCompose(survey -> {
            RecoveryGuard.requireJustified(order, survey);
            if (!order.getMapJson().isEmpty()) {
                return holder.installOwnMap(RecoveryProcedure.decodeMap(order));
            }
            return order.getStart() ? CompletableFuture.completedFuture(null) : restoreRevocations(order);
        });
    }

    /** Every shard stores an order before any starts it, so every node refuses these users before one serves. */
    private CompletableFuture<Void> restoreRevocations(ForcedRebuild order) {
        return CompletableFuture.allOf(
                holder.revokeUsers(Topology.User.decodeAll(order.getRevokedUsersList())),
                gossip.fetchForeignRevocations(holder::revokeUsers));
    }

    private void handleTopologyChange(Topology topology) {
        metrics.setMapVersions(topology);
        revocations.closeRevoked();
        gossip.announceChange();
        if (topology.getNode(setup.node.id()).state() == Topology.NodeState.REMOVED) {
            stopWithReason(TopologyHolder.describeRemoval(setup.node));
        }
        String address = Addresses.formatAddress(setup.getListenAddress(topology));
        if (!address.equals(Addresses.formatAddress(listenAddress))) {
            stopWithReason("the map now has this node at " + address + "; start it again to listen there");
        }
    }

    private void stopWithReason(String reason) {
        if (stopReason.compareAndSet(null, reason)) {
            LOG.error("Stopping: {}", reason);
            Thread.ofPlatform().name("stop").start(this::close);
        }
    }

    private void bindShardPort(
            String name,
            int port,
            TlsContexts contexts,
            ConnectionLimit handshakes,
            @Nullable EventLoop sharedLoop,
            BiFunction<ShardConnections, Connection, ConnectionListener> accept)
            throws IOException {
        Acceptor acceptor = new Acceptor(
                contexts,
                holder,
                setup.clusterSecret,
                secretVerifier::isVerified,
                shardIndex -> shards.get(shardIndex).getLoop(),
                connection -> {
                    handshakes.removeChannel(connection.getChannel());
                    if (!revocations.admitChannel(connection.getChannel(), connection.getPeer())) {
                        throw new IllegalStateException(connection.getPeer().describeRevocation());
                    }
                    return accept.apply(
                            shards.get(connection.getHello().getShardIndex()).getConnections(), connection);
                },
                this::admitConnection);
        if (sharedLoop != null) {
            acceptor.acceptSharedConnections(sharedLoop);
        }
        bindPort(name, port, address -> acceptor.bind(handshakeLoops, address, handshakes::addAnonymousChannel));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Only a stopped loop can fail it.
    private void admitConnection(Connection connection, Runnable activation) {
        ShardRunner shard = shards.get(connection.getHello().getShardIndex());
        CompletableFuture<Void> precondition =
                connection.getPeer().role() == Role.NODE ? mapDiscovery : firstMapExchange;
        if (connection.getHello().getIsShared()) {
            precondition.thenRunAsync(activation, io.getLoop());
        } else if (precondition.isDone()) {
            shard.admitConnection(connection, activation);
        } else {
            precondition.thenRunAsync(() -> shard.admitConnection(connection, activation), shard.getLoop());
        }
    }

    /** An only jurisdiction listens too, because its restored configuration can lack one that was added. It can serve without. */
    private void bindBorderPort() throws IOException {
        try {
            bindShardPort(
                    "border_port",
                    listenAddress.borderPort(),
                    tls.border(),
                    PortLimits.createForProcess("border_port").handshakes(),
                    /* sharedLoop= */ null,
                    ShardConnections::acceptBorderConnection);
        } catch (IOException e) {
            if (!setup.config.foreignCaFiles().isEmpty()) {
                throw e;
            }
            LOG.warn("A recovery will not notice an added jurisdiction on this node: {}", e.getMessage());
        }
    }

    private void bindPort(String name, int port, Function<InetSocketAddress, ChannelFuture> binder) throws IOException {
        for (InetAddress address : Addresses.listLocalAddresses(listenAddress.host())) {
            ChannelFuture binding =
                    binder.apply(new InetSocketAddress(address, port)).awaitUninterruptibly();
            if (!binding.isSuccess()) {
                throw new IOException(
                        "cannot listen on " + listenAddress.host() + ":" + port + " (" + name + "): " + binding.cause(),
                        binding.cause());
            }
        }
    }

    /** Returns whether every shard stopped leading within the timeout. */
    private boolean awaitHandover() {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HANDOVER_TIMEOUT_MILLIS);
        for (ShardRunner shard : shards) {
            while (shard.isLeading()
                    .completeOnTimeout(true, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .join()) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    return false;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(HANDOVER_POLL_MILLIS));
            }
        }
        return true;
    }

    private void releaseResources() {
        timers.close();
        stopLoops(handshakeLoops, 0);
        stopLoops(dialLoops, 0);
        stopLoops(ioLoops, 0);
        holder.close();
        settingsFile.close();
        clients.close();
        stopLoops(httpLoops, HANDOVER_POLL_MILLIS);
        shards.forEach(ShardRunner::close);
        // A shard that is stuck on its disk may still write, so it keeps the directory's lock until the process exits.
        if (stopLoops(shardLoops, 0)) {
            logs.close();
            setup.cpuPinner.close();
            auditLog.close();
            directory.close();
        }
    }

    private static boolean stopLoops(EventLoopGroup loops, long quietPeriodMillis) {
        return loops.shutdownGracefully(quietPeriodMillis, LOOP_STOP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .awaitUninterruptibly(LOOP_STOP_TIMEOUT_MILLIS);
    }

    private final class ShardDiskListener implements DiskListener {
        final Semaphore durableStarts = new Semaphore(0);
        final FoundingConfirmation foundingConfirmation = new FoundingConfirmation(directory.getFoundingConfirmation());

        @Override
        public boolean requestFoundingConfirmation() {
            return foundingConfirmation.requestConfirmation();
        }

        @Override
        public void handleDurableStart() {
            durableStarts.release();
        }

        @Override
        public void handleOldDisk() {
            shards.forEach(ShardRunner::distrustDisk);
        }

        @Override
        public void handleRejectedDisk(String reason) {
            stopWithReason(reason);
        }
    }
}
