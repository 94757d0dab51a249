package io.domicile.testing.harness;

import io.domicile.client.DomicileException;
import java.time.Duration;
import java.util.function.Supplier;

/** Repeats reads, and writes with an idempotency key. The caller's {@link TaskGroup} bounds the time. */
final class ClientRetries {
    static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private ClientRetries() {}

    static <T> T callUntilSuccess(String description, Supplier<T> call) throws InterruptedException {
        Thread.currentThread().setName(description);
        while (true) {
            try {
                return call.get();
            } catch (DomicileException e) {
                if (!e.isRetryable()) {
                    throw e;
                }
                Thread.currentThread().setName(description + ": " + e.getMessage());
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }
}
