package io.domicile.transport;

import io.domicile.protocol.codec.Slice;
import org.jspecify.annotations.Nullable;

/** Receives the events of one connection, on its event loop. An exception from any method closes the connection. */
public interface ConnectionListener {
    /** A larger frame has an array of its own, which the listener may keep. */
    int MAX_SHARED_FRAME_BYTES = 64 << 10;

    /**
     * Returns whether the connection may buffer the next frame, which has {@code byteCount} bytes. After false it reads
     * nothing until {@link Connection#retryAdmission} has succeeded and the listener has enabled auto-read again.
     * Smaller frames may arrive before an admitted one is complete.
     */
    default boolean admitFrame(int byteCount) {
        return true;
    }

    /** Handles one frame, whose bytes are overwritten afterwards unless it exceeds {@link #MAX_SHARED_FRAME_BYTES}. */
    void receiveFrame(Slice frame) throws Exception;

    /** Called after each batch of received bytes, even if they completed no frame. */
    default void finishRead() {}

    /** Called when {@link Connection#isWritable} becomes true again, and when the last queued fragment has been written. */
    default void resumeWriting() {}

    /** Called once, when the connection has closed. {@code cause} is null after an orderly or local close. */
    void handleClose(@Nullable Throwable cause);
}
