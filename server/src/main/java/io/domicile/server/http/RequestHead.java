package io.domicile.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.CustomerQuery;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ListSlice;
import io.domicile.client.PlacementOptions;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.IdempotencyKeys;
import io.domicile.protocol.Limits;
import io.domicile.server.json.ScanCursors;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/**
 * The routed and decoded request line and headers. Malformed input is a {@link DomicileException} that quotes none of it.
 *
 * <p>Netty maps each byte of the head to one character. Escapes are decoded the same way, and the resulting bytes are
 * then checked as UTF-8, because a lenient decoder would map distinct keys to the same replacement character.
 */
final class RequestHead {
    private static final Pattern EMPTY_BODY = Pattern.compile("\\s*+(\\{\\s*+}\\s*+)?");
    private static final Pattern PARAMETER_WITHOUT_VALUE = Pattern.compile("(?:^|&)[^&=]++(?:&|$)");
    private static final Pattern LIMIT = Pattern.compile("[0-9]{1,9}");
    private static final Pattern POSITIVE_INTEGER = Pattern.compile("[1-9][0-9]{0,17}");
    private static final Pattern VERSION = Pattern.compile("[0-9]{0,18}");
    private static final int MAX_QUERY_PARAMETERS = 64;

    private final Endpoint endpoint;
    private final String customerId;
    private final String resourceName;
    private final Map<String, List<String>> parameters;
    private RequestOptions options;
    private LongConsumer memoryReserver = _ -> {};
    private volatile List<String> servedCustomerIds = List.of();
    private Map<Integer, DomicileException> deniedCalls = Map.of();
    private final Preconditions preconditions;
    private final OptionalLong expectedEpoch;
    private final boolean serializesFiles;

    private RequestHead(Endpoint endpoint, PathTemplate.Match path, QueryStringDecoder target, HttpHeaders headers) {
        RequestHeaders.checkOrigin(endpoint, headers);
        RequestHeaders.checkSupport(headers);
        this.endpoint = endpoint;
        this.customerId = decodePathComponent("customer id", path.id());
        this.resourceName = decodePathComponent("record key, move id or hold name", path.name());
        this.parameters = target.rawQuery().isEmpty() ? Map.of() : parseParameters(endpoint, target);
        this.options =
                new RequestOptions.Values(parseIdempotencyKey(headers), parseQuorumRead(), 0, parseFlag("keep_home"));
        this.preconditions = Preconditions.parse(endpoint, headers);
        this.expectedEpoch = parseExpectedEpoch();
        this.serializesFiles = endpoint == Endpoint.PUT_RECORD && ClientDefects.serializesFiles(headers);
        if (!endpoint.isRead() && endpoint != Endpoint.ABORT_MOVE) {
            ClientDefects.checkIdempotencyKey(headers);
        }
    }

    /** Parses {@code request}, or throws a {@link RouteException} if no endpoint matches. */
    static RequestHead parse(HttpRequest request) {
        if (request.uri().indexOf('#') >= 0) {
            throw reportInvalid("'#' in a path or query must be encoded as %23");
        }
        QueryStringDecoder target = new QueryStringDecoder(
                RequestHeaders.resolveTarget(request), ISO_8859_1, true, MAX_QUERY_PARAMETERS, true);
        String rawPath = target.rawPath();
        for (Endpoint endpoint : Endpoint.ALL) {
            PathTemplate.Match path = endpoint.acceptsMethod(request.method()) ? endpoint.matchPath(rawPath) : null;
            if (path != null) {
                return new RequestHead(endpoint, path, target, request.headers());
            }
        }
        throw new RouteException(Endpoint.ALL.stream()
                .filter(endpoint -> endpoint.matchPath(rawPath) != null)
                .flatMap(endpoint -> endpoint.listMethodNames().stream())
                .toList());
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    String getCustomerId() {
        return customerId;
    }

    /** Returns the record key, the move id or the name of the console's resource. */
    String getResourceName() {
        return resourceName;
    }

    /** Returns the customers whose contents the response can have. */
    List<String> getServedCustomerIds() {
        return servedCustomerIds;
    }

    void setServedCustomerIds(List<String> customerIds) {
        servedCustomerIds = customerIds;
    }

    /** Returns the errors of the calls of a batch that an {@link UploadWatch} has blanked, by their index. */
    Map<Integer, DomicileException> getDeniedCalls() {
        return deniedCalls;
    }

    void setDeniedCalls(Map<Integer, DomicileException> denialsByIndex) {
        deniedCalls = denialsByIndex;
    }

    void setMaxReadBytes(int byteCount) {
        options = options.withMaxReadBytes(byteCount);
    }

    void setMemoryReserver(LongConsumer reserver) {
        memoryReserver = reserver;
    }

    /** Charges the caller {@code byteCount} bytes until the response exists, or throws {@code overloaded}. */
    void reserveMemory(long byteCount) {
        memoryReserver.accept(byteCount);
    }

    void keepHome() {
        options = options.withKeepHome(true);
    }

    RequestOptions getOptions() {
        return options;
    }

    /** Returns the options of a re-home, a move or an erasure. */
    PlacementOptions getPlacementOptions() {
        return new PlacementOptions.Values(options.idempotencyKey(), expectedEpoch);
    }

    Condition getCondition() {
        return preconditions.convertToCondition();
    }

    Preconditions getPreconditions() {
        return preconditions;
    }

    /** Throws {@code invalid_argument} if {@code body} holds input that the endpoint does not read, or a serialized file. */
    void checkBody(byte[] body) {
        if (serializesFiles) {
            ClientDefects.refuseSerializedFile(body);
        }
        if (body.length > 0
                && !endpoint.hasBody()
                && !EMPTY_BODY.matcher(new String(body, ISO_8859_1)).matches()) {
            throw reportInvalid(endpoint.getLabel() + " takes no request body");
        }
    }

    ScanQuery parseScanQuery() {
        ScanQuery query = ScanQuery.ofPrefix(decodeUtf8("prefix", getParameter("prefix")))
                .withReverse(parseFlag("reverse"))
                .withKeysOnly(parseFlag("keys_only"));
        query = query.withLimit(parseLimit(query.limit(), Limits.MAX_SCAN_RECORDS));
        String cursor = getParameter("cursor");
        return cursor.isEmpty() ? query : ScanCursors.applyCursor(query, cursor);
    }

    CustomerQuery parseCustomerQuery() {
        String slice = getParameter("slice");
        return new CustomerQuery(
                parseLimit(CustomerQuery.DEFAULT.limit(), Limits.MAX_HTTP_LISTED_CUSTOMERS),
                slice.isEmpty() ? ListSlice.ALL : ListSlice.parse(slice),
                parseFlag("quarantined"),
                getParameter("cursor"));
    }

    String requireFeedCursor() {
        if (getParameter("cursor").isEmpty()) {
            throw reportInvalid("query parameter cursor is required; POST /v1/feeds returns the first one");
        }
        return getParameter("cursor");
    }

    /** An empty value is refused, so that an unset variable cannot make a record permanent. */
    Optional<Duration> parseTimeToLive() {
        if (!parameters.containsKey("ttl_seconds")) {
            return Optional.empty();
        } else if (!POSITIVE_INTEGER.matcher(getParameter("ttl_seconds")).matches()) {
            throw reportInvalid("ttl_seconds must be a positive integer of at most 18 digits");
        }
        return Optional.of(Duration.ofSeconds(Long.parseLong(getParameter("ttl_seconds"))));
    }

    long parseAfterVersion() {
        String text = getParameter("after_version");
        if (!VERSION.matcher(text).matches()) {
            throw reportInvalid("after_version must be a non-negative integer of at most 18 digits");
        }
        return text.isEmpty() ? 0 : Long.parseLong(text);
    }

    private int parseLimit(int defaultLimit, int maxLimit) {
        String text = getParameter("limit");
        if (text.isEmpty()) {
            return defaultLimit;
        }
        int limit = LIMIT.matcher(text).matches() ? Integer.parseInt(text) : 0;
        if (limit < 1 || limit > maxLimit) {
            throw reportInvalid("limit must be an integer from 1 to " + maxLimit);
        }
        return limit;
    }

    /** An empty parameter is the same as an absent one. */
    private String getParameter(String name) {
        return parameters.getOrDefault(name, List.of("")).getFirst();
    }

    boolean parseFlag(String name) {
        return switch (getParameter(name)) {
            case "true", "1" -> true;
            case "false", "0", "" -> false;
            default -> throw reportInvalid(name + " must be true or false");
        };
    }

    /** An empty value is refused, so that an unset variable cannot turn the condition off. */
    private OptionalLong parseExpectedEpoch() {
        if (!parameters.containsKey("expected_epoch")) {
            return OptionalLong.empty();
        }
        String epoch = getParameter("expected_epoch");
        if (!POSITIVE_INTEGER.matcher(epoch).matches()) {
            throw reportInvalid("expected_epoch must be a positive integer of at most 18 digits");
        }
        return OptionalLong.of(Long.parseLong(epoch));
    }

    private boolean parseQuorumRead() {
        return switch (getParameter("consistency")) {
            case "quorum" -> true;
            case "lease", "" -> false;
            default -> throw reportInvalid("consistency must be lease or quorum");
        };
    }

    private static Map<String, List<String>> parseParameters(Endpoint endpoint, QueryStringDecoder target) {
        Map<String, List<String>> parameters;
        try {
            parameters = target.parameters();
        } catch (IllegalArgumentException quotesContents) {
            throw reportInvalid("the query has a malformed percent escape");
        }
        parameters.forEach((name, values) -> {
            if (!endpoint.listQueryParameters().contains(name)) {
                throw reportInvalid("the query has an unknown parameter; this endpoint accepts "
                        + endpoint.listQueryParameters() + ", and '?' in a key must be encoded as %3F");
            }
            if (values.size() > 1) {
                throw reportInvalid("query parameter " + name + " is repeated");
            }
        });
        // Netty gives it the empty value, so a flag such as keys_only would count as absent.
        if (PARAMETER_WITHOUT_VALUE.matcher(target.rawQuery()).find()) {
            throw reportInvalid("each query parameter needs '=' and a value, as in reverse=true");
        }
        return parameters;
    }

    private static Contents parseIdempotencyKey(HttpHeaders headers) {
        String key = RequestHeaders.getHeader(headers, "Idempotency-Key");
        if (key == null) {
            return Contents.EMPTY;
        }
        if (key.isEmpty() || key.equals("\"\"")) {
            throw reportInvalid("Idempotency-Key is empty");
        }
        ByteString spelling = ByteString.copyFrom(key, ISO_8859_1);
        ClientDefects.checkQuotes("Idempotency-Key", spelling);
        // The spelling is kept, since each may have a stored result. Quotes and escapes do not count toward the limit.
        ByteString bare =
                spelling.size() > Limits.MAX_IDEMPOTENCY_KEY_BYTES ? IdempotencyKeys.findOtherSpelling(spelling) : null;
        return Contents.wrap(bare != null && bare.size() < spelling.size() ? bare : spelling);
    }

    private static String decodePathComponent(String name, String encoded) {
        try {
            // '+' means a space only in a query.
            return decodeUtf8(name, QueryStringDecoder.decodeComponent(encoded.replace("+", "%2B"), ISO_8859_1));
        } catch (IllegalArgumentException quotesContents) {
            throw reportInvalid("the " + name + " has a malformed percent escape");
        }
    }

    private static String decodeUtf8(String name, String latin1) {
        ByteString bytes = ByteString.copyFrom(latin1, ISO_8859_1);
        if (!bytes.isValidUtf8()) {
            throw reportInvalid("the " + name + " is not valid UTF-8");
        }
        return bytes.toStringUtf8();
    }

    static DomicileException reportInvalid(String detail) {
        return new DomicileException(ErrorCode.INVALID_ARGUMENT, detail);
    }
}
