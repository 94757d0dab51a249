package io.domicile.core.time;

/**
 * The median wall clock of a jurisdiction's three regions, which one wrong clock cannot move.
 *
 * <p>A sample is as old as its message, and a region counts with its slowest node, so errors make this clock lag. A region
 * without a recent sample counts with the previous median. Between samples, the clock follows the monotonic one.
 */
public final class MedianClock {
    static final long SAMPLE_LIFETIME_MILLIS = 2_000;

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
    private int sampledRegionMask;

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
     * Returns the start of a time to live. Until all regions have sent a sample, the median can be that of one slow clock, so it is
     * the fastest known clock instead.
     */
    public long getUpperWallMillis() {
        if (sampledRegionMask == (1 << samplesByRegion.length) - 1) {
            return getWallMillis();
        }
        long wallMillis = clock.getWallMillis();
        for (Sample sample : samplesByRegion) {
            wallMillis = Math.max(wallMillis, clock.getRecentMillis() + sample.offsetMillis);
        }
        return wallMillis;
    }

    /** Notes that a peer's wall clock has shown {@code wallMillis}, and samples the local one. */
    public void addPeerSample(int nodeId, int region, long wallMillis) {
        long localWallMillis = clock.getWallMillis();
        // It is read last, so that a pause between the readings makes the local sample lag.
        long nowMillis = clock.getNowMillis();
        addSample(localNodeId, localRegion, localWallMillis, nowMillis);
        addSample(nodeId, region, wallMillis, nowMillis);
        long first = getOffsetMillis(0, nowMillis);
        long second = getOffsetMillis(1, nowMillis);
        medianOffsetMillis =
                Math.clamp(getOffsetMillis(2, nowMillis), Math.min(first, second), Math.max(first, second));
    }

    private void addSample(int nodeId, int region, long wallMillis, long nowMillis) {
        sampledRegionMask |= 1 << region;
        Sample sample = samplesByRegion[region];
        long offsetMillis = wallMillis - nowMillis;
        if (nodeId == sample.nodeId || offsetMillis < sample.offsetMillis || nowMillis >= sample.expiryMillis) {
            sample.nodeId = nodeId;
            sample.offsetMillis = offsetMillis;
            sample.expiryMillis = nowMillis + SAMPLE_LIFETIME_MILLIS;
        }
    }

    private long getOffsetMillis(int region, long nowMillis) {
        Sample sample = samplesByRegion[region];
        return nowMillis < sample.expiryMillis ? sample.offsetMillis : medianOffsetMillis;
    }
}
