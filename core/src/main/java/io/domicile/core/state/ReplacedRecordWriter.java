package io.domicile.core.state;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.ReplacedRecords;
import io.domicile.storage.DamagedCustomerException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@link ReplacedRecords} to the changes that follow an arrival, a purge or a clearing restore, so that a backup agent that reads
 * its snapshot late has every state. Each replica tracks those customers in memory. While an agent lacks a time that it
 * has forgotten, it adds them for every customer who may ever have arrived, or been purged or restored.
 */
public final class ReplacedRecordWriter {
    private static final int MAX_CUSTOMER_COUNT = 16_384;

    /** The commit times from which the feed needs a snapshot, in about ascending order. */
    private final SequencedMap<Digest, Long> snapshotTimes = new LinkedHashMap<>();

    private long restorePoint = Long.MAX_VALUE;

    /** {@link #snapshotTimes} can lack the times up to this one, because of a restart or its size limit. */
    private long forgottenTime;

    private boolean hasStarted;

    /**
     * @param time the lowest restore point of the agents, or {@link Long#MAX_VALUE} if no change may have replaced records
     * @param highestTime the shard's hybrid time, which at the first call covers the changes of all former processes
     */
    public void setRestorePoint(long time, long highestTime) {
        forgottenTime = hasStarted ? forgottenTime : Math.max(forgottenTime, highestTime);
        hasStarted = true;
        restorePoint = time;
        while (!snapshotTimes.isEmpty() && snapshotTimes.firstEntry().getValue() <= time) {
            snapshotTimes.pollFirstEntry();
        }
    }

    /** Returns whether the jurisdiction has an agent, and the feature level at which changes may have records for it. */
    public boolean isEnabled() {
        return restorePoint != Long.MAX_VALUE;
    }

    void observeReplacement(Digest digest, long commitTime) {
        snapshotTimes.putLast(digest, commitTime);
        if (snapshotTimes.size() > MAX_CUSTOMER_COUNT) {
            forgottenTime =
                    Math.max(forgottenTime, snapshotTimes.pollFirstEntry().getValue());
        }
    }

    /** A copy from a peer can skip the changes that {@link #observeReplacement} would have seen. */
    void observeCopy(Digest digest, CustomerHeader header) {
        if (header.getCommitTime() > restorePoint
                && mayHaveReplacement(header.getGeneration(), header.getPlacement())) {
            observeReplacement(digest, header.getCommitTime());
        }
    }

    /** An arrival or a purge raises the generation, and a restore the epoch, which starts at 1. */
    private static boolean mayHaveReplacement(int generation, Placement placement) {
        return generation != 0 || placement.getEpoch() > 1;
    }

    /** An agent that is later than the journal's retention gets no changes anyway. */
    public boolean needsReplacedRecords(ChangeView change, Placement placement, int retentionSeconds) {
        long snapshotTime = Math.max(
                snapshotTimes.isEmpty() ? 0 : snapshotTimes.getOrDefault(change.getDigest(), 0L),
                forgottenTime > restorePoint
                                && mayHaveReplacement(change.getHeader().getGeneration(), placement)
                        ? forgottenTime
                        : 0);
        return snapshotTime > restorePoint
                && change.getHeader().getCommitTime() - snapshotTime < TimeUnit.SECONDS.toMicros(retentionSeconds)
                && !change.isClear()
                && !change.rewritesRecords();
    }

    /**
     * Returns {@code encodedChange} with the records that it replaces. Returns null if it mutates no user record, or if those
     * are unreadable or too large, which only leaves a gap in the backup.
     */
    public static @Nullable Slice addReplacedRecords(
            BiPredicate<Slice, RecordView> latestRecordReader, Slice encodedChange, int retentionSeconds) {
        // The lookup of a pending record reuses the view of the log.
        ChangeView change = new ChangeView().wrap(encodedChange);
        ProtoWriter value = new ProtoWriter();
        RecordView record = new RecordView();
        boolean mutatesUserRecord = false;
        try {
            for (Slice key = change.readFirstKey(); key != null; key = change.readNextKey()) {
                mutatesUserRecord |= !SystemKeys.isSystemKey(key);
                if (!SystemKeys.isSystemKey(key) && latestRecordReader.test(key, record)) {
                    record.writeTo(value, ReplacedRecords.RECORDS_FIELD_NUMBER);
                }
                if (value.getLength() + change.getEncoded().getLength() > Limits.MAX_TRANSACTION_BYTES) {
                    return null;
                }
            }
        } catch (DamagedCustomerException _) {
            return null;
        }
        if (!mutatesUserRecord) {
            return null;
        }
        return addExpiringRecord(
                change,
                SystemKeys.forReplacedRecords(change.getHeader().getCommitTime()),
                value.getSlice(),
                retentionSeconds);
    }

    /** Returns {@code change} with a system record that expires with its journal record. */
    public static Slice addExpiringRecord(ChangeView change, ByteString key, Slice value, int retentionSeconds) {
        RecordView mutation = new RecordView();
        mutation.getKey().wrap(key.toByteArray());
        mutation.getValue().wrap(value);
        // A delta needs a version above that of the preceding header.
        mutation.setMetadata(
                change.getHeader().getVersion() + 1,
                false,
                JournalWriter.computeRecordExpiryMillis(change.getHeader(), retentionSeconds));
        ProtoWriter extended = new ProtoWriter();
        change.writeWithMutation(extended, mutation);
        return extended.getSlice();
    }
}
