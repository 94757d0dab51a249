package io.domicile.server.net;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupRequest;
import io.domicile.protocol.wire.NodeAddress;
import io.domicile.transport.TlsContexts;
import io.domicile.transport.TopologySource;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Tells the backup agents of the jurisdiction where this node is. An agent that was down while all nodes of its map were replaced has
 * no other way to find their successors, and every erasure waits for it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A later round repeats a failed announcement.
public record AgentNotifier(EventLoop loop, TopologySource source, TlsContexts tls, int nodeId) {
    private static final long INTERVAL_SECONDS = 10;

    /** Runs until the loop stops. */
    public void start() {
        loop.scheduleWithFixedDelay(this::announceNode, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** In each round, an agent hears of one node per region on average. */
    private void announceNode() {
        Topology topology = source.getTopology();
        Topology.Location location = topology.locateNode(nodeId);
        List<Topology.Node> nodes = location.getRegion().nodes().stream()
                .filter(node -> node.state() != Topology.NodeState.REMOVED)
                .toList();
        if (ThreadLocalRandom.current().nextDouble() * nodes.size() >= 1) {
            return;
        }
        Topology.Node node = topology.getNode(nodeId);
        BackupRequest request = BackupRequest.newBuilder()
                .setAnnouncedNode(NodeAddress.newBuilder().setHost(node.host()).setPort(node.port()))
                .build();
        for (Topology.Backup backup : location.jurisdiction().listActiveBackups()) {
            HttpCall.sendRequest(loop, tls, backup, request, null).orTimeout(INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }
}
