package io.domicile.server.net;

import io.domicile.protocol.Clock;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.transport.Connector;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** A shard's {@link SharedPeerLink}s, including closed ones whose frames may still arrive. */
final class SharedPeerLinks {
    private final LinkContext context;
    private final ShardInput shard;
    private final IntPredicate backlogCheck;
    private final Clock clock;
    private final Connector connector;
    private final List<SharedPeerLink> links = new ArrayList<>();
    private Topology topology;
    private Set<Integer> eligibleNodeIds;
    private long sentFrameCount;

    /** {@code backlogCheck} returns whether the shard's own connections to a node are slow. Only they have a {@link SendWindow}. */
    SharedPeerLinks(LinkContext context, Topology topology, ShardInput shard, IntPredicate backlogCheck, Clock clock) {
        this.context = context;
        this.topology = topology;
        this.shard = shard;
        this.backlogCheck = backlogCheck;
        this.clock = clock;
        connector = new Connector(context.tls().local(), context.secretFingerprint(), context.dialLoop());
        eligibleNodeIds = listEligibleNodeIds();
    }

    void updateTopology(Topology update) {
        topology = update;
        eligibleNodeIds = listEligibleNodeIds();
        links.stream()
                .map(SharedPeerLink::getConnection)
                .filter(connection -> !eligibleNodeIds.contains(connection.getNodeId()))
                .forEach(SharedConnection::requestReset);
    }

    /** Returns false if the shard's own connection must carry {@code frame}. */
    boolean trySendFrame(int nodeId, Slice frame) {
        if (!eligibleNodeIds.contains(nodeId)) {
            return false;
        }
        SharedPeerConnection connection = context.io().findPeerConnection(nodeId);
        if (connection == null) {
            context.io().dialPeer(connector, topology, nodeId);
            return false;
        }
        boolean isSent = getLink(connection).trySendFrame(frame, clock.getMonotonicNanos());
        sentFrameCount += isSent ? 1 : 0;
        return isSent;
    }

    void receiveSection(SharedPeerConnection connection, long header, Slice body) {
        if (!connection.isClosed()
                && getLink(connection).receiveHeader(header)
                && !shard.receivePeerFrame(connection.getNodeId(), body)) {
            InboundLink.reportMalformedFrame(connection.connection, body);
            connection.requestReset();
        }
    }

    long getSentFrameCount() {
        return sentFrameCount;
    }

    long getPendingMillis() {
        long nowNanos = clock.getMonotonicNanos();
        return links.stream()
                .mapToLong(link -> link.getPendingMillis(nowNanos))
                .max()
                .orElse(0);
    }

    void tick() {
        long nowNanos = clock.getMonotonicNanos();
        links.removeIf(link -> link.tick(nowNanos));
        for (SharedPeerLink link : links) {
            if (backlogCheck.test(link.getConnection().getNodeId())) {
                link.suspendSending(nowNanos);
            }
        }
    }

    private Set<Integer> listEligibleNodeIds() {
        return topology
                .findJurisdiction(context.tls().local().getIdentity().jurisdiction())
                .filter(map -> map.features().active().level() >= FeatureSet.RELEASE_0_6_LEVEL)
                .stream()
                .flatMap(map -> map.regions().stream())
                .flatMap(region -> region.nodes().stream())
                .filter(node -> node.state() != Topology.NodeState.REMOVED)
                .map(Topology.Node::id)
                .collect(Collectors.toSet());
    }

    private SharedPeerLink getLink(SharedPeerConnection connection) {
        for (int index = 0; index < links.size(); index++) {
            if (links.get(index).getConnection().equals(connection)) {
                return links.get(index);
            }
        }
        SharedPeerLink link = new SharedPeerLink(
                connection,
                context.io().getRings(context.shardIndex()).outbound,
                context.shardIndex(),
                clock.getMonotonicNanos());
        links.add(link);
        return link;
    }
}
