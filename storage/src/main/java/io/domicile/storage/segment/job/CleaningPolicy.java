package io.domicile.storage.segment.job;

import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.Segment;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.index.CustomerIndex;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Selects the segment to clean. One limit on dead bytes bounds disk use, and another on dead footer entries bounds
 * the memory for dead extents and the time to restart. A third bounds the index entries of removed customers. Their descriptors can
 * only be dropped from the oldest segment, so that limit starts a <em>sweep</em> of all segments in the order of their age.
 */
public final class CleaningPolicy {
    /** Dead, unused and {@linkplain ShadowedBytes shadowed} bytes share this limit, per other byte. */
    private static final double MAX_GARBAGE_RATIO = 0.75;

    // The range of the resulting limit on dead bytes per live byte.
    private static final double MIN_DEAD_BYTES_RATIO = 0.15;
    private static final double MAX_DEAD_BYTES_RATIO = 0.55;

    /** The further dead bytes, per live byte, at which the cleaner no longer pauses. */
    private static final double DEBT_LIMIT_RATIO = 0.3;

    /** The work of reclaiming a segment besides copying its live bytes, per byte of its size. */
    private static final double FIXED_WORK_RATIO = 0.05;

    private static final int MAX_DEAD_ENTRIES_RATIO = 2;
    private static final int MIN_CUSTOMERS_PER_REMOVED_ENTRY = 4;
    private static final int ALLOWED_DEAD_SEGMENTS = 2;

    /** On a full disk, a segment is cleaned once this fraction of it is dead. */
    private static final int FULL_DISK_DEAD_DIVISOR = 8;

    /** The dead entries that are always allowed are those of segments filled with items of this size. */
    private static final int TYPICAL_ITEM_BYTES = 256;

    private final SegmentLog log;
    private final long allowedDeadBytes;
    /** Only segments with a lower id are cleaned, so the cleaner cannot run forever on its own output. */
    private long horizonId;

    /** The id of the last segment of the latest sweep. */
    private long sweepEndId = -1;

    /** Open imports have invisible entries too, which no sweep drops. So each sweep needs a removal or an open. */
    private boolean hasNewRemovals = true;

    private double debt;

    /** A selection visits every segment on the shard's thread, so one that finds none holds until the horizon advances. */
    private boolean satisfied;

    public CleaningPolicy(SegmentLog log, SegmentStoreSettings settings) {
        this.log = log;
        this.allowedDeadBytes = (long) ALLOWED_DEAD_SEGMENTS * settings.segmentBytes();
        advanceHorizon();
    }

    /** Makes all segments except the newest eligible. */
    public void advanceHorizon() {
        horizonId = log.getHeadId();
        satisfied = false;
    }

    long getHorizonId() {
        return horizonId;
    }

    /** Returns how far the last {@link #selectVictim} found the cleaner behind; 1 is the limit. */
    double getDebt() {
        return debt;
    }

    @Nullable
    Segment selectVictim(Predicate<Segment> canEvacuate) {
        if (satisfied) {
            return null;
        }
        double debtLimitBytes = allowedDeadBytes;
        double liveBytes = 0;
        double unusedBytes = 0;
        double excessBytes = -allowedDeadBytes;
        long excessEntryCount = -allowedDeadBytes / TYPICAL_ITEM_BYTES;
        for (Segment segment : log.getSegments()) {
            boolean eligible = isEligible(segment);
            debtLimitBytes += DEBT_LIMIT_RATIO * segment.liveBytes;
            excessBytes += (eligible ? segment.getDeadBytes() : 0);
            liveBytes += segment.liveBytes;
            unusedBytes += eligible ? segment.sizeBytes - segment.liveBytes - segment.getDeadBytes() : 0;
            excessEntryCount += (eligible ? segment.getDeadEntryCount() : 0)
                    - (long) MAX_DEAD_ENTRIES_RATIO * segment.liveEntryCount;
        }
        double shadowedBytes = (double) log.getShadowedBytes();
        excessBytes -= Math.clamp(
                MAX_GARBAGE_RATIO * (liveBytes - shadowedBytes) - shadowedBytes - unusedBytes,
                MIN_DEAD_BYTES_RATIO * liveBytes,
                MAX_DEAD_BYTES_RATIO * liveBytes);
        debt = Math.max(excessBytes, (double) excessEntryCount * TYPICAL_ITEM_BYTES) / debtLimitBytes;
        satisfied = excessBytes <= 0 && excessEntryCount <= 0;
        if (excessBytes > 0) {
            return findMostProfitable(Segment::getDeadBytes, canEvacuate);
        }
        return excessEntryCount > 0 ? findMostProfitable(Segment::getDeadEntryCount, canEvacuate) : null;
    }

    /** Selects a segment regardless of the limits, which do not depend on the free space. */
    @Nullable
    Segment selectVictimOnFullDisk(Predicate<Segment> canEvacuate) {
        return findMostProfitable(
                segment -> segment.getDeadBytes() >= segment.sizeBytes / FULL_DISK_DEAD_DIVISOR
                        ? segment.getDeadBytes()
                        : 0,
                canEvacuate);
    }

    /** Returns the next segment of a sweep, which starts if too many of the index's entries are not visible. */
    @Nullable
    Segment selectSweepVictim(CustomerIndex index) {
        Segment oldest = log.findOldestSegment();
        if (oldest == null) {
            return null;
        }
        long excessCount = (long) index.getEntryCount()
                - index.getVisibleCount()
                - index.getVisibleCount() / MIN_CUSTOMERS_PER_REMOVED_ENTRY;
        if (oldest.id > sweepEndId && hasNewRemovals && excessCount > allowedDeadBytes / TYPICAL_ITEM_BYTES) {
            hasNewRemovals = false;
            sweepEndId = log.getHeadId();
        }
        return oldest.id <= sweepEndId && oldest.pinCount == 0 ? oldest : null;
    }

    /** Allows another sweep. */
    public void noteRemovals() {
        hasNewRemovals = true;
    }

    /**
     * Maximizes the gain per byte of work, weighted by age: the runs of a new segment are still being merged away, so
     * cleaning it later is cheaper. The age is limited, so that it cannot make up for a negligible gain.
     */
    private @Nullable Segment findMostProfitable(ToDoubleFunction<Segment> gain, Predicate<Segment> canEvacuate) {
        Segment best = null;
        double bestScore = 0;
        for (Segment segment : log.getSegments()) {
            long age = Math.min(log.getHeadId() - segment.id, log.getSegments().size());
            double score = gain.applyAsDouble(segment)
                    * (double) age
                    / ((double) segment.liveBytes + FIXED_WORK_RATIO * segment.sizeBytes);
            if (score > bestScore && isEligible(segment) && canEvacuate.test(segment)) {
                best = segment;
                bestScore = score;
            }
        }
        return best;
    }

    private boolean isEligible(Segment segment) {
        return segment.id < horizonId && segment.pinCount == 0;
    }
}
