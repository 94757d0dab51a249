package io.domicile.cli.transfer;

import io.domicile.cli.console.Polling;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import java.time.Duration;
import java.util.function.Supplier;

/** Repeats a request during an outage, in which the client fails long before its request timeout. */
public final class Retries {
    /** Long enough to outlast a region loss or a move's cutover. */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    private Retries() {}

    /** A write with an unknown outcome is not repeated, because its first attempt could follow a later write. */
    public static <T> T sendRequest(Supplier<T> request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return request.get();
            } catch (DomicileException e) {
                if (!e.isRetryable()
                        || e.getCode() == ErrorCode.OUTCOME_UNKNOWN
                        || System.nanoTime() - startNanos >= REQUEST_TIMEOUT.toNanos()) {
                    throw e;
                }
                Polling.sleep(RETRY_INTERVAL);
            }
        }
    }
}
