package io.domicile.bench.load;

import io.domicile.bench.ProgressListener;
import io.domicile.bench.check.Customer;
import io.domicile.client.DomicileException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Runs a blocking task for every customer, on a bounded number of virtual threads. */
final class CustomerSweep {
    private static final Duration IDLE_THREAD_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_BACKOFF_MILLIS = 100;
    private static final int INTERVALS_PER_REPORT = 8;

    /** The work for one customer. An exception ends the whole sweep. */
    interface CustomerTask {
        void visitCustomer(Customer customer) throws IOException, InterruptedException;
    }

    private CustomerSweep() {}

    static void visitCustomers(List<Customer> customers, String verb, ProgressListener progress, CustomerTask task)
            throws IOException, InterruptedException {
        AtomicInteger nextIndex = new AtomicInteger();
        AtomicInteger finishedCount = new AtomicInteger();
        ConcurrencyLimit limit = new ConcurrencyLimit();
        List<Future<?>> futures = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int thread = 0; thread < Math.min(ConcurrencyLimit.MAX_LIMIT, customers.size()); thread++) {
                int threadIndex = thread;
                futures.add(executor.submit(() -> {
                    while (nextIndex.get() < customers.size()) {
                        if (threadIndex >= limit.getLimit()) {
                            Thread.sleep(IDLE_THREAD_POLL_INTERVAL);
                            continue;
                        }
                        int index = nextIndex.getAndIncrement();
                        if (index < customers.size()) {
                            long startNanos = System.nanoTime();
                            task.visitCustomer(customers.get(index));
                            limit.recordTask(System.nanoTime() - startNanos);
                            finishedCount.incrementAndGet();
                        }
                    }
                    return null;
                }));
            }
            try {
                boolean isFinished = false;
                for (int interval = 1; !isFinished; interval++) {
                    isFinished = Futures.awaitAll(futures, ConcurrencyLimit.ADJUSTMENT_INTERVAL_NANOS);
                    limit.adjustLimit();
                    if (isFinished || interval % INTERVALS_PER_REPORT == 0) {
                        progress.reportProgress(verb + " " + finishedCount + " of " + customers.size() + " customers");
                    }
                }
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** Repeats a call while it fails with a retryable error, and throws the last error after a timeout. */
    static <T> T callWithRetries(Supplier<CompletableFuture<T>> call) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return call.get().get();
            } catch (ExecutionException exception) {
                if (!(exception.getCause() instanceof DomicileException error)) {
                    throw new IllegalStateException("the client failed with an unexpected exception", exception);
                }
                if (!error.isRetryable() || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
                    throw error;
                }
                Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_BACKOFF_MILLIS));
            }
        }
    }
}
