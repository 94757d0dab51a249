package io.domicile.cli.transfer;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Problems;
import io.domicile.cli.transfer.ImportWindow.Batch;
import io.domicile.cli.transfer.ImportWindow.Target;
import io.domicile.client.DomicileException;
import io.domicile.server.json.ProblemJson;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Writes several windows of lines at a time. A customer's batches start only after its batches of the earlier windows
 * and targets have finished, so the last line for a key wins.
 */
final class Importer {
    private static final int MAX_PENDING_WINDOWS = 3;

    /** A request's timeout includes its time in the client's queue. This many bytes take 7 s at 10 Mbit/s. */
    private static final int MAX_BYTES_IN_FLIGHT = 8 << 20;

    private final BatchWriter writer;
    private final Executor executor;
    private final TransferProgress progress;
    private final Semaphore bytePermits = new Semaphore(MAX_BYTES_IN_FLIGHT, true);
    private final Deque<PendingWindow> pendingWindows = new ArrayDeque<>();

    /** The first failure that says nothing against its lines, such as an outage. It ends the import. */
    private final AtomicReference<@Nullable DomicileException> fatalError = new AtomicReference<>();

    /**
     * A window whose batches are being written.
     *
     * @param results by batch
     * @param writesByCustomer each completes with the customer's last batch in the window
     */
    private record PendingWindow(
            ImportWindow window,
            List<CompletableFuture<BatchResult>> results,
            Map<String, CompletableFuture<?>> writesByCustomer) {}

    private record BatchResult(int writtenRecordCount, List<Rejection> rejections) {}

    /** The target of a customer's latest batch, and the writes that its batches wait for. */
    private record Dependency(Target target, CompletableFuture<?> earlierWrites) {}

    Importer(BatchWriter writer, Executor executor, TransferProgress progress) {
        this.writer = writer;
        this.executor = executor;
        this.progress = progress;
    }

    /** Imports the remaining lines of {@code input}. */
    void importLines(LineReader input) throws IOException {
        ImportWindow firstWindow = ImportWindow.read(input);
        if (firstWindow.isEmpty()) {
            progress.requireUnfinishedCheckpoint();
        }
        progress.startRun(null);
        for (ImportWindow window = firstWindow; !window.isEmpty(); window = ImportWindow.read(input)) {
            pendingWindows.add(startWindow(window));
            if (pendingWindows.size() == MAX_PENDING_WINDOWS) {
                finishWindow(pendingWindows.remove());
            }
        }
        while (!pendingWindows.isEmpty()) {
            finishWindow(pendingWindows.remove());
        }
        progress.finishRun();
    }

    private PendingWindow startWindow(ImportWindow window) {
        PendingWindow pending = new PendingWindow(window, new ArrayList<>(), new HashMap<>());
        Map<String, Dependency> dependenciesByCustomer = new HashMap<>();
        for (Batch batch : window.batches()) {
            writer.selectJurisdiction(batch);
            String customerId = batch.target().customerId();
            Dependency dependency = dependenciesByCustomer.get(customerId);
            // The batch with the last idempotency key declares that all are stored.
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
        }
        return pending;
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
            if (fatalError.get() == null) {
                writer.writeBatch(batch);
            }
            return new BatchResult(batch.operations().size(), List.of());
        } catch (WriteConflictException e) {
            List<Long> lineNumbers = e.getKeys().stream()
                    .flatMap(key -> batch.lineNumbersByKey().getOrDefault(key, List.of()).stream())
                    .toList();
            return new BatchResult(batch.operations().size() - e.getKeys().size(), rejectLines(lineNumbers, e));
        } catch (DomicileException e) {
            if (e.isRetryable()) {
                fatalError.compareAndSet(null, e);
            }
            return new BatchResult(0, rejectLines(batch.lineNumbers(), e));
        } catch (CommandException e) {
            return new BatchResult(0, rejectLines(batch.lineNumbers(), e));
        } finally {
            bytePermits.release(permitCount);
        }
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
