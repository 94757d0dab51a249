package io.domicile.core.residence;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.LeaseQuery;
import io.domicile.protocol.wire.LeaseRenewal;
import io.domicile.protocol.wire.PlacementChange;

/**
 * The latest departures and re-homes that a shard has applied, numbered without gaps. A client that has received all of
 * them knows that the shard would repeat its other confirmations of residence, so one request renews them all.
 */
final class PlacementFeed {
    private static final int DEPARTED = -1;

    private final int capacity;

    // One step can create the feeds of all partitions, so the first change allocates the arrays.
    private long[] digestHighs = {};
    private long[] digestLows = {};
    private byte[] homes = {};

    private long feedId;
    private long firstChangeNumber;
    private long changeCount;

    PlacementFeed(int capacity) {
        this.capacity = capacity;
    }

    /** Continues at another position. Every earlier one is then followed by a gap. */
    void restartAt(long newFeedId, long newChangeCount) {
        feedId = newFeedId;
        firstChangeNumber = newChangeCount;
        changeCount = newChangeCount;
    }

    LeaseQuery getPosition() {
        return LeaseQuery.newBuilder()
                .setFeedId(feedId)
                .setChangeCount(changeCount)
                .build();
    }

    void addDeparture(Digest digest) {
        addRehome(digest, DEPARTED);
    }

    void addRehome(Digest digest, int home) {
        if (homes.length == 0) {
            digestHighs = new long[capacity];
            digestLows = new long[capacity];
            homes = new byte[capacity];
        }
        int index = (int) (changeCount++ % capacity);
        digestHighs[index] = digest.high();
        digestLows[index] = digest.low();
        homes[index] = (byte) home;
    }

    void addChange(PlacementChange change) {
        addRehome(
                new Digest(change.getDigestHigh(), change.getDigestLow()),
                change.hasHome() ? change.getHome() : DEPARTED);
    }

    LeaseRenewal.Builder renewLease(LeaseQuery query) {
        LeaseRenewal.Builder renewal =
                LeaseRenewal.newBuilder().setFeedId(feedId).setChangeCount(changeCount);
        long knownCount = query.getChangeCount();
        if (query.getFeedId() != feedId
                || knownCount < Math.max(firstChangeNumber, changeCount - capacity)
                || knownCount > changeCount) {
            return renewal;
        }
        for (long number = knownCount; number < changeCount; number++) {
            int index = (int) (number % capacity);
            PlacementChange.Builder change = PlacementChange.newBuilder()
                    .setDigestHigh(digestHighs[index])
                    .setDigestLow(digestLows[index]);
            renewal.addChanges(homes[index] == DEPARTED ? change : change.setHome(homes[index]));
        }
        return renewal.setContinuous(true);
    }
}
