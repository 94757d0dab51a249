package io.domicile.storage.wal;

import java.util.List;

/**
 * Consecutive records that recovery keeps or drops together. The encoding is the first position (8 bytes), the payload
 * size (4 bytes), then each {@link FrameRecord}.
 *
 * @param payloadBytes the size of the records and their lengths
 * @param endOffset where the next frame starts
 */
record Frame(long firstPosition, List<FrameRecord> records, int payloadBytes, long endOffset) {
    static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    long getLastPosition() {
        return firstPosition + records.size() - 1;
    }

    long getRecordBytes() {
        long byteCount = 0;
        for (FrameRecord record : records) {
            byteCount += record.getSizeBytes();
        }
        return byteCount;
    }
}
