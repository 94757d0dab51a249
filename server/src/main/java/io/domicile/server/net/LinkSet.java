package io.domicile.server.net;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.domicile.transport.TlsContexts;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** The links of one kind between a shard and the shards of the same index on other nodes. */
abstract sealed class LinkSet permits PeerLinks, BorderLinks {
    private final ConnectionKind kind;
    private final String kindName;
    private final EventLoop loop;
    private final Topology topology;
    private final int shardIndex;
    private final TlsContexts tls;
    private final LinkCounters counters = new LinkCounters();
    private final Map<Route, OutboundLink> linksByRoute = new HashMap<>();
    private final List<OutboundLink> outboundLinks = new ArrayList<>();
    private final List<InboundLink> inboundLinks = new ArrayList<>();

    private record Route(int nodeId, int lane) {}

    LinkSet(ConnectionKind kind, EventLoop loop, Topology topology, int shardIndex, TlsContexts tls) {
        this.kind = kind;
        this.kindName = kind == ConnectionKind.CONNECTION_KIND_BORDER ? "border" : "peer";
        this.loop = loop;
        this.topology = topology;
        this.shardIndex = shardIndex;
        this.tls = tls;
    }

    void sendFrame(int nodeId, int lane, long maxPendingBytes, ByteString frame) {
        linksByRoute
                .computeIfAbsent(new Route(nodeId, lane), route -> createLink(route, maxPendingBytes))
                .sendFrame(frame);
    }

    /** Accepts a connection. The sender's id comes from its certificate, which the acceptor has checked. */
    ConnectionListener acceptConnection(Connection connection, BiPredicate<Integer, ByteString> receiver) {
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
        outboundLinks.forEach(OutboundLink::tick);
        inboundLinks.removeIf(InboundLink::isClosed);
        inboundLinks.forEach(InboundLink::tick);
    }

    void flush() {
        outboundLinks.forEach(OutboundLink::flush);
    }

    void addCounters(Map<String, Long> target) {
        counters.addToMap(kindName, target);
    }

    private OutboundLink createLink(Route route, long maxPendingBytes) {
        Topology.Node node = topology.getNode(route.nodeId());
        boolean isForeign = !topology.locateNode(node.id())
                .jurisdiction()
                .name()
                .equals(tls.getIdentity().jurisdiction());
        if (isForeign != (kind == ConnectionKind.CONNECTION_KIND_BORDER)) {
            throw new IllegalArgumentException("a " + kindName + " frame must not be sent to node " + node.name());
        }
        Connector connector = new Connector(tls);
        OutboundLink link = new OutboundLink(
                kindName + " link to " + node.name() + " (lane " + route.lane() + ")",
                maxPendingBytes,
                listenerFactory ->
                        connector.connectNode(loop, topology, node, kind, shardIndex, route.lane(), listenerFactory),
                Clock.SYSTEM,
                counters);
        outboundLinks.add(link);
        return link;
    }
}
