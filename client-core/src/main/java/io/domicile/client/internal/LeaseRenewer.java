package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.CollectedRenewal;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.ShardLeases;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Renews every {@link ResidenceLease} in use with one request to one node, which collects the renewals of the shards. */
final class LeaseRenewer {
    /** A client learns of a re-home within about this time, and is redirected until then. */
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(750);

    /** A collector that answers later is replaced. */
    private static final long MAX_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(100);

    /** A collector polls every shard of its clients, so only this many nodes of a region become one. */
    private static final int MAX_COLLECTOR_COUNT = 3;

    /** Keeps the request below the limit on its fields. Further leases ask their shards. */
    private static final int MAX_LEASE_COUNT = 8_192;

    private final LinkTable links;
    private int collectorIndex;
    private long nextRenewalNanos;
    private boolean isRenewing;

    LeaseRenewer(LinkTable links, RandomGenerator random, long nowNanos) {
        this.links = links;
        collectorIndex = random.nextInt(MAX_COLLECTOR_COUNT);
        nextRenewalNanos = nowNanos + random.nextLong(INTERVAL_NANOS);
    }

    void renewIfDue(long nowNanos) {
        if (isRenewing || nowNanos - nextRenewalNanos < 0) {
            return;
        }
        nextRenewalNanos = nowNanos + INTERVAL_NANOS;
        List<Link> leasedLinks = links.getLinks().stream()
                .filter(link -> link.lease.isUsed() && link.lease.isValid(nowNanos))
                .limit(MAX_LEASE_COUNT)
                .toList();
        Link collector = leasedLinks.isEmpty() ? null : findCollector(leasedLinks.get(0), nowNanos);
        if (collector == null) {
            return;
        }
        ShardLeases.Builder leases = ShardLeases.newBuilder();
        for (Link link : leasedLinks) {
            leases.addLeasesBuilder()
                    .setNodeId(link.address.nodeId())
                    .setShardIndex(link.address.shardIndex())
                    .setPosition(link.lease.getPosition());
        }
        isRenewing = true;
        collector.enqueueCall(new Renewal(collector, leasedLinks, leases.build()), nowNanos);
    }

    /** Any shard of a node passes the request on. The index of {@code leasedLink} probably needs no new connection. */
    private @Nullable Link findCollector(Link leasedLink, long nowNanos) {
        List<Link> candidates = new ArrayList<>();
        for (int nodeId : links.listLocalNodeIds()) {
            Link link = links.findLink(new ShardAddress(nodeId, leasedLink.address.shardIndex()));
            if (link != null && link.checkReachable(nowNanos)) {
                candidates.add(link);
            }
            if (candidates.size() == MAX_COLLECTOR_COUNT) {
                break;
            }
        }
        return candidates.isEmpty() ? null : candidates.get(collectorIndex % candidates.size());
    }

    private final class Renewal extends LinkCall {
        private final Link collector;
        private final List<Link> leasedLinks;
        private final ShardLeases leases;

        Renewal(Link collector, List<Link> leasedLinks, ShardLeases leases) {
            super(Request.newBuilder().setRenewLeases(leases).build(), collector.address);
            this.collector = collector;
            this.leasedLinks = leasedLinks;
            this.leases = leases;
        }

        @Override
        protected void complete(ResponseView response) {
            isRenewing = false;
            if (response.hasFailure() || collector.getLastFrameNanos() - sentNanos > MAX_ROUND_TRIP_NANOS) {
                collectorIndex = (collectorIndex + 1) % MAX_COLLECTOR_COUNT;
            }
            response.toMessage().getCollectedRenewals().getRenewalsList().forEach(this::applyRenewal);
        }

        private void applyRenewal(CollectedRenewal collected) {
            int index = collected.getLeaseIndex();
            if (Integer.compareUnsigned(index, leasedLinks.size()) < 0
                    && Long.compareUnsigned(collected.getAgeMillis(), Limits.RESIDENCE_WINDOW_MILLIS) < 0
                    && collected.getIncarnation() == incarnation) {
                long confirmedNanos = sentNanos - MILLISECONDS.toNanos(collected.getAgeMillis());
                ResidenceLease lease = leasedLinks.get(index).lease;
                lease.applyRenewal(
                        leases.getLeases(index).getPosition(),
                        collected.getRenewal(),
                        confirmedNanos,
                        collector.getLastFrameNanos());
            }
        }
    }
}
