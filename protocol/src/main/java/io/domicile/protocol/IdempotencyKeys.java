package io.domicile.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * The two spellings of an idempotency key: bare, as in {@code pay-1}, and as a structured-field string (RFC 9651), as in
 * {@code "pay-1"}. A result is stored under the spelling of its request, so a lookup tries both.
 */
public final class IdempotencyKeys {
    private static final byte QUOTE = '"';
    private static final byte ESCAPE = '\\';

    private IdempotencyKeys() {}

    /** Returns the other spelling of {@code key}, or null if it has none. The relation is symmetric. */
    public static @Nullable ByteString findOtherSpelling(ByteString key) {
        byte[] spelling = new byte[computeMaxSpellingBytes(key.size())];
        int length = writeOtherSpelling(key.toByteArray(), 0, key.size(), spelling, 0);
        return length < 0 ? null : ByteString.copyFrom(spelling, 0, length);
    }

    /** Returns the shorter spelling of {@code key}. */
    public static ByteString getBareKey(ByteString key) {
        ByteString otherSpelling = findOtherSpelling(key);
        return otherSpelling != null && otherSpelling.size() < key.size() ? otherSpelling : key;
    }

    /**
     * Returns the marker of one customer in a transaction of two parts. {@code fingerprint} is that of the order in which the customer is
     * first. It is a keyed hash, so the marker reveals nothing of {@code key}.
     */
    public static ByteString computePairMarker(ByteString key, ByteString fingerprint) {
        try {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            byte[] hash = sha256.digest(fingerprint.concat(getBareKey(key)).toByteArray());
            return ByteString.copyFrom(hash, 0, Limits.KEY_DIGEST_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** Returns whether the ISO-8859-1 bytes of {@code key}, which HTTP libraries send in a header, are the UTF-8 of another key. */
    public static boolean isAmbiguous(String key) {
        if (key.chars().allMatch(character -> character < 0x80)) {
            return false;
        }
        ByteString headerBytes = ByteString.copyFrom(key, ISO_8859_1);
        return headerBytes.toString(ISO_8859_1).equals(key) && headerBytes.isValidUtf8();
    }

    public static String describeAmbiguity(String name) {
        return "the ISO-8859-1 bytes of " + name
                + ", which HTTP libraries send in a header, are the UTF-8 of another key; use an ASCII key";
    }

    /** Returns the space that {@link #writeOtherSpelling} may overwrite for a key of {@code keyBytes}. */
    public static int computeMaxSpellingBytes(int keyBytes) {
        return 2 * keyBytes + 2;
    }

    /** Writes the other spelling of the key in a range of {@code source}, and returns its length or -1. */
    public static int writeOtherSpelling(byte[] source, int fromOffset, int toOffset, byte[] target, int targetOffset) {
        int length = writeUnquoted(source, fromOffset, toOffset, target, targetOffset);
        if (length < 0) {
            return fromOffset == toOffset ? -1 : writeQuoted(source, fromOffset, toOffset, target, targetOffset);
        }
        // A key that is itself a structured-field string cannot be written bare.
        int endOffset = targetOffset + length;
        return length == 0 || writeUnquoted(target, targetOffset, endOffset, target, endOffset) >= 0 ? -1 : length;
    }

    /** Returns the value of {@code key} as a structured-field string, or null if it is not one. */
    public static @Nullable ByteString unquoteKey(ByteString key) {
        byte[] bare = new byte[key.size()];
        int length = writeUnquoted(key.toByteArray(), 0, key.size(), bare, 0);
        return length < 0 ? null : ByteString.copyFrom(bare, 0, length);
    }

    private static int writeUnquoted(byte[] source, int fromOffset, int toOffset, byte[] target, int targetOffset) {
        int lastIndex = toOffset - 1;
        if (lastIndex <= fromOffset || source[fromOffset] != QUOTE || source[lastIndex] != QUOTE) {
            return -1;
        }
        int offset = targetOffset;
        boolean isEscaped = false;
        for (int index = fromOffset + 1; index < lastIndex; index++) {
            byte next = source[index];
            if (!isEscaped && next == ESCAPE) {
                isEscaped = true;
            } else if (isPrintable(next) && isEscaped == needsEscape(next)) {
                isEscaped = false;
                target[offset++] = next;
            } else {
                return -1;
            }
        }
        return isEscaped ? -1 : offset - targetOffset;
    }

    private static int writeQuoted(byte[] source, int fromOffset, int toOffset, byte[] target, int targetOffset) {
        int offset = targetOffset;
        target[offset++] = QUOTE;
        for (int index = fromOffset; index < toOffset; index++) {
            byte next = source[index];
            if (!isPrintable(next)) {
                return -1;
            }
            if (needsEscape(next)) {
                target[offset++] = ESCAPE;
            }
            target[offset++] = next;
        }
        target[offset++] = QUOTE;
        return offset - targetOffset;
    }

    private static boolean isPrintable(byte character) {
        return character >= ' ' && character <= '~';
    }

    private static boolean needsEscape(byte character) {
        return character == QUOTE || character == ESCAPE;
    }
}
