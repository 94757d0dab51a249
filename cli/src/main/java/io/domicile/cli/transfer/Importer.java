package io.domicile.cli.transfer;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Problems;
import io.domicile.cli.transfer.ImportWindow.Batch;
import io.domicile.cli.transfer.ImportWindow.Target;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.server.json.ProblemJson;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes several windows of lines at a time. A customer's batches start only after its batches of the earlier windows
 * and targets have finished, so the last line for a key wins.
 */
final class Importer {
    private static final int MAX_PENDING_WINDOWS = 3;

    /** The heap for one window and its requests, with room for the collector. */
    private static final long HEAP_BYTES_PER_WINDOW = 160 << 20;

    /** A request's timeout includes its time in the client's queue. This many bytes take 7 s at 10 Mbit/s. */
    private static final int MAX_BYTES_IN_FLIGHT = 8 << 20;

    private final BatchWriter writer;
    private final Executor executor;
    private final TransferProgress progress;
    private final Semaphore bytePermits = new Semaphore(MAX_BYTES_IN_FLIGHT, true);
    private final int maxUnwrittenWindows;
    private final LongAdder unchangedRecordCount = new LongAdder();
    private final Deque<PendingWindow> pendingWindows = new ArrayDeque<>();

    /** The customers of the latest window whose keys are complete, and who may refuse keyed transactions until their last record. */
    private final Map<String, KeyWrite> keyWritesByCustomer = new HashMap<>();

    /** The first failure that says nothing against its lines, such as an outage. It ends the import. */
    private final AtomicReference<@Nullable DomicileException> fatalError = new AtomicReference<>();

    /**
     * A window whose batches are being written. Only their tasks refer to the contents.
     *
     * @param window has no batches
     * @param results by batch, and then by finished customer
     * @param writesByCustomer each completes with the customer's last batch in the window
     */
    private record PendingWindow(
            ImportWindow window,
            List<CompletableFuture<BatchResult>> results,
            Map<String, CompletableFuture<?>> writesByCustomer) {}

    private record BatchResult(int writtenRecordCount, List<Rejection> rejections) {}

    /** The batch after which a customer has all its idempotency keys, without its contents. */
    private record KeyWrite(Target target, long lineNumber, CompletableFuture<BatchResult> result) {}

    /** The target of a customer's latest batch, and the writes that its batches wait for. */
    private record Dependency(Target target, CompletableFuture<?> earlierWrites) {}

    Importer(BatchWriter writer, Executor executor, TransferProgress progress, long heapBytes) {
        this.maxUnwrittenWindows = Math.clamp(heapBytes / HEAP_BYTES_PER_WINDOW, 1, MAX_PENDING_WINDOWS);
        this.writer = writer;
        this.executor = executor;
        this.progress = progress;
    }

    /** Imports the remaining lines of {@code input}. */
    void importLines(LineReader input) throws IOException {
        ImportWindow window = ImportWindow.read(input);
        if (window.isEmpty()) {
            progress.requireUnfinishedCheckpoint();
        }
        progress.startRun(null);
        boolean followsCheckpoint = progress.getCheckpoint().lineCount() > 0;
        while (!window.isEmpty()) {
            PendingWindow pending = startWindow(window, followsCheckpoint);
            followsCheckpoint = false;
            pendingWindows.add(pending);
            if (pendingWindows.size() == MAX_PENDING_WINDOWS) {
                finishWindow(pendingWindows.remove());
            }
            // In the interpreter, the variable would keep the written batches reachable.
            window = pending.window();
            waitForMemory();
            window = ImportWindow.read(input);
            finishCustomers(pending, window);
        }
        while (!pendingWindows.isEmpty()) {
            finishWindow(pendingWindows.remove());
        }
        progress.finishRun();
    }

    /** Returns the number of records that needed no write, because they had their values or an earlier run had written them. */
    long getUnchangedRecordCount() {
        return unchangedRecordCount.sum();
    }

    /** Waits until the heap has space for another window. */
    private void waitForMemory() {
        pendingWindows.reversed().stream()
                .skip(maxUnwrittenWindows - 1L)
                .flatMap(pending -> pending.results().stream())
                .forEach(CompletableFuture::join);
    }

    /** With {@code followsCheckpoint}, an earlier run may have stored the keys of any customer in {@code window}. */
    private PendingWindow startWindow(ImportWindow window, boolean followsCheckpoint) {
        PendingWindow pending = new PendingWindow(window.copyWithoutBatches(), new ArrayList<>(), new HashMap<>());
        Map<String, Dependency> dependenciesByCustomer = new HashMap<>();
        for (Batch batch : window.batches()) {
            writer.selectJurisdiction(batch);
            String customerId = batch.target().customerId();
            Dependency dependency = dependenciesByCustomer.get(customerId);
            boolean mayFollowKeys = followsCheckpoint && dependency == null;
            // A line's idempotency keys precede the records of later lines.
            if (dependency == null
                    || !dependency.target().equals(batch.target())
                    || batch.target().hasIdempotencyKeys()) {
                dependency = new Dependency(
                        batch.target(),
                        pending.writesByCustomer().getOrDefault(customerId, getEarlierWrites(customerId)));
                dependenciesByCustomer.put(customerId, dependency);
            }
            CompletableFuture<BatchResult> result =
                    dependency.earlierWrites().thenApplyAsync(_ -> writeBatch(batch), executor);
            pending.results().add(result);
            pending.writesByCustomer().merge(customerId, result, CompletableFuture::allOf);
            if (batch.hasMoreKeys()) {
                keyWritesByCustomer.remove(customerId);
            } else if (batch.awaitsKeys() || mayFollowKeys) {
                keyWritesByCustomer.put(
                        customerId,
                        new KeyWrite(batch.target(), batch.lineNumbers().getLast(), result));
            }
        }
        return pending;
    }

    /** Makes each customer without a line in {@code nextWindow} admit keyed transactions after its writes in {@code pending}. */
    private void finishCustomers(PendingWindow pending, ImportWindow nextWindow) {
        Set<String> continuedCustomers = nextWindow.batches().stream()
                .map(batch -> batch.target().customerId())
                .collect(Collectors.toSet());
        pending.writesByCustomer().forEach((customerId, writes) -> {
            KeyWrite keyWrite = continuedCustomers.contains(customerId) ? null : keyWritesByCustomer.remove(customerId);
            if (keyWrite != null) {
                pending.results().add(writes.thenApplyAsync(_ -> finishCustomer(keyWrite), executor));
            }
        });
    }

    private BatchResult finishCustomer(KeyWrite keyWrite) {
        try {
            if (fatalError.get() == null
                    && keyWrite.result().join().rejections().isEmpty()) {
                writer.finishCustomer(keyWrite.target());
            }
            return new BatchResult(0, List.of());
        } catch (DomicileException | CommandException e) {
            return reportFailure(List.of(keyWrite.lineNumber()), e);
        }
    }

    private CompletableFuture<?> getEarlierWrites(String customerId) {
        for (PendingWindow earlier : pendingWindows.reversed()) {
            CompletableFuture<?> writes = earlier.writesByCustomer().get(customerId);
            if (writes != null) {
                return writes;
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    private BatchResult writeBatch(Batch batch) {
        int permitCount = Math.clamp(batch.countBytes(), 0, MAX_BYTES_IN_FLIGHT);
        bytePermits.acquireUninterruptibly(permitCount);
        try {
            if (fatalError.get() != null) {
                return new BatchResult(0, List.of());
            }
            ConditionalPuts.Outcome outcome = writer.writeBatch(batch);
            unchangedRecordCount.add(outcome.unchangedCount());
            List<Rejection> rejections = new ArrayList<>();
            outcome.conflictsByKey()
                    .forEach((key, conflict) -> rejections.addAll(rejectLines(
                            batch.lineNumbersByKey().getOrDefault(key, List.of()),
                            new CommandException(ErrorCode.CONDITION_FAILED.getCodeName(), conflict.getDetail()))));
            return new BatchResult(
                    batch.puts().size() - outcome.conflictsByKey().size(), rejections);
        } catch (DomicileException | CommandException e) {
            return reportFailure(batch.lineNumbers(), e);
        } finally {
            bytePermits.release(permitCount);
        }
    }

    private BatchResult reportFailure(List<Long> lineNumbers, RuntimeException cause) {
        if (cause instanceof DomicileException error && error.isRetryable()) {
            fatalError.compareAndSet(null, error);
        }
        return new BatchResult(0, rejectLines(lineNumbers, cause));
    }

    private static List<Rejection> rejectLines(List<Long> lineNumbers, RuntimeException cause) {
        ProblemJson error = Problems.create(cause);
        return lineNumbers.stream()
                .map(lineNumber -> new Rejection(lineNumber, error))
                .toList();
    }

    private void finishWindow(PendingWindow pending) {
        ImportWindow window = pending.window();
        List<Rejection> rejections = new ArrayList<>(window.rejections());
        long recordCount = 0;
        for (CompletableFuture<BatchResult> future : pending.results()) {
            BatchResult result = future.join();
            recordCount += result.writtenRecordCount();
            rejections.addAll(result.rejections());
        }
        // A batch that was skipped after the failure looks like a success, so no checkpoint may follow.
        DomicileException error = fatalError.get();
        if (error != null) {
            throw progress.createInterruption(error);
        }
        rejections.sort(Comparator.comparingLong(Rejection::lineNumber));
        progress.finishLines(window.lineCount(), window.inputChecksum(), null, recordCount, rejections, 0, 0);
    }
}
