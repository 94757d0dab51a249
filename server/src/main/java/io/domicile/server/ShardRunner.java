package io.domicile.server;

import com.google.protobuf.UnsafeByteOperations;
import io.domicile.core.MalformedFrameException;
import io.domicile.core.Shard;
import io.domicile.core.host.DiskListener;
import io.domicile.core.host.Host;
import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.transaction.WorkAgent;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.protocol.wire.SharedTime;
import io.domicile.server.audit.RequestAuditor;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.server.metrics.ProcessMeter;
import io.domicile.server.metrics.ShardMeter;
import io.domicile.server.metrics.StepTimer;
import io.domicile.server.net.LinkContext;
import io.domicile.server.net.ShardConnections;
import io.domicile.server.net.ShardInput;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.transport.Connection;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one shard on its event loop: it delivers events, flushes once after each batch of them, and stops the process
 * if the shard throws. Methods that return a future may be called from any thread.
 */
final class ShardRunner implements ShardInput {
    /** Under load, the time over which a shard collects one batch of events. */
    static final Duration POLL_INTERVAL = Duration.ofNanos(300_000);
    /** The same with four or more active connections. */
    static final Duration MAX_POLL_INTERVAL = Duration.ofNanos(500_000);

    /** The same for a shard that needs its CPU time more than a short latency. */
    private static final Duration LONG_POLL_INTERVAL = Duration.ofNanos(800_000);

    /** With fewer ready sockets per poll there is nothing to batch, and the shard polls again at once. */
    static final double MIN_READY_COUNT_FOR_POLL_INTERVAL = 1.15;

    /** Lets a waking loop preempt the compiler, the collector and the store, but not a commit. */
    private static final Duration TIME_SLICE = Duration.ofMillis(1);

    private static final Logger LOG = LoggerFactory.getLogger(ShardRunner.class);

    private final EventLoop loop;
    private final int shardIndex;
    private final NodeMetrics metrics;
    private final ShardMeter meter;
    private final StepTimer stepTimer;
    private final ShardConnections connections;
    private final ShardStorage storage;
    private final Shard shard;
    private final long initialLogPosition;
    private final StartupGate startupGate;
    private final CustomerIdVerifier idVerifier;

    private final SpinPolicy spinPolicy;
    private final CpuPinner cpuPinner;
    private final Runnable flushTask = this::flushBatch;
    private final Runnable nextCycleTask = this::requestFlush;
    private long cycleStartNanos;
    private @Nullable Runnable firstLoadAction;
    private boolean isFlushPending;
    private boolean closed;
    private volatile boolean hasTrustedReplica;

    /**
     * Opens the shard's files and replays its log. It must be called on {@code loop}.
     *
     * @param idSample receives the shard's customer ids, unless it is null
     */
    ShardRunner(
            NodeSetup setup,
            DataDirectory directory,
            NodeLogs logs,
            Topology topology,
            LinkContext links,
            RequestAuditor auditor,
            NodeMetrics metrics,
            @Nullable CustomerIdSample idSample) {
        this.metrics = metrics;
        shardIndex = links.shardIndex();
        idVerifier = new CustomerIdVerifier(new Digester(setup.clusterSecret));
        meter = metrics.getShardMeter(shardIndex);
        stepTimer = meter.getStepTimer();
        loop = links.loop();
        cpuPinner = setup.cpuPinner;
        spinPolicy = new SpinPolicy(
                cpuPinner.isEnabled()
                        ? SpinPolicy.MIN_CORES_PER_SHARD
                        : Runtime.getRuntime().availableProcessors() / topology.shardCount(),
                ProcessMeter::readCoreWaitNanosOfCurrentThread,
                System.nanoTime());
        connections = new ShardConnections(links, setup.applyDialOverrides(topology), auditor, metrics, this);
        storage = ShardStorage.open(
                directory,
                shardIndex,
                setup.topology.shardCount(),
                setup.getShardMemoryBytes(),
                setup.deviceSchedule,
                setup.diskDecorator,
                completion -> postEvent("storage completion", completion),
                logs);
        try {
            shard = new Shard(
                    new ShardIdentity(
                            topology,
                            setup.node.id(),
                            shardIndex,
                            directory.getDiskId(),
                            directory.isUntrusted(),
                            directory.getRetiredDiskIds()),
                    setup.createShardSettings(),
                    new Host(
                            Clock.SYSTEM,
                            new SplittableRandom(new SecureRandom().nextLong()),
                            connections,
                            storage.log(),
                            storage.store(),
                            storage.scheduler(),
                            setup.volume,
                            setup.spaceReservations,
                            setup.certificates,
                            storage.computeQueue()),
                    idSample == null ? _ -> {} : idSample::addLogRecord);
            if (idSample != null) {
                idSample.addStoredCustomers(storage.store());
            }
            shard.setLocation(directory.computeLocationId(), directory.getPlaceholderId());
            if (directory.isUnverified()) {
                shard.markUnverified();
            }
        } catch (RuntimeException e) {
            closed = true;
            storage.close();
            throw e;
        }
        shard.setStepListener(stepTimer::endStep);
        initialLogPosition = storage.log().getLastPosition();
        startupGate = new StartupGate(
                System::nanoTime,
                () -> shard.getStatus().getGroupsList().stream().allMatch(GroupStatus::getCaughtUp));
    }

    /** Returns the number of records that earlier processes have logged. */
    long getInitialLogPosition() {
        return initialLogPosition;
    }

    EventLoop getLoop() {
        return loop;
    }

    ShardConnections getConnections() {
        return connections;
    }

    /** Starts the shard and its timer. */
    @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the loop, and runEvent handles its errors.
    void start(DiskListener listener) {
        postEvent(() -> {
            TimeSlices.requestTimeSlice(TIME_SLICE);
            cpuPinner.pinShardThread(shardIndex);
            // Otherwise the empty polls of a spinning loop would add up to one step.
            EventLoops.setPollListener(stepTimer::beginStep);
            shard.start(listener);
            hasTrustedReplica = shard.hasTrustedReplica();
            // A fixed rate would run a burst of ticks after a pause.
            loop.scheduleWithFixedDelay(
                    () -> runEvent("tick", this::tick), Shard.TICK_MILLIS, Shard.TICK_MILLIS, TimeUnit.MILLISECONDS);
        });
    }

    /** Completes a handshake now or later. It must be called on the loop. */
    void admitConnection(Connection connection, Runnable activation) {
        startupGate.admit(connection.getHello(), connection.getPeer().role(), activation);
    }

    /** Completes on the loop when the shard first admits clients. */
    CompletableFuture<Void> getStartup() {
        return startupGate.getOpening();
    }

    /** Runs {@code action} on the loop when the shard is first busy. */
    void runWhenBusy(Runnable action) {
        postEvent(() -> firstLoadAction = action);
    }

    void setWarmingUp(boolean warmingUp) {
        postEvent(() -> shard.setWarmingUp(warmingUp));
    }

    void distrustDisk() {
        postEvent(shard::distrustDisk);
    }

    CompletableFuture<ShardStatus> requestStatus() {
        return callOnLoop(() -> {
            metrics.setConnectionCounts(shardIndex, connections.countConnections());
            return metrics.addCosts(shardIndex, shard.getStatus().toBuilder())
                    .putAllCounters(connections.getCounters())
                    .build();
        });
    }

    CompletableFuture<List<WorkAgent.DueCustomer>> pollDueCustomers(int maxCount) {
        return callOnLoop(() -> shard.pollDueCustomers(maxCount));
    }

    CompletableFuture<Optional<Request>> pollTimeRequest() {
        return callOnLoop(() -> Optional.ofNullable(shard.pollTimeRequest()));
    }

    void receiveSharedTime(SharedTime answer) {
        postEvent(() -> shard.receiveSharedTime(answer));
    }

    /** Passes a durable topology to the shard, before any event that is posted later. */
    void updateTopology(Topology topology, Topology dialTopology) {
        postEvent(() -> {
            connections.updateTopology(dialTopology);
            shard.updateTopology(topology);
        });
    }

    void confirmMap() {
        postEvent(shard::confirmMap);
    }

    void notifyListening() {
        postEvent(shard::notifyListening);
    }

    /** Starts to hand over every leadership. */
    void beginShutdown() {
        postEvent(shard::beginShutdown);
    }

    /** Any thread may call it. */
    boolean isIsolated() {
        return shard.isIsolated();
    }

    /** Any thread may call it. */
    boolean hasTrustedReplica() {
        return hasTrustedReplica;
    }

    CompletableFuture<Boolean> isLeading() {
        return callOnLoop(shard::isLeading);
    }

    /** Stops delivering events, and closes the files without making anything durable. */
    void close() {
        postEvent(() -> {
            // Closing the files can take long, and no request may wait for it.
            connections.closeClientConnections();
            EventLoops.setSpinning(false);
            closed = true;
            storage.close();
        });
    }

    @Override
    public void receiveBatch(List<RequestView> batch, Runnable submitter) {
        shard.receiveBatch(batch, submitter);
    }

    @Override
    public void receiveRequest(RequestView request, Role role, Responder responder) {
        Response refusal = idVerifier.findRefusal(request);
        if (refusal != null) {
            responder.respond(new Slice().wrap(refusal.toByteArray()));
            return;
        }
        // Called only from flushBatch, which handles errors.
        shard.receiveRequest(request, role, responder);
    }

    @Override
    public boolean receivePeerFrame(int fromNodeId, Slice frame) {
        return deliverFrame("peer frame", () -> shard.receivePeerFrame(fromNodeId, frame));
    }

    @Override
    public boolean receiveBorderFrame(int fromNodeId, Slice frame) {
        return deliverFrame(
                "border frame",
                () -> shard.receiveBorderFrame(
                        fromNodeId,
                        UnsafeByteOperations.unsafeWrap(frame.getArray(), frame.getOffset(), frame.getLength())));
    }

    @Override
    public void requestFlush() {
        if (!isFlushPending && !closed) {
            isFlushPending = true;
            cycleStartNanos = System.nanoTime();
            // The loop runs the task after it has handled every socket of the current poll.
            loop.execute(flushTask);
        }
    }

    private void tick() {
        long nowNanos = System.nanoTime();
        int utilizationPercent = meter.sampleUtilization(nowNanos);
        connections.tick(utilizationPercent);
        shard.setLoad(utilizationPercent, connections.getQueueDelayMillis());
        meter.setSpinNanos(EventLoops.getSpinNanos());
        boolean maySpin =
                spinPolicy.shouldSpin(nowNanos, shard.countOperations() - connections.getGatewayRequestCount());
        // A shard that shares its connections has given up more latency than spinning saves.
        EventLoops.setSpinning(maySpin && !connections.isSharing());
        EventLoops.setMinPollInterval(connections.hasLongCycles() ? LONG_POLL_INTERVAL : Duration.ZERO);
        shard.tick();
        hasTrustedReplica = shard.hasTrustedReplica();

        startupGate.tick();
        if (firstLoadAction != null && shard.isBusy()) {
            firstLoadAction.run();
            firstLoadAction = null;
        }
    }

    private void flushBatch() {
        if (closed) {
            return;
        }
        try {
            meter.beginPhase();
            stepTimer.beginStep();
            connections.runClientRequests();
            long requestNanos = stepTimer.endStep("requests");
            meter.endRequests(requestNanos);
            shard.flush();
            meter.recordWork(requestNanos + stepTimer.endStep("flush"));
            meter.endReplication();
            // Cleared before the sockets are flushed, since that can make more requests runnable.
            isFlushPending = false;
            connections.flush();
            stepTimer.endStep("send");
            if (shard.hasBackgroundWork()) {
                runBackgroundWork();
            }
            meter.endCycle();
        } catch (Throwable error) {
            FatalErrors.haltProcess(error);
        }
    }

    /** An idle loop spares a whole cycle, and one whose events took half of a cycle spares nothing. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task cannot fail.
    private void runBackgroundWork() {
        long busyNanos = System.nanoTime() - cycleStartNanos;
        shard.runBackgroundWork(Math.max(0, MAX_POLL_INTERVAL.toNanos() - 2 * busyNanos));
        // Unlike a task that is executed, a scheduled one runs only after the next poll.
        loop.schedule(nextCycleTask, 0, TimeUnit.NANOSECONDS);
    }

    private boolean deliverFrame(String stepName, Runnable delivery) {
        try {
            if (!closed) {
                meter.beginPhase();
                stepTimer.beginStep();
                delivery.run();
                meter.recordWork(stepTimer.endStep(stepName));
                meter.endReplication();
            }
        } catch (MalformedFrameException e) {
            return false;
        } catch (Throwable error) {
            FatalErrors.haltProcess(error);
        } finally {
            requestFlush();
        }
        return true;
    }

    private void runEvent(String stepName, Runnable event) {
        try {
            if (!closed) {
                stepTimer.beginStep();
                event.run();
                stepTimer.endStep(stepName);
                requestFlush();
            }
        } catch (Throwable error) {
            FatalErrors.haltProcess(error);
        }
    }

    private void postEvent(Runnable event) {
        postEvent("node event", event);
    }

    private void postEvent(String stepName, Runnable event) {
        try {
            loop.execute(() -> runEvent(stepName, event));
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped an event because the shard has stopped");
        }
    }

    /** The future never completes if the shard has stopped. */
    private <T> CompletableFuture<T> callOnLoop(Supplier<T> query) {
        CompletableFuture<T> result = new CompletableFuture<>();
        postEvent("status", () -> result.complete(query.get()));
        return result;
    }
}
