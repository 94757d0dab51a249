package io.domicile.testing.simulation;

import io.domicile.core.ShardInternals;
import io.domicile.core.raft.Leader;
import io.domicile.core.replica.Partition;
import io.domicile.core.state.PartitionEntry;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Work;
import java.util.function.LongFunction;

/** Sets the work of customers in the partition of a script's customer, without a request. */
final class WorkChanges {
    private WorkChanges() {}

    static Partition getPartition(FaultScript script, SimulatedNode node) {
        return ShardInternals.findPartition(node.findShard(0).shard, script.customer.digest());
    }

    /**
     * Stops the work agents, proposes a change at the idle leader in {@code eu-1}, and returns its commit time.
     *
     * @param workFactory gets that time, and returns null to remove the customer's work
     */
    static long proposeWork(FaultScript script, Digest digest, LongFunction<Work> workFactory) {
        script.cluster.nodes.forEach(node -> node.skipsWorkRounds = true);
        SimulatedShard shard = script.getNode(FaultScript.EU, 0).findShard(0);
        Partition partition = getPartition(script, shard.node);
        CustomerHeader stored = shard.store.getHeader(digest);
        Change.Builder change = partition
                .stampChange(Change.newBuilder()
                        .setDigestHigh(digest.high())
                        .setDigestLow(digest.low())
                        .setHeader(stored.toBuilder()
                                .setSequence(stored.getSequence() + 1)
                                .clearPlacement()
                                .clearWork())
                        .build())
                .toBuilder();
        long time = change.getHeader().getCommitTime();
        Work work = workFactory.apply(time);
        if (work != null) {
            change.getHeaderBuilder().setWork(work);
        }
        Leader leader = partition.getGroup(0).getLeader();
        shard.execute(() -> leader.propose(PartitionEntry.encodeChange(leader.getTerm(), change.build())));
        return time;
    }
}
