package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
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
    void writeBatch(long startOffset, List<Frame> frames) {
        batchOffset = startOffset;
        bufferOffset = startOffset;
        for (Frame frame : frames) {
            putBytes(header.clear()
                    .putLong(frame.firstPosition())
                    .putInt(frame.payloadBytes())
                    .flip());
            for (ByteString record : frame.records()) {
                putBytes(header.clear().putInt(record.size()).flip());
                record.asReadOnlyByteBufferList().forEach(this::putBytes);
            }
            padUntil(frame.endOffset());
        }
        writeBuffer();
        files.syncRange(startOffset, bufferOffset);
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
