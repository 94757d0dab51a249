package io.domicile.storage.disk;

import java.nio.ByteBuffer;

/**
 * Positional access to the allocated range of a file, from any thread. A crash keeps an arbitrary subset of the sectors
 * that were written since the last {@link #sync}.
 */
public interface DiskFile extends AutoCloseable {
    long getSizeBytes();

    /** Fills the remainder of {@code target}. Throws if the range passes the end of the file. */
    void read(long offset, ByteBuffer target);

    /** Writes the remainder of {@code source}. The range must be inside the file, so a write needs no free space. */
    void write(long offset, ByteBuffer source);

    void writeZeros(long offset, long lengthBytes);

    /** Makes all earlier writes durable (fdatasync). */
    void sync();

    @Override
    void close();
}
