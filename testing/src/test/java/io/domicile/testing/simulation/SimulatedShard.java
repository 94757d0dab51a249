package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.domicile.core.Shard;
import io.domicile.core.host.DiskListener;
import io.domicile.core.host.Host;
import io.domicile.core.host.Network;
import io.domicile.core.host.Network.BorderLane;
import io.domicile.core.host.Network.Lane;
import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardIdentity;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.schedule.DeviceSchedule;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.wal.SharedLog;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The host of one production shard, from the start of its process to the end. */
final class SimulatedShard implements Network {
    private static final long CYCLE_NANOS = 500_000;
    private static final int MIN_OVERLOAD_PERCENT = 80;
    private static final long OVERLOAD_MILLIS = 1_200;
    private static final long OVERLOAD_DELAY_MILLIS = 50;

    /** Sees each frame as it is delivered. */
    interface FrameListener {
        void observeFrame(SimulatedShard sender, SimulatedShard receiver, boolean crossesBorder, ByteString frame);
    }

    final SimulatedNode node;
    final int index;
    final int startNumber;
    final RecordStore store;
    final WriteAheadLog log;
    final ExtraTrials extraTrials = new ExtraTrials();
    final DamageOnRead damageOnRead = new DamageOnRead();

    /** The ticks at which the log had capacity. */
    long writableTickCount;

    /** The log position from which the process has had a Raft entry: 0 if it has replayed one. */
    long firstEntryPosition = Long.MAX_VALUE;

    private final Cluster cluster;
    private final Environment environment;
    private final Machine machine;
    private final SplittableRandom random;
    private final SendQueues sendQueues;
    private final BiConsumer<LogRecord, Entry> commitTimeObserver;
    private final MergeChecker.ShardLog mergeChecker;
    final Shard shard;
    private final Runnable tickEvent = this::fireTimer;
    private final SimulatedHandshakes handshakes;
    private boolean stopped;
    private boolean flushScheduled;
    private boolean isNextCycleScheduled;
    private int unansweredCount;
    private int skippedTickCount;

    SimulatedShard(
            Cluster cluster, SimulatedNode node, ShardIdentity identity, SharedLog sharedLog, SplittableRandom random) {
        this.cluster = cluster;
        this.node = node;
        startNumber = node.getStartCount();
        this.random = random;
        environment = cluster.environment;
        machine = node.machine;
        index = identity.shardIndex();
        sendQueues = new SendQueues(cluster, machine);
        handshakes = new SimulatedHandshakes(environment, node, identity.topology());
        Monitor monitor = cluster.monitor;
        mergeChecker = monitor.merges.new ShardLog(machine);
        commitTimeObserver = monitor.commitTimes.createLogObserver(machine);
        Scheduler scheduler = new Scheduler(new DeviceSchedule(machine.clock::getMonotonicNanos));
        log = new ObservedLog(
                sharedLog.openStream(index, this::execute, scheduler),
                writeNumber -> monitor.observeDurableWrite(machine, writeNumber),
                record -> observeLogRecord(record, /* isReplayed= */ false),
                record -> observeLogRecord(record, /* isReplayed= */ true),
                node.hasLegacyLog);
        String shardName = machine + "/" + index;
        store = new ObservedStore(
                SegmentStore.open(
                        openDirectory(getStoreDirectory(index)),
                        cluster.storeSettings.withNativeBytes(node.storeNativeBytes),
                        scheduler,
                        identity.untrusted()),
                (digest, header) -> {
                    monitor.observeHeader(machine, shardName, digest, header);
                    ClosedTimeChecker.checkHeader(environment, this, digest, header);
                },
                change -> {
                    monitor.observeAppliedChange(machine, change);
                    if (cluster.scenario
                                    .topology()
                                    .jurisdictions()
                                    .getFirst()
                                    .features()
                                    .active()
                                    .level()
                            >= FeatureSet.RELEASE_0_6_LEVEL) {
                        monitor.evidence.observeChange(machine.jurisdiction, change);
                    }
                },
                () -> monitor.allowsSequenceGaps(machine.jurisdiction),
                extraTrials,
                damageOnRead);
        DeviceChecker.checkRecoveredState(cluster, node.getDevice(), index, log, store);
        monitor.observeRestart(
                machine,
                shardName,
                digest -> node.getDevice().disk.callWithoutReadFailures(() -> store.getHeader(digest)));
        Host host = new Host(
                machine.clock,
                random.split(),
                this,
                log,
                store,
                scheduler,
                machine.signer.volume,
                node.spaceReservations,
                machine.signer,
                openDirectory("signing-" + index).openQueue("signing"));
        shard = new Shard(identity, node.shardSettings, host);
        node.getDevice().wasEverDistrusted |= identity.untrusted() || store.isDamaged() || log.isDamaged();
        if (!store.isDamaged()) {
            node.getDevice().incompleteStores.clear(index);
        }
    }

    static String getStoreDirectory(int shardIndex) {
        return "store-" + shardIndex;
    }

    void start(DiskListener listener) {
        execute(() -> shard.start(listener));
        if (node.shardSettings.busyRequestRate() == 0) {
            simulateLoad(random.nextInt(30, 101));
        }
        environment.events.scheduleNanos(random.nextLong(Shard.TICK_MILLIS * EventQueue.NANOS_PER_MILLI), tickEvent);
    }

    /** A shard from 80% on also has a queue once, which makes it hand groups over between the other faults. */
    private void simulateLoad(int percent) {
        setUtilization(percent);
        if (percent >= MIN_OVERLOAD_PERCENT) {
            long startMillis = (percent - MIN_OVERLOAD_PERCENT + 1L) * OVERLOAD_MILLIS / 2;
            environment.events.scheduleMillis(startMillis, () -> setLoad(100, OVERLOAD_DELAY_MILLIS));
            environment.events.scheduleMillis(startMillis + OVERLOAD_MILLIS, () -> setUtilization(percent));
        }
    }

    void stop() {
        stopped = true;
        sendQueues.discardFrames();
    }

    boolean isStopped() {
        return stopped;
    }

    void distrustDisk() {
        environment.events.scheduleNanos(0, () -> execute(shard::distrustDisk));
    }

    void setUtilization(int percent) {
        setLoad(percent, 0);
    }

    void setLoad(int utilizationPercent, long queueDelayMillis) {
        execute(() -> shard.setLoad(utilizationPercent, queueDelayMillis));
    }

    boolean isIsolated() {
        return shard.isIsolated();
    }

    void setWarmingUp(boolean warmingUp) {
        execute(() -> shard.setWarmingUp(warmingUp));
    }

    /** Leaves out the next {@code count} ticks. The shard still handles frames and requests. */
    void skipTicks(int count) {
        skippedTickCount = count;
    }

    void beginShutdown() {
        execute(shard::beginShutdown);
    }

    void updateTopology(Topology topology) {
        execute(() -> {
            handshakes.updateTopology(topology);
            shard.updateTopology(topology);
        });
    }

    void confirmMap() {
        shard.confirmMap();
    }

    boolean isLeading() {
        return shard.isLeading();
    }

    ShardStatus getStatus() {
        return node.getDevice().disk.callWithoutReadFailures(shard::getStatus);
    }

    int getUnansweredCount() {
        return unansweredCount;
    }

    /** Runs {@code task} on the shard's thread, unless the process ends first. */
    void execute(Runnable task) {
        if (machine.isPaused()) {
            machine.runTask(() -> execute(task));
        } else if (!stopped) {
            machine.beginShardTask();
            try {
                task.run();
                requestFlush();
            } catch (RuntimeException e) {
                node.handleFatalError(e);
            }
            machine.endShardTask();
        }
    }

    /** Must be called from a task of {@link #execute}. */
    void receiveRequest(Request request, Consumer<Response> responder) {
        receiveRequests(List.of(request), _ -> {}, responder);
    }

    void receiveRequests(List<Request> requests, Consumer<RequestView> deadlineSetter, Consumer<Response> responder) {
        receiveRequests(requests, /* isFromNode= */ false, deadlineSetter, responder);
    }

    /** Passes one batch. Like the server, it overwrites the requests' bytes afterwards. */
    void receiveRequests(
            List<Request> requests,
            boolean isFromNode,
            Consumer<RequestView> deadlineSetter,
            Consumer<Response> responder) {
        List<RequestView> views = requests.stream().map(RequestView::copyOf).toList();
        views.forEach(deadlineSetter);
        shard.receiveBatch(views, () -> {
            for (int requestIndex = 0; requestIndex < views.size(); requestIndex++) {
                submitRequest(requests.get(requestIndex), views.get(requestIndex), isFromNode, responder);
            }
        });
        for (RequestView view : views) {
            Arrays.fill(view.getEncoded().getArray(), (byte) 0);
            view.clear();
        }
    }

    private void submitRequest(Request request, RequestView view, boolean isFromNode, Consumer<Response> responder) {
        boolean[] answered = {false};
        // The catalog and backup agents never stop, so a count of their requests would rarely be 0 on all nodes at
        // once.
        boolean isFromBackup =
                request.hasExchangeErasures() || request.getReadChanges().hasBackup();
        int countedRequests = Requests.getDigest(request).isCatalog() || isFromBackup ? 0 : 1;
        unansweredCount += countedRequests;
        long arrivalMillis = cluster.environment.events.getNowMillis();
        Consumer<Response> leaderCheck =
                cluster.monitor.leaders.createResponseCheck(cluster.scenario.topology(), machine, request);
        Responder checker = encoded -> {
            Response response = encoded.parseMessage(Response.parser());
            require(
                    !answered[0] && response.getCallId() == request.getCallId(),
                    Invariant.PROTOCOL,
                    () -> machine + " answers call " + request.getCallId() + " twice or with another call id");
            answered[0] = true;
            unansweredCount -= countedRequests;
            leaderCheck.accept(response);
            cluster.monitor.checkResponse(machine, request, arrivalMillis, response);
            responder.accept(response);
        };
        shard.receiveRequest(
                view,
                view.isForCatalog() || (isFromNode && view.hasTransactionControl())
                        ? Role.NODE
                        : isFromBackup ? Role.BACKUP : Role.ADMIN,
                request.hasRenewLeases() ? node.getCollector().bindResponder(checker) : checker);
    }

    @Override
    public void sendPeerFrame(int nodeId, Lane lane, Slice frame) {
        sendFrame(cluster.getNode(nodeId), false, lane.ordinal(), frame.toByteString());
    }

    @Override
    public void sendBorderFrame(int nodeId, BorderLane lane, ByteString frame) {
        sendFrame(cluster.getNode(nodeId), true, lane.ordinal(), frame);
    }

    @Override
    public long getPendingMillis() {
        return sendQueues.getPendingMillis();
    }

    @Override
    public boolean hasReplicationBacklog(int nodeId) {
        return sendQueues.hasBacklog(nodeId, Lane.REPLICATION.ordinal());
    }

    @Override
    public long getBacklogMillis(int nodeId) {
        return sendQueues.getBacklogMillis(nodeId);
    }

    private void sendFrame(SimulatedNode target, boolean crossesBorder, int lane, ByteString frame) {
        Machine to = target.machine;
        require(
                crossesBorder == (to.jurisdiction != machine.jurisdiction) && to != machine,
                Invariant.RESIDENCY,
                () -> machine + " sends a " + (crossesBorder ? "border" : "peer") + " frame to " + to);
        String text = frame.toString(ISO_8859_1);
        environment.hashEvent(text.hashCode() + to.id);
        cluster.monitor.residency.checkMessage(machine, to, text);
        if (crossesBorder) {
            cluster.traffic.recordBorderFrame(machine, to, frame);
        } else {
            cluster.traffic.recordMessage(TrafficMeter.Kind.SHARD_FRAMES, machine, to);
        }
        int timeSkipCount = cluster.network.timeSkipCount;
        sendQueues.sendFrame(target, lane, frame.size(), () -> {
            // The host discards the frames of a connection that has made no progress for that long.
            if (cluster.network.timeSkipCount != timeSkipCount) {
                return;
            }
            SimulatedShard receiver = target.findShard(index);
            if (receiver == null || !receiver.handshakes.acceptLink(handshakes)) {
                return;
            }
            if (crossesBorder) {
                cluster.monitor.residency.checkMessage(machine, to, text);
            }
            receiver.execute(() -> {
                environment.trace(
                        TraceLevel.FRAMES,
                        () -> to + " receives from " + machine + " " + TraceText.describeFrame(frame, crossesBorder));
                cluster.frameListeners.forEach(listener -> listener.observeFrame(this, receiver, crossesBorder, frame));
                if (crossesBorder) {
                    receiver.shard.receiveBorderFrame(node.nodeId, frame);
                } else {
                    Slice buffer = Slice.copyOf(frame);
                    receiver.shard.receivePeerFrame(node.nodeId, buffer);
                    // The server reuses its receive buffer.
                    Arrays.fill(buffer.getArray(), (byte) 0);
                }
            });
        });
    }

    private void observeLogRecord(ByteString encoded, boolean isReplayed) {
        LogRecord record = Slice.copyOf(encoded).parseMessage(LogRecord.parser());
        Entry entry = LoggedChange.parseEntry(record);
        if (!isReplayed) {
            cluster.monitor.leaders.observeLogRecord(machine, record, entry);
            cluster.membershipChecker.checkLogRecord(machine, record, entry);
        }
        commitTimeObserver.accept(record, entry);
        mergeChecker.observeRecord(record, entry, isReplayed, store);
        if (record.hasEntry() || record.getBase().getIndex() > 0) {
            firstEntryPosition = Math.min(firstEntryPosition, isReplayed ? 0 : log.getLastPosition());
            LoggedChange.findChange(record, entry)
                    .ifPresent(change -> cluster.monitor.observeLoggedChange(machine, change));
        }
    }

    private void fireTimer() {
        if (machine.isPaused()) {
            machine.runTimer(tickEvent);
        } else if (!stopped) {
            environment.events.scheduleMillis(Shard.TICK_MILLIS, tickEvent);
            if (skippedTickCount > 0) {
                skippedTickCount--;
                return;
            }
            mergeChecker.checkReconciledGroups(() -> shard.getStatus().getGroupsList(), store);
            writableTickCount += log.hasCapacity() ? 1 : 0;
            execute(this::runTick);
        }
    }

    private void runTick() {
        shard.tick();
        require(
                shard.auditNextPartition() == 0,
                Invariant.WAKE_UP,
                () -> machine + " has left a partition suspended that had work");
        require(
                shard.countRequestExceptions() == 0,
                Invariant.PROTOCOL,
                () -> machine + " has failed a request with an unexpected exception; the trace has its log line");
    }

    private void requestFlush() {
        int maxBatchNanos = cluster.scenario.maxBatchNanos();
        if (maxBatchNanos == 0) {
            flushShard();
        } else if (!flushScheduled) {
            flushScheduled = true;
            environment.events.scheduleNanos(random.nextInt(maxBatchNanos), () -> machine.runTask(this::flushBatch));
        }
    }

    private void flushBatch() {
        // While the flag is set, execute schedules no further flush.
        execute(this::flushShard);
        flushScheduled = false;
    }

    /** Half of the cycles have no spare time, as on a saturated loop. */
    private void flushShard() {
        shard.flush();
        if (shard.hasBackgroundWork() && !isNextCycleScheduled) {
            isNextCycleScheduled = true;
            shard.runBackgroundWork(random.nextBoolean() ? CYCLE_NANOS : 0);
            environment.events.scheduleNanos(CYCLE_NANOS, () -> machine.runTask(this::startNextCycle));
        }
    }

    private void startNextCycle() {
        isNextCycleScheduled = false;
        execute(() -> {});
    }

    private Disk openDirectory(String name) {
        return node.openDirectory(name, this::execute);
    }
}
