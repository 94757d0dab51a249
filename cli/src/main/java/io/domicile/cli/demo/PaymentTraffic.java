package io.domicile.cli.demo;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Polling;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Pays one unit after another into a customer's account, retrying as an application would, and times the payments. */
final class PaymentTraffic implements AutoCloseable {
    static final String BALANCE_KEY = "balance";

    private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(10);
    private static final Duration PAYMENT_TIMEOUT = Duration.ofSeconds(60);

    private final Router router;
    private final String customerId;
    private final String ledgerText;
    private final AtomicLong paymentCount = new AtomicLong();
    private final AtomicLong maxLatencyNanos = new AtomicLong();
    private final CompletableFuture<@Nullable Void> worker;
    private volatile boolean stopping;

    /** Starts paying. Each payment also writes a ledger entry that holds {@code ledgerText}. */
    PaymentTraffic(Router router, String customerId, String ledgerText) {
        this.router = router;
        this.customerId = customerId;
        this.ledgerText = ledgerText;
        this.worker = CompletableFuture.runAsync(this::sendPayments, Thread::startVirtualThread);
    }

    /** Returns the number of acknowledged payments. */
    long getPaymentCount() {
        return paymentCount.get();
    }

    /** Waits for a few more payments, and returns the latency of the slowest one since the previous call. */
    long measureMaxLatencyMillis() {
        long targetCount = paymentCount.get() + 10;
        // Each payment has its own timeout, which ends the worker.
        while (paymentCount.get() < targetCount && !worker.isDone()) {
            Polling.sleep(PAYMENT_INTERVAL);
        }
        if (worker.isDone()) {
            worker.join();
        }
        return Duration.ofNanos(maxLatencyNanos.getAndSet(0)).toMillis();
    }

    /** Stops once the current payment is acknowledged. */
    void finishPayments() {
        stopping = true;
        worker.join();
    }

    /** Sends payment {@code index}, for the first time or again, and returns the balance that it reports. */
    long sendPayment(long index) {
        List<Operation> operations = List.of(
                Operation.add(BALANCE_KEY, 1, 0), Operation.put("ledger/" + index, Contents.ofUtf8(ledgerText)));
        RequestOptions options = RequestOptions.withIdempotencyKey("payment-" + index);
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return router.route(customerId, client -> client.transact(customerId, operations, options))
                        .results()
                        .getFirst()
                        .value()
                        .parseLong();
            } catch (DomicileException e) {
                if (!e.isRetryable() || stopping || System.nanoTime() - startNanos > PAYMENT_TIMEOUT.toNanos()) {
                    throw e;
                }
                Polling.sleep(PAYMENT_INTERVAL);
            }
        }
    }

    @Override
    public void close() {
        stopping = true;
    }

    private void sendPayments() {
        while (!stopping) {
            long startNanos = System.nanoTime();
            sendPayment(paymentCount.get());
            maxLatencyNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
            paymentCount.incrementAndGet();
            Polling.sleep(PAYMENT_INTERVAL);
        }
    }
}
