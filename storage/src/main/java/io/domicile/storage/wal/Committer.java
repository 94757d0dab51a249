package io.domicile.storage.wal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes, writes and syncs batches of the records of all streams, on the commit thread. */
final class Committer {
    /** A backlog becomes durable in batches of about this many segments, so that it does not look like a stall. */
    private static final int MAX_BATCH_SEGMENT_COUNT = 4;

    private final LogSettings settings;
    private final SegmentFiles files;
    private final List<LogStream> streams;
    private final WriteFrontier frontier;
    private final SegmentIndexes indexes;
    private final Sectors sectors;
    private final Block block;

    /** All zero between batches, so that it keeps no contents in memory. */
    private final ByteBuffer buffer;

    /** The streams that have elements in the latest batch. */
    private final List<LogStream> advancedStreams = new ArrayList<>();

    private volatile long limitOffset;

    private OwnerIndex ownerIndex = new OwnerIndex();
    private long ownerIndexEndOffset;
    private long batchOffset;
    private long bufferOffset;
    private int chainChecksum;
    private int firstStreamIndex;
    private boolean threadPrepared;

    Committer(
            LogSettings settings,
            SegmentFiles files,
            List<LogStream> streams,
            WriteFrontier frontier,
            SegmentIndexes indexes,
            int chainChecksum) {
        this.settings = settings;
        this.files = files;
        this.streams = streams;
        this.frontier = frontier;
        this.indexes = indexes;
        this.sectors = new Sectors(settings);
        this.block = new Block(settings);
        this.buffer = ByteBuffer.allocate(settings.getCommitBufferBytes());
        this.bufferOffset = frontier.getDurableOffset();
        this.chainChecksum = chainChecksum;
    }

    /** Sets the end of the allocated space. */
    void setLimitOffset(long newLimitOffset) {
        limitOffset = newLimitOffset;
    }

    /** Commits until no record can be committed or {@code cycle} ends the task. Returns the streams that are yet to be woken. */
    List<LogStream> runCommits(CommitCycle cycle) {
        if (!threadPrepared) {
            threadPrepared = true;
            cycle.prepareThread();
        }
        while (awaitElements(cycle)) {
            cycle.beginCommit();
            int recordCount = commitBatch(cycle);
            if (recordCount > 0 && !cycle.finishCommit(recordCount)) {
                return List.copyOf(advancedStreams);
            }
            advancedStreams.forEach(stream -> stream.wakeShard.run());
        }
        return List.of();
    }

    /** Returns false if no stream can continue. What the previous batch has left does not wait. */
    private boolean awaitElements(CommitCycle cycle) {
        if (!hasElements()) {
            cycle.awaitCommit();
        }
        streams.forEach(stream -> stream.queue.consumer.pollElements());
        return hasElements();
    }

    private boolean hasElements() {
        for (LogStream stream : streams) {
            if (stream.blockedEndOffset != limitOffset && stream.queue.consumer.peekElement()) {
                return true;
            }
        }
        return false;
    }

    private int commitBatch(CommitCycle cycle) {
        batchOffset = bufferOffset;
        boolean isDurable = false;
        try {
            writeBatch();
            cycle.beginSync();
            files.syncRange(batchOffset, bufferOffset);
            isDurable = true;
        } finally {
            frontier.releaseClaim(isDurable);
        }
        int recordCount = 0;
        for (LogStream stream : advancedStreams) {
            recordCount += (int) (stream.encodedPosition - stream.durablePosition);
            stream.rollsByPosition.putAll(stream.encodedRolls);
            stream.encodedRolls.clear();
            stream.durableBytes = stream.encodedBytes;
            stream.durablePosition = stream.encodedPosition;
            stream.queue.consumer.releaseElements();
        }
        return recordCount;
    }

    /** The order of the streams rotates, so that the backlog of one cannot fill every batch. */
    private void writeBatch() {
        advancedStreams.clear();
        firstStreamIndex = (firstStreamIndex + 1) % streams.size();
        for (int distance = 0; distance < streams.size(); distance++) {
            LogStream stream = streams.get((firstStreamIndex + distance) % streams.size());
            if (encodeElements(stream)) {
                advancedStreams.add(stream);
            }
        }
        finishBlock();
        writeBuffer();
    }

    /** Returns whether any element was encoded. */
    private boolean encodeElements(LogStream stream) {
        AppendQueue.Consumer queue = stream.queue.consumer;
        long endOffset = limitOffset;
        long maxBatchBytes = (long) MAX_BATCH_SEGMENT_COUNT * settings.segmentBytes();
        boolean advanced = false;
        while (getBlockOffset() - batchOffset < maxBatchBytes && queue.peekElement()) {
            if (queue.isRollMarker()) {
                finishBlock();
                stream.encodedRolls.put(
                        stream.encodedPosition + 1, new LogStream.Roll(getBlockOffset(), stream.encodedBytes));
            } else if (computeMaxRecordEnd(queue) <= endOffset) {
                encodeRecord(stream);
            } else {
                stream.blockedEndOffset = endOffset;
                break;
            }
            queue.finishElement();
            advanced = true;
        }
        return advanced;
    }

    private long computeMaxRecordEnd(AppendQueue.Consumer queue) {
        long queuedBytes = (long) block.getUsedBytes() + queue.getElementBytes();
        return getBlockOffset() + settings.getMaxEncodedBytes(queuedBytes, queue.getContentsBytes() > 0);
    }

    private void encodeRecord(LogStream stream) {
        int recordBytes = stream.queue.consumer.getRecordBytes();
        int contentsBytes = stream.queue.consumer.getContentsBytes();
        encodeFragments(stream, recordBytes, Block.FIRST, contentsBytes == 0 ? Block.LAST : 0);
        if (contentsBytes > 0) {
            encodeFragments(stream, contentsBytes, Block.CONTENTS, Block.LAST);
        }
        stream.encodedPosition++;
        stream.encodedBytes += recordBytes + contentsBytes;
    }

    private void encodeFragments(LogStream stream, int lengthBytes, int initialFlags, int finalFlag) {
        AppendQueue.Consumer queue = stream.queue.consumer;
        int flags = initialFlags;
        int remainingBytes = lengthBytes;
        do {
            if (block.getFreeBytes(flags) <= 0) {
                finishBlock();
            }
            int byteCount = Math.min(remainingBytes, block.getFreeBytes(flags));
            remainingBytes -= byteCount;
            block.addFragment(stream.index, remainingBytes == 0 ? flags | finalFlag : flags, byteCount);
            queue.removeBytes(block.getArray(), block.getDataIndex(), byteCount);
            if (block.hasFlag(Block.CONTENTS)) {
                block.sealContents(queue.getDigestHigh(), queue.getDigestLow(), queue.getGeneration());
                indexContents(queue);
            }
            flags &= ~Block.FIRST;
        } while (remainingBytes > 0);
    }

    private void indexContents(AppendQueue.Consumer queue) {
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
        for (int index = buffer.position(); index < endIndex; index += settings.sectorBytes()) {
            sectors.writeHeader(buffer, index, bufferOffset + index, batchOffset, chainChecksum);
        }
        chainChecksum = block.computeChainChecksum(chainChecksum);
        block.clear();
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
