package io.domicile.core.peer;

import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.DiskReport;
import io.domicile.protocol.wire.DiskReportReply;
import io.domicile.storage.LogPriority;
import io.domicile.storage.WriteAheadLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Exchanges durable positions with shards of other jurisdictions. If all disks of a jurisdiction are rolled back
 * together, no peer remembers the later state, but these witnesses do.
 */
public final class Witnesses {
    private static final long START_RETRY_MILLIS = 100;
    private static final long REPORT_INTERVAL_MILLIS = 500;
    private static final long NO_ANSWER = -1;
    private static final int MAX_WITNESSED_DISK_COUNT = 256;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final WriteAheadLog log;
    private final Durability durability;
    private final Incarnations incarnations;
    private final Session session;
    private final WitnessedDisks witnessedDisks;
    private final BiConsumer<Integer, BorderMessage.Builder> sender;
    private final BooleanSupplier hasReplicatedState;
    private final BooleanSupplier hasTrustedReplica;
    private final BooleanSupplier isDiskReplaced;
    private final Runnable onOldDisk;

    /** By the node id of each present or former witness, the highest position of this session that it has answered. */
    private final Map<Integer, Long> answeredPositions = new LinkedHashMap<>();

    private final Set<Long> witnessedDiskIds = new TreeSet<>();

    /** The node ids of the witnesses that have answered from a replaced disk. */
    private final Set<Integer> replacedWitnessIds = new TreeSet<>();

    private List<Integer> presentWitnessIds = List.of();
    private boolean knowsLostState;
    private long reportedSession;
    private long nextRoundMillis;

    /**
     * Creates the exchange.
     *
     * @param sender sends a message to a node of another jurisdiction
     * @param hasReplicatedState whether the shard has anything that belongs to an incarnation
     * @param hasTrustedReplica whether any group of the shard is not recovering
     * @param isDiskReplaced whether the shard's disk may lack reports that its node has received
     * @param onOldDisk a witness has seen a later state of this disk than the one that the session started from
     */
    public Witnesses(
            LocalShard localShard,
            LocalClock clock,
            WriteAheadLog log,
            Durability durability,
            Incarnations incarnations,
            Session session,
            Peers peers,
            BiConsumer<Integer, BorderMessage.Builder> sender,
            BooleanSupplier hasReplicatedState,
            BooleanSupplier hasTrustedReplica,
            BooleanSupplier isDiskReplaced,
            Runnable onOldDisk) {
        this.localShard = localShard;
        this.clock = clock;
        this.log = log;
        this.durability = durability;
        this.incarnations = incarnations;
        this.session = session;
        this.sender = sender;
        this.hasReplicatedState = hasReplicatedState;
        this.hasTrustedReplica = hasTrustedReplica;
        this.isDiskReplaced = isDiskReplaced;
        this.onOldDisk = onOldDisk;
        witnessedDisks = peers.getWitnessedDisks();
        updateWitnesses();
    }

    public static boolean isWitnessMessage(BorderMessage message) {
        return message.hasDiskReport() || message.hasDiskReportReply();
    }

    /** Returns the present and former disks of this node that a witness has named. */
    public Set<Long> getWitnessedDiskIds() {
        return witnessedDiskIds;
    }

    /** Returns whether all witnesses have answered, and none remembers state in an earlier disk or lineage of this node. */
    public boolean isConfirmedAsNew() {
        return session.isConfirmedByWitnesses() && !knowsLostState;
    }

    /** Lists the jurisdictions in which no witness is certain to remember an earlier disk of this node. */
    public List<String> listReplacedJurisdictions() {
        Map<String, Boolean> isReplacedByName = new LinkedHashMap<>();
        for (int nodeId : answeredPositions.keySet()) {
            String name =
                    localShard.getTopology().locateNode(nodeId).jurisdiction().name();
            isReplacedByName.merge(name, replacedWitnessIds.contains(nodeId), Boolean::logicalAnd);
        }
        isReplacedByName.values().removeIf(isReplaced -> !isReplaced);
        return List.copyOf(isReplacedByName.keySet());
    }

    /** Follows a change of the topology. */
    public void updateWitnesses() {
        List<List<Integer>> sequences =
                WitnessSelection.listWitnessSequences(localShard.getTopology(), localShard.getNodeId());
        presentWitnessIds = sequences.stream().map(List::getLast).toList();
        List<Integer> nodeIds = sequences.stream().flatMap(List::stream).toList();
        answeredPositions.keySet().retainAll(nodeIds);
        nodeIds.forEach(nodeId -> answeredPositions.putIfAbsent(nodeId, NO_ANSWER));
    }

    /** Must be called only while the session is open, since its lineage is not durable before. */
    public void tick() {
        if (reportedSession != session.getId()) {
            reportedSession = session.getId();
            answeredPositions.replaceAll((_, _) -> NO_ANSWER);
            nextRoundMillis = 0;
        }
        if (!answeredPositions.containsValue(NO_ANSWER)) {
            session.recordWitnessConfirmation();
        }
        if (clock.getNowMillis() >= nextRoundMillis) {
            nextRoundMillis =
                    clock.getNowMillis() + (session.isSettled() ? REPORT_INTERVAL_MILLIS : START_RETRY_MILLIS);
            runRound();
        }
    }

    /** Handles a report or a reply from a node of {@code jurisdiction}. */
    public void receiveMessage(BorderMessage message, String jurisdiction) {
        int nodeId = message.getOriginNodeId();
        if (message.hasDiskReport()) {
            DiskReportReply.Builder reply = witnessedDisks
                    .checkReport(nodeId, message.getDiskReport())
                    .setIncarnation(incarnations.getForeign().getOrDefault(jurisdiction, 0))
                    .setIsDiskReplaced(isDiskReplaced.getAsBoolean())
                    .setMapVersion(localShard.getJurisdiction().version());
            sender.accept(nodeId, BorderMessage.newBuilder().setDiskReportReply(reply));
            return;
        }
        DiskReportReply reply = message.getDiskReportReply();
        if (reply.getSession() != session.getId() || !answeredPositions.containsKey(nodeId)) {
            return;
        }
        reply.getDiskIdsList().stream()
                .takeWhile(_ -> witnessedDiskIds.size() < MAX_WITNESSED_DISK_COUNT)
                .forEach(witnessedDiskIds::add);
        knowsLostState |= reply.getKnowsOtherState();
        if (reply.getIsDiskReplaced()) {
            replacedWitnessIds.add(nodeId);
        }
        if (reply.getKnowsOtherLineage()) {
            session.recordOtherLineage();
        }
        if (reply.getStale() || hasStateBefore(reply.getIncarnation())) {
            onOldDisk.run();
        } else if (session.isSettled() || knowsAllWitnesses(nodeId, reply)) {
            answeredPositions.merge(nodeId, reply.getDurablePosition(), Math::max);
        }
    }

    /** An old disk has an old map, which can lack the witness that has seen the later state. */
    private boolean knowsAllWitnesses(int nodeId, DiskReportReply reply) {
        return localShard.getTopology().locateNode(nodeId).jurisdiction().version() >= reply.getMapVersion();
    }

    /**
     * A disk that was given up in a recovery can be intact, and is still older than its jurisdiction. A shard without
     * state belongs to no incarnation: it joins that of its first peer.
     */
    private boolean hasStateBefore(int incarnation) {
        return incarnation > Math.max(incarnations.getCurrent(), incarnations.getLastOrdered())
                && hasReplicatedState.getAsBoolean();
    }

    private void runRound() {
        if (log.hasSpaceFor(LogPriority.PERIODIC)) {
            witnessedDisks.persistChanges();
        }
        answeredPositions.forEach((nodeId, position) -> {
            if (position == NO_ANSWER
                    || (position < durability.getReportedPosition() && presentWitnessIds.contains(nodeId))) {
                sender.accept(nodeId, BorderMessage.newBuilder().setDiskReport(createReport()));
            }
        });
    }

    private DiskReport.Builder createReport() {
        DiskReport.Builder report = DiskReport.newBuilder()
                .setSession(session.getId())
                .setDiskId(localShard.getDiskId())
                .setLineageId(session.getLineage().getId())
                .setStartPosition(session.getStartPosition())
                .setDurablePosition(durability.getReportedPosition())
                .setEmpty(!hasReplicatedState.getAsBoolean())
                .setAccepted(session.isConfirmed() && hasTrustedReplica.getAsBoolean());
        return session.getLineage().getRecoveryCount() > 0
                ? report.setParentLineageId(session.getLineage().getParentId())
                : report;
    }
}
