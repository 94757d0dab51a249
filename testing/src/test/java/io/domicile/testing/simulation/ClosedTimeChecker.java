package io.domicile.testing.simulation;

import io.domicile.core.ShardInternals;
import io.domicile.core.replica.Partition;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.testing.simulation.InvariantViolation.Invariant;

/** Requests ticks as a reader of closed times would, and checks that no change up to a replica's closed time appears later. */
final class ClosedTimeChecker {
    private static final int REQUEST_INTERVAL_MILLIS = 1_000;

    private ClosedTimeChecker() {}

    /** Makes the shards of one region of each jurisdiction request ticks for {@code durationMillis}. */
    static void scheduleRequests(Cluster cluster, int region, long durationMillis) {
        for (long delayMillis = 0; delayMillis < durationMillis; delayMillis += REQUEST_INTERVAL_MILLIS) {
            cluster.environment.events.scheduleMillis(
                    delayMillis,
                    () -> cluster.nodes.stream()
                            .filter(node -> node.machine.region == region)
                            .flatMap(node -> node.getShards().stream())
                            .toList()
                            .forEach(shard -> shard.execute(() -> ShardInternals.requestTicks(shard.shard))));
        }
    }

    /** Checks a header that {@code shard} is about to store. A repair stores the same header again. */
    static void checkHeader(Environment environment, SimulatedShard shard, Digest digest, CustomerHeader header) {
        Partition partition = shard.shard == null ? null : ShardInternals.findPartition(shard.shard, digest);
        long closedTime = partition == null
                ? 0
                : partition.getClosedTimes().computeFrontier().closedTime();
        environment.addCount("closed_times_verified", closedTime > 0 ? 1 : 0);
        if (closedTime > 0 && header.getCommitTime() <= closedTime) {
            CustomerHeader stored = shard.store.getHeader(digest);
            Environment.require(
                    stored != null && stored.getSequence() == header.getSequence(),
                    Invariant.CLOSED_TIME,
                    () -> shard.node.machine + " applies commit time " + header.getCommitTime() + " of " + digest
                            + " at closed time " + closedTime);
        }
    }
}
