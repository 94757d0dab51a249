package io.domicile.server.net;

import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.transport.Identity;
import io.domicile.transport.TopologySource;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Closes the accepted connections, on any port, whose certificate is that of a removed node. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
public final class RemovedNodeFilter {
    private final TopologySource source;
    private final Map<Channel, Identity> nodesByChannel = new ConcurrentHashMap<>();

    public RemovedNodeFilter(TopologySource source) {
        this.source = source;
    }

    /** Watches {@code channel} until it closes. Returns false, and closes it, if {@code peer} is already removed. */
    public boolean admitChannel(Channel channel, Identity peer) {
        if (peer.role() == Role.NODE) {
            // Added before the check, so that a concurrent removal is seen here or in closeRemoved.
            nodesByChannel.put(channel, peer);
            channel.closeFuture().addListener(closed -> nodesByChannel.remove(channel));
        }
        if (peer.isRemovedNode(source.getTopology())) {
            channel.close();
            return false;
        }
        return true;
    }

    /** Must be called after each change of the source's topology. */
    public void closeRemoved(Topology topology) {
        nodesByChannel.forEach((channel, peer) -> {
            if (peer.isRemovedNode(topology)) {
                channel.close();
            }
        });
    }
}
