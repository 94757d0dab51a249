package io.domicile.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.Objects;

/**
 * A reusable view of a range of an array. A slice that is passed as an argument is valid only during the call, so a
 * callee that needs the bytes later copies them.
 */
public final class Slice {
    private static final byte[] EMPTY_ARRAY = new byte[0];
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private byte[] array = EMPTY_ARRAY;
    private int offset;
    private int length;

    public static Slice copyOf(ByteString bytes) {
        return new Slice().wrap(bytes.toByteArray());
    }

    public Slice wrap(byte[] array) {
        return wrap(array, 0, array.length);
    }

    public Slice wrap(Slice other) {
        array = other.array;
        offset = other.offset;
        length = other.length;
        return this;
    }

    public Slice wrap(byte[] array, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, array.length);
        return wrapUnchecked(array, offset, length);
    }

    /** The caller has checked the range. */
    Slice wrapUnchecked(byte[] array, int offset, int length) {
        this.array = array;
        this.offset = offset;
        this.length = length;
        return this;
    }

    /** Makes the slice empty, and drops the reference to its array. */
    public void clear() {
        array = EMPTY_ARRAY;
        offset = 0;
        length = 0;
    }

    /** Makes the slice empty. Unlike {@link #clear}, it stores no reference, which needs a barrier of the collector. */
    void clearLength() {
        length = 0;
    }

    public byte[] getArray() {
        return array;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    public int getEndOffset() {
        return offset + length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public byte getByte(int index) {
        return array[offset + Objects.checkIndex(index, length)];
    }

    /** Returns the 8 bytes from {@code index} on in little-endian order, with zeros beyond the end. The index is below the length. */
    public long getWord(int index) {
        int start = offset + index;
        return truncateWord(
                start <= array.length - Long.BYTES ? (long) ProtoReader.LONGS.get(array, start) : getLastWord(start),
                length - index);
    }

    /** Keeps the lowest {@code byteCount} bytes of {@code word}. The count is positive, and may exceed 8. */
    public static long truncateWord(long word, int byteCount) {
        return word & (-1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - byteCount)));
    }

    /** Returns a hash for tables and filters in memory. No format may depend on it. */
    public int computeHash() {
        long hash = length;
        for (int index = 0; index < length; index += Long.BYTES) {
            hash = (hash ^ getWord(index)) * HASH_MULTIPLIER;
            hash ^= hash >>> Integer.SIZE;
        }
        return (int) ((hash * HASH_MULTIPLIER) >>> Integer.SIZE);
    }

    public boolean hasSameBytes(Slice other) {
        return Arrays.equals(array, offset, offset + length, other.array, other.offset, other.getEndOffset());
    }

    /** Compares lexicographically, as unsigned bytes. */
    public int compareBytes(Slice other) {
        return Arrays.compareUnsigned(array, offset, offset + length, other.array, other.offset, other.getEndOffset());
    }

    public boolean isValidUtf8() {
        for (int index = 0; index < length; index += Long.BYTES) {
            if ((getWord(index) & ProtoReader.HIGH_BITS) != 0) {
                return UnsafeByteOperations.unsafeWrap(array, offset, length).isValidUtf8();
            }
        }
        return true;
    }

    public void copyTo(byte[] target, int targetOffset) {
        System.arraycopy(array, offset, target, targetOffset, length);
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    public ByteString toByteString() {
        return ByteString.copyFrom(array, offset, length);
    }

    /** Decodes the bytes into a message that shares none of them, or throws {@link MalformedMessageException}. */
    public <T> T parseMessage(Parser<T> parser) {
        try {
            return parser.parseFrom(array, offset, length);
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedMessageException("a message of " + length + " bytes does not decode");
        }
    }

    private long getLastWord(int start) {
        long word = 0;
        for (int index = array.length - 1; index >= start; index--) {
            word = (word << Byte.SIZE) | Byte.toUnsignedLong(array[index]);
        }
        return word;
    }

    /** Prints only the length, because the bytes may be contents. */
    @Override
    public String toString() {
        return "<" + length + " bytes>";
    }
}
