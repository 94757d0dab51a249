package io.domicile.examples.transfer;

import io.domicile.client.DomicileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The failures of one run of the relay. */
final class RelayFailures {
    private final List<DomicileException> errors = new ArrayList<>();
    private final Set<String> timedOutIssuers = new HashSet<>();

    /** The router throws a retryable {@code error} only after its timeout. */
    void addFailure(String customerId, DomicileException error) {
        errors.add(error);
        if (error.isRetryable()) {
            timedOutIssuers.add(CustomerRouter.parseIssuer(customerId));
        }
    }

    /** Returns whether a request for a customer with the issuer of {@code customerId} has timed out. */
    boolean hasTimedOut(String customerId) {
        return timedOutIssuers.contains(CustomerRouter.parseIssuer(customerId));
    }

    void throwFirst() {
        if (!errors.isEmpty()) {
            throw errors.get(0);
        }
    }
}
