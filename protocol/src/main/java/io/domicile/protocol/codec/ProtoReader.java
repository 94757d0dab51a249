package io.domicile.protocol.codec;

import com.google.protobuf.WireFormat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A reusable cursor over the fields of one encoded message. A tag is {@code fieldNumber << 3 | wireType}, which is a
 * constant expression for a {@code case} label. No method reads past the end of the message: each throws {@link
 * MalformedMessageException} instead. Groups, which no schema uses, count as malformed.
 */
public final class ProtoReader {
    public static final int VARINT = WireFormat.WIRETYPE_VARINT;
    public static final int FIXED64 = WireFormat.WIRETYPE_FIXED64;
    public static final int LENGTH_DELIMITED = WireFormat.WIRETYPE_LENGTH_DELIMITED;

    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The highest bit of each byte. */
    static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private static final int MIN_TAG = 1 << 3;
    private static final byte[] EMPTY_ARRAY = new byte[0];

    private byte[] array = EMPTY_ARRAY;
    private int position;
    private int limit;
    private int remainingFieldCount;

    public ProtoReader wrap(Slice message) {
        array = message.getArray();
        position = message.getOffset();
        limit = message.getEndOffset();
        remainingFieldCount = Integer.MAX_VALUE;
        return this;
    }

    /** Makes the wrapped message malformed if it has more than {@code count} further fields, nested ones included. */
    void limitFieldCount(int count) {
        remainingFieldCount = count;
    }

    /** Drops the reference to the message's array. */
    public void clear() {
        array = EMPTY_ARRAY;
        position = 0;
        limit = 0;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Returns the offset of the next byte in the message's array. */
    public int getPosition() {
        return position;
    }

    public int readTag() {
        int start = position;
        if (--remainingFieldCount >= 0 && start < limit && array[start] >= MIN_TAG) {
            position = start + 1;
            return array[start];
        }
        return readLongTag();
    }

    /** Moves past the next tag if it is {@code tag}, which has one byte. */
    boolean tryReadTag(int tag) {
        if (position < limit && array[position] == tag) {
            position++;
            return true;
        }
        return false;
    }

    public long readVarint() {
        if (position < limit && array[position] >= 0) {
            return array[position++];
        }
        return readLongVarint();
    }

    public boolean readBool() {
        return readVarint() != 0;
    }

    public long readSint64() {
        long encoded = readVarint();
        return (encoded >>> 1) ^ -(encoded & 1);
    }

    public long readFixed64() {
        return (long) LONGS.get(array, consumeBytes(Long.BYTES));
    }

    /** Points {@code target} at the next length-delimited value, and returns it. */
    public Slice readBytes(Slice target) {
        int offset = consumeBytes(readVarint32());
        return target.wrapUnchecked(array, offset, position - offset);
    }

    /** Restricts the cursor to the next length-delimited value, and returns the argument of {@link #exitMessage}. */
    public int enterMessage() {
        int outerLimit = limit;
        int offset = consumeBytes(readVarint32());
        limit = position;
        position = offset;
        return outerLimit;
    }

    /** Continues after the nested message, whether or not all of its fields were read. */
    public void exitMessage(int outerLimit) {
        position = limit;
        limit = outerLimit;
    }

    public void skipField(int tag) {
        switch (WireFormat.getTagWireType(tag)) {
            case VARINT -> readVarint();
            case FIXED64 -> consumeBytes(Long.BYTES);
            case LENGTH_DELIMITED -> consumeBytes(readVarint32());
            case WireFormat.WIRETYPE_FIXED32 -> consumeBytes(Integer.BYTES);
            default -> throw new MalformedMessageException("unsupported wire type " + WireFormat.getTagWireType(tag));
        }
    }

    /** Like protobuf-java, it ignores the bits above the lowest 32. */
    private int readVarint32() {
        int start = position;
        if (start + 1 < limit) {
            int first = array[start];
            // All bits are set if a second byte follows. Both sizes are common, so a branch would be mispredicted.
            int secondMask = first >> Byte.SIZE;
            int second = array[start + 1] & secondMask;
            if (second >= 0) {
                position = start + 1 - secondMask;
                return (first & 0x7F) | (second << 7);
            }
        }
        return (int) readVarintBytewise();
    }

    private int readLongTag() {
        if (remainingFieldCount < 0) {
            throw new MalformedMessageException("a message has too many fields");
        }
        int tag = readVarint32();
        if (tag >>> 3 == 0) {
            throw new MalformedMessageException("a tag has field number 0");
        }
        return tag;
    }

    /** Moves past {@code byteCount} bytes, and returns the offset of the first. */
    private int consumeBytes(int byteCount) {
        if (byteCount < 0 || byteCount > limit - position) {
            throw createTruncationError();
        }
        int offset = position;
        position += byteCount;
        return offset;
    }

    private MalformedMessageException createTruncationError() {
        return new MalformedMessageException("a field exceeds the remaining " + (limit - position) + " bytes");
    }

    /** Decodes a varint of up to 8 bytes from one word, by closing the gaps between its groups of 7 bits. */
    private long readLongVarint() {
        int start = position;
        if (start <= array.length - Long.BYTES) {
            long word = (long) LONGS.get(array, start);
            long endBits = ~word & HIGH_BITS;
            int end = start + (Long.numberOfTrailingZeros(endBits) >>> 3) + 1;
            if (endBits != 0 && end <= limit) {
                position = end;
                word &= endBits ^ (endBits - 1);
                word = (word & 0x007F_007F_007F_007FL) | ((word & 0x7F00_7F00_7F00_7F00L) >>> 1);
                word = (word & 0x0000_3FFF_0000_3FFFL) | ((word & 0x3FFF_0000_3FFF_0000L) >>> 2);
                return (word & 0x0FFF_FFFFL) | ((word >>> Integer.SIZE) << 28);
            }
        }
        return readVarintBytewise();
    }

    private long readVarintBytewise() {
        long value = 0;
        for (int shift = 0, offset = position; shift < Long.SIZE && offset < limit; shift += 7) {
            byte next = array[offset++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                position = offset;
                return value;
            }
        }
        throw new MalformedMessageException("a varint is truncated or longer than 10 bytes");
    }
}
