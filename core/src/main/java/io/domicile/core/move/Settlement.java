package io.domicile.core.move;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.customer.Moves;
import io.domicile.core.merge.Positions;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Peers;
import io.domicile.core.raft.HolderSet;
import io.domicile.core.replica.BackupHolders;
import io.domicile.core.replica.HolderRegistry;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Completion;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.core.transaction.ErasedLinks;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupStatement;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Decision;
import io.domicile.protocol.wire.DecisionReply;
import io.domicile.protocol.wire.ErasureReply;
import io.domicile.protocol.wire.ErasureRequest;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveDecision;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.ReceiptHolder;
import io.domicile.protocol.wire.ReleaseStatement;
import io.domicile.protocol.wire.RetirementQuery;
import io.domicile.protocol.wire.Signed;
import io.domicile.storage.LogPriority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One leader's work on a decided move: it tells the destination, collects a statement from every holder, and finishes
 * the move. An aborted move needs the statements too: at the source they show that no replica still sends chunks.
 * A backup agent keeps a customer who has moved until it is asked for its statement, which waits until the customer has a later backup.
 */
final class Settlement {
    /** The moves that wait for a lost holder are spread over this time when it returns. */
    static final long MAX_HOLDER_POLL_MILLIS = 6_000;

    private static final long MIN_HOLDER_POLL_MILLIS = 1_000;

    /** A holder that cannot be asked is polled after this fraction of the time waited so far. */
    private static final int HOLDER_POLL_DIVISOR = 4;

    /** A holder signs only after the residence window. */
    private static final long STATEMENT_TIMEOUT_MILLIS = Limits.RESIDENCE_EXPIRY_MILLIS + 300;

    private static final long SIGNATURE_POLL_MILLIS = 10;

    private record Disk(int replicaId, int nodeId, long diskId) {
        Disk(Holder holder) {
            this(holder.getReplicaId(), holder.getNodeId(), holder.getDiskId());
        }
    }

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Border border;
    private final Peers peers;
    private final Eraser eraser;
    private final BackupInbox backups;
    private final Map<Disk, Signed> statements = new HashMap<>();
    private final Map<Disk, CertificateState> refusals = new HashMap<>();
    private final Set<String> retiredJurisdictions = new HashSet<>();
    private final ReceiptSigner receiptSigner;
    private final long startMillis;
    private @Nullable Decision sentDecision;
    private @Nullable Decision completedDecision;
    private int sentHome;
    private int sendCount;
    private long nextDecisionMillis;
    private long nextHolderRequestMillis;
    private boolean isDestinationCovered;
    private boolean hasDeferredBackup;
    private int requestedHolderCount;
    private long nextRetirementQueryMillis;

    Settlement(
            LocalShard localShard,
            LocalClock clock,
            Counters counters,
            BackgroundSigner signer,
            Border border,
            Peers peers,
            Eraser eraser,
            BackupInbox backups) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.border = border;
        this.peers = peers;
        this.eraser = eraser;
        this.backups = backups;
        receiptSigner = new ReceiptSigner(localShard, clock, signer);
        startMillis = clock.getNowMillis();
    }

    void receiveErasureReply(int replicaId, int nodeId, long diskId, ErasureReply reply) {
        if (reply.hasStatement()) {
            statements.put(new Disk(replicaId, nodeId, diskId), reply.getStatement());
        } else {
            refusals.put(new Disk(replicaId, nodeId, diskId), reply.getCertificateState());
        }
    }

    void receiveBackupStatement(long diskId, BackupStatement answer) {
        ErasureReply.Builder reply =
                ErasureReply.newBuilder().setCertificateStateValue(answer.getCertificateStateValue());
        receiveErasureReply(
                0,
                BackupHolders.NODE_ID,
                diskId,
                (answer.hasStatement() ? reply.setStatement(answer.getStatement()) : reply).build());
    }

    void receiveDecisionReply(BorderMessage message) {
        DecisionReply reply = message.getDecisionReply();
        if (reply.getDecision() == sentDecision) {
            border.recordReply(message, sentHome);
            sendCount = 0;
            if (reply.getComplete()) {
                boolean isNewlyCovered = !isDestinationCovered && !reply.getAwaitsBackup();
                isDestinationCovered |= isNewlyCovered;
                nextHolderRequestMillis = isNewlyCovered && hasDeferredBackup ? 0 : nextHolderRequestMillis;
                completedDecision = sentDecision;
            }
        }
    }

    /** Returns whether the destination has said that the backups here need not keep the customer. */
    boolean isDestinationCovered() {
        return isDestinationCovered;
    }

    /** Returns whether the destination serves the customer, and the backups here must still keep it. */
    boolean awaitsDestinationBackup(OwnedCustomer customer, Move move) {
        return !awaitsDestination(move)
                && listMissingHolders(customer, move).stream().anyMatch(holder -> mustKeepCustomer(holder, move));
    }

    void receiveRetirementReply(String jurisdiction) {
        retiredJurisdictions.add(jurisdiction);
    }

    /** Takes the next step. Returns the delay until the one after it, or {@link MoveDriver#PROPOSED}. */
    long advance(OwnedCustomer customer, Move move, List<String> awaitedWitnesses) {
        long nowMillis = clock.getNowMillis();
        boolean awaitsDestination = awaitsDestination(move);
        boolean awaitsBackup = awaitsDestinationBackup(customer, move);
        if (awaitsDestination && (getDecision(move) != sentDecision || nowMillis >= nextDecisionMillis)) {
            sendDecision(customer, move);
            nextDecisionMillis = nowMillis + ReplyTimer.computeRetryMillis(sendCount);
        } else if (!awaitsDestination
                && (awaitsBackup || delaysEarlierSource(move))
                && nowMillis >= nextDecisionMillis) {
            sendDecision(customer, move);
            nextDecisionMillis = nowMillis + computePollMillis(nowMillis);
        }
        List<Holder> missingHolders = listMissingHolders(customer, move);
        // A new holder needs a residence window of its own, which should overlap that of the others.
        int holderCount = getHolders(customer).size();
        if (!missingHolders.isEmpty() && (nowMillis >= nextHolderRequestMillis || holderCount > requestedHolderCount)) {
            requestedHolderCount = holderCount;
            boolean hasAskedAll = true;
            for (Holder holder : missingHolders) {
                boolean isDeferred = mustKeepCustomer(holder, move);
                hasDeferredBackup |= isDeferred;
                hasAskedAll &= isDeferred || tryRequestStatement(customer, move, holder);
            }
            nextHolderRequestMillis =
                    nowMillis + (hasAskedAll ? STATEMENT_TIMEOUT_MILLIS : computePollMillis(nowMillis));
        }
        List<String> unretiredJurisdictions = listUnretiredJurisdictions(customer, move);
        if (!unretiredJurisdictions.isEmpty() && nowMillis >= nextRetirementQueryMillis) {
            sendRetirementQueries(customer, move, unretiredJurisdictions);
            nextRetirementQueryMillis = nowMillis + computePollMillis(nowMillis);
        }
        if (missingHolders.isEmpty()
                && unretiredJurisdictions.isEmpty()
                && !awaitsDestination
                && listEarlierMoves(customer, move).isEmpty()
                && awaitedWitnesses.isEmpty()
                && knowsAllHolders(customer)
                && customer.admitsChange(LogPriority.ADMITTED_CHANGE)) {
            if (tryFinish(customer, move)) {
                return MoveDriver.PROPOSED;
            }
            return receiptSigner.getRefusal() == null ? SIGNATURE_POLL_MILLIS : MIN_HOLDER_POLL_MILLIS;
        }
        if (awaitsDestination) {
            return nextDecisionMillis - nowMillis;
        }
        if (awaitsBackup) {
            return Math.min(nextDecisionMillis, nextHolderRequestMillis) - nowMillis;
        }
        return missingHolders.isEmpty() ? MIN_HOLDER_POLL_MILLIS : nextHolderRequestMillis - nowMillis;
    }

    private long computePollMillis(long nowMillis) {
        return Math.clamp(
                (nowMillis - startMillis) / HOLDER_POLL_DIVISOR, MIN_HOLDER_POLL_MILLIS, MAX_HOLDER_POLL_MILLIS);
    }

    /** Names what keeps the move from finishing. */
    List<String> listObstacles(OwnedCustomer customer, Move move) {
        List<String> obstacles = new ArrayList<>();
        for (Holder holder : listMissingHolders(customer, move)) {
            String node = getNodeName(holder);
            boolean replaced = holder.getDiskId() != getCurrentDiskId(holder);
            CertificateState refusal = refusals.get(new Disk(holder));
            if (replaced) {
                obstacles.add(node + " disk " + Long.toHexString(holder.getDiskId()));
            } else if (!mustKeepCustomer(holder, move)) {
                obstacles.add(refusal == null ? node : describeRefusal(node, refusal));
            }
        }
        CertificateState ownRefusal = receiptSigner.getRefusal();
        if (ownRefusal != null) {
            obstacles.add(describeRefusal(localShard.getNodeName(), ownRefusal));
        }
        if (awaitsDestination(move)) {
            obstacles.add(move.getDestinationJurisdiction());
        } else if (awaitsDestinationBackup(customer, move)) {
            obstacles.add("backup in " + move.getDestinationJurisdiction());
        }
        List<String> duplicateJurisdictions = customer.getPlacement().getDuplicateJurisdictionsList();
        listUnretiredJurisdictions(customer, move)
                .forEach(name -> obstacles.add(
                        (duplicateJurisdictions.contains(name) ? "duplicate in " : "lost disks of ") + name));
        listEarlierMoves(customer, move)
                .forEach(attempt -> obstacles.add(new MoveId(customer.getDigest(), attempt).toString()));
        if (!knowsAllHolders(customer)) {
            obstacles.add("list of holders");
        }
        if (!customer.admitsChange(LogPriority.ADMITTED_CHANGE)) {
            obstacles.add("disk space");
        }
        return obstacles;
    }

    private static String describeRefusal(String node, CertificateState state) {
        boolean isExpired = state == CertificateState.CERTIFICATE_STATE_EXPIRED;
        return node + (isExpired ? " certificate expired" : " certificate not yet valid");
    }

    private static Decision getDecision(Move move) {
        if (move.getState() == MoveState.MOVE_STATE_ABORTING) {
            return Decision.DECISION_ABORT;
        }
        return move.hasReceipt() ? Decision.DECISION_SETTLE : Decision.DECISION_ACTIVATE;
    }

    private static boolean hasDestination(Move move) {
        return !move.getInbound()
                && !move.getPurge()
                && !move.getDestinationJurisdiction().isEmpty();
    }

    private boolean awaitsDestination(Move move) {
        return hasDestination(move) && completedDecision != getDecision(move);
    }

    /** The source of an earlier move can wait for {@link #isDestinationCovered} even if no agent here keeps the customer. */
    private boolean delaysEarlierSource(Move move) {
        return Moves.mayAwaitDestinationBackup(move)
                && !isDestinationCovered
                && !backups.listCoveringDisks().isEmpty();
    }

    private boolean mustKeepCustomer(Holder holder, Move move) {
        return BackupHolders.isBackup(holder) && Moves.mayAwaitDestinationBackup(move) && !isDestinationCovered;
    }

    private List<Holder> listMissingHolders(OwnedCustomer customer, Move move) {
        List<Holder> missingHolders = new ArrayList<>();
        for (Holder holder : move.hasReceipt() ? List.<Holder>of() : getHolders(customer)) {
            // A backup has no staged records, so the abort of a move from here leaves it nothing to erase.
            boolean isExempt = BackupHolders.isBackup(holder)
                    && move.getState() == MoveState.MOVE_STATE_ABORTING
                    && !move.getInbound();
            if (HolderSet.isLive(holder) && !isExempt && findStatement(holder) == null) {
                missingHolders.add(holder);
            }
        }
        return missingHolders;
    }

    /** Lists the earlier attempts that may have left a copy. Each waits only for lower ones, so none deadlocks. */
    private static List<Integer> listEarlierMoves(OwnedCustomer customer, Move move) {
        List<Integer> attempts = new ArrayList<>();
        if (move.getState() == MoveState.MOVE_STATE_ERASING) {
            if (customer.getPlacement().getSettledAttempt() < move.getArrivalAttempt()) {
                attempts.add(move.getArrivalAttempt());
            }
            for (Move other : customer.getPlacement().getMovesList()) {
                if (other.getAttempt() < move.getAttempt() && !Moves.isFinished(other)) {
                    attempts.add(other.getAttempt());
                }
            }
        }
        return attempts;
    }

    /** The destination's own disks delay its next move of the customer instead. */
    private List<String> listUnretiredJurisdictions(OwnedCustomer customer, Move move) {
        if (move.getState() != MoveState.MOVE_STATE_ERASING || move.hasReceipt()) {
            return List.of();
        }
        Placement placement = customer.getPlacement();
        return Stream.concat(
                        placement.getLostDiskJurisdictionsList().stream(),
                        placement.getDuplicateJurisdictionsList().stream())
                .distinct()
                .filter(name -> !name.equals(move.getDestinationJurisdiction()) && !retiredJurisdictions.contains(name))
                .toList();
    }

    private void sendRetirementQueries(OwnedCustomer customer, Move move, List<String> jurisdictions) {
        for (String jurisdiction : jurisdictions) {
            border.sendToReplicas(
                    jurisdiction,
                    customer.getDigest(),
                    BorderMessage.newBuilder()
                            .setAttempt(move.getAttempt())
                            .setRetirementQuery(RetirementQuery.getDefaultInstance()));
        }
    }

    private void sendDecision(OwnedCustomer customer, Move move) {
        sentDecision = getDecision(move);
        BorderMessage.Builder message = BorderMessage.newBuilder()
                .setAttempt(move.getAttempt())
                .setDecision(MoveDecision.newBuilder()
                        .setDecision(sentDecision)
                        .setHome(move.getDestinationHome())
                        .setEpoch(move.getEpoch())
                        .setDepartureTime(move.getDepartureTime())
                        .setIncarnation(move.getIncarnation()));
        sentHome = sentDecision == Decision.DECISION_SETTLE
                ? move.getDestinationHome()
                : customer.getDigest().getInitialHome();
        border.sendControl(move.getDestinationJurisdiction(), customer.getDigest(), sentHome, message, sendCount++);
    }

    private boolean tryRequestStatement(OwnedCustomer customer, Move move, Holder holder) {
        if (BackupHolders.isBackup(holder)) {
            return backups.tryRequestStatement(
                    holder.getDiskId(),
                    new MoveId(customer.getDigest(), move.getAttempt()),
                    move.getDecisionSequence());
        }
        ErasureRequest request = ErasureRequest.newBuilder()
                .setCustomer(Positions.create(customer.getDigest(), move.getDecisionSequence()))
                .setAttempt(move.getAttempt())
                .setPurge(move.getPurge())
                .build();
        if (holder.getDiskId() != getCurrentDiskId(holder)) {
            return false;
        }
        if (holder.getNodeId() == localShard.getNodeId()) {
            // A former replica on this disk was erased before the present one opened, and is released.
            boolean isPresentReplica =
                    holder.getReplicaId() == customer.getGroup().getReplicaId();
            if (isPresentReplica) {
                eraser.receiveRequest(null, holder.getReplicaId(), request);
            }
            return isPresentReplica;
        }
        Peer peer = peers.get(holder.getNodeId());
        if (!peer.isReachable()) {
            return false;
        }
        // The replica may have left the map. Release 0.5.0 then ignores the request, and its release ends the wait.
        customer.getPartition()
                .getReplicas()
                .resolve(holder.getReplicaId(), peer, peer.getRegion())
                .send(PeerMessage.newBuilder().setErasureRequest(request));
        return true;
    }

    /** Returns false until the receipt is signed. */
    private boolean tryFinish(OwnedCustomer customer, Move move) {
        Move.Builder next = move.toBuilder().clearUnreadLinks();
        if (move.getState() != MoveState.MOVE_STATE_ERASING) {
            counters.count(Counter.MOVES_ABORTED, move.getInbound() ? 0 : 1);
            next.setState(MoveState.MOVE_STATE_ABORTED).setFinishedAtMillis(clock.getWallMillis());
        } else if (hasDestination(move) && !move.hasReceipt()) {
            // A move is done only after the destination has recorded that every holder is accounted for.
            next.setReceipt(
                    Signed.newBuilder().setBody(createReceipt(customer, move).toByteString()));
        } else {
            Signed receipt = receiptSigner.pollReceipt(
                    move,
                    move.hasReceipt()
                            ? move.getReceipt().getBody()
                            : createReceipt(customer, move).toByteString());
            if (receipt == null) {
                return false;
            }
            counters.count(Counter.MOVES_DONE);
            next.setState(MoveState.MOVE_STATE_DONE)
                    .setReceipt(receipt)
                    .setFinishedAtMillis(receiptSigner.getFinishedAtMillis());
        }
        Placement.Builder placement =
                customer.getPlacement().toBuilder().clearLostDiskJurisdictions().clearDuplicateJurisdictions();
        customer.getPlacement().getDuplicateJurisdictionsList().stream()
                .filter(name -> !retiredJurisdictions.contains(name))
                .forEach(placement::addDuplicateJurisdictions);
        customer.getPlacement().getLostDiskJurisdictionsList().stream()
                .filter(name -> !retiredJurisdictions.contains(name))
                .forEach(placement::addLostDiskJurisdictions);
        Change.Builder change = Moves.putMove(customer.createChange(), placement, next);
        ErasedLinks.scheduleExpiry(change, move);
        customer.propose(change, Completion.IGNORE);
        return true;
    }

    /** Returns the receipt without the fields that {@link ReceiptSigner} adds. */
    private Receipt createReceipt(OwnedCustomer customer, Move move) {
        Receipt.Builder receipt = Receipt.newBuilder()
                .setClusterId(localShard.getTopology().clusterId())
                .setMoveId(new MoveId(customer.getDigest(), move.getAttempt()).toString())
                .setSourceJurisdiction(localShard.getJurisdiction().name())
                .setDestinationJurisdiction(move.getDestinationJurisdiction());
        for (Holder holder : getHolders(customer)) {
            ReceiptHolder.Builder entry = ReceiptHolder.newBuilder()
                    .setNode(getNodeName(holder))
                    .setDiskId(holder.getDiskId())
                    .setBackup(BackupHolders.isBackup(holder));
            Signed statement = findStatement(holder);
            if (!holder.hasRelease()) {
                entry = statement != null ? entry.setStatement(statement) : entry.setRetired(true);
            } else if (mayKeepBlocks(holder.getRelease())) {
                entry.setRelease(holder.getRelease());
            } else {
                continue;
            }
            if (!receipt.getHoldersList().contains(entry.build())) {
                receipt.addHolders(entry);
            }
        }
        return receipt.build();
    }

    private static boolean mayKeepBlocks(Signed release) {
        try {
            ReleaseStatement statement = ReleaseStatement.parseFrom(release.getBody());
            return statement.hasVolume() && !statement.getVolume().getOverwritesInPlace();
        } catch (InvalidProtocolBufferException e) {
            // The receipt lists the statement, and its verification reports the defect.
            return true;
        }
    }

    private @Nullable Signed findStatement(Holder holder) {
        return statements.get(new Disk(holder));
    }

    /** Returns the disk on which the holder's node was last seen; the holder's own if it was never seen. */
    private long getCurrentDiskId(Holder holder) {
        if (BackupHolders.isBackup(holder)) {
            return holder.getDiskId();
        }
        if (holder.getNodeId() == localShard.getNodeId()) {
            return localShard.getDiskId();
        }
        long diskId = peers.get(holder.getNodeId()).getDiskId();
        return diskId != 0 ? diskId : holder.getDiskId();
    }

    /** A holder can be newer than this shard's topology, which has the names for the receipt. A recovery can lose that of a backup. */
    private boolean knowsAllHolders(OwnedCustomer customer) {
        for (Holder holder : getHolders(customer)) {
            if (!BackupHolders.isBackup(holder)
                    && localShard.getTopology().findNode(holder.getNodeId()).isEmpty()) {
                return false;
            }
        }
        return !customer.getLeader().isChangingHolders()
                && HolderRegistry.listMissingOriginals(peers, customer.getGroup())
                        .isEmpty()
                && BackupHolders.listChanges(localShard.getJurisdiction(), customer.getGroup())
                        .isEmpty();
    }

    private String getNodeName(Holder holder) {
        if (BackupHolders.isBackup(holder)) {
            return holder.getBackupName();
        }
        return localShard
                .getTopology()
                .findNode(holder.getNodeId())
                .map(Topology.Node::name)
                .orElseGet(() -> "node id " + holder.getNodeId());
    }

    private static List<Holder> getHolders(OwnedCustomer customer) {
        return customer.getGroup().getHolders();
    }
}
