package io.domicile.server.http;

import static io.domicile.server.http.RequestHead.reportInvalid;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the headers that would change a request's meaning and that the API does not implement. */
final class RequestHeaders {
    private static final Pattern MULTIPART_TYPE =
            Pattern.compile("multipart/(form-data|byteranges)", Pattern.CASE_INSENSITIVE);

    /** {@code uri-host [ ":" port ]} of RFC 9110, section 7.2. */
    private static final Pattern HOST = Pattern.compile("(?:\\[[\\w.:%~-]++]|[\\w.~%!$&'()*+,;=-]*+)(?::[0-9]*+)?");

    private static final Pattern ABSOLUTE_TARGET = Pattern.compile("https?://([^/?]++)", Pattern.CASE_INSENSITIVE);
    private static final String VERSION_ADVICE = "use If-Match or If-None-Match with a version";

    /** The keys are in lower case. */
    private static final Map<AsciiString, String> REFUSALS_BY_NAME = new HashMap<>();

    static {
        addRefusals("a value is read and written whole", "Range", "Content-Range");
        addRefusals(VERSION_ADVICE, "If");
        addRefusals("use the method itself", "X-HTTP-Method", "X-HTTP-Method-Override", "X-Method-Override");
        addRefusals(
                "the node verifies no checksum besides that of TLS",
                "Content-MD5",
                "Content-Digest",
                "Digest",
                "Repr-Digest");
        addRefusals("send the body unencoded", "Content-Transfer-Encoding");
        addRefusals("use Idempotency-Key", "X-Idempotency-Key", "Idempotency_Key", "Idempotency-Token");
        addRefusals("only a response has it", "Domicile-Jurisdiction");
    }

    private RequestHeaders() {}

    /**
     * Checks {@code Host}, and returns the path and query of {@code request}. The authority of a target in absolute form
     * replaces that header (RFC 9112, section 3.2).
     */
    static String resolveTarget(HttpRequest request) {
        String host = getHeader(request.headers(), "Host");
        if (host != null) {
            checkAuthority("header Host", host);
        } else if (!request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
            throw reportInvalid("header Host is missing; HTTP/1.1 requires it");
        }
        if (request.uri().startsWith("/")) {
            return request.uri();
        }
        Matcher target = ABSOLUTE_TARGET.matcher(request.uri());
        if (!target.lookingAt()) {
            return request.uri();
        }
        checkAuthority("the authority of the request target", target.group(1));
        request.headers().set("Host", target.group(1));
        return request.uri().substring(target.end());
    }

    private static void checkAuthority(String description, String authority) {
        if (!HOST.matcher(authority).matches()) {
            throw reportInvalid(description + " must be a host name or address with an optional port");
        }
    }

    /**
     * Records have no modification date, so RFC 9110 has these conditions ignored. A write without a condition on the
     * version is refused instead, because it would be unconditional against the caller's intent.
     */
    static void refuseDateConditions(HttpHeaders headers) {
        for (String name : List.of("If-Modified-Since", "If-Unmodified-Since", "If-Range")) {
            if (headers.contains(name)) {
                throw reportInvalid("header " + name + " is not supported; " + VERSION_ADVICE);
            }
        }
    }

    /** Throws {@code invalid_argument} for the first header that the API cannot honor. */
    static void checkSupport(HttpHeaders headers) {
        for (Iterator<Map.Entry<CharSequence, CharSequence>> iterator = headers.iteratorCharSequence();
                iterator.hasNext(); ) {
            String refusal = REFUSALS_BY_NAME.get(
                    AsciiString.of(iterator.next().getKey()).toLowerCase());
            if (refusal != null) {
                throw reportInvalid(refusal);
            }
        }
        requireAbsentOrEqual(headers, "Content-Encoding", "identity");
        requireAbsentOrEqual(headers, "Transfer-Encoding", "chunked");
        requireAbsentOrEqual(headers, "Expect", "100-continue");
        String contentType = getHeader(headers, "Content-Type");
        if (contentType != null && MULTIPART_TYPE.matcher(contentType).lookingAt()) {
            throw reportInvalid("a multipart Content-Type is not supported; send the bytes themselves as the body");
        }
    }

    /**
     * Throws {@code permission_denied} for a request that a browser sends for a page of another origin, to which it adds
     * the user's certificate. Such a page may only link to the console.
     */
    static void checkOrigin(Endpoint endpoint, HttpHeaders headers) {
        String host = getHeader(headers, "Host");
        String origin = getHeader(headers, "Origin");
        String site = getHeader(headers, "Sec-Fetch-Site");
        boolean isOwnOrigin = origin == null || (host != null && origin.equalsIgnoreCase("https://" + host));
        boolean isOwnSite = site == null || site.equals("same-origin") || site.equals("none");
        boolean opensConsole =
                endpoint == Endpoint.GET_CONSOLE && "document".equals(getHeader(headers, "Sec-Fetch-Dest"));
        if (!isOwnOrigin || !(isOwnSite || opensConsole)) {
            throw new DomicileException(
                    ErrorCode.PERMISSION_DENIED,
                    "header " + (isOwnOrigin ? "Sec-Fetch-Site" : "Origin")
                            + " shows that a page of another origin sent the request");
        }
    }

    /** Returns the only value of a header, or null. A repeated header is {@code invalid_argument}. */
    static @Nullable String getHeader(HttpHeaders headers, String name) {
        if (!headers.contains(name)) {
            return null;
        }
        List<String> values = headers.getAll(name);
        if (values.size() > 1) {
            throw reportInvalid("header " + name + " is repeated");
        }
        return values.getFirst();
    }

    private static void requireAbsentOrEqual(HttpHeaders headers, String name, String supportedValue) {
        String value = getHeader(headers, name);
        if (value != null && !value.equalsIgnoreCase(supportedValue)) {
            throw reportInvalid("a value of " + name + " other than " + supportedValue + " is not supported");
        }
    }

    private static void addRefusals(String reason, String... names) {
        for (String name : names) {
            REFUSALS_BY_NAME.put(
                    new AsciiString(name).toLowerCase(), "header " + name + " is not supported; " + reason);
        }
    }
}
