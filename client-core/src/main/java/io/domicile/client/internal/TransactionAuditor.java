package io.domicile.client.internal;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerListEntry;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionAudit;
import io.domicile.protocol.wire.TransactionLink;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One search for the transactions across customers of which a recovery has kept only some parts. Each part that has survived names its
 * counterparts in a link, and they must have the same link. Its stages run on any thread.
 */
public final class TransactionAuditor {
    /** One batch of a listing, so that each is a short step of the shard. Each customer then takes a request anyway. */
    private static final int PAGE_CUSTOMER_COUNT = 100;

    /** Each customer can have 512 links in flight, which must stay below the client's limit of requests. */
    private static final int CUSTOMERS_PER_BATCH = 128;

    /** The client repeats a request until its timeout. A customer who is still moving after this many has no reachable home. */
    private static final int MAX_MOVING_ATTEMPT_COUNT = 3;

    /**
     * A transaction that is applied at one customer and missing at others. Each surviving part yields an equal result.
     *
     * @param customers those that have taken part
     * @param missingCustomers those of them that lack their part
     */
    public record PartialTransaction(long decisionTime, List<Digest> customers, List<Digest> missingCustomers) {}

    /**
     * What a search has found.
     *
     * @param partialTransactions oldest first
     * @param uncheckedCustomers those whose links could not all be read or evaluated, or whose quarantine is unconfirmed
     * @param erasedCustomers those who were erased since the start time, with their parts and all but their newest links
     */
    public record Result(
            List<PartialTransaction> partialTransactions,
            List<Digest> uncheckedCustomers,
            List<Digest> erasedCustomers) {}

    private final Topology topology;
    private final String jurisdiction;
    private final long startTime;
    private final Function<Request, CompletableFuture<Response>> sender;
    private final Set<PartialTransaction> partialTransactions = ConcurrentHashMap.newKeySet();
    private final Set<Digest> uncheckedCustomers = new ConcurrentSkipListSet<>();
    private final Set<Digest> erasedCustomers = new ConcurrentSkipListSet<>();

    /** Those whose state may precede {@link #startTime}, so that they can lack earlier parts. */
    private final Set<Digest> rolledBackCustomers = ConcurrentHashMap.newKeySet();

    /** For each customer abroad who has a part of a partial transaction, its link. */
    private final Map<Digest, TransactionLink> partialLinksAbroad = new ConcurrentHashMap<>();

    /**
     * Covers the transactions that were decided after {@code startTime}, in microseconds. For any failure that is not
     * {@link #isFinalFailure}, {@code sender} repeats the request or fails its future.
     */
    public TransactionAuditor(
            Topology topology,
            String jurisdiction,
            long startTime,
            Function<Request, CompletableFuture<Response>> sender) {
        this.topology = topology;
        this.jurisdiction = jurisdiction;
        this.startTime = startTime;
        this.sender = sender;
    }

    /** Returns whether the search continues after an answer to {@code request} with {@code code}. */
    public static boolean isFinalFailure(Request request, FailureCode code) {
        return request.hasTransactionAudit()
                && (code == FailureCode.FAILURE_CODE_RECORDS_DAMAGED
                        || (code == FailureCode.FAILURE_CODE_MOVING
                                && (request.getTransactionAudit().hasListLinks()
                                        || request.getTransactionAudit().hasPartialLink())));
    }

    /**
     * Checks the residents, and the customers who may have left since the start time. Call it once.
     *
     * @param quarantines it then quarantines the customers who have taken part in a partial transaction
     * @param progressListener receives the number of customers in each page that has been checked
     */
    public CompletableFuture<Result> searchJurisdiction(boolean quarantines, IntConsumer progressListener) {
        long earliestTime = Math.max(0, startTime - Limits.MIN_LINK_LIFETIME_MICROS);
        return checkCustomers(Digest.MIN, startTime, digest -> checkLinks(digest, startTime, 1), progressListener)
                .thenCompose(done -> rolledBackCustomers.isEmpty() || earliestTime == startTime
                        ? CompletableFuture.completedFuture(null)
                        : checkCustomers(
                                Digest.MIN,
                                earliestTime,
                                digest -> checkEarlierLinks(digest, earliestTime),
                                progressListener))
                .thenCompose(done -> {
                    List<PartialTransaction> found = partialTransactions.stream()
                            .sorted(Comparator.comparingLong(PartialTransaction::decisionTime))
                            .toList();
                    List<Digest> marked = found.stream()
                            .flatMap(each -> quarantines ? each.customers().stream() : Stream.empty())
                            .distinct()
                            .toList();
                    return runInBatches(marked, this::quarantineCustomer)
                            .thenApply(committed ->
                                    new Result(found, List.copyOf(uncheckedCustomers), List.copyOf(erasedCustomers)));
                });
    }

    private CompletableFuture<Void> quarantineCustomer(Digest digest) {
        TransactionAudit.Builder step = TransactionAudit.newBuilder().setQuarantine(true);
        TransactionLink link = partialLinksAbroad.get(digest);
        return sendStep(digest, link == null ? step : step.setPartialLink(link)).thenAccept(response -> {
            if (link != null && (response.hasFailure() || response.getLinkPage().getIsIncomplete())) {
                uncheckedCustomers.add(digest);
            }
        });
    }

    private CompletableFuture<Void> checkCustomers(
            Digest first,
            long departedAfterTime,
            Function<Digest, CompletableFuture<?>> checker,
            IntConsumer progressListener) {
        Digest last = topology.getLastDigest(topology.partitionCount() - 1);
        ListCustomers command = ListCustomers.newBuilder()
                .setLastDigestHigh(last.high())
                .setLastDigestLow(last.low())
                .setLimit(PAGE_CUSTOMER_COUNT)
                .setOmitsIds(true)
                .setDepartedAfterTime(departedAfterTime)
                .build();
        // No caller waits for a page, so its clock stands still.
        return new ListCollector(
                        topology,
                        command,
                        request -> sendRequest(request).thenApply(Response::getCustomerList),
                        () -> 0)
                .collectPage(first)
                .thenCompose(page -> runInBatches(
                                page.entries().stream()
                                        .map(TransactionAuditor::getDigest)
                                        .toList(),
                                checker)
                        .thenCompose(done -> {
                            progressListener.accept(page.entries().size());
                            Digest next = page.next();
                            return next == null
                                    ? CompletableFuture.completedFuture(null)
                                    : checkCustomers(next, departedAfterTime, checker, progressListener);
                        }));
    }

    private static Digest getDigest(CustomerListEntry entry) {
        return new Digest(entry.getDigestHigh(), entry.getDigestLow());
    }

    private static CompletableFuture<Void> runInBatches(
            List<Digest> digests, Function<Digest, CompletableFuture<?>> starter) {
        CompletableFuture<Void> chain = CompletableFuture.completedFuture(null);
        for (int start = 0; start < digests.size(); start += CUSTOMERS_PER_BATCH) {
            List<Digest> batch = digests.subList(start, Math.min(digests.size(), start + CUSTOMERS_PER_BATCH));
            chain = chain.thenCompose(done -> awaitAll(batch.stream().map(starter)));
        }
        return chain;
    }

    /** A customer who is damaged on every replica has no links, and serves no part. */
    private CompletableFuture<Void> checkLinks(Digest digest, long afterTime, int attemptCount) {
        return sendStep(digest, TransactionAudit.newBuilder().setListLinks(afterTime))
                .thenCompose(response -> {
                    boolean isMoving = response.getFailure().getCode() == FailureCode.FAILURE_CODE_MOVING;
                    if (isMoving && attemptCount < MAX_MOVING_ATTEMPT_COUNT) {
                        return checkLinks(digest, afterTime, attemptCount + 1);
                    }
                    LinkPage page = response.getLinkPage();
                    if (isMoving || page.getIsIncomplete()) {
                        uncheckedCustomers.add(digest);
                    }
                    if (page.getIsErased()) {
                        erasedCustomers.add(digest);
                    }
                    // A state with a later link has all earlier parts.
                    if (page.getIsRolledBack() && afterTime == startTime && page.getLinksCount() == 0) {
                        rolledBackCustomers.add(digest);
                    }
                    return awaitAll(page.getLinksList().stream()
                                    .map(link -> checkLink(digest, link, page.getIsFromAbroad(), other -> true)))
                            .thenCompose(done -> page.getNextAfterTime() == 0
                                    ? CompletableFuture.completedFuture(null)
                                    : checkLinks(digest, page.getNextAfterTime(), 1));
                });
    }

    /** Checks the parts of the {@link #rolledBackCustomers} in the links from {@code afterTime} to {@link #startTime}. */
    private CompletableFuture<Void> checkEarlierLinks(Digest digest, long afterTime) {
        return sendStep(digest, TransactionAudit.newBuilder().setListLinks(afterTime))
                .thenCompose(response -> {
                    LinkPage page = response.getLinkPage();
                    return awaitAll(page.getLinksList().stream()
                                    .filter(link -> link.getDecisionTime() <= startTime)
                                    .map(link -> checkLink(
                                            digest, link, page.getIsFromAbroad(), rolledBackCustomers::contains)))
                            .thenCompose(done -> page.getNextAfterTime() == 0 || page.getNextAfterTime() >= startTime
                                    ? CompletableFuture.completedFuture(null)
                                    : checkEarlierLinks(digest, page.getNextAfterTime()));
                });
    }

    private CompletableFuture<Void> checkLink(
            Digest digest, TransactionLink link, boolean isAbroad, Predicate<Digest> mayLackPart) {
        List<Digest> counterparts = Digest.joinHalves(link.getCounterpartDigestsList());
        List<CompletableFuture<Boolean>> answers = counterparts.stream()
                .map(other -> mayLackPart.test(other)
                        ? checkMissingPart(digest, other, link)
                        : CompletableFuture.completedFuture(false))
                .toList();
        return awaitAll(answers.stream()).thenRun(() -> {
            List<Digest> missing = IntStream.range(0, answers.size())
                    .filter(index -> answers.get(index).join())
                    .mapToObj(counterparts::get)
                    .sorted()
                    .toList();
            if (!missing.isEmpty()) {
                if (isAbroad) {
                    partialLinksAbroad.put(digest, link);
                }
                // The counterparts of a restore need not share a transaction with each other.
                List<Digest> others = link.getIsRestore() ? missing : counterparts;
                partialTransactions.add(new PartialTransaction(
                        link.getDecisionTime(),
                        Stream.concat(Stream.of(digest), others.stream())
                                .sorted()
                                .toList(),
                        missing));
            }
        });
    }

    /** Returns whether {@code digest} lacks its part of the {@code link} of {@code linkOwner}, or has only an intent that its decider will abort. */
    private CompletableFuture<Boolean> checkMissingPart(Digest linkOwner, Digest digest, TransactionLink link) {
        return findLink(digest, link).thenCompose(part -> {
            if (part.getDeciderDigestCount() == 0) {
                if (part.getIsUnknownId() && link.getPrecedesLostMove()) {
                    uncheckedCustomers.add(linkOwner);
                }
                // A counterpart of another stay need never have been here.
                return CompletableFuture.completedFuture(
                        part.getLacksLink() || (part.getIsUnknownId() && !link.getIsFromOtherStay()));
            }
            // The decider can have left after a resolve that followed the first answer.
            return findLink(Digest.joinHalves(part.getDeciderDigestList()).get(0), link)
                    .thenCompose(decider -> decider.getDeniesCommit()
                            ? findLink(digest, link)
                                    .thenApply(again -> again.getLacksLink() || again.getDeciderDigestCount() > 0)
                            : CompletableFuture.completedFuture(false));
        });
    }

    private CompletableFuture<LinkPage> findLink(Digest digest, TransactionLink link) {
        return sendStep(digest, TransactionAudit.newBuilder().setFindLink(link)).thenApply(Response::getLinkPage);
    }

    private static CompletableFuture<Void> awaitAll(Stream<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Response> sendStep(Digest digest, TransactionAudit.Builder step) {
        return sendRequest(Request.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setTransactionAudit(step));
    }

    private CompletableFuture<Response> sendRequest(Request.Builder request) {
        return sender.apply(request.setIssuer(jurisdiction).build());
    }
}
