package io.domicile.client.internal;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.FeedCursor;
import io.domicile.protocol.wire.ReadChanges;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects one page of a change feed from the short answers of shards. It asks several partitions ahead, and uses their answers in
 * order. The page ends when it is full, when a round ends with events, or at {@link #expirePage}. Thread-safe.
 */
public final class FeedCollector {
    /** The caller expires a page after this time. It is shorter than the wait of an erasure, which therefore need not find the page. */
    public static final long POLL_MILLIS = 1_000;

    /** A page ends with the answer that reaches this size. */
    public static final int PAGE_BYTES = 1 << 20;

    private static final int MAX_OPEN_REQUEST_COUNT = 16;

    /** The answers to a residence check for a customer who has left, and may be about to return. */
    private static final Set<FailureCode> ABSENCE_CODES = Set.of(
            FailureCode.FAILURE_CODE_WRONG_JURISDICTION,
            FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND,
            FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
            FailureCode.FAILURE_CODE_MOVING);

    /** Sends the requests of a feed. */
    public interface Sender {
        /** Adds the issuer. The result fails if the request does. */
        CompletableFuture<Response> sendRequest(Request.Builder request);

        /** Returns the code of the {@code error} of a request. */
        FailureCode getFailureCode(Throwable error);
    }

    /** One page, and the position after it. */
    public record Page(List<ChangeEvent> events, FeedCursor cursor) {}

    private final Topology topology;
    private final Sender sender;
    private final FeedPosition position;
    private CompletableFuture<Page> result = new CompletableFuture<>();
    private final List<ChangeEvent> events = new ArrayList<>();

    /** The first answers of the partitions that follow the current one. */
    private final Queue<CompletableFuture<Response>> prefetchedAnswers = new ArrayDeque<>();

    private long pageBytes;
    private long windowStartBytes;
    private boolean hasAdvanced;
    private boolean isExpired;
    private boolean isFinished;

    /** {@code acceptsGaps} holds for this page only, unlike the field of {@code start}. */
    public FeedCollector(Topology topology, Sender sender, FeedCursor start, boolean acceptsGaps) {
        this.topology = topology;
        this.sender = sender;
        position = new FeedPosition(start, acceptsGaps);
    }

    /** Returns the cursors of {@code rangeCount} ranges, which is at most the number of partitions. */
    public static CompletableFuture<List<FeedCursor>> openFeed(
            Topology topology, Sender sender, boolean startsWithSnapshot, int rangeCount) {
        List<CompletableFuture<Response>> answers = IntStream.range(0, topology.partitionCount())
                .mapToObj(topology::getFirstDigest)
                .map(first -> sender.sendRequest(Request.newBuilder()
                        .setDigestHigh(first.high())
                        .setDigestLow(first.low())
                        .setReadChanges(ReadChanges.newBuilder().setOpensFeed(true))))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(ignored -> {
                    int incarnation = answers.stream()
                            .mapToInt(answer -> answer.join().getIncarnation())
                            .min()
                            .orElseThrow();
                    long[] openingTimes = answers.stream()
                            .mapToLong(answer ->
                                    answer.join().getChangePage().getWindow().getEndTime())
                            .toArray();
                    List<FeedCursor> cursors = new ArrayList<>();
                    for (long range = 0; range < rangeCount; range++) {
                        int first = (int) (range * openingTimes.length / rangeCount);
                        int end = (int) ((range + 1) * openingTimes.length / rangeCount);
                        cursors.add(FeedPosition.createCursor(
                                topology,
                                incarnation,
                                first,
                                Arrays.copyOfRange(openingTimes, first, end),
                                startsWithSnapshot));
                    }
                    return cursors;
                });
    }

    /** Call it once. The result fails only if the first request does; a later failure ends the page. */
    public CompletableFuture<Page> collectPage() {
        CompletableFuture<Page> future = result;
        awaitAnswer(sender.sendRequest(position.createRequest(topology, 0)));
        return future;
    }

    /** Ends the page now, or with the first answer if there has been none. */
    public void expirePage() {
        Runnable completion;
        synchronized (this) {
            isExpired = true;
            completion = hasAdvanced && !isFinished ? finishPage() : () -> {};
        }
        completion.run();
    }

    private void awaitAnswer(CompletableFuture<Response> answer) {
        var unused = answer.whenComplete(
                (response, error) -> selectNextStep(response, error).run());
    }

    /** Returns what must run without the lock, since it may run the caller's callbacks. */
    private synchronized Runnable selectNextStep(@Nullable Response response, @Nullable Throwable error) {
        if (isFinished) {
            return () -> {};
        } else if (error != null && ABSENCE_CODES.contains(sender.getFailureCode(error)) && position.tryRemoveKey()) {
            return requestCurrentPartition();
        } else if (error != null) {
            return hasAdvanced ? finishPage() : () -> result.completeExceptionally(error);
        }
        ChangePage page = Objects.requireNonNull(response).getChangePage();
        int remainingCount = position.countRemainingPartitions();
        position.passPage(topology, page);
        events.addAll(page.getEventsList());
        pageBytes += page.getSerializedSize();
        hasAdvanced = true;
        if (isExpired || pageBytes >= PAGE_BYTES || (position.isAtRoundStart() && !events.isEmpty())) {
            return finishPage();
        } else if (!page.getEndsWindow()) {
            return requestCurrentPartition();
        }
        if (position.countRemainingPartitions() >= remainingCount) {
            prefetchedAnswers.clear();
        }
        CompletableFuture<Response> answer = prefetchedAnswers.poll();
        Runnable nextStep = answer == null ? requestCurrentPartition() : () -> awaitAnswer(answer);
        prefetchAnswers();
        return nextStep;
    }

    private Runnable requestCurrentPartition() {
        CompletableFuture<Response> answer = sender.sendRequest(position.createRequest(topology, 0));
        return () -> awaitAnswer(answer);
    }

    /** Asks as many partitions as would fit into the page if their windows were like the last one. */
    private void prefetchAnswers() {
        long fittingCount = (PAGE_BYTES - pageBytes) / (pageBytes - windowStartBytes);
        long count = Math.min(fittingCount, Math.min(MAX_OPEN_REQUEST_COUNT, position.countRemainingPartitions()));
        windowStartBytes = pageBytes;
        for (int distance = prefetchedAnswers.size() + 1; distance < count; distance++) {
            prefetchedAnswers.add(sender.sendRequest(position.createRequest(topology, distance)));
        }
    }

    private Runnable finishPage() {
        isFinished = true;
        Page page = new Page(List.copyOf(events), position.toCursor());
        events.clear();
        prefetchedAnswers.clear();
        CompletableFuture<Page> future = result;
        // Unanswered requests refer to this object, and must not retain the page.
        result = new CompletableFuture<>();
        position.tryRemoveKey();
        return () -> future.complete(page);
    }
}
