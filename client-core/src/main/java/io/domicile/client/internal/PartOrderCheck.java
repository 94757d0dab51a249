package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.TransactionParts.Part;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.KeyLookup;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionPart;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the customers after the first whether one has stored the idempotency key for the same parts in another order. Such a
 * transaction has no markers after an export and import, or if release 0.4.0 has stored it. The check changes no record.
 */
final class PartOrderCheck {
    /** Bounds the time for which the hashing of one customer's orders holds an I/O thread. */
    private static final long MAX_HASHED_BYTES = 128L << 20;

    private static final Failure NO_OTHER_ORDER = Requests.createFailure(
            FailureCode.FAILURE_CODE_CONDITION_FAILED, "the customer was not the first part of the transaction");
    private static final Failure TOO_MANY_ORDERS = Requests.createFailure(
            FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
            "this customer has used the idempotency key, and the transaction is too large to rule out that it did so for"
                    + " the same parts in another order");

    /** The customer has no other order, or is absent. */
    private static final Set<FailureCode> SKIPPED_CODES = Set.of(
            NO_OTHER_ORDER.getCode(),
            FailureCode.FAILURE_CODE_WRONG_JURISDICTION,
            FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);

    /** A part needs an operation, which a step with a failure does not evaluate. */
    private static final Transaction PLACEHOLDER = Transaction.newBuilder()
            .addOperations(Operation.newBuilder().setKey(ByteString.copyFromUtf8("-")))
            .build();

    private final TransactionCoordinator<?> coordinator;
    private final TransactionParts transaction;
    private final long startNanos;

    /** The call repeats a decline. A decline in another order may be that of a later call, which must not replace this result. */
    private final boolean ignoresDeclines;

    private final Consumer<@Nullable Failure> listener;

    /** {@code listener} gets a mismatch, the failure of a lookup, or null if no resident has the transaction. */
    PartOrderCheck(
            TransactionCoordinator<?> coordinator,
            TransactionParts transaction,
            long startNanos,
            boolean ignoresDeclines,
            Consumer<@Nullable Failure> listener) {
        this.coordinator = coordinator;
        this.transaction = transaction;
        this.startNanos = startNanos;
        this.ignoresDeclines = ignoresDeclines;
        this.listener = listener;
    }

    void startCheck() {
        checkPart(1, List.of());
    }

    /** The key is contents of the first customer, so each lookup needs a confirmation of that one's residence. */
    private void checkPart(int index, List<ByteString> fingerprints) {
        if (index == transaction.parts.size()) {
            listener.accept(null);
            return;
        }
        Part first = transaction.parts.get(0);
        coordinator.dispatcher.accept(new ResidenceCheck(
                first.digest(), first.issuer(), startNanos, (check, response) -> {
                    if (response.hasFailure()) {
                        listener.accept(TransactionParts.addPartIndex(response.getFailure(), 0));
                    } else {
                        sendLookup(index, fingerprints, check.getResidenceExpiryNanos());
                    }
                }));
    }

    private void sendLookup(int index, List<ByteString> fingerprints, long keyExpiryNanos) {
        Part part = transaction.parts.get(index);
        Request request = part.createRequest()
                .setKeepHome(true)
                .setTransaction(PLACEHOLDER)
                .setPart(TransactionPart.newBuilder()
                        .setFailure(NO_OTHER_ORDER)
                        .setKeyLookup(KeyLookup.newBuilder()
                                .addAllFingerprints(fingerprints)
                                .setIgnoresDeclines(ignoresDeclines)))
                .build();
        StepCall call = new StepCall(
                startNanos, (unused, response) -> handleAnswer(index, fingerprints, response.getFailure()));
        call.setTransaction(
                new Slice().wrap(request.toByteArray()),
                part.digest(),
                part.issuer(),
                /* isQuorumRead= */ false,
                /* isWrite= */ true);
        call.attachFirstKey(transaction.idempotencyKey, keyExpiryNanos);
        coordinator.dispatcher.accept(call);
    }

    private void handleAnswer(int index, List<ByteString> fingerprints, Failure answer) {
        if (answer.getConflict().getLacksFirstKey()) {
            checkPart(index, fingerprints);
        } else if (answer.getConflict().getHasFirstKey()) {
            if (transaction.computeReorderedByteCount() > MAX_HASHED_BYTES) {
                listener.accept(TransactionParts.addPartIndex(TOO_MANY_ORDERS, index));
            } else {
                checkPart(index, transaction.computeReorderedFingerprints(index));
            }
        } else if (SKIPPED_CODES.contains(answer.getCode())) {
            checkPart(index + 1, List.of());
        } else {
            listener.accept(TransactionParts.addPartIndex(answer, index));
        }
    }
}
