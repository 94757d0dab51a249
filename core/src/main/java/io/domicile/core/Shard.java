package io.domicile.core;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.domicile.core.host.DiskListener;
import io.domicile.core.host.Host;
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
import io.domicile.core.partition.Checkpointer;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.GroupFactory;
import io.domicile.core.partition.HolderRegistry;
import io.domicile.core.partition.Partition;
import io.domicile.core.partition.PartitionListener;
import io.domicile.core.partition.Partitions;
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
import io.domicile.core.request.RequestHandler;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.core.scrub.Scrubber;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.PeerFrame;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.RejectionReason;
import io.domicile.protocol.wire.RelayedBorderMessage;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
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
    private static final int TICKS_PER_SWEEP = 5;

    private final ShardContext context;
    private final Session session;
    private final WaitList waitList = new WaitList();
    private final Peers peers;
    private final Partitions partitions;
    private final ReplicaLifecycle lifecycle;
    private final Border border;
    private final Heartbeats heartbeats;
    private final Witnesses witnesses;
    private final Bootstrap bootstrap;
    private final HolderRegistry holders;
    private final RecoveryCoordinator recovery;
    private final Checkpointer checkpointer;
    private final CatchUp catchUp;
    private final Scrubber scrubber;
    private final MoveDriver moveDriver;
    private final Locator locator;
    private final BorderInbox borderInbox;
    private final OperatorCommands operatorCommands;
    private final RequestHandler requests;
    private final FrameDecoder decoder;
    private @Nullable DiskListener diskListener;
    private long tickCount;

    /** Builds the shard and replays its write-ahead log. */
    public Shard(ShardIdentity identity, ShardSettings settings, Host host) {
        Wiring wiring = new Wiring();
        context = new ShardContext(identity, settings, host);
        session = new Session(context);
        Customers customers = new Customers(context);
        peers = new Peers(context, session);
        partitions = new Partitions(context);
        heartbeats = new Heartbeats(context, session, peers, partitions, wiring);
        checkpointer = new Checkpointer(context, partitions, peers);
        GroupFactory groupFactory = new GroupFactory(context, wiring);
        lifecycle = new ReplicaLifecycle(
                context,
                partitions,
                peers,
                customers,
                checkpointer,
                wiring,
                replicas -> new Partition(context, replicas, customers, waitList, groupFactory, wiring));
        bootstrap = new Bootstrap(context, session, partitions);
        holders = new HolderRegistry(context, partitions, peers, lifecycle);

        catchUp = new CatchUp(context, partitions, customers, checkpointer);
        scrubber = new Scrubber(context, partitions, customers);
        Router router = new Router(context, partitions, customers, waitList, heartbeats);
        border = new Border(context);
        witnesses = new Witnesses(context, session, peers, border::sendToNode, wiring::distrustDisk);
        moveDriver = new MoveDriver(context, partitions, customers, router, border, peers, checkpointer);
        locator = new Locator(context, border);
        recovery = new RecoveryCoordinator(context, session, partitions, customers, catchUp, border);
        borderInbox = new BorderInbox(context, router, border, moveDriver, locator, recovery::receiveBorderMessage);
        operatorCommands = new OperatorCommands(context, partitions, customers, holders, recovery, moveDriver);
        requests = new RequestHandler(
                context, session, partitions, customers, router, moveDriver, locator, operatorCommands::execute);
        decoder = new FrameDecoder(partitions, borderInbox);
        host.log().replay(record -> LogReplay.replay(lifecycle, session, peers, context.getIncarnations(), record));
        lifecycle.finishReplay();
    }

    /** Starts the shard. It precedes every other event. */
    public void start(DiskListener listener) {
        diskListener = listener;
        Host host = context.getHost();
        boolean storeDamaged = host.store().isDamaged();
        boolean damaged = storeDamaged || host.log().isDamaged();
        boolean untrusted = damaged || context.getIdentity().untrusted();
        if (untrusted) {
            LOG.warn("{}: the disk is empty, copied or damaged, so the shard recovers before it votes", context);
            peers.getAll().forEach(Peer::markDiskRecordOutdated);
        }
        context.count(Counter.DAMAGED_DISKS, damaged ? 1 : 0);
        partitions.getGroups().forEach(group -> group.start(untrusted, storeDamaged));
        heartbeats.updateLinks();
        session.begin(untrusted, () -> {
            host.store().clearDamage();
            // A crash may have interrupted a purge.
            checkpointer.requestPurge();
            listener.handleDurableStart();
        });
    }

    /** Hints that requests for these customers follow. It has no visible effect. */
    public void prefetchCustomers(List<Digest> digests) {
        context.getHost().store().prefetchCustomers(digests);
    }

    /** Answers {@code request} exactly once, during this call or later. */
    public void receiveRequest(Request request, Role role, Responder responder) {
        requests.receive(request, role, responder);
    }

    public void receivePeerFrame(int fromNodeId, ByteString encoded) {
        Peer from = peers.get(fromNodeId);
        if (from.getRegion() < 0) {
            throw new MalformedFrameException("node id " + fromNodeId + " is no peer of shard " + context);
        }
        FrameDecoder.Frame frame = decoder.decodePeerFrame(from, encoded);
        PeerFrame envelope = frame.envelope();
        if (!session.isOpen()) {
            return;
        }
        if (envelope.hasHeartbeat()) {
            heartbeats.receiveHeartbeat(from, envelope);
        } else if (envelope.hasHeartbeatReply()) {
            heartbeats.receiveReply(from, envelope);
        } else if (from.acceptFrame(envelope) && session.isSettled()) {
            frame.messages().forEach(message -> dispatch(from, message));
        }
    }

    public void receiveBorderFrame(int fromNodeId, ByteString encoded) {
        BorderMessage message = decoder.decodeBorderFrame(fromNodeId, encoded);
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
        context.getDurability().checkProgress(context.getNowMillis());
        if (session.isSettled()) {
            partitions.getGroups().forEach(RaftGroup::tick);
            catchUp.tick();
            recovery.tick();
            scrubber.tick();
            moveDriver.tick();
        }
        if (session.isOpen()) {
            checkpointer.tick();
            witnesses.tick();
        }
        if (++tickCount % TICKS_PER_SWEEP == 0) {
            sweep();
        }
    }

    /** Finishes a batch of events: runs what they enabled, sends the frames, and starts the sync. */
    public void flush() {
        do {
            waitList.runReady();
            moveDriver.runReady();
            for (RaftGroup group : partitions.getGroups()) {
                group.flush();
                Leader leader = group.getLeader();
                if (leader != null && leader.isUnclaimed()) {
                    heartbeats.requestRound();
                }
            }
        } while (context.getDurability().runDueActions() || waitList.runReady());
        context.getHost().log().flush();
        heartbeats.flush();
        peers.getAll().forEach(Peer::flush);
    }

    /**
     * Adopts the maps in {@code topology} that are newer than the known ones. The host has made the map of this jurisdiction durable, and passes at least that version at every later start.
     */
    public void updateTopology(Topology topology) {
        context.mergeTopology(topology);
        border.refresh();
        witnesses.updateWitnesses();
        lifecycle.reconcile();
    }

    /** Stops voting until the shard has recovered, unless it already started that way. */
    public void distrustDisk() {
        if (!session.isUntrusted()) {
            LOG.warn(
                    "{}: another node has seen a newer state of this disk, so the shard recovers before it votes",
                    context);
            partitions.getGroups().forEach(RaftGroup::distrust);
            peers.getAll().forEach(Peer::markDiskRecordOutdated);
            session.begin(true, () -> {});
        }
    }

    /** Stops campaigning and hands every leadership over. */
    public void beginShutdown() {
        context.beginShutdown();
    }

    public boolean isLeading() {
        return partitions.getGroups().stream().anyMatch(group -> group.getLeader() != null);
    }

    public ShardStatus getStatus() {
        return operatorCommands.getStatus();
    }

    private void sweep() {
        waitList.wakeAll();
        heartbeats.updateLinks();
        bootstrap.tick();
        holders.tick();
        recovery.admitEmptyDisks();
        locator.tick();
        requests.tick();
        partitions.getAll().forEach(Partition::fillGaps);
        for (RaftGroup group : partitions.getGroups()) {
            Leader leader = group.getLeader();
            if (leader != null) {
                leader.reconfigure();
            }
            group.compactLog(context.getSettings().retainedLogBytes()
                    / partitions.getGroups().size());
        }
    }

    private void dispatch(Peer from, FrameDecoder.Message message) {
        PeerMessage body = message.body();
        Partition partition = partitions.find(body.getPartition());
        if (body.hasReleaseRequest()) {
            holders.receiveReleaseRequest(from, body);
        } else if (partition != null && body.hasReleaseReply()) {
            holders.receiveRelease(partition, body.getFromReplicaId(), from.getDiskId(), body.getReleaseReply());
        } else if (partition != null && partition.getReplicas().getLocalId() == body.getToReplicaId()) {
            dispatch(
                    partition,
                    partition.getReplicas().resolve(body.getFromReplicaId(), from, from.getRegion()),
                    message);
        }
    }

    private void dispatch(Partition partition, RemoteReplica from, FrameDecoder.Message message) {
        PeerMessage body = message.body();
        switch (body.getBodyCase()) {
            case LIST_REQUEST, LIST_REPLY, COPY_REQUEST, COPY_REPLY -> catchUp.receive(partition, from, body);
            case HASH_REQUEST, HASH_REPLY, COMPARISON_REQUEST -> scrubber.receive(partition, from, body);
            case BOOTSTRAP_QUERY -> bootstrap.receiveQuery(partition, from, body.getBootstrapQuery());
            case BOOTSTRAP_REPLY -> bootstrap.receiveReply(partition, from, body.getBootstrapReply());
            case ERASURE_REQUEST -> moveDriver.receiveErasureRequest(from, body.getErasureRequest());
            case ERASURE_REPLY ->
                moveDriver.receiveStatement(from.id(), from.peer().getDiskId(), body.getErasureReply());
            case RELAYED_REQUEST -> requests.receiveRelayedRequest(from, body.getRelayedRequest());
            case RELAYED_RESPONSE -> requests.receiveRelayedResponse(body.getRelayedResponse());
            case RELAYED_BORDER_MESSAGE -> borderInbox.receive(body.getRelayedBorderMessage());
            default -> {
                if (!body.hasAppend() || !bootstrap.isPending(partition)) {
                    partition
                            .getGroups()
                            .get(body.getHome())
                            .receiveMessage(from.peer().describeReplica(from.id()), body, message.entries());
                }
            }
        }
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
        public void observeIncarnations(Peer peer, PeerFrame reply) {
            context.getIncarnations().raiseHighest(reply.getHeartbeatReply().getHighestIncarnation());
            reply.getHeartbeatReply().getForeignIncarnationsMap().forEach(moveDriver::observeIncarnation);
            if (reply.getIncarnation() > context.getIncarnations().getCurrent()
                    && !recovery.tryJoin(reply.getIncarnation())) {
                rejectDisk(peer, RejectionReason.REJECTION_REASON_OLD_INCARNATION);
            }
        }

        @Override
        public void notifyGeneration(Digest digest, int generation) {
            checkpointer.noteGeneration(digest, generation);
        }

        @Override
        public void requestPurge() {
            checkpointer.requestPurge();
        }

        @Override
        public void requestFullPurge() {
            checkpointer.requestFullPurge(() -> {});
        }

        @Override
        public void notifyMoveChange(Digest digest) {
            moveDriver.wake(digest);
        }

        @Override
        public void notifyLeadership(Partition partition) {
            moveDriver.resume(partition);
        }

        @Override
        public void notifyRemoval(Partition partition) {
            catchUp.removePartition(partition);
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
            requireNonNull(diskListener).handleRejectedDisk(DiskRejections.describeRejection(context, peer, reason));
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
