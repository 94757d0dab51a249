package io.domicile.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import io.domicile.protocol.Limits;
import io.domicile.protocol.Permission;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The routes of the HTTP API. See {@link PathTemplate} for the syntax of their paths. */
@SuppressWarnings("ImmutableEnumChecker") // A PathTemplate holds one string.
enum Endpoint {
    LIST_CUSTOMERS(GET, "/v1/customers"),
    CREATE_CUSTOMER(PUT, Paths.CUSTOMER),
    GET_CUSTOMER(GET, Paths.CUSTOMER),
    ERASE_CUSTOMER(DELETE, Paths.CUSTOMER),
    PUT_RECORD(PUT, Paths.RECORD),
    GET_RECORD(GET, Paths.RECORD),
    DELETE_RECORD(DELETE, Paths.RECORD),
    SCAN(GET, Paths.CUSTOMER + "/records"),
    TRANSACT(POST, Paths.CUSTOMER + "/transactions"),
    TRANSACT_ACROSS(POST, "/v1/transactions"),
    RUN_BATCH(POST, "/v1/batch"),
    REHOME(POST, Paths.CUSTOMER + "/rehome"),
    START_MOVE(POST, Paths.CUSTOMER + "/moves"),
    GET_MOVE(GET, Paths.MOVE),
    ABORT_MOVE(POST, Paths.MOVE + "/abort"),
    RELEASE_CUSTOMER(POST, Paths.CUSTOMER + "/release"),
    ERASE_DUPLICATE(DELETE, Paths.CUSTOMER + "/duplicate"),
    PURGE_CUSTOMER(POST, Paths.CUSTOMER + "/purge"),
    LIST_HOLDS(GET, Paths.CUSTOMER + "/holds"),
    PUT_HOLD(PUT, Paths.HOLD),
    REMOVE_HOLD(DELETE, Paths.HOLD),
    OPEN_FEED(POST, "/v1/feeds"),
    READ_CHANGES(GET, "/v1/changes"),
    READ_CUSTOMER_CHANGES(GET, Paths.CUSTOMER + "/changes"),
    GET_STATUS(GET, "/v1/status"),
    ADMINISTER(POST, "/v1/admin"),
    GET_HEALTH(GET, "/healthz"),
    GET_READINESS(GET, "/readyz"),
    GET_METRICS(GET, "/metrics"),
    GET_CONSOLE(GET, "/console/{name...}");

    /** Leaves room for the largest transaction in base64, which takes a third more than its decoded size. */
    static final int MAX_TRANSACTION_BODY_BYTES = 2 * Limits.MAX_TRANSACTION_BYTES;

    static final int MAX_SMALL_BODY_BYTES = 4 << 10;

    static final List<Endpoint> ALL = List.of(values());

    private final String methodName;
    private final PathTemplate path;
    private final String label = name().toLowerCase(Locale.ROOT);

    private static final class Paths {
        static final String CUSTOMER = "/v1/customers/{id}";
        static final String RECORD = CUSTOMER + "/records/{name...}";
        static final String HOLD = CUSTOMER + "/holds/{name}";
        static final String MOVE = CUSTOMER + "/moves/{name}";
    }

    Endpoint(HttpMethod method, String path) {
        this.methodName = method.name();
        this.path = new PathTemplate(path);
    }

    /** Returns the endpoint's method, and HEAD beside GET. */
    List<String> listMethodNames() {
        return isRead() ? List.of(methodName, HEAD.name()) : List.of(methodName);
    }

    boolean isRead() {
        return methodName.equals(GET.name());
    }

    /** Returns whether the endpoint only reports the state of nodes. */
    boolean isDiagnostic() {
        return getRequiredPermission() == Permission.MONITOR || this == GET_STATUS || this == GET_CONSOLE;
    }

    boolean hasBody() {
        return this == CREATE_CUSTOMER
                || this == PUT_RECORD
                || this == TRANSACT
                || this == TRANSACT_ACROSS
                || this == RUN_BATCH
                || this == REHOME
                || this == START_MOVE
                || this == PUT_HOLD
                || this == OPEN_FEED
                || this == ADMINISTER;
    }

    PathTemplate.@Nullable Match matchPath(String rawPath) {
        return path.matchPath(rawPath);
    }

    boolean acceptsMethod(HttpMethod method) {
        return methodName.equals(method.name()) || (isRead() && method.equals(HEAD));
    }

    /** Returns the name that metrics and logs use in place of the path, which holds contents. */
    String getLabel() {
        return label;
    }

    Permission getRequiredPermission() {
        return switch (this) {
            case GET_HEALTH, GET_READINESS, GET_METRICS -> Permission.MONITOR;
            case GET_CUSTOMER -> Permission.LOCATE;
            case REHOME -> Permission.REHOME;
            // The gateway checks a transaction again, once it knows whether that writes.
            case GET_RECORD, SCAN, TRANSACT, RUN_BATCH -> Permission.READ_DATA;
            case CREATE_CUSTOMER, PUT_RECORD, DELETE_RECORD, TRANSACT_ACROSS -> Permission.ACCESS_DATA;
            case LIST_CUSTOMERS, OPEN_FEED, READ_CHANGES, READ_CUSTOMER_CHANGES -> Permission.READ_FEED;
            case ERASE_CUSTOMER,
                    START_MOVE,
                    GET_MOVE,
                    ABORT_MOVE,
                    RELEASE_CUSTOMER,
                    ERASE_DUPLICATE,
                    PURGE_CUSTOMER,
                    LIST_HOLDS,
                    PUT_HOLD,
                    REMOVE_HOLD,
                    GET_STATUS,
                    ADMINISTER,
                    GET_CONSOLE -> Permission.OPERATE;
        };
    }

    int getMaxBodyBytes() {
        return switch (this) {
            case PUT_RECORD -> Limits.MAX_VALUE_BYTES;
            case TRANSACT, TRANSACT_ACROSS, ADMINISTER -> MAX_TRANSACTION_BODY_BYTES;
            case RUN_BATCH -> BatchEndpoint.MAX_BODY_BYTES;
            default -> MAX_SMALL_BODY_BYTES;
        };
    }

    List<String> listQueryParameters() {
        return switch (this) {
            case SCAN -> List.of("prefix", "limit", "reverse", "keys_only", "cursor", "consistency", "keep_home");
            case GET_RECORD, TRANSACT, RUN_BATCH -> List.of("consistency", "keep_home");
            case PUT_RECORD -> List.of("keep_home", "ttl_seconds");
            case DELETE_RECORD, TRANSACT_ACROSS -> List.of("keep_home");
            case GET_CUSTOMER, GET_MOVE -> List.of("consistency");
            case READ_CHANGES -> List.of("cursor", "accept_gaps");
            case READ_CUSTOMER_CHANGES -> List.of("after_version");
            case LIST_CUSTOMERS -> List.of("cursor", "limit", "slice", "quarantined");
            case ERASE_CUSTOMER, PURGE_CUSTOMER, REHOME, START_MOVE -> List.of("expected_epoch");
            default -> List.of();
        };
    }
}
