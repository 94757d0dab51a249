package io.domicile.server.net;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Network;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.server.audit.RequestAuditor;
import io.domicile.server.limits.PortLimits;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import java.util.HashMap;
import java.util.Map;

/** All connections of one shard. Only the shard's event loop calls it. */
public final class ShardConnections implements Network {
    private final ShardInput shard;
    private final ClientSessions clients;
    private final PeerLinks peers;
    private final BorderLinks border;
    private final SharedPeerLinks sharedPeers;
    private final NodeIo io;
    private final ShardRings rings;

    /** Creates the connections of a shard, which dial the addresses in {@code topology}. */
    public ShardConnections(
            LinkContext context, Topology topology, RequestAuditor auditor, NodeMetrics metrics, ShardInput shard) {
        this.shard = shard;
        this.clients = new ClientSessions(context, shard, auditor, metrics);
        this.peers = new PeerLinks(context, topology);
        this.border = new BorderLinks(context, topology, context.tls().border());
        this.sharedPeers = new SharedPeerLinks(
                context, topology, shard, nodeId -> peers.getBacklogMillis(nodeId) > 0, Clock.SYSTEM);
        this.io = context.io();
        this.rings = io.getRings(context.shardIndex());
        rings.setReceiver(context.loop(), this::receiveSection, clients::resetSession);
    }

    /** Dials the nodes of {@code topology} from now on, and closes the links to removed ones. */
    public void updateTopology(Topology topology) {
        peers.updateTopology(topology);
        sharedPeers.updateTopology(topology);
        border.updateTopology(topology);
    }

    @Override
    public void sendPeerFrame(int nodeId, Lane lane, Slice frame) {
        if (lane != Lane.REPLICATION || !isSharing() || !sharedPeers.trySendFrame(nodeId, frame)) {
            peers.sendPeerFrame(nodeId, lane, frame);
        }
    }

    @Override
    public void sendBorderFrame(int nodeId, BorderLane lane, ByteString frame) {
        border.sendBorderFrame(nodeId, lane, Slice.copyOf(frame));
    }

    @Override
    public long getPendingMillis() {
        long ringMillis = Math.max(rings.inbound.getPendingMillis(), rings.outbound.getPendingMillis());
        return Math.max(
                Math.max(ringMillis, sharedPeers.getPendingMillis()),
                Math.max(peers.getPendingMillis(), border.getPendingMillis()));
    }

    @Override
    public boolean hasReplicationBacklog(int nodeId) {
        return peers.hasBacklog(nodeId, Lane.REPLICATION.ordinal());
    }

    @Override
    public long getBacklogMillis(int nodeId) {
        return Math.max(peers.getBacklogMillis(nodeId), border.getBacklogMillis(nodeId));
    }

    /** Accepts a connection to the port of the own jurisdiction. */
    public ConnectionListener acceptLocalConnection(Connection connection, PortLimits limits) {
        return connection.getHello().getKind() == ConnectionKind.CONNECTION_KIND_CLIENT
                ? clients.acceptClient(connection, limits)
                : peers.acceptPeer(connection, shard);
    }

    /** Accepts a connection to the border port. */
    public ConnectionListener acceptBorderConnection(Connection connection) {
        return border.acceptBorder(connection, shard);
    }

    /** Returns whether the shard's frames mostly use the node's shared connections. */
    public boolean isSharing() {
        return clients.getSharingPolicy().isSharing();
    }

    /** Returns whether the clients' frames are so far apart that the shard should poll less often. */
    public boolean hasLongCycles() {
        return clients.getSharingPolicy().hasLongCycles();
    }

    public void closeClientConnections() {
        clients.closeSessions();
    }

    /** Passes waiting client requests to the shard, for a bounded time. */
    public void runClientRequests() {
        clients.runRequests();
    }

    /** Returns how many requests the clients of nodes have sent, which are mainly calls of the HTTP API. */
    public long getGatewayRequestCount() {
        return clients.getGatewayRequestCount();
    }

    /** Returns the longest time for which a client's requests have waited for the loop, as of the last tick. */
    public long getQueueDelayMillis() {
        return clients.getQueueDelayMillis();
    }

    /** Writes everything that was sent since the last call, with one socket flush per connection. */
    public void flush() {
        peers.flush();
        clients.flush();
        border.flush();
        rings.finishCycle();
        if (!rings.outbound.isEmpty()) {
            io.requestCycle();
        }
    }

    /** Drives timeouts, acknowledgements and redialling. Called every 10 ms. */
    public void tick(int utilizationPercent) {
        peers.tick();
        sharedPeers.tick();
        clients.tick(utilizationPercent);
        border.tick();
    }

    public Map<String, Long> getCounters() {
        Map<String, Long> counters = new HashMap<>();
        clients.addCounters(counters);
        peers.addCounters(counters);
        border.addCounters(counters);
        counters.put("shared_peer_frames", sharedPeers.getSentFrameCount());
        return counters;
    }

    /** Returns the number of open connections by kind. */
    public Map<String, Integer> countConnections() {
        return Map.of(
                "client", clients.countConnections(),
                "peer", peers.countConnections(),
                "border", border.countConnections());
    }

    private void receiveSection(SharedConnection connection, long header, Slice body) {
        switch (connection) {
            case SharedClientConnection client -> clients.receiveSection(client, header, body);
            case SharedPeerConnection peer -> sharedPeers.receiveSection(peer, header, body);
        }
    }
}
