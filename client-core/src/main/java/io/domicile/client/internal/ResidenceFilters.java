package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.domicile.protocol.DigestFilter;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.NonResidents;
import io.domicile.protocol.wire.PlacementChange;
import io.domicile.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of each used partition's non-residents. The issuer of an id keeps a header for a customer who has left,
 * so an id of the client's jurisdiction that the filter lacks is confirmed. A filter lasts as long as the {@link
 * ResidenceLease} of the shard that sent it, and receives every departure that this lease lists.
 */
final class ResidenceFilters {
    private static final long FETCH_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final Topology topology;
    private final ByteString jurisdiction;
    private final LinkTable links;

    /** By partition, without the catalog's. */
    private final @Nullable PartitionFilter[] filters;

    ResidenceFilters(Topology topology, String jurisdiction, LinkTable links) {
        this.topology = topology;
        this.jurisdiction = ByteString.copyFromUtf8(jurisdiction);
        this.links = links;
        filters = new PartitionFilter[topology.partitionCount()];
    }

    /** Extends the residence of {@code call} if a filter confirms it, and returns whether one did. */
    boolean tryConfirm(Call call, long nowNanos) {
        PartitionFilter filter = coversCustomer(call) ? filters[call.partition] : null;
        return filter != null && filter.tryConfirm(call, nowNanos);
    }

    /** Notes that {@code call} needs a probe, and fetches a filter if that would spare later calls theirs. */
    void requestFilter(Call call, long nowNanos) {
        if (!coversCustomer(call)) {
            return;
        }
        PartitionFilter filter = filters[call.partition];
        if (filter == null) {
            filter = new PartitionFilter(call.partition, nowNanos);
            filters[call.partition] = filter;
        }
        filter.fetchIfDue(nowNanos);
    }

    /** Adds a departure that any lease has listed. */
    void addDeparture(PlacementChange departure) {
        int partition = topology.getPartition(departure.getDigestHigh(), departure.getDigestLow());
        PartitionFilter filter = partition < filters.length ? filters[partition] : null;
        if (filter != null) {
            filter.addDeparture(departure);
        }
    }

    private boolean coversCustomer(Call call) {
        return call.partition < filters.length && jurisdiction.equals(call.getIssuer());
    }

    /** One unbroken period of a lease. */
    private record LeasePeriod(ResidenceLease lease, long tag) {
        boolean isValid(long nowNanos) {
            return lease.getTag() == tag && lease.isValid(nowNanos);
        }
    }

    private final class PartitionFilter {
        private final int partition;
        private @Nullable DigestFilter nonResidents;
        private @Nullable LeasePeriod period;
        private @Nullable Fetch fetch;
        private long nextFetchNanos;

        /** The refusals since the last filter arrived. Each makes the next region's replica the source. */
        private int refusalCount;

        PartitionFilter(int partition, long nowNanos) {
            this.partition = partition;
            nextFetchNanos = nowNanos;
        }

        boolean tryConfirm(Call call, long nowNanos) {
            if (nonResidents == null
                    || period == null
                    || !period.isValid(nowNanos)
                    || nonResidents.mayContain(call.digestHigh, call.digestLow)) {
                return false;
            }
            call.extendResidence(period.lease().getExpiryNanos());
            period.lease().markUsed(nowNanos);
            return true;
        }

        void addDeparture(PlacementChange departure) {
            if (nonResidents != null) {
                nonResidents.addDigest(departure.getDigestHigh(), departure.getDigestLow());
            }
            if (fetch != null) {
                fetch.departures.add(departure);
            }
        }

        void fetchIfDue(long nowNanos) {
            boolean isCurrent =
                    nonResidents != null && !nonResidents.needsResize() && period != null && period.isValid(nowNanos);
            if (isCurrent || fetch != null || nowNanos - nextFetchNanos < 0) {
                return;
            }
            Link source = links.findReachableReplica(partition, refusalCount, nowNanos);
            if (source == null) {
                return;
            }
            source.connectIfUnused(nowNanos);
            source.lease.markUsed(nowNanos);
            if (source.lease.isValid(nowNanos)) {
                nextFetchNanos = nowNanos + FETCH_INTERVAL_NANOS;
                fetch = new Fetch(source);
                source.enqueueCall(fetch, nowNanos);
            }
        }

        /**
         * It is sent under a valid lease, so the filter has the departures up to that lease's position at least. The lease
         * lists all later ones, possibly before the filter arrives.
         */
        private final class Fetch extends LinkCall {
            final List<PlacementChange> departures = new ArrayList<>();
            private final LeasePeriod sourcePeriod;

            Fetch(Link source) {
                super(
                        Request.newBuilder()
                                .setDigestHigh(topology.getFirstDigest(PartitionFilter.this.partition)
                                        .high())
                                .setGetNonResidents(Empty.getDefaultInstance())
                                .build(),
                        source.address);
                sourcePeriod = new LeasePeriod(source.lease, source.lease.getTag());
            }

            @Override
            protected void complete(ResponseView response) {
                fetch = null;
                NonResidents result = response.toMessage().getNonResidents();
                long feedId = sourcePeriod.lease().getPosition().getFeedId();
                if (response.hasFailure()) {
                    refusalCount = (refusalCount + 1) % Topology.REGION_COUNT;
                } else if (!result.getFilter().getBits().isEmpty()
                        && result.getPosition().getFeedId() == feedId) {
                    refusalCount = 0;
                    period = sourcePeriod;
                    nonResidents = DigestFilter.fromMessage(result.getFilter());
                    departures.forEach(PartitionFilter.this::addDeparture);
                }
            }
        }
    }
}
