package io.domicile.server.http;

import static io.domicile.server.http.RequestHead.reportInvalid;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.domicile.protocol.IdempotencyKeys;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.regex.Pattern;

/** Refuses the requests that a known HTTP library has corrupted without telling its caller. */
final class ClientDefects {
    private static final String JDK_USER_AGENT = "Java-http-client/";

    /** A JSON string that holds an absolute Unix, drive or UNC path. */
    private static final Pattern SERIALIZED_FILE =
            Pattern.compile("\"(?:/|(?:[A-Za-z]:)?\\\\\\\\).*\"", Pattern.DOTALL);

    private static final String KEY_HEADER = "Idempotency-Key";
    private static final String KEY_LINE_PREFIX = "idempotency-key:";

    private ClientDefects() {}

    /** Returns whether {@code headers} are those of OpenAPI Generator's {@code native} Java library for a binary body. */
    static boolean serializesFiles(HttpHeaders headers) {
        return headers.get("User-Agent", "").startsWith(JDK_USER_AGENT)
                && headers.contains("Accept", "application/json, application/problem+json", false)
                && headers.contains("Content-Type", "application/octet-stream", false);
    }

    /** Throws {@code invalid_argument} if {@code body} is Jackson's serialization of a {@code File}. */
    static void refuseSerializedFile(byte[] body) {
        if (SERIALIZED_FILE.matcher(new String(body, ISO_8859_1)).matches()) {
            throw reportInvalid(
                    "the body is a file's path, which OpenAPI Generator's native Java library sends instead of"
                            + " the contents; generate with --library apache-httpclient, or send Accept: */* to store a path");
        }
    }

    /**
     * Returns whether the line from {@code lineIndex} to {@code lineFeedIndex} is an Idempotency-Key whose value has
     * whitespace at either end, besides the one space after the colon.
     */
    static boolean isPaddedKeyLine(ByteBuf head, int lineIndex, int lineFeedIndex) {
        int valueIndex = lineIndex + KEY_LINE_PREFIX.length() + 1;
        if (lineFeedIndex <= valueIndex) {
            return false;
        }
        for (int offset = 0; offset < KEY_LINE_PREFIX.length(); offset++) {
            if (AsciiString.toLowerCase((char) head.getByte(lineIndex + offset)) != KEY_LINE_PREFIX.charAt(offset)) {
                return false;
            }
        }
        int endIndex = head.getByte(lineFeedIndex - 1) == '\r' ? lineFeedIndex - 1 : lineFeedIndex;
        return endIndex > valueIndex
                && (isWhitespace(head.getByte(valueIndex)) || isWhitespace(head.getByte(endIndex - 1)));
    }

    /** Replaces a key that the decoder has trimmed by one that {@link #checkIdempotencyKey} refuses for its space. */
    static void markPaddedKey(HttpHeaders headers) {
        headers.set(KEY_HEADER, "padded key");
    }

    static boolean isWhitespace(byte character) {
        return character == ' ' || character == '\t';
    }

    /** Throws {@code invalid_argument} if the key may have lost characters, or is another key in a body. */
    static void checkIdempotencyKey(HttpHeaders headers) {
        String key = headers.get(KEY_HEADER, "");
        ByteString keyBytes = ByteString.copyFrom(key, ISO_8859_1);
        if (!keyBytes.isValidUtf8()) {
            throw reportInvalid("Idempotency-Key is not valid UTF-8; HTTP libraries send non-ASCII characters as"
                    + " ISO-8859-1, so use an ASCII key");
        }
        refuseReplacements(KEY_HEADER, key);
        refuseAmbiguousKey(KEY_HEADER, keyBytes.toStringUtf8());
    }

    /** Throws {@code invalid_argument} unless a header can repeat {@code key}, that of a call in a batch. */
    static void checkBatchKey(String key) {
        refuseReplacements("idempotency_key", key);
        if (key.chars().anyMatch(Character::isISOControl)) {
            throw reportInvalid("idempotency_key contains a control character, which an Idempotency-Key cannot repeat");
        }
        refuseAmbiguousKey("idempotency_key", key);
        checkQuotes("idempotency_key", ByteString.copyFromUtf8(key));
    }

    static void checkQuotes(String name, ByteString key) {
        if (key.byteAt(0) == '"' && IdempotencyKeys.unquoteKey(key) == null) {
            throw reportInvalid("an " + name + " that starts with a quote must be one structured-field string"
                    + " (RFC 9651) without parameters");
        }
    }

    private static void refuseAmbiguousKey(String name, String key) {
        if (IdempotencyKeys.isAmbiguous(key)) {
            throw reportInvalid(IdempotencyKeys.describeAmbiguity(name));
        }
    }

    private static void refuseReplacements(String name, String key) {
        if (key.contains(" ")) {
            throw reportInvalid(name + " contains a space, which Jetty sends for a non-ASCII character;"
                    + " use an ASCII key without spaces");
        }
        if (key.contains("?")) {
            throw reportInvalid(name + " contains '?', which HTTP libraries send for a non-ASCII character;"
                    + " use an ASCII key without '?'");
        }
    }
}
