package io.domicile.storage.wal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Encodes, writes and syncs batches of records on the commit thread. The shard's thread polls its progress. */
final class Committer {
    /** The result of {@link #runCommits} if no record waits for space. */
    static final long NOT_BLOCKED = -1;

    /** A backlog becomes durable in batches of about this many segments, so that it does not look like a stall. */
    private static final int MAX_BATCH_SEGMENT_COUNT = 4;

    private final LogSettings settings;
    private final SegmentFiles files;
    private final AppendQueue.Consumer queue;
    private final WriteFrontier frontier;
    private final SegmentIndexes indexes;
    private final Sectors sectors;
    private final Block block;

    /** All zero between batches, so that it keeps no contents in memory. */
    private final ByteBuffer buffer;

    private final NavigableMap<Long, Long> rollOffsetsByPosition = new ConcurrentSkipListMap<>();
    private volatile long durablePosition;
    private volatile long limitOffset;

    private OwnerIndex ownerIndex = new OwnerIndex();
    private long ownerIndexEndOffset;
    private long batchOffset;
    private long bufferOffset;
    private long blockedLimitOffset;
    private boolean threadPrepared;

    Committer(
            LogSettings settings,
            SegmentFiles files,
            AppendQueue.Consumer queue,
            WriteFrontier frontier,
            SegmentIndexes indexes,
            long durablePosition) {
        this.settings = settings;
        this.files = files;
        this.queue = queue;
        this.frontier = frontier;
        this.indexes = indexes;
        this.durablePosition = durablePosition;
        this.sectors = new Sectors(settings);
        this.block = new Block(settings);
        this.buffer = ByteBuffer.allocate(settings.getCommitBufferBytes());
        this.bufferOffset = frontier.getDurableOffset();
    }

    long getDurablePosition() {
        return durablePosition;
    }

    /** Sets the end of the allocated space. */
    void setLimitOffset(long newLimitOffset) {
        limitOffset = newLimitOffset;
    }

    /** Returns the offset of each roll that the commit thread has reached. The caller removes obsolete entries. */
    NavigableMap<Long, Long> getRollOffsetsByPosition() {
        return rollOffsetsByPosition;
    }

    /**
     * Commits until the queue is empty, {@code cycle} ends the task, or a record does not fit.
     *
     * @return the limit that the record exceeded, or {@link #NOT_BLOCKED}
     */
    long runCommits(CommitCycle cycle) {
        if (!threadPrepared) {
            threadPrepared = true;
            cycle.prepareThread();
        }
        blockedLimitOffset = NOT_BLOCKED;
        while (blockedLimitOffset == NOT_BLOCKED && awaitElements(cycle)) {
            cycle.beginCommit();
            int recordCount = commitBatch();
            if (recordCount > 0 && !cycle.finishCommit(recordCount)) {
                break;
            }
        }
        return blockedLimitOffset;
    }

    /** Returns false if the queue is empty. What the previous batch has left does not wait. */
    private boolean awaitElements(CommitCycle cycle) {
        if (!queue.peekElement()) {
            cycle.awaitCommit();
        }
        return queue.pollElements();
    }

    private int commitBatch() {
        batchOffset = bufferOffset;
        long previousPosition = durablePosition;
        int recordCount;
        boolean isDurable = false;
        try {
            recordCount = writeBatch(previousPosition + 1);
            files.syncRange(batchOffset, bufferOffset);
            isDurable = true;
        } finally {
            frontier.releaseClaim(isDurable);
        }
        queue.releaseElements();
        durablePosition = previousPosition + recordCount;
        return recordCount;
    }

    /** Returns the number of records. */
    private int writeBatch(long firstPosition) {
        long endOffset = limitOffset;
        long maxBatchBytes = (long) MAX_BATCH_SEGMENT_COUNT * settings.segmentBytes();
        int recordCount = 0;
        while (getBlockOffset() - batchOffset < maxBatchBytes && queue.peekElement()) {
            if (queue.isRollMarker()) {
                finishBlock();
                rollOffsetsByPosition.put(firstPosition + recordCount, getBlockOffset());
            } else if (computeMaxRecordEnd() <= endOffset) {
                encodeRecord();
                recordCount++;
            } else {
                blockedLimitOffset = endOffset;
                break;
            }
            queue.finishElement();
        }
        finishBlock();
        writeBuffer();
        return recordCount;
    }

    private long computeMaxRecordEnd() {
        long queuedBytes = (long) block.getUsedBytes() + queue.getElementBytes();
        return getBlockOffset() + settings.getMaxEncodedBytes(queuedBytes, queue.getContentsBytes() > 0);
    }

    private void encodeRecord() {
        int contentsBytes = queue.getContentsBytes();
        encodeFragments(queue.getRecordBytes(), Block.FIRST, contentsBytes == 0 ? Block.LAST : 0);
        if (contentsBytes > 0) {
            encodeFragments(contentsBytes, Block.CONTENTS, Block.LAST);
        }
    }

    private void encodeFragments(int lengthBytes, int initialFlags, int finalFlag) {
        int flags = initialFlags;
        int remainingBytes = lengthBytes;
        do {
            if (block.getFreeBytes(flags) <= 0) {
                finishBlock();
            }
            int byteCount = Math.min(remainingBytes, block.getFreeBytes(flags));
            remainingBytes -= byteCount;
            block.addFragment(remainingBytes == 0 ? flags | finalFlag : flags, byteCount);
            queue.removeBytes(block.getArray(), block.getDataIndex(), byteCount);
            if (block.hasFlag(Block.CONTENTS)) {
                block.sealContents(queue.getDigestHigh(), queue.getDigestLow(), queue.getGeneration());
                indexContents();
            }
            flags &= ~Block.FIRST;
        } while (remainingBytes > 0);
    }

    private void indexContents() {
        long blockOffset = getBlockOffset();
        long segmentOffset = settings.getSegmentStart(blockOffset);
        if (blockOffset >= ownerIndexEndOffset) {
            ownerIndex = indexes.current().computeIfAbsent(segmentOffset, _ -> new OwnerIndex());
            ownerIndexEndOffset = segmentOffset + settings.segmentBytes();
        }
        ownerIndex.addContents(
                queue.getDigestHigh(),
                queue.getDigestLow(),
                (int) (blockOffset - segmentOffset) / settings.blockBytes());
    }

    /** Pads the open block, unless it is empty, and moves it to the buffer. */
    private void finishBlock() {
        if (block.getUsedBytes() == 0) {
            return;
        }
        int endIndex = buffer.position() + settings.blockBytes();
        block.copyToSectors(buffer, buffer.position());
        block.clear();
        for (int index = buffer.position(); index < endIndex; index += settings.sectorBytes()) {
            sectors.writeHeader(buffer, index, bufferOffset + index, batchOffset);
        }
        if (!buffer.position(endIndex).hasRemaining()) {
            writeBuffer();
        }
    }

    private void writeBuffer() {
        int lengthBytes = buffer.position();
        frontier.claimRange(bufferOffset + lengthBytes);
        files.write(bufferOffset, buffer.flip());
        Arrays.fill(buffer.clear().array(), 0, lengthBytes, (byte) 0);
        bufferOffset += lengthBytes;
    }

    /** Returns the offset of the open block. */
    private long getBlockOffset() {
        return bufferOffset + buffer.position();
    }
}
