package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.client.internal.TransactionParts.Part;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Conflict;
import io.domicile.protocol.wire.Decide;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.KeyLookup;
import io.domicile.protocol.wire.Prepare;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Resolve;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.protocol.wire.TransactionPart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One transaction across customers. Each attempt has a new id, and these steps:
 *
 * <ol>
 *   <li>It confirms the decider's residence. A customer who does not exist yet could store no fence.
 *   <li>It prepares all other parts in parallel. A first part with an idempotency key precedes them, so that a repeat
 *       writes no contents to any log.
 *   <li>It sends the decider's part, whose commit is that of the transaction.
 *   <li>It resolves the intents, and then lets the decider forget. The caller does not wait for that.
 * </ol>
 *
 * <p>It aborts only before step 3, or after a definite failure of that. The steps run one after another, on any thread.
 */
final class CoordinatedTransaction<T> {
    private static final int BACKOFF_FACTOR = 8;
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Half of 10 Mbit/s, divided among the upload and two followers. */
    private static final int MIN_BYTES_PER_MILLISECOND = 200;

    private static final Failure MISSING_MARKER = Requests.createFailure(
            FailureCode.FAILURE_CODE_CONDITION_FAILED, "the customer has no marker of the transaction");
    private static final Failure POSSIBLY_UNDONE = TransactionParts.addPartIndex(
            Requests.createFailure(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                    "the transaction of this idempotency key has run, and a restore may have undone some of its writes;"
                            + " check the records"),
            0);

    private static final Failure POSSIBLY_COMMITTED = TransactionParts.addPartIndex(
            Requests.createFailure(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                    "the customers have left or are erased, and no jurisdiction can run the transaction; an earlier call with this"
                            + " idempotency key may have committed, so check the records"),
            0);

    /** {@code partTime} is 0 after a failure, and after the replay of an idempotency key. */
    private record Reply<T>(
            T result,
            long partTime,
            long commitMillis,
            long ballot,
            long readDeadlineMillis,
            boolean needsLinks,
            boolean isReadUndone,
            boolean isDeclineReplayed,
            @Nullable Failure failure) {}

    private final TransactionCoordinator<T> coordinator;
    private final TransactionParts transaction;
    private final TransactionAdmission.Permit permit;
    private final Consumer<Outcome<T>> listener;
    private final int deciderIndex;
    private final long startNanos;
    private final long startTime;

    /** The size of the responses to this attempt's parts. A prepare replicates its result too. */
    private final AtomicInteger resultByteCount = new AtomicInteger();

    private TransactionId id = TransactionId.getDefaultInstance();
    private long attemptStartNanos;
    private long maxBackoffNanos;
    private long minPrepareTime;
    private int extensionMillis;

    /** Until then, the first customer's residence is confirmed, so later parts may carry its idempotency key. */
    private volatile long firstKeyExpiryNanos;

    private boolean isOrderChecked;
    private int intentTimeoutMillis;

    CoordinatedTransaction(
            TransactionCoordinator<T> coordinator,
            TransactionParts transaction,
            TransactionAdmission.Permit permit,
            long startNanos,
            Consumer<Outcome<T>> listener) {
        this.permit = permit;
        intentTimeoutMillis = permit.computeIntentTimeoutMillis();
        this.coordinator = coordinator;
        this.transaction = transaction;
        this.listener = listener;
        deciderIndex = transaction.parts.size() - 1;
        this.startNanos = startNanos;
        startTime = TimeUnit.MILLISECONDS.toMicros(coordinator.clock.getWallMillis());
    }

    void startAttempt() {
        attemptStartNanos = coordinator.clock.getMonotonicNanos();
        resultByteCount.set(0);
        Part decider = transaction.parts.get(deciderIndex);
        coordinator.dispatcher.accept(new ResidenceCheck(
                decider.digest(), decider.issuer(), startNanos, (call, response) -> {
                    if (response.hasFailure()) {
                        handleFailure(deciderIndex, decodeReply(deciderIndex, call, response));
                        return;
                    }
                    id = TransactionId.newBuilder()
                            .setIncarnation(response.getIncarnation())
                            .setStartTime(startTime)
                            .setNonce(coordinator.createNonce())
                            .build();
                    prepareParts(decider.digest());
                }));
    }

    private void prepareParts(Digest decider) {
        Prepare prepare = Prepare.newBuilder()
                .setDeciderDigestHigh(decider.high())
                .setDeciderDigestLow(decider.low())
                .setMinTime(minPrepareTime)
                .setTimeoutMillis(intentTimeoutMillis)
                .setExtensionMillis(extensionMillis)
                .setTakesOnlyLock(deciderIndex == 1)
                .addAllParticipantDigests(
                        deciderIndex == 1
                                ? List.of()
                                : Digest.splitHalves(transaction.parts.stream()
                                        .limit(deciderIndex)
                                        .map(Part::digest)
                                        .toList()))
                .build();
        List<Reply<T>> replies = new ArrayList<>(Collections.nCopies(deciderIndex, null));
        if (!hasKey() || deciderIndex == 1) {
            prepareInParallel(0, prepare, replies);
            return;
        }
        sendPart(0, TransactionPart.newBuilder().setPrepare(prepare), reply -> {
            if (reply.partTime() == 0) {
                finishPreparation(List.of(reply));
            } else {
                replies.set(0, reply);
                prepareInParallel(1, prepare, replies);
            }
        });
    }

    private void prepareInParallel(int firstIndex, Prepare prepare, List<Reply<T>> replies) {
        boolean needsLinks = firstIndex > 0 && replies.get(0).needsLinks();
        AtomicInteger remainingCount = new AtomicInteger(deciderIndex - firstIndex);
        for (int index = firstIndex; index < deciderIndex; index++) {
            int partIndex = index;
            sendPart(index, TransactionPart.newBuilder().setPrepare(prepare).setNeedsLinks(needsLinks), reply -> {
                replies.set(partIndex, reply);
                if (remainingCount.decrementAndGet() == 0) {
                    finishPreparation(replies);
                }
            });
        }
    }

    private void finishPreparation(List<Reply<T>> replies) {
        int failedIndex = findDecisiveReply(replies);
        if (failedIndex < 0) {
            decide(replies);
            return;
        }
        abortParts(replies);
        Reply<T> reply = replies.get(failedIndex);
        if (reply.failure() == null) {
            reportReplay(reply);
        } else {
            handleFailure(failedIndex, reply);
        }
    }

    /** Returns the index of the first part that is not prepared, or -1. A failure that a retry would repeat has priority. */
    private int findDecisiveReply(List<Reply<T>> replies) {
        int transientIndex = -1;
        for (int index = 0; index < replies.size(); index++) {
            Failure failure = replies.get(index).failure();
            if (failure != null && isTransient(failure)) {
                transientIndex = transientIndex < 0 ? index : transientIndex;
            } else if (replies.get(index).partTime() == 0) {
                return index;
            }
        }
        return transientIndex;
    }

    private void decide(List<Reply<T>> prepared) {
        Decide.Builder decide = Decide.newBuilder().setBallot(Long.MAX_VALUE);
        List<T> results = new ArrayList<>();
        for (int index = 0; index < deciderIndex; index++) {
            Digest digest = transaction.parts.get(index).digest();
            long prepareTime = prepared.get(index).partTime();
            decide.setBallot(Math.min(decide.getBallot(), prepared.get(index).ballot()))
                    .setMaxPrepareTime(Math.max(decide.getMaxPrepareTime(), prepareTime))
                    .setReadDeadlineMillis(Deadlines.selectEarlier(
                            decide.getReadDeadlineMillis(), prepared.get(index).readDeadlineMillis()))
                    .addParticipantDigests(digest.high())
                    .addParticipantDigests(digest.low());
            results.add(prepared.get(index).result());
        }
        permit.startDecide();
        boolean needsLinks = prepared.get(0).needsLinks();
        sendPart(deciderIndex, TransactionPart.newBuilder().setDecide(decide).setNeedsLinks(needsLinks), reply -> {
            permit.finishDecide(TimeUnit.MILLISECONDS.toNanos(reply.commitMillis()));
            Failure failure = reply.failure();
            if (failure == null) {
                commitParts(reply.partTime());
                results.add(reply.result());
                listener.accept(new Outcome<>(results, null));
            } else if (isUnknown(failure)) {
                // Only the decider knows the outcome, so the nodes resolve the intents.
                reportFailure(reply, failure);
            } else {
                abortParts(prepared);
                handleFailure(deciderIndex, reply);
            }
        });
    }

    private void commitParts(long decisionTime) {
        AtomicInteger unresolvedCount = new AtomicInteger(deciderIndex);
        for (int index = 0; index < deciderIndex; index++) {
            resolvePart(index, decisionTime, hasSucceeded -> {
                if (hasSucceeded && unresolvedCount.decrementAndGet() == 0) {
                    coordinator.forgetDecision(
                            transaction.parts.get(deciderIndex).digest(), id);
                }
            });
        }
    }

    private void abortParts(List<Reply<T>> replies) {
        for (int index = 0; index < replies.size(); index++) {
            Failure failure = replies.get(index).failure();
            if (replies.get(index).partTime() != 0 || (failure != null && isUnknown(failure))) {
                resolvePart(index, 0, hasSucceeded -> {});
            }
        }
    }

    private void resolvePart(int index, long decisionTime, Consumer<Boolean> onResolved) {
        Resolve.Builder resolve = Resolve.newBuilder().setId(id).setDecisionTime(decisionTime);
        coordinator.sendCleanup(
                transaction.parts.get(index).digest(),
                TransactionControl.newBuilder().setResolve(resolve),
                onResolved);
    }

    /** Continues after the attempt was aborted because of the part at {@code index}. */
    private void handleFailure(int index, Reply<T> reply) {
        Failure failure = Objects.requireNonNull(reply.failure());
        if (failure.hasConflict()) {
            retryAfterConflict(index, reply, failure);
        } else if (isUnknown(failure) && !(index == 0 && hasKey())) {
            // No intent can commit now. Only the first part could have stored a failed condition under the key.
            Failure unavailable = Requests.createFailure(
                    FailureCode.FAILURE_CODE_UNAVAILABLE,
                    "no replica confirmed the part in time, so the transaction was aborted");
            reportFailure(reply, TransactionParts.addPartIndex(unavailable, index));
        } else if (index == 0 || !hasKey() || isTransient(failure)) {
            reportFailure(reply, failure);
        } else {
            consultKey(failure);
        }
    }

    /** An earlier call with this key may have committed, and be the cause of {@code failure}. */
    private void consultKey(Failure failure) {
        sendPart(0, TransactionPart.newBuilder().setFailure(failure), reply -> {
            if (reply.failure() == null) {
                reportReplay(reply);
            } else {
                reportFailure(reply, reply.failure());
            }
        });
    }

    private void reportReplay(Reply<T> replay) {
        consultMarkers(replay, 1, new ArrayList<>());
    }

    /**
     * Asks each writing part from {@code index} on whether a restore has undone it.
     *
     * @param answers those of the writing parts before {@code index}
     */
    private void consultMarkers(Reply<T> replay, int index, List<Reply<T>> answers) {
        if (index <= deciderIndex && transaction.parts.get(index).hasMutation()) {
            sendPart(index, TransactionPart.newBuilder().setFailure(MISSING_MARKER), answer -> {
                answers.add(answer);
                consultMarkers(replay, index + 1, answers);
            });
        } else if (index <= deciderIndex) {
            consultMarkers(replay, index + 1, answers);
        } else {
            boolean mayBeUndone = replay.isReadUndone()
                    || answers.stream().map(Reply::failure).anyMatch(CoordinatedTransaction::mayHideRestore);
            Failure failure = null;
            if (mayBeUndone) {
                // A first part that has replayed its write is in effect, so the transaction is not wholly undone.
                failure = transaction.parts.get(0).hasMutation() ? POSSIBLY_UNDONE : judgeWrites(answers);
            }
            if (failure == null) {
                listener.accept(new Outcome<>(List.of(replay.result()), null));
            } else {
                reportFailure(answers.get(0), failure);
            }
        }
    }

    /** Returns whether a part that has answered the lookup of its marker with {@code failure} may not be in effect. */
    private static boolean mayHideRestore(@Nullable Failure failure) {
        return failure != null
                && (isAbsence(failure)
                        ? failure.getMayHaveUndoneWrites()
                        : failure.getCode() != MISSING_MARKER.getCode());
    }

    /** Reports {@code absence} of a transaction of which no customer resides here, so that no key or marker can deny an earlier commit. */
    private void reportAbsence(Reply<T> reply, Failure absence) {
        Failure cause = Objects.requireNonNull(reply.failure());
        boolean mayHaveCommitted = hasKey() && cause.getPartIndex() == 0 && cause.getHasRecentDeparture();
        listener.accept(new Outcome<>(List.of(reply.result()), mayHaveCommitted ? POSSIBLY_COMMITTED : absence));
    }

    private void retryAfterConflict(int index, Reply<T> reply, Failure failure) {
        Conflict conflict = failure.getConflict();
        if (!conflict.hasHolder()) {
            extensionMillis = Math.max(extensionMillis, computeExtensionMillis());
        }
        Runnable retry = () -> {
            // A later attempt could have its decide in flight at the deadline, and end with an unknown outcome.
            if (coordinator.clock.getMonotonicNanos() - startNanos < coordinator.timeoutNanos * 9 / 10) {
                startAttempt();
            } else {
                reportFailure(reply, failure);
            }
        };
        if (conflict.getLacksFirstKey() || conflict.getHasFirstKey()) {
            checkOrder(reply, /* isKeyUsed= */ false, retry);
            return;
        }
        if (conflict.hasHolder()) {
            coordinator.sendControl(
                    transaction.parts.get(index).digest(),
                    TransactionControl.newBuilder().setAwaitRelease(conflict.getHolder()),
                    startNanos,
                    hasSucceeded -> retryAfterBackoff(retry, () -> reportFailure(reply, failure)));
            return;
        }
        if (conflict.getMinPrepareTime() != 0) {
            minPrepareTime = conflict.getMinPrepareTime();
            intentTimeoutMillis = Math.min(2 * intentTimeoutMillis, Limits.MAX_INTENT_TIMEOUT_MILLIS);
        }
        retry.run();
    }

    /** Returns how much longer the locks of the next attempt must last, if the size of the parts explains the duration of this one. */
    private int computeExtensionMillis() {
        long attemptMillis = TimeUnit.NANOSECONDS.toMillis(coordinator.clock.getMonotonicNanos() - attemptStartNanos);
        long byteCount = transaction.computeByteCount() + resultByteCount.get();
        long millis = Math.min(2 * attemptMillis, byteCount / MIN_BYTES_PER_MILLISECOND);
        return millis < Limits.MAX_INTENT_TIMEOUT_MILLIS
                ? 0
                : (int) Math.min(millis, Limits.MAX_INTENT_EXTENSION_MILLIS);
    }

    /**
     * A transaction with several locks takes them in parallel, so an attempt that loses one conflict still blocks others. Without a
     * backoff, the losers of all clients restart together, and keep the throughput below any backlog's rate of arrival.
     */
    private void retryAfterBackoff(Runnable retry, Runnable giveUp) {
        long nowNanos = coordinator.clock.getMonotonicNanos();
        long remainingNanos = startNanos + coordinator.timeoutNanos * 8 / 10 - nowNanos;
        if (deciderIndex == 1) {
            retry.run();
        } else if (remainingNanos <= 0) {
            giveUp.run();
        } else {
            maxBackoffNanos = Math.min(
                    MAX_BACKOFF_NANOS, Math.max(nowNanos - attemptStartNanos, BACKOFF_FACTOR * maxBackoffNanos));
            long backoffNanos = new SplittableRandom(id.getNonce()).nextLong(maxBackoffNanos + 1);
            coordinator.scheduler.scheduleTask(Math.min(backoffNanos, remainingNanos), retry);
        }
    }

    /** Runs {@code nextStep} once no other order of the parts has run. If {@code isKeyUsed}, this call has had an effect. */
    private void checkOrder(Reply<T> reply, boolean isKeyUsed, Runnable nextStep) {
        new PartOrderCheck(coordinator, transaction, startNanos, reply.isDeclineReplayed(), failure -> {
                    isOrderChecked = true;
                    if (failure == null) {
                        nextStep.run();
                    } else if (isKeyUsed && failure.getCode() != FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH) {
                        reportFailure(reply, replaceCode(failure, FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN));
                    } else {
                        reportFailure(
                                reply,
                                isUnknown(failure)
                                        ? replaceCode(failure, FailureCode.FAILURE_CODE_UNAVAILABLE)
                                        : failure);
                    }
                })
                .startCheck();
    }

    private void reportFailure(Reply<T> reply, Failure failure) {
        if (failure.getCode() == FailureCode.FAILURE_CODE_CONDITION_FAILED && hasKey() && !isOrderChecked) {
            // A run in another order could be the cause.
            checkOrder(reply, /* isKeyUsed= */ true, () -> reportFailure(reply, failure));
        } else if (transaction.restrictsHints && failure.getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION) {
            checkHint(reply, failure, 0);
        } else if (failure.getCode() == FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND
                && failure.getPartIndex() == 0
                && hasKey()) {
            consultResidents(reply, failure, () -> findLaterCustomer(reply, failure, 1));
        } else if (failure.getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION
                && failure.getPartIndex() == 0
                && hasKey()) {
            checkFirstCustomer(reply, failure);
        } else {
            listener.accept(new Outcome<>(List.of(reply.result()), restrictHint(failure)));
        }
    }

    /** The first customer may have been erased after its departure. Then only the markers here know of an earlier call. */
    private void checkFirstCustomer(Reply<T> reply, Failure hint) {
        collectMarkers(1, new TreeMap<>(), answers -> {
            if (answers.isEmpty()) {
                listener.accept(new Outcome<>(List.of(reply.result()), hint));
                return;
            }
            locateCustomer(0, (unused, failure) -> {
                Failure outcome = failure != null && failure.getCode() == FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND
                        ? judgeMarkers(answers, failure)
                        : hint;
                listener.accept(new Outcome<>(outcome == null ? List.of() : List.of(reply.result()), outcome));
            });
        });
    }

    /**
     * The first customer does not exist, and no other resides here. Names the jurisdiction of one from {@code index} on, whose marker
     * knows of an earlier call. The caller of a gateway would send all parts there, so it gets no hint.
     */
    private void findLaterCustomer(Reply<T> reply, Failure absence, int index) {
        if (index > deciderIndex || transaction.restrictsHints) {
            reportAbsence(reply, absence);
            return;
        }
        locateCustomer(index, (location, failure) -> {
            if (failure != null && isTransient(failure)) {
                reportFailure(reply, failure);
            } else if (location.isEmpty()) {
                findLaterCustomer(reply, absence, index + 1);
            } else {
                listener.accept(new Outcome<>(
                        List.of(reply.result()), createHint("the customer resides in ", location, index)));
            }
        });
    }

    /** Without a quorum, no replica can confirm that the other customers have left too. */
    private Failure restrictHint(Failure failure) {
        return transaction.restrictsHints && !failure.getHintJurisdiction().isEmpty()
                ? failure.toBuilder().clearHintJurisdiction().clearHintEpoch().build()
                : failure;
    }

    /** A caller who follows the hint of {@code failure} sends all parts abroad. So no customer from {@code index} on may reside elsewhere. */
    private void checkHint(Reply<T> reply, Failure failure, int index) {
        if (index > deciderIndex && failure.getHintJurisdiction().isEmpty()) {
            compareLocations(reply, failure, 0, "");
            return;
        } else if (index > deciderIndex) {
            listener.accept(new Outcome<>(List.of(reply.result()), failure));
            return;
        } else if (index == failure.getPartIndex()) {
            checkHint(reply, failure, index + 1);
            return;
        }
        Part part = transaction.parts.get(index);
        coordinator.dispatcher.accept(new ResidenceCheck(part.digest(), part.issuer(), startNanos, (call, response) -> {
            Reply<T> residence = decodeReply(index, call, response);
            if (residence.failure() == null) {
                reportSeparation(reply, failure, index);
            } else if (isTransient(residence.failure())) {
                reportFailure(residence, residence.failure());
            } else {
                compareHints(reply, failure, index, residence.failure());
            }
        }));
    }

    /** Continues {@link #checkHint} after the customer at {@code index} was refused with {@code otherFailure}. */
    private void compareHints(Reply<T> reply, Failure failure, int index, Failure otherFailure) {
        boolean hasSameHint = otherFailure.getHintJurisdiction().equals(failure.getHintJurisdiction());
        checkHint(reply, hasSameHint ? failure : createSeparation(failure.getPartIndex(), index), index + 1);
    }

    /** The hints differ, but one may be outdated. The customers before {@code index} all reside in {@code jurisdiction}. */
    private void compareLocations(Reply<T> reply, Failure separation, int index, String jurisdiction) {
        if (index > deciderIndex) {
            listener.accept(new Outcome<>(
                    List.of(reply.result()),
                    createHint("all customers reside in ", jurisdiction, separation.getPartIndex())));
            return;
        }
        locateCustomer(index, (location, failure) -> {
            if (failure != null && isTransient(failure)) {
                reportFailure(reply, failure);
            } else if (location.isEmpty() || (index > 0 && !location.equals(jurisdiction))) {
                reportAbsence(reply, separation);
            } else {
                compareLocations(reply, separation, index + 1, location);
            }
        });
    }

    private static Failure createHint(String detailPrefix, String jurisdiction, int index) {
        Failure hint =
                Requests.createFailure(FailureCode.FAILURE_CODE_WRONG_JURISDICTION, detailPrefix + jurisdiction)
                        .toBuilder()
                        .setHintJurisdiction(jurisdiction)
                        .build();
        return TransactionParts.addPartIndex(hint, index);
    }

    /** Passes {@code onLocated} the jurisdiction of the customer at {@code index}, or an empty one and the failure. */
    private void locateCustomer(int index, BiConsumer<String, @Nullable Failure> onLocated) {
        Part part = transaction.parts.get(index);
        StepCall call = new StepCall(startNanos, (unused, response) -> {
            if (response.hasFailure()) {
                onLocated.accept("", TransactionParts.addPartIndex(response.getFailure(), index));
            } else {
                onLocated.accept(response.toMessage().getPlacement().getJurisdiction(), null);
            }
        });
        call.setRequest(
                new Slice()
                        .wrap(part.createRequest()
                                .setLocate(Empty.getDefaultInstance())
                                .build()
                                .toByteArray()),
                null);
        coordinator.dispatcher.accept(call);
    }

    private void reportSeparation(Reply<T> reply, Failure absence, int residentIndex) {
        Failure separation = createSeparation(absence.getPartIndex(), residentIndex);
        if (absence.getPartIndex() != 0 || !hasKey()) {
            listener.accept(new Outcome<>(List.of(reply.result()), separation));
        } else {
            // The resident may have left since its residence was confirmed.
            consultResidents(reply, separation, () -> checkHint(reply, absence, 0));
        }
    }

    /**
     * The idempotency key is gone with the first customer, so the markers of the residents say whether an earlier call has committed.
     * Without any marker, the transaction fails with {@code failure}.
     */
    private void consultResidents(Reply<T> reply, Failure failure, Runnable onNoResident) {
        collectMarkers(1, new TreeMap<>(), answers -> {
            if (answers.isEmpty()) {
                onNoResident.run();
                return;
            }
            Failure outcome = judgeMarkers(answers, failure);
            listener.accept(new Outcome<>(outcome == null ? List.of() : List.of(reply.result()), outcome));
        });
    }

    /** Adds the answer of each resident from {@code index} on to {@code answers}, by the index of its part. */
    private void collectMarkers(
            int index, Map<Integer, Reply<T>> answers, Consumer<Map<Integer, Reply<T>>> onCollected) {
        if (index > deciderIndex) {
            onCollected.accept(answers);
            return;
        }
        sendPart(index, TransactionPart.newBuilder().setFailure(MISSING_MARKER), answer -> {
            if (answer.failure() == null || !isAbsence(answer.failure())) {
                answers.put(index, answer);
            }
            collectMarkers(index + 1, answers, onCollected);
        });
    }

    /** Returns null for a replay. Any marker proves the commit, but only a part that writes knows whether a restore has undone it. */
    private @Nullable Failure judgeMarkers(Map<Integer, Reply<T>> answers, Failure withoutMarker) {
        List<Reply<T>> writes = new ArrayList<>();
        int missingCount = 0;
        for (Map.Entry<Integer, Reply<T>> answer : answers.entrySet()) {
            Failure failure = answer.getValue().failure();
            if (failure != null && failure.getCode() == MISSING_MARKER.getCode()) {
                missingCount++;
            } else if (failure != null && !failure.getWriteUndone()) {
                return restrictHint(failure);
            }
            if (transaction.parts.get(answer.getKey()).hasMutation()) {
                writes.add(answer.getValue());
            }
        }
        if (missingCount == answers.size()) {
            return withoutMarker;
        }
        return writes.isEmpty() ? POSSIBLY_UNDONE : judgeWrites(writes);
    }

    /** Returns null if the markers of all writing parts are in effect. The outcome is known only if all {@code answers} agree. */
    private @Nullable Failure judgeWrites(List<Reply<T>> answers) {
        if (answers.stream().allMatch(answer -> answer.failure() == null)) {
            return null;
        }
        boolean isUndone =
                answers.stream().map(Reply::failure).allMatch(failure -> failure != null && failure.getWriteUndone());
        return isUndone ? answers.get(0).failure() : POSSIBLY_UNDONE;
    }

    private static boolean isAbsence(Failure failure) {
        return failure.getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION
                || failure.getCode() == FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND;
    }

    private Failure createSeparation(int absentIndex, int otherIndex) {
        String detail = "the customer does not reside in the jurisdiction of part " + otherIndex
                + ", so no jurisdiction can run the transaction";
        if (absentIndex == 0 && hasKey()) {
            detail += "; if an earlier call had an unknown outcome, check the records";
        }
        return TransactionParts.addPartIndex(
                Requests.createFailure(FailureCode.FAILURE_CODE_WRONG_JURISDICTION, detail), absentIndex);
    }

    private void sendPart(int index, TransactionPart.Builder step, Consumer<Reply<T>> onReply) {
        if (index > 0 && hasKey() && !isOrderChecked && !step.hasFailure()) {
            step.setKeyLookup(KeyLookup.getDefaultInstance());
            confirmFirstResidence(() -> dispatchPart(index, step, onReply));
        } else {
            dispatchPart(index, step, onReply);
        }
    }

    /** Renews {@link #firstKeyExpiryNanos} if it has passed. If that fails, {@code nextStep} runs too, and omits the key. */
    private void confirmFirstResidence(Runnable nextStep) {
        if (coordinator.clock.getMonotonicNanos() - firstKeyExpiryNanos < 0) {
            nextStep.run();
            return;
        }
        Part first = transaction.parts.get(0);
        coordinator.dispatcher.accept(new ResidenceCheck(
                first.digest(), first.issuer(), startNanos, (check, response) -> {
                    if (!response.hasFailure()) {
                        firstKeyExpiryNanos = check.getResidenceExpiryNanos();
                    }
                    nextStep.run();
                }));
    }

    private void dispatchPart(int index, TransactionPart.Builder step, Consumer<Reply<T>> onReply) {
        Part part = transaction.parts.get(index);
        TransactionPart fields = step.setId(id)
                .setPartCount(transaction.writingPartCount)
                .setFingerprint(index == 0 ? transaction.fingerprint : ByteString.EMPTY)
                .setMarker(transaction.getMarker(index))
                .build();
        ProtoWriter writer = new ProtoWriter(part.request().getLength() + 2 * fields.getSerializedSize());
        writer.writeRawBytes(part.request());
        writer.writeMessage(Request.PART_FIELD_NUMBER, fields);
        StepCall call = new StepCall(startNanos, (finished, response) -> {
            if (index == 0 && response.getResident()) {
                firstKeyExpiryNanos = finished.sentNanos + ResidenceChecker.WINDOW_NANOS;
            }
            resultByteCount.addAndGet(response.getByteCount());
            onReply.accept(decodeReply(index, finished, response));
        });
        if (fields.hasKeyLookup()) {
            call.attachFirstKey(transaction.idempotencyKey, firstKeyExpiryNanos);
        }
        call.setTransaction(
                writer.getSlice(), part.digest(), part.issuer(), /* isQuorumRead= */ false, /* isWrite= */ true);
        call.releasesLocks = fields.hasDecide();
        coordinator.dispatcher.accept(call);
    }

    private Reply<T> decodeReply(int index, Call call, ResponseView response) {
        return new Reply<>(
                coordinator.decoder.apply(call, response),
                response.getPartTime(),
                response.getCommitMillis(),
                response.getBallot(),
                response.getReadDeadlineMillis(),
                response.needsLinks(),
                response.isReadUndone(),
                response.isDeclineReplayed(),
                response.hasFailure() ? TransactionParts.addPartIndex(response.getFailure(), index) : null);
    }

    private boolean hasKey() {
        return !transaction.marker.isEmpty();
    }

    private static Failure replaceCode(Failure failure, FailureCode code) {
        return Requests.createFailure(code, failure.getDetail()).toBuilder()
                .setPartIndex(failure.getPartIndex())
                .build();
    }

    private static boolean isUnknown(Failure failure) {
        return failure.getCode() == FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN;
    }

    /** Such a failure makes the caller repeat the transaction here, so it need not reveal the result of the key. */
    static boolean isTransient(Failure failure) {
        return switch (failure.getCode()) {
            case FAILURE_CODE_OUTCOME_UNKNOWN, FAILURE_CODE_UNAVAILABLE, FAILURE_CODE_OVERLOADED, FAILURE_CODE_MOVING ->
                true;
            default -> false;
        };
    }
}
