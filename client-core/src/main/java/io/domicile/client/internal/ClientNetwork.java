package io.domicile.client.internal;

import io.domicile.protocol.codec.Slice;
import org.jspecify.annotations.Nullable;

/** The connections of one {@link ClientCore}, at most one per address. No method blocks or calls back into the core. */
public interface ClientNetwork {
    /** Starts to connect. {@link ClientCore#handleConnect} or {@link ClientCore#handleDisconnect} follows eventually. */
    void connect(ShardAddress address);

    /** Closes an open connection and discards its unsent frames. The core gets no further event of that connection. */
    void disconnect(ShardAddress address);

    /** Returns whether a frame would go to the socket now. When this turns true, call {@link ClientCore#flush}. */
    boolean isWritable(ShardAddress address);

    /** Like {@link #sendFrame}, for a large request, whose fragments wait for {@link ClientCore#mayContinueUpload}. */
    default void startUpload(ShardAddress address, Slice frame) {
        sendFrame(address, frame);
    }

    /** Like {@link #sendFrame}, but the frame may wait for {@link #flushSharedFrames}, and others may overtake it. */
    default void sendSharedFrame(ShardAddress address, Slice frame) {
        sendFrame(address, frame);
    }

    default void flushSharedFrames() {}

    /** Returns whether a large frame is still being written. When this turns false, call {@link ClientCore#flush}. */
    default boolean isUploading(ShardAddress address) {
        return false;
    }

    /** Returns why no node can accept the client's certificate now, or null. */
    default @Nullable String findCertificateError() {
        return null;
    }

    /** Writes an encoded {@code RequestFrame} to an open connection at once. Up to 1 MiB, it is valid only during the call. */
    void sendFrame(ShardAddress address, Slice frame);
}
