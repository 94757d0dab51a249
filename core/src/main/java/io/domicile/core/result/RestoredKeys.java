package io.domicile.core.result;

import io.domicile.core.customer.Failures;
import io.domicile.core.customer.RecordReader;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredResult;
import org.jspecify.annotations.Nullable;

/** Decides whether the customer's restores have kept the write of an idempotency key. */
final class RestoredKeys {
    private RestoredKeys() {}

    /**
     * Returns the answer to a repeat whose write may not be in effect, or null.
     *
     * @param record the stored result of a successful transaction, which this method overwrites
     */
    static Response.@Nullable Builder findRefusal(RecordReader reader, RequestView request, RecordView record) {
        long writeVersion = record.getVersion();
        boolean hasOwnVersion = request.hasMutation()
                || record.getValue().parseMessage(StoredResult.parser()).getHasOwnVersion();
        if (!reader.readRecord(Slice.copyOf(SystemKeys.RESTORES), record)) {
            return null;
        }
        Slice history = record.getValue();
        if (!hasOwnVersion) {
            return UndoneWrites.mayBeUndone(history, writeVersion - 1) ? Failures.createPossiblyUndone() : null;
        }
        if (UndoneWrites.isLostInRestoredState(history, writeVersion)) {
            return Failures.createUndone();
        }
        boolean isUndone = UndoneWrites.isUndone(history, writeVersion);
        if (isUndone != UndoneWrites.isUndoneByBackup(history, writeVersion)) {
            // An export can have a later write without its version: a deletion, or one that the operator has entered.
            return Failures.createPossiblyUndone();
        }
        return isUndone ? Failures.createUndone() : null;
    }
}
