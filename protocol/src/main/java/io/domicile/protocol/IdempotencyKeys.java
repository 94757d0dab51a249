package io.domicile.protocol;

import com.google.protobuf.ByteString;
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
        ByteString bare = unquoteKey(key);
        if (bare == null) {
            return key.isEmpty() ? null : quoteKey(key);
        }
        // A key that is itself a structured-field string cannot be written bare.
        return bare.isEmpty() || unquoteKey(bare) != null ? null : bare;
    }

    /** Returns the value of {@code key} as a structured-field string, or null if it is not one. */
    public static @Nullable ByteString unquoteKey(ByteString key) {
        int lastIndex = key.size() - 1;
        if (lastIndex < 1 || key.byteAt(0) != QUOTE || key.byteAt(lastIndex) != QUOTE) {
            return null;
        }
        byte[] bare = new byte[lastIndex];
        int length = 0;
        boolean isEscaped = false;
        for (int index = 1; index < lastIndex; index++) {
            byte next = key.byteAt(index);
            if (!isEscaped && next == ESCAPE) {
                isEscaped = true;
            } else if (isPrintable(next) && isEscaped == needsEscape(next)) {
                isEscaped = false;
                bare[length++] = next;
            } else {
                return null;
            }
        }
        return isEscaped ? null : ByteString.copyFrom(bare, 0, length);
    }

    private static @Nullable ByteString quoteKey(ByteString key) {
        byte[] quoted = new byte[2 * key.size() + 2];
        int length = 0;
        quoted[length++] = QUOTE;
        for (int index = 0; index < key.size(); index++) {
            byte next = key.byteAt(index);
            if (!isPrintable(next)) {
                return null;
            }
            if (needsEscape(next)) {
                quoted[length++] = ESCAPE;
            }
            quoted[length++] = next;
        }
        quoted[length++] = QUOTE;
        return ByteString.copyFrom(quoted, 0, length);
    }

    private static boolean isPrintable(byte character) {
        return character >= ' ' && character <= '~';
    }

    private static boolean needsEscape(byte character) {
        return character == QUOTE || character == ESCAPE;
    }
}
