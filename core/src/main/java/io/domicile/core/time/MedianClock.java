package io.domicile.core.time;

/**
 * The median wall clock of a jurisdiction's three regions, which one wrong clock cannot move.
 *
 * <p>A sample is as old as its message, and a region counts with its slowest node, so errors make this clock lag. Between samples,
 * the clock follows the monotonic one.
 *
 * <p>While a region is silent, the <em>reference</em> selects one of the other two clocks: the last stable median, of this shard or else
 * of a peer. If it fits neither, or another reference selects the other clock, deadlines have only bounds. References conflict when a
 * machine's monotonic clock has erred together with its wall clock.
 */
public final class MedianClock {
    /** A sample that may be older must be ignored, since a queued one looks like a slow clock. */
    public static final long MAX_SAMPLE_AGE_MILLIS = 500;

    static final long SAMPLE_LIFETIME_MILLIS = 2_000;

    /** Two clocks within this difference confirm each other. */
    static final long MAX_DISAGREEMENT_MILLIS = 1_000;

    static final long STABLE_MILLIS = 1_000;

    /** Exceeds the delay of a heartbeat between regions. */
    private static final long MAX_LAG_MICROS = 100_000;

    /** A node's wall clock minus the local monotonic clock. */
    private static final class Sample {
        int nodeId;
        long offsetMillis;
        long expiryMillis;
    }

    private final LocalClock clock;
    private final int localNodeId;
    private final int localRegion;
    private final Sample[] samplesByRegion = {new Sample(), new Sample(), new Sample()};
    private long medianOffsetMillis;
    private long lowerOffsetMillis;
    private long upperOffsetMillis;
    private boolean hasMedian;

    private long referenceOffsetMillis;
    private boolean hasReference;

    /** Until these times, a peer's reference counts as selecting the slower or the faster of two clocks that disagree. */
    private long slowerSelectionExpiryMillis = Long.MIN_VALUE;

    private long fasterSelectionExpiryMillis = Long.MIN_VALUE;

    /** The median at {@link #stableSinceMillis}, near which it has stayed until {@link #agreementMillis}. */
    private long stableOffsetMillis;

    private long stableSinceMillis;
    private long agreementMillis;

    public MedianClock(LocalClock clock, int localNodeId, int localRegion) {
        this.clock = clock;
        this.localNodeId = localNodeId;
        this.localRegion = localRegion;
    }

    /** Returns the median as of {@link LocalClock#getRecentMillis}. It is near 0 until another region has sent a sample. */
    public long getWallMillis() {
        return clock.getRecentMillis() + medianOffsetMillis;
    }

    /**
     * Returns the local wall clock in microseconds if the median's lag explains its lead, and otherwise the median. With correct clocks, a
     * change is then never dated before its request was sent.
     */
    public long readCommitMicros() {
        long medianMicros = getWallMillis() * 1_000;
        long localMicros = clock.getWallMicros();
        return localMicros > medianMicros && localMicros - medianMicros <= MAX_LAG_MICROS ? localMicros : medianMicros;
    }

    /** Returns the time up to which deadlines have certainly passed. */
    public long getLowerWallMillis() {
        return clock.getRecentMillis() + lowerOffsetMillis;
    }

    /** Returns the start of a time to live. No deadline after it has passed. */
    public long getUpperWallMillis() {
        return hasMedian ? clock.getRecentMillis() + upperOffsetMillis : clock.getWallMillis();
    }

    /** Returns false if only two clocks are known, they disagree, and the references select neither or both. The bounds are then far apart. */
    public boolean isDecided() {
        return hasMedian && upperOffsetMillis - lowerOffsetMillis <= MAX_DISAGREEMENT_MILLIS;
    }

    /** Unlike the negation of {@link #isDecided}, it is false until another region has sent a sample. */
    public boolean hasConflictingClocks() {
        return upperOffsetMillis - lowerOffsetMillis > MAX_DISAGREEMENT_MILLIS;
    }

    /** Returns whether {@code wallMillis} exceeds both the median and the local clock by more than correct clocks differ. */
    public boolean isAheadOfClocks(long wallMillis) {
        return hasMedian
                && wallMillis - Math.max(getUpperWallMillis(), clock.getWallMillis()) > MAX_DISAGREEMENT_MILLIS;
    }

    /** Returns the reference as a wall time for the peers, any of which may lack a region's samples, or 0 if there is none. */
    public long getSharedReferenceMillis() {
        return hasReference ? clock.getRecentMillis() + referenceOffsetMillis : 0;
    }

    /**
     * Notes that a peer's wall clock has shown {@code wallMillis}, and samples the local one.
     *
     * @param referenceMillis the peer's {@link #getSharedReferenceMillis}
     */
    public void addPeerSample(int nodeId, int region, long wallMillis, long referenceMillis) {
        long localWallMillis = clock.getWallMillis();
        // It is read last, so that a pause between the readings makes the local sample lag.
        long nowMillis = clock.getNowMillis();
        addSample(localNodeId, localRegion, localWallMillis, nowMillis);
        addSample(nodeId, region, wallMillis, nowMillis);
        int liveCount = 0;
        long sumMillis = 0;
        long minMillis = Long.MAX_VALUE;
        long maxMillis = Long.MIN_VALUE;
        for (Sample sample : samplesByRegion) {
            if (nowMillis < sample.expiryMillis) {
                liveCount++;
                sumMillis += sample.offsetMillis;
                minMillis = Math.min(minMillis, sample.offsetMillis);
                maxMillis = Math.max(maxMillis, sample.offsetMillis);
            }
        }
        if (liveCount == samplesByRegion.length) {
            setMedian(sumMillis - minMillis - maxMillis);
            observeAgreement(nowMillis);
        } else if (liveCount > 1) {
            combineTwoClocks(minMillis, maxMillis, referenceMillis, nowMillis);
        }
    }

    private void combineTwoClocks(long minMillis, long maxMillis, long peerReferenceMillis, long nowMillis) {
        boolean isReferenceConfirmed = hasReference && isNearEither(referenceOffsetMillis, minMillis, maxMillis);
        long thirdMillis = isReferenceConfirmed ? referenceOffsetMillis : medianOffsetMillis;
        long peerOffsetMillis = peerReferenceMillis - nowMillis;
        boolean isPeerReferenceConfirmed =
                peerReferenceMillis != 0 && isNearEither(peerOffsetMillis, minMillis, maxMillis);
        // A peer's reference is as old as its sample, so it only selects a clock, and becomes the local reference only
        // by lasting.
        if (!isReferenceConfirmed && isPeerReferenceConfirmed) {
            isReferenceConfirmed = true;
            thirdMillis = peerOffsetMillis;
        }
        setMedian(Math.clamp(thirdMillis, minMillis, maxMillis));
        if (isNear(minMillis, maxMillis)) {
            upperOffsetMillis = maxMillis;
            observeAgreement(nowMillis);
            return;
        }
        if (isPeerReferenceConfirmed) {
            recordPeerSelection(selectsSlowerClock(peerOffsetMillis, minMillis, maxMillis), nowMillis);
        }
        boolean isSlowerSelected = selectsSlowerClock(thirdMillis, minMillis, maxMillis);
        boolean hasConflict =
                nowMillis < (isSlowerSelected ? fasterSelectionExpiryMillis : slowerSelectionExpiryMillis);
        if (isReferenceConfirmed && !hasConflict) {
            // The median follows the clock itself, or the drift of the monotonic clock would outdate the reference.
            setMedian(isSlowerSelected ? minMillis : maxMillis);
            observeAgreement(nowMillis);
        } else {
            lowerOffsetMillis = minMillis;
            upperOffsetMillis = maxMillis;
        }
    }

    /** A selection outlasts its heartbeat, because the next one can be from a node with another reference. */
    private void recordPeerSelection(boolean isSlowerSelected, long nowMillis) {
        if (isSlowerSelected) {
            slowerSelectionExpiryMillis = nowMillis + SAMPLE_LIFETIME_MILLIS;
        } else {
            fasterSelectionExpiryMillis = nowMillis + SAMPLE_LIFETIME_MILLIS;
        }
    }

    private static boolean selectsSlowerClock(long referenceMillis, long minMillis, long maxMillis) {
        return referenceMillis - minMillis < maxMillis - referenceMillis;
    }

    private void setMedian(long offsetMillis) {
        hasMedian = true;
        medianOffsetMillis = offsetMillis;
        lowerOffsetMillis = offsetMillis;
        upperOffsetMillis = offsetMillis;
    }

    /** Makes the median the reference once it has been stable, which the heartbeats that a pause has delayed are not. */
    private void observeAgreement(long nowMillis) {
        if (!isNear(medianOffsetMillis, stableOffsetMillis) || nowMillis - agreementMillis >= SAMPLE_LIFETIME_MILLIS) {
            stableOffsetMillis = medianOffsetMillis;
            stableSinceMillis = nowMillis;
        } else if (nowMillis - stableSinceMillis >= STABLE_MILLIS) {
            hasReference = true;
            referenceOffsetMillis = medianOffsetMillis;
            stableOffsetMillis = medianOffsetMillis;
            stableSinceMillis = nowMillis;
        }
        agreementMillis = nowMillis;
    }

    private static boolean isNearEither(long offsetMillis, long minMillis, long maxMillis) {
        return isNear(offsetMillis, minMillis) || isNear(offsetMillis, maxMillis);
    }

    private static boolean isNear(long offsetMillis, long otherMillis) {
        return Math.abs(offsetMillis - otherMillis) <= MAX_DISAGREEMENT_MILLIS;
    }

    private void addSample(int nodeId, int region, long wallMillis, long nowMillis) {
        Sample sample = samplesByRegion[region];
        long offsetMillis = wallMillis - nowMillis;
        if (nodeId == sample.nodeId || offsetMillis < sample.offsetMillis || nowMillis >= sample.expiryMillis) {
            sample.nodeId = nodeId;
            sample.offsetMillis = offsetMillis;
            sample.expiryMillis = nowMillis + SAMPLE_LIFETIME_MILLIS;
        }
    }
}
