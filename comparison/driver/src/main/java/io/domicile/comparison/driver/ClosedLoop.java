package io.domicile.comparison.driver;

import io.domicile.bench.workload.WeightedSampler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Keeps a fixed number of requests outstanding. The calling thread sends all requests and checks all answers. A failed
 * request or a wrong answer ends the run with an exception.
 */
final class ClosedLoop {
    private static final double ZIPF_EXPONENT = 0.99;
    private static final int GETS_PER_PUT = 5;
    private static final int COMPLETION_TIMEOUT_SECONDS = 60;
    private static final int DRAW_COUNT = 64;

    /** An odd multiplier permutes the integers, so that popular keys are spread over the key range. */
    private static final int KEY_MULTIPLIER = 0x9E3779B1;

    private final KeyValueStore store;
    private final int concurrency;
    private final int keyCount;
    private final WeightedSampler keySampler;
    private final AnswerChecker checker;
    private final BlockingQueue<Runnable> completions;
    private final SplittableRandom random = new SplittableRandom();
    private int outstandingCount;
    private int loadedKeyCount;

    /** Key indexes are drawn in batches, so that their cache misses overlap. */
    private final int[] drawnKeyIndexes = new int[DRAW_COUNT];

    private int remainingDrawCount;
    private long lastStartNanos;

    /** Latencies in microseconds. */
    record Latencies(Histogram gets, Histogram puts) {}

    ClosedLoop(KeyValueStore store, int keyCount, int concurrency) {
        this.store = store;
        this.concurrency = concurrency;
        this.keyCount = keyCount;
        keySampler = new WeightedSampler(IntStream.rangeClosed(1, keyCount)
                .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
                .toArray());
        checker = new AnswerChecker(keyCount);
        completions = new ArrayBlockingQueue<>(concurrency);
    }

    /** Inserts every key. */
    void loadKeys() throws InterruptedException {
        runRequests(() -> loadedKeyCount < keyCount, () -> {
            int keyIndex = loadedKeyCount++;
            int writeId = checker.startWrite();
            trackRequest(
                    store.insertValue(formatKey(keyIndex), AnswerChecker.createValue(keyIndex, writeId)),
                    _ -> checker.completeWrite(keyIndex, writeId));
        });
    }

    /** Sends the operation mix for {@code duration}, and waits for the outstanding requests. */
    Latencies runMix(Duration duration) throws InterruptedException {
        Latencies latencies = new Latencies(new Histogram(3), new Histogram(3));
        lastStartNanos = System.nanoTime();
        long deadlineNanos = lastStartNanos + duration.toNanos();
        runRequests(() -> lastStartNanos - deadlineNanos < 0, () -> sendOperation(latencies));
        return latencies;
    }

    private void sendOperation(Latencies latencies) {
        int keyIndex = drawKeyIndex();
        long startNanos = System.nanoTime();
        lastStartNanos = startNanos;
        if (random.nextInt(GETS_PER_PUT + 1) == 0) {
            int writeId = checker.startWrite();
            trackRequest(store.putValue(formatKey(keyIndex), AnswerChecker.createValue(keyIndex, writeId)), _ -> {
                recordLatency(latencies.puts(), startNanos);
                checker.completeWrite(keyIndex, writeId);
            });
        } else {
            int visibleWriteId = checker.startRead(keyIndex);
            trackRequest(store.getValue(formatKey(keyIndex)), value -> {
                recordLatency(latencies.gets(), startNanos);
                checker.checkRead(keyIndex, visibleWriteId, value);
            });
        }
    }

    private int drawKeyIndex() {
        if (remainingDrawCount == 0) {
            Arrays.setAll(drawnKeyIndexes, _ -> keySampler.sampleIndex(random.nextDouble()));
            remainingDrawCount = DRAW_COUNT;
        }
        return drawnKeyIndexes[--remainingDrawCount];
    }

    /** Formatting a key is faster than the cache misses of a stored one. */
    private static String formatKey(int keyIndex) {
        return HexFormat.of().toHexDigits(keyIndex * KEY_MULTIPLIER);
    }

    private <T> void trackRequest(CompletableFuture<T> request, Consumer<T> onSuccess) {
        outstandingCount++;
        request.whenComplete((_, _) -> completions.add(() -> onSuccess.accept(request.join())));
    }

    private void runRequests(BooleanSupplier hasNextRequest, Runnable sendRequest) throws InterruptedException {
        while (outstandingCount < concurrency && hasNextRequest.getAsBoolean()) {
            sendRequest.run();
        }
        List<Runnable> batch = new ArrayList<>();
        while (outstandingCount > 0) {
            Runnable first = completions.poll(COMPLETION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            if (first == null) {
                throw new IllegalStateException("no request completed in " + COMPLETION_TIMEOUT_SECONDS + " s");
            }
            batch.add(first);
            completions.drainTo(batch);
            for (Runnable completion : batch) {
                outstandingCount--;
                completion.run();
                if (hasNextRequest.getAsBoolean()) {
                    sendRequest.run();
                }
            }
            batch.clear();
        }
    }

    private static void recordLatency(Histogram histogram, long startNanos) {
        histogram.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
    }
}
