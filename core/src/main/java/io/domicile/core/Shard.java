package io.domicile.core;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.domicile.core.host.DiskListener;
import io.domicile.core.host.Host;
import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Witnesses;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.TimeExchange;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.transaction.DueCustomerFinder;
import io.domicile.core.transaction.WorkAgent;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.OriginalDisk;
import io.domicile.protocol.wire.RelayedBorderMessage;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.protocol.wire.SharedTime;
import io.domicile.storage.schedule.BackgroundWork;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One single-threaded slice of a node: some partitions, a write-ahead log and a record store. The host passes in events
 * and calls {@link #flush} after each batch of them, so that a batch costs one frame per peer and one sync. Every
 * method must be called on the same thread. Any exception except {@link MalformedFrameException} is fatal.
 */
public final class Shard {
    public static final long TICK_MILLIS = 10;

    private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
    private static final int TICKS_PER_PERIODIC_RUN = 5;
    private static final int TICKS_PER_DURABLE_END_RECORD = 100;

    private final ShardComponents components;
    private final DueCustomerFinder dueCustomers;
    private final boolean startsUntrusted;
    private @Nullable DiskListener diskListener;
    private long tickCount;
    private long locationId;
    private long placeholderId;

    /** Builds the shard and replays its write-ahead log. */
    public Shard(ShardIdentity identity, ShardSettings settings, Host host) {
        this(identity, settings, host, _ -> {});
    }

    /** Also passes each replayed record to {@code replayObserver}. */
    public Shard(ShardIdentity identity, ShardSettings settings, Host host, Consumer<ByteString> replayObserver) {
        startsUntrusted = identity.untrusted();
        components = new ShardComponents(identity, settings, host, new ShardCallbacks(this));
        dueCustomers = new DueCustomerFinder(components.partitions, components.customers);
        components.replayLog(replayObserver);
    }

    /** Notes, before {@link #start}, that an upgrade cannot rule out a restore of the disk. */
    public void markUnverified() {
        LOG.warn(
                "{}: a tool has changed or restored the files before the upgrade, so the shard votes only together with"
                        + " both other regions until it has caught up",
                components.localShard);
        components.partitions.getGroups().forEach(RaftGroup::markUnverified);
    }

    /**
     * Notes, before {@link #start}, where the shard's files are.
     *
     * @param placeholderId negative, and equal in all shards of this process; it stands for the original if the files are a copy
     */
    public void setLocation(long locationId, long placeholderId) {
        this.locationId = locationId;
        this.placeholderId = placeholderId;
    }

    /** Starts the shard. It precedes every other event. */
    public void start(DiskListener listener) {
        diskListener = listener;
        boolean storeDamaged = components.store.isDamaged();
        boolean damaged = storeDamaged || components.log.isDamaged();
        boolean untrusted = damaged || startsUntrusted;
        if (untrusted) {
            LOG.warn(
                    "{}: the disk is empty, copied or damaged, so the shard recovers before it votes",
                    components.localShard);
            components.peers.getAll().forEach(Peer::markDiskRecordOutdated);
        }
        components.counters.count(Counter.DAMAGED_DISKS, damaged ? 1 : 0);
        if (storeDamaged) {
            // The logged time also covers writes that only the store had.
            components.incarnations.setNewestWriteMillis(0, List.of());
        }
        boolean storeIncomplete = storeDamaged || (startsUntrusted && !components.storeCommits.coversLogStart());
        components.partitions.getGroups().forEach(group -> group.start(untrusted, storeIncomplete));
        components.logRetention.retainReplayedEntries();
        // It follows the records by which the groups remember an incomplete store.
        components.storeCommits.persistCommit();
        components.heartbeats.updateLinks();
        OriginalDisk original = OriginalDisk.newBuilder()
                .setPlaceholderId(placeholderId)
                .setReplicaIdLimit(MapRanges.getFirstReplicaId(components.localShard.getJurisdiction()))
                .build();
        components.session.recordLocation(locationId, startsUntrusted ? original : null);
        components.session.begin(untrusted, () -> {
            components.store.clearDamage();
            // A crash may have interrupted a purge.
            components.purger.requestPurge();
            listener.handleDurableStart();
        });
    }

    /**
     * Runs {@code submitter}, which passes any of {@code batch} to {@link #receiveRequest} and calls nothing else. The
     * requests have all arrived, so their cache misses overlap and they share one check of each lease.
     */
    public void receiveBatch(List<RequestView> batch, Runnable submitter) {
        components.requests.receiveBatch(batch, submitter);
    }

    /** Answers {@code request} exactly once, during this call or later. The view can be reused after the call. */
    public void receiveRequest(RequestView request, Role role, Responder responder) {
        components.requests.receive(request, role, responder);
    }

    /** Processes a frame. The shard keeps no reference to {@code encoded}. */
    public void receivePeerFrame(int fromNodeId, Slice encoded) {
        components.peerInbox.receiveFrame(fromNodeId, encoded);
    }

    /** Processes a frame. The shard keeps no reference to {@code encoded}. */
    public void receiveBorderFrame(int fromNodeId, ByteString encoded) {
        BorderMessage message = components.validator.decodeBorderFrame(fromNodeId, encoded);
        if (Witnesses.isWitnessMessage(message)) {
            components.borderInbox.observeIncarnations(message);
            components.witnesses.receiveMessage(message, components.border.getJurisdiction(fromNodeId));
        } else {
            components.borderInbox.receive(
                    RelayedBorderMessage.newBuilder().setMessage(message).build());
        }
    }

    /** Returns the request that the host should send now, or null. It calls this every {@link TimeExchange#INTERVAL_MILLIS}. */
    public @Nullable Request pollTimeRequest() {
        return components.hybridClock.pollExchangeNeed() || components.tickProposer.isTicking()
                ? TimeExchange.createRequest(
                        components.hybridClock,
                        components.localShard.getJurisdiction().name())
                : null;
    }

    /** Takes the answer to {@link #pollTimeRequest}. */
    public void receiveSharedTime(SharedTime answer) {
        TimeExchange.adoptTime(components.hybridClock, answer);
    }

    /** Runs the timers. The host calls it every {@link #TICK_MILLIS}. */
    public void tick() {
        components.peers.flushDelayedAppends();
        components.partitions.tick();
        boolean wereLoadsStalled = components.durability.areLoadsStalled();
        components.durability.checkProgress(components.clock.getNowMillis(), components.store.pollLoadProgress());
        components.counters.count(
                Counter.DISK_STALLS, components.durability.areLoadsStalled() && !wereLoadsStalled ? 1 : 0);
        components.heartbeats.recordTick();
        components.loopScheduler.setDebt(WorkClass.BACKLOG, components.heartbeats.computeBacklogDebt());
        components.loopScheduler.tick();
        components.health.sampleLoad(components.clock.getNowMillis(), components.counters.getCount(Counter.REQUESTS));
        components.health.sampleUnsavedChanges(components.clock.getNowMillis(), TICK_MILLIS);
        components.idleDetector.checkConditions();
        if (components.session.isSettled()) {
            List<RaftGroup> activeGroups = components.partitions.getActiveGroups();
            components.counters.count(Counter.GROUP_TICKS, activeGroups.size());
            activeGroups.forEach(RaftGroup::tick);
            components.catchUp.tick();
            components.recovery.tick();
            components.scrubber.tick();
            components.cachePrefill.tick();
            components.moveDriver.tick();
            components.readIndexes.tick();
            components.expirySweeper.tick();
        }
        if (components.session.isOpen()) {
            components.purger.tick();
            components.checkpointer.tick();
            components.witnesses.tick();
            components.regionWitnesses.tick();
            components.peers.persistDuePositions(components.health.isShuttingDown());
        }
        if (tickCount % TICKS_PER_DURABLE_END_RECORD == 0 || components.health.isShuttingDown()) {
            components.log.recordDurableEnd();
        }
        if (++tickCount % TICKS_PER_PERIODIC_RUN == 0) {
            runPeriodicTasks();
        }
    }

    /** Finishes a batch of events: runs what they enabled, sends the frames, and starts the sync. */
    public void flush() {
        do {
            components.partitions.applyDueEntries();
            components.waitList.runReady();
            if (components.partitions.flushGroups()) {
                components.heartbeats.requestRound();
            }
        } while (components.durability.runDueActions()
                || components.partitions.applyDueEntries()
                || components.waitList.runReady());
        components.scheduler.poll(countOperations());
        components.durability.flushLog();
        components.heartbeats.flush();
        components.peers.flush();
    }

    /** Returns whether the host must call {@link #runBackgroundWork} once it has sent the output of {@link #flush}. */
    public boolean hasBackgroundWork() {
        return components.loopScheduler.hasReadyTasks();
    }

    /**
     * Runs one slice of background work. The host then polls for events without blocking, and flushes again.
     *
     * @param spareNanos the time for which the loop would otherwise be idle
     */
    public void runBackgroundWork(long spareNanos) {
        components.loopScheduler.runSlice(spareNanos);
    }

    /** Passes the name of each step of {@link #runBackgroundWork} to {@code listener} as the step ends. */
    public void setStepListener(Consumer<String> listener) {
        components.loopScheduler.setStepListener(listener);
    }

    /**
     * Adopts the maps in {@code topology} that are newer than the known ones. The host has made the map of this jurisdiction durable, and passes at least that version at every later start.
     */
    public void updateTopology(Topology topology) {
        components.localShard.mergeTopology(topology);
        components.border.refresh();
        components.witnesses.updateWitnesses();
        components.regionWitnesses.updateWitnesses();
        components.lifecycle.reconcile();
    }

    /** Notes that the shard's map is at least as new as the catalog's was at the start of this process. */
    public void confirmMap() {
        components.lifecycle.confirmMap();
    }

    /** Stops voting until the shard has recovered, unless it already started that way. */
    public void distrustDisk() {
        if (!components.session.isUntrusted()) {
            LOG.warn(
                    "{}: another node has seen a newer state of this disk, so the shard recovers before it votes",
                    components.localShard);
            components.partitions.getGroups().forEach(RaftGroup::distrust);
            components.peers.getAll().forEach(Peer::markDiskRecordOutdated);
            components.residence.revokeLeases();
            components.session.begin(true, () -> {});
        }
    }

    /**
     * Reports the load by which leaders are placed.
     *
     * @param utilizationPercent the share of the shard's capacity that its load has recently taken
     * @param queueDelayMillis the longest time for which a request has been waiting for the loop
     */
    public void setLoad(int utilizationPercent, long queueDelayMillis) {
        components.health.setLoad(utilizationPercent, queueDelayMillis);
    }

    /** While this is set, a shard under load takes a group only if no other replica can lead it. */
    public void setWarmingUp(boolean warmingUp) {
        components.heartbeats.setWarmingUp(warmingUp);
    }

    /** Notes that the host opens its ports now, before which no peer or witness could report an old disk. */
    public void notifyListening() {
        components.session.restartTimeout();
    }

    /** Stops campaigning and hands every leadership over. */
    public void beginShutdown() {
        components.health.beginShutdown();
    }

    /** Returns the number of requests and applied entries since the start. */
    public long countOperations() {
        return components.counters.getCount(Counter.REQUESTS) + components.counters.getCount(Counter.ENTRIES_APPLIED);
    }

    /** Audits one more suspended partition than the ticks do, and returns the number of missed wake-ups since the start. */
    public long auditNextPartition() {
        components.idleDetector.auditNextPartition();
        return components.counters.getCount(Counter.WAKEUPS_MISSED);
    }

    /** Returns the number of requests that an unexpected exception has failed since the start. */
    public long countRequestExceptions() {
        return components.counters.getCount(Counter.REQUEST_EXCEPTIONS);
    }

    /** Returns whether the shard is cut off from all its peers in other regions. Any thread may call it. */
    public boolean isIsolated() {
        return components.heartbeats.isIsolated();
    }

    /** Returns whether a replica of any group is trusted. */
    public boolean hasTrustedReplica() {
        for (RaftGroup group : components.partitions.getGroups()) {
            if (!group.isRecovering()) {
                return true;
            }
        }
        return false;
    }

    /** Returns at most {@code maxCount} customers for the shard's {@link WorkAgent}. The host calls it at each of its ticks. */
    public List<WorkAgent.DueCustomer> pollDueCustomers(int maxCount) {
        return dueCustomers.pollDueCustomers(maxCount);
    }

    public boolean isBusy() {
        return components.health.isBusy();
    }

    public boolean isLeading() {
        return components.partitions.getGroups().stream().anyMatch(group -> group.getLeader() != null);
    }

    public ShardStatus getStatus() {
        return components.operatorCommands.getStatus().toBuilder()
                .setLiveBytes(components.store.getLiveBytes())
                .addAllRefusedReports(components.health.getRefusedReports().listReports())
                .setLogBytes(components.log.getSizeBytes())
                .setUnsavedBytes(components.store.getDirtyBytes())
                .setCheckpointDebt((float) components.scheduler.getDebt(BackgroundWork.CHECKPOINT))
                .setCleaningDebt((float) components.scheduler.getDebt(BackgroundWork.CLEANING))
                .build();
    }

    ShardComponents getComponents() {
        return components;
    }

    DiskListener getDiskListener() {
        return requireNonNull(diskListener);
    }

    private void runPeriodicTasks() {
        components.waitList.wakeForPolling();
        components.heartbeats.updateLinks();
        components.health.checkDiskSpace(components.localShard);
        components.health.getRefusedReports().expireReports(components.clock.getNowMillis());
        components.bootstrap.tick();
        components.holders.tick();
        components.recovery.advancePlans();
        components.departures.sendQueries();
        if (components.customers.pollNewRepair()) {
            components.purger.requestPurge();
        }
        components.locator.tick();
        components.requests.tick();
        components.partitions.getActive().forEach(Partition::fillGaps);
        for (RaftGroup group : components.partitions.getActiveGroups()) {
            Leader leader = group.getLeader();
            if (leader != null) {
                leader.reconfigure();
            }
        }
        components.logRetention.tick(components.purger.hasSlowLogErasures());
        components.backlogReader.tick();
        components.markerRetention.tick();
        components.tickProposer.proposeDueTicks();
        components.idleDetector.suspendIdlePartitions();
    }
}
