package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads the frames of formats 2 and 3. A frame starts at a block boundary with its first position (8 bytes) and its
 * payload size (4). Each record is its length (4) and its bytes. If the length has {@link #HAS_CONTENTS}, the length
 * (4), the checksum (4) and the bytes of the contents follow.
 */
final class LegacyFrameReader {
    /**
     * An intact frame.
     *
     * @param records each followed by its contents, if those are intact
     * @param partlyErasedBytes the size of the contents whose erasure a crash has interrupted
     */
    record Frame(long firstPosition, List<ByteString> records, long endOffset, int partlyErasedBytes) {}

    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int HAS_CONTENTS = Integer.MIN_VALUE;

    private final SectorReader reader;
    private final LogSettings settings;
    private boolean foundMalformedFrame;
    private int partlyErasedBytes;

    LegacyFrameReader(SectorReader reader, LogSettings settings) {
        this.reader = reader;
        this.settings = settings;
    }

    /** Returns whether a frame did not decode although its sectors were valid, which no torn write explains. */
    boolean hasFoundMalformedFrame() {
        return foundMalformedFrame;
    }

    /** Returns the frame at {@code offset}, or null if it is absent, incomplete or corrupt. */
    @Nullable
    Frame readFrame(long offset) {
        ByteBuffer header = readFrameBytes(offset, HEADER_BYTES);
        if (header == null) {
            return null;
        }
        long firstPosition = header.getLong();
        int frameBytes = HEADER_BYTES + header.getInt();
        long sectorCount = Math.ceilDiv(frameBytes, settings.sectorBytes() - Sectors.LEGACY_HEADER_BYTES);
        long endOffset = offset + settings.alignToBlock(sectorCount * settings.sectorBytes());
        if (frameBytes <= HEADER_BYTES || endOffset > reader.getEndOffset()) {
            foundMalformedFrame = true;
            return null;
        }
        ByteBuffer encoded = readFrameBytes(offset, frameBytes);
        List<ByteString> records = encoded == null ? null : decodeRecords(encoded.position(HEADER_BYTES));
        return records == null ? null : new Frame(firstPosition, records, endOffset, partlyErasedBytes);
    }

    private @Nullable List<ByteString> decodeRecords(ByteBuffer payload) {
        List<ByteString> records = new ArrayList<>();
        partlyErasedBytes = 0;
        while (payload.hasRemaining()) {
            ByteString record = decodeRecord(payload);
            if (record == null) {
                foundMalformedFrame = true;
                return null;
            }
            records.add(record);
        }
        return records;
    }

    /** Returns the next record followed by its contents if those are intact, or null if it is malformed. */
    private @Nullable ByteString decodeRecord(ByteBuffer payload) {
        if (payload.remaining() < Integer.BYTES) {
            return null;
        }
        int lengthField = payload.getInt();
        int recordBytes = lengthField & ~HAS_CONTENTS;
        boolean hasContents = recordBytes != lengthField;
        if (recordBytes > payload.remaining() - (hasContents ? 2 * Integer.BYTES : 0)) {
            return null;
        }
        ByteString record = ByteString.copyFrom(payload, recordBytes);
        if (!hasContents) {
            return record;
        }
        int contentsBytes = payload.getInt();
        int checksum = payload.getInt();
        if (contentsBytes < 0 || contentsBytes > payload.remaining()) {
            return null;
        }
        ByteString contents = ByteString.copyFrom(payload, contentsBytes);
        if (checksum == computeChecksum(contents)) {
            return record.concat(contents);
        }
        if (checksum != 0 || !contents.equals(ByteString.copyFrom(new byte[contentsBytes]))) {
            partlyErasedBytes += Integer.BYTES + contentsBytes;
        }
        return record;
    }

    /** Returns the first {@code lengthBytes} of a frame, or null if a sector is not valid. */
    private @Nullable ByteBuffer readFrameBytes(long frameOffset, int lengthBytes) {
        ByteBuffer result = ByteBuffer.allocate(lengthBytes);
        for (long offset = frameOffset; result.hasRemaining(); offset += settings.sectorBytes()) {
            if (reader.classifySector(offset) != Sectors.State.LEGACY) {
                return null;
            }
            reader.readLegacyPayload(offset, result);
        }
        return result.flip();
    }

    private static int computeChecksum(ByteString contents) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents.asReadOnlyByteBuffer());
        return (int) checksum.getValue();
    }
}
