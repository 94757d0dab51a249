package io.domicile.server.http;

import static io.domicile.server.http.RequestHead.reportInvalid;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.regex.Pattern;

/** Refuses the requests that a known HTTP library has corrupted without telling its caller. */
final class ClientDefects {
    private static final String JDK_USER_AGENT = "Java-http-client/";

    /** A JSON string that holds an absolute Unix, drive or UNC path. */
    private static final Pattern SERIALIZED_FILE =
            Pattern.compile("\"(?:/|(?:[A-Za-z]:)?\\\\\\\\).*\"", Pattern.DOTALL);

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

    /** Throws {@code invalid_argument} if the key may have lost characters. */
    static void checkIdempotencyKey(HttpHeaders headers) {
        String key = headers.get("Idempotency-Key", "");
        if (key.contains(" ") && headers.get("User-Agent", "").startsWith("Jetty/")) {
            throw reportInvalid("Idempotency-Key contains a space, which Jetty sends for a non-ASCII character;"
                    + " use an ASCII key without spaces");
        }
        if (key.contains("?")) {
            throw reportInvalid("Idempotency-Key contains '?', which HTTP libraries send for a non-ASCII character;"
                    + " use an ASCII key without '?'");
        }
    }
}
