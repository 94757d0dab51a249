package io.domicile.server.net;

import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.domicile.transport.HandshakeException;
import io.domicile.transport.TlsContexts;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The links of one kind between a shard and the shards of the same index on other nodes. */
abstract sealed class LinkSet permits PeerLinks, BorderLinks {
    /** One minute. All lanes to a node stay open while one is in use, so that an election never waits for a dial. */
    static final int MAX_IDLE_TICKS = 6_000;

    private final ConnectionKind kind;
    private final String kindName;
    private final LinkContext context;
    private final TlsContexts tls;
    private final LinkCounters counters = new LinkCounters();
    private final Map<Integer, Destination> destinationsByNodeId = new HashMap<>();
    private final List<OutboundLink> outboundLinks = new ArrayList<>();
    private final List<InboundLink> inboundLinks = new ArrayList<>();
    private Topology topology;

    /** The links to one node. */
    private static final class Destination {
        final Map<Integer, OutboundLink> linksByLane = new HashMap<>();
        int idleTicks;

        long getBacklogMillis() {
            long backlogMillis = 0;
            for (OutboundLink link : linksByLane.values()) {
                backlogMillis = Math.max(backlogMillis, link.getBacklogMillis());
            }
            return backlogMillis;
        }
    }

    LinkSet(ConnectionKind kind, LinkContext context, Topology topology, TlsContexts tls) {
        this.kind = kind;
        this.kindName = kind == ConnectionKind.CONNECTION_KIND_BORDER ? "border" : "peer";
        this.context = context;
        this.topology = topology;
        this.tls = tls;
    }

    /** Drops {@code frame} if the node is unknown or removed. */
    void sendFrame(int nodeId, int lane, long maxPendingBytes, Slice frame) {
        OutboundLink link = findLink(nodeId, lane, maxPendingBytes);
        if (link == null) {
            counters.droppedFrames++;
        } else {
            link.sendFrame(frame);
        }
    }

    /** Returns the link, which it creates on first use, or null if the node is unknown or removed. */
    @Nullable
    OutboundLink findLink(int nodeId, int lane, long maxPendingBytes) {
        Destination destination = destinationsByNodeId.get(nodeId);
        if (destination == null) {
            if (!isMember(nodeId)) {
                return null;
            }
            requireMatchingKind(nodeId);
            destination = new Destination();
            destinationsByNodeId.put(nodeId, destination);
        }
        destination.idleTicks = 0;
        return destination.linksByLane.computeIfAbsent(lane, _ -> createLink(nodeId, lane, maxPendingBytes));
    }

    long getPendingMillis() {
        return outboundLinks.stream()
                .mapToLong(OutboundLink::getPendingMillis)
                .max()
                .orElse(0);
    }

    long getBacklogMillis(int nodeId) {
        Destination destination = destinationsByNodeId.get(nodeId);
        return destination == null ? 0 : destination.getBacklogMillis();
    }

    boolean hasBacklog(int nodeId, int lane) {
        Destination destination = destinationsByNodeId.get(nodeId);
        OutboundLink link = destination == null ? null : destination.linksByLane.get(lane);
        return link != null && link.getBacklogMillis() > 0;
    }

    void updateTopology(Topology update) {
        topology = update;
        closeDestinations((nodeId, _) -> !isMember(nodeId));
    }

    /** Accepts a connection. The sender's id comes from its certificate, which the acceptor has checked. */
    ConnectionListener acceptConnection(Connection connection, BiPredicate<Integer, Slice> receiver) {
        if (connection.getHello().getKind() != kind) {
            throw new IllegalArgumentException(
                    "expected a " + kind + ", not a " + connection.getHello().getKind());
        }
        Integer nodeId =
                topology.findNode(connection.getPeer().name()).orElseThrow().id();
        InboundLink link = new InboundLink(connection, frame -> receiver.test(nodeId, frame), counters);
        inboundLinks.add(link);
        return link;
    }

    void tick() {
        closeDestinations(
                (_, destination) -> ++destination.idleTicks >= MAX_IDLE_TICKS && destination.getBacklogMillis() == 0);
        outboundLinks.forEach(OutboundLink::tick);
        inboundLinks.removeIf(InboundLink::isClosed);
        inboundLinks.forEach(InboundLink::tick);
    }

    void flush() {
        outboundLinks.forEach(OutboundLink::flush);
    }

    int countConnections() {
        return inboundLinks.size()
                + (int) outboundLinks.stream().filter(OutboundLink::isConnected).count();
    }

    void addCounters(Map<String, Long> target) {
        counters.addToMap(kindName, target);
    }

    private boolean isMember(int nodeId) {
        return topology.findLocation(nodeId).isPresent()
                && topology.getNode(nodeId).state() != Topology.NodeState.REMOVED;
    }

    private void requireMatchingKind(int nodeId) {
        boolean isForeign = !topology.locateNode(nodeId)
                .jurisdiction()
                .name()
                .equals(tls.getIdentity().jurisdiction());
        if (isForeign != (kind == ConnectionKind.CONNECTION_KIND_BORDER)) {
            throw new IllegalArgumentException("a " + kindName + " frame must not be sent to node "
                    + topology.getNode(nodeId).name());
        }
    }

    private void closeDestinations(BiPredicate<Integer, Destination> condition) {
        destinationsByNodeId.entrySet().removeIf(entry -> {
            boolean matches = condition.test(entry.getKey(), entry.getValue());
            if (matches) {
                entry.getValue().linksByLane.values().forEach(OutboundLink::close);
                outboundLinks.removeAll(entry.getValue().linksByLane.values());
            }
            return matches;
        });
    }

    private OutboundLink createLink(int nodeId, int lane, long maxPendingBytes) {
        OutboundLink link = new OutboundLink(
                kindName + " link to " + topology.getNode(nodeId).name() + " (lane " + lane + ")",
                maxPendingBytes,
                kind == ConnectionKind.CONNECTION_KIND_PEER,
                listenerFactory -> dialNode(nodeId, lane, listenerFactory),
                Clock.SYSTEM,
                counters);
        outboundLinks.add(link);
        return link;
    }

    private Future<Connection> dialNode(
            int nodeId, int lane, Function<Connection, ConnectionListener> listenerFactory) {
        return new Connector(tls, context.secretFingerprint(), context.dialLoop())
                .connectNode(
                        context.loop(),
                        topology,
                        topology.getNode(nodeId),
                        kind,
                        context.shardIndex(),
                        lane,
                        listenerFactory)
                .addListener(done -> {
                    if (done.cause() instanceof HandshakeException) {
                        context.refusalListener().accept(nodeId);
                    }
                });
    }
}
