package io.domicile.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;

/**
 * A reusable buffer that encodes fields. Like proto3, a method omits a zero or empty value unless its name has {@code
 * Optional}. Fields that are written in the order of their numbers give exactly the bytes of protobuf-java.
 */
public final class ProtoWriter {
    /** {@link #clear} drops a larger array unchanged, so the bytes of a longer {@link #getSlice} stay valid. */
    public static final int MAX_RETAINED_BYTES = 1 << 20;

    private static final int INITIAL_CAPACITY_BYTES = 256;

    private static final int MAX_ONE_BYTE_FIELD_NUMBER = 15;
    private static final int MAX_PADDED_LENGTH = (1 << 28) - 1;

    /** A tag and a varint. */
    private static final int MAX_SCALAR_BYTES = 15;

    private final Slice slice = new Slice();
    private byte[] array;
    private int length;

    public ProtoWriter() {
        this(INITIAL_CAPACITY_BYTES);
    }

    public ProtoWriter(int capacityBytes) {
        array = new byte[capacityBytes];
    }

    /** Returns the number of bytes that {@link #writeVarint} writes. */
    public static int computeVarintBytes(int fieldNumber, long value) {
        return value == 0 ? 0 : CodedOutputStream.computeUInt64Size(fieldNumber, value);
    }

    /** Returns the number of bytes that {@link #writeBytes} writes. */
    public static int computeFieldBytes(int fieldNumber, Slice value) {
        return computeVarintBytes(fieldNumber, value.getLength()) + value.getLength();
    }

    public int getLength() {
        return length;
    }

    /** Returns a view of the written bytes, which is valid until the next call. */
    public Slice getSlice() {
        return slice.wrap(array, 0, length);
    }

    /** Zeroes the written bytes, or drops a large array. The owner calls it after each use, so that no contents stay behind. */
    public void clear() {
        if (array.length > MAX_RETAINED_BYTES) {
            array = new byte[INITIAL_CAPACITY_BYTES];
            length = 0;
            slice.clear();
        } else if (length > 0) {
            truncate(0);
        }
    }

    /** Zeroes and removes the bytes after the first {@code newLength}. */
    public void truncate(int newLength) {
        Arrays.fill(array, newLength, length, (byte) 0);
        length = newLength;
    }

    /** Removes the first {@code byteCount} bytes, and moves the others to the start. */
    public void removePrefix(int byteCount) {
        if (byteCount > 0) {
            System.arraycopy(array, byteCount, array, 0, length - byteCount);
            truncate(length - byteCount);
        }
    }

    /** Writes a {@code uint64}, or a {@code uint32} or an enum that is not negative. */
    public void writeVarint(int fieldNumber, long value) {
        if (value != 0) {
            writeOptionalVarint(fieldNumber, value);
        }
    }

    public void writeOptionalVarint(int fieldNumber, long value) {
        ensureCapacity(MAX_SCALAR_BYTES);
        length = putVarint(putTag(fieldNumber, ProtoReader.VARINT), value);
    }

    public void writeBool(int fieldNumber, boolean value) {
        writeVarint(fieldNumber, value ? 1 : 0);
    }

    public void writeFixed64(int fieldNumber, long value) {
        if (value != 0) {
            ensureCapacity(MAX_SCALAR_BYTES);
            int offset = putTag(fieldNumber, ProtoReader.FIXED64);
            ProtoReader.LONGS.set(array, offset, value);
            length = offset + Long.BYTES;
        }
    }

    public void writeBytes(int fieldNumber, Slice value) {
        if (!value.isEmpty()) {
            writeOptionalBytes(fieldNumber, value);
        }
    }

    public void writeBytes(int fieldNumber, ByteString value) {
        if (!value.isEmpty()) {
            writeLengthPrefix(fieldNumber, value.size());
            writeRawBytes(value);
        }
    }

    /** Also writes an encoded message, or an element of a repeated field. */
    public void writeOptionalBytes(int fieldNumber, Slice value) {
        writeLengthPrefix(fieldNumber, value.getLength());
        writeRawBytes(value);
    }

    /** Writes the tag and the length of a field whose {@code byteCount} bytes the caller writes next. */
    public void writeLengthPrefix(int fieldNumber, int byteCount) {
        ensureCapacity(MAX_SCALAR_BYTES);
        length = putVarint(putTag(fieldNumber, ProtoReader.LENGTH_DELIMITED), byteCount);
    }

    public void writeRawBytes(Slice bytes) {
        int offset = reserveBytes(bytes.getLength());
        bytes.copyTo(array, offset);
    }

    public void writeRawBytes(ByteString bytes) {
        int offset = reserveBytes(bytes.size());
        bytes.copyTo(array, offset);
    }

    public void writeMessage(int fieldNumber, MessageLite message) {
        writeLengthPrefix(fieldNumber, message.getSerializedSize());
        writeFields(message);
    }

    /** Writes the fields of {@code message} without a tag or a length. */
    public void writeFields(MessageLite message) {
        int byteCount = message.getSerializedSize();
        int offset = reserveBytes(byteCount);
        try {
            message.writeTo(CodedOutputStream.newInstance(array, offset, byteCount));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Appends {@code byteCount} zeros for the caller to fill, and returns their offset in the array of {@link #getSlice}. */
    public int reserveBytes(int byteCount) {
        ensureCapacity(byteCount);
        length += byteCount;
        return length - byteCount;
    }

    /**
     * Starts a nested message of unknown length, and returns the argument of {@link #endMessage}. That method moves a
     * message of more than 127 bytes, which {@link #writeLengthPrefix} avoids.
     */
    public int beginMessage(int fieldNumber) {
        writeLengthPrefix(fieldNumber, 0);
        return length;
    }

    /**
     * Like {@link #beginMessage}, for a message that is too large to move. Its length always takes four bytes, which every
     * decoder accepts, so the result differs from the encoding of protobuf-java.
     */
    public int beginPaddedMessage(int fieldNumber) {
        writeLengthPrefix(fieldNumber, MAX_PADDED_LENGTH);
        return length;
    }

    public void endPaddedMessage(int messageOffset) {
        int byteCount = Objects.checkIndex(length - messageOffset, MAX_PADDED_LENGTH + 1);
        array[messageOffset - 4] = (byte) (byteCount | 0x80);
        array[messageOffset - 3] = (byte) ((byteCount >>> 7) | 0x80);
        array[messageOffset - 2] = (byte) ((byteCount >>> 14) | 0x80);
        array[messageOffset - 1] = (byte) (byteCount >>> 21);
    }

    public void endMessage(int messageOffset) {
        endMessage(messageOffset, 0);
    }

    /** Ends a message whose last {@code remainingBytes} the caller writes next, so that those are not moved. */
    public void endMessage(int messageOffset, int remainingBytes) {
        int byteCount = length - messageOffset;
        int shift = CodedOutputStream.computeUInt32SizeNoTag(byteCount + remainingBytes) - 1;
        if (shift > 0) {
            reserveBytes(shift);
            System.arraycopy(array, messageOffset, array, messageOffset + shift, byteCount);
        }
        putVarint(messageOffset - 1, byteCount + remainingBytes);
    }

    private int putTag(int fieldNumber, int wireType) {
        if (fieldNumber <= MAX_ONE_BYTE_FIELD_NUMBER) {
            array[length] = (byte) ((fieldNumber << 3) | wireType);
            return length + 1;
        }
        return putVarint(length, ((long) fieldNumber << 3) | wireType);
    }

    /** Returns the offset after the varint. */
    private int putVarint(int offset, long value) {
        for (; (value & ~0x7FL) != 0; value >>>= 7) {
            array[offset++] = (byte) (value | 0x80);
        }
        array[offset] = (byte) value;
        return offset + 1;
    }

    private void ensureCapacity(int byteCount) {
        if (byteCount > array.length - length) {
            growArray(byteCount);
        }
    }

    private void growArray(int byteCount) {
        array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount + INITIAL_CAPACITY_BYTES), 2 * length));
        slice.wrap(array, 0, slice.getLength());
    }
}
