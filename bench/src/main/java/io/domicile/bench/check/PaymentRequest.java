package io.domicile.bench.check;

import io.domicile.bench.workload.Cohort;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes a balance under a minimum of 0 and inserts a ledger entry. Every attempt has the same idempotency key. */
public final class PaymentRequest implements CheckedRequest {
    private final Customer customer;
    private final Account account;
    private final Account.Snapshot snapshot;
    private final int sequence;
    private final long amount;
    private boolean hasUnknownAttempt;

    public PaymentRequest(Customer customer) {
        this.customer = customer;
        account = customer.getAccount();
        snapshot = account.takeSnapshot();
        sequence = account.beginPayment();
        amount = account.getAmount(sequence);
    }

    /** Returns one side of a {@link TransferRequest}. */
    static PaymentRequest createPart(Customer customer, int amount) {
        customer.getAccount().setNextAmount(amount);
        return new PaymentRequest(customer);
    }

    @Override
    public boolean isWrite() {
        return true;
    }

    @Override
    public void sendAttempt(DomicileClient client, ResultListener listener) {
        client.transact(customer.getId(), createOperations(), createOptions(), listener);
    }

    List<Operation> createOperations() {
        Contents entry = Customer.wrapValue(customer.createLedgerValue(sequence));
        return List.of(
                Operation.add(Cohort.BALANCE, amount, 0),
                Operation.put(customer.formatLedgerKey(sequence), entry).withCondition(Condition.IF_ABSENT));
    }

    RequestOptions createOptions() {
        return RequestOptions.withIdempotencyKey(customer.formatIdempotencyKey('P', sequence));
    }

    @Override
    public @Nullable Violation checkResult(ResultView result) {
        long balance = result.getRecordCount() == 0 ? -1 : Customer.parseBalance(result.getValue(0));
        return account.acknowledgePayment(snapshot, sequence, result.getVersion(), balance);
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
