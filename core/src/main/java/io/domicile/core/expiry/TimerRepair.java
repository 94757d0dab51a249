package io.domicile.core.expiry;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.Timers;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.state.Customers;
import io.domicile.core.state.RecordLoad;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Scans one customer's records at its leader for deadlines that lack their timer or their bound in the header. It adds those, or deletes
 * the record if it has expired. Release 0.4.0 has dropped the timers of large values, and has stored deadlines that have overflowed.
 */
public final class TimerRepair {
    private static final long SLICE_BYTES = 32 << 10;

    /** The result of {@link #runStep}. */
    public enum Status {
        /** The next step can follow at once. */
        READY,
        /** The caller repeats the step periodically, and after its callback. */
        WAITING,
        /** Like {@link #WAITING}, but the step has used the customer's right to propose. */
        PROPOSED,
        COMPLETE
    }

    /** {@code nextKey} is null after the last record of a user. */
    private record Findings(List<ByteString> keys, @Nullable ByteString nextKey) {}

    private final Customers customers;
    private final RecordStore store;
    private final RecordExpirer expirer;
    private final LocalClock clock;
    private final Digest digest;
    private final Runnable onProgress;
    private final RecordLoad recordLoad = new RecordLoad().forceTrials();

    /** The records before it need no repair in committed state. Null after the last. */
    private @Nullable ByteString nextKey = ByteString.EMPTY;

    private boolean isProposing;

    /** {@code onProgress} runs when a load or a proposal has ended. */
    public TimerRepair(
            Customers customers, RecordExpirer expirer, LocalClock clock, Digest digest, Runnable onProgress) {
        this.expirer = expirer;
        this.customers = customers;
        this.clock = clock;
        this.digest = digest;
        this.onProgress = onProgress;
        store = customers.getStore();
    }

    Digest getDigest() {
        return digest;
    }

    public Status runStep(OwnedCustomer customer) {
        if (nextKey == null || !Customers.isServed(customer.getPlacement()) || customers.isUnrepairable(digest)) {
            return Status.COMPLETE;
        }
        long firstDeadlineMillis = customer.getHeader().getFirstDeadlineMillis();
        long wallMillis = customer.getMedianClock().getUpperWallMillis();
        if (isProposing
                || !recordLoad.isReady(store, clock, () -> scanSlice(firstDeadlineMillis, wallMillis), onProgress)) {
            return Status.WAITING;
        }
        try {
            Findings findings = scanSlice(firstDeadlineMillis, wallMillis);
            if (!findings.keys().isEmpty()) {
                return proposeRepair(customer, findings);
            }
            nextKey = findings.nextKey();
            return nextKey == null ? Status.COMPLETE : Status.READY;
        } catch (DamagedCustomerException _) {
            return Status.WAITING;
        }
    }

    /** Finds the applied records that need a repair. A timer was dropped only once it was due, so no later one is looked up. */
    private Findings scanSlice(long firstDeadlineMillis, long wallMillis) {
        List<ByteString> keys = new ArrayList<>();
        List<Slice> dueTimerKeys = new ArrayList<>();
        ByteString endKey = store.scanSlice(digest, Objects.requireNonNull(nextKey), 0, SLICE_BYTES, record -> {
                    long deadlineMillis = Timers.findDeadline(record);
                    if (Timers.hasUntrackedDeadline(record, firstDeadlineMillis)) {
                        keys.add(record.getKey().toByteString());
                    } else if (Deadlines.hasPassed(deadlineMillis, wallMillis)) {
                        dueTimerKeys.add(Timers.encodeKey(deadlineMillis, record.getKey()));
                    }
                    return !SystemKeys.isSystemKey(record.getKey());
                })
                .nextKey();
        RecordView timer = new RecordView();
        for (Slice timerKey : dueTimerKeys) {
            if (!store.readRecord(digest.high(), digest.low(), timerKey, timer)) {
                keys.add(timerKey.toByteString().substring(Timers.RECORD_KEY_OFFSET));
            }
        }
        return new Findings(keys, endKey == null || SystemKeys.isSystemKey(endKey) ? null : endKey);
    }

    private Status proposeRepair(OwnedCustomer customer, Findings findings) {
        if ((customer.isLockedForWrites() && !customer.tryDrainTransactions())
                || !RecordExpirer.acceptsChange(customer)
                || !customer.admitsContents()) {
            return Status.WAITING;
        }
        Change.Builder change = customer.createChange();
        for (ByteString key : findings.keys()) {
            StoredRecord record =
                    expirer.addDeletion(customer, key, change) != 0 ? null : customer.getLatestRecord(key);
            if (record != null && record.getExpiresAtMillis() != 0) {
                addRepair(record, change);
            }
        }
        isProposing = true;
        RecordExpirer.proposeChange(customer, change, committed -> {
            isProposing = false;
            nextKey = committed ? findings.nextKey() : nextKey;
            onProgress.run();
        });
        return Status.PROPOSED;
    }

    /** A deadline that has overflowed is written again, since the rewrite of a purge would drop its record. */
    private static void addRepair(StoredRecord record, Change.Builder change) {
        long storedMillis = record.getExpiresAtMillis();
        StoredRecord repaired = record.toBuilder()
                .setVersion(change.getHeader().getVersion() + 1)
                .setExpiresAtMillis(Deadlines.encodeDeadline(Deadlines.decodeDeadline(storedMillis)))
                .build();
        if (Deadlines.hasOverflowed(storedMillis)) {
            Slice oldTimerKey = Timers.encodeKey(storedMillis, Slice.copyOf(record.getKey()));
            change.addMutations(RecordExpirer.createDeletion(oldTimerKey.toByteString(), change));
            Timers.addRecord(change, repaired);
        } else {
            Timers.addTimer(change, repaired);
        }
    }
}
