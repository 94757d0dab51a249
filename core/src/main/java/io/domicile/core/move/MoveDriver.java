package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.host.Network;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.merge.Positions;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.Leader;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.replica.Purger;
import io.domicile.core.replica.ReplicaLifecycle;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.routing.Router;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Export;
import io.domicile.core.stream.ReadAhead;
import io.domicile.core.time.LocalClock;
import io.domicile.core.transaction.LinkReader;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.BackupStatement;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.ErasureReply;
import io.domicile.protocol.wire.ErasureRequest;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Volume;
import io.domicile.storage.DamagedCustomerException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives the unfinished moves of the customers whose groups this shard leads. What it keeps in memory belongs to one
 * leadership; a successor starts again from the replicated state.
 */
public final class MoveDriver {
    /** The result of a step that proposed a change. The change's commit triggers the next step. */
    static final long PROPOSED = -1;

    private static final long POLL_MILLIS = 50;
    private static final long IDLE_MILLIS = 1_000;

    /** The queue of one destination holds this many times the most transfers. Further moves are refused. */
    private static final int QUEUE_FACTOR = 2;

    /** A finished erasure whose report has timed out keeps no task. This many are reported again per second. */
    private static final int ANNOUNCEMENT_PAGE_SIZE = 256;

    /** The purges, and the moves that wait for the backup of one destination, each get this fraction of the limit of unfinished moves. */
    private static final int BACKUP_WAIT_LIMIT_DIVISOR = 4;

    private final class Progress {
        final long number = progressCount++;
        final long startMillis = clock.getNowMillis();
        final LoopScheduler.Task task;
        final Map<Integer, Settlement> settlements = new HashMap<>();
        final ErasureAnnouncement announcement = new ErasureAnnouncement(clock, border);

        @Nullable
        Leader leader;

        @Nullable
        Transfer transfer;

        @Nullable
        PurgeCommitter purge;

        /** The destination has refused to resume the previous stream. */
        boolean needsFullCopy;

        /** The jurisdiction whose backup agents must store a snapshot before the customer's moves can finish, or null. */
        @Nullable
        String awaitedBackup;

        Progress(Digest digest) {
            task = scheduler.createTask(WorkClass.MOVE, () -> runStep(digest, this));
            movingCustomers.put(number, digest);
        }
    }

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final LoopScheduler scheduler;
    private final Incarnations incarnations;
    private final Partitions partitions;
    private final Customers customers;
    private final Router router;
    private final Border border;
    private final Eraser eraser;
    private final BackupInbox backupInbox;
    private final Supplier<Settlement> settlementFactory;
    private final Map<Digest, Progress> progressByCustomer = new TreeMap<>();

    /** The keys of {@link #progressByCustomer}, without those that only announce an erasure. */
    private final NavigableMap<Long, Digest> movingCustomers = new TreeMap<>();

    /** The number of customers by {@link Progress#awaitedBackup}. */
    private final Map<String, Integer> backupWaitCounts = new HashMap<>();

    private final HeaderView header = new HeaderView();
    private final ProtoWriter batch = new ProtoWriter();
    private final Map<String, TransferSlots> slotsByDestination = new LinkedHashMap<>();
    private final TransferLimit transferLimit;

    /** By partition: the digest from which it may have unfinished moves that are not resumed. */
    private final SequencedMap<Integer, Digest> resumeCursors = new LinkedHashMap<>();

    private final LoopScheduler.Task resumeTask;
    private long progressCount;
    private long holderChangeCount;
    private int streamCount;
    private boolean hasDeferredAnnouncements;
    private long nextAnnouncementPageMillis;

    /** The start of the next page of deferred reports, or null between two passes. */
    private @Nullable Digest announcementCursor;

    public MoveDriver(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            LoopScheduler scheduler,
            Network network,
            Incarnations incarnations,
            BackgroundSigner signer,
            Volume volume,
            Partitions partitions,
            Customers customers,
            Router router,
            Border border,
            Peers peers,
            Purger purger,
            ReplicaLifecycle lifecycle) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.scheduler = scheduler;
        this.incarnations = incarnations;
        this.partitions = partitions;
        this.customers = customers;
        this.router = router;
        this.border = border;
        transferLimit = new TransferLimit(settings.maxTransfers());
        // Requests wait for the frozen customers that it finds.
        resumeTask = scheduler.createTask(WorkClass.REQUEST_BLOCKING, this::resumeNextCustomer);
        eraser = new Eraser(
                localShard,
                clock,
                counters,
                scheduler,
                network,
                signer,
                volume,
                partitions,
                customers,
                purger,
                lifecycle,
                this::receiveOwnStatement);
        backupInbox = new BackupInbox(localShard, clock, incarnations, customers, this::receiveBackupStatement);
        settlementFactory =
                () -> new Settlement(localShard, clock, counters, signer, border, peers, eraser, backupInbox);
    }

    public BackupInbox getBackupInbox() {
        return backupInbox;
    }

    /** Schedules the customer's next step, if this shard drives its moves or did so. */
    public void wakeCustomer(Digest digest) {
        if (findLeader(digest) != null || progressByCustomer.containsKey(digest)) {
            Progress progress = progressByCustomer.computeIfAbsent(digest, Progress::new);
            // Requests wait from the freeze until the step that tells the destination of the commit.
            Residence residence = header.getPlacement().getResidence();
            boolean isCuttingOver = residence == Residence.RESIDENCE_FROZEN
                    || (progress.transfer != null && residence == Residence.RESIDENCE_ABSENT);
            progress.task.setWorkClass(isCuttingOver ? WorkClass.REQUEST_BLOCKING : WorkClass.MOVE);
            progress.task.wakeTask();
        }
    }

    /** Returns whether a new move to {@code destination} would find too many others waiting. */
    public boolean isQueueFull(String destination) {
        TransferSlots slots = slotsByDestination.get(destination);
        return slots != null && slots.getQueuedCount() >= QUEUE_FACTOR * settings.maxTransfers();
    }

    /**
     * Returns whether the unfinished moves, which accumulate while a holder is down, fill their share of the heap. Those that wait for a
     * snapshot in a backup have their own limits, so that a full agent, or one abroad, cannot stop erasures.
     */
    public boolean isAtUnfinishedMoveLimit() {
        int backupWaitCount =
                backupWaitCounts.values().stream().mapToInt(Integer::intValue).sum();
        return progressByCustomer.size() - backupWaitCount >= settings.getUnfinishedMoveLimit();
    }

    /** Returns whether too many moves to {@code destination} wait for its backup. The destination of a purge is this jurisdiction. */
    public boolean isAtBackupWaitLimit(String destination) {
        return backupWaitCounts.getOrDefault(destination, 0)
                >= settings.getUnfinishedMoveLimit() / BACKUP_WAIT_LIMIT_DIVISOR;
    }

    /**
     * Returns whether the sources of the moves that have brought a customer here must keep their backups, unless an agent confirms that
     * it has the customer. This depends only on later moves, and never on the end of a move, so it cannot deadlock.
     */
    boolean lacksBackup(Digest digest, Placement placement) {
        if (backupInbox.listCoveringDisks().isEmpty()) {
            return false;
        } else if (Customers.isResident(placement) || placement.getLost()) {
            return true;
        }
        Move departure = Moves.findLastDeparture(placement);
        if (departure == null || !Moves.mayAwaitDestinationBackup(departure)) {
            return false;
        }
        Settlement settlement = findSettlement(digest, departure.getAttempt());
        return settlement == null || !settlement.isDestinationCovered();
    }

    /** Looks for unfinished moves in a partition in which this shard has gained a leadership, or whose holders may have changed. */
    public void resume(Partition partition) {
        resumeCursors.put(partition.getIndex(), localShard.getTopology().getFirstDigest(partition.getIndex()));
        resumeTask.wakeTask();
    }

    /** Resumes one customer per step, because its header may have to be read from the disk. */
    private boolean resumeNextCustomer() {
        Map.Entry<Integer, Digest> cursor = resumeCursors.pollFirstEntry();
        Digest digest = customers.getStore().getCustomersWithUnfinishedMoves().ceiling(cursor.getValue());
        if (digest != null && localShard.getTopology().getPartition(digest) == cursor.getKey()) {
            if (!digest.equals(Digest.MAX)) {
                resumeCursors.put(cursor.getKey(), digest.getSuccessor());
            }
            Progress progress = progressByCustomer.get(digest);
            Leader leader = findLeader(digest);
            if (ErasureAnnouncement.isOnlyStep(header.getPlacement())) {
                hasDeferredAnnouncements = true;
            } else if (progress == null
                    || !Objects.equals(progress.leader, leader)
                    || !progress.settlements.isEmpty()) {
                wakeCustomer(digest);
            }
        }
        return !resumeCursors.isEmpty();
    }

    /** Notes the incarnation of another jurisdiction. A new one may have lost acknowledged chunks, so copies start again. */
    public void observeIncarnation(String destination, int incarnation) {
        if (!incarnations.raiseForeign(destination, incarnation)) {
            return;
        }
        progressByCustomer.forEach((_, progress) -> {
            if (progress.transfer != null && progress.transfer.getDestination().equals(destination)) {
                closeTransfer(progress);
                progress.task.wakeTask();
            }
        });
    }

    public void receiveErasureRequest(RemoteReplica from, ErasureRequest request) {
        eraser.receiveRequest(from, from.localId(), request);
    }

    public void receiveStatement(int replicaId, int nodeId, long diskId, ErasureReply reply) {
        Digest digest = Positions.getDigest(reply.getCustomer());
        Settlement settlement = findSettlement(digest, reply.getAttempt());
        if (settlement != null) {
            settlement.receiveErasureReply(replicaId, nodeId, diskId, reply);
            wakeCustomer(digest);
        }
    }

    /** Processes another jurisdiction's answer to a chunk, a decision, an erasure notice or a retirement query. */
    public void receiveBorderReply(BorderMessage reply) {
        Digest digest = Border.getDigest(reply);
        Progress progress = progressByCustomer.get(digest);
        Settlement settlement = findSettlement(digest, reply.getAttempt());
        if (reply.hasChunkReply() && progress != null && progress.transfer != null) {
            border.recordReply(reply, digest.getInitialHome());
            if (!progress.transfer.receiveReply(reply)) {
                progress.needsFullCopy = true;
                closeTransfer(progress);
            }
            progress.task.wakeTask();
        } else if (reply.hasDecisionReply() && settlement != null) {
            settlement.receiveDecisionReply(reply);
            wakeCustomer(digest);
        } else if (reply.hasRetirementReply() && settlement != null) {
            settlement.receiveRetirementReply(border.getJurisdiction(reply.getOriginNodeId()));
            wakeCustomer(digest);
        } else if (reply.hasErasureNoticeReply() && progress != null) {
            progress.announcement.receiveReply(border.getJurisdiction(reply.getOriginNodeId()));
            border.recordReply(reply, digest.getInitialHome());
            progress.task.wakeTask();
        }
    }

    public MoveStatus describe(OwnedCustomer customer, Move move) {
        MoveStatus.Builder status = MoveStatus.newBuilder()
                .setMoveId(new MoveId(customer.getDigest(), move.getAttempt()).toString())
                .setState(move.getState())
                .setDestinationJurisdiction(move.getDestinationJurisdiction())
                .setDestinationHome(move.getDestinationHome())
                .setPurge(move.getPurge())
                .setStartedAtMillis(move.getStartedAtMillis())
                .setFinishedAtMillis(move.getFinishedAtMillis());
        if (move.getState() == MoveState.MOVE_STATE_DONE) {
            status.setReceipt(move.getReceipt());
        } else if (Moves.isUndecided(move) && move.getPurge()) {
            Progress progress = progressByCustomer.get(customer.getDigest());
            boolean hasDiskSpace = (progress == null || progress.purge == null)
                    ? customer.admitsPurge(0)
                    : progress.purge.hasDiskSpace(customer);
            status.addWaitingFor(hasDiskSpace ? "transactions or expiry" : "disk space");
        } else if (Moves.isUndecided(move)) {
            status.addWaitingFor(move.getDestinationJurisdiction());
            if (getSlots(move.getDestinationJurisdiction()).isQueued(customer.getDigest())) {
                status.addWaitingFor(Limits.MOVE_QUEUE_NAME);
            }
        } else if (!Moves.isFinished(move)) {
            Settlement settlement = findSettlement(customer.getDigest(), move.getAttempt());
            status.addAllWaitingFor(
                    (settlement != null ? settlement : settlementFactory.get()).listObstacles(customer, move));
            Progress progress = progressByCustomer.get(customer.getDigest());
            status.addAllWaitingFor((progress != null ? progress.announcement : new ErasureAnnouncement(clock, border))
                    .listAwaitedWitnesses(customer.getPlacement(), move));
        }
        return status.build();
    }

    /** Returns the customers whose moves this shard drives, by a number that rises with the time at which it began to. */
    public NavigableMap<Long, Digest> getMovingCustomers() {
        return Collections.unmodifiableNavigableMap(movingCustomers);
    }

    /** Returns the time since this shard began to drive the first of {@link #getMovingCustomers}, or 0 without one. */
    public long measureOldestMoveAgeMillis() {
        Progress oldest = movingCustomers.isEmpty()
                ? null
                : progressByCustomer.get(movingCustomers.firstEntry().getValue());
        return oldest == null ? 0 : clock.getNowMillis() - oldest.startMillis;
    }

    public List<MoveStatus> listUnfinishedMoves(Digest digest) {
        OwnedCustomer customer = router.tryAcquire(digest);
        return customer == null
                ? List.of()
                : customer.getPlacement().getMovesList().stream()
                        .filter(move -> !move.getInbound() && !Moves.isFinished(move))
                        .map(move -> describe(customer, move))
                        .toList();
    }

    public void tick() {
        eraser.tick();
        if (holderChangeCount != partitions.getHolderChangeCount()) {
            holderChangeCount = partitions.getHolderChangeCount();
            if (!movingCustomers.isEmpty()) {
                partitions.getActive().forEach(this::resume);
            }
        }
        backupInbox.publishRestorePoint();
        transferLimit.recordTick(clock.getNowMillis());
        slotsByDestination
                .values()
                .forEach(slots -> slots.visitAdmissible(transferLimit.getLimit(), this::wakeCustomer));
        if (clock.getNowMillis() >= nextAnnouncementPageMillis) {
            nextAnnouncementPageMillis = clock.getNowMillis() + IDLE_MILLIS;
            resumeDeferredAnnouncements();
        }
    }

    /** Returns the time since this replica began to erase for a recent purge of the customer, or -1. */
    public long getPurgeAgeMillis(long digestHigh, long digestLow) {
        return eraser.getPurgeAgeMillis(digestHigh, digestLow);
    }

    private void resumeDeferredAnnouncements() {
        if (announcementCursor == null && hasDeferredAnnouncements) {
            hasDeferredAnnouncements = false;
            announcementCursor = Digest.MIN;
        }
        Digest first = announcementCursor;
        if (first != null) {
            List<Digest> page = customers.getStore().getCustomersWithUnfinishedMoves().tailSet(first).stream()
                    .limit(ANNOUNCEMENT_PAGE_SIZE)
                    .toList();
            announcementCursor =
                    page.size() < ANNOUNCEMENT_PAGE_SIZE ? null : page.getLast().getSuccessor();
            page.stream()
                    .filter(digest -> !progressByCustomer.containsKey(digest))
                    .forEach(this::wakeCustomer);
        }
    }

    private boolean runStep(Digest digest, Progress progress) {
        try {
            return takeStep(digest, progress);
        } catch (DamagedCustomerException _) {
            return true;
        } finally {
            batch.clear();
        }
    }

    /** Returns this shard's leadership of the customer's group, or null. It leaves the customer's header in {@link #header}. */
    private @Nullable Leader findLeader(Digest digest) {
        customers.readHeader(digest.high(), digest.low(), header);
        Partition partition = partitions.find(digest);
        // The repair or the erasure of a damaged customer wakes it again.
        return partition == null || customers.isDamaged(digest)
                ? null
                : partition.getGroups().get(header.getPlacement().getHome()).getLeader();
    }

    /** Returns whether the next step can follow at once. */
    private boolean takeStep(Digest digest, Progress progress) {
        Leader leader = findLeader(digest);
        Move undecided = leader == null ? null : Moves.findUndecided(header.getPlacement());
        slotsByDestination.forEach((destination, slots) -> {
            if (undecided == null || !undecided.getDestinationJurisdiction().equals(destination)) {
                slots.removeFromQueue(digest);
            }
        });
        boolean isOnlyAnnouncing = ErasureAnnouncement.isOnlyStep(header.getPlacement());
        movingCustomers.compute(progress.number, (_, _) -> isOnlyAnnouncing ? null : digest);
        boolean defersAnnouncement = isOnlyAnnouncing && progress.announcement.hasTimedOut();
        hasDeferredAnnouncements |= defersAnnouncement;
        if (leader == null || !header.hasUnfinishedMoves() || defersAnnouncement) {
            closeTransfer(progress);
            // A further step of this task would run a second transfer beside that of the customer's next task.
            progress.task.cancelTask();
            setAwaitedBackup(progress, null);
            progressByCustomer.remove(digest, progress);
            movingCustomers.remove(progress.number);
            return false;
        }
        if (!leader.equals(progress.leader)) {
            closeTransfer(progress);
            progress.leader = leader;
        }
        OwnedCustomer customer = router.tryAcquire(digest);
        if (customer != null) {
            setAwaitedBackup(progress, findAwaitedBackup(customer, progress));
        }
        long delayMillis = customer == null ? POLL_MILLIS : advance(customer, progress);
        if (delayMillis != 0) {
            progress.task.wakeTaskAt(clock.getNowMillis() + (delayMillis == PROPOSED ? POLL_MILLIS : delayMillis));
        }
        return delayMillis == 0;
    }

    private @Nullable String findAwaitedBackup(OwnedCustomer customer, Progress progress) {
        for (Move move : customer.getPlacement().getMovesList().reversed()) {
            Settlement settlement = progress.settlements.get(move.getAttempt());
            if (!Moves.isFinished(move)
                    && (move.getPurge()
                            || (settlement != null && settlement.awaitsDestinationBackup(customer, move)))) {
                return move.getDestinationJurisdiction();
            }
        }
        return null;
    }

    private void setAwaitedBackup(Progress progress, @Nullable String jurisdiction) {
        if (progress.awaitedBackup != null) {
            backupWaitCounts.merge(progress.awaitedBackup, -1, Integer::sum);
        }
        progress.awaitedBackup = jurisdiction;
        if (jurisdiction != null) {
            backupWaitCounts.merge(jurisdiction, 1, Integer::sum);
        }
    }

    private long advance(OwnedCustomer customer, Progress progress) {
        if (progress.transfer != null && !progress.transfer.isFor(Moves.findUndecided(customer.getPlacement()))) {
            closeTransfer(progress);
        }
        if (progress.purge != null && !progress.purge.isFor(Moves.findUndecided(customer.getPlacement()))) {
            // It holds the key of a record.
            progress.purge = null;
        }
        long delayMillis = Settlement.MAX_HOLDER_POLL_MILLIS;
        for (Move move : customer.getPlacement().getMovesList()) {
            if (Moves.isUndecided(move) && move.getPurge()) {
                delayMillis = Math.min(delayMillis, advancePurge(customer, progress, move));
            } else if (Moves.isUndecided(move)) {
                delayMillis = Math.min(delayMillis, advanceTransfer(customer, progress, move));
            } else if (Moves.isFinished(move)) {
                progress.settlements.remove(move.getAttempt());
            } else {
                Settlement settlement =
                        progress.settlements.computeIfAbsent(move.getAttempt(), _ -> settlementFactory.get());
                delayMillis = Math.min(
                        delayMillis,
                        settlement.advance(
                                customer,
                                move,
                                progress.announcement.listAwaitedWitnesses(customer.getPlacement(), move)));
            }
            if (delayMillis == PROPOSED) {
                return PROPOSED;
            }
        }
        if (customer.getPlacement().getNeedsWitness()) {
            return Math.min(delayMillis, progress.announcement.advanceAnnouncement(customer));
        }
        return delayMillis;
    }

    /** Call it when a request joins the undecided move or purge of the customer. */
    public void observeJoin(Digest digest) {
        Progress progress = progressByCustomer.get(digest);
        if (progress != null && progress.purge != null) {
            progress.purge.observeRequest();
        }
    }

    private long advancePurge(OwnedCustomer customer, Progress progress, Move purge) {
        if (progress.purge == null) {
            progress.purge = new PurgeCommitter(
                    customers, clock, counters, customer.getDigest(), purge.getAttempt(), progress.task::wakeTask);
        }
        return switch (progress.purge.repairTimers(customer)) {
            case READY -> 0;
            case WAITING -> POLL_MILLIS;
            case PROPOSED -> PROPOSED;
            case COMPLETE -> {
                if (progress.purge.tryCommit(customer, purge)) {
                    yield PROPOSED;
                }
                yield progress.purge.measureRecords(customer) ? 0 : POLL_MILLIS;
            }
        };
    }

    private long advanceTransfer(OwnedCustomer customer, Progress progress, Move move) {
        TransferSlots slots = getSlots(move.getDestinationJurisdiction());
        if (progress.transfer == null) {
            boolean frozen = move.getState() == MoveState.MOVE_STATE_CUTTING_OVER;
            boolean wasQueued = slots.isQueued(customer.getDigest());
            // A freeze by an earlier leader stalls writes until its transfer starts.
            if (!slots.tryAdmit(customer.getDigest(), frozen ? Integer.MAX_VALUE : transferLimit.getLimit())) {
                counters.count(Counter.MOVES_QUEUED, wasQueued ? 0 : 1);
                return IDLE_MILLIS;
            }
            counters.count(Counter.MOVE_STREAMS_RESTARTED, frozen ? 1 : 0);
            // No release happens during a move, so one group's terms order all its streams.
            long stream = customer.getGroup().getTerm() << 32 | Integer.toUnsignedLong(++streamCount);
            Digest digest = customer.getDigest();
            ResumePoints resumePoints = new ResumePoints(
                    clock, incarnations, customers.getStore(), customer, move, !progress.needsFullCopy);
            progress.needsFullCopy = false;
            counters.count(Counter.MOVE_STREAMS_RESUMED, resumePoints.getBase() != null ? 1 : 0);
            progress.transfer = new Transfer(
                    settings,
                    clock,
                    counters,
                    border,
                    move,
                    stream,
                    Export.openExport(customers, digest, resumePoints.getBase()).markForMove(),
                    resumePoints,
                    new ReadAhead(customers.getStore(), clock, settings.chunkBytes(), () -> wakeCustomer(digest)),
                    this::hasNoLinks);
            slots.addTransfer(progress.transfer);
        }
        long maxWindowBytes = slots.computeWindowShare(progress.transfer, settings.getMoveWindowBytes());
        return progress.transfer.advance(
                customer, move, getSlots(progress.transfer.getDestination()), maxWindowBytes, batch);
    }

    private boolean hasNoLinks(OwnedCustomer customer) {
        return localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)
                && !LinkReader.mayHaveLinkOfStay(
                        customers.getStore(), customer.getDigest(), customer.getAppliedHeader());
    }

    private TransferSlots getSlots(String destination) {
        return slotsByDestination.computeIfAbsent(destination, _ -> new TransferSlots());
    }

    private void closeTransfer(Progress progress) {
        if (progress.transfer != null) {
            getSlots(progress.transfer.getDestination()).removeTransfer(progress.transfer);
            progress.transfer.close();
            progress.transfer = null;
        }
    }

    private void receiveBackupStatement(long diskId, BackupStatement statement) {
        Digest digest = new Digest(statement.getDigestHigh(), statement.getDigestLow());
        Settlement settlement = findSettlement(digest, statement.getAttempt());
        if (settlement != null) {
            settlement.receiveBackupStatement(diskId, statement);
            wakeCustomer(digest);
        }
    }

    private void receiveOwnStatement(ErasureReply reply) {
        Partition partition = partitions.find(Positions.getDigest(reply.getCustomer()));
        if (partition != null) {
            receiveStatement(
                    partition.getReplicas().getLocalId(), localShard.getNodeId(), localShard.getDiskId(), reply);
        }
    }

    private @Nullable Settlement findSettlement(Digest digest, int attempt) {
        Progress progress = progressByCustomer.get(digest);
        return progress == null ? null : progress.settlements.get(attempt);
    }
}
