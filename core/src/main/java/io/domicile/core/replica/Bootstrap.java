package io.domicile.core.replica;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.Session;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BootstrapQuery;
import io.domicile.protocol.wire.BootstrapReply;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Voter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the partitions of a new cluster their first membership and holder set.
 *
 * <p>A disk that was formatted for a new cluster may in fact replace a lost one, so it starts like any empty disk. It
 * becomes a first holder only if both other replicas answer that they are empty too, or one of them names this very disk
 * as a first holder. Otherwise it recovers from them, and the lost disk stays in the holder set under its own id.
 *
 * <p>The witnesses of three nodes confirm a bootstrap, which they no longer do once a disk with state is lost. So the disks
 * store the confirmation, and each takes its first state only after another replica of each of its partitions has stored it.
 *
 * <p>The witnesses prove nothing if one has a record from before release 0.3.0, which does not say whether the disk had state, or if
 * all of one jurisdiction answer from replaced disks. That jurisdiction may hold customers from here, so the operator must confirm.
 */
public final class Bootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);

    private final LocalShard localShard;
    private final Session session;
    private final Partitions partitions;
    private final BooleanSupplier isConfirmedAsNew;
    private final Supplier<List<String>> replacedJurisdictions;
    private final BooleanSupplier operatorConfirmation;

    /** By partition index, the last reply that reported an empty replica. */
    private final Map<Integer, EmptyReply> emptyReplies = new HashMap<>();

    /** The partitions whose first holder on this node was another disk. */
    private final BitSet replacedPartitions = new BitSet();

    /** The partitions of which another replica has state, or has stored the confirmation. */
    private final BitSet confirmedPartitions = new BitSet();

    private boolean hasLoggedWait;
    private boolean hasAskedOperator;

    private record EmptyReply(int replicaId, BootstrapReply body) {}

    /**
     * Creates the bootstrap.
     *
     * @param isConfirmedAsNew whether all witnesses have answered, and none knows that this node has lost state
     * @param replacedJurisdictions the jurisdictions in which all witnesses of this node have answered from replaced disks
     * @param operatorConfirmation requests the operator's confirmation, and returns whether it was given
     */
    public Bootstrap(
            LocalShard localShard,
            Session session,
            Partitions partitions,
            BooleanSupplier isConfirmedAsNew,
            Supplier<List<String>> replacedJurisdictions,
            BooleanSupplier operatorConfirmation) {
        this.replacedJurisdictions = replacedJurisdictions;
        this.operatorConfirmation = operatorConfirmation;
        this.isConfirmedAsNew = isConfirmedAsNew;
        this.localShard = localShard;
        this.session = session;
        this.partitions = partitions;
    }

    /**
     * Returns whether this disk may still become a first holder. Until it knows, it must take no entries: it would then
     * recover like a disk that has lost state, and one real loss in another region would need an operator.
     */
    public boolean isPending(Partition partition) {
        return isFormattedForNewCluster()
                && hasEmptyGroup(partition)
                && session.isSettled()
                && partition.getReplicas().getLocalId() <= Topology.REGION_COUNT
                && !replacedPartitions.get(partition.getIndex());
    }

    /** Returns whether this disk has ever started untrusted, or another disk of this node is a first holder. */
    public boolean isDiskReplaced() {
        return !isFormattedForNewCluster()
                || partitions.getAll().stream()
                        .flatMap(partition -> listFirstHolders(partition).stream())
                        .anyMatch(holder -> holder.getNodeId() == localShard.getNodeId()
                                && holder.getDiskId() != localShard.getDiskId());
    }

    public void tick() {
        for (Partition partition : partitions.getActive()) {
            if (!isPending(partition)) {
                continue;
            }
            List<Holder> firstHolders = listFirstHolders(partition);
            if (firstHolders.size() == Topology.REGION_COUNT) {
                // A crash has interrupted the bootstrap between two groups.
                adoptFirstHolders(partition, firstHolders);
            } else {
                BootstrapQuery query = BootstrapQuery.newBuilder()
                        .setQueryId(computeQueryId(partition))
                        .setBootstrapConfirmed(isBootstrapConfirmed())
                        .build();
                partition
                        .getReplicas()
                        .getListedOthers()
                        .forEach(other -> other.send(PeerMessage.newBuilder().setBootstrapQuery(query)));
            }
        }
    }

    public void receiveQuery(Partition partition, RemoteReplica from, BootstrapQuery query) {
        if (query.getBootstrapConfirmed() && isFormattedForNewCluster() && isConfirmedAsNew.getAsBoolean()) {
            session.recordBootstrapConfirmation();
        }
        BootstrapReply.Builder reply = BootstrapReply.newBuilder()
                .setQueryId(query.getQueryId())
                .setEmpty(partition.getGroups().stream().allMatch(RaftGroup::isEmpty))
                .setConfirmedAsNew(isConfirmedAsNew.getAsBoolean())
                .setHasOtherLineage(session.getLineage().getHasOtherLineage())
                .setBootstrapConfirmed(isBootstrapConfirmed())
                .addAllReplacedJurisdictions(replacedJurisdictions.get())
                .setNewCluster(isFormattedForNewCluster())
                .addAllFirstHolders(listFirstHolders(partition));
        from.sendWhenDurable(PeerMessage.newBuilder().setBootstrapReply(reply));
    }

    public void receiveReply(Partition partition, RemoteReplica from, BootstrapReply reply) {
        if (!isPending(partition)) {
            return;
        }
        if (reply.getBootstrapConfirmed() || !reply.getEmpty()) {
            confirmedPartitions.set(partition.getIndex());
        }
        if (reply.getFirstHoldersCount() == Topology.REGION_COUNT) {
            adoptFirstHolders(partition, reply.getFirstHoldersList());
            return;
        }
        if (!reply.getEmpty()
                || listFirstReplicas(partition).size() < Topology.REGION_COUNT
                || reply.getQueryId() != computeQueryId(partition)
                || !listOtherReplicas(partition).contains(from)) {
            return;
        }
        EmptyReply previous = emptyReplies.put(partition.getIndex(), new EmptyReply(from.id(), reply));
        // Only a quorum of new disks proves that the partition has committed nothing.
        if (previous != null
                && previous.replicaId() != from.id()
                && previous.body().getQueryId() == reply.getQueryId()
                && (isFromNewDisk(previous.body()) || isFromNewDisk(reply))
                && checkWitnesses()
                && (isBootstrapConfirmed() || tryConfirmFounding(previous.body(), reply))) {
            Map<Integer, Long> diskIds = listOtherReplicas(partition).stream()
                    .collect(Collectors.toMap(
                            RemoteReplica::id, other -> other.peer().getDiskId()));
            adoptFirstHolders(
                    partition,
                    listFirstReplicas(partition).stream()
                            .map(replica -> Holder.newBuilder()
                                    .setNodeId(replica.nodeId())
                                    .setDiskId(diskIds.getOrDefault(replica.id(), localShard.getDiskId()))
                                    .build())
                            .toList());
        }
    }

    private boolean mayHaveFormed(BootstrapReply firstReply, BootstrapReply secondReply) {
        return session.getLineage().getHasOtherLineage()
                || firstReply.getHasOtherLineage()
                || secondReply.getHasOtherLineage()
                || replacedJurisdictions.get().stream()
                        .filter(firstReply.getReplacedJurisdictionsList()::contains)
                        .anyMatch(secondReply.getReplacedJurisdictionsList()::contains);
    }

    /** Asks the operator last, since no confirmation overrides a witness that is silent or remembers state. */
    private boolean tryConfirmFounding(BootstrapReply firstReply, BootstrapReply secondReply) {
        return firstReply.getConfirmedAsNew()
                && secondReply.getConfirmedAsNew()
                && (!mayHaveFormed(firstReply, secondReply) || askOperator());
    }

    private boolean askOperator() {
        hasAskedOperator = true;
        return operatorConfirmation.getAsBoolean();
    }

    /** Returns whether this shard has refused to found the jurisdiction, and no operator has confirmed the founding since. */
    public boolean awaitsOperator() {
        return hasAskedOperator
                && !isBootstrapConfirmed()
                && partitions.getAll().stream().anyMatch(this::isPending);
    }

    /** Three empty disks may have replaced all that had data, which only other jurisdictions remember. */
    private boolean checkWitnesses() {
        boolean isConfirmed = isConfirmedAsNew.getAsBoolean();
        if (!isConfirmed && !hasLoggedWait) {
            hasLoggedWait = true;
            LOG.warn(
                    "{}: a new jurisdiction serves only once the other nodes have confirmed that it never had"
                            + " data; start the nodes of all jurisdictions, and check their ports",
                    localShard);
        }
        return isConfirmed;
    }

    private static boolean isFromNewDisk(BootstrapReply reply) {
        return reply.getNewCluster() && reply.getConfirmedAsNew();
    }

    private boolean isBootstrapConfirmed() {
        return session.getLineage().getBootstrapConfirmed();
    }

    /** Returns whether this disk has state already, or all its partitions could form after its loss. */
    private boolean mayTakeState() {
        return !partitions.getGroups().stream().allMatch(RaftGroup::isEmpty)
                || partitions.getAll().stream()
                        .filter(this::isPending)
                        .allMatch(partition -> confirmedPartitions.get(partition.getIndex()));
    }

    /** Any other disk has started untrusted, which begins a new lineage. */
    private boolean isFormattedForNewCluster() {
        return session.getLineage().getRecoveryCount() == 0;
    }

    /** A disk that is named as a first holder, and has never lost state, has never voted in a group that is empty. */
    private void adoptFirstHolders(Partition partition, List<Holder> firstHolders) {
        emptyReplies.remove(partition.getIndex());
        if (firstHolders.get(partition.getReplicas().getLocalId() - 1).getDiskId() != localShard.getDiskId()) {
            replacedPartitions.set(partition.getIndex());
            return;
        }
        session.recordBootstrapConfirmation();
        if (!mayTakeState()) {
            return;
        }
        LogBase.Builder base = LogBase.newBuilder();
        base.getMembershipBuilder().setVersion(1);
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            Holder holder = firstHolders.get(region);
            base.getMembershipBuilder()
                    .addVoters(Voter.newBuilder()
                            .setReplicaId(region + 1)
                            .setNodeId(holder.getNodeId())
                            .setRegion(region));
            base.addHolders(Holder.newBuilder()
                    .setReplicaId(region + 1)
                    .setNodeId(holder.getNodeId())
                    .setDiskId(holder.getDiskId()));
        }
        partition.getGroups().stream().filter(RaftGroup::isEmpty).forEach(group -> group.bootstrap(base.build()));
    }

    /**
     * Identifies the sessions of both other replicas. An answer then proves that its sender was empty after all three
     * present disks had started, so no earlier disk can have formed a quorum with it.
     */
    private static long computeQueryId(Partition partition) {
        return listOtherReplicas(partition).stream()
                .mapToLong(RemoteReplica::getSession)
                .sum();
    }

    private static boolean hasEmptyGroup(Partition partition) {
        for (RaftGroup group : partition.getGroups()) {
            if (group.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the first holders by replica id, or none. Every holder set starts with them. */
    private static List<Holder> listFirstHolders(Partition partition) {
        return partition.getGroups().stream()
                .map(group -> group.getHolders())
                .filter(holders -> !holders.isEmpty())
                .limit(1)
                .flatMap(holders -> holders.stream()
                        .filter(holder -> !BackupHolders.isBackup(holder))
                        .limit(Topology.REGION_COUNT))
                .toList();
    }

    private static List<Topology.Replica> listFirstReplicas(Partition partition) {
        return partition.getReplicas().getListed().stream()
                .filter(replica -> replica.id() <= Topology.REGION_COUNT)
                .toList();
    }

    private static List<RemoteReplica> listOtherReplicas(Partition partition) {
        return partition.getReplicas().getListedOthers().stream()
                .filter(replica -> replica.id() <= Topology.REGION_COUNT)
                .toList();
    }
}
