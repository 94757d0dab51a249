package io.domicile.core.replica;

import io.domicile.core.host.Network;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.core.state.DetachedChanges;
import io.domicile.core.state.PartitionEntry;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.EntryRecordView;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.ReleaseStatement;
import io.domicile.protocol.wire.Signed;
import io.domicile.protocol.wire.Volume;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the replicas that the topology gives this shard, and erases those that have left. A new replica is opened only
 * after its digest range has been erased, so it never inherits data, not even after a crash.
 *
 * <p>A replica that has left the map can be the last copy, so it stays open until {@link Departures} drops it. A recovery
 * renumbers it instead, if the map assigns another id to this node.
 */
public final class ReplicaLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);
    private static final int RELEASE_FORMAT_VERSION = 2;

    private record Release(int partition, int replicaId, int requesterNodeId) {}

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Network network;
    private final BackgroundSigner signer;
    private final Volume volume;
    private final Partitions partitions;
    private final Peers peers;
    private final Durability durability;
    private final Incarnations incarnations;
    private final Customers customers;
    private final Purger purger;
    private final PartitionListener listener;
    private final Function<ReplicaSet, Partition> partitionFactory;
    /** The partitions whose erasure waits for its log record. */
    private final Set<Integer> droppingPartitions = new HashSet<>();

    private final Set<Integer> erasingPartitions = new HashSet<>();

    /** The closed partitions that the store has removed. Each leader requests a release, and each removal visits all customers. */
    private final Set<Integer> removedPartitions = new HashSet<>();

    private final Set<Release> pendingReleases = new HashSet<>();

    /** What waits for each partition's purge without a checkpoint. That would also erase the log entries of a new replica. */
    private final Map<Integer, List<Runnable>> rangePurgeWaiters = new HashMap<>();

    /** The running calls of {@link #tryEraseCustomer}, by partition. They would erase the log entries of a new replica too. */
    private final Map<Integer, Integer> customerErasureCounts = new HashMap<>();

    /** The erased partitions whose new replica waits for {@link #customerErasureCounts}. */
    private final Set<Integer> openingPartitions = new HashSet<>();

    private final Set<Release> pendingRangeReleases = new HashSet<>();
    private long lastRemovalMillis = Integer.MIN_VALUE;
    private boolean mapConfirmed;

    public ReplicaLifecycle(
            LocalShard localShard,
            LocalClock clock,
            Counters counters,
            Network network,
            BackgroundSigner signer,
            Volume volume,
            Partitions partitions,
            Peers peers,
            Durability durability,
            Incarnations incarnations,
            Customers customers,
            Purger purger,
            PartitionListener listener,
            Function<ReplicaSet, Partition> partitionFactory) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.network = network;
        this.signer = signer;
        this.volume = volume;
        this.partitions = partitions;
        this.peers = peers;
        this.durability = durability;
        this.incarnations = incarnations;
        this.customers = customers;
        this.purger = purger;
        this.listener = listener;
        this.partitionFactory = partitionFactory;
    }

    /** Replays a record that a replica wrote, or one that renumbers or erases a replica. */
    public void replayRecord(LogRecord record) {
        Partition partition = openForReplay(
                record.getPartition(),
                record.hasPreviousReplicaId() ? record.getPreviousReplicaId() : record.getReplicaId());
        if (partition == null) {
            return;
        }
        if (record.hasEntry() && record.getEntry().getIndex() == DetachedChanges.NO_INDEX) {
            PartitionEntry entry = new PartitionEntry().wrap(EntryRecordView.copyEntry(record));
            partition.getDetachedChanges().restoreChange(entry.getChange().toMessage(), record.getHome());
            return;
        }
        switch (record.getBodyCase()) {
            case PREVIOUS_REPLICA_ID -> reopenReplica(partition, record.getReplicaId());
            case ERASES_REPLICA -> {
                partitions.remove(partition);
                incarnations.addDroppedPartition(partition.getIndex());
            }
            default ->
                GroupStorage.replayRecord(
                        record, partition.getGroup(record.getHome()).getReplayer(), partition.getHybridClock());
        }
    }

    /** Returns the replica that wrote a record of the write-ahead log, or null if a later one is open. */
    private @Nullable Partition openForReplay(int index, int replicaId) {
        if (!partitions.belongsToShard(index)) {
            throw new IllegalStateException("the write-ahead log holds partition " + index + " of another shard");
        }
        Partition partition = partitions.find(index);
        if (partition != null && partition.getReplicas().getLocalId() >= replicaId) {
            return partition.getReplicas().getLocalId() == replicaId ? partition : null;
        }

        if (partition != null) {
            partitions.remove(partition);
        }
        return open(index, replicaId);
    }

    /** Ends replay: opens the initial replicas that have no record yet, and erases data that no replica owns. */
    public void finishReplay() {
        // The record with a recovery plan can follow the first record of its replica.
        partitions.getAll().forEach(partition -> partition.getReplicas().refresh());
        for (int index : listShardPartitions()) {
            Topology.Replica assigned = findAssigned(index);
            if (partitions.find(index) != null) {
                continue;
            }
            if (assigned != null && assigned.id() <= Topology.REGION_COUNT) {
                open(index, assigned.id());
            } else if (hasData(index)) {
                incarnations.addDroppedPartition(index);
                erase(index);
            } else if (assigned != null) {
                erase(index);
            }
        }
    }

    /** Follows a change of the topology. */
    public void reconcile() {
        for (int index : listShardPartitions()) {
            Partition partition = partitions.find(index);
            if (partition == null) {
                if (findAssigned(index) != null) {
                    erase(index);
                }
            } else {
                partition.getReplicas().refresh();
            }
        }
    }

    /** Counts the partitions without an open replica whose data is being erased. On a full disk, that ends without a checkpoint. */
    public int countErasingReplicas() {
        return droppingPartitions.size()
                + (purger.hasCheckpointCapacity() ? erasingPartitions.size() : rangePurgeWaiters.size());
    }

    public void confirmMap() {
        mapConfirmed = true;
    }

    /** Erases a replica that has left the map. */
    void dropReplica(Partition partition) {
        int index = partition.getIndex();
        LOG.info("{}: erases partition {}, which has left this node", localShard, index);
        counters.count(Counter.REPLICAS_DROPPED);
        closeReplica(partition);
        // Without this record, a restart could open the logs beside a store that is partly erased.
        durability.append(createRecord(index, partition.getReplicas().getLocalId())
                .setErasesReplica(true)
                .build());
        incarnations.addDroppedPartition(index);
        droppingPartitions.add(index);
        durability.runWhenDurable(() -> {
            droppingPartitions.remove(index);
            erase(index);
        });
    }

    /** Continues {@code partition} as the untrusted replica {@code replicaId}, with its logs and records. */
    public void renumberReplica(Partition partition, int replicaId) {
        int previousId = partition.getReplicas().getLocalId();
        LOG.info(
                "{}: continues replica {} of partition {} as replica {}",
                localShard,
                previousId,
                partition.getIndex(),
                replicaId);
        counters.count(Counter.REPLICAS_RENUMBERED);
        closeReplica(partition);
        durability.append(createRecord(partition.getIndex(), replicaId)
                .setPreviousReplicaId(previousId)
                .build());
        reopenReplica(partition, replicaId).getGroups().forEach(group -> group.start(true, false));
    }

    /**
     * If the replica has left, passes a signed statement to {@code onReleased} once no file or link holds anything of it,
     * and its confirmations of residence have expired.
     */
    public void release(int index, int replicaId, int requesterNodeId, Consumer<Signed> onReleased) {
        Release release = new Release(index, replicaId, requesterNodeId);
        if (!isDropped(index, replicaId)
                || network.hasPendingMessages(clock.getNowMillis() - lastRemovalMillis)
                || clock.getNowMillis() < lastRemovalMillis + Limits.RESIDENCE_EXPIRY_MILLIS) {
            return;
        }
        boolean isClosed = partitions.find(index) == null;
        // The unsaved changes of the remaining replicas may never fit, and the partition's erasures wait for the
        // release.
        if (isClosed && !purger.hasCheckpointCapacity()) {
            if (pendingRangeReleases.add(release)) {
                purgeRange(index, () -> {
                    pendingRangeReleases.remove(release);
                    signRelease(release, onReleased);
                });
            }
        } else if (pendingReleases.add(release)) {
            if (isClosed) {
                removeData(index);
            }
            requestFullPurge(index, () -> {
                pendingReleases.remove(release);
                signRelease(release, onReleased);
            });
        }
    }

    /**
     * Erases one customer ahead of the rest of its partition, and then runs {@code onErased}. Returns false unless the replica
     * {@code replicaId} has left, its erasure has durably begun, and no other one is open. It then needs no tombstone, since
     * it never stores or serves the customer again.
     */
    public boolean tryEraseCustomer(Digest digest, int replicaId, Runnable onErased) {
        int index = localShard.getTopology().getPartition(digest);
        if (!partitions.belongsToShard(index)
                || partitions.find(index) != null
                || !isDropped(index, replicaId)
                || openingPartitions.contains(index)) {
            return false;
        }
        customerErasureCounts.merge(index, 1, Integer::sum);
        customers.removeRange(digest, digest);
        purger.requestPurgeOfRemoved(digest, () -> finishCustomerErasure(index, onErased));
        return true;
    }

    private void finishCustomerErasure(int index, Runnable onErased) {
        counters.count(Counter.DEPARTED_CUSTOMERS_ERASED);
        customerErasureCounts.computeIfPresent(index, (_, count) -> count == 1 ? null : count - 1);
        onErased.run();
        if (openingPartitions.remove(index)) {
            finishErasure(index);
        }
    }

    /** Returns whether the replica has left for good, and no restart can open its data again. */
    private boolean isDropped(int index, int replicaId) {
        return ReplicaSet.hasLeftMap(localShard, index, replicaId)
                && !mayBeInLaterMap(index, replicaId)
                && !retainsData(index);
    }

    private void signRelease(Release release, Consumer<Signed> onReleased) {
        ReleaseStatement statement = ReleaseStatement.newBuilder()
                .setFormatVersion(RELEASE_FORMAT_VERSION)
                .setClusterId(localShard.getTopology().clusterId())
                .setNode(localShard.getNodeName())
                .setDiskId(localShard.getDiskId())
                .setPartition(release.partition())
                .setReplicaId(release.replicaId())
                .setErasedAtMillis(clock.getWallMillis())
                .setVolume(volume)
                .build();
        // Without a valid certificate there is no reply, and the requester asks again.
        signer.signBody(statement.toByteString(), statement.getErasedAtMillis(), onReleased);
    }

    /** Erases the contents of a partition without an open replica, or joins the purge that is doing so. */
    private void purgeRange(int index, Runnable onErased) {
        if (!rangePurgeWaiters.containsKey(index)) {
            List<Runnable> waiters = new ArrayList<>();
            rangePurgeWaiters.put(index, waiters);
            removeData(index);
            Topology topology = localShard.getTopology();
            purger.requestRangePurge(topology.getFirstDigest(index), topology.getLastDigest(index), () -> {
                rangePurgeWaiters.remove(index);
                waiters.forEach(Runnable::run);
            });
        }
        runAfterRangePurge(index, onErased);
    }

    private void runAfterRangePurge(int index, Runnable action) {
        List<Runnable> waiters = rangePurgeWaiters.get(index);
        if (waiters == null) {
            action.run();
        } else {
            waiters.add(action);
        }
    }

    /**
     * Returns whether the shard has data of a replica that has left. That of a renumbered replica belongs to its former id
     * until the holder sets have the new one.
     */
    private boolean retainsData(int index) {
        Partition partition = partitions.find(index);
        if (partition == null) {
            return droppingPartitions.contains(index);
        }
        int localId = partition.getReplicas().getLocalId();
        return ReplicaSet.hasLeftMap(localShard, index, localId)
                || (partition.hasReceivedEntries()
                        && partition.getGroups().stream()
                                .anyMatch(group ->
                                        group.findHolder(localId, localShard.getNodeId(), localShard.getDiskId())
                                                == null));
    }

    /** Releases before 0.3.0 issued ids below {@link MapRanges#getFirstReplicaId}, which only the catalog tells from reverted ones. */
    private boolean mayBeInLaterMap(int index, int replicaId) {
        return !mapConfirmed && replicaId > listReplicas(index).getLast().id();
    }

    private void closeReplica(Partition partition) {
        lastRemovalMillis = clock.getNowMillis();
        partitions.remove(partition);
        partition.getGroups().forEach(RaftGroup::stepDown);
        listener.notifyRemoval(partition);
    }

    private Partition reopenReplica(Partition previous, int replicaId) {
        partitions.remove(previous);
        Partition successor = open(previous.getIndex(), replicaId);
        previous.getGroups()
                .forEach(group ->
                        group.replayInto(successor.getGroup(group.getHome()).getReplayer()));
        previous.getDetachedChanges().copyChangesTo(successor.getDetachedChanges());
        return successor;
    }

    private static LogRecord.Builder createRecord(int index, int replicaId) {
        return LogRecord.newBuilder().setPartition(index).setReplicaId(replicaId);
    }

    private Partition open(int index, int replicaId) {
        Partition partition = partitionFactory.apply(new ReplicaSet(localShard, peers, incarnations, index, replicaId));
        Topology topology = localShard.getTopology();
        partition.getDueWork().loadWork(customers, topology.getFirstDigest(index), topology.getLastDigest(index));
        partitions.add(partition);
        removedPartitions.remove(index);
        return partition;
    }

    /** Erases the partition's range, then opens the replica that the topology assigns to this node by then, if any. */
    private void erase(int index) {
        if (droppingPartitions.contains(index) || !erasingPartitions.add(index)) {
            return;
        }
        removeData(index);
        requestFullPurge(index, () -> runAfterRangePurge(index, () -> finishErasure(index)));
    }

    private void requestFullPurge(int index, Runnable onErased) {
        Topology topology = localShard.getTopology();
        purger.requestFullPurge(topology.getFirstDigest(index), topology.getLastDigest(index), onErased);
    }

    private void finishErasure(int index) {
        Topology.Replica assigned = findAssigned(index);
        if (assigned != null && customerErasureCounts.containsKey(index)) {
            openingPartitions.add(index);
            return;
        }
        erasingPartitions.remove(index);
        if (assigned != null) {
            LOG.info("{}: starts to build a replica of partition {}", localShard, index);
            counters.count(Counter.REPLICAS_CREATED);
            open(index, assigned.id()).getGroups().forEach(group -> group.start(true, true));
        }
    }

    private void removeData(int index) {
        if (!removedPartitions.add(index)) {
            return;
        }
        Topology topology = localShard.getTopology();
        customers.removeRange(topology.getFirstDigest(index), topology.getLastDigest(index));
    }

    private boolean hasData(int index) {
        Digest first = localShard.getTopology().getFirstDigest(index);
        Digest last = localShard.getTopology().getLastDigest(index);
        return !customers.getStore().listCustomers(first, last, 1).isEmpty();
    }

    private List<Integer> listShardPartitions() {
        return IntStream.rangeClosed(0, localShard.getTopology().getCatalogPartition())
                .filter(partitions::belongsToShard)
                .boxed()
                .toList();
    }

    private List<Topology.Replica> listReplicas(int index) {
        return localShard.getTopology().listReplicas(localShard.getJurisdiction(), index);
    }

    /** Returns the replica of partition {@code index} that the map assigns to this node, or null. */
    public Topology.@Nullable Replica findAssigned(int index) {
        return listReplicas(index).stream()
                .filter(replica -> replica.nodeId() == localShard.getNodeId())
                .findFirst()
                .orElse(null);
    }
}
