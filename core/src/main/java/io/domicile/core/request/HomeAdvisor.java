package io.domicile.core.request;

import io.domicile.core.customer.Moves;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.LogPriority;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notices a customer whose requests have all come from one other region for a while. A single request from elsewhere
 * starts the count again, so a customer who is used from two regions stays. Only a leader in the home region counts, so
 * the traffic of a dead region moves nobody. Nor does it count while its region takes its groups back, because the
 * region's applications return only once it is ready.
 */
final class HomeAdvisor {
    private static final int MIN_REQUESTS = 8;
    private static final int STRIPE_COUNT = 64;

    /** Bounds the rehashing in one step. The least recently extended streak of a full stripe is evicted. */
    private static final int MAX_STREAKS_PER_STRIPE = 1_000;

    private static final class Streak {
        final long term;
        final long failbackTickCount;
        final int region;
        final long startMillis;
        int requestCount;

        Streak(long term, long failbackTickCount, int region, long startMillis) {
            this.term = term;
            this.failbackTickCount = failbackTickCount;
            this.region = region;
            this.startMillis = startMillis;
        }
    }

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final PlacementCommands placements;
    private boolean isFailingBack;

    /** By the low half of the digest, so that a lookup reads one array. A collision can only misplace a home. */
    private final List<Long2ObjectLinkedOpenHashMap<Streak>> stripes = Stream.generate(
                    () -> new Long2ObjectLinkedOpenHashMap<Streak>())
            .limit(STRIPE_COUNT)
            .toList();

    /** Its increment ends all streaks. */
    private long failbackTickCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchStreaks}. */
    @SuppressWarnings("UnusedVariable")
    private boolean prefetchSink;

    HomeAdvisor(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            PlacementCommands placements) {
        this.counters = counters;
        this.placements = placements;
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
    }

    void setFailingBack(boolean failingBack) {
        isFailingBack = failingBack;
        failbackTickCount += failingBack ? 1 : 0;
    }

    /** Overlaps the cache misses that {@link #observeRequest} would have for a batch. */
    void prefetchStreaks(List<RequestView> batch) {
        for (int index = 0; index < batch.size(); index++) {
            long digestLow = batch.get(index).getDigestLow();
            prefetchSink ^= getStripe(digestLow).containsKey(digestLow);
        }
    }

    /** Counts {@code request}. Returns the change that re-homes the customer if its traffic has moved, or else null. */
    Change.@Nullable Builder followTraffic(OwnedCustomer customer, RequestView request) {
        if (!request.hasClientRegion()
                || request.getKeepHome()
                || !request.needsResidence()
                || !Customers.isResident(customer.getPlacement())
                || customer.hasLostRecords()
                || !observeRequest(customer, request.getClientRegion())
                || !customer.getLeader().isServing()
                || customer.isLockedForWrites()
                || customer.getLeader().isBlockedByStall()
                // Nothing waits for this change, so it must not take the log space of erasures.
                || !customer.admitsContents()
                || !customer.admitsChange(LogPriority.EXPIRY)) {
            return null;
        }
        counters.count(Counter.HOMES_FOLLOWED);
        Change.Builder change = customer.createChange();
        placements.release(
                customer, request.getClientRegion(), customer.getPlacement().getPinned(), change);
        return change;
    }

    /** Counts a request, and returns whether the home should now move to {@code clientRegion}. */
    private boolean observeRequest(OwnedCustomer customer, int clientRegion) {
        Placement placement = customer.getPlacement();
        Long2ObjectLinkedOpenHashMap<Streak> streaks = getStripe(customer.getDigestLow());
        Streak streak = streaks.remove(customer.getDigestLow());
        if (isFailingBack
                || clientRegion == placement.getHome()
                || localShard.getRegion() != placement.getHome()
                || placement.getPinned()) {
            return false;
        }
        long nowMillis = clock.getRecentMillis();
        long term = customer.getLeader().getTerm();
        if (streak == null
                || streak.region != clientRegion
                || streak.term != term
                || streak.failbackTickCount != failbackTickCount) {
            streak = new Streak(term, failbackTickCount, clientRegion, nowMillis);
        }
        if (++streak.requestCount >= MIN_REQUESTS
                && nowMillis - streak.startMillis >= settings.homeFollowMillis()
                && Moves.findUndecided(placement) == null) {
            return true;
        }
        streaks.put(customer.getDigestLow(), streak);
        if (streaks.size() > MAX_STREAKS_PER_STRIPE) {
            streaks.removeFirst();
        }
        return false;
    }

    private Long2ObjectLinkedOpenHashMap<Streak> getStripe(long digestLow) {
        return stripes.get((int) digestLow & (STRIPE_COUNT - 1));
    }
}
