package io.domicile.client.internal;

import io.domicile.protocol.Clock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Forget;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions across customers by two-phase commit. Its steps are ordinary calls, so each part goes only to its own
 * customer, under the usual residence check. It has no thread, and no state that the nodes need. Thread-safe.
 *
 * @param <T> a decoded response
 */
public final class TransactionCoordinator<T> {
    /**
     * The end of a transaction.
     *
     * @param results one per part; at most the first part's after a replay, and at most the failed step's after a failure
     * @param failure null after a commit or its replay
     */
    public record Outcome<T>(List<T> results, @Nullable Failure failure) {}

    /** Runs a task on any thread after a delay. */
    public interface Scheduler {
        void scheduleTask(long delayNanos, Runnable task);
    }

    final Clock clock;
    final Scheduler scheduler;
    final long timeoutNanos;
    final Consumer<Call> dispatcher;
    final BiFunction<Call, ResponseView, T> decoder;
    private final String jurisdiction;
    private final AtomicLong nextNonce;
    private final TransactionAdmission admission;

    /** For each decider with a forget in flight, the ids that wait for the next one. */
    private final Map<Digest, List<TransactionId>> forgettableIds = new HashMap<>();

    private int cleanupCallCount;

    /**
     * Creates the coordinator of a client in {@code jurisdiction}.
     *
     * @param settings its limits apply to the unfinished transactions of all threads together
     * @param firstNonce a random number
     * @param dispatcher submits a call to the core of its partition, from any thread
     * @param decoder also decodes failures
     */
    public TransactionCoordinator(
            String jurisdiction,
            ClientSettings settings,
            Clock clock,
            Scheduler scheduler,
            long firstNonce,
            ToIntFunction<Digest> partitioner,
            Consumer<Call> dispatcher,
            BiFunction<Call, ResponseView, T> decoder) {
        this.jurisdiction = jurisdiction;
        this.clock = clock;
        this.scheduler = scheduler;
        this.dispatcher = dispatcher;
        this.decoder = decoder;
        timeoutNanos = TimeUnit.MILLISECONDS.toNanos(settings.requestTimeoutMillis());
        admission = new TransactionAdmission(settings, clock::getMonotonicNanos, partitioner);
        nextNonce = new AtomicLong(firstNonce);
    }

    /** Calls {@code listener} exactly once, within the timeout. */
    public void startTransaction(TransactionParts parts, Consumer<Outcome<T>> listener) {
        if (parts.validationFailure != null) {
            listener.accept(new Outcome<>(List.of(), parts.validationFailure));
            return;
        }
        long startNanos = clock.getMonotonicNanos();
        admission.requestPermit(
                parts.getDecider(),
                parts.listLockedCustomers(),
                parts.computeByteCount(),
                new TransactionAdmission.Listener() {
                    @Override
                    public void handleAdmission(TransactionAdmission.Permit permit) {
                        new CoordinatedTransaction<>(
                                        TransactionCoordinator.this, parts, permit, startNanos, outcome -> {
                                            permit.release();
                                            listener.accept(outcome);
                                        })
                                .startAttempt();
                    }

                    @Override
                    public void handleRefusal(Failure failure) {
                        listener.accept(new Outcome<>(List.of(), failure));
                    }
                });
    }

    /** Waits up to {@code timeoutMillis} until finished transactions have released their locks. No I/O thread may call it. */
    public synchronized void awaitCleanup(long timeoutMillis) throws InterruptedException {
        long deadlineNanos = clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        while (cleanupCallCount > 0 && deadlineNanos - clock.getMonotonicNanos() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - clock.getMonotonicNanos());
        }
    }

    long createNonce() {
        return nextNonce.getAndIncrement();
    }

    /** Passes to {@code listener} whether {@code control} has succeeded within the timeout from {@code startNanos}. */
    void sendControl(Digest digest, TransactionControl.Builder control, long startNanos, Consumer<Boolean> listener) {
        StepCall call = new StepCall(startNanos, (unused, response) -> listener.accept(!response.hasFailure()));
        call.setRequest(
                new Slice()
                        .wrap(Requests.createControl(digest, jurisdiction, control)
                                .toByteArray()),
                null);
        call.releasesLocks = !control.hasAwaitRelease();
        dispatcher.accept(call);
    }

    /** Sends a step for which no caller waits. If it fails, the nodes repeat it. */
    void sendCleanup(Digest digest, TransactionControl.Builder control, Consumer<Boolean> listener) {
        countCleanupCalls(1);
        sendControl(digest, control, clock.getMonotonicNanos(), hasSucceeded -> {
            listener.accept(hasSucceeded);
            countCleanupCalls(-1);
        });
    }

    /** Deletes a decision whose intents are resolved. One request per decider is in flight, so a busy one gets batches. */
    void forgetDecision(Digest decider, TransactionId id) {
        synchronized (this) {
            List<TransactionId> waiting = forgettableIds.putIfAbsent(decider, new ArrayList<>());
            if (waiting != null) {
                waiting.add(id);
                return;
            }
        }
        sendForgets(decider, List.of(id));
    }

    private void sendForgets(Digest decider, List<TransactionId> ids) {
        for (int offset = 0; offset < ids.size(); offset += Limits.MAX_DECISIONS_PER_REQUEST) {
            int endOffset = Math.min(ids.size(), offset + Limits.MAX_DECISIONS_PER_REQUEST);
            Forget.Builder forget = Forget.newBuilder().addAllIds(ids.subList(offset, endOffset));
            sendCleanup(decider, TransactionControl.newBuilder().setForget(forget), hasSucceeded -> {
                if (endOffset == ids.size()) {
                    sendForgets(decider, takeForgettableIds(decider));
                }
            });
        }
    }

    private synchronized List<TransactionId> takeForgettableIds(Digest decider) {
        List<TransactionId> ids = Objects.requireNonNull(forgettableIds.remove(decider));
        if (!ids.isEmpty()) {
            forgettableIds.put(decider, new ArrayList<>());
        }
        return ids;
    }

    private synchronized void countCleanupCalls(int increase) {
        cleanupCallCount += increase;
        if (cleanupCallCount == 0) {
            notifyAll();
        }
    }
}
