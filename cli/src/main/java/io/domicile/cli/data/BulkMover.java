package io.domicile.cli.data;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Problems;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.cli.operator.MoveWaiter;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.client.PlacementOptions;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.pki.MoveJson;
import io.domicile.server.pki.ReceiptJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Moves many customers to one home. Their receipts are its only state, and an unfinished move can be requested again. */
final class BulkMover {
    /** A move takes a few seconds, most of them for the purge that it shares with other moves. */
    private static final int MAX_RUNNING_MOVES = 4_000;

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_STARTING_MOVES = 256;
    private static final int MAX_START_ATTEMPTS = 3;

    private final Console console;
    private final Router router;
    private final String home;
    private final String destination;
    private final Path receiptDirectory;
    private final Duration timeout;
    private final ProgressThrottle throttle;
    private final Semaphore permits = new Semaphore(MAX_RUNNING_MOVES);
    private final Semaphore startPermits = new Semaphore(MAX_STARTING_MOVES);
    private final AtomicInteger movedCount = new AtomicInteger();
    private final AtomicInteger skippedCount = new AtomicInteger();
    private final AtomicInteger failedCount = new AtomicInteger();

    /** An outage or a file error would make all further moves fail too. */
    private volatile boolean isStopping;

    /** {@code skippedCount} customers had a receipt before the command. */
    private record Result(int customerCount, int movedCount, int skippedCount, int failedCount) {
        String formatText() {
            return "moved %d of %d customers; %d had a receipt already, and %d failed"
                    .formatted(movedCount, customerCount, skippedCount, failedCount);
        }
    }

    /** {@code timeout} applies to each move. */
    BulkMover(Console console, Router router, String home, Path receiptDirectory, Duration timeout) {
        this.console = console;
        this.router = router;
        this.home = home;
        this.receiptDirectory = receiptDirectory;
        this.timeout = timeout;
        destination = router.getJurisdictionOfRegion(home);
        throttle = new ProgressThrottle(console::printProgress);
    }

    /** Prints the result, and fails unless every customer has a receipt. */
    void moveCustomers(Set<String> customerIds) throws IOException, InterruptedException {
        CommandException.requireArgument(
                Files.isWritable(Files.createDirectories(receiptDirectory)),
                "--receipts " + receiptDirectory + " is not writable");
        for (String customerId : customerIds) {
            if (!isStopping) {
                acquirePermits(permits, 1, customerIds.size());
                acquirePermits(startPermits, 1, customerIds.size());
                Thread.startVirtualThread(() -> runMove(customerId));
            }
        }
        acquirePermits(permits, MAX_RUNNING_MOVES, customerIds.size());
        Result result = getResult(customerIds.size());
        console.printResult(result, result::formatText);
        if (result.failedCount() > 0) {
            throw new CommandException(
                    "moves_incomplete",
                    "%d customers have no receipt; resolve the errors above or remove those ids from the list, and repeat the command to resume"
                            .formatted(result.customerCount() - result.movedCount() - result.skippedCount()));
        }
    }

    private void acquirePermits(Semaphore semaphore, int permitCount, int customerCount) throws InterruptedException {
        do {
            throttle.reportProgress(() -> getResult(customerCount).formatText());
        } while (!semaphore.tryAcquire(permitCount, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
    }

    private Result getResult(int customerCount) {
        return new Result(customerCount, movedCount.get(), skippedCount.get(), failedCount.get());
    }

    private void runMove(String customerId) {
        boolean isStarting = true;
        try {
            // The suffix distinguishes ids that differ only in characters that a file name cannot have.
            Path receiptFile = receiptDirectory.resolve(customerId.replaceAll("[^A-Za-z0-9-]", "_") + "."
                    + UUID.nameUUIDFromBytes(customerId.getBytes(StandardCharsets.UTF_8)) + ".json");
            if (Files.exists(receiptFile)) {
                requireArrival(customerId);
                skippedCount.incrementAndGet();
            } else {
                StartedMove started = startMove(customerId);
                isStarting = false;
                startPermits.release();
                CommandFiles.writeJson(receiptFile, waitForReceipt(started));
                movedCount.incrementAndGet();
            }
        } catch (RuntimeException e) {
            ProblemJson problem = Problems.create(e);
            if (problem.retryable() || problem.code().equals("timeout") || e instanceof UncheckedIOException) {
                isStopping = true;
            }
            failedCount.incrementAndGet();
            console.printProgress(
                    Console.escapeControlCharacters(customerId + ": " + problem.code() + ": " + problem.detail()));
        } finally {
            startPermits.release(isStarting ? 1 : 0);
            permits.release();
        }
    }

    /** A source refuses moves as overloaded while its queue is full, which sets the pace. */
    private StartedMove startMove(String customerId) {
        long startNanos = System.nanoTime();
        for (int failureCount = 0; ; ) {
            try {
                return StartedMove.startAtSource(router, customerId, home, PlacementOptions.DEFAULT);
            } catch (DomicileException e) {
                boolean isPaced =
                        e.getCode() == ErrorCode.OVERLOADED && System.nanoTime() - startNanos < timeout.toNanos();
                if (!isPaced && (!e.isRetryable() || ++failureCount == MAX_START_ATTEMPTS)) {
                    throw e;
                }
            }
        }
    }

    private ReceiptJson waitForReceipt(StartedMove started) {
        Move move = MoveWaiter.waitUntilFinished(
                started.source()::getMove, started.move(), timeout, POLL_INTERVAL, _ -> {});
        ReceiptJson receipt = MoveJson.of(move).receipt();
        if (receipt == null) {
            throw new CommandException("move_aborted", "move " + move.moveId() + " was aborted; the customer stays");
        }
        return receipt;
    }

    /** Refuses the receipt of an earlier relocation. With the source's credentials, only its hint is known. */
    private void requireArrival(String customerId) {
        String jurisdiction;
        try {
            jurisdiction = router.route(customerId, client -> client.locate(customerId))
                    .jurisdiction();
        } catch (DomicileException e) {
            jurisdiction = e.getHintJurisdiction()
                    .filter(_ -> e.getCode() == ErrorCode.WRONG_JURISDICTION)
                    .orElseThrow(() -> e);
        }
        CommandException.requireArgument(
                jurisdiction.equals(destination),
                "it has a receipt in %s, but resides in %s; use an empty directory for a new relocation"
                        .formatted(receiptDirectory, jurisdiction));
    }
}
