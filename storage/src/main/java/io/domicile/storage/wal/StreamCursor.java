package io.domicile.storage.wal;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.LogCursor;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads the records of one stream from a running log. A task of the read queue, or else the shard's thread, owns it. */
final class StreamCursor implements LogCursor {
    private static final int TRANSFERS_PER_BATCH = 4;

    /** A read can overlap the write of an erasure, and then return a torn sector. */
    private static final int MAX_READ_ATTEMPTS = 3;

    private final LogSettings settings;
    private final SegmentFiles files;
    private final StreamRetention retention;
    private final int streamIndex;
    private final Sectors sectors;
    private final Block block;

    /** All zero between batches, so that it keeps no contents in memory. */
    private final ByteBuffer transfer;

    private final IntArrayList recordEnds = new IntArrayList();
    private byte[] records = new byte[0];
    private int usedBytes;
    private int nextRecordIndex;
    private long position;
    private long transferOffset;
    private boolean atEnd;
    private boolean failed;

    /** The next batch starts in the block at this offset, after {@link #skippedFragmentCount} fragments. */
    private long resumeOffset;

    private int skippedFragmentCount;

    // The record that is being assembled.
    private boolean inRecord;
    private int contentsStart;
    private boolean contentsIntact;

    StreamCursor(
            LogSettings settings,
            SegmentFiles files,
            StreamRetention retention,
            int streamIndex,
            long offset,
            long position) {
        this.settings = settings;
        this.files = files;
        this.retention = retention;
        this.streamIndex = streamIndex;
        this.position = position;
        resumeOffset = offset;
        sectors = new Sectors(settings);
        block = new Block(settings);
        transfer = ByteBuffer.allocate(settings.getTransferBytes()).limit(0);
    }

    @Override
    public void readBatch(Runnable onRead) {
        retention.submitRead(resumeOffset, this::readRecords, () -> failed = true, onRead);
    }

    @Override
    public boolean nextRecord(Slice target) {
        if (nextRecordIndex == recordEnds.size()) {
            truncateRecords(0);
            recordEnds.clear();
            nextRecordIndex = 0;
            target.clear();
            return false;
        }
        int startIndex = getRecordStart(nextRecordIndex);
        target.wrap(records, startIndex, recordEnds.getInt(nextRecordIndex++) - startIndex);
        position++;
        return true;
    }

    @Override
    public long getPosition() {
        return position;
    }

    @Override
    public boolean isAtEnd() {
        return atEnd;
    }

    @Override
    public boolean hasFailed() {
        return failed;
    }

    private void readRecords(long endOffset) {
        // The last record usually ends in the following block, which the same transfer has read.
        long targetOffset =
                resumeOffset + (long) TRANSFERS_PER_BATCH * settings.getTransferBytes() - 2L * settings.blockBytes();
        long offset = resumeOffset;
        for (; offset < endOffset && resumeOffset < targetOffset && !failed; offset += settings.blockBytes()) {
            failed = !tryLoadBlock(offset, endOffset) || !tryAddFragments(offset);
        }
        atEnd = offset >= endOffset;
        inRecord = false;
        truncateRecords(getRecordStart(recordEnds.size()));
        Arrays.fill(transfer.limit(0).array(), (byte) 0);
        block.clear();
    }

    private boolean tryLoadBlock(long offset, long endOffset) {
        for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
            if (attempt > 0 || offset < transferOffset || offset >= transferOffset + transfer.limit()) {
                transferOffset = offset;
                files.read(offset, transfer.clear().limit((int) Math.min(transfer.capacity(), endOffset - offset)));
            }
            int index = (int) (offset - transferOffset);
            if (sectors.classifyBlock(transfer, index, offset) == Sectors.State.CURRENT) {
                block.copyFromSectors(transfer, index);
                return true;
            }
        }
        return false;
    }

    /** Returns false if the fragments of the block at {@code offset} do not continue the stream. */
    private boolean tryAddFragments(long offset) {
        int firstOrdinal = offset == resumeOffset ? skippedFragmentCount : 0;
        for (int ordinal = 0; block.nextFragment(); ordinal++) {
            if (ordinal < firstOrdinal || block.getStreamIndex() != streamIndex) {
                continue;
            }
            if (block.hasFlag(Block.FIRST) == inRecord) {
                return false;
            }
            addFragment();
            if (!inRecord) {
                resumeOffset = offset;
                skippedFragmentCount = ordinal + 1;
            }
        }
        if (!inRecord) {
            resumeOffset = offset + settings.blockBytes();
            skippedFragmentCount = 0;
        }
        return block.isRemainderZero();
    }

    private void addFragment() {
        byte[] grown = ByteArrays.grow(records, usedBytes + block.getDataBytes(), usedBytes);
        if (grown.length != records.length) {
            Arrays.fill(records, (byte) 0);
            records = grown;
        }
        System.arraycopy(block.getArray(), block.getDataIndex(), records, usedBytes, block.getDataBytes());
        usedBytes += block.getDataBytes();
        if (block.hasFlag(Block.CONTENTS)) {
            contentsIntact &= block.areContentsIntact();
        } else {
            contentsStart = usedBytes;
            contentsIntact = true;
        }
        inRecord = !block.hasFlag(Block.LAST);
        if (!inRecord) {
            truncateRecords(contentsIntact ? usedBytes : contentsStart);
            recordEnds.add(usedBytes);
        }
    }

    private void truncateRecords(int endIndex) {
        Arrays.fill(records, endIndex, usedBytes, (byte) 0);
        usedBytes = endIndex;
    }

    private int getRecordStart(int recordIndex) {
        return recordIndex == 0 ? 0 : recordEnds.getInt(recordIndex - 1);
    }
}
