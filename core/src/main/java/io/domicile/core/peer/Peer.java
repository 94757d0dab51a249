package io.domicile.core.peer;

import io.domicile.core.host.Network;
import io.domicile.core.host.Network.Lane;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.raft.Renewals;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.PeerFrame;
import io.domicile.protocol.wire.PeerFrameOrBuilder;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.storage.LogPriority;
import io.domicile.storage.WriteAheadLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The shard of the same index on another node of this jurisdiction, and the messages that wait to go to it. */
public final class Peer {
    public static final long CONTACT_MILLIS = 3_000;

    private static final long DUE_NOW = Long.MIN_VALUE;
    private static final long NOT_DUE = Long.MAX_VALUE;

    /** Everything about a peer on which the ticks, claims and answers of an idle group depend. */
    private record Condition(
            boolean isReachable,
            boolean isHealthy,
            boolean hasStalledWrites,
            boolean receivesBacklog,
            boolean isHeartbeatLate,
            boolean isReplyLate) {}

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;

    private final Counters counters;
    private final Network network;
    private final WriteAheadLog log;
    private final Durability durability;
    private final Incarnations incarnations;
    private final Session localSession;
    private final int nodeId;
    private final PeerDiskRecord diskRecord;
    private final Renewals renewals;

    private final Outbox heartbeatOutbox;
    private final Outbox replicationOutbox;
    private final Outbox bulkOutbox;
    private final DeferredMessages deferredMessages = new DeferredMessages();

    /** Votes use the heartbeats' connection, or a backlog of appends would make every election time out. */
    private final Outbox voteOutbox;

    private final DeferredMessages deferredVotes = new DeferredMessages();

    private final Set<RemoteReplica> confirmedHolders = new HashSet<>();

    /** The established session, or 0. */
    private long session;

    private int region = -1;
    private long contactUntilMillis;
    private long lastReplyMillis;
    private long inboundBacklogMillis;
    private HeartbeatReply lastReply = HeartbeatReply.getDefaultInstance();
    private @Nullable Condition polledCondition;

    /** When the replication frame must be sent: {@link #DUE_NOW}, a time, or {@link #NOT_DUE} if it is empty. */
    private long frameDueMillis = NOT_DUE;

    public Peer(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            Network network,
            WriteAheadLog log,
            Durability durability,
            Incarnations incarnations,
            Session localSession,
            int nodeId) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;

        this.counters = counters;
        this.network = network;
        this.log = log;
        this.durability = durability;
        this.incarnations = incarnations;
        this.localSession = localSession;
        this.nodeId = nodeId;
        diskRecord = new PeerDiskRecord(durability, nodeId);
        renewals = new Renewals(settings.supportMillis());
        voteOutbox = new Outbox(settings, counters, network, nodeId, Lane.HEARTBEAT, this::writeEnvelope);
        heartbeatOutbox = new Outbox(settings, counters, network, nodeId, Lane.HEARTBEAT, this::writeSender);
        replicationOutbox = new Outbox(settings, counters, network, nodeId, Lane.REPLICATION, this::writeEnvelope);
        bulkOutbox = new Outbox(settings, counters, network, nodeId, Lane.BULK, this::writeEnvelope);
    }

    public int getNodeId() {
        return nodeId;
    }

    /** Returns the index of the peer's region, or -1 if the topology does not place it in this jurisdiction. */
    public int getRegion() {
        if (region < 0 && nodeId != localShard.getNodeId()) {
            region = localShard
                    .getTopology()
                    .findLocation(nodeId)
                    .filter(location -> location.jurisdiction()
                            .name()
                            .equals(localShard.getJurisdiction().name()))
                    .map(Topology.Location::regionIndex)
                    .orElse(-1);
        }
        return region;
    }

    /** Returns the address of the replica {@code replicaId} on this peer. */
    public Topology.Replica describeReplica(int replicaId) {
        return new Topology.Replica(replicaId, nodeId, getRegion());
    }

    /** Keeps heartbeats going to a peer for a while, although it may share no partition with this shard. */
    public void keepInContact() {
        contactUntilMillis = clock.getNowMillis() + CONTACT_MILLIS;
    }

    public boolean isInContact() {
        return clock.getNowMillis() < contactUntilMillis;
    }

    public long getSession() {
        return session;
    }

    public long getDiskId() {
        return diskRecord.getDiskId();
    }

    /** Returns the time since the peer last answered a heartbeat, or since this shard started. */
    public long getSilenceMillis() {
        return clock.getNowMillis() - lastReplyMillis;
    }

    /** Returns the highest age of a heartbeat that follows the peer's last reply, or 0 before the first reply. */
    public long getMaxHeartbeatAgeMillis() {
        return lastReply.getRound() == 0 ? 0 : clock.getNowMillis() - lastReply.getSentAtMillis();
    }

    /** Returns whether messages have recently passed in both directions. */
    public boolean isReachable() {
        return session != 0 && clock.getRecentMillis() - lastReplyMillis <= settings.supportMillis();
    }

    public boolean isHealthy() {
        return lastReply.getHealthy() && isReachable();
    }

    public HeartbeatReply getLastReply() {
        return lastReply;
    }

    public Renewals getRenewals() {
        return renewals;
    }

    /** Returns whether the peer has changed since the last call in a way that concerns idle groups. */
    public boolean pollConditionChange() {
        renewals.sampleDelays(clock.getNowMillis());
        Condition previous = polledCondition;
        polledCondition = new Condition(
                isReachable(),
                isHealthy(),
                hasStalledWrites(),
                lastReply.getReceivesBacklog(),
                renewals.isHeartbeatLate(),
                renewals.isReplyLate());
        return !polledCondition.equals(previous);
    }

    public boolean hasCapacity() {
        return lastReply.getHasCapacity();
    }

    /** Returns false if the peer has last reported less space for the rewrite of a purge than {@code byteCount}, even if it is down now. */
    public boolean mayHaveRewriteSpace(long byteCount) {
        return !lastReply.hasRewriteSpaceBytes() || lastReply.getRewriteSpaceBytes() >= byteCount;
    }

    public boolean hasStalledWrites() {
        return lastReply.getHasStalledWrites() && isReachable();
    }

    public boolean hasSlowCheckpoints() {
        return lastReply.getHasSlowCheckpoints();
    }

    public boolean hasCheckpointHeadroom() {
        return lastReply.getHasCheckpointHeadroom();
    }

    public boolean hasLogSpaceFor(LogPriority priority) {
        return priority.level >= lastReply.getMinLogPriority()
                && !(priority == LogPriority.REQUESTED_EXPIRY && lastReply.getRefusesRequestedExpiry());
    }

    /** Notes that the disk of this session has already received data for {@code replica}. */
    public void confirmHolder(RemoteReplica replica) {
        confirmedHolders.add(replica);
    }

    public boolean isConfirmedHolder(RemoteReplica replica) {
        return confirmedHolders.contains(replica);
    }

    public PeerDiskRecord getDiskRecord() {
        return diskRecord;
    }

    /** Notes that this shard may have forgotten later disks and lineages of the peer. */
    public void markDiskRecordOutdated() {
        if (session == 0) {
            diskRecord.markOutdated();
        }
    }

    /** Accepts a session. {@code usedDiskIds} are the node's disks in the local holder sets. */
    public void establishSession(long newSession, HeartbeatReply reply, List<Long> usedDiskIds) {
        closeSession();
        session = newSession;
        diskRecord.recordSession(newSession, reply, usedDiskIds);
    }

    public void closeSession() {
        session = 0;
        confirmedHolders.clear();
        replicationOutbox.discardMessages();
        bulkOutbox.discardMessages();
        deferredMessages.discardMessages();
        deferredVotes.discardMessages();
    }

    public void recordHeartbeat(Heartbeat heartbeat) {
        inboundBacklogMillis = heartbeat.getBacklogMillis();
    }

    /** Returns the age of the oldest frame, to or from this peer, that a slow link has not delivered yet, or 0. */
    public long getBacklogMillis() {
        return isReachable() ? Math.max(inboundBacklogMillis, network.getBacklogMillis(nodeId)) : 0;
    }

    /** Returns the sum of {@link Durability#getSlowSyncMillis} of this shard and, if it is healthy or needed, the peer. */
    public long getSlowSyncMillis(boolean isNeededForQuorum) {
        boolean includesPeer = isHealthy() || (isNeededForQuorum && isReachable());
        return durability.getSlowSyncMillis() + (includesPeer ? lastReply.getSlowSyncMillis() : 0);
    }

    public boolean hasReplicationBacklog() {
        return network.hasReplicationBacklog(nodeId);
    }

    public void recordReply(HeartbeatReply reply) {
        lastReplyMillis = clock.getNowMillis();
        lastReply = reply;
        diskRecord.recordSupersededDisks(reply.getSupersededDiskIdsList());
    }

    /** Returns whether both ends of {@code frame} are the established sessions, and if so notes its position. */
    public boolean acceptFrame(PeerFrameOrBuilder frame) {
        if (session == 0
                || frame.getSession() != session
                || frame.getPeerSession() != localSession.getId()
                || frame.getIncarnation() != incarnations.getCurrent()) {
            return false;
        }
        diskRecord.recordPosition(frame.getDurablePosition());
        return true;
    }

    public void send(PeerMessage.Builder message) {
        if (session != 0) {
            replicationOutbox.addMessage(message.build());
            frameDueMillis = DUE_NOW;
        }
    }

    public void sendBulk(PeerMessage.Builder message) {
        if (session != 0) {
            bulkOutbox.addMessage(message.build());
        }
    }

    public void sendHeartbeat(Heartbeat.Builder heartbeat) {
        heartbeatOutbox.sendFields(PeerFrame.newBuilder()
                .setPeerSession(session)
                .setHeartbeat(heartbeat)
                .build());
    }

    /** Answers a heartbeat of {@code senderSession}, which need not be the established one. */
    public void sendHeartbeatReply(long senderSession, HeartbeatReply.Builder reply) {
        heartbeatOutbox.sendFields(PeerFrame.newBuilder()
                .setPeerSession(senderSession)
                .setHeartbeatReply(reply.setSlowSyncMillis((int) durability.getSlowSyncMillis()))
                .build());
    }

    /** Returns the frame to which the caller adds a message of about {@code sizeBytes}. It needs an established session. */
    ProtoWriter reserveMessage(int sizeBytes, int maxDelayMillis) {
        if (maxDelayMillis == 0) {
            frameDueMillis = DUE_NOW;
        } else if (frameDueMillis == NOT_DUE) {
            counters.count(Counter.PEER_FRAMES_DELAYED);
            frameDueMillis = clock.getNowMillis() + maxDelayMillis;
        }
        return replicationOutbox.reserveMessage(sizeBytes);
    }

    ProtoWriter reserveBulkMessage(int sizeBytes) {
        counters.count(Counter.BULK_APPENDS_SENT);
        // The message must not overtake a delayed append.
        flushReplication();
        return bulkOutbox.reserveMessage(sizeBytes);
    }

    /** Like {@link #reserveMessage}. It is sent once the log is durable up to its present end, unless either session ends. */
    ProtoWriter reserveDeferredMessage() {
        return deferredMessages.reserveMessage(localSession.getId(), log.getLastPosition());
    }

    /** Like {@link #reserveDeferredMessage}, for a vote or a request for one. It can overtake other messages. */
    ProtoWriter reserveDeferredVote() {
        return deferredVotes.reserveMessage(localSession.getId(), log.getLastPosition());
    }

    /** Sends the replication frame even if all its messages may wait. */
    void flushReplication() {
        frameDueMillis = NOT_DUE;
        replicationOutbox.flush();
    }

    void flush() {
        if (!deferredVotes.isEmpty()
                && deferredVotes.releaseMessages(localSession.getId(), log.getDurablePosition(), voteOutbox)) {
            voteOutbox.flush();
        }
        boolean hasReleasedMessages = !deferredMessages.isEmpty()
                && deferredMessages.releaseMessages(localSession.getId(), log.getDurablePosition(), replicationOutbox);
        if (hasReleasedMessages
                || frameDueMillis == DUE_NOW
                || (frameDueMillis != NOT_DUE && clock.getNowMillis() >= frameDueMillis)) {
            flushReplication();
        }
        bulkOutbox.flush();
    }

    private void writeEnvelope(ProtoWriter frame) {
        frame.writeFixed64(PeerFrame.PEER_SESSION_FIELD_NUMBER, session);
        writeSender(frame);
    }

    private void writeSender(ProtoWriter frame) {
        frame.writeFixed64(PeerFrame.SESSION_FIELD_NUMBER, localSession.getId());
        frame.writeVarint(PeerFrame.DURABLE_POSITION_FIELD_NUMBER, durability.getReportedPosition());
        frame.writeVarint(PeerFrame.INCARNATION_FIELD_NUMBER, incarnations.getCurrent());
    }
}
