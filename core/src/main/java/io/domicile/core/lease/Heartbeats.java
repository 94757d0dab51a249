package io.domicile.core.lease;

import io.domicile.core.host.Network.Lane;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Session;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.ClaimReply;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.PeerFrame;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges one heartbeat per interval with each peer. It claims every group that this shard leads, and the reply says
 * which claims the peer supports. A lease therefore belongs to one group and term, and an idle group sends nothing of
 * its own. The same exchange establishes sessions and reveals old disks.
 */
public final class Heartbeats {
    private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);
    private static final int HEARTBEATS_PER_SUPPORT_TIME = 12;

    /** What heartbeats report to, and ask of, the rest of the shard. */
    public interface Listener {
        /** A peer has seen a later state of this shard's disk than the one that this session started from. */
        void distrustDisk();

        boolean isRetired(int nodeId, long diskId);

        Iterable<Holder> getPendingRetirements();

        void attestRetirement(Holder disk);
    }

    private static final class Link {
        final Map<Integer, RaftGroup> groups = new LinkedHashMap<>();

        /** Only replies to later rounds may change the session, so a delayed one cannot revive an old session. */
        long sessionRound;

        long staleSession;
        long lastReceivedRound;
    }

    private final ShardContext context;
    private final Session session;
    private final Listener listener;
    private final Map<Peer, Link> links = new LinkedHashMap<>();
    private long round;
    private long nextRoundMillis;

    public Heartbeats(ShardContext context, Session session, Listener listener) {
        this.context = context;
        this.session = session;
        this.listener = listener;
    }

    public void addGroup(Peer peer, RaftGroup group) {
        getLink(peer).groups.put(getGroupKey(group.getPartition(), group.getHome()), group);
    }

    /** Sends a round at the next flush, and returns its number. */
    public long requestRound() {
        nextRoundMillis = 0;
        return round + 1;
    }

    public void flush() {
        long nowMillis = context.getNowMillis();
        if (session.isOpen() && nowMillis >= nextRoundMillis) {
            nextRoundMillis = nowMillis + context.getSettings().supportMillis() / HEARTBEATS_PER_SUPPORT_TIME;
            round++;
            links.forEach((peer, link) -> sendHeartbeat(peer, link, nowMillis));
        }
    }

    public void receiveHeartbeat(Peer from, PeerFrame frame) {
        Heartbeat heartbeat = frame.getHeartbeat();
        if (heartbeat.getStaleSession() == session.getId()) {
            listener.distrustDisk();
            return;
        }
        from.recordHeartbeat(heartbeat);
        HeartbeatReply.Builder reply = HeartbeatReply.newBuilder()
                .setRound(heartbeat.getRound())
                .setSentAtMillis(heartbeat.getSentAtMillis())
                .setSentAtWallMillis(heartbeat.getSentAtWallMillis())
                .setDiskId(context.getIdentity().diskId())
                .setStartPosition(session.getStartPosition())
                .setUntrusted(session.isUntrusted())
                .setHealthy(context.isHealthy())
                .setHasCapacity(context.hasCapacity());
        Link link = getLink(from);
        if (from.acceptFrame(frame) && session.isSettled() && heartbeat.getRound() > link.lastReceivedRound) {
            link.lastReceivedRound = heartbeat.getRound();
            for (Claim claim : heartbeat.getClaimsList()) {
                RaftGroup group = link.groups.get(getGroupKey(claim.getPartition(), claim.getHome()));
                if (group != null) {
                    reply.addClaims(group.getFollower().receiveClaim(from, claim, heartbeat.getRound()));
                }
            }
            link.groups.values().forEach(group -> group.getFollower().checkWithdrawal(from, heartbeat.getRound()));
            heartbeat.getRetiredDisksList().forEach(listener::attestRetirement);
        }
        from.sendFrame(
                Lane.HEARTBEAT,
                from.createFrame().setPeerSession(frame.getSession()).setHeartbeatReply(reply));
    }

    public void receiveReply(Peer from, PeerFrame frame) {
        HeartbeatReply reply = frame.getHeartbeatReply();
        Link link = getLink(from);
        if (frame.getPeerSession() != session.getId()) {
            return;
        }
        if (frame.getSession() != from.getSession() && reply.getRound() > link.sessionRound) {
            changeSession(from, link, frame.getSession(), reply);
        }
        if (!from.acceptFrame(frame)) {
            return;
        }
        from.recordReply(reply);
        for (ClaimReply claim : reply.getClaimsList()) {
            RaftGroup group = link.groups.get(getGroupKey(claim.getPartition(), claim.getHome()));
            if (group != null) {
                group.observeTerm(claim.getTerm());
                Leader leader = group.getLeader();
                if (leader != null && claim.getTerm() == group.getState().getTerm()) {
                    leader.receiveClaimReply(from, claim, reply);
                }
            }
        }
    }

    private void changeSession(Peer peer, Link link, long newSession, HeartbeatReply reply) {
        if (newSession == link.staleSession) {
            return;
        }
        link.sessionRound = round;
        link.lastReceivedRound = 0;
        peer.closeSession();
        link.groups.values().forEach(group -> group.resetPeer(peer));
        if (listener.isRetired(peer.getNodeId(), reply.getDiskId())) {
            LOG.debug("{}: ignores node id {}, which runs on a retired disk", context, peer.getNodeId());
        } else if (peer.isStale(newSession, reply)) {
            LOG.warn("{}: node id {} started from an old disk state and must recover", context, peer.getNodeId());
            context.count(Counter.STALE_DISKS_DETECTED);
            link.staleSession = newSession;
        } else {
            peer.establishSession(newSession, reply);
        }
    }

    private void sendHeartbeat(Peer peer, Link link, long nowMillis) {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setRound(round)
                .setSentAtMillis(nowMillis)
                .setSentAtWallMillis(context.getWallMillis())
                .setStaleSession(link.staleSession)
                .addAllRetiredDisks(listener.getPendingRetirements());
        for (RaftGroup group : link.groups.values()) {
            Leader leader = group.getLeader();
            if (leader != null) {
                heartbeat.addClaims(leader.createClaim(peer));
            }
        }
        context.count(Counter.HEARTBEATS_SENT);
        peer.sendFrame(Lane.HEARTBEAT, peer.createFrame().setHeartbeat(heartbeat));
    }

    private Link getLink(Peer peer) {
        return links.computeIfAbsent(peer, _ -> new Link());
    }

    private static int getGroupKey(int partition, int home) {
        return partition * 4 + home;
    }
}
