package io.domicile.examples.transfer;

import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Transfers money in three transactions, each on one customer: debit, credit, and clearing the outbox. Thread-safe.
 *
 * <p>Every step can be repeated at any time and by any process. A record that must be absent makes it idempotent. An
 * idempotency key would expire after 24 hours, and an outbox record may be older than that.
 */
public final class TransferService {
    public static final String BALANCE_KEY = "balance";

    private static final String SENT_PREFIX = "sent/";
    private static final String OUTBOX_PREFIX = "outbox/";
    private static final String RECEIVED_PREFIX = "received/";
    private static final String CLOSED_KEY = "closed";
    private static final int GUARD_INDEX = 0;

    private final CustomerRouter router;

    public TransferService(CustomerRouter router) {
        this.router = router;
    }

    /**
     * Runs all steps. Returns false if the payer's balance was too low. After an exception the outcome is unknown: call
     * it again with the same {@code transfer}.
     */
    public boolean runTransfer(Transfer transfer) throws InterruptedException {
        // Fails with customer_not_found before any money leaves the payer.
        router.sendRequest(transfer.payee(), client -> client.getAll(transfer.payee(), List.of(BALANCE_KEY)));
        if (!debitPayer(transfer)) {
            return false;
        }
        creditPayee(transfer);
        clearOutboxRecord(transfer);
        return true;
    }

    /**
     * Completes the transfers of {@code payer} that a crash left in its outbox, and returns their count. One that cannot
     * be credited stays there; the first such failure is thrown after all others are complete.
     */
    public int recoverOutbox(String payer) throws InterruptedException {
        int recoveredCount = 0;
        List<RuntimeException> failures = new ArrayList<>();
        Optional<ScanQuery> nextQuery = Optional.of(ScanQuery.ofPrefix(OUTBOX_PREFIX));
        while (nextQuery.isPresent()) {
            ScanQuery query = nextQuery.get();
            ScanPage page = router.sendRequest(payer, client -> client.scan(payer, query));
            for (ScanPage.Entry entry : page.records()) {
                String id = entry.key().decodeUtf8().substring(OUTBOX_PREFIX.length());
                Transfer transfer = Transfer.decodeValue(id, payer, entry.value());
                try {
                    creditPayee(transfer);
                } catch (DomicileException | IllegalStateException e) {
                    failures.add(e);
                    continue;
                }
                clearOutboxRecord(transfer);
                recoveredCount++;
            }
            nextQuery = page.nextQuery();
        }
        if (!failures.isEmpty()) {
            throw failures.get(0);
        }
        return recoveredCount;
    }

    /**
     * Closes an account whose balance is 0, completes its open transfers, and only then starts the customer's erasure,
     * which would destroy the outbox. After an exception, call it again. The router's clients need the role admin.
     */
    public Move closeAccount(String customerId) throws InterruptedException {
        markClosed(customerId);
        recoverOutbox(customerId);
        return router.sendRequest(customerId, client -> client.eraseCustomer(customerId));
    }

    /** Stops all further debits and credits, so that neither the outbox nor the balance grows before the erasure. */
    private void markClosed(String customerId) throws InterruptedException {
        OperationResult balance = router.sendRequest(
                        customerId, client -> client.getAll(customerId, List.of(BALANCE_KEY)))
                .results()
                .get(0);
        boolean isAbsent = balance.version() == 0;
        Condition isUnchanged = isAbsent ? Condition.IF_ABSENT : Condition.ifVersion(balance.version());
        boolean isZero = isAbsent || balance.value().parseLong() == 0;
        if (!isZero
                || runTransaction(
                                customerId,
                                Operation.check(BALANCE_KEY, isUnchanged),
                                Operation.put(CLOSED_KEY, Contents.EMPTY))
                        .isPresent()) {
            throw new IllegalStateException("the balance is not 0; transfer it before you close the account");
        }
    }

    /** Step 1: moves the amount from the balance to the outbox. Returns false if the transfer is declined. */
    public boolean debitPayer(Transfer transfer) throws InterruptedException {
        String sentKey = SENT_PREFIX + transfer.id();
        Contents accepted = transfer.encodeValue();
        Contents declined = Contents.ofUtf8("declined " + accepted.decodeUtf8());
        OptionalInt failedIndex = runTransaction(
                transfer.payer(),
                Operation.put(sentKey, accepted).withCondition(Condition.IF_ABSENT),
                Operation.check(CLOSED_KEY, Condition.IF_ABSENT),
                Operation.add(BALANCE_KEY, -transfer.amount(), 0),
                Operation.put(OUTBOX_PREFIX + transfer.id(), accepted));
        if (failedIndex.isEmpty()) {
            return true;
        }
        if (failedIndex.getAsInt() != GUARD_INDEX) {
            // Otherwise an earlier attempt with an unknown outcome could still succeed, after a deposit.
            runTransaction(transfer.payer(), Operation.put(sentKey, declined).withCondition(Condition.IF_ABSENT));
        }
        Contents decision = router.sendRequest(transfer.payer(), client -> client.get(transfer.payer(), sentKey))
                .value();
        if (!decision.equals(accepted) && !decision.equals(declined)) {
            throw new IllegalArgumentException("the transfer id was used with another payee or amount");
        }
        return decision.equals(accepted);
    }

    /** Step 2, only after {@link #debitPayer} returned true: adds the amount to the payee's balance, at most once. */
    public void creditPayee(Transfer transfer) throws InterruptedException {
        OptionalInt failedIndex = runTransaction(
                transfer.payee(),
                Operation.put(RECEIVED_PREFIX + transfer.payer() + "/" + transfer.id(), transfer.encodeValue())
                        .withCondition(Condition.IF_ABSENT),
                Operation.check(CLOSED_KEY, Condition.IF_ABSENT),
                Operation.add(BALANCE_KEY, transfer.amount()));
        if (failedIndex.isPresent() && failedIndex.getAsInt() != GUARD_INDEX) {
            throw new IllegalStateException(
                    "the payee is closed, or its balance overflows or is not an integer; the amount stays in the outbox");
        }
    }

    /** Step 3. */
    private void clearOutboxRecord(Transfer transfer) throws InterruptedException {
        runTransaction(transfer.payer(), Operation.delete(OUTBOX_PREFIX + transfer.id()));
    }

    /** Returns the index of the operation whose condition failed, or empty if the transaction committed. */
    private OptionalInt runTransaction(String customerId, Operation... operations) throws InterruptedException {
        try {
            router.sendRequest(customerId, client -> client.transact(customerId, List.of(operations)));
            return OptionalInt.empty();
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.CONDITION_FAILED) {
                throw e;
            }
            return OptionalInt.of(e.getOperationIndex().orElseThrow());
        }
    }
}
