package io.domicile.client.internal;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.TransactionAudit;
import io.domicile.protocol.wire.TransactionLink;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the transactions across customers of which a recovery has kept only some parts. Each part that has survived names its
 * counterparts in a link, and they must have the same link. Thread-safe.
 */
public final class TransactionAuditor {
    /**
     * A transaction that is applied at one customer and missing at others. Each surviving part yields an equal result.
     *
     * @param customers those that have taken part
     * @param missingCustomers those of them that lack their part
     */
    public record PartialTransaction(long decisionTime, List<Digest> customers, List<Digest> missingCustomers) {}

    private final String jurisdiction;
    private final Function<Request, CompletableFuture<LinkPage>> sender;

    /** For a customer who is damaged on every replica, {@code sender} returns an empty page. */
    public TransactionAuditor(String jurisdiction, Function<Request, CompletableFuture<LinkPage>> sender) {
        this.jurisdiction = jurisdiction;
        this.sender = sender;
    }

    /** Returns the partial transactions that {@code digest} has applied after {@code afterTime}, in microseconds. */
    public CompletableFuture<List<PartialTransaction>> checkCustomer(Digest digest, long afterTime) {
        return checkPages(digest, afterTime, new ArrayList<>());
    }

    public CompletableFuture<LinkPage> quarantineCustomer(Digest digest) {
        return sendStep(digest, TransactionAudit.newBuilder().setQuarantine(true));
    }

    private CompletableFuture<List<PartialTransaction>> checkPages(
            Digest digest, long afterTime, List<PartialTransaction> found) {
        return sendStep(digest, TransactionAudit.newBuilder().setListLinks(afterTime))
                .thenCompose(page -> {
                    List<CompletableFuture<PartialTransaction>> checks = page.getLinksList().stream()
                            .map(link -> checkLink(digest, link))
                            .toList();
                    return collectResults(checks).thenCompose(results -> {
                        results.stream()
                                .filter(result -> !result.missingCustomers().isEmpty())
                                .forEach(found::add);
                        return page.getNextAfterTime() == 0
                                ? CompletableFuture.completedFuture(found)
                                : checkPages(digest, page.getNextAfterTime(), found);
                    });
                });
    }

    private CompletableFuture<PartialTransaction> checkLink(Digest digest, TransactionLink link) {
        List<Digest> counterparts = Digest.joinHalves(link.getCounterpartDigestsList());
        return collectResults(counterparts.stream()
                        .map(other ->
                                sendStep(other, TransactionAudit.newBuilder().setFindLink(link)))
                        .toList())
                .thenApply(answers -> new PartialTransaction(
                        link.getDecisionTime(),
                        Stream.concat(Stream.of(digest), counterparts.stream())
                                .sorted()
                                .toList(),
                        IntStream.range(0, answers.size())
                                .filter(index -> answers.get(index).getLacksLink())
                                .mapToObj(counterparts::get)
                                .sorted()
                                .toList()));
    }

    private static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<LinkPage> sendStep(Digest digest, TransactionAudit.Builder step) {
        return sender.apply(Request.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setIssuer(jurisdiction)
                .setTransactionAudit(step)
                .build());
    }
}
