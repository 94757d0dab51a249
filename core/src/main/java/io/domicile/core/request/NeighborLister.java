package io.domicile.core.request;

import io.domicile.core.partition.Customers;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.PlacementChange;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.storage.RecordStore;
import java.util.Collections;
import java.util.List;

/** Adds the other residents of a range of digests to the answer to a probe, which spares the client a probe for each. */
final class NeighborLister {
    // The ranges are aligned, so that no two listings overlap. Their width follows these limits on their customers.
    private static final int MIN_CUSTOMERS = 24;
    private static final int MAX_CUSTOMERS = 96;

    /** A header may have to be read from the device. */
    private static final long MAX_LISTING_NANOS = 100_000;

    private static final long MIN_INTERVAL_NANOS = 200_000;

    /** The interval as a multiple of a listing's duration. So any number of clients take a tenth of the shard's time. */
    private static final int INTERVAL_FACTOR = 10;

    private final Topology topology;
    private final LocalClock clock;
    private final Counters counters;
    private final RecordStore store;
    private final HeaderView header = new HeaderView();
    private long nextListingNanos;

    /** The bits of the high half in which the digests of one range differ. */
    private long rangeMask = -1;

    NeighborLister(Topology topology, LocalClock clock, Counters counters, RecordStore store) {
        this.topology = topology;
        this.clock = clock;
        this.counters = counters;
        this.store = store;
        nextListingNanos = clock.getNowNanos();
    }

    /** Writes fields of a {@link PlacementResult}. This replica must be one that may confirm {@code probe}. */
    void writeNeighbors(RequestView probe, ProtoWriter result) {
        long nowNanos = clock.getNowNanos();

        if (!probe.getAcceptsNeighbors() || nowNanos - nextListingNanos < 0) {
            return;
        }

        Digest probed = new Digest(probe.getDigestHigh(), probe.getDigestLow());
        for (RecordStore.IndexEntry entry : listRange(probed)) {
            if (clock.getNowNanos() - nowNanos > MAX_LISTING_NANOS) {
                break;
            }
            Digest digest = entry.digest();
            if (!digest.equals(probed)
                    && store.readHeader(digest.high(), digest.low(), header)
                    && Customers.isResident(header.getPlacement())) {
                int neighborOffset = result.beginMessage(PlacementResult.NEIGHBORS_FIELD_NUMBER);
                result.writeFixed64(PlacementChange.DIGEST_HIGH_FIELD_NUMBER, digest.high());
                result.writeFixed64(PlacementChange.DIGEST_LOW_FIELD_NUMBER, digest.low());
                result.writeOptionalVarint(
                        PlacementChange.HOME_FIELD_NUMBER, header.getPlacement().getHome());
                result.endMessage(neighborOffset);
                counters.count(Counter.NEIGHBORS_CONFIRMED);
            }
        }
        nextListingNanos = nowNanos + Math.max(MIN_INTERVAL_NANOS, INTERVAL_FACTOR * (clock.getNowNanos() - nowNanos));
    }

    private List<RecordStore.IndexEntry> listRange(Digest digest) {
        int partition = topology.getPartition(digest);
        List<RecordStore.IndexEntry> entries = store.listCustomers(
                Collections.max(List.of(topology.getFirstDigest(partition), new Digest(digest.high() & ~rangeMask, 0))),
                Collections.min(List.of(topology.getLastDigest(partition), new Digest(digest.high() | rangeMask, -1))),
                MAX_CUSTOMERS);
        if (entries.size() == MAX_CUSTOMERS) {
            rangeMask >>>= 1;
        } else if (entries.size() < MIN_CUSTOMERS) {
            rangeMask = (rangeMask << 1) | 1;
        }
        return entries;
    }
}
