package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.metrics.Logging;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds HTTP responses, and maps errors to statuses and problem documents. */
final class Responses {
    private static final Logger LOG = LoggerFactory.getLogger(Responses.class);

    /** The node chooses every name and value, so they need no validation. */
    private static final HttpHeadersFactory HEADERS_FACTORY =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    // An AsciiString caches its hash, and is encoded by one copy.
    private static final AsciiString CONTENT_TYPE = AsciiString.cached("Content-Type");
    private static final AsciiString CONTENT_LENGTH = AsciiString.cached("Content-Length");
    private static final AsciiString CACHE_CONTROL = AsciiString.cached("Cache-Control");
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("X-Content-Type-Options");
    private static final AsciiString DATE = AsciiString.cached("Date");

    private record FormattedDate(long epochSecond, AsciiString text) {}

    private static volatile FormattedDate cachedDate = new FormattedDate(-1, AsciiString.EMPTY_STRING);

    private Responses() {}

    static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, ByteBuffer body) {
        FullHttpResponse response = createWithCommonHeaders(status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(CONTENT_TYPE, contentType)
                .setInt(CONTENT_LENGTH, response.content().readableBytes())
                .set(CONTENT_TYPE_OPTIONS, "nosniff");
        return response;
    }

    static FullHttpResponse createEmptyResponse(HttpResponseStatus status) {
        return createWithCommonHeaders(status, Unpooled.EMPTY_BUFFER);
    }

    private static FullHttpResponse createWithCommonHeaders(HttpResponseStatus status, ByteBuf body) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, status, body, HEADERS_FACTORY.newHeaders(), EmptyHttpHeaders.INSTANCE);
        response.headers().set(DATE, getCurrentDate()).set(CACHE_CONTROL, "no-store");
        return response;
    }

    private static AsciiString getCurrentDate() {
        Instant now = Instant.now();
        FormattedDate date = cachedDate;
        if (date.epochSecond() != now.getEpochSecond()) {
            date = new FormattedDate(now.getEpochSecond(), new AsciiString(DateFormatter.format(Date.from(now))));
            cachedDate = date;
        }
        return date.text();
    }

    static FullHttpResponse createJsonResponse(HttpResponseStatus status, Object body) {
        return createResponse(status, "application/json", ByteBuffer.wrap(StrictJson.encode(body)));
    }

    static FullHttpResponse createErrorResponse(Throwable error) {
        return switch (error) {
            case CompletionException wrapper when wrapper.getCause() != null -> createErrorResponse(wrapper.getCause());

            case InvalidJsonException invalid ->
                createErrorResponse(new DomicileException(
                        invalid.isTooLarge() ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_ARGUMENT,
                        "request body: " + invalid.getMessage()));
            case EpochRequiredException refusal ->
                createProblem(
                        HttpResponseStatus.PRECONDITION_REQUIRED,
                        new ProblemJson(
                                "epoch_required",
                                String.valueOf(refusal.getMessage()),
                                false,
                                null,
                                null,
                                refusal.getCurrentEpoch()));
            case RouteException route -> createRouteProblem(route.getAllowedMethods());
            default -> {
                DomicileException failure = convertToFailure(error);
                yield createProblem(getStatus(failure.getCode()), ProblemJson.of(failure));
            }
        };
    }

    /** Returns the error of a call of the client. Any other exception is logged, and becomes {@code outcome_unknown}. */
    static DomicileException convertToFailure(Throwable error) {
        return switch (error) {
            case CompletionException wrapper when wrapper.getCause() != null -> convertToFailure(wrapper.getCause());
            case DomicileException failure -> failure;
            default -> {
                LOG.error("An HTTP request failed unexpectedly: {}", Logging.describeWithoutContents(error));
                yield new DomicileException(ErrorCode.OUTCOME_UNKNOWN, "internal error; see the node's log");
            }
        };
    }

    static HttpResponseStatus getStatus(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT -> HttpResponseStatus.BAD_REQUEST;
            case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
            case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case RECORD_NOT_FOUND, CUSTOMER_NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case CUSTOMER_EXISTS, MOVE_IN_PROGRESS, HOLD_ACTIVE -> HttpResponseStatus.CONFLICT;
            case CONDITION_FAILED, FEED_GAP -> HttpResponseStatus.PRECONDITION_FAILED;
            case RECORDS_DAMAGED -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
            case IDEMPOTENCY_MISMATCH, WRITE_UNDONE -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
            case WRONG_JURISDICTION -> HttpResponseStatus.MISDIRECTED_REQUEST;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case MOVING, UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
        };
    }

    private static FullHttpResponse createRouteProblem(String allowedMethods) {
        if (allowedMethods.isEmpty()) {
            String detail = "the path is unknown; paths start with /v1/customers/{id}";
            return createProblem(
                    HttpResponseStatus.NOT_FOUND, new ProblemJson("path_not_found", detail, false, null, null, null));
        }
        FullHttpResponse response = createProblem(
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                new ProblemJson("method_not_allowed", "the path accepts " + allowedMethods, false, null, null, null));
        response.headers().set("Allow", allowedMethods);
        return response;
    }

    private static FullHttpResponse createProblem(HttpResponseStatus status, ProblemJson problem) {
        return createResponse(status, "application/problem+json", ByteBuffer.wrap(StrictJson.encode(problem)));
    }
}
