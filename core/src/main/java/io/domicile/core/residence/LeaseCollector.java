package io.domicile.core.residence;

import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CollectedRenewal;
import io.domicile.protocol.wire.CollectedRenewals;
import io.domicile.protocol.wire.LeaseRenewal;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardLease;
import io.domicile.protocol.wire.ShardLeases;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client renew its leases of all shards with one request. It mirrors the {@link PlacementFeed} of each shard that
 * clients ask about, and answers from those mirrors at once, so a silent shard delays no other.
 *
 * <p>A node has one, which runs on any one thread. It is only a cache: positions are those of the shards, and a client
 * asks the shard itself for a lease that it does not renew.
 */
public final class LeaseCollector {
    /** The interval at which the host calls {@link #pollShards}. */
    public static final long POLL_INTERVAL_MILLIS = 200;

    private static final int MAX_UNUSED_POLL_COUNT = 8;
    private static final int MIRROR_CAPACITY = 1_024;
    private static final int MAX_CHANGES_PER_RESPONSE = 8_192;

    /** The node's own client. */
    @FunctionalInterface
    public interface ShardCaller {
        /** Passes a response or a failure to {@code receiver} exactly once, on the collector's thread. */
        void callShard(int nodeId, int shardIndex, Request request, Consumer<Response> receiver);
    }

    private record ShardKey(int nodeId, int shardIndex) {}

    private final String jurisdiction;
    private final Clock clock;
    private final ShardCaller caller;
    private final Map<ShardKey, Mirror> mirrors = new LinkedHashMap<>();
    private final Supplier<Topology> topologySource;
    private final int shardCount;

    /** The ids of the jurisdiction's nodes in the map of {@link #mapVersion}. */
    private Set<Integer> nodeIds = Set.of();

    private long mapVersion = -1;

    public LeaseCollector(Supplier<Topology> topologySource, int localNodeId, Clock clock, ShardCaller caller) {
        this.topologySource = topologySource;
        this.clock = clock;
        this.caller = caller;
        jurisdiction =
                topologySource.get().locateNode(localNodeId).jurisdiction().name();
        shardCount = topologySource.get().shardCount();
    }

    /** Renews those of {@code leases} that a mirror continues without a gap. */
    public CollectedRenewals renewLeases(ShardLeases leases) {
        updateNodeIds();
        CollectedRenewals.Builder result = CollectedRenewals.newBuilder();
        int changeCount = 0;
        for (int index = 0; index < leases.getLeasesCount() && changeCount < MAX_CHANGES_PER_RESPONSE; index++) {
            CollectedRenewal.Builder renewal = renewLease(leases.getLeases(index));
            if (renewal != null) {
                changeCount += renewal.getRenewal().getChangesCount();
                result.addRenewals(renewal.setLeaseIndex(index));
            }
        }
        return result.build();
    }

    public void pollShards() {
        mirrors.values().removeIf(mirror -> ++mirror.unusedPollCount > MAX_UNUSED_POLL_COUNT);
        mirrors.forEach((shard, mirror) -> mirror.pollShard(shard));
    }

    private void updateNodeIds() {
        Topology.Jurisdiction map =
                topologySource.get().findJurisdiction(jurisdiction).orElseThrow();
        if (map.version() != mapVersion) {
            mapVersion = map.version();
            nodeIds = map.regions().stream()
                    .flatMap(region -> region.nodes().stream())
                    .map(Topology.Node::id)
                    .collect(Collectors.toSet());
        }
    }

    private CollectedRenewal.@Nullable Builder renewLease(ShardLease lease) {
        if (!nodeIds.contains(lease.getNodeId()) || Integer.compareUnsigned(lease.getShardIndex(), shardCount) >= 0) {
            return null;
        }
        Mirror mirror =
                mirrors.computeIfAbsent(new ShardKey(lease.getNodeId(), lease.getShardIndex()), _ -> new Mirror());
        mirror.unusedPollCount = 0;
        LeaseRenewal.Builder renewal = mirror.feed.renewLease(lease.getPosition());
        return mirror.hasAnswer && renewal.getContinuous()
                ? CollectedRenewal.newBuilder()
                        .setRenewal(renewal)
                        .setIncarnation(mirror.incarnation)
                        .setAgeMillis(mirror.getAgeMillis())
                : null;
    }

    private final class Mirror {
        final PlacementFeed feed = new PlacementFeed(MIRROR_CAPACITY);
        int unusedPollCount;
        boolean isPolling;
        boolean hasAnswer;
        int incarnation;

        // The send time of the last answered poll.
        long polledNanos;
        long polledWallMillis;

        void pollShard(ShardKey shard) {
            if (isPolling) {
                return;
            }
            isPolling = true;
            long sentNanos = clock.getMonotonicNanos();
            long sentWallMillis = clock.getWallMillis();
            Request request =
                    Request.newBuilder().setRenewLease(feed.getPosition()).build();
            caller.callShard(shard.nodeId(), shard.shardIndex(), request, response -> {
                isPolling = false;
                if (response.hasLeaseRenewal()) {
                    applyRenewal(response.getLeaseRenewal());
                    hasAnswer = true;
                    incarnation = response.getIncarnation();
                    polledNanos = sentNanos;
                    polledWallMillis = sentWallMillis;
                }
            });
        }

        /** The wall clock reveals a suspension of this machine, during which the monotonic clock stands still. */
        long getAgeMillis() {
            long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - polledNanos);
            return Math.max(monotonicMillis, clock.getWallMillis() - polledWallMillis) + 1;
        }

        private void applyRenewal(LeaseRenewal renewal) {
            if (renewal.getContinuous()) {
                renewal.getChangesList().forEach(feed::addChange);
            } else {
                feed.restartAt(renewal.getFeedId(), renewal.getChangeCount());
            }
        }
    }
}
