package io.domicile.core.expiry;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.Timers;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Floors;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.LogPriority;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a customer's expired records by an ordinary change. No request sees such a record as absent before that change is committed, so
 * no clock can make it return, and the feed shows the deletion.
 */
public final class RecordExpirer {
    /** The records of one change. One step looks each up, and a lookup in a pending change parses all of that change. */
    public static final int MAX_BATCH_SIZE = 64;

    /** A scan or an export ends only if the batches of one step cover the records that expire during a commit. */
    public static final int MAX_BATCH_COUNT = 8;

    /** A lookup of a large record reads its whole block, so a step ends after this size of such blocks. */
    private static final long MAX_BATCH_BYTES = 4 << 20;

    /** A full follower reports the end of its log space only with its next heartbeat, so deletions must not outrun those. */
    private static final long FULL_DISK_BUDGET_BYTES = 128 << 10;

    private static final long BUDGET_INTERVAL_MILLIS = 100;

    /** The timers of pending writes are not in the store, so the customer is visited again after this time. */
    private static final long PENDING_TIMER_DELAY_MILLIS = 1_000;

    /**
     * The result of a scan of the timers.
     *
     * @param nextDeadlineMillis that of the first other timer, or 0
     * @param isComplete no further timer is due
     */
    record DueTimers(List<ByteString> keys, long nextDeadlineMillis, boolean isComplete) {
        /** Returns the key from which to continue a scan that started after {@code afterKey}, or null if it is complete. */
        @Nullable
        ByteString findNextKey(ByteString afterKey) {
            return isComplete ? null : keys.isEmpty() ? afterKey : keys.getLast();
        }
    }

    private final RecordStore store;
    private final Counters counters;
    private final Set<Digest> trackedDigests = new HashSet<>();
    private long budgetIntervalIndex;
    private long intervalByteCount;

    public RecordExpirer(RecordStore store, Counters counters) {
        this.store = store;
        this.counters = counters;
    }

    /** Proposes the deletion of the expired ones of {@code recordKeys}. */
    public void deleteRecords(OwnedCustomer customer, List<ByteString> recordKeys) {
        for (int start = 0; start < recordKeys.size() && acceptsBatch(customer); start += MAX_BATCH_SIZE) {
            Change.Builder change = customer.createChange();
            recordKeys
                    .subList(start, Math.min(start + MAX_BATCH_SIZE, recordKeys.size()))
                    .forEach(key -> addDeletion(customer, key, change));
            if (change.getMutationsCount() > 0) {
                proposeBatch(customer, change);
            }
        }
    }

    /** Proposes the deletion of up to {@code maxBatchCount} batches of the first expired records. Returns whether one was incomplete. */
    public boolean deleteFirstRecords(OwnedCustomer customer, int maxBatchCount) {
        if (!acceptsBatch(customer)) {
            return false;
        }
        long wallMillis = customer.getMedianClock().getLowerWallMillis();
        return visitFirstBatches(
                maxBatchCount,
                afterKey -> acceptsBatch(customer)
                        ? deleteBatch(customer, afterKey, wallMillis, /* coversEarlierTimers= */ true)
                        : afterKey);
    }

    /** Makes the reads of {@link #deleteFirstRecords} as a trial. */
    public void tryFirstReads(Digest digest, long wallMillis) {
        visitFirstBatches(MAX_BATCH_COUNT, afterKey -> tryReads(digest, afterKey, wallMillis));
    }

    /** {@code visitor} returns {@link DueTimers#findNextKey} of a batch. Returns whether the first batch was incomplete. */
    private boolean visitFirstBatches(int maxBatchCount, Function<ByteString, @Nullable ByteString> visitor) {
        long endByteCount = store.getLargeBlockByteCount() + MAX_BATCH_BYTES;
        ByteString afterKey = ByteString.EMPTY;
        for (int index = 0; index < maxBatchCount && store.getLargeBlockByteCount() < endByteCount; index++) {
            ByteString nextKey = visitor.apply(afterKey);
            if (nextKey == null) {
                return index > 0;
            } else if (nextKey.equals(afterKey)) {
                break;
            }
            afterKey = nextKey;
        }
        return true;
    }

    /** Makes {@link #hasTrackedDeletion} true until the customer's present proposals have ended. */
    public void trackDeletion(OwnedCustomer customer) {
        Digest digest = customer.getDigest();
        if (trackedDigests.add(digest)) {
            customer.awaitPending(_ -> trackedDigests.remove(digest));
        }
    }

    public boolean hasTrackedDeletion(Digest digest) {
        return trackedDigests.contains(digest);
    }

    /** Returns false if the {@code header} proves that no timer is due at {@code wallMillis}. */
    public static boolean mayHaveDueTimer(HeaderView header, long wallMillis) {
        return Deadlines.hasPassed(
                Deadlines.decodeFirstDeadline(header.getFirstDeadlineMillis()),
                wallMillis + PENDING_TIMER_DELAY_MILLIS);
    }

    /** Returns false only if a complete scan has found no due timer. A scan that deletion markers interrupt gets further next time. */
    public boolean hasDueTimer(Digest digest, long wallMillis) {
        DueTimers timers = scanTimers(digest, ByteString.EMPTY, wallMillis);
        return !timers.keys().isEmpty() || !timers.isComplete();
    }

    /** Like {@link #acceptsChange}. On full disks, it also limits the deletions to {@link #FULL_DISK_BUDGET_BYTES} per interval. */
    boolean acceptsBatch(OwnedCustomer customer) {
        if (!acceptsChange(customer)) {
            return false;
        }
        long intervalIndex = customer.getClockReading() / BUDGET_INTERVAL_MILLIS;
        if (intervalIndex != budgetIntervalIndex) {
            budgetIntervalIndex = intervalIndex;
            intervalByteCount = 0;
        }
        return intervalByteCount < FULL_DISK_BUDGET_BYTES || customer.admitsContents();
    }

    static boolean acceptsChange(OwnedCustomer customer) {
        Placement placement = customer.getPlacement();
        return placement.getResidence() == Residence.RESIDENCE_RESIDENT
                && Customers.isServed(placement)
                && !placement.hasIntactSequence()
                && customer.getLeader().isServing()
                && !customer.getLeader().isBlockedByStall()
                && !customer.isLockedForWrites()
                && !customer.isAtVersionLimit()
                && !Floors.isVersionRangeExhausted(customer.getNextHeader().getVersion())
                && customer.admitsChange(LogPriority.REQUESTED_EXPIRY);
    }

    /**
     * Handles the due timers after {@code afterKey}, for a customer that {@link #acceptsBatch}. Returns the key from which to
     * continue, or null after the last.
     */
    @Nullable
    ByteString deleteNextBatch(OwnedCustomer customer, ByteString afterKey) {
        // A write between two steps can add a timer before afterKey.
        return deleteBatch(customer, afterKey, customer.getMedianClock().getLowerWallMillis(), afterKey.isEmpty());
    }

    /** With {@code coversEarlierTimers}, the deletion of every stored timer up to {@code afterKey} is pending. */
    private @Nullable ByteString deleteBatch(
            OwnedCustomer customer, ByteString afterKey, long wallMillis, boolean coversEarlierTimers) {
        Change.Builder change = customer.createChange();
        DueTimers timers = visitDueTimers(customer.getDigest(), afterKey, wallMillis, timerKey -> {
            ByteString recordKey = timerKey.substring(Timers.RECORD_KEY_OFFSET);
            if (customer.getLatestRecord(timerKey) != null
                    && addDeletion(customer, recordKey, change) != Timers.decodeDeadline(timerKey)) {
                change.addMutations(createDeletion(timerKey, change));
            }
        });
        long previousMillis = change.getHeader().getFirstDeadlineMillis();
        if (timers.isComplete() && coversEarlierTimers && Deadlines.hasPassed(previousMillis, wallMillis)) {
            long pendingMillis = customer.hasProposals() ? wallMillis + PENDING_TIMER_DELAY_MILLIS : 0;
            change.getHeaderBuilder()
                    .setFirstDeadlineMillis(Deadlines.selectEarlier(timers.nextDeadlineMillis(), pendingMillis));
        }
        if (change.getMutationsCount() > 0 || change.getHeader().getFirstDeadlineMillis() != previousMillis) {
            proposeBatch(customer, change);
        }
        return timers.findNextKey(afterKey);
    }

    private void proposeBatch(OwnedCustomer customer, Change.Builder change) {
        proposeChange(customer, change, Completion.IGNORE);
        intervalByteCount += change.build().getSerializedSize();
        customer.advanceNextHeader();
    }

    /** Makes the reads of {@link #deleteNextBatch} as a trial, and returns its result. */
    @Nullable
    ByteString tryReads(Digest digest, ByteString afterKey, long wallMillis) {
        RecordView record = new RecordView().setNeedsValue(false);
        DueTimers timers = visitDueTimers(
                digest,
                afterKey,
                wallMillis,
                timerKey -> store.readRecord(
                        digest.high(),
                        digest.low(),
                        Slice.copyOf(timerKey.substring(Timers.RECORD_KEY_OFFSET)),
                        record));
        return timers.findNextKey(afterKey);
    }

    /** Passes the timers of one batch to {@code visitor}, which may read the store, and returns them. */
    private DueTimers visitDueTimers(
            Digest digest, ByteString afterKey, long wallMillis, Consumer<ByteString> visitor) {
        DueTimers timers = scanTimers(digest, afterKey, wallMillis);
        long endByteCount = store.getLargeBlockByteCount() + MAX_BATCH_BYTES;
        for (int index = 0; index < timers.keys().size(); index++) {
            if (store.getLargeBlockByteCount() >= endByteCount) {
                return new DueTimers(timers.keys().subList(0, index), 0, false);
            }
            visitor.accept(timers.keys().get(index));
        }
        return timers;
    }

    private DueTimers scanTimers(Digest digest, ByteString afterKey, long wallMillis) {
        ScanView scan = new ScanView();
        scan.getPrefix().wrap(Timers.PREFIX.toByteArray());
        scan.getAfterKey().wrap(afterKey.toByteArray());
        List<ByteString> keys = new ArrayList<>();
        RecordStore.ScanStatus status = store.scanPrefix(digest.high(), digest.low(), scan, timer -> {
            keys.add(timer.getKey().toByteString());
            return keys.size() < MAX_BATCH_SIZE && Timers.decodeDeadline(keys.getLast()) <= wallMillis;
        });
        if (!keys.isEmpty() && Timers.decodeDeadline(keys.getLast()) > wallMillis) {
            return new DueTimers(keys, Timers.decodeDeadline(keys.removeLast()), true);
        }
        return new DueTimers(keys, 0, status == RecordStore.ScanStatus.COMPLETE && keys.size() < MAX_BATCH_SIZE);
    }

    /** Deletes the record of {@code key} and its timer if its deadline has passed, and returns that deadline or 0. */
    long addDeletion(OwnedCustomer customer, ByteString key, Change.Builder change) {
        RecordView record = new RecordView().setNeedsValue(false);
        long deadlineMillis = customer.readLatestRecord(Slice.copyOf(key), record)
                ? Deadlines.decodeDeadline(record.getExpiresAtMillis())
                : 0;
        if (!Deadlines.hasPassed(deadlineMillis, customer.getMedianClock().getLowerWallMillis())) {
            return 0;
        }
        counters.count(Counter.RECORDS_EXPIRED);
        change.addMutations(createDeletion(key, change))
                .addMutations(createDeletion(
                        Timers.encodeKey(deadlineMillis, Slice.copyOf(key)).toByteString(), change));
        return deadlineMillis;
    }

    static StoredRecord.Builder createDeletion(ByteString key, Change.Builder change) {
        return StoredRecord.newBuilder()
                .setKey(key)
                .setDeleted(true)
                .setVersion(change.getHeader().getVersion() + 1);
    }

    static void proposeChange(OwnedCustomer customer, Change.Builder change, Completion completion) {
        if (change.getMutationsList().stream().anyMatch(mutation -> !SystemKeys.isSystemKey(mutation.getKey()))) {
            change.getHeaderBuilder().setVersion(change.getHeader().getVersion() + 1);
        }
        customer.propose(change, completion);
    }
}
