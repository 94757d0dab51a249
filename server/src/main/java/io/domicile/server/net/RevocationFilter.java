package io.domicile.server.net;

import io.domicile.protocol.Role;
import io.domicile.transport.Identity;
import io.domicile.transport.TopologySource;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Closes the accepted connections, on any port, whose certificate is revoked. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
public final class RevocationFilter {
    public static final String UNINITIALIZED_DETAIL =
            "the node has reached too few peers since its start, so it may lack revocations or have a wrong cluster secret";

    private final BooleanSupplier initializationCheck;
    private final TopologySource source;
    private final Map<Channel, Peer> peersByChannel = new ConcurrentHashMap<>();

    private record Peer(Identity identity, Runnable closeAction) {}

    public RevocationFilter(TopologySource source, BooleanSupplier initializationCheck) {
        this.initializationCheck = initializationCheck;
        this.source = source;
    }

    /** Returns whether the revocations of enough peers have been applied since the start. */
    public boolean isInitialized() {
        return initializationCheck.getAsBoolean();
    }

    /** Watches {@code channel} until it closes. Returns false, and closes it, if {@code peer} is already revoked. */
    public boolean admitChannel(Channel channel, Identity peer) {
        return admitChannel(channel, peer, channel::close);
    }

    /** A later revocation runs {@code closeAction} on any thread, which must stop the input in a task of the channel's loop. */
    public boolean admitChannel(Channel channel, Identity peer, Runnable closeAction) {
        // Added before the check, so that a concurrent revocation is seen here or in closeRevoked.
        peersByChannel.put(channel, new Peer(peer, closeAction));
        channel.closeFuture().addListener(closed -> peersByChannel.remove(channel));
        if (isRevoked(peer)) {
            channel.close();
            return false;
        }
        return true;
    }

    /** Includes a node that the map does not list, since a recovery can lose its addition and its removal. */
    public boolean isRevoked(Identity peer) {
        return source.isRevoked(peer)
                || (peer.role() == Role.NODE
                        && source.getTopology().findNode(peer.name()).isEmpty());
    }

    /** Must be called after each change of the source's topology or revocations. */
    public void closeRevoked() {
        peersByChannel.values().forEach(peer -> {
            if (isRevoked(peer.identity())) {
                peer.closeAction().run();
            }
        });
    }
}
