package io.domicile.core.request;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.LeaseQuery;
import io.domicile.protocol.wire.LeaseRenewal;
import io.domicile.protocol.wire.PlacementChange;
import java.util.random.RandomGenerator;

/**
 * The latest departures and re-homes that a shard has applied, numbered without gaps. A client that has received all of
 * them knows that the shard would repeat its other confirmations of residence, so one request renews them all.
 */
public final class PlacementFeed {
    static final int CAPACITY = 8_192;

    private static final int DEPARTED = -1;

    private final RandomGenerator random;
    private final long[] digestHighs = new long[CAPACITY];
    private final long[] digestLows = new long[CAPACITY];
    private final byte[] homes = new byte[CAPACITY];
    private long feedId;
    private long changeCount;

    public PlacementFeed(RandomGenerator random) {
        this.random = random;
        revokeLeases();
    }

    /** Ends all leases, because the shard may no longer apply the departure of a customer that it has confirmed. */
    public void revokeLeases() {
        feedId = random.nextLong(1, Long.MAX_VALUE);
    }

    public void addDeparture(Digest digest) {
        addRehome(digest, DEPARTED);
    }

    public void addRehome(Digest digest, int home) {
        int index = (int) (changeCount++ % CAPACITY);
        digestHighs[index] = digest.high();
        digestLows[index] = digest.low();
        homes[index] = (byte) home;
    }

    LeaseRenewal.Builder renewLease(LeaseQuery query) {
        LeaseRenewal.Builder renewal =
                LeaseRenewal.newBuilder().setFeedId(feedId).setChangeCount(changeCount);
        long knownCount = query.getChangeCount();
        if (query.getFeedId() != feedId
                || knownCount < Math.max(0, changeCount - CAPACITY)
                || knownCount > changeCount) {
            return renewal;
        }
        for (long number = knownCount; number < changeCount; number++) {
            int index = (int) (number % CAPACITY);
            PlacementChange.Builder change = PlacementChange.newBuilder()
                    .setDigestHigh(digestHighs[index])
                    .setDigestLow(digestLows[index]);
            renewal.addChanges(homes[index] == DEPARTED ? change : change.setHome(homes[index]));
        }
        return renewal.setContinuous(true);
    }
}
