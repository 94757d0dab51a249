package io.domicile.core.transaction;

import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.state.Customers;
import io.domicile.core.state.DueWork;
import io.domicile.core.transaction.WorkAgent.DueCustomer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Work;
import java.util.ArrayList;
import java.util.List;

/** Finds the input of a {@link WorkAgent} in the groups that a shard leads. Groups and customers take turns. */
public final class DueCustomerFinder {
    private static final int MAX_CUSTOMERS_PER_STEP = 256;

    private final Partitions partitions;
    private final Customers customers;
    private int nextPartitionIndex;

    public DueCustomerFinder(Partitions partitions, Customers customers) {
        this.partitions = partitions;
        this.customers = customers;
    }

    /** Returns at most {@code maxCount} customers. */
    public List<DueCustomer> pollDueCustomers(int maxCount) {
        int limit = Math.min(maxCount, MAX_CUSTOMERS_PER_STEP);
        List<DueCustomer> dueCustomers = new ArrayList<>();
        List<Partition> active = partitions.getActive();
        for (int count = 0; count < active.size() && dueCustomers.size() < limit; count++) {
            nextPartitionIndex %= active.size();
            addDueCustomers(active.get(nextPartitionIndex++), limit, dueCustomers);
        }
        return dueCustomers;
    }

    private void addDueCustomers(Partition partition, int limit, List<DueCustomer> target) {
        long time = partition.getHybridClock().getMedianTime();
        for (RaftGroup group : partition.getGroups()) {
            Leader leader = group.getLeader();
            if (leader == null || !leader.isServing()) {
                continue;
            }
            for (Digest digest :
                    partition.getDueWork().pollDueCustomers(group.getHome(), time, limit - target.size())) {
                Work work = customers.getHeader(digest).getWork();
                target.add(new DueCustomer(
                        digest,
                        DueWork.isIntentDue(work.getIntent(), time) ? work.getIntent() : null,
                        DueWork.isDue(work.getCleanupTime(), time)));
            }
        }
    }
}
