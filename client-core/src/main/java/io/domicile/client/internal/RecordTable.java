package io.domicile.client.internal;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The versions of one response's records, and the positions of their keys and values in the response's array. */
public final class RecordTable {
    private static final int SCAN_KEY_TAG = (StoredRecord.KEY_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
    private static final int SCAN_VALUE_TAG = (StoredRecord.VALUE_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
    private static final int SCAN_VERSION_TAG = (StoredRecord.VERSION_FIELD_NUMBER << 3) | VARINT;
    private static final int SCAN_EXPIRY_TAG = (StoredRecord.EXPIRES_AT_MILLIS_FIELD_NUMBER << 3) | VARINT;
    private static final int RESULT_VALUE_TAG = (OperationResult.VALUE_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
    private static final int RESULT_VERSION_TAG = (OperationResult.VERSION_FIELD_NUMBER << 3) | VARINT;

    // The fields of a row. A range has its start offset in the high half, and its end offset in the low half.
    private static final int VERSION = 0;
    private static final int KEY_RANGE = 1;
    private static final int VALUE_RANGE = 2;
    private static final int EXPIRY = 3;
    private static final int ROW_LENGTH = 4;

    private static final int INITIAL_LENGTH = 16 * ROW_LENGTH;
    private static final int MAX_RETAINED_LENGTH = 256 * ROW_LENGTH;

    private final Buffers buffers;
    private long[] rows = new long[0];
    private byte @Nullable [] array;
    private int count;

    /** The read-only views of a frame's array, which the tables of one thread share. */
    static final class Buffers {
        /** A larger array belongs to one frame, and is not zeroed after it. */
        private static final int MAX_RETAINED_BYTES = 64 << 10;

        private byte[] array = {};
        private ByteBuffer keys = ByteBuffer.wrap(array).asReadOnlyBuffer();
        private ByteBuffer values = keys.duplicate();

        void dropLargeArray() {
            if (array.length > MAX_RETAINED_BYTES) {
                wrapArray(new byte[0]);
            }
        }

        @SuppressWarnings("ReferenceEquality") // The buffers view one particular array.
        private Buffers wrapArray(byte[] newArray) {
            if (newArray != array) {
                array = newArray;
                keys = ByteBuffer.wrap(array).asReadOnlyBuffer();
                values = keys.duplicate();
            }
            return this;
        }
    }

    RecordTable(Buffers buffers) {
        this.buffers = buffers;
    }

    public int getCount() {
        return count;
    }

    public long getVersion(int index) {
        return getField(index, VERSION);
    }

    public long getExpiresAtMillis(int index) {
        return getField(index, EXPIRY);
    }

    /** Returns a read-only buffer whose remaining bytes are the key, until the next call on any table of the thread. */
    public ByteBuffer getKey(int index) {
        return selectRange(getField(index, KEY_RANGE), buffers.wrapArray(Objects.requireNonNull(array)).keys);
    }

    /** Like {@link #getKey}, with another buffer. */
    public ByteBuffer getValue(int index) {
        return selectRange(getField(index, VALUE_RANGE), buffers.wrapArray(Objects.requireNonNull(array)).values);
    }

    /** Removes all records. The next ones are in {@code newArray}. */
    void resetRecords(byte @Nullable [] newArray) {
        array = newArray;
        count = 0;
        if (rows.length > MAX_RETAINED_LENGTH) {
            rows = new long[INITIAL_LENGTH];
        }
    }

    /** Appends the {@link StoredRecord} of a scan, or else the {@link OperationResult}, that {@code reader} is at. */
    void readRecord(ProtoReader reader, boolean isScan) {
        int versionTag = isScan ? SCAN_VERSION_TAG : RESULT_VERSION_TAG;
        int valueTag = isScan ? SCAN_VALUE_TAG : RESULT_VALUE_TAG;
        long version = 0;
        long expiry = 0;
        long keyRange = 0;
        long valueRange = 0;
        int outerLimit = reader.enterMessage();
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            if (tag == versionTag) {
                version = reader.readVarint();
            } else if (tag == valueTag) {
                valueRange = readRange(reader);
            } else if (tag == SCAN_KEY_TAG && isScan) {
                keyRange = readRange(reader);
            } else if (tag == SCAN_EXPIRY_TAG && isScan) {
                expiry = reader.readVarint();
            } else {
                reader.skipField(tag);
            }
        }
        reader.exitMessage(outerLimit);
        int offset = count++ * ROW_LENGTH;
        if (offset == rows.length) {
            rows = Arrays.copyOf(rows, Math.max(INITIAL_LENGTH, 2 * offset));
        }
        rows[offset + VERSION] = version;
        rows[offset + EXPIRY] = expiry;
        rows[offset + KEY_RANGE] = keyRange;
        rows[offset + VALUE_RANGE] = valueRange;
    }

    private long getField(int index, int field) {
        return rows[Objects.checkIndex(index, count) * ROW_LENGTH + field];
    }

    private static long readRange(ProtoReader reader) {
        int outerLimit = reader.enterMessage();
        long startOffset = reader.getPosition();
        reader.exitMessage(outerLimit);
        return (startOffset << Integer.SIZE) | reader.getPosition();
    }

    private static ByteBuffer selectRange(long range, ByteBuffer buffer) {
        return buffer.limit((int) range)
                .position((int) (range >>> Integer.SIZE))
                .order(ByteOrder.BIG_ENDIAN);
    }
}
