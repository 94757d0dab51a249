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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The routes of the HTTP API. In a path pattern, group 1 is the customer id and group 2 the record key or move id. */
enum Endpoint {
    CREATE_CUSTOMER(PUT, Paths.CUSTOMER),
    GET_CUSTOMER(GET, Paths.CUSTOMER),
    ERASE_CUSTOMER(DELETE, Paths.CUSTOMER),
    PUT_RECORD(PUT, Paths.RECORD),
    GET_RECORD(GET, Paths.RECORD),
    DELETE_RECORD(DELETE, Paths.RECORD),
    SCAN(GET, Paths.CUSTOMER + "/records"),
    TRANSACT(POST, Paths.CUSTOMER + "/transactions"),
    REHOME(POST, Paths.CUSTOMER + "/rehome"),
    START_MOVE(POST, Paths.CUSTOMER + "/moves"),
    GET_MOVE(GET, Paths.MOVE),
    ABORT_MOVE(POST, Paths.MOVE + "/abort"),
    GET_HEALTH(GET, "/healthz"),
    GET_READINESS(GET, "/readyz"),
    GET_METRICS(GET, "/metrics"),
    /** Group 1 is empty, because the path names no customer. */
    GET_CONSOLE(GET, "/console/()([^/]*)");

    /** Leaves room for the largest transaction in base64, which takes a third more than its decoded size. */
    static final int MAX_TRANSACTION_BODY_BYTES = 2 * Limits.MAX_TRANSACTION_BYTES;

    static final int MAX_SMALL_BODY_BYTES = 4 << 10;

    private final String methodName;
    private final Pattern pathPattern;

    private static final class Paths {
        static final String CUSTOMER = "/v1/customers/([^/]+)";
        static final String RECORD = CUSTOMER + "/records/(.*)";
        static final String MOVE = CUSTOMER + "/moves/([^/]+)";
    }

    Endpoint(HttpMethod method, String pathPattern) {
        this.methodName = method.name();
        this.pathPattern = Pattern.compile(pathPattern, Pattern.DOTALL);
    }

    /** Returns the endpoint's method, and HEAD beside GET. */
    List<String> listMethodNames() {
        return isRead() ? List.of(methodName, HEAD.name()) : List.of(methodName);
    }

    boolean isRead() {
        return methodName.equals(GET.name());
    }

    boolean hasBody() {
        return this == CREATE_CUSTOMER
                || this == PUT_RECORD
                || this == TRANSACT
                || this == REHOME
                || this == START_MOVE;
    }

    Matcher createMatcher(String rawPath) {
        return pathPattern.matcher(rawPath);
    }

    /** Returns the name that metrics and logs use in place of the path, which holds contents. */
    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    Permission getRequiredPermission() {
        return switch (this) {
            case GET_HEALTH, GET_READINESS, GET_METRICS -> Permission.MONITOR;
            case CREATE_CUSTOMER, GET_CUSTOMER, PUT_RECORD, GET_RECORD, DELETE_RECORD, SCAN, TRANSACT, REHOME ->
                Permission.ACCESS_DATA;
            case ERASE_CUSTOMER, START_MOVE, GET_MOVE, ABORT_MOVE, GET_CONSOLE -> Permission.OPERATE;
        };
    }

    int getMaxBodyBytes() {
        return switch (this) {
            case PUT_RECORD -> Limits.MAX_VALUE_BYTES;
            case TRANSACT -> MAX_TRANSACTION_BODY_BYTES;
            default -> MAX_SMALL_BODY_BYTES;
        };
    }

    List<String> listQueryParameters() {
        return switch (this) {
            case SCAN -> List.of("prefix", "limit", "reverse", "keys_only", "cursor", "consistency");
            case GET_CUSTOMER, GET_RECORD, GET_MOVE, TRANSACT -> List.of("consistency");
            case ERASE_CUSTOMER, REHOME, START_MOVE -> List.of("expected_epoch");
            default -> List.of();
        };
    }
}
