package io.domicile.storage.disk;

import java.nio.ByteBuffer;

/**
 * Positional access to the allocated range of a file, from any thread. A crash keeps an arbitrary subset of the sectors
 * that were written since the last {@link #sync}.
 */
public interface DiskFile extends AutoCloseable {
    /** A background writer calls {@link #startWriteback} after this many bytes, since commits wait behind a burst. */
    int WRITEBACK_BYTES = 256 << 10;

    long getSizeBytes();

    /**
     * Fills the remainder of {@code target}. Throws if the range passes the end of the file.
     *
     * @throws UnreadableRangeException after a media error; the position and contents of {@code target} are undefined
     */
    void read(long offset, ByteBuffer target);

    /**
     * Does the same as {@link #read}, but bypasses the page cache, which after a failed {@link #sync} can hold bytes
     * that the device lacks, even in a later process. The range needs no alignment.
     */
    void readFromDevice(long offset, ByteBuffer target);

    /** Does the same as {@link #read}, faster if the range is in the page cache, but stalling all threads if it is not. */
    default void readCached(long offset, ByteBuffer target) {
        read(offset, target);
    }

    /** Returns false if a read of the range would wait for the device. It does not wait itself. */
    default boolean isCached(long offset, int lengthBytes) {
        return true;
    }

    /** Starts to read a range into the page cache, and does not wait for the device. It may do nothing. */
    default void startRead(long offset, int lengthBytes) {}

    /**
     * Writes the remainder of {@code source}. The range must be inside the file, so a write needs no free space. Each
     * unreadable block that it touches becomes readable, and is zero outside the range.
     */
    void write(long offset, ByteBuffer source);

    void writeZeros(long offset, long lengthBytes);

    /**
     * Waits for the transfers that the previous call started, and starts those of all later writes. It makes nothing
     * durable, but shortens the next {@link #sync}, and it can fail like one.
     */
    default void startWriteback() {}

    /**
     * Makes all earlier writes durable (fdatasync). If it fails, those writes may stay in the page cache without ever
     * reaching the device, and a later sync does not repeat them.
     */
    void sync();

    @Override
    void close();
}
