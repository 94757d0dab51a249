package io.domicile.cli.operator;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.OperatorCalls;
import io.domicile.client.internal.TransactionAuditor;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Searches all customers of a recovered jurisdiction for the transactions of which only some parts have survived. */
final class TransactionCheck {
    private static final int MAX_RETRY_COUNT = 20;
    private static final long RETRY_DELAY_MILLIS = 200;

    /**
     * One partial transaction.
     *
     * @param customers the digests of those who are known to have taken part
     * @param missingAt the digests of those who lack their part
     */
    record Finding(String decidedAt, List<String> customers, List<String> missingAt) {
        String formatLine() {
            return "Partial: the transaction of %s between customers %s is missing at %s."
                    .formatted(decidedAt, String.join(", ", customers), String.join(", ", missingAt));
        }
    }

    /**
     * The outcome of a search.
     *
     * @param partialTransactions oldest first within each jurisdiction
     * @param uncheckedCustomers the digests of those whose links could not all be read
     * @param erasedCustomers the digests of those who were erased in the searched time
     */
    record Result(List<Finding> partialTransactions, List<String> uncheckedCustomers, List<String> erasedCustomers) {
        static final Result EMPTY = new Result(List.of(), List.of(), List.of());

        Result mergeWith(Result other) {
            return new Result(
                    concatenateLists(partialTransactions, other.partialTransactions),
                    concatenateLists(uncheckedCustomers, other.uncheckedCustomers),
                    concatenateLists(erasedCustomers, other.erasedCustomers));
        }

        List<String> formatLines() {
            List<String> lines = new ArrayList<>();
            partialTransactions.forEach(finding -> lines.add(finding.formatLine()));
            uncheckedCustomers.forEach(
                    digest -> lines.add(
                            "Unchecked: customer " + digest
                                    + " has transactions that cannot be listed, or one that names an id that is unknown here. A counterpart here may lack its part, or be lost."));
            erasedCustomers.forEach(digest -> lines.add("Erased: customer " + digest
                    + " was erased in the searched time, so only its latest counterparts could be checked."));
            return lines;
        }

        void requireAllChecked() {
            if (!uncheckedCustomers.isEmpty()) {
                throw new CommandException(
                        "customers_unchecked",
                        ("the transactions of %d customers are unchecked; run 'transaction check' once those who have left have"
                                        + " arrived and are intact, or else compare their records with their counterparts'")
                                .formatted(uncheckedCustomers.size()));
            }
        }

        private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
            return Stream.concat(first.stream(), second.stream()).toList();
        }
    }

    private final DomicileClient client;
    private final ProgressThrottle progress;

    TransactionCheck(DomicileClient client, Console console) {
        this.client = client;
        progress = new ProgressThrottle(console::printProgress);
    }

    /** Searches the transactions that were decided after {@code startTime}, in microseconds. */
    Result checkTransactions(long startTime, boolean quarantines) {
        AtomicLong customerCount = new AtomicLong();
        TransactionAuditor.Result result = new TransactionAuditor(
                        client.getTopology(),
                        client.getJurisdiction(),
                        startTime,
                        request -> sendStep(request, MAX_RETRY_COUNT))
                .searchJurisdiction(quarantines, pageSize -> {
                    String message = "checked the transactions of " + customerCount.addAndGet(pageSize) + " customers";
                    progress.reportProgress(() -> message);
                })
                .join();
        return new Result(
                result.partialTransactions().stream()
                        .map(each -> new Finding(
                                formatTime(each.decisionTime()),
                                formatDigests(each.customers()),
                                formatDigests(each.missingCustomers())))
                        .toList(),
                formatDigests(result.uncheckedCustomers()),
                formatDigests(result.erasedCustomers()));
    }

    static String formatTime(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }

    private static List<String> formatDigests(List<Digest> digests) {
        return digests.stream().map(Digest::toString).toList();
    }

    private CompletableFuture<Response> sendStep(Request request, int retryCount) {
        return OperatorCalls.sendRequest(client, request).exceptionallyCompose(error -> {
            if ((error instanceof CompletionException ? error.getCause() : error)
                    instanceof DomicileException failure) {
                Failure answer = OperatorCalls.getFailure(failure);
                if (TransactionAuditor.isFinalFailure(request, answer.getCode())) {
                    return CompletableFuture.completedFuture(
                            Response.newBuilder().setFailure(answer).build());
                } else if (failure.isRetryable() && retryCount > 0) {
                    Executor delayed = CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
                    return CompletableFuture.completedFuture(request)
                            .thenComposeAsync(_ -> sendStep(request, retryCount - 1), delayed);
                }
            }
            return CompletableFuture.failedFuture(error);
        });
    }
}
