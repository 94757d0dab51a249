package io.domicile.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A real file. */
final class ChannelFile extends RetryingReader implements DiskFile {

    /** Caps each system call, and with it the native staging buffer that the JDK caches per thread. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    /** Aligned for direct I/O with any block size up to its own size. */
    private static final ByteBuffer ZEROS = Arena.global()
            .allocate(MAX_TRANSFER_BYTES, MAX_TRANSFER_BYTES)
            .asByteBuffer()
            .asReadOnlyBuffer();

    private final Path path;
    private final FileChannel channel;
    private final int blockBytes;

    ChannelFile(Path path, FileChannel channel, int blockBytes) {
        this.path = path;
        this.channel = channel;
        this.blockBytes = blockBytes;
    }

    @Override
    int getBlockBytes() {
        return blockBytes;
    }

    @Override
    public long getSizeBytes() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw describeFailure("read the size of", e);
        }
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        readAtLeast(offset, target, target.remaining());
    }

    @Override
    public void readFromDevice(long offset, ByteBuffer target) {
        try (FileChannel directChannel = openDirectChannel()) {
            new DirectFile(new ChannelFile(path, directChannel, blockBytes)).read(offset, target);
        } catch (IOException e) {
            throw describeFailure("open", e);
        }
    }

    /** Opens the file a second time, by its path, since direct I/O is a property of the descriptor. */
    private FileChannel openDirectChannel() throws IOException {
        return ReservedDescriptors.openChannel(path, StandardOpenOption.READ, FileDisk.DIRECT);
    }

    void readAtLeast(long offset, ByteBuffer target, int requiredBytes) {
        int startPosition = target.position();
        try {
            readOnce(offset, target, requiredBytes);
        } catch (EOFException | ClosedChannelException e) {
            throw describeFailure("read", e);
        } catch (IOException _) {
            retryRead(
                    path.toString(),
                    offset,
                    requiredBytes,
                    () -> readOnce(offset, target.position(startPosition), requiredBytes));
        }
    }

    private void readOnce(long offset, ByteBuffer target, int requiredBytes) throws IOException {
        for (long nextOffset = offset; nextOffset - offset < requiredBytes; ) {
            int byteCount = channel.read(sliceTransfer(target), nextOffset);
            if (byteCount < 0
                    || (nextOffset + byteCount < offset + requiredBytes && offset + requiredBytes > channel.size())) {
                throw new EOFException("offset " + (offset + requiredBytes - 1) + " is past the end of the file");
            }
            target.position(target.position() + byteCount);
            nextOffset += byteCount;
        }
    }

    @Override
    boolean probeBlock(long blockOffset) {
        try (Arena arena = Arena.ofConfined();
                FileChannel directChannel = openDirectChannel()) {
            return directChannel.read(arena.allocate(blockBytes, blockBytes).asByteBuffer(), blockOffset) > 0;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    void delayRetry(long delayMillis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }

    @Override
    public void write(long offset, ByteBuffer source) {
        int startPosition = source.position();
        int lengthBytes = source.remaining();
        try {
            try {
                writeFully(offset, source);
            } catch (IOException e) {
                boolean replacedFirst = replaceBlockIfUnreadable(offset);
                if (!replaceBlockIfUnreadable(offset + lengthBytes) && !replacedFirst) {
                    throw e;
                }
                writeFully(offset, source.position(startPosition));
            }
        } catch (IOException e) {
            throw describeFailure("write", e);
        }
    }

    void reserveBlocks(long sizeBytes) {
        try {
            SystemCalls.reserveBlocks(path, sizeBytes);
        } catch (IOException e) {
            throw describeFailure("extend", e);
        }
    }

    private void writeFully(long offset, ByteBuffer source) throws IOException {
        for (long nextOffset = offset; source.hasRemaining(); ) {
            int byteCount = channel.write(sliceTransfer(source), nextOffset);
            source.position(source.position() + byteCount);
            nextOffset += byteCount;
        }
    }

    /**
     * Fills the block that {@code boundaryOffset} divides with zeros if it is unreadable, and returns whether it did. The
     * page cache reads a block before it changes a part of it, so only a write of the whole block succeeds.
     */
    private boolean replaceBlockIfUnreadable(long boundaryOffset) throws IOException {
        long blockOffset = boundaryOffset - boundaryOffset % blockBytes;
        long sizeBytes = channel.size();
        if (blockOffset == boundaryOffset || blockOffset >= sizeBytes) {
            return false;
        }
        try {
            readFromDevice(blockOffset, ByteBuffer.allocate(1));
            return false;
        } catch (UnreadableRangeException e) {
            writeFully(blockOffset, ZEROS.slice(0, blockBytes));
            channel.truncate(sizeBytes);
            return true;
        }
    }

    @Override
    public void writeZeros(long offset, long lengthBytes) {
        for (long writtenBytes = 0; writtenBytes < lengthBytes; writtenBytes += MAX_TRANSFER_BYTES) {
            write(offset + writtenBytes, ZEROS.slice(0, (int)
                    Math.min(MAX_TRANSFER_BYTES, lengthBytes - writtenBytes)));
        }
    }

    @Override
    public void startWriteback() {
        try {
            SystemCalls.startWriteback(path);
        } catch (IOException e) {
            throw describeFailure("write back", e);
        }
    }

    @Override
    public void sync() {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw describeFailure("sync", e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw describeFailure("close", e);
        }
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
        return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }

    private UncheckedIOException describeFailure(String operation, IOException cause) {
        return new UncheckedIOException("Cannot " + operation + " " + path + ": " + cause.getMessage(), cause);
    }
}
