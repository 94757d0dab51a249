package io.domicile.server.http;

import java.util.List;

/** No endpoint has the request's path, or none of those that have it accepts the request's method. */
final class RouteException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final String allowedMethods;

    RouteException(List<String> allowedMethods) {
        super(null, null, false, false);
        this.allowedMethods = String.join(", ", allowedMethods);
    }

    /** Returns the value of the {@code Allow} header; empty if the path is unknown. */
    String getAllowedMethods() {
        return allowedMethods;
    }
}
