package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Reads the intact prefix of a log's records. It ends at the last block boundary that divides no record. */
final class LogReader {
    private final SectorReader reader;
    private final LogSettings settings;
    private final long legacyEndOffset;
    private long nextOffset;
    private long nextPosition;
    private boolean corrupt;

    LogReader(SectorReader reader, LogSettings settings, Manifest manifest) {
        this.reader = reader;
        this.settings = settings;
        this.legacyEndOffset = manifest.legacyEndOffset();
        this.nextOffset = manifest.startOffset();
        this.nextPosition = manifest.startPosition();
    }

    long getNextOffset() {
        return nextOffset;
    }

    long getNextPosition() {
        return nextPosition;
    }

    /** Returns whether the prefix ended in a way that no torn write explains. */
    boolean hasFoundCorruption() {
        return corrupt;
    }

    /** Finds the end of the prefix. {@code blockVisitor} also receives the valid blocks of a torn batch after it. */
    void scanBlocks(ObjLongConsumer<Block> blockVisitor) {
        readPrefix(_ -> {}, blockVisitor);
    }

    /** Reads the records of a log that has been recovered. */
    void readRecords(Consumer<ByteString> consumer) {
        RecordAssembler assembler = new RecordAssembler();
        readPrefix(consumer, (block, _) -> {
            while (block.nextFragment()) {
                if (assembler.addFragment(block)) {
                    consumer.accept(assembler.copyRecord());
                }
            }
        });
    }

    private void readPrefix(Consumer<ByteString> legacyRecordVisitor, ObjLongConsumer<Block> blockVisitor) {
        readLegacyFrames(legacyRecordVisitor);
        if (nextOffset >= legacyEndOffset) {
            readBlocks(blockVisitor);
        } else {
            corrupt |= legacyEndOffset != Manifest.UNKNOWN_OFFSET;
        }
    }

    private void readLegacyFrames(Consumer<ByteString> consumer) {
        LegacyFrameReader frames = new LegacyFrameReader(reader, settings);
        while (nextOffset < Math.min(legacyEndOffset, reader.getEndOffset())) {
            LegacyFrameReader.Frame frame = frames.readFrame(nextOffset);
            if (frame == null || frame.firstPosition() != nextPosition) {
                corrupt = frame != null || frames.hasFoundMalformedFrame();
                return;
            }
            frame.records().forEach(consumer);
            nextOffset = frame.endOffset();
            nextPosition += frame.records().size();
        }
    }

    private void readBlocks(ObjLongConsumer<Block> visitor) {
        Block block = new Block(settings);
        long position = nextPosition;
        boolean inRecord = false;
        long offset = nextOffset;
        while (offset < reader.getEndOffset() && reader.classifyBlock(offset) == Sectors.State.CURRENT) {
            reader.readBlock(offset, block);
            while (block.nextFragment()) {
                corrupt |= block.hasFlag(Block.FIRST) == inRecord;
                inRecord = !block.hasFlag(Block.LAST);
                position += inRecord ? 0 : 1;
            }
            corrupt |= !block.isRemainderZero();
            if (corrupt) {
                return;
            }
            block.rewindCursor();
            visitor.accept(block, offset);
            offset += settings.blockBytes();
            if (!inRecord) {
                nextOffset = offset;
                nextPosition = position;
            }
        }
    }
}
