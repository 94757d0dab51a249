package io.domicile.core;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.domicile.core.host.DiskListener;
import io.domicile.core.host.Host;
import io.domicile.core.host.Network;
import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.lease.Heartbeats;
import io.domicile.core.merge.CatchUp;
import io.domicile.core.move.Border;
import io.domicile.core.move.BorderInbox;
import io.domicile.core.move.Locator;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.partition.Bootstrap;
import io.domicile.core.partition.CachePrefill;
import io.domicile.core.partition.Checkpointer;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.GroupFactory;
import io.domicile.core.partition.HolderRegistry;
import io.domicile.core.partition.LogRetention;
import io.domicile.core.partition.MarkerRetention;
import io.domicile.core.partition.Partition;
import io.domicile.core.partition.PartitionListener;
import io.domicile.core.partition.Partitions;
import io.domicile.core.partition.Purger;
import io.domicile.core.partition.ReplicaLifecycle;
import io.domicile.core.partition.Router;
import io.domicile.core.partition.WaitList;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.Session;
import io.domicile.core.peer.Witnesses;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.recovery.RecoveryCoordinator;
import io.domicile.core.request.CommandExecutor;
import io.domicile.core.request.HotCustomers;
import io.domicile.core.request.PlacementFeed;
import io.domicile.core.request.Relay;
import io.domicile.core.request.RequestHandler;
import io.domicile.core.request.ResponseWriter;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.scrub.Scrubber;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.PeerFrameOrBuilder;
import io.domicile.protocol.wire.RejectionReason;
import io.domicile.protocol.wire.RelayedBorderMessage;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.protocol.wire.Volume;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import java.util.List;
import java.util.random.RandomGenerator;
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

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Scheduler scheduler;
    private final Counters counters;
    private final LoopScheduler loopScheduler;
    private final ShardHealth health;
    private final WriteAheadLog log;
    private final RecordStore store;
    private final Durability durability;
    private final Incarnations incarnations;
    private final boolean startsUntrusted;
    private final Session session;
    private final WaitList waitList = new WaitList();
    private final Customers customers;
    private final Peers peers;
    private final Partitions partitions;
    private final LogRetention logRetention;
    private final MarkerRetention markerRetention;

    private final ReplicaLifecycle lifecycle;
    private final Border border;
    private final Heartbeats heartbeats;
    private final Witnesses witnesses;
    private final Bootstrap bootstrap;
    private final HolderRegistry holders;
    private final RecoveryCoordinator recovery;
    private final Checkpointer checkpointer;
    private final Purger purger;
    private final CatchUp catchUp;
    private final Scrubber scrubber;
    private final CachePrefill cachePrefill;
    private final MoveDriver moveDriver;
    private final Locator locator;
    private final BorderInbox borderInbox;
    private final OperatorCommands operatorCommands;
    private final RequestHandler requests;
    private final PlacementFeed placementFeed;
    private final FrameValidator validator;
    private final PeerInbox peerInbox;
    private @Nullable DiskListener diskListener;
    private long tickCount;

    /** Builds the shard and replays its write-ahead log. */
    public Shard(ShardIdentity identity, ShardSettings settings, Host host) {
        Wiring wiring = new Wiring();
        this.settings = settings;
        startsUntrusted = identity.untrusted();
        log = host.log();
        store = host.store();
        scheduler = host.scheduler();
        Network network = host.network();
        RandomGenerator random = host.random();
        Volume volume = host.volume();
        localShard = new LocalShard(identity);
        clock = new LocalClock(host.clock(), random);
        counters = new Counters();
        loopScheduler = new LoopScheduler(clock, counters);
        store.setCacheFillExecutor(loopScheduler.createExecutor(WorkClass.CACHE_FILL));
        placementFeed = new PlacementFeed(random);
        durability = new Durability(log, () -> counters.count(Counter.LOG_SYNCS));
        incarnations = new Incarnations(durability);
        health = new ShardHealth(log, store, durability, settings.checkpointBytes(), settings.busyRequestRate());
        BackgroundSigner signer = new BackgroundSigner(host.signer(), host.computeQueue());

        session = new Session(settings, clock, random, log, durability);
        SteadyClock steadyClock = new SteadyClock(clock, random, durability);
        customers = new Customers(store, steadyClock);
        peers = new Peers(localShard, settings, clock, counters, network, log, durability, incarnations, session);
        partitions = new Partitions(localShard, store);

        markerRetention = new MarkerRetention(clock, store, partitions);
        logRetention = new LogRetention(settings, counters, store, partitions);
        heartbeats = new Heartbeats(
                localShard,
                settings,
                clock,
                counters,
                health,
                network,
                incarnations,
                session,
                peers,
                partitions,
                wiring);
        checkpointer = new Checkpointer(
                settings,
                clock,
                steadyClock,
                scheduler,
                loopScheduler,
                counters,
                log,
                store,
                incarnations,
                partitions,
                peers);
        purger = new Purger(clock, counters, log, store, checkpointer);
        GroupFactory groupFactory = new GroupFactory(
                localShard, settings, clock, counters, health, durability, partitions, wiring, loopScheduler);
        lifecycle = new ReplicaLifecycle(
                localShard,
                clock,
                counters,
                network,
                signer,
                volume,
                partitions,
                peers,
                customers,
                purger,
                wiring,
                replicas ->
                        new Partition(clock, counters, health, replicas, customers, waitList, groupFactory, wiring));
        bootstrap = new Bootstrap(localShard, session, partitions);
        holders = new HolderRegistry(localShard, clock, counters, partitions, peers, lifecycle);

        catchUp = new CatchUp(
                localShard,
                settings,
                clock,
                random,
                counters,
                health,
                loopScheduler,
                host.computeQueue(),
                store,
                partitions,
                customers,
                checkpointer);
        cachePrefill = new CachePrefill(localShard, loopScheduler, customers, heartbeats);
        scrubber = new Scrubber(
                localShard, settings, clock, random, counters, health, loopScheduler, partitions, customers);
        Router router =
                new Router(settings, clock, counters, partitions, customers, waitList, heartbeats, loopScheduler);
        border = new Border(localShard, counters, network, incarnations);
        witnesses = new Witnesses(
                localShard,
                clock,
                log,
                incarnations,
                session,
                peers,
                border::sendToNode,
                this::hasReplicatedState,
                wiring::distrustDisk);
        moveDriver = new MoveDriver(
                localShard,
                settings,
                clock,
                counters,
                loopScheduler,
                network,
                incarnations,
                signer,
                volume,
                partitions,
                customers,
                router,
                border,
                peers,
                purger);
        locator = new Locator(localShard, settings, clock, random, border);
        recovery = new RecoveryCoordinator(
                localShard,
                settings,
                clock,
                random,
                counters,
                health,
                durability,
                incarnations,
                session,
                partitions,
                customers,
                catchUp,
                border,
                placementFeed::revokeLeases);
        borderInbox = new BorderInbox(
                settings,
                clock,
                counters,
                health,
                loopScheduler,
                incarnations,
                router,
                border,
                moveDriver,
                locator,
                recovery::receiveBorderMessage);
        operatorCommands = new OperatorCommands(
                localShard, counters, health, store, partitions, customers, holders, recovery, moveDriver);
        requests = createRequestHandler(steadyClock, customers, router);
        validator = new FrameValidator(partitions, borderInbox);
        peerInbox = createPeerInbox();
        log.replay(record -> LogReplay.replay(lifecycle, session, peers, incarnations, steadyClock, record));
        lifecycle.finishReplay();
    }

    /** Starts the shard. It precedes every other event. */
    public void start(DiskListener listener) {
        diskListener = listener;
        boolean storeDamaged = store.isDamaged();
        boolean damaged = storeDamaged || log.isDamaged();
        boolean untrusted = damaged || startsUntrusted;
        if (untrusted) {
            LOG.warn("{}: the disk is empty, copied or damaged, so the shard recovers before it votes", localShard);
            peers.getAll().forEach(Peer::markDiskRecordOutdated);
        }
        counters.count(Counter.DAMAGED_DISKS, damaged ? 1 : 0);
        partitions.getGroups().forEach(group -> group.start(untrusted, storeDamaged));
        heartbeats.updateLinks();
        session.begin(untrusted, () -> {
            store.clearDamage();
            // A crash may have interrupted a purge.
            purger.requestPurge();
            listener.handleDurableStart();
        });
    }

    /**
     * Runs {@code submitter}, which passes any of {@code batch} to {@link #receiveRequest} and calls nothing else. The
     * requests have all arrived, so their cache misses overlap and they share one check of each lease.
     */
    public void receiveBatch(List<RequestView> batch, Runnable submitter) {
        requests.receiveBatch(batch, submitter);
    }

    /** Answers {@code request} exactly once, during this call or later. The view can be reused after the call. */
    public void receiveRequest(RequestView request, Role role, Responder responder) {
        requests.receive(request, role, responder);
    }

    /** Processes a frame. The shard keeps no reference to {@code encoded}. */
    public void receivePeerFrame(int fromNodeId, Slice encoded) {
        peerInbox.receiveFrame(fromNodeId, encoded);
    }

    /** Processes a frame. The shard keeps no reference to {@code encoded}. */
    public void receiveBorderFrame(int fromNodeId, ByteString encoded) {
        BorderMessage message = validator.decodeBorderFrame(fromNodeId, encoded);
        if (Witnesses.isWitnessMessage(message)) {
            borderInbox.observeIncarnations(message);
            witnesses.receiveMessage(message, border.getJurisdiction(fromNodeId));
        } else {
            borderInbox.receive(
                    RelayedBorderMessage.newBuilder().setMessage(message).build());
        }
    }

    /** Runs the timers. The host calls it every {@link #TICK_MILLIS}. */
    public void tick() {
        peers.flushDelayedAppends();
        partitions.tick();
        durability.checkProgress(clock.getNowMillis());
        heartbeats.recordTick();
        loopScheduler.tick();
        health.sampleLoad(clock.getNowMillis(), counters.getCount(Counter.REQUESTS));
        if (session.isSettled()) {
            partitions.getGroups().forEach(RaftGroup::tick);
            catchUp.tick();
            recovery.tick();
            scrubber.tick();
            cachePrefill.tick();
            moveDriver.tick();
        }
        if (session.isOpen()) {
            purger.tick();
            checkpointer.tick();
            witnesses.tick();
        }
        if (++tickCount % TICKS_PER_PERIODIC_RUN == 0) {
            runPeriodicTasks();
        }
    }

    /** Finishes a batch of events: runs what they enabled, sends the frames, and starts the sync. */
    public void flush() {

        do {
            partitions.applyDueEntries();
            waitList.runReady();
            if (partitions.flushGroups()) {
                heartbeats.requestRound();
            }
        } while (durability.runDueActions() || partitions.applyDueEntries() || waitList.runReady());
        scheduler.poll(countOperations());
        durability.flushLog();
        heartbeats.flush();
        peers.flush();
    }

    /** Returns whether the host must call {@link #runBackgroundWork} once it has sent the output of {@link #flush}. */
    public boolean hasBackgroundWork() {
        return loopScheduler.hasReadyTasks();
    }

    /**
     * Runs one slice of background work. The host then polls for events without blocking, and flushes again.
     *
     * @param spareNanos the time for which the loop would otherwise be idle
     */
    public void runBackgroundWork(long spareNanos) {
        loopScheduler.runSlice(spareNanos);
    }

    /**
     * Adopts the maps in {@code topology} that are newer than the known ones. The host has made the map of this jurisdiction durable, and passes at least that version at every later start.
     */
    public void updateTopology(Topology topology) {
        localShard.mergeTopology(topology);
        border.refresh();
        witnesses.updateWitnesses();
        lifecycle.reconcile();
    }

    /** Stops voting until the shard has recovered, unless it already started that way. */
    public void distrustDisk() {
        if (!session.isUntrusted()) {
            LOG.warn(
                    "{}: another node has seen a newer state of this disk, so the shard recovers before it votes",
                    localShard);
            partitions.getGroups().forEach(RaftGroup::distrust);
            peers.getAll().forEach(Peer::markDiskRecordOutdated);
            placementFeed.revokeLeases();
            session.begin(true, () -> {});
        }
    }

    /** Reports the share of recent time that the shard's thread needed, by which survivors share a takeover. */
    public void setUtilization(int percent) {
        heartbeats.setUtilization(percent);
    }

    /** While this is set, a shard under load takes a group only if no other replica can lead it. */
    public void setWarmingUp(boolean warmingUp) {
        heartbeats.setWarmingUp(warmingUp);
    }

    /** Returns the heap that the shard would need in addition if a region went down now. */
    public long getHeapReserveBytes() {
        return logRetention.getReserveBytes();
    }

    /** Stops campaigning and hands every leadership over. */
    public void beginShutdown() {
        health.beginShutdown();
    }

    /** Returns the number of requests and applied entries since the start. */
    public long countOperations() {
        return counters.getCount(Counter.REQUESTS) + counters.getCount(Counter.ENTRIES_APPLIED);
    }

    /** Returns whether the shard is cut off from all its peers in other regions. Any thread may call it. */
    public boolean isIsolated() {
        return heartbeats.isIsolated();
    }

    public boolean isBusy() {
        return health.isBusy();
    }

    public boolean isLeading() {
        return partitions.getGroups().stream().anyMatch(group -> group.getLeader() != null);
    }

    public ShardStatus getStatus() {
        return operatorCommands.getStatus().toBuilder()
                .setLiveBytes(store.getLiveBytes())
                .setLogBytes(log.getSizeBytes())
                .setUnsavedBytes(store.getDirtyBytes())
                .setCheckpointDebt((float) scheduler.getDebt(BackgroundWork.CHECKPOINT))
                .setCleaningDebt((float) scheduler.getDebt(BackgroundWork.CLEANING))
                .build();
    }

    private RequestHandler createRequestHandler(SteadyClock steadyClock, Customers customers, Router router) {
        ResponseWriter responses = new ResponseWriter(incarnations);
        CommandExecutor executor = new CommandExecutor(
                localShard,
                settings,
                clock,
                steadyClock,
                counters,
                health,
                store,
                incarnations,
                moveDriver,
                locator,
                responses);
        Relay relay = new Relay(settings, clock, counters);
        return new RequestHandler(
                localShard,
                counters,
                session,
                partitions,
                customers,
                router,
                executor,
                responses,
                relay,
                new HotCustomers(settings, clock, health, loopScheduler),
                placementFeed,
                operatorCommands::execute);
    }

    private PeerInbox createPeerInbox() {
        return new PeerInbox(
                store,
                session,
                peers,
                partitions,
                new PeerFrameReader(validator),
                heartbeats,
                bootstrap,
                holders,
                catchUp,
                scrubber,
                moveDriver,
                requests,
                borderInbox);
    }

    private boolean hasReplicatedState() {
        return recovery.hasData() || !partitions.getGroups().stream().allMatch(RaftGroup::isEmpty);
    }

    private void runPeriodicTasks() {
        waitList.wakeForPolling();
        heartbeats.updateLinks();
        health.checkDiskSpace(localShard);
        bootstrap.tick();
        holders.tick();
        recovery.admitEmptyDisks();
        if (customers.pollNewRepair()) {
            purger.requestPurge();
        }
        locator.tick();
        requests.tick();
        partitions.getAll().forEach(Partition::fillGaps);
        for (RaftGroup group : partitions.getGroups()) {
            Leader leader = group.getLeader();
            if (leader != null) {
                leader.reconfigure();
            }
        }
        logRetention.compactLogs();
        logRetention.updateReserve(clock.getNowMillis());
        markerRetention.tick();
    }

    /** Connects the lower layers to the ones that are built on them. */
    private final class Wiring implements PartitionListener, Heartbeats.Listener {
        @Override
        public void requestCopy(Partition partition, Digest digest, long minSequence) {
            catchUp.requestCopy(partition, digest, minSequence);
        }

        @Override
        public void requestMerge(Partition partition, RemoteReplica leader) {
            catchUp.requestMerge(partition, leader, () -> {});
        }

        @Override
        public boolean isMerging(Partition partition) {
            return catchUp.isMerging(partition);
        }

        @Override
        public boolean isMergeRunning(Partition partition) {
            return catchUp.isMergeRunning(partition);
        }

        @Override
        public boolean isRecoveryCommanded() {
            return recovery.isOrdered();
        }

        @Override
        public void observeIncarnations(Peer peer, PeerFrameOrBuilder reply) {
            incarnations.raiseHighest(reply.getHeartbeatReply().getHighestIncarnation());
            reply.getHeartbeatReply().getForeignIncarnationsMap().forEach(moveDriver::observeIncarnation);
            if (reply.getIncarnation() > incarnations.getCurrent() && !recovery.tryJoin(reply.getIncarnation())) {
                rejectDisk(peer, RejectionReason.REJECTION_REASON_OLD_INCARNATION);
            }
        }

        @Override
        public void notifyGeneration(Digest digest, int generation) {
            purger.noteGeneration(digest, generation);
            catchUp.eraseCustomer(digest);
        }

        @Override
        public long getMaxApplyBytes() {
            return checkpointer.getMaxApplyBytes();
        }

        @Override
        public boolean hasBacklogCapacity() {
            return logRetention.hasBacklogCapacity();
        }

        @Override
        public int getLaggingGroupCount() {
            return logRetention.getLaggingGroupCount();
        }

        @Override
        public void compactLogs() {
            logRetention.compactLogs();
        }

        @Override
        public void requestPurge() {
            purger.requestPurge();
        }

        @Override
        public void requestFullPurge() {
            purger.requestFullPurge(() -> {});
        }

        @Override
        public void notifyPlacementChange(Digest digest, CustomerHeader previous, CustomerHeader header) {
            int home = header.getPlacement().getHome();
            if (Customers.isResident(previous) && !Customers.isResident(header)) {
                placementFeed.addDeparture(digest);
            } else if (Customers.isResident(previous)
                    && home != previous.getPlacement().getHome()) {
                placementFeed.addRehome(digest, home);
            }
        }

        @Override
        public void notifyMoveChange(Digest digest) {
            moveDriver.wakeCustomer(digest);
        }

        @Override
        public void notifyLeadership(Partition partition) {
            moveDriver.resume(partition);
        }

        @Override
        public void notifyRemoval(Partition partition) {
            catchUp.removePartition(partition);
            placementFeed.revokeLeases();
        }

        @Override
        public void distrustDisk() {
            Shard.this.distrustDisk();
            requireNonNull(diskListener).handleOldDisk();
        }

        @Override
        public @Nullable RejectionReason findRejectionReason(int nodeId, HeartbeatReply reply) {
            return holders.isRetiredAnywhere(nodeId, reply.getDiskId())
                    ? RejectionReason.REJECTION_REASON_RETIRED
                    : null;
        }

        @Override
        public void rejectDisk(Peer peer, RejectionReason reason) {
            requireNonNull(diskListener).handleRejectedDisk(DiskRejections.describeRejection(localShard, peer, reason));
        }

        @Override
        public boolean isEarlierDisk(int nodeId, long diskId, long otherDiskId) {
            return holders.isEarlierDisk(nodeId, diskId, otherDiskId);
        }

        @Override
        public void attestRetirement(int nodeId, long diskId) {
            holders.attestRetirement(nodeId, diskId);
        }
    }
}
