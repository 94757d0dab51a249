package io.domicile.client;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An immutable value, record key or idempotency key. {@link #toString} prints only the length, so it is safe to log. */
public final class Contents {
    public static final Contents EMPTY = new Contents(ByteString.EMPTY);

    private final ByteString bytes;

    private Contents(ByteString bytes) {
        this.bytes = bytes;
    }

    public static Contents copyOf(byte[] bytes) {
        return new Contents(ByteString.copyFrom(bytes));
    }

    /** Encodes {@code text}. It throws {@code invalid_argument} if the text has an unpaired surrogate. */
    public static Contents ofUtf8(String text) {
        return new Contents(encodeUtf8(text));
    }

    /**
     * Shares {@code bytes} without a copy. Like {@link #toByteString}, it needs artifact {@code domicile-client-core},
     * because {@code domicile-client} relocates protobuf.
     */
    public static Contents wrap(ByteString bytes) {
        return new Contents(bytes);
    }

    public int size() {
        return bytes.size();
    }

    public byte[] toByteArray() {
        return bytes.toByteArray();
    }

    public ByteString toByteString() {
        return bytes;
    }

    public ByteBuffer asReadOnlyByteBuffer() {
        return bytes.asReadOnlyByteBuffer();
    }

    public String decodeUtf8() {
        return bytes.toStringUtf8();
    }

    /**
     * Parses the decimal text that {@link Operation#add} stores.
     *
     * @throws NumberFormatException if the bytes are not a signed 64-bit integer
     */
    public long parseLong() {
        try {
            return Long.parseLong(decodeUtf8());
        } catch (NumberFormatException quotesContents) {
            throw new NumberFormatException("the value of " + size() + " bytes is not a signed 64-bit integer");
        }
    }

    static ByteString encodeUtf8(String text) {
        requireWellFormed(text);
        return ByteString.copyFromUtf8(text);
    }

    /** The JDK encodes an unpaired surrogate as '?', which would make distinct keys collide. */
    static void requireWellFormed(String text) {
        for (int index = 0; index < text.length(); ) {
            boolean isSurrogate = Character.isSurrogate(text.charAt(index));
            if (isSurrogate && Character.isBmpCodePoint(text.codePointAt(index))) {
                throw new DomicileException(
                        ErrorCode.INVALID_ARGUMENT, "the text has an unpaired surrogate at index " + index);
            }
            index += isSurrogate ? 2 : 1;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Contents contents && bytes.equals(contents.bytes);
    }

    @Override
    public int hashCode() {
        return bytes.hashCode();
    }

    @Override
    public String toString() {
        return "<" + size() + " bytes>";
    }
}
