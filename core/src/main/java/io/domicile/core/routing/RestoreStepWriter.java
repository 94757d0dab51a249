package io.domicile.core.routing;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.state.Customers;
import io.domicile.core.state.ReplacedRecordWriter;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.RestoreStep;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds a {@link RestoreStep} to each change of a restore that refuses its customer meanwhile. A backup needs a snapshot if one is missing. */
final class RestoreStepWriter {
    private RestoreStepWriter() {}

    /** Returns whether {@code change} starts, continues or ends such a restore, and its mutations describe its whole effect. */
    static boolean isRestoreStep(Placement previous, ChangeView change) {
        Placement next = change.getHeader().hasPlacement() ? change.getHeader().getPlacement() : previous;
        return (Customers.isServed(previous) ? isRestoring(next) : isRestoring(previous))
                && (Customers.isServed(next) || isRestoring(next))
                && !change.isClear()
                && !change.rewritesRecords()
                && change.getEncodedCommittedPart().isEmpty();
    }

    /**
     * Returns {@code encodedChange}, which follows the change at {@code previousTime}, with its step. Returns null if that change
     * lacks its step, or if the restore is too large. A first step that is too large has only its times, and no successor.
     */
    static @Nullable Slice addRestoreStep(
            Placement placement,
            Function<ByteString, @Nullable StoredRecord> recordReader,
            Slice encodedChange,
            long previousTime,
            int retentionSeconds) {
        ChangeView change = new ChangeView().wrap(encodedChange);
        long commitTime = change.getHeader().getCommitTime();
        RestoreStep previous = Customers.isServed(placement)
                ? RestoreStep.newBuilder().setStartTime(commitTime).build()
                : findStep(recordReader, previousTime);
        // The step repeats at most the bytes of its change.
        long totalBytes = previous == null ? 0 : previous.getTotalBytes() + encodedChange.getLength();
        boolean isTooLarge = 2 * totalBytes > Limits.MAX_TRANSACTION_BYTES;
        if (previous == null || (isTooLarge && previous.getStartTime() != commitTime)) {
            return null;
        }
        RestoreStep.Builder step = RestoreStep.newBuilder()
                .setStartTime(previous.getStartTime())
                .setPreviousTime(previousTime)
                .setTotalBytes(totalBytes);
        for (RecordView each = change.readFirstMutation();
                each != null && !isTooLarge;
                each = change.readNextMutation()) {
            if (!SystemKeys.isSystemKey(each.getKey()) || SystemKeys.isBackedUp(each.getKey())) {
                step.addMutations(each.toMessage());
            }
        }
        return ReplacedRecordWriter.addExpiringRecord(
                change,
                SystemKeys.forRestoreStep(commitTime),
                new Slice().wrap(step.build().toByteArray()),
                retentionSeconds);
    }

    private static @Nullable RestoreStep findStep(
            Function<ByteString, @Nullable StoredRecord> recordReader, long commitTime) {
        try {
            StoredRecord record = recordReader.apply(SystemKeys.forRestoreStep(commitTime));
            return record == null ? null : Slice.copyOf(record.getValue()).parseMessage(RestoreStep.parser());
        } catch (DamagedCustomerException _) {
            return null;
        }
    }

    private static boolean isRestoring(Placement placement) {
        return Quarantine.isQuarantined(placement)
                && Customers.isResident(placement)
                && Quarantine.getReasons(placement)
                        .equals(Set.of(QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE));
    }
}
