package io.domicile.bench.load;

import io.domicile.bench.GeneratorShare;
import io.domicile.bench.ProgressListener;
import io.domicile.bench.report.RunResult;
import io.domicile.bench.workload.Workload;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The generators of one run. They agree on a start time and exchange their results through the records of one customer
 * in the cluster under test, so they need no connection to each other. A single generator sends no request.
 */
final class GeneratorGroup {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** From the last generator's arrival until the warm-up. It covers several polls. */
    private static final Duration START_DELAY = Duration.ofSeconds(4);

    private static final Duration ARRIVAL_TIMEOUT = Duration.ofMinutes(30);
    private static final int CHUNK_BYTES = 1 << 20;

    /** The record in which the first generator that fails names the cause. */
    private static final String FAILURE_KEY = "failure";

    private final AtomicLong nextFailurePollNanos = new AtomicLong(System.nanoTime());
    private volatile @Nullable String failure;
    private final DomicileClient client;
    private final GeneratorShare share;
    private final ProgressListener progress;
    private final String customerId;

    GeneratorGroup(DomicileClient client, GeneratorShare share, ProgressListener progress) {
        this.client = client;
        this.share = share;
        this.progress = progress;
        customerId = client.getJurisdiction() + ":bench-" + share.runName();
    }

    /**
     * Claims this generator's index, and waits for the others.
     *
     * @throws IllegalArgumentException if the index is taken, or another generator has different settings
     */
    void joinRun(Workload workload) throws IOException, InterruptedException {
        if (share.count() == 1) {
            return;
        }
        String settings = share.count() + " generators, workload " + workload.name() + ", customers "
                + workload.customers() + ", rate " + workload.rate() + ", concurrency " + workload.concurrency()
                + ", warm-up " + workload.warmupSeconds() + " s, duration " + workload.durationSeconds()
                + " s, windows of " + workload.windowSeconds() + " s";
        try {
            CustomerLoader.createCustomer(client, customerId);
            insertRecord("settings/" + share.index(), Contents.ofUtf8(settings));
        } catch (DomicileException error) {
            if (error.getCode() == ErrorCode.CONDITION_FAILED) {
                throw new IllegalArgumentException(
                        "generator index " + share.index() + " was already used with this run name; choose a new name",
                        error);
            }
            throw new IOException("cannot join the run: " + error.getMessage(), error);
        }
        for (var other : awaitRecords("settings/").entrySet()) {
            if (!other.getValue().equals(settings)) {
                throw new IllegalArgumentException("generator " + other.getKey() + " has different settings ("
                        + other.getValue() + ") from this one (" + settings + ")");
            }
        }
    }

    /** Waits until all generators have called it, and returns the same instant in each. */
    Instant agreeOnStart() throws IOException, InterruptedException {
        if (share.count() == 1) {
            return Instant.now();
        }
        insertRecord("ready/" + share.index(), Contents.ofUtf8(Instant.now().toString()));
        Instant start = awaitRecords("ready/").values().stream()
                .map(Instant::parse)
                .max(Comparator.naturalOrder())
                .orElseThrow()
                .plus(START_DELAY);
        Duration remaining = Duration.between(Instant.now(), start);
        if (remaining.isNegative() || remaining.compareTo(START_DELAY.plus(POLL_INTERVAL)) > 0) {
            throw new IOException("the common start time " + start + " is " + remaining.toMillis()
                    + " ms from now; synchronize the clocks of the generators");
        }
        return start;
    }

    /** Makes the other generators stop. If the cluster does not take the record, they stop at their timeout. */
    void publishFailure(Exception error) throws InterruptedException {
        if (share.count() > 1 && failure == null) {
            try {
                insertRecord(FAILURE_KEY, Contents.ofUtf8("generator " + share.index() + " failed: " + error));
            } catch (DomicileException publicationError) {
                error.addSuppressed(publicationError);
            }
        }
    }

    /** Throws if another generator is known to have failed. Any thread may call it, and it never blocks. */
    void requireNoFailure() throws IOException {
        long pollNanos = nextFailurePollNanos.get();
        long nowNanos = System.nanoTime();
        if (share.count() > 1
                && nowNanos - pollNanos >= 0
                && nextFailurePollNanos.compareAndSet(pollNanos, nowNanos + POLL_INTERVAL.toNanos())) {
            var _ = client.get(customerId, FAILURE_KEY)
                    .thenAccept(entry -> failure = entry.value().decodeUtf8());
        }
        String message = failure;
        if (message != null) {
            throw new IOException(message);
        }
    }

    /** Publishes {@code ownResult}, and returns the results of all generators in the order of their indexes. */
    List<RunResult> exchangeResults(RunResult ownResult) throws IOException, InterruptedException {
        if (share.count() == 1) {
            return List.of(ownResult);
        }
        byte[] bytes = ownResult.encodeResult();
        int chunkCount = Math.ceilDiv(bytes.length, CHUNK_BYTES);
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            int end = Math.min(bytes.length, (chunk + 1) * CHUNK_BYTES);
            insertRecord(
                    formatChunkKey(share.index(), chunk),
                    Contents.copyOf(Arrays.copyOfRange(bytes, chunk * CHUNK_BYTES, end)));
        }
        insertRecord("finished/" + share.index(), Contents.ofUtf8(Integer.toString(chunkCount)));
        List<RunResult> results = new ArrayList<>();
        for (var finished : awaitRecords("finished/").entrySet()) {
            results.add(readResult(finished.getKey(), Integer.parseInt(finished.getValue())));
        }
        return results;
    }

    private RunResult readResult(int generatorIndex, int chunkCount) throws IOException, InterruptedException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            String key = formatChunkKey(generatorIndex, chunk);
            bytes.writeBytes(CustomerSweep.callWithRetries(() -> client.get(customerId, key))
                    .value()
                    .toByteArray());
        }
        return RunResult.decodeResult(bytes.toByteArray());
    }

    private static String formatChunkKey(int generatorIndex, int chunk) {
        return "result/" + generatorIndex + "/" + chunk;
    }

    private void insertRecord(String key, Contents value) throws InterruptedException {
        List<Operation> insert = List.of(Operation.put(key, value).withCondition(Condition.IF_ABSENT));
        RequestOptions options =
                RequestOptions.withIdempotencyKey(UUID.randomUUID().toString());
        CustomerSweep.callWithRetries(() -> client.transact(customerId, insert, options));
    }

    /** Waits until every generator has a record under {@code prefix}, and returns their values by generator index. */
    private SortedMap<Integer, String> awaitRecords(String prefix) throws IOException, InterruptedException {
        ScanQuery query = ScanQuery.ofPrefix(prefix).withLimit(Limits.MAX_SCAN_RECORDS);
        long startNanos = System.nanoTime();
        while (true) {
            SortedMap<Integer, String> values = new TreeMap<>();
            for (ScanPage.Entry entry : CustomerSweep.callWithRetries(() -> client.scan(customerId, query))
                    .records()) {
                values.put(
                        Integer.valueOf(entry.key().decodeUtf8().substring(prefix.length())),
                        entry.value().decodeUtf8());
            }
            List<Integer> missingIndexes = IntStream.range(0, share.count())
                    .filter(index -> !values.containsKey(index))
                    .boxed()
                    .toList();
            if (missingIndexes.isEmpty()) {
                return values;
            }
            requireNoFailure();
            if (System.nanoTime() - startNanos > ARRIVAL_TIMEOUT.toNanos()) {
                throw new IOException("generators " + missingIndexes + " did not report in "
                        + ARRIVAL_TIMEOUT.toMinutes() + " minutes");
            }
            progress.reportProgress("waiting for generators " + missingIndexes);
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
