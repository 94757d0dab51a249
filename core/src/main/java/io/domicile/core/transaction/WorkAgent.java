package io.domicile.core.transaction;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.ControlResult;
import io.domicile.protocol.wire.Forget;
import io.domicile.protocol.wire.Inquire;
import io.domicile.protocol.wire.Intent;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Resolve;
import io.domicile.protocol.wire.StoredDecision;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionId;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Completes the transactions of one shard's customers whose clients have not. Shards of different indexes cannot talk, so it
 * acts through the node's own client. It retries nothing: unfinished work stays due. Thread-safe.
 */
public final class WorkAgent {
    public static final long TICK_MILLIS = 100;

    private static final int MAX_RUNNING_TASKS = 1_024;

    /** A decider's cleanup can wait for an unavailable participant, which must not delay the decider's own intent. */
    private record Task(Digest digest, boolean isForIntent) {}

    /**
     * The due part of a customer's {@link Work}.
     *
     * @param intent null unless it is due
     * @param needsCleanup the decisions or the fence are due
     */
    public record DueCustomer(Digest digest, @Nullable Intent intent, boolean needsCleanup) {}

    private final String jurisdiction;
    private final Function<Request, CompletableFuture<ControlResult>> sender;
    private final Predicate<Throwable> isDamageError;
    private final Set<Task> runningTasks = ConcurrentHashMap.newKeySet();

    /** A future of {@code sender} fails if its request does. {@code isDamageError} recognizes the cause for {@code records_damaged}. */
    public WorkAgent(
            String jurisdiction,
            Function<Request, CompletableFuture<ControlResult>> sender,
            Predicate<Throwable> isDamageError) {
        this.isDamageError = isDamageError;
        this.jurisdiction = jurisdiction;
        this.sender = sender;
    }

    /** Returns how many customers the host should pass to {@link #startWork}. */
    public int getFreeTaskCount() {
        return Math.max(0, MAX_RUNNING_TASKS - runningTasks.size());
    }

    /** Starts the work of {@code customers} that is not running yet. */
    public void startWork(List<DueCustomer> customers) {
        for (DueCustomer customer : customers) {
            Intent intent = customer.intent();
            if (intent != null) {
                startTask(new Task(customer.digest(), true), () -> completeIntent(customer.digest(), intent, 0));
            }
            if (customer.needsCleanup()) {
                startTask(new Task(customer.digest(), false), () -> completeDecisions(customer.digest()));
            }
        }
    }

    private void startTask(Task task, Supplier<CompletableFuture<ControlResult>> starter) {
        if (runningTasks.add(task)) {
            var _ = starter.get().whenComplete((_, _) -> runningTasks.remove(task));
        }
    }

    private CompletableFuture<ControlResult> completeIntent(Digest digest, Intent intent, long searchedTime) {
        Digest decider = new Digest(intent.getDeciderDigestHigh(), intent.getDeciderDigestLow());
        Inquire.Builder inquiry = Inquire.newBuilder()
                .setId(intent.getTransactionId())
                .setPrepareTime(intent.getPrepareTime())
                .setBallot(intent.getBallot())
                .setSearchedTime(searchedTime);
        return sendControl(decider, TransactionControl.newBuilder().setInquire(inquiry))
                .exceptionallyCompose(error -> reportFailedInquiry(digest, intent, error)
                        .thenCompose(_ -> sendControl(
                                decider,
                                TransactionControl.newBuilder().setInquire(inquiry.setAcceptsLostDecision(true)))))
                .thenCompose(result -> result.getSearchedTime() != 0
                        ? completeIntent(digest, intent, result.getSearchedTime())
                        : resolveIntent(digest, intent.getTransactionId(), result.getDecisionTime()));
    }

    /** Quarantines the customer if {@code error} shows that the decision is unreadable. Otherwise the result fails. */
    private CompletableFuture<ControlResult> reportFailedInquiry(Digest digest, Intent intent, Throwable error) {
        Throwable cause =
                error instanceof CompletionException ? Objects.requireNonNullElse(error.getCause(), error) : error;
        return isDamageError.test(cause)
                ? sendControl(
                        digest, TransactionControl.newBuilder().setReportUnreadableDecision(intent.getTransactionId()))
                : CompletableFuture.failedFuture(error);
    }

    private CompletableFuture<ControlResult> completeDecisions(Digest decider) {
        return sendControl(decider, TransactionControl.newBuilder().setListDecisions(Limits.MAX_DECISIONS_PER_REQUEST))
                .thenCompose(result -> {
                    CompletableFuture<Forget.Builder> forget = CompletableFuture.completedFuture(
                            Forget.newBuilder().setEndsCleanup(true));
                    for (StoredDecision decision : result.getDecisionsList()) {
                        forget = forget.thenCombine(
                                resolveParticipants(decision),
                                (step, isResolved) -> isResolved ? step.addIds(decision.getId()) : step);
                    }
                    return forget;
                })
                .thenCompose(forget -> {
                    // After a full batch the customer stays due, so the next tick continues.
                    forget.setEndsCleanup(forget.getIdsCount() < Limits.MAX_DECISIONS_PER_REQUEST);
                    return sendControl(decider, TransactionControl.newBuilder().setForget(forget));
                });
    }

    /** Returns whether all intents of {@code decision} are resolved. */
    private CompletableFuture<Boolean> resolveParticipants(StoredDecision decision) {
        return CompletableFuture.allOf(Digest.joinHalves(decision.getParticipantDigestsList()).stream()
                        .map(digest -> resolveIntent(digest, decision.getId(), decision.getDecisionTime()))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, error) -> error == null);
    }

    private CompletableFuture<ControlResult> resolveIntent(Digest digest, TransactionId id, long decisionTime) {
        return sendControl(
                digest,
                TransactionControl.newBuilder()
                        .setResolve(Resolve.newBuilder().setId(id).setDecisionTime(decisionTime)));
    }

    private CompletableFuture<ControlResult> sendControl(Digest digest, TransactionControl.Builder control) {
        return sender.apply(Requests.createControl(digest, jurisdiction, control));
    }
}
