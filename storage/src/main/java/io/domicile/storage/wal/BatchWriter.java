package io.domicile.storage.wal;

import io.domicile.storage.WriteAheadLog.Contents;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Encodes, writes and syncs batches of frames. Only the commit queue calls it. */
final class BatchWriter {
    private final SegmentFiles files;
    private final int sectorBytes;
    private final Sectors sectors;
    /** All zero between batches, which supplies the padding and keeps no contents in memory. */
    private final ByteBuffer buffer;

    private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
    private long batchOffset;
    private long bufferOffset;

    BatchWriter(SegmentFiles files, LogSettings settings) {
        this.files = files;
        this.sectorBytes = settings.sectorBytes();
        this.sectors = new Sectors(sectorBytes);
        this.buffer = ByteBuffer.allocate(settings.getTransferBytes());
    }

    /** Makes {@code frames} durable. The first one starts at {@code startOffset}. */
    ContentsIndex writeBatch(long startOffset, List<Frame> frames) {
        ContentsIndex index = new ContentsIndex();
        batchOffset = startOffset;
        bufferOffset = startOffset;
        for (Frame frame : frames) {
            putBytes(header.clear()
                    .putLong(frame.firstPosition())
                    .putInt(frame.payloadBytes())
                    .flip());
            for (FrameRecord record : frame.records()) {
                putRecord(record, index);
            }
            padUntil(frame.endOffset());
        }
        writeBuffer();
        files.syncRange(startOffset, bufferOffset);
        return index;
    }

    private void putRecord(FrameRecord record, ContentsIndex index) {
        Contents contents = record.contents();
        putInt(record.bytes().size() | (contents == null ? 0 : FrameRecord.HAS_CONTENTS));
        record.bytes().asReadOnlyByteBufferList().forEach(this::putBytes);
        if (contents != null) {
            putInt(contents.bytes().size());
            long contentsOffset = bufferOffset + buffer.position();
            putInt(FrameRecord.computeChecksum(contents.bytes()));
            contents.bytes().asReadOnlyByteBufferList().forEach(this::putBytes);
            index.addContents(contents, contentsOffset, bufferOffset + buffer.position());
        }
    }

    private void putInt(int value) {
        putBytes(header.clear().putInt(value).flip());
    }

    private void putBytes(ByteBuffer source) {
        while (source.hasRemaining()) {
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
            if (buffer.position() % sectorBytes == 0) {
                buffer.position(buffer.position() + Sectors.HEADER_BYTES);
            }
            int index = buffer.position();
            int byteCount = Math.min(source.remaining(), sectorBytes - index % sectorBytes);
            source.get(buffer.array(), index, byteCount);
            buffer.position(index + byteCount);
        }
    }

    /** Blocks never straddle the end of the buffer, so the padding always fits. */
    private void padUntil(long endOffset) {
        buffer.position((int) (endOffset - bufferOffset));
    }

    private void writeBuffer() {
        int lengthBytes = buffer.position();
        for (int index = 0; index < lengthBytes; index += sectorBytes) {
            sectors.writeHeader(buffer, index, bufferOffset + index, batchOffset);
        }
        files.write(bufferOffset, buffer.flip());
        Arrays.fill(buffer.clear().array(), 0, lengthBytes, (byte) 0);
        bufferOffset += lengthBytes;
    }
}
