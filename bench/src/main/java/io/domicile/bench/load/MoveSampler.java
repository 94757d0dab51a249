package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.LocalNode;
import io.domicile.bench.check.ContentGenerator;
import io.domicile.bench.check.MarkerReader;
import io.domicile.bench.check.Violation;
import io.domicile.bench.check.ViolationLog;
import io.domicile.bench.report.BenchReport;
import io.domicile.client.Move;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks a sample of the moves at the moment when they report {@code done}: it searches the source's files for the
 * customer, and verifies the receipt. A move is never queued, because a later search would miss a late erasure.
 */
final class MoveSampler {
    private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The pause after a check, as a multiple of its duration. The checks then use at most a tenth of one core. */
    private static final int PAUSE_FACTOR = 9;

    /** The nodes share the device and the memory bandwidth, so the searches read at most 40 MB/s on average. */
    private static final long MIN_NANOS_PER_BYTE = 25;

    private static final long BUSY = Long.MAX_VALUE;

    private final BenchCluster cluster;
    private final List<LocalNode> localNodes;
    private final ContentGenerator contents;
    private final RunClock clock;
    private final ViolationLog violations;
    private final Executor executor;
    private final AtomicLong nextCheckNanos = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong checkedCount = new AtomicLong();

    MoveSampler(BenchCluster cluster, ContentGenerator contents, RunContext context, Executor executor)
            throws IOException {
        this.cluster = cluster;
        this.contents = contents;
        this.executor = executor;
        localNodes = cluster.listLocalNodes();
        clock = context.clock();
        violations = context.violations();
    }

    /** Starts a check if one is due. The customer must not move until it completes. Any thread may call it. */
    Optional<CompletableFuture<Void>> offerDoneMove(int customerIndex, Move move, String source) {
        long dueNanos = nextCheckNanos.get();
        if (clock.getNanos() < dueNanos || !nextCheckNanos.compareAndSet(dueNanos, BUSY)) {
            return Optional.empty();
        }
        return Optional.of(CompletableFuture.runAsync(() -> checkMove(customerIndex, move, source), executor));
    }

    BenchReport.MoveChecks summarizeChecks() {
        return new BenchReport.MoveChecks(checkedCount.get(), localNodes.isEmpty() ? 0 : checkedCount.get());
    }

    private void checkMove(int customerIndex, Move move, String source) {
        long startNanos = clock.getNanos();
        SortedSet<Path> files = new TreeSet<>();
        MarkerReader reader = new MarkerReader(contents, customerIndex, (file, index) -> {
            if (index == customerIndex) {
                files.add(file);
            }
        });
        try {
            searchJurisdiction(reader, source);
            if (!files.isEmpty()) {
                String detail = "move " + move.moveId() + " is done, but its marker is in " + files;
                violations.addResult(customerIndex, new Violation(Violation.Kind.FOREIGN_COPY, detail));
            }
            cluster.findReceiptError(move, source)
                    .map(error -> new Violation(Violation.Kind.INVALID_RECEIPT, "move " + move.moveId() + ": " + error))
                    .ifPresent(violation -> violations.addResult(customerIndex, violation));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        checkedCount.incrementAndGet();
        long endNanos = clock.getNanos();
        nextCheckNanos.set(Math.max(
                endNanos + Math.max(MIN_PAUSE_NANOS, PAUSE_FACTOR * (endNanos - startNanos)),
                startNanos + reader.getByteCount() * MIN_NANOS_PER_BYTE));
    }

    private void searchJurisdiction(MarkerReader reader, String jurisdiction) throws IOException {
        for (LocalNode node : localNodes) {
            if (node.jurisdiction().equals(jurisdiction)) {
                for (Path directory : node.listDirectories()) {
                    reader.readDirectory(directory);
                }
            }
        }
    }
}
