package io.domicile.core.request;

import io.domicile.core.customer.Moves;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Placement;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Notices a customer whose requests have all come from one other region for a while. A single request from elsewhere
 * starts the count again, so a customer who is used from two regions stays. Only a leader in the home region counts, so
 * the traffic of a dead region moves nobody. Nor does it count while its region takes its groups back, because the
 * region's applications return only once it is ready.
 *
 * <p>A <em>streak</em> is one word: from its highest bits on, a tag of the customer and the leader's term, the region, the number
 * of requests, and the time of the first. Customers that share a slot are counted one after the other. Equal tags can only
 * misplace a home.
 */
final class HomeAdvisor {
    private static final int MIN_REQUESTS = 8;
    private static final int MIN_SLOT_COUNT = 1 << 10;
    private static final int MAX_SLOT_COUNT = 1 << 16;
    private static final int CHECKPOINT_BYTES_PER_SLOT = 256;
    /** Another customer may take the slot of a streak with fewer requests per time to follow. */
    private static final int MIN_REQUEST_RATE = 2;

    private static final int COUNT_SHIFT = 34;
    private static final int REGION_SHIFT = COUNT_SHIFT + 4;
    private static final int TAG_SHIFT = REGION_SHIFT + 2;
    private static final long TIME_MASK = (1L << COUNT_SHIFT) - 1;
    private static final long COUNT_MASK = (1L << (REGION_SHIFT - COUNT_SHIFT)) - 1;
    private static final long NO_STREAK = 0;

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final long[] streaks;
    private boolean isFailingBack;
    /** A part of every tag, so that its increment ends all streaks. */
    private long failbackTickCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchStreaks}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    HomeAdvisor(LocalShard localShard, ShardSettings settings, LocalClock clock) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        streaks = new long
                [Math.clamp(
                        Long.highestOneBit(settings.checkpointBytes() / CHECKPOINT_BYTES_PER_SLOT),
                        MIN_SLOT_COUNT,
                        MAX_SLOT_COUNT)];
    }

    void setFailingBack(boolean failingBack) {
        isFailingBack = failingBack;
        failbackTickCount += failingBack ? 1 : 0;
    }

    /** Overlaps the cache misses that {@link #observeRequest} would have for a batch. */
    void prefetchStreaks(List<RequestView> batch) {
        long sum = 0;
        for (int index = 0; index < batch.size(); index++) {
            sum += streaks[getSlot(batch.get(index).getDigestLow())];
        }
        prefetchSink = sum;
    }

    /** Counts a request, and returns whether the home should now move to {@code clientRegion}. */
    boolean observeRequest(OwnedCustomer customer, int clientRegion) {
        Placement placement = customer.getPlacement();
        int slot = getSlot(customer.getDigestLow());
        if (clientRegion != placement.getHome()
                && !isFailingBack
                && localShard.getRegion() == placement.getHome()
                && !placement.getPinned()) {
            return extendStreak(customer, slot, clientRegion);
        }
        if (streaks[slot] != NO_STREAK && streaks[slot] >>> TAG_SHIFT == computeTag(customer)) {
            streaks[slot] = NO_STREAK;
        }
        return false;
    }

    private boolean extendStreak(OwnedCustomer customer, int slot, int clientRegion) {

        long nowMillis = clock.getRecentMillis();
        long newStreak =
                (computeTag(customer) << TAG_SHIFT) | ((long) clientRegion << REGION_SHIFT) | (nowMillis & TIME_MASK);
        long streak = streaks[slot];
        if ((streak ^ newStreak) >>> TAG_SHIFT != 0
                && ((nowMillis - streak) & TIME_MASK) * MIN_REQUEST_RATE
                        < getRequestCount(streak) * settings.homeFollowMillis()) {
            return false;
        }
        if (streak == NO_STREAK || (streak ^ newStreak) >>> REGION_SHIFT != 0) {
            streak = newStreak;
        }
        boolean hasEnoughRequests = getRequestCount(streak) + 1 == MIN_REQUESTS;
        boolean follows = hasEnoughRequests
                && ((nowMillis - streak) & TIME_MASK) >= settings.homeFollowMillis()
                && Moves.findUndecided(customer.getPlacement()) == null;
        streaks[slot] = follows ? NO_STREAK : streak + (hasEnoughRequests ? 0 : 1L << COUNT_SHIFT);
        return follows;
    }

    private static long getRequestCount(long streak) {
        return (streak >>> COUNT_SHIFT) & COUNT_MASK;
    }

    private long computeTag(OwnedCustomer customer) {
        return HashCommon.mix(customer.getDigestLow() + customer.getLeader().getTerm() + failbackTickCount)
                >>> TAG_SHIFT;
    }

    private int getSlot(long digestLow) {
        return (int) digestLow & (streaks.length - 1);
    }
}
