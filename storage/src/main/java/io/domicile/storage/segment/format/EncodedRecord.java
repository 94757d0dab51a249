package io.domicile.storage.segment.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.StoredRecord;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * A record or a deletion in its on-disk encoding, as a slice of an array: key length (2 bytes), flags (1),
 * key, version (8), expiry time (8, only if flagged), value. A deletion ends after its version, or after its key if
 * the version is 0.
 */
public final class EncodedRecord {
    private static final int MAX_KEY_BYTES = 0xFFFF;
    private static final int MAX_VALUE_BYTES = Limits.MAX_STORED_VALUE_BYTES;

    /** A record of this size is in an array that never changes: not in a page of several records, a cache or a read buffer. */
    public static final int MIN_SHARED_BYTES = 512 << 10;

    private static final int FLAGS_OFFSET = 2;
    private static final int KEY_OFFSET = 3;
    private static final int DELETED = 1;
    private static final int EXPIRING = 2;

    private byte[] bytes;
    private int offset;
    private int lengthBytes;

    /** Creates a target for {@link #wrap}. */
    public EncodedRecord() {
        this(ByteArrays.EMPTY_ARRAY, 0, 0);
    }

    public EncodedRecord(byte[] bytes, int offset, int lengthBytes) {
        wrap(bytes, offset, lengthBytes);
    }

    /** Points this instance at another record. */
    public EncodedRecord wrap(byte[] bytes, int offset, int lengthBytes) {
        this.bytes = bytes;
        this.offset = offset;
        this.lengthBytes = lengthBytes;
        return this;
    }

    /** Throws if the format cannot hold a mutation of {@code change}. */
    public static void checkSizes(ChangeView change) {
        if (change.getEncoded().getLength() <= MAX_KEY_BYTES) {
            return;
        }
        for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
            if (each.getKey().getLength() > MAX_KEY_BYTES || each.getValue().getLength() > MAX_VALUE_BYTES) {
                throw new IllegalArgumentException("A key of " + each.getKey().getLength() + " bytes with a value of "
                        + each.getValue().getLength() + " bytes exceeds the limits of " + MAX_KEY_BYTES + " and "
                        + MAX_VALUE_BYTES);
            }
        }
    }

    public static int computeLengthBytes(RecordView mutation) {
        int keyEnd = KEY_OFFSET + mutation.getKey().getLength();
        return mutation.isDeleted()
                ? keyEnd + (mutation.getVersion() != 0 ? Long.BYTES : 0)
                : keyEnd
                        + (mutation.getExpiresAtMillis() != 0 ? 2 : 1) * Long.BYTES
                        + mutation.getValue().getLength();
    }

    /** Writes {@link #computeLengthBytes} bytes. */
    public static void encode(RecordView mutation, byte[] target, int targetOffset) {
        int keyBytes = mutation.getKey().getLength();
        boolean expiring = mutation.getExpiresAtMillis() != 0;
        target[targetOffset] = (byte) (keyBytes >>> Byte.SIZE);
        target[targetOffset + 1] = (byte) keyBytes;
        target[targetOffset + FLAGS_OFFSET] = (byte) (mutation.isDeleted() ? DELETED : expiring ? EXPIRING : 0);
        mutation.getKey().copyTo(target, targetOffset + KEY_OFFSET);
        int keyEnd = targetOffset + KEY_OFFSET + keyBytes;
        if (!mutation.isDeleted() || mutation.getVersion() != 0) {
            Bytes.putLong(target, keyEnd, mutation.getVersion());
        }
        if (!mutation.isDeleted()) {
            if (expiring) {
                Bytes.putLong(target, keyEnd + Long.BYTES, mutation.getExpiresAtMillis());
            }
            mutation.getValue().copyTo(target, keyEnd + (expiring ? 2 : 1) * Long.BYTES);
        }
    }

    /** Returns a deletion with the key and the version of this record, which is not a deletion. */
    public EncodedRecord toDeletion() {
        byte[] deletion = Arrays.copyOfRange(bytes, offset, getKeyEnd() + Long.BYTES);
        deletion[FLAGS_OFFSET] = DELETED;
        return new EncodedRecord(deletion, 0, deletion.length);
    }

    /** Returns this record, which is not a deletion, with an empty value. */
    public EncodedRecord copyWithoutValue() {
        byte[] copy = Arrays.copyOfRange(bytes, offset, getKeyEnd() + (isExpiring() ? 2 : 1) * Long.BYTES);
        return new EncodedRecord(copy, 0, copy.length);
    }

    /**
     * Returns whether {@code unverified} is this result of {@link #encodeVersion}, followed by 8 bytes that are no deadline. The
     * second test keeps a damaged flag from hiding one.
     */
    public boolean isPrefixWithoutExpiry(Slice unverified) {
        int valueOffset = unverified.getOffset() + lengthBytes;
        long deadlineMillis = Deadlines.decodeDeadline(Bytes.getLong(unverified.getArray(), valueOffset));
        return Arrays.equals(
                        bytes, offset, offset + lengthBytes, unverified.getArray(), unverified.getOffset(), valueOffset)
                && (deadlineMillis <= 0 || deadlineMillis > Limits.MAX_DEADLINE_MILLIS);
    }

    /** Returns a deletion without a version, which stands for a record whose value is not loaded. */
    public static EncodedRecord encodeKey(byte[] key) {
        return encodeWithoutValue(key, 0, /* deleted= */ true);
    }

    /** Returns a record with an empty value. */
    public static EncodedRecord encodeVersion(byte[] key, long version) {
        return encodeWithoutValue(key, version, /* deleted= */ false);
    }

    private static EncodedRecord encodeWithoutValue(byte[] key, long version, boolean deleted) {
        RecordView record = new RecordView();
        record.getKey().wrap(key);
        record.setMetadata(version, deleted, 0);
        byte[] encoded = new byte[computeLengthBytes(record)];
        encode(record, encoded, 0);
        return new EncodedRecord(encoded, 0, encoded.length);
    }

    /** Points {@code target} at the record from {@code offset} to {@code endOffset}, which is not a deletion. */
    public static RecordView decode(byte[] bytes, int offset, int endOffset, RecordView target) {
        int keyBytes = getKeyLength(bytes, offset);
        int keyEnd = offset + KEY_OFFSET + keyBytes;
        boolean expiring = (bytes[offset + FLAGS_OFFSET] & EXPIRING) != 0;
        int valueOffset = keyEnd + (expiring ? 2 : 1) * Long.BYTES;
        target.getKey().wrap(bytes, offset + KEY_OFFSET, keyBytes);
        target.getValue().wrap(bytes, valueOffset, endOffset - valueOffset);
        target.setMetadata(
                Bytes.getLong(bytes, keyEnd), false, expiring ? Bytes.getLong(bytes, keyEnd + Long.BYTES) : 0);
        return target;
    }

    /** Points {@code target} at a record that is not a deletion. */
    public RecordView decode(RecordView target) {
        return decode(bytes, offset, offset + lengthBytes, target);
    }

    /** Decodes a record that is not a deletion. Only a large value shares the array, which holds one customer. */
    public StoredRecord decode() {
        RecordView record = decode(new RecordView());
        Slice value = record.getValue();
        if (lengthBytes < MIN_SHARED_BYTES) {
            return record.toMessage();
        }
        ByteString sharedValue = UnsafeByteOperations.unsafeWrap(bytes, value.getOffset(), value.getLength());
        value.clear();
        return record.toMessage().toBuilder().setValue(sharedValue).build();
    }

    public int getLengthBytes() {
        return lengthBytes;
    }

    /** Points {@code target} at a record or a deletion. */
    public RecordView decodeMutation(RecordView target) {
        if (!isDeleted()) {
            return decode(target);
        }
        target.getKey().wrap(bytes, offset + KEY_OFFSET, getKeyLength());
        target.getValue().clear();
        target.setMetadata(getVersion(), true, 0);
        return target;
    }

    public long getVersion() {
        int keyEnd = getKeyEnd();
        return keyEnd == offset + lengthBytes ? 0 : Bytes.getLong(bytes, keyEnd);
    }

    public boolean isDeleted() {
        return (bytes[offset + FLAGS_OFFSET] & DELETED) != 0;
    }

    public boolean isExpiring() {
        return (bytes[offset + FLAGS_OFFSET] & EXPIRING) != 0;
    }

    public boolean isExpired(long watermarkMillis) {
        return isExpiring()
                && Long.compareUnsigned(Bytes.getLong(bytes, getKeyEnd() + Long.BYTES), watermarkMillis) <= 0;
    }

    int getKeyLength() {
        return getKeyLength(bytes, offset);
    }

    private static int getKeyLength(byte[] bytes, int offset) {
        return (bytes[offset] & 0xFF) << Byte.SIZE | (bytes[offset + 1] & 0xFF);
    }

    /** Points {@code target} at the key, and returns it. */
    public Slice decodeKey(Slice target) {
        return target.wrap(bytes, offset + KEY_OFFSET, getKeyLength());
    }

    public byte[] copyKey() {
        return Arrays.copyOfRange(bytes, offset + KEY_OFFSET, getKeyEnd());
    }

    public int hashKey() {
        return Bytes.computeChecksum(bytes, offset + KEY_OFFSET, getKeyEnd());
    }

    public int compareKey(byte[] key) {
        return Arrays.compareUnsigned(bytes, offset + KEY_OFFSET, getKeyEnd(), key, 0, key.length);
    }

    public int compareKey(Slice key) {
        return compareKey(bytes, offset, key);
    }

    /** Compares the key of the record at {@code offset} with {@code key}. */
    public static int compareKey(byte[] bytes, int offset, Slice key) {
        int keyOffset = offset + KEY_OFFSET;
        return Arrays.compareUnsigned(
                bytes,
                keyOffset,
                keyOffset + getKeyLength(bytes, offset),
                key.getArray(),
                key.getOffset(),
                key.getEndOffset());
    }

    public int compareKey(EncodedRecord other) {
        return Arrays.compareUnsigned(
                bytes, offset + KEY_OFFSET, getKeyEnd(), other.bytes, other.offset + KEY_OFFSET, other.getKeyEnd());
    }

    public void writeTo(byte[] target, int targetOffset) {
        System.arraycopy(bytes, offset, target, targetOffset, lengthBytes);
    }

    void writeKeyTo(byte[] target, int targetOffset) {
        System.arraycopy(bytes, offset + KEY_OFFSET, target, targetOffset, getKeyLength());
    }

    private int getKeyEnd() {
        return offset + KEY_OFFSET + getKeyLength();
    }
}
