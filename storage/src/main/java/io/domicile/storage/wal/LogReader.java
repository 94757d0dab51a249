package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Reads the intact prefix of a log's records. It ends at the last block boundary that divides no record. */
final class LogReader {
    private record StreamRecord(RecoveredStream stream, ByteString bytes) {}

    private final SectorReader reader;
    private final LogSettings settings;
    private final Manifest manifest;
    private final RecoveredContents contents;
    private final RecordAssembler assembler = new RecordAssembler();

    /** The records that have ended since {@link #nextOffset}. */
    private final List<StreamRecord> pendingRecords = new ArrayList<>();

    private long nextOffset;
    private int chainChecksum;
    private boolean corrupt;

    LogReader(SectorReader reader, LogSettings settings, Manifest manifest, RecoveredContents contents) {
        this.reader = reader;
        this.settings = settings;
        this.manifest = manifest;
        this.contents = contents;
        this.nextOffset = manifest.getStartOffset();
    }

    /** Returns whether the prefix ended in a way that no torn write explains. */
    boolean hasFoundCorruption() {
        return corrupt || manifest.starts().stream().anyMatch(start -> start.offset() > nextOffset);
    }

    /** Returns the chain checksum of the prefix's last block, or 0 if it has none. */
    int getChainChecksum() {
        return chainChecksum;
    }

    /** Returns the end of the prefix. The contents of a torn batch after it are indexed too. */
    long readPrefix() {
        readLegacyFrames();
        if (nextOffset >= manifest.legacyEndOffset()) {
            readBlocks();
        } else {
            corrupt |= manifest.legacyEndOffset() != Manifest.UNKNOWN_OFFSET;
        }
        return nextOffset;
    }

    /** The older formats have one stream, and do not name the owners of contents. */
    private void readLegacyFrames() {
        RecoveredStream stream = contents.getStreams().getFirst();
        long startPosition = manifest.starts().getFirst().position();
        LegacyFrameReader frames = new LegacyFrameReader(reader, settings);
        while (nextOffset < Math.min(manifest.legacyEndOffset(), reader.getEndOffset())) {
            LegacyFrameReader.Frame frame = frames.readFrame(nextOffset);
            if (frame == null || frame.firstPosition() != startPosition + stream.getRecordCount()) {
                corrupt = frame != null || frames.hasFoundMalformedFrame();
                return;
            }
            stream.discardOwners();
            frame.records().forEach(stream::addRecord);
            nextOffset = frame.endOffset();
        }
    }

    private void readBlocks() {
        Block block = new Block(settings);
        boolean inRecord = false;
        long startOffset = nextOffset;
        long offset = startOffset;
        int previousChecksum = 0;
        while (offset < reader.getEndOffset() && reader.classifyBlock(offset) == Sectors.State.CURRENT) {
            reader.readBlock(offset, block);
            // A copy that spans a restart can have valid blocks of both runs.
            int storedChecksum = reader.getChainChecksum(offset);
            corrupt |= offset > startOffset && storedChecksum != 0 && storedChecksum != previousChecksum;
            while (block.nextFragment()) {
                corrupt |= block.hasFlag(Block.FIRST) == inRecord
                        || block.getStreamIndex() >= manifest.starts().size();
                inRecord = !block.hasFlag(Block.LAST);
            }
            corrupt |= !block.isRemainderZero();
            if (corrupt) {
                return;
            }
            block.rewindCursor();
            contents.addBlock(block, offset, false);
            block.rewindCursor();
            assembleRecords(block, offset);
            previousChecksum = block.computeChainChecksum(storedChecksum);
            offset += settings.blockBytes();
            if (!inRecord) {
                nextOffset = offset;
                chainChecksum = previousChecksum;
                pendingRecords.forEach(record -> record.stream.addRecord(record.bytes));
                pendingRecords.clear();
            }
        }
    }

    /** The start of a stream divides no record, so all fragments of a record are truncated, or none. */
    private void assembleRecords(Block block, long offset) {
        while (block.nextFragment()) {
            int streamIndex = block.getStreamIndex();
            if (offset >= manifest.starts().get(streamIndex).offset() && assembler.addFragment(block)) {
                pendingRecords.add(new StreamRecord(contents.getStreams().get(streamIndex), assembler.copyRecord()));
            }
        }
    }
}
