package io.domicile.storage.segment.file;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.FooterParity;
import io.domicile.storage.segment.format.Segment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Consecutive appends to one segment that have not been written. Its buffers are zero outside those. */
final class AppendBatch {
    final Segment segment;

    private final int dataOffset;
    private final int footerEnd;
    private final ProtoWriter data;

    /** Filled from its end. */
    private byte[] footer;

    private int footerBytes;

    /** Starts at the segment's present bounds, and takes over the buffers of {@code writtenBatch}. */
    AppendBatch(Segment segment, @Nullable AppendBatch writtenBatch) {
        this.segment = segment;
        dataOffset = segment.dataEnd;
        footerEnd = segment.footerStart;
        data = writtenBatch == null ? new ProtoWriter() : writtenBatch.data;
        footer = writtenBatch == null ? new byte[0] : writtenBatch.footer;
    }

    int getSizeBytes() {
        return data.getLength() + footerBytes;
    }

    void addData(int lengthBytes, SegmentLog.Encoder encoder) {
        int offset = data.reserveBytes(Address.alignUp(lengthBytes));
        encoder.encodeInto(data.getSlice().getArray(), offset);
        segment.dataEnd = dataOffset + data.getLength();
    }

    void addEntry(int lengthBytes, SegmentLog.Encoder encoder) {
        if (footerBytes + lengthBytes > footer.length) {
            byte[] grown = new byte[2 * (footerBytes + lengthBytes)];
            System.arraycopy(footer, footer.length - footerBytes, grown, grown.length - footerBytes, footerBytes);
            footer = grown;
        }
        footerBytes += lengthBytes;
        encoder.encodeInto(footer, footer.length - footerBytes);
        FooterEntry.setChecksum(footer, footer.length - footerBytes, segment.id);
        segment.footerStart = footerEnd - footerBytes;
        segment.entryCount++;
    }

    /** Writes the appends, adds the footer entries to {@code parity}, and zeroes the buffers. */
    void writeTo(SegmentFiles files, FooterParity parity) {
        int footerIndex = footer.length - footerBytes;
        int footerStart = footerEnd - footerBytes;
        parity.xorBytes(footer, footerIndex, footerStart);
        if (data.getLength() > 0) {
            files.writeBytes(
                    segment.slot, dataOffset, ByteBuffer.wrap(data.getSlice().getArray(), 0, data.getLength()));
        }
        files.writeBytes(segment.slot, footerStart, ByteBuffer.wrap(footer, footerIndex, footerBytes));
        files.trimStaleRange(segment.slot, dataOffset + data.getLength(), footerStart);
        data.clear();
        Arrays.fill(footer, footerIndex, footer.length, (byte) 0);
    }
}
