package io.domicile.bench.check;

import io.domicile.bench.workload.Cohort;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one or more records of a customer at one point in time. */
public final class GetRequest implements CheckedRequest {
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
    public void sendAttempt(DomicileClient client, ResultListener listener) {
        List<Operation> reads;
        if (slots.length == 1) {
            reads = List.of(getRead(slots[0]));
        } else {
            Operation[] operations = new Operation[slots.length];
            for (int index = 0; index < slots.length; index++) {
                operations[index] = getRead(slots[index]);
            }
            reads = List.of(operations);
        }
        client.transact(customer.getId(), reads, RequestOptions.DEFAULT, listener);
    }

    @Override
    public @Nullable Violation checkResult(ResultView result) {
        if (result.getRecordCount() != slots.length) {
            return new Violation(
                    Violation.Kind.CORRUPT_VALUE,
                    "a get of " + slots.length + " records has " + result.getRecordCount() + " results");
        }
        Violation violation = null;
        for (int index = 0; index < slots.length && violation == null; index++) {
            long version = result.getRecordVersion(index);
            ByteBuffer value = result.getValue(index);
            violation = slots[index] == BALANCE_SLOT && accountSnapshot != null
                    ? customer.getAccount().checkBalance(accountSnapshot, version, Customer.parseBalance(value))
                    : customer.checkRecord(recordSnapshots[index], slots[index], version, value);
        }
        return violation;
    }

    private Operation getRead(int slot) {
        return slot == BALANCE_SLOT ? GET_BALANCE : customer.getReadOperation(slot);
    }
}
