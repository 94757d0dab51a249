package io.domicile.storage.segment.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A record or a deletion in its on-disk encoding, as a slice of an array: key length (2 bytes), flags (1),
 * key, version (8), expiry time (8, only if flagged), value.
 */
public final class EncodedRecord {
    private static final int MAX_KEY_BYTES = 0xFFFF;
    /** Leaves room in an extent for its metadata. */
    private static final int MAX_VALUE_BYTES = 15 << 20;

    /** A record of this size is in an array that never changes: neither a page of several records nor a cached extent. */
    private static final int MIN_SHARED_BYTES = 16 << 10;

    private static final int FLAGS_OFFSET = 2;
    private static final int KEY_OFFSET = 3;
    private static final int DELETED = 1;
    private static final int EXPIRING = 2;

    private final byte[] bytes;
    private final int offset;
    private final int lengthBytes;

    public EncodedRecord(byte[] bytes, int offset, int lengthBytes) {
        this.bytes = bytes;
        this.offset = offset;
        this.lengthBytes = lengthBytes;
    }

    /** Throws if the format cannot hold {@code mutation}. */
    public static void checkSize(StoredRecord mutation) {
        if (mutation.getKey().size() > MAX_KEY_BYTES || mutation.getValue().size() > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException("A key of " + mutation.getKey().size() + " bytes with a value of "
                    + mutation.getValue().size() + " bytes exceeds the limits of " + MAX_KEY_BYTES + " and "
                    + MAX_VALUE_BYTES);
        }
    }

    public static int computeLengthBytes(StoredRecord mutation) {
        int keyEnd = KEY_OFFSET + mutation.getKey().size();
        return mutation.getDeleted()
                ? keyEnd
                : keyEnd
                        + (mutation.getExpiresAtMillis() != 0 ? 2 : 1) * Long.BYTES
                        + mutation.getValue().size();
    }

    /** Writes {@link #computeLengthBytes} bytes. */
    public static void encode(StoredRecord mutation, byte[] target, int targetOffset) {
        ByteBuffer buffer = ByteBuffer.wrap(target).position(targetOffset);
        boolean expiring = mutation.getExpiresAtMillis() != 0;
        buffer.putShort((short) mutation.getKey().size())
                .put((byte) (mutation.getDeleted() ? DELETED : expiring ? EXPIRING : 0));
        mutation.getKey().copyTo(buffer);
        if (!mutation.getDeleted()) {
            buffer.putLong(mutation.getVersion());
            if (expiring) {
                buffer.putLong(mutation.getExpiresAtMillis());
            }
            mutation.getValue().copyTo(buffer);
        }
    }

    public static EncodedRecord encodeDeletion(byte[] key) {
        ByteBuffer buffer = ByteBuffer.allocate(KEY_OFFSET + key.length);
        buffer.putShort((short) key.length).put((byte) DELETED).put(key);
        return new EncodedRecord(buffer.array(), 0, buffer.capacity());
    }

    /** Decodes a record that is not a deletion. Only a large value shares the array, which holds one customer. */
    public StoredRecord decode() {
        int keyEnd = getKeyEnd();
        int valueOffset = keyEnd + (isExpiring() ? 2 : 1) * Long.BYTES;
        int valueBytes = offset + lengthBytes - valueOffset;
        return StoredRecord.newBuilder()
                .setKey(ByteString.copyFrom(bytes, offset + KEY_OFFSET, getKeyLength()))
                .setVersion(Bytes.getLong(bytes, keyEnd))
                .setExpiresAtMillis(isExpiring() ? Bytes.getLong(bytes, keyEnd + Long.BYTES) : 0)
                .setValue(
                        lengthBytes >= MIN_SHARED_BYTES
                                ? UnsafeByteOperations.unsafeWrap(bytes, valueOffset, valueBytes)
                                : ByteString.copyFrom(bytes, valueOffset, valueBytes))
                .build();
    }

    public int getLengthBytes() {
        return lengthBytes;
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
        return (bytes[offset] & 0xFF) << Byte.SIZE | (bytes[offset + 1] & 0xFF);
    }

    public byte[] copyKey() {
        return Arrays.copyOfRange(bytes, offset + KEY_OFFSET, getKeyEnd());
    }

    int hashKey() {
        return Bytes.computeChecksum(bytes, offset + KEY_OFFSET, getKeyEnd());
    }

    public int compareKey(byte[] key) {
        return Arrays.compareUnsigned(bytes, offset + KEY_OFFSET, getKeyEnd(), key, 0, key.length);
    }

    public int compareKey(EncodedRecord other) {
        return Arrays.compareUnsigned(
                bytes, offset + KEY_OFFSET, getKeyEnd(), other.bytes, other.offset + KEY_OFFSET, other.getKeyEnd());
    }

    public void writeTo(ByteBuffer target) {
        target.put(bytes, offset, lengthBytes);
    }

    public void writeTo(byte[] target, int targetOffset) {
        System.arraycopy(bytes, offset, target, targetOffset, lengthBytes);
    }

    private int getKeyEnd() {
        return offset + KEY_OFFSET + getKeyLength();
    }
}
