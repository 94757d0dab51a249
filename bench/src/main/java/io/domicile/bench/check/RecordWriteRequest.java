package io.domicile.bench.check;

import io.domicile.client.Condition;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts or deletes one record. It has no idempotency key, so the attempt after an unknown outcome is a new write, with
 * its own value.
 */
public final class RecordWriteRequest implements CheckedRequest {
    private final Customer customer;
    private final int slot;
    private final boolean isConditional;
    private final RecordHistory history;
    private RecordHistory.Snapshot snapshot;
    private RecordHistory.Write write;

    public RecordWriteRequest(Customer customer, int slot, boolean isDelete, boolean isConditional) {
        this.customer = customer;
        this.slot = slot;
        this.isConditional = isConditional;
        history = customer.getHistory(slot);
        snapshot = history.takeSnapshot();
        write = history.beginWrite(isDelete, isConditional);
    }

    @Override
    public boolean isWrite() {
        return true;
    }

    @Override
    public void sendAttempt(DomicileClient client, ResultListener listener) {
        String key = customer.formatRecordKey(slot);
        Operation operation = write.isDelete()
                ? Operation.delete(key)
                : Operation.put(key, Customer.wrapValue(customer.createRecordValue(slot, write.getId())));
        if (isConditional) {
            operation = operation.withCondition(
                    write.isIfAbsent() ? Condition.IF_ABSENT : Condition.ifVersion(write.getIfVersion()));
        }
        client.transact(customer.getId(), List.of(operation), RequestOptions.DEFAULT, listener);
    }

    @Override
    public @Nullable Violation checkResult(ResultView result) {
        return history.acknowledgeWrite(snapshot, write, result.getVersion());
    }

    @Override
    public @Nullable Violation checkFailedCondition(int operationIndex) {
        Violation violation = history.checkFailedCondition(snapshot, write);
        Violation rejection = reject();
        return violation != null ? violation : rejection;
    }

    @Override
    public void noteUnknownOutcome() {
        history.abandonWrite(write);
        snapshot = history.takeSnapshot();
        write = history.beginWrite(write.isDelete(), isConditional);
    }

    @Override
    public @Nullable Violation reject() {
        return history.rejectWrite(write);
    }
}
