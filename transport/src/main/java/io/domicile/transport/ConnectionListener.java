package io.domicile.transport;

import io.domicile.protocol.codec.Slice;
import org.jspecify.annotations.Nullable;

/** Receives the events of one connection, on its event loop. An exception from any method closes the connection. */
public interface ConnectionListener {
    /**
     * Returns whether the connection may buffer the next frame, which has {@code byteCount} bytes. After false it reads
     * nothing until {@link Connection#retryAdmission} has succeeded and the listener has enabled auto-read again.
     */
    default boolean admitFrame(int byteCount) {
        return true;
    }

    /** Handles one frame, whose bytes are overwritten when the method returns. */
    void receiveFrame(Slice frame) throws Exception;

    /** Called after each batch of received bytes, even if they completed no frame. */
    default void finishRead() {}

    /** Called when {@link Connection#isWritable} becomes true again. */
    default void resumeWriting() {}

    /** Called once, when the connection has closed. {@code cause} is null after an orderly or local close. */
    void handleClose(@Nullable Throwable cause);
}
