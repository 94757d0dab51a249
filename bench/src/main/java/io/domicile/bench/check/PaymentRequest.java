package io.domicile.bench.check;

import io.domicile.bench.workload.Cohort;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.client.TransactionResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Changes a balance under a minimum of 0 and inserts a ledger entry. Every attempt has the same idempotency key. */
public final class PaymentRequest implements CheckedTransaction {
    private final Customer customer;
    private final Account account;
    private final Account.Snapshot snapshot;
    private final int sequence;
    private boolean hasUnknownAttempt;

    public PaymentRequest(Customer customer) {
        this.customer = customer;
        account = customer.getAccount();
        snapshot = account.takeSnapshot();
        sequence = account.beginPayment();
    }

    @Override
    public boolean isWrite() {
        return true;
    }

    @Override
    public CompletableFuture<TransactionResult> sendAttempt(DomicileClient client) {
        Contents entry = Contents.copyOf(customer.createLedgerValue(sequence));
        return client.transact(
                customer.getId(),
                List.of(
                        Operation.add(Cohort.BALANCE, account.getAmount(sequence), 0),
                        Operation.put(customer.formatLedgerKey(sequence), entry).withCondition(Condition.IF_ABSENT)),
                RequestOptions.withIdempotencyKey(customer.formatIdempotencyKey('P', sequence)));
    }

    @Override
    public @Nullable Violation checkResult(TransactionResult result) {
        long balance = result.results().isEmpty()
                ? -1
                : Customer.parseBalance(result.results().getFirst().value());
        return account.acknowledgePayment(snapshot, sequence, result.version(), balance);
    }

    @Override
    public @Nullable Violation checkFailedCondition(int operationIndex) {
        Violation violation = account.checkFailedPayment(snapshot, sequence, operationIndex);
        return violation != null ? violation : reject();
    }

    @Override
    public void noteUnknownOutcome() {
        hasUnknownAttempt = true;
    }

    @Override
    public @Nullable Violation reject() {
        return hasUnknownAttempt ? null : account.rejectPayment(sequence);
    }
}
