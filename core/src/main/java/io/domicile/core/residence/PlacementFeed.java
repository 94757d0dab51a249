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

    private static final int CHUNK_CAPACITY = 256;

    /** A part of the ring of changes. It is allocated by its first change, which bounds the work of a step. */
    private static final class Chunk {
        final long[] digestHighs = new long[CHUNK_CAPACITY];
        final long[] digestLows = new long[CHUNK_CAPACITY];
        final byte[] homes = new byte[CHUNK_CAPACITY];
    }

    private final int capacity;
    private final Chunk[] chunks;

    private long feedId;
    private long firstChangeNumber;
    private long changeCount;

    PlacementFeed(int capacity) {
        this.capacity = capacity;
        chunks = new Chunk[Math.ceilDiv(capacity, CHUNK_CAPACITY)];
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
        int index = (int) (changeCount++ % capacity);
        if (chunks[index / CHUNK_CAPACITY] == null) {
            chunks[index / CHUNK_CAPACITY] = new Chunk();
        }
        Chunk chunk = chunks[index / CHUNK_CAPACITY];
        int offset = index % CHUNK_CAPACITY;
        chunk.digestHighs[offset] = digest.high();
        chunk.digestLows[offset] = digest.low();
        chunk.homes[offset] = (byte) home;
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
            Chunk chunk = chunks[index / CHUNK_CAPACITY];
            int offset = index % CHUNK_CAPACITY;
            PlacementChange.Builder change = PlacementChange.newBuilder()
                    .setDigestHigh(chunk.digestHighs[offset])
                    .setDigestLow(chunk.digestLows[offset]);
            renewal.addChanges(chunk.homes[offset] == DEPARTED ? change : change.setHome(chunk.homes[offset]));
        }
        return renewal.setContinuous(true);
    }
}
