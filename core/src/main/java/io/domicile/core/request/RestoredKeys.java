package io.domicile.core.request;

import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.core.request.TransactionEvaluator.RecordReader;
import io.domicile.protocol.codec.OperationView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreHistory.Restore;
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
        Restore restore = UndoneWrites.findUndoingRestore(history, writeVersion);
        if ((restore != null) == UndoneWrites.isUndoneByBackup(history, writeVersion)) {
            return restore == null ? null : Failures.createUndone();
        }
        return restore != null
                        && restore.getFromExport()
                        && restore.getRestoredVersion() != 0
                        && hasOlderRecord(reader, request, restore, record)
                ? Failures.createUndone()
                : Failures.createPossiblyUndone();
    }

    /**
     * An export can include writes above its highest record version, whose records were all deleted. It precedes the write of
     * {@code request} if it has a record that this write has changed.
     */
    private static boolean hasOlderRecord(
            RecordReader reader, RequestView request, Restore restore, RecordView record) {
        for (int index = 0; index < request.getOperationCount(); index++) {
            OperationView operation = request.getOperation(index);
            if (operation.isMutation()
                    && reader.readRecord(operation.getKey(), record)
                    && record.getVersion() <= restore.getVersion()) {
                return true;
            }
        }
        return false;
    }
}
