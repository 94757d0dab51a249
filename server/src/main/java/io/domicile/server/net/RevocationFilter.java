package io.domicile.server.net;

import io.domicile.protocol.Topology;
import io.domicile.transport.Identity;
import io.domicile.transport.TopologySource;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Closes the accepted connections, on any port, whose certificate is revoked. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
public final class RevocationFilter {
    private final TopologySource source;
    private final Map<Channel, Identity> peersByChannel = new ConcurrentHashMap<>();

    public RevocationFilter(TopologySource source) {
        this.source = source;
    }

    /** Watches {@code channel} until it closes. Returns false, and closes it, if {@code peer} is already revoked. */
    public boolean admitChannel(Channel channel, Identity peer) {
        // Added before the check, so that a concurrent revocation is seen here or in closeRevoked.
        peersByChannel.put(channel, peer);
        channel.closeFuture().addListener(closed -> peersByChannel.remove(channel));
        if (isRevoked(peer)) {
            channel.close();
            return false;
        }
        return true;
    }

    public boolean isRevoked(Identity peer) {
        return peer.isRevoked(source.getTopology());
    }

    /** Must be called after each change of the source's topology. */
    public void closeRevoked(Topology topology) {
        peersByChannel.forEach((channel, peer) -> {
            if (peer.isRevoked(topology)) {
                channel.close();
            }
        });
    }
}
