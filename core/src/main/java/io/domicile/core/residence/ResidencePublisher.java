package io.domicile.core.residence;

import io.domicile.core.listing.ReadIndexes;
import io.domicile.core.peer.Session;
import io.domicile.core.raft.HolderSet;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.DigestFilter;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LeaseQuery;
import io.domicile.protocol.wire.NonResidents;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A shard's side of residence leases: its {@link PlacementFeed}, and a {@link NonResidentFilter} per requested partition. */
public final class ResidencePublisher {
    private static final int FEED_CAPACITY = 8_192;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final RandomGenerator random;
    private final Counters counters;
    private final LoopScheduler scheduler;
    private final Session session;
    private final Partitions partitions;
    private final RecordStore store;
    private final ReadIndexes readIndexes;
    private final PlacementFeed feed = new PlacementFeed(FEED_CAPACITY);
    private final Map<Integer, NonResidentFilter> filtersByPartition = new TreeMap<>();

    public ResidencePublisher(
            LocalShard localShard,
            LocalClock clock,
            RandomGenerator random,
            Counters counters,
            LoopScheduler scheduler,
            Session session,
            Partitions partitions,
            RecordStore store,
            ReadIndexes readIndexes) {
        this.localShard = localShard;
        this.clock = clock;
        this.random = random;
        this.counters = counters;
        this.scheduler = scheduler;
        this.session = session;
        this.partitions = partitions;
        this.store = store;
        this.readIndexes = readIndexes;
        restartFeed();
    }

    /** Ends all leases and filters, because the disk is distrusted or a recovery starts. */
    public void revokeLeases() {
        restartFeed();
        filtersByPartition.values().forEach(NonResidentFilter::close);
        filtersByPartition.clear();
    }

    /** Ends all leases, because the shard will not apply the departures of {@code partition}. The other filters stay complete. */
    public void removePartition(Partition partition) {
        restartFeed();
        NonResidentFilter filter = filtersByPartition.remove(partition.getIndex());
        if (filter != null) {
            filter.close();
        }
    }

    /** Publishes a placement that the store has just received. */
    public void observePlacement(Digest digest, CustomerHeader previous, CustomerHeader header) {
        int home = header.getPlacement().getHome();
        if (isDeparture(previous, header)) {
            feed.addDeparture(digest);
            NonResidentFilter filter =
                    filtersByPartition.get(localShard.getTopology().getPartition(digest));
            if (filter != null) {
                filter.addDeparture(digest);
            }
        } else if (Customers.isResident(previous)
                && home != previous.getPlacement().getHome()) {
            feed.addRehome(digest, home);
        }
    }

    public Response.Builder renewLease(LeaseQuery query) {
        return Response.newBuilder().setLeaseRenewal(feed.renewLease(query));
    }

    /** Answers at once. The first request for a partition starts its filter, and a later one receives it. */
    public Response.Builder getNonResidents(Digest digest) {
        Partition partition = partitions.find(digest);
        if (partition == null || !mayPublish(partition)) {
            return Response.newBuilder()
                    .setFailure(Requests.createFailure(
                            FailureCode.FAILURE_CODE_UNAVAILABLE,
                            "shard " + localShard + " has no current replica of the partition"));
        }
        DigestFilter filter = filtersByPartition
                .computeIfAbsent(
                        partition.getIndex(),
                        _ -> new NonResidentFilter(
                                localShard.getTopology(), partition, clock, scheduler, store, readIndexes))
                .pollFilter();
        NonResidents.Builder result = NonResidents.newBuilder();
        if (filter != null) {
            counters.count(Counter.RESIDENCE_FILTERS_SENT);
            result.setPosition(feed.getPosition()).setFilter(filter.toMessage());
        }
        return Response.newBuilder().setNonResidents(result);
    }

    /** A copy can skip a customer's whole residence. The end of a move always raises the generation. */
    private static boolean isDeparture(CustomerHeader previous, CustomerHeader header) {
        boolean maySkipResidence = previous.getSequence() == 0 || header.getGeneration() > previous.getGeneration();
        return !Customers.isResident(header) && (Customers.isResident(previous) || maySkipResidence);
    }

    private boolean mayPublish(Partition partition) {
        return session.isSettled()
                && !partition.isRecovering()
                && !partition.isReconciling()
                && partition.getDetachedChanges().isEmpty()
                && partition.getGroups().stream().allMatch(this::isHolder);
    }

    /** A move waits only for the replicas in the committed holder set. */
    private boolean isHolder(RaftGroup group) {
        Holder holder = group.findHolder(group.getReplicaId(), localShard.getNodeId(), localShard.getDiskId());
        return holder != null && HolderSet.isLive(holder);
    }

    private void restartFeed() {
        feed.restartAt(random.nextLong(1, Long.MAX_VALUE), 0);
    }
}
