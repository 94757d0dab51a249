package io.domicile.core.recovery;

import io.domicile.core.move.Border;
import io.domicile.core.peer.Session;
import io.domicile.core.peer.Witnesses;
import io.domicile.core.raft.GroupRestart;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.HolderDisk;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.replica.ReplicaLifecycle;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Floors;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.RecoveryIdentity;
import io.domicile.core.runtime.WorkClass;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.IncarnationNotice;
import io.domicile.protocol.wire.RecoveryStatus;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's part in {@code region recover}: in its own jurisdiction's, and in that of another one. */
public final class RecoveryCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);

    private final RecoveryContext context;
    private final LocalShard localShard;
    private final Incarnations incarnations;
    private final Session session;
    private final Partitions partitions;
    private final Border border;
    private final Witnesses witnesses;
    private final Runnable onJoin;
    private final PlanExecutor planExecutor;
    private final InventoryResponder responder;
    private final LoopScheduler.Task reconciliationTask;
    private final SequencedSet<RaftGroup> dueGroups = new LinkedHashSet<>();
    private final WriteTimeRecorder writeTimeRecorder;
    private final Map<Leader, Reconciliation> reconciliations = new LinkedHashMap<>();
    private final MarkedCustomers markedCustomers;

    private final CustomerEvidence evidence = new CustomerEvidence();

    /** The jurisdictions that have told this process the highest incarnation that they know. */
    private final Map<String, IncarnationNotice> surveyedJurisdictions = new TreeMap<>();

    /** By partition index, those of them that have reported since the last survey that the partition serves. */
    private final Map<Integer, Set<String>> servingJurisdictions = new TreeMap<>();

    /** The erasures of the order that started the current incarnation, or null if this process has not received it. */
    private @Nullable NavigableMap<Digest, KnownErasure> erasures;

    /** The value of {@link Counter#ERASURES_REPEATED} when the lists of customers were last cleared. */
    private long earlierErasureCount;

    /** The last ordered incarnation that continues an unfinished recovery, or 0. */
    private int continuingIncarnation;

    public RecoveryCoordinator(
            RecoveryContext context,
            LoopScheduler scheduler,
            Session session,
            ReplicaLifecycle lifecycle,
            Witnesses witnesses,
            Runnable onJoin) {
        this.context = context;
        this.witnesses = witnesses;
        this.onJoin = onJoin;
        localShard = context.localShard();
        incarnations = context.incarnations();
        this.session = session;
        partitions = context.partitions();
        border = context.border();
        reconciliationTask = scheduler.createTask(WorkClass.QUORUM_RECOVERY, this::advanceNextReconciliation);
        markedCustomers = new MarkedCustomers(localShard);
        writeTimeRecorder = new WriteTimeRecorder(context);
        planExecutor = new PlanExecutor(context, lifecycle);
        responder = new InventoryResponder(context, this::hasAllCustomers, this::findCursor);
    }

    /** Returns whether an operator has accepted the loss of whatever {@code partition} has forgotten. */
    public boolean isOrdered(Partition partition) {
        GroupRestart restart = partition.getReplicas().findRestart();
        return restart != null
                && restart.participants().stream()
                        .anyMatch(each -> each.id() == partition.getReplicas().getLocalId())
                && incarnations.getOrdered(session.getLineage().getId()) == incarnations.getCurrent();
    }

    /** Carries out one step of an order. Returns why it is invalid, or null. */
    public @Nullable String receiveOrder(ForcedRebuild order) {
        int incarnation = order.getIncarnation();
        if (incarnation < 0
                || incarnation > Limits.MAX_INCARNATION
                || order.getErasedDigestsCount() != 2 * order.getErasedAttemptsCount()
                || order.getForeignErasedDigestsCount() != 2 * order.getForeignErasedAttemptsCount()) {
            return "force_rebuild needs an incarnation of at most " + Limits.MAX_INCARNATION + ", and whole move ids";
        }
        if (!order.getPlansList().stream().allMatch(planExecutor::isValid)
                || !order.getLostDisksList().stream().allMatch(planExecutor::isLocalDisk)) {
            return "each plan of force_rebuild needs one voter per region, and only nodes of this jurisdiction";
        }
        RecoveryIdentity identity = new RecoveryIdentity(incarnation, order.getRecoveryIdsList());
        if (incarnation == 0) {
            surveyJurisdictions();
        } else if (order.getEndsSearch()) {
            incarnations.endSearch(incarnation, Math.max(context.clock().getWallMillis(), context.readHybridMillis()));
        } else if (!order.getStart()) {
            if (incarnation > incarnations.getCurrent() && incarnation >= incarnations.getLastOrdered()) {
                if (order.getContinuesRecovery()) {
                    continuingIncarnation = incarnation;
                }
                incarnations.storeOrder(
                        identity,
                        session.getLineage().getId(),
                        order.getPlansList().stream()
                                .filter(plan -> partitions.belongsToShard(plan.getPartition()))
                                .map(plan -> plan.toBuilder()
                                        .clearLostDisks()
                                        .addAllLostDisks(order.getLostDisksList())
                                        .build())
                                .toList(),
                        order.getSearch());
            }
        } else if (incarnation == incarnations.getCurrent()
                || (incarnation > incarnations.getCurrent() && tryJoin(identity))) {
            evidence.addOrder(order, digest -> partitions.find(digest) != null);
            erasures = decodeErasures(order);
        }
        return null;
    }

    /** Starts a later incarnation, unless this disk holds data and was not part of that recovery. */
    public boolean tryJoin(RecoveryIdentity identity) {
        int incarnation = identity.incarnation();
        // Frames carry only the incarnation, so sessions of the discarded history would outlast a change of the ids
        // alone.
        if (incarnation <= incarnations.getCurrent()
                || (!incarnations.getOrderedIdentity().isSameRecovery(identity) && hasData())) {
            return false;
        }
        LOG.warn("{}: joins incarnation {} of its jurisdiction", localShard, incarnation);
        incarnations.setStartingRecoveryIds(identity.recoveryIds());
        planExecutor.startIncarnation(incarnation);
        session.clearOriginals();
        onJoin.run();
        erasures = null;
        if (incarnation != continuingIncarnation) {
            evidence.clearEntries();
            earlierErasureCount = context.counters().getCount(Counter.ERASURES_REPEATED);
            markedCustomers.clearLists();
        }
        surveyedJurisdictions.clear();
        reconciliations.clear();
        for (RaftGroup group : partitions.getGroups()) {
            // A leader from before the loss would let the others recover without a reconciliation.
            Leader leader = group.getLeader();
            if (leader != null && !leader.hasLease()) {
                group.stepDown();
            }
        }
        return true;
    }

    public void receiveBorderMessage(BorderMessage message) {
        String jurisdiction = border.getJurisdiction(message.getOriginNodeId());
        if (message.hasInventoryQuery()) {
            responder.receiveQuery(message);
        } else if (message.hasInventoryReply()) {
            reconciliations.values().forEach(each -> each.receiveReply(jurisdiction, message.getInventoryReply()));
        } else if (message.hasOwnershipClaim() || message.hasIdReservation()) {
            reconciliations.values().forEach(each -> each.receiveClaimOrReservation(jurisdiction, message));
        } else if (message.getIncarnationNotice().getRequestsReply()) {
            border.sendReply(
                    message,
                    BorderMessage.newBuilder()
                            .setIncarnationNotice(describeMap(jurisdiction, Border.getDigest(message))));
        } else {
            surveyedJurisdictions.put(jurisdiction, message.getIncarnationNotice());
            if (message.getIncarnationNotice().getServing()) {
                servingJurisdictions
                        .computeIfAbsent(
                                localShard.getTopology().getPartition(Border.getDigest(message)), _ -> new TreeSet<>())
                        .add(jurisdiction);
            }
        }
    }

    private IncarnationNotice describeMap(String jurisdiction, Digest digest) {
        Partition partition = partitions.find(digest);
        Topology.Jurisdiction map =
                localShard.getTopology().findJurisdiction(jurisdiction).orElseThrow();
        return IncarnationNotice.newBuilder()
                .setServing(partition != null && partition.getGroups().stream().allMatch(RaftGroup::isServing))
                .addAllBackupNames(map.listActiveBackups().stream()
                        .map(Topology.Backup::name)
                        .toList())
                .setMapVersion(map.version())
                .setFeatures(localShard.encodeFeatures())
                .setHighestNodeId(map.regions().stream()
                        .flatMap(region -> region.nodes().stream())
                        .filter(node -> node.state() != Topology.NodeState.REMOVED)
                        .mapToInt(Topology.Node::id)
                        .max()
                        .orElse(0))
                .build();
    }

    /** Lists nodes that only a lost map has, of which another jurisdiction keeps a copy. */
    private List<Integer> listUnknownNodeIds() {
        return surveyedJurisdictions.values().stream()
                .filter(notice ->
                        notice.getMapVersion() > localShard.getJurisdiction().version())
                .map(IncarnationNotice::getHighestNodeId)
                .filter(nodeId -> localShard.getTopology().findNode(nodeId).isEmpty())
                .toList();
    }

    private List<String> listUnlistedBackupNames() {
        Topology.Jurisdiction map = localShard.getJurisdiction();
        return surveyedJurisdictions.values().stream()
                .filter(notice -> notice.getMapVersion() > map.version())
                .flatMap(notice -> notice.getBackupNamesList().stream())
                .filter(name -> map.findBackup(name).isEmpty())
                .toList();
    }

    public void tick() {
        responder.tick();
        writeTimeRecorder.tick();
        Set<Leader> leaders = new LinkedHashSet<>();
        for (Partition partition : partitions.getActive()) {
            for (RaftGroup group : partition.getGroups()) {
                Leader leader = group.getLeader();
                if (leader != null && group.getMembership().getReconciling()) {
                    leaders.add(leader);

                    reconciliations.computeIfAbsent(
                            leader,
                            _ -> new Reconciliation(context, evidence, markedCustomers, partition, group, leader));
                    dueGroups.add(group);
                    reconciliationTask.wakeTask();
                }
            }
        }
        reconciliations.keySet().retainAll(leaders);
    }

    /** The pages of all groups become complete at about the same time, so each group has its own step. */
    private boolean advanceNextReconciliation() {
        RaftGroup group = dueGroups.removeFirst();
        Reconciliation reconciliation = reconciliations.get(group.getLeader());
        if (reconciliation != null && group.getMembership().getReconciling() && session.isSettled()) {
            reconciliation.advance(erasures);
        }
        return !dueGroups.isEmpty();
    }

    public void advancePlans() {
        planExecutor.advancePlans();
    }

    public MarkedCustomers getMarkedCustomers() {
        return markedCustomers;
    }

    public RecoveryStatus getStatus() {
        Set<String> awaited = new TreeSet<>();
        reconciliations.values().forEach(each -> awaited.addAll(each.listAwaitedJurisdictions()));
        return markedCustomers
                .createStatus()
                .setIncarnation(incarnations.getCurrent())
                .setHighestIncarnation(Math.max(incarnations.getHighest(), incarnations.getLastOrdered()))
                .setOrderedIncarnation(
                        incarnations.getOrdered(session.getLineage().getId()))
                .addAllRecoveryIds(incarnations.getCurrentIdentity().recoveryIds())
                .addAllOrderedRecoveryIds(incarnations.getOrderedIdentity().recoveryIds())
                .setSeedTime(incarnations.getSeedTime())
                .setSeedChecksum(incarnations.getSeedChecksum())
                .setStarted(erasures != null)
                .setSearch(incarnations.getSearch())
                .setCaughtUpMillis(incarnations.getCaughtUpMillis())
                .setStartedUntrusted(session.getLineage().getRecoveryCount() > 0)
                .addAllSurveyed(surveyedJurisdictions.keySet())
                .putAllServingJurisdictions(servingJurisdictions.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                entry -> RecoveryStatus.JurisdictionNames.newBuilder()
                                        .addAllNames(entry.getValue())
                                        .build())))
                .addAllUnlistedBackupNames(listUnlistedBackupNames())
                .addAllSurveyedFeatures(surveyedJurisdictions.values().stream()
                        .map(IncarnationNotice::getFeatures)
                        .toList())
                .addAllUnknownNodeIds(listUnknownNodeIds())
                .addAllPlans(incarnations.listPlans())
                .addAllReleasedDisks(listReleasedDisks())
                .addAllUncommittedRetirements(streamUncommittedDisks()
                        .filter(HolderDisk::isRetired)
                        .map(HolderDisk::toHolder)
                        .distinct()
                        .toList())
                .addAllDroppedPartitions(incarnations.listDroppedPartitions())
                .addAllWitnessedDiskIds(witnesses.getWitnessedDiskIds())
                .setMapVersion(localShard.getJurisdiction().version())
                .addAllWaitingFor(awaited)
                .setReerasedCustomerCount(
                        (int) (context.counters().getCount(Counter.ERASURES_REPEATED) - earlierErasureCount))
                .setNewestWriteMillis(incarnations.getNewestWriteMillis())
                .putAllLaggingWriteMillis(incarnations.getLaggingWriteMillis())
                .build();
    }

    /** Only an active group has uncommitted holders. */
    private Stream<HolderDisk> streamUncommittedDisks() {
        return partitions.getActiveGroups().stream()
                .flatMap(RaftGroup::streamUncommittedHolders)
                .map(HolderDisk::new);
    }

    private List<Holder> listReleasedDisks() {
        return Stream.concat(partitions.listHolderDisks().stream(), streamUncommittedDisks())
                .filter(HolderDisk::isReleased)
                .map(HolderDisk::toHolder)
                .distinct()
                .toList();
    }

    private void surveyJurisdictions() {
        servingJurisdictions.clear();
        Topology topology = localShard.getTopology();
        // A shard without a replica must learn the highest incarnation too.
        Set<Integer> partitionIndexes = new TreeSet<>(Set.of(localShard.getShardIndex()));
        partitions.getAll().stream()
                .map(Partition::getIndex)
                .filter(index -> index != topology.getCatalogPartition())
                .forEach(partitionIndexes::add);
        for (String jurisdiction : border.listForeignJurisdictions()) {
            for (int index : partitionIndexes) {
                border.sendToReplicas(
                        jurisdiction,
                        topology.getFirstDigest(index),
                        BorderMessage.newBuilder()
                                .setIncarnationNotice(
                                        IncarnationNotice.newBuilder().setRequestsReply(true)));
            }
        }
    }

    private NavigableMap<Digest, KnownErasure> decodeErasures(ForcedRebuild order) {
        NavigableMap<Digest, KnownErasure> decoded = new TreeMap<>();
        for (boolean isLocal : List.of(true, false)) {
            List<Long> halves = isLocal ? order.getErasedDigestsList() : order.getForeignErasedDigestsList();
            List<Integer> attempts = isLocal ? order.getErasedAttemptsList() : order.getForeignErasedAttemptsList();
            for (int index = 0; index < attempts.size(); index++) {
                Digest digest = new Digest(halves.get(2 * index), halves.get(2 * index + 1));
                // A raised attempt includes the time of its recovery, so it does not identify the incarnation.
                List<Integer> known = Floors.precedesRecoveries(attempts.get(index)) ? List.of(0) : List.of();
                decoded.merge(digest, new KnownErasure(isLocal, !isLocal, List.of(), known), KnownErasure::mergeWith);
            }
        }
        decoded.keySet().removeIf(digest -> partitions.find(digest) == null || digest.isCatalog());
        return decoded;
    }

    /** Returns whether the shard has a customer or a log entry. */
    public boolean hasData() {
        return context.customers().getStore().getCustomerCount() > 0
                || partitions.getGroups().stream().anyMatch(group -> group.getLastIndex() > 0);
    }

    private boolean hasAllCustomers(RaftGroup group) {
        Reconciliation reconciliation = reconciliations.get(group.getLeader());
        return !group.getMembership().getReconciling() || (reconciliation != null && reconciliation.hasAllCustomers());
    }

    private @Nullable Digest findCursor(Partition partition, RaftGroup group) {
        if (!group.getMembership().getReconciling()) {
            return null;
        }
        Reconciliation reconciliation = reconciliations.get(group.getLeader());
        return reconciliation != null
                ? reconciliation.getCursor()
                : localShard.getTopology().getFirstDigest(partition.getIndex());
    }
}
