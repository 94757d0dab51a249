package io.domicile.cli.operator;

import io.domicile.cli.console.Console;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.client.CustomerPage;
import io.domicile.client.CustomerQuery;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ListSlice;
import io.domicile.client.OperatorCalls;
import io.domicile.client.internal.TransactionAuditor;
import io.domicile.client.internal.TransactionAuditor.PartialTransaction;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Searches all customers of a recovered jurisdiction for the transactions of which only some parts have survived. */
final class TransactionCheck {
    /** Each customer can have 512 links in flight, which must stay below the client's limit of requests. */
    private static final int CUSTOMERS_PER_BATCH = 128;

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

    private final DomicileClient client;
    private final TransactionAuditor auditor;
    private final ProgressThrottle progress;

    TransactionCheck(DomicileClient client, Console console) {
        this.client = client;
        auditor = new TransactionAuditor(client.getJurisdiction(), request -> sendStep(request, MAX_RETRY_COUNT));
        progress = new ProgressThrottle(console::printProgress);
    }

    /** Returns the partial transactions that were decided after {@code since}, oldest first. */
    List<Finding> checkTransactions(Instant since, boolean quarantines) {
        long afterTime = ChronoUnit.MICROS.between(Instant.EPOCH, since);
        Set<PartialTransaction> found = new LinkedHashSet<>();
        for (boolean listsQuarantined : List.of(false, true)) {
            checkCustomers(
                    new CustomerQuery(Limits.MAX_HTTP_LISTED_CUSTOMERS, ListSlice.ALL, listsQuarantined, ""),
                    afterTime,
                    found);
        }
        if (quarantines) {
            runInBatches(
                    found.stream().flatMap(each -> each.customers().stream()).distinct(),
                    auditor::quarantineCustomer,
                    _ -> {});
        }
        return found.stream()
                .sorted(Comparator.comparingLong(PartialTransaction::decisionTime))
                .map(each -> new Finding(
                        Instant.EPOCH
                                .plus(each.decisionTime(), ChronoUnit.MICROS)
                                .toString(),
                        each.customers().stream().map(Digest::toString).toList(),
                        each.missingCustomers().stream().map(Digest::toString).toList()))
                .toList();
    }

    private void checkCustomers(CustomerQuery first, long afterTime, Set<PartialTransaction> found) {
        long customerCount = 0;
        for (Optional<CustomerQuery> query = Optional.of(first); query.isPresent(); ) {
            CustomerPage page = OperatorCalls.listDigests(client, query.get());
            runInBatches(
                    page.customers().stream().map(CustomerPage.Entry::digest),
                    digest -> auditor.checkCustomer(digest, afterTime),
                    found::addAll);
            customerCount += page.customers().size();
            String message = "checked the transactions of " + customerCount + " customers";
            progress.reportProgress(() -> message);
            query = page.nextQuery();
        }
    }

    private static <T> void runInBatches(
            Stream<Digest> digests, Function<Digest, CompletableFuture<T>> starter, Consumer<T> onResult) {
        digests.gather(Gatherers.windowFixed(CUSTOMERS_PER_BATCH))
                .forEach(batch ->
                        batch.stream().map(starter).toList().forEach(future -> onResult.accept(future.join())));
    }

    private CompletableFuture<LinkPage> sendStep(Request request, int retryCount) {
        return OperatorCalls.sendRequest(client, request)
                .thenApply(Response::getLinkPage)
                .exceptionallyCompose(error -> {
                    if (error.getCause() instanceof DomicileException failure) {
                        if (failure.getCode() == ErrorCode.RECORDS_DAMAGED) {
                            return CompletableFuture.completedFuture(LinkPage.getDefaultInstance());
                        } else if (failure.isRetryable() && retryCount > 0) {
                            Executor delayed =
                                    CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
                            return CompletableFuture.completedFuture(request)
                                    .thenComposeAsync(_ -> sendStep(request, retryCount - 1), delayed);
                        }
                    }
                    return CompletableFuture.failedFuture(error);
                });
    }
}
