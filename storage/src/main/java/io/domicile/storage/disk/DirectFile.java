package io.domicile.storage.disk;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * A file opened for direct I/O, which copies through an aligned native buffer. JDK 25 does that by itself for a heap
 * buffer, but leaks its staging buffer on almost every call ({@code Util.getTemporaryAlignedDirectBuffer}).
 */
final class DirectFile implements DiskFile {
    private static final int STAGING_BYTES = 1 << 20;

    /** Zero between calls, so that it keeps no contents in memory. */
    private static final ThreadLocal<MemorySegment> STAGING =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(STAGING_BYTES, FileDisk.MAX_BLOCK_BYTES));

    private final ChannelFile file;

    DirectFile(ChannelFile file) {
        this.file = file;
    }

    /** Reads the blocks that cover the range, so the range needs no alignment. */
    @Override
    public void read(long offset, ByteBuffer target) {
        int blockBytes = file.getBlockBytes();
        for (long nextOffset = offset; target.hasRemaining(); ) {
            int skippedBytes = (int) (nextOffset % blockBytes);
            int byteCount = Math.min(target.remaining(), STAGING_BYTES - skippedBytes);
            int requiredBytes = skippedBytes + byteCount;
            MemorySegment staging =
                    STAGING.get().asSlice(0, Math.ceilDiv(requiredBytes, blockBytes) * (long) blockBytes);
            try {
                // The file may end inside the last block.
                file.readAtLeast(nextOffset - skippedBytes, staging.asByteBuffer(), requiredBytes);
                target.put(staging.asSlice(skippedBytes, byteCount).asByteBuffer());
            } finally {
                staging.fill((byte) 0);
            }
            nextOffset += byteCount;
        }
    }

    @Override
    public void readFromDevice(long offset, ByteBuffer target) {
        read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) {
        for (long nextOffset = offset; source.hasRemaining(); nextOffset += STAGING_BYTES) {
            MemorySegment staging = STAGING.get().asSlice(0, Math.min(source.remaining(), STAGING_BYTES));
            int byteCount = (int) staging.byteSize();
            file.write(nextOffset, staging.asByteBuffer().put(0, source, source.position(), byteCount));
            source.position(source.position() + byteCount);
            staging.fill((byte) 0);
        }
    }

    @Override
    public void writeZeros(long offset, long lengthBytes) {
        file.writeZeros(offset, lengthBytes);
    }

    @Override
    public long getSizeBytes() {
        return file.getSizeBytes();
    }

    @Override
    public void sync() {
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }
}
