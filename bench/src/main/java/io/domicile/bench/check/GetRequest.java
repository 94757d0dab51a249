package io.domicile.bench.check;

import io.domicile.bench.workload.Cohort;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.TransactionResult;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one or more records of a customer at one point in time. */
public final class GetRequest implements CheckedTransaction {
    /** Selects the balance instead of a mutable record. */
    public static final int BALANCE_SLOT = -1;

    private static final Operation GET_BALANCE = Operation.get(Cohort.BALANCE);

    private final Customer customer;
    private final int[] slots;
    private final RecordHistory.Snapshot[] recordSnapshots;
    private Account.@Nullable Snapshot accountSnapshot;

    public GetRequest(Customer customer, int... slots) {
        this.customer = customer;
        this.slots = slots;
        recordSnapshots = new RecordHistory.Snapshot[slots.length];
        for (int index = 0; index < slots.length; index++) {
            if (slots[index] == BALANCE_SLOT) {
                accountSnapshot = customer.getAccount().takeSnapshot();
            } else {
                recordSnapshots[index] = customer.getHistory(slots[index]).takeSnapshot();
            }
        }
    }

    @Override
    public boolean isWrite() {
        return false;
    }

    @Override
    public CompletableFuture<TransactionResult> sendAttempt(DomicileClient client) {
        Operation[] operations = new Operation[slots.length];
        for (int index = 0; index < slots.length; index++) {
            operations[index] = slots[index] == BALANCE_SLOT ? GET_BALANCE : customer.getReadOperation(slots[index]);
        }
        return client.transact(customer.getId(), Arrays.asList(operations));
    }

    @Override
    public long prefetchSnapshot() {
        return (long) slots.length
                + recordSnapshots.length
                + (accountSnapshot == null ? recordSnapshots[0].version() : accountSnapshot.version());
    }

    @Override
    public @Nullable Violation checkResult(TransactionResult result) {
        if (result.results().size() != slots.length) {
            return new Violation(
                    Violation.Kind.CORRUPT_VALUE,
                    "a get of " + slots.length + " records has "
                            + result.results().size() + " results");
        }
        Violation violation = null;
        for (int index = 0; index < slots.length && violation == null; index++) {
            OperationResult record = result.results().get(index);
            Contents value = record.value();
            violation = slots[index] == BALANCE_SLOT && accountSnapshot != null
                    ? customer.getAccount()
                            .checkBalance(accountSnapshot, record.version(), Customer.parseBalance(value))
                    : customer.checkRecord(recordSnapshots[index], slots[index], record.version(), value);
        }
        return violation;
    }
}
