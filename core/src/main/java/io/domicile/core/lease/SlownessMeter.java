package io.domicile.core.lease;

import java.util.Arrays;

/**
 * Decides whether a shard is slow: late ticks or long syncs have taken much of the last seconds, and far more than on its
 * fastest peer. Under general overload no shard is slow. Slowness only moves leaderships. It never affects a vote or a quorum.
 */
final class SlownessMeter {
    static final int WINDOW_SECONDS = 10;

    private static final long MIN_PENALTY_MILLIS = 30_000;
    private static final long MAX_PENALTY_MILLIS = 16 * MIN_PENALTY_MILLIS;
    private static final long MAX_PUNCTUAL_GAP_MILLIS = 20;
    private static final int MAX_LATE_PERCENT = 20;
    private static final long MAX_SYNC_MILLIS = 50;
    private static final int MAX_LONG_SYNC_PERCENT = 40;
    private static final int PEER_FACTOR = 5;

    /** One pause or stall counts for at most this long, so it does not make a shard slow. */
    private static final long MAX_COUNTED_MILLIS = 1_000;

    /** The sum of the values that were added in the last {@link #WINDOW_SECONDS}. */
    private static final class WindowSum {
        private final long[] sumsBySecond = new long[WINDOW_SECONDS];
        private int index;

        void addValue(long value) {
            sumsBySecond[index] += value;
        }

        void startSecond() {
            index = (index + 1) % WINDOW_SECONDS;
            sumsBySecond[index] = 0;
        }

        long getSum() {
            return Arrays.stream(sumsBySecond).sum();
        }

        int getPercentOfWindow() {
            return (int) (getSum() * 100 / (WINDOW_SECONDS * 1_000));
        }
    }

    private final WindowSum lateMillis = new WindowSum();
    private final WindowSum syncMillis = new WindowSum();
    private final WindowSum syncCount = new WindowSum();
    private final WindowSum longSyncMillis = new WindowSum();
    private boolean hasTicked;
    private long lastTickMillis;
    private long penaltyMillis;
    private long slowUntilMillis;
    private int latePercent;
    private int meanSyncMillis;
    private boolean slow;
    private boolean slowLoop;

    /** {@code finishedSyncMillis} is the duration of the sync that has ended since the previous tick, or 0. */
    void recordTick(long nowMillis, long finishedSyncMillis) {
        long gapMillis = hasTicked ? nowMillis - lastTickMillis : 0;
        long elapsedSeconds = Math.floorDiv(nowMillis, 1_000) - Math.floorDiv(nowMillis - gapMillis, 1_000);
        for (int count = 0; count < Math.min(elapsedSeconds, WINDOW_SECONDS); count++) {
            lateMillis.startSecond();
            syncMillis.startSecond();
            syncCount.startSecond();
            longSyncMillis.startSecond();
        }
        hasTicked = true;
        lastTickMillis = nowMillis;
        lateMillis.addValue(Math.clamp(gapMillis - MAX_PUNCTUAL_GAP_MILLIS, 0, MAX_COUNTED_MILLIS));
        long countedSyncMillis = Math.min(finishedSyncMillis, MAX_COUNTED_MILLIS);
        syncMillis.addValue(countedSyncMillis);
        syncCount.addValue(Long.signum(countedSyncMillis));
        longSyncMillis.addValue(countedSyncMillis > MAX_SYNC_MILLIS ? countedSyncMillis : 0);
    }

    /** Updates all getters, from the lowest {@link #getLatePercent} and {@link #getMeanSyncMillis} of the healthy peers. */
    void compareWithPeers(long nowMillis, long peerLatePercent, long peerSyncMillis) {
        latePercent = lateMillis.getPercentOfWindow();
        meanSyncMillis = (int) (syncMillis.getSum() / Math.max(1, syncCount.getSum()));
        boolean hasLateTicks = latePercent > Math.max(MAX_LATE_PERCENT, PEER_FACTOR * peerLatePercent);
        boolean hasDelays = hasLateTicks
                || (longSyncMillis.getPercentOfWindow() > MAX_LONG_SYNC_PERCENT
                        && meanSyncMillis > Math.max(MAX_SYNC_MILLIS, PEER_FACTOR * peerSyncMillis));
        if (hasDelays && !slow) {
            boolean isRelapse = penaltyMillis > 0 && nowMillis - slowUntilMillis < MAX_PENALTY_MILLIS;
            penaltyMillis = isRelapse ? Math.min(2 * penaltyMillis, MAX_PENALTY_MILLIS) : MIN_PENALTY_MILLIS;
        }
        if (hasDelays) {
            slowUntilMillis = nowMillis + penaltyMillis;
        }
        slow = penaltyMillis > 0 && nowMillis < slowUntilMillis;
        slowLoop = slow && (slowLoop || hasLateTicks);
    }

    /** Returns whether late ticks have contributed to {@link #isSlow}. */
    boolean hasSlowLoop() {
        return slowLoop;
    }

    /** Returns whether the shard has delays, or had them within a time that doubles with each relapse. */
    boolean isSlow() {
        return slow;
    }

    int getLatePercent() {
        return latePercent;
    }

    /** Returns 0 for syncs that are too short to measure with ticks. */
    int getMeanSyncMillis() {
        return meanSyncMillis > MAX_PUNCTUAL_GAP_MILLIS ? meanSyncMillis : 0;
    }
}
