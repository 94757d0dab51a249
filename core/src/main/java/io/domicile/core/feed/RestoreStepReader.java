package io.domicile.core.feed;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.RestoreStep;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Joins the {@link RestoreStep}s of a finished restore into one change for a backup. Its methods throw {@code DamagedCustomerException}. */
record RestoreStepReader(RecordStore store, Digest digest) {
    /**
     * Adds the effect of the restore that ends at the time of {@code event}. Returns false, and adds nothing, unless its steps are
     * all the changes since {@code knownTime}.
     */
    boolean tryAddRestore(ChangeEvent.Builder event, long knownTime) {
        NavigableMap<Long, RestoreStep> stepsByTime = readSteps(event.getTime(), knownTime);
        if (stepsByTime == null) {
            return false;
        }
        Map<ByteString, StoredRecord> mutationsByKey = new LinkedHashMap<>();
        stepsByTime.values().stream()
                .flatMap(step -> step.getMutationsList().stream())
                .forEach(mutation -> mutationsByKey.put(mutation.getKey(), mutation));
        event.addAllMutations(mutationsByKey.values()).setGapStartTime(stepsByTime.firstKey());
        ByteString replacedRecords = readReplacedRecords(stepsByTime);
        if (replacedRecords != null) {
            event.addMutationsBuilder()
                    .setKey(SystemKeys.forReplacedRecords(event.getTime()))
                    .setValue(replacedRecords);
        }
        return true;
    }

    /** Returns the time of the first change since {@code knownTime} if it is known to start a restore, and otherwise 0. */
    long findStartTime(long knownTime) {
        long[] startTime = {0};
        // Version 1 selects deletion markers too, so the scan passes at most the change's ReplacedRecords.
        int[] remainingCount = {2};
        store.scanSlice(digest, SystemKeys.forReplacedRecords(knownTime + 1), 1, Long.MAX_VALUE, record -> {
            if (SystemKeys.isRestoreStepKey(record.getKey())) {
                RestoreStep step = record.getValue().parseMessage(RestoreStep.parser());
                startTime[0] = step.getPreviousTime() <= knownTime && step.getStartTime() > knownTime
                        ? step.getStartTime()
                        : 0;
                return false;
            }
            return --remainingCount[0] > 0;
        });
        return startTime[0];
    }

    private @Nullable NavigableMap<Long, RestoreStep> readSteps(long endTime, long knownTime) {
        NavigableMap<Long, RestoreStep> stepsByTime = new TreeMap<>();
        for (long time = endTime; time > knownTime; ) {
            StoredRecord record = store.getRecord(digest, SystemKeys.forRestoreStep(time));
            if (record == null) {
                return null;
            }
            RestoreStep step = Slice.copyOf(record.getValue()).parseMessage(RestoreStep.parser());
            stepsByTime.put(time, step);
            if (time == step.getStartTime()) {
                return step.getPreviousTime() <= knownTime ? stepsByTime : null;
            }
            time = step.getPreviousTime();
        }
        return null;
    }

    /** Returns the encoded {@code ReplacedRecords} of all steps, or null if one lacks them, or if they are too large. */
    private @Nullable ByteString readReplacedRecords(NavigableMap<Long, RestoreStep> stepsByTime) {
        long maxBytes = Limits.MAX_TRANSACTION_BYTES
                - stepsByTime.lastEntry().getValue().getTotalBytes();
        ByteString encoded = ByteString.EMPTY;
        for (Map.Entry<Long, RestoreStep> step : stepsByTime.entrySet()) {
            if (step.getValue().getMutationsList().stream().anyMatch(each -> !SystemKeys.isSystemKey(each.getKey()))) {
                StoredRecord record = store.getRecord(digest, SystemKeys.forReplacedRecords(step.getKey()));
                if (record == null || encoded.size() + record.getValue().size() > maxBytes) {
                    return null;
                }
                encoded = encoded.concat(record.getValue());
            }
        }
        return encoded;
    }
}
