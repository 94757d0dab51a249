package io.domicile.storage.wal;

import static java.util.Objects.requireNonNull;

import io.domicile.protocol.codec.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Passes records from the shard's thread to the commit thread, without locks. They lie in a linked list of chunks. The
 * consumer zeroes what it has read, and the producer reuses those chunks, so a steady load allocates nothing.
 */
final class AppendQueue {
    /** The record's length, the contents' length, the digest and the generation: as much as two fragment headers. */
    static final int HEADER_BYTES = Block.RECORD_HEADER_BYTES + Block.CONTENTS_HEADER_BYTES;

    private static final int CONTENTS_LENGTH_INDEX = Integer.BYTES;
    private static final int DIGEST_INDEX = 2 * Integer.BYTES;
    private static final int GENERATION_INDEX = DIGEST_INDEX + 2 * Long.BYTES;

    /** The record length of an element that marks a roll. */
    private static final int ROLL_MARKER = -1;

    /** With the default settings, enough for a record with the largest value. */
    private static final int MAX_FREE_CHUNK_COUNT = 80;

    private static final class Chunk {
        final byte[] bytes;

        @Nullable
        Chunk next;

        Chunk(int sizeBytes) {
            bytes = new byte[sizeBytes];
        }
    }

    final Producer producer;
    final Consumer consumer;

    private final int chunkBytes;

    // Both count from the creation of the queue, and order all other accesses to the chunks.
    private volatile long publishedBytes;
    private volatile long releasedBytes;

    AppendQueue(int chunkBytes) {
        this.chunkBytes = chunkBytes;
        Chunk chunk = new Chunk(chunkBytes);
        producer = new Producer(chunk);
        consumer = new Consumer(chunk);
    }

    /** Returns whether the consumer has yet to release a published element. Any thread may call it. */
    boolean hasPublishedElements() {
        return !isReleased(publishedBytes);
    }

    /** Returns whether the consumer has released the elements up to a result of {@link Producer#getWrittenBytes}. */
    boolean isReleased(long byteCount) {
        return releasedBytes >= byteCount;
    }

    /** The side of the shard's thread. */
    final class Producer {
        private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        private Chunk oldestChunk;
        private long oldestChunkStart;
        private Chunk chunk;
        private int index;
        private long writtenBytes;

        private Producer(Chunk chunk) {
            this.oldestChunk = chunk;
            this.chunk = chunk;
        }

        /** Starts a record. The caller then adds exactly the record's and the contents' bytes. */
        void addHeader(int recordBytes, int contentsBytes, long digestHigh, long digestLow, int generation) {
            header.putInt(0, recordBytes)
                    .putInt(CONTENTS_LENGTH_INDEX, contentsBytes)
                    .putLong(DIGEST_INDEX, digestHigh)
                    .putLong(DIGEST_INDEX + Long.BYTES, digestLow)
                    .putInt(GENERATION_INDEX, generation);
            addBytes(header.array(), 0, HEADER_BYTES);
        }

        void addRollMarker() {
            addHeader(ROLL_MARKER, 0, 0, 0, 0);
        }

        void addBytes(Slice source) {
            addBytes(source.getArray(), source.getOffset(), source.getEndOffset());
        }

        /** Makes everything that was added visible to the consumer, and returns whether any of it is new. */
        boolean publishElements() {
            if (publishedBytes == writtenBytes) {
                return false;
            }
            publishedBytes = writtenBytes;
            return true;
        }

        long getWrittenBytes() {
            return writtenBytes;
        }

        /** Returns the size of the elements that the consumer has not released, headers included. */
        long getPendingBytes() {
            return writtenBytes - releasedBytes;
        }

        private void addBytes(byte[] source, int fromIndex, int toIndex) {
            for (int sourceIndex = fromIndex; sourceIndex < toIndex; ) {
                if (index == chunkBytes) {
                    addChunk();
                }
                int byteCount = Math.min(toIndex - sourceIndex, chunkBytes - index);
                System.arraycopy(source, sourceIndex, chunk.bytes, index, byteCount);
                sourceIndex += byteCount;
                index += byteCount;
            }
            writtenBytes += toIndex - fromIndex;
        }

        private void addChunk() {
            Chunk freeChunk = null;
            // The consumer follows a chunk's link only when it reads the first byte after that chunk.
            long freeCount = (releasedBytes - 1 - oldestChunkStart) / chunkBytes;
            for (; freeCount > (freeChunk == null ? 0 : MAX_FREE_CHUNK_COUNT); freeCount--) {
                freeChunk = oldestChunk;
                oldestChunk = requireNonNull(freeChunk.next);
                oldestChunkStart += chunkBytes;
                freeChunk.next = null;
            }
            Chunk newChunk = freeChunk == null ? new Chunk(chunkBytes) : freeChunk;
            chunk.next = newChunk;
            chunk = newChunk;
            index = 0;
        }
    }

    /** The side of the commit thread. Its getters describe the current element. */
    final class Consumer {
        private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        private boolean hasCurrentElement;
        private Chunk chunk;
        private int index;
        private long finishedBytes;
        private long limitBytes;

        private Consumer(Chunk chunk) {
            this.chunk = chunk;
        }

        /** Extends {@link #peekElement} to all elements that are published now. */
        void pollElements() {
            limitBytes = publishedBytes;
        }

        /** Makes the first unfinished element the current one, and returns false if there is none. */
        boolean peekElement() {
            if (!hasCurrentElement && finishedBytes < limitBytes) {
                removeBytes(header.array(), 0, HEADER_BYTES);
                hasCurrentElement = true;
            }
            return hasCurrentElement;
        }

        boolean isRollMarker() {
            return getRecordBytes() == ROLL_MARKER;
        }

        int getRecordBytes() {
            return header.getInt(0);
        }

        int getContentsBytes() {
            return header.getInt(CONTENTS_LENGTH_INDEX);
        }

        int getElementBytes() {
            return HEADER_BYTES + (isRollMarker() ? 0 : getRecordBytes() + getContentsBytes());
        }

        long getDigestHigh() {
            return header.getLong(DIGEST_INDEX);
        }

        long getDigestLow() {
            return header.getLong(DIGEST_INDEX + Long.BYTES);
        }

        int getGeneration() {
            return header.getInt(GENERATION_INDEX);
        }

        /** Moves the next bytes of the record, and then of its contents, to {@code target}. */
        void removeBytes(byte[] target, int fromIndex, int lengthBytes) {
            for (int movedBytes = 0; movedBytes < lengthBytes; ) {
                if (index == chunkBytes) {
                    chunk = requireNonNull(chunk.next);
                    index = 0;
                }
                int byteCount = Math.min(lengthBytes - movedBytes, chunkBytes - index);
                System.arraycopy(chunk.bytes, index, target, fromIndex + movedBytes, byteCount);
                Arrays.fill(chunk.bytes, index, index + byteCount, (byte) 0);
                movedBytes += byteCount;
                index += byteCount;
            }
        }

        /** Ends the current element, all of whose bytes have been removed. */
        void finishElement() {
            finishedBytes += getElementBytes();
            hasCurrentElement = false;
        }

        /** Returns the space of the finished elements to the producer. */
        void releaseElements() {
            releasedBytes = finishedBytes;
        }
    }
}
