package io.domicile.core.lease;

import io.domicile.core.host.Network;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.Session;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.RecoveryIdentity;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.DiskRejection;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.PeerFrameOrBuilder;
import io.domicile.protocol.wire.RejectionReason;
import io.domicile.storage.LogPriority;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges one heartbeat per interval with each peer. It claims every group that this shard leads, and the reply says
 * which claims the peer supports. A lease therefore belongs to one group and term, and an idle group sends nothing of
 * its own. The same exchange establishes sessions and reveals old disks.
 */
public final class Heartbeats {
    private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);
    private static final int HEARTBEATS_PER_SUPPORT_TIME = 8;
    private static final long NO_DISK_ID = 0;

    /** Counted in ticks, because after a pause of this process every peer appears silent for one round trip. */
    private static final int ISOLATION_TICK_COUNT = 15;

    /** What heartbeats report to, and ask of, the rest of the shard. */
    public interface Listener {
        /** A peer has seen a later state of this shard's disk than the one that this session started from. */
        void distrustDisk();

        /** A peer has answered a heartbeat of this session, with the incarnations that it has and knows. */
        void observeIncarnations(Peer peer, RecoveryIdentity identity, HeartbeatReply reply);

        /** Returns whether the shard has a customer or a log entry. */
        boolean hasData();

        /** A peer has sent its wall clock, and perhaps a request for ticks. */
        void observeHeartbeat(Peer peer, Heartbeat heartbeat);

        /** Returns the {@code reference_wall_millis} of a heartbeat. */
        long getReferenceWallMillis();

        /** Returns whether this shard has a reader of closed times. */
        boolean needsTicks();

        /** Returns why a node must never run on the disk that {@code reply} describes, or null if it may. */
        @Nullable
        RejectionReason findRejectionReason(int nodeId, HeartbeatReply reply);

        /** A trustworthy peer has rejected this shard's disk. */
        void rejectDisk(Peer peer, RejectionReason reason);

        /** Lists a node's disks in the holder sets, except {@code diskId}. */
        List<Long> listOtherDiskIds(int nodeId, long diskId);

        /** Lists a node's disks that precede {@code diskId} in a holder set that has both. */
        List<Long> listEarlierDiskIds(int nodeId, long diskId);

        boolean isDiskRetired(int nodeId, long diskId);

        void attestRetirement(int nodeId, long diskId);
    }

    private static final class Link {
        final ClaimExchange claims;

        /** The peer replicates a partition of this shard. */
        boolean sharesPartition;

        /** Only replies to later rounds may change the session, so a delayed one cannot revive an old session. */
        long sessionRound;

        /** The peer needs a session for its own reasons, and a session needs heartbeats in both directions. */
        long answerUntilMillis;

        @Nullable
        DiskRejection rejection;

        /** The last local session that the peer has established, and whether the peer was trusted at its last heartbeat. */
        long acceptedSession;

        boolean trusted;
        long staleSession;

        Link(ClaimExchange claims) {
            this.claims = claims;
        }
    }

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final ShardHealth health;
    private final Network network;
    private final Incarnations incarnations;
    private final Session session;
    private final Listener listener;
    private final Peers peers;
    private final HostedGroups groups;
    private final RequestLoad load;
    private final ReturnReadiness readiness;
    private final LeaderController controller;
    private final Map<Peer, Link> links = new LinkedHashMap<>();
    private final Map<RaftGroup, List<Replica>> linkedReplicas = new HashMap<>();
    private final Set<Peer> sharingPeers = new LinkedHashSet<>();
    private long linkedLayoutVersion;
    private long round;
    private boolean arePeersSilent;
    private int silentTickCount;
    private volatile boolean isolated;
    private long nextRoundMillis;

    public Heartbeats(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            ShardHealth health,
            Network network,
            Incarnations incarnations,
            Session session,
            Peers peers,
            HostedGroups groups,
            Listener listener) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.health = health;
        this.network = network;
        this.incarnations = incarnations;
        this.peers = peers;
        this.groups = groups;
        this.session = session;
        this.listener = listener;
        load = new RequestLoad(settings.busyRequestRate());
        readiness = new ReturnReadiness(localShard, clock, groups, load);
        controller = new LeaderController(localShard, clock, counters, health, peers, groups, load, readiness);
    }

    /** Finds the peers that share a partition with this shard. Only they, and those kept in contact, get heartbeats. */
    public void updateLinks() {
        if (linkedLayoutVersion != groups.getLayoutVersion()
                || groups.getActiveGroups().stream()
                        .anyMatch(group -> !group.listRemoteReplicas().equals(linkedReplicas.get(group)))) {
            linkedLayoutVersion = groups.getLayoutVersion();
            linkedReplicas.clear();
            sharingPeers.clear();
            for (RaftGroup group : groups.getGroups()) {
                linkedReplicas.put(group, group.listRemoteReplicas());
                group.listRemoteReplicas().forEach(replica -> sharingPeers.add(peers.get(replica.nodeId())));
            }
        }
        for (Peer peer : peers.getAll()) {
            getLink(peer).sharesPartition = sharingPeers.contains(peer);
        }
    }

    /** Returns whether this shard may ask leaders to keep groups that have caught up here. */
    public boolean mayPostponeGroups() {
        return controller.mayPostponeGroups();
    }

    /** Returns whether the next heartbeats and replies would repeat the claims and answers of {@code group}. */
    public boolean isUnchanged(RaftGroup group) {
        return links.values().stream().allMatch(link -> link.claims.isUnchanged(group));
    }

    public void recordTick() {
        controller.recordTick();
        silentTickCount = arePeersSilent ? Math.min(silentTickCount + 1, ISOLATION_TICK_COUNT) : 0;
        isolated = silentTickCount == ISOLATION_TICK_COUNT;
    }

    /** Returns the debt of {@link io.domicile.core.runtime.WorkClass#BACKLOG} at the shard's present load. */
    public double computeBacklogDebt() {
        return controller.computeBacklogDebt();
    }

    public void setWarmingUp(boolean warmingUp) {
        readiness.setHostWarmingUp(warmingUp);
    }

    public boolean needsCachePrefill() {
        return readiness.needsCachePrefill();
    }

    /** Notes that the customers of all lower partitions are cached. {@link Integer#MAX_VALUE} ends the prefill. */
    public void setPrefillPartition(int partition) {
        readiness.setPrefillPartition(partition);
    }

    /** Returns whether no replica in another region has answered for about 600 ms. Any thread may call it. */
    public boolean isIsolated() {
        return isolated;
    }

    /** Sends a round at the next flush, and returns its number. */
    public long requestRound() {
        nextRoundMillis = 0;
        return round + 1;
    }

    public void flush() {
        long nowMillis = clock.getNowMillis();
        if (session.isOpen() && nowMillis >= nextRoundMillis) {
            nextRoundMillis = nowMillis + settings.supportMillis() / HEARTBEATS_PER_SUPPORT_TIME;
            round++;
            confirmDiskIfAccepted();
            load.sampleLocalRate(nowMillis, counters.getCount(Counter.REQUESTS));
            controller.placeLeaders(sharingPeers);
            arePeersSilent = checkPeersSilent();
            links.forEach((peer, link) -> {
                link.claims.expireAnswers(settings.supportMillis());
                boolean isDue = link.sharesPartition || peer.isInContact() || nowMillis < link.answerUntilMillis;
                if (isDue || link.claims.hasSentClaims()) {
                    link.claims.updateClaims(round);
                }
                if (isDue) {
                    sendHeartbeat(peer, link, nowMillis);
                }
            });
        }
    }

    public void receiveHeartbeat(Peer from, PeerFrameOrBuilder frame) {
        Heartbeat heartbeat = frame.getHeartbeat();
        Link link = getLink(from);
        if (heartbeat.getNeedsContact()) {
            link.answerUntilMillis = clock.getNowMillis() + Peer.CONTACT_MILLIS;
        }
        // A sender with an established session runs neither on an old disk nor on a rejected one.
        if (heartbeat.getDiskRejection().getSession() == session.getId()
                && from.getSession() != 0
                && from.getSession() == frame.getSession()) {
            listener.rejectDisk(from, heartbeat.getDiskRejection().getReason());
            return;
        }
        if (heartbeat.getStaleSession() == session.getId()) {
            listener.distrustDisk();
            return;
        }
        if (from.acceptFrame(frame)) {
            link.acceptedSession = session.getId();
            link.trusted = heartbeat.getTrusted();
            heartbeat.getEndedLineageIdsList().forEach(session::recordEndedLineage);
        }
        from.recordHeartbeat(heartbeat);
        listener.observeHeartbeat(from, heartbeat);
        List<Long> otherDiskIds = listener.listOtherDiskIds(localShard.getNodeId(), localShard.getDiskId());
        HeartbeatReply.Builder reply = HeartbeatReply.newBuilder()
                .setRound(heartbeat.getRound())
                .setSentAtMillis(heartbeat.getSentAtMillis())
                .setSentAtWallMillis(heartbeat.getSentAtWallMillis())
                .setSupportEpoch(link.claims.getSupportEpoch())
                .setDiskId(localShard.getDiskId())
                .addAllSupersededDiskIds(otherDiskIds)
                .addAllRetiredDiskIds(otherDiskIds.stream()
                        .filter(diskId -> listener.isDiskRetired(localShard.getNodeId(), diskId))
                        .toList())
                .setLineage(session.getLineage())
                .putAllForeignIncarnations(incarnations.getForeign())
                .setHighestIncarnation(incarnations.getHighest())
                .addAllRecoveryIds(incarnations.getCurrentIdentity().recoveryIds())
                .setSeedTime(incarnations.getSeedTime())
                .setHasData(listener.hasData())
                .setStartPosition(session.getStartPosition())
                .setUntrusted(session.isUntrusted())
                .setHealthy(health.isHealthy())
                .setHasCapacity(health.hasCapacity())
                .setRewriteSpaceBytes(health.getRewriteSpaceBytes())
                .setHasStalledWrites(health.hasStalledWrites())
                .setRefusesRequestedExpiry(!health.hasLogSpaceFor(LogPriority.REQUESTED_EXPIRY))
                .setMinLogPriority(health.getMinLogPriority().level);
        if (incarnations.getSearch().getIncarnation() > 0) {
            reply.setSearch(incarnations.getSearch());
        }
        controller.writeLoad(reply);
        if (from.getRegion() == localShard.getRegion() && from.acceptFrame(frame)) {
            reply.setKnowsOtherDisk(from.getDiskRecord().hasSupersededDisks());
        }
        if (from.acceptFrame(frame)
                && session.isSettled()
                && heartbeat.getSupportMillis() == settings.supportMillis()
                && link.claims.tryReceiveClaims(heartbeat)) {
            load.recordLeaderRate(link.claims.hasReceivedClaims() ? heartbeat.getRequestRate() : 0);
            readiness.observeCatchUp();
            link.claims.writeAnswers(heartbeat, reply, (group, claim) -> isPostponed(group, claim, from));
            reply.setReceivesBacklog(groups.getActiveGroups().stream().anyMatch(RaftGroup::isReceivingBacklog));
            heartbeat.getRetiredDiskIdsList().forEach(diskId -> listener.attestRetirement(from.getNodeId(), diskId));
        }
        from.sendHeartbeatReply(frame.getSession(), reply);
    }

    public void receiveReply(Peer from, PeerFrameOrBuilder frame) {
        HeartbeatReply reply = frame.getHeartbeatReply();
        Link link = getLink(from);
        if (frame.getPeerSession() != session.getId()) {
            return;
        }
        RecoveryIdentity identity = new RecoveryIdentity(frame.getIncarnation(), reply.getRecoveryIdsList());
        listener.observeIncarnations(from, identity, reply);
        if (!identity.isSameRecovery(incarnations.getCurrentIdentity())) {
            return;
        }
        incarnations.mergeSearch(reply.getSearch());
        // A seed has the sequence numbers of newer records, so no merge could tell it from other data.
        long seedTime = incarnations.getSeedTime();
        if (link.sharesPartition && reply.getSeedTime() != seedTime && reply.getHasData() && listener.hasData()) {
            if (seedTime != 0 && (reply.getSeedTime() == 0 || reply.getSeedTime() > seedTime)) {
                listener.rejectDisk(from, RejectionReason.REJECTION_REASON_CONFLICTING_SEED);
            }
            return;
        }
        if (frame.getSession() != from.getSession() && reply.getRound() > link.sessionRound) {
            changeSession(from, link, frame.getSession(), reply);
        }
        if (!from.acceptFrame(frame)) {
            return;
        }
        from.recordReply(reply);
        link.claims.receiveAnswers(reply);
    }

    /** A leader serves only once it has applied its log, which a replica with many unsaved changes does slowly. */
    private boolean isPostponed(RaftGroup group, Claim claim, Peer leader) {
        return group.getCommitIndex() < claim.getCommitIndex() || controller.isPostponed(group, leader);
    }

    private boolean checkPeersSilent() {
        boolean hasRemotePeer = false;
        boolean hasReply = false;
        for (Map.Entry<Peer, Link> entry : links.entrySet()) {
            if (entry.getValue().sharesPartition && entry.getKey().getRegion() != localShard.getRegion()) {
                hasRemotePeer = true;
                hasReply |= entry.getKey().getSilenceMillis() <= settings.supportMillis();
            }
        }
        return hasRemotePeer && !hasReply;
    }

    private void changeSession(Peer peer, Link link, long newSession, HeartbeatReply reply) {
        if (newSession == link.staleSession) {
            return;
        }
        link.sessionRound = round;
        link.claims.resetTables();
        peer.closeSession();
        groups.getGroups().forEach(group -> group.resetSession(peer.getNodeId()));
        RejectionReason reason = listener.findRejectionReason(peer.getNodeId(), reply);
        List<Long> earlierDiskIds = listener.listEarlierDiskIds(peer.getNodeId(), peer.getDiskId());
        List<Long> usedDiskIds = listener.listOtherDiskIds(peer.getNodeId(), NO_DISK_ID);
        if (reason != null) {
            if (link.rejection == null || link.rejection.getSession() != newSession) {
                LOG.warn("{}: rejects the disk of node id {}: {}", localShard, peer.getNodeId(), reason);
            }
            link.rejection = DiskRejection.newBuilder()
                    .setSession(newSession)
                    .setReason(reason)
                    .build();
        } else if (peer.getDiskRecord().isStale(newSession, reply, earlierDiskIds, usedDiskIds)) {
            LOG.warn("{}: node id {} started from an old disk state and must recover", localShard, peer.getNodeId());
            counters.count(Counter.STALE_DISKS_DETECTED);
            link.staleSession = newSession;
        } else {
            link.rejection = null;
            peer.establishSession(newSession, reply, usedDiskIds);
        }
    }

    /** A peer that was down while the others committed has seen nothing, so the answer of one peer proves nothing. */
    private void confirmDiskIfAccepted() {
        boolean hasPeer = false;
        boolean arePeersTrusted = true;
        for (Link link : links.values()) {
            if (link.sharesPartition) {
                if (link.acceptedSession != session.getId()) {
                    return;
                }
                hasPeer = true;
                arePeersTrusted &= link.trusted;
            }
        }
        session.confirmDisk(hasPeer && arePeersTrusted);
    }

    private void sendHeartbeat(Peer peer, Link link, long nowMillis) {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setRound(round)
                .setSentAtMillis(nowMillis)
                .setSentAtWallMillis(clock.getWallMillis())
                .setSupportMillis(settings.supportMillis())
                .setRequestRate(load.getLocalRate())
                .setBacklogMillis(network.getBacklogMillis(peer.getNodeId()))
                .setReferenceWallMillis(listener.getReferenceWallMillis())
                .setNeedsTicks(listener.needsTicks())
                .setStaleSession(link.staleSession)
                .addAllEndedLineageIds(peer.getDiskRecord().getEndedLineageIds())
                .setTrusted(link.sharesPartition
                        && session.isSettled()
                        && groups.getActiveGroups().stream().noneMatch(RaftGroup::isRecovering))
                .setNeedsContact(link.sharesPartition || peer.isInContact())
                .addAllRetiredDiskIds(localShard.getRetiredDiskIds());
        if (link.rejection != null && session.isSettled()) {
            heartbeat.setDiskRejection(link.rejection);
        }
        link.claims.writeClaims(heartbeat);
        counters.count(Counter.CLAIMS_SENT, heartbeat.getClaimsCount());
        counters.count(Counter.HEARTBEATS_SENT);
        peer.sendHeartbeat(heartbeat);
    }

    private Link getLink(Peer peer) {
        return links.computeIfAbsent(peer, _ -> new Link(new ClaimExchange(peer, groups, clock)));
    }
}
