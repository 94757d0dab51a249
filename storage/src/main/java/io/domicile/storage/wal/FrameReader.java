package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the intact frames of a log in order, then classifies what follows them. */
final class FrameReader {
    /**
     * What follows the last intact frame.
     *
     * @param endOffset the end of the last block that is not zero
     * @param corrupt a torn write cannot explain it
     */
    record Tail(long endOffset, boolean corrupt) {}

    private final SegmentFiles files;
    private final LogSettings settings;
    private final Sectors sectors;
    private final ByteBuffer buffer;
    private final long endOffset;
    private long bufferOffset;
    private long nextOffset;
    private long nextPosition;
    private boolean foundMalformedFrame;
    private int partlyErasedBytes;

    FrameReader(SegmentFiles files, LogSettings settings, Manifest manifest) {
        this.files = files;
        this.settings = settings;
        this.sectors = new Sectors(settings.sectorBytes());
        this.buffer = ByteBuffer.allocate(settings.getTransferBytes()).limit(0);
        this.endOffset = manifest.endOffset();
        this.nextOffset = manifest.startOffset();
        this.nextPosition = manifest.startPosition();
    }

    long getNextOffset() {
        return nextOffset;
    }

    long getNextPosition() {
        return nextPosition;
    }

    /** Returns the next frame, or null if it is absent, incomplete or corrupt. */
    @Nullable
    Frame readFrame() {
        ByteBuffer header = nextOffset < endOffset ? readFrameBytes(Frame.HEADER_BYTES) : null;
        if (header == null) {
            return null;
        }
        long firstPosition = header.getLong();
        int payloadBytes = header.getInt();
        long frameEndOffset = nextOffset + settings.getFrameBytes(payloadBytes);
        if (firstPosition != nextPosition || payloadBytes <= 0 || frameEndOffset > endOffset) {
            foundMalformedFrame = true;
            return null;
        }
        ByteBuffer encoded = readFrameBytes(Frame.HEADER_BYTES + payloadBytes);
        List<FrameRecord> records = encoded == null ? null : decodeRecords(encoded.position(Frame.HEADER_BYTES));
        if (records == null) {
            return null;
        }
        nextOffset = frameEndOffset;
        nextPosition += records.size();
        return new Frame(firstPosition, records, payloadBytes, frameEndOffset);
    }

    /** Returns the intact frame that starts at {@code offset}, whatever its position, or null. */
    @Nullable
    Frame readFrameAt(long offset) {
        nextOffset = offset;
        ByteBuffer header = readFrameBytes(Frame.HEADER_BYTES);
        if (header == null) {
            return null;
        }
        nextPosition = header.getLong();
        return readFrame();
    }

    /** Returns the size of the last frame's contents whose erasure a crash has interrupted. */
    int getPartlyErasedBytes() {
        return partlyErasedBytes;
    }

    boolean isValidSector(long offset) {
        return sectors.isValid(buffer, loadSector(offset), offset);
    }

    boolean isZeroSector(long offset) {
        return sectors.isZero(buffer, loadSector(offset));
    }

    /** Examines the rest of the log, after {@link #readFrame} has returned null. */
    Tail scanTail() {
        long nonzeroEndOffset = nextOffset;
        boolean corrupt = foundMalformedFrame;
        boolean foundZeroSector = false;
        for (long offset = nextOffset; offset < endOffset; offset += settings.sectorBytes()) {
            int index = loadSector(offset);
            if (sectors.isZero(buffer, index)) {
                foundZeroSector = true;
                continue;
            }
            nonzeroEndOffset = offset + settings.sectorBytes();
            // No durable frame lies beyond a zero sector, so an unreadable sector there has lost nothing.
            if (!foundZeroSector || !sectors.isUnreadable(buffer, index)) {
                corrupt |= !sectors.isValid(buffer, index, offset)
                        || sectors.getBatchOffset(buffer, index, offset) > nextOffset;
            }
        }
        return new Tail(settings.alignToBlock(nonzeroEndOffset), corrupt);
    }

    private @Nullable List<FrameRecord> decodeRecords(ByteBuffer payload) {
        List<FrameRecord> records = new ArrayList<>();
        partlyErasedBytes = 0;
        while (payload.hasRemaining()) {
            ByteString record = decodeRecord(payload);
            if (record == null) {
                foundMalformedFrame = true;
                return null;
            }
            records.add(new FrameRecord(record, null));
        }
        return records;
    }

    /** Returns the next record followed by its contents if those are intact, or null if it is malformed. */
    private @Nullable ByteString decodeRecord(ByteBuffer payload) {
        if (payload.remaining() < Integer.BYTES) {
            return null;
        }
        int lengthField = payload.getInt();
        int recordBytes = lengthField & ~FrameRecord.HAS_CONTENTS;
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
        if (checksum == FrameRecord.computeChecksum(contents)) {
            return record.concat(contents);
        }
        if (checksum != 0 || !contents.equals(ByteString.copyFrom(new byte[contentsBytes]))) {
            partlyErasedBytes += Integer.BYTES + contentsBytes;
        }
        return record;
    }

    /** Returns the first {@code lengthBytes} of the next frame, or null if a sector is not valid. */
    private @Nullable ByteBuffer readFrameBytes(int lengthBytes) {
        ByteBuffer result = ByteBuffer.allocate(lengthBytes);
        for (long offset = nextOffset; result.hasRemaining(); offset += settings.sectorBytes()) {
            int index = loadSector(offset);
            if (!sectors.isValid(buffer, index, offset)) {
                return null;
            }
            int byteCount = Math.min(result.remaining(), settings.sectorBytes() - Sectors.HEADER_BYTES);
            result.put(buffer.array(), index + Sectors.HEADER_BYTES, byteCount);
        }
        return result.flip();
    }

    /** Returns the index in the buffer of the sector at {@code offset}. */
    private int loadSector(long offset) {
        if (offset < bufferOffset || offset >= bufferOffset + buffer.limit()) {
            bufferOffset = offset - offset % settings.blockBytes();
            files.read(bufferOffset, buffer.clear().limit((int) Math.min(buffer.capacity(), endOffset - bufferOffset)));
        }
        return (int) (offset - bufferOffset);
    }
}
