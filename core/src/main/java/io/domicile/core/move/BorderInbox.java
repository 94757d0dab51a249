package io.domicile.core.move;

import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.Network.BorderLane;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.routing.RoutedTask;
import io.domicile.core.routing.Router;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.core.stream.Batches;
import io.domicile.core.stream.StreamSender;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Decision;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.RelayedBorderMessage;
import io.domicile.protocol.wire.StreamChunk;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes border messages to the part of the shard, or the replica of this jurisdiction, that handles them. */
public final class BorderInbox {
    private static final int MAX_HOPS = 4;

    /** A queued chunk is dropped after this time, which is before any holder signs its erasure. */
    private static final long MAX_QUEUE_MILLIS = 1_000;

    private static final long SHED_RETRY_MILLIS = 20;

    private record QueuedChunk(RelayedBorderMessage relayed, int byteCount, long arrivalIndex, long deadlineMillis) {}

    private final LocalClock clock;
    private final Counters counters;
    private final Incarnations incarnations;
    private final Consumer<BorderMessage> recovery;
    private final Router router;
    private final Border border;
    private final MoveDriver driver;
    private final Locator locator;
    private final Destination destination;
    private final ChunkStager stager;
    private final LoopScheduler.Task stagingTask;
    private final LoopScheduler.Task retryTask;
    private final PriorityQueue<QueuedChunk> queuedChunks =
            new PriorityQueue<>(Comparator.comparingLong(QueuedChunk::arrivalIndex));

    /** The chunks that did not fit in the router's wait list. They count toward {@link #queuedBytes}. */
    private final List<QueuedChunk> shedChunks = new ArrayList<>();

    private final long maxQueuedBytes;
    private long queuedBytes;
    private long arrivalCount;

    public BorderInbox(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            ShardHealth health,
            LoopScheduler scheduler,
            Incarnations incarnations,
            Router router,
            Border border,
            MoveDriver driver,
            Locator locator,
            LostHolders lostHolders,
            Consumer<BorderMessage> recovery) {
        this.clock = clock;
        this.counters = counters;
        this.incarnations = incarnations;
        this.recovery = recovery;
        this.router = router;
        this.border = border;
        this.driver = driver;
        this.locator = locator;
        destination = new Destination(clock, counters, border, lostHolders, driver);

        stagingTask = scheduler.createTask(WorkClass.MOVE, this::dispatchQueuedChunk);
        retryTask = scheduler.createTask(WorkClass.MOVE, this::requeueShedChunks);
        stager = new ChunkStager(localShard, settings, counters, health, incarnations, border, this::resumeStaging);
        maxQueuedBytes = settings.getMoveWindowBytes();
    }

    /** Returns whether the message's fields are within their ranges. */
    public boolean isValid(BorderMessage message) {
        int home = switch (message.getBodyCase()) {
            case DECISION -> message.getDecision().getHome();
            case INVENTORY_REPLY -> message.getInventoryReply().getHome();
            default -> message.getLocateReply().getHome();
        };
        boolean needsAttempt = message.hasChunk() || message.hasDecision();
        long commitTime = message.hasDecision()
                ? message.getDecision().getDepartureTime()
                : message.getChunk().getFinalState().getCommitTime();
        return message.getBodyCase() != BorderMessage.BodyCase.BODY_NOT_SET
                && Long.compareUnsigned(commitTime, HybridClock.MAX_ADOPTED_TIME) <= 0
                && message.getDecision().getDecision() != Decision.UNRECOGNIZED
                && (!message.hasChunk() || isWithinLimits(message.getChunk().getData()))
                && hasValidIncarnations(message)
                && home >= 0
                && home < Topology.REGION_COUNT
                && (!needsAttempt || (message.getAttempt() > 0 && message.getAttempt() < Integer.MAX_VALUE));
    }

    public void receive(RelayedBorderMessage relayed) {
        BorderMessage message = relayed.getMessage();
        if (!border.isForeign(message.getOriginNodeId())) {
            // The origin is newer than this shard's topology, and repeats the message.
            return;
        }
        observeIncarnations(message);
        // A jurisdiction whose disks are all older than its last recovery asks for the highest incarnation too.
        if (!message.hasIncarnationNotice() && isObsolete(message)) {
            return;
        }
        switch (message.getBodyCase()) {
            case INCARNATION_NOTICE, INVENTORY_QUERY, INVENTORY_REPLY -> recovery.accept(message);
            case CHUNK_REPLY, DECISION_REPLY, ERASURE_NOTICE_REPLY, RETIREMENT_REPLY ->
                driver.receiveBorderReply(message);
            case OWNERSHIP_CLAIM, ID_RESERVATION -> {
                // The owning group is either reconciling or serving.
                recovery.accept(message);
                router.dispatch(new BorderTask(relayed, null));
            }
            case LOCATE_REPLY -> locator.receiveReply(message);
            default -> {
                if (Border.selectLane(message) == BorderLane.BULK
                        && message.getChunk().getData().getIndex() > 0) {
                    queueChunk(relayed);
                } else {
                    router.dispatch(new BorderTask(relayed, null));
                }
            }
        }
    }

    /** Notes the incarnations that every border message carries. */
    public void observeIncarnations(BorderMessage message) {
        if (hasValidIncarnations(message)) {
            incarnations.raiseHighest(message.getHighestIncarnation());
            driver.observeIncarnation(
                    border.getJurisdiction(message.getOriginNodeId()), message.getSenderIncarnation());
        }
    }

    /** Returns whether a recovery has replaced the history that sent {@code message}. */
    private boolean isObsolete(BorderMessage message) {
        boolean isObsolete = incarnations.isObsolete(
                border.getJurisdiction(message.getOriginNodeId()), message.getSenderIncarnation());
        counters.count(Counter.OBSOLETE_MESSAGES, isObsolete ? 1 : 0);
        return isObsolete;
    }

    private static boolean hasValidIncarnations(BorderMessage message) {
        return Integer.compareUnsigned(message.getSenderIncarnation(), Limits.MAX_INCARNATION) <= 0
                && Integer.compareUnsigned(message.getHighestIncarnation(), Limits.MAX_INCARNATION) <= 0
                && Integer.compareUnsigned(message.getDecision().getIncarnation(), Limits.MAX_INCARNATION) <= 0;
    }

    private static boolean isWithinLimits(StreamChunk data) {
        return data.getStream() > 0
                && data.getIndex() >= 0
                && data.getFragmentIndex() >= 0
                && data.getMutations().size() <= Batches.MAX_BATCH_BYTES;
    }

    /** The chunks of a large move get a share of the loop's time. The delay of their acknowledgements slows the source. */
    private void queueChunk(RelayedBorderMessage relayed) {
        int byteCount = relayed.getMessage().getSerializedSize();
        if (queuedBytes < maxQueuedBytes) {
            queuedBytes += byteCount;
            queuedChunks.add(
                    new QueuedChunk(relayed, byteCount, arrivalCount++, clock.getNowMillis() + MAX_QUEUE_MILLIS));
            stagingTask.wakeTask();
        }
    }

    /**
     * The source would repeat a dropped chunk only after a timeout. The chunk keeps its deadline, and leaves room in the
     * queue for the predecessor that it may be waiting for.
     */
    private void retainShedChunk(QueuedChunk chunk) {
        long retryMillis = clock.getNowMillis() + SHED_RETRY_MILLIS;
        if (retryMillis < chunk.deadlineMillis() && queuedBytes + chunk.byteCount() < maxQueuedBytes) {
            if (shedChunks.isEmpty()) {
                retryTask.wakeTaskAt(retryMillis);
            }
            queuedBytes += chunk.byteCount();
            shedChunks.add(chunk);
        }
    }

    private boolean requeueShedChunks() {
        queuedChunks.addAll(shedChunks);
        shedChunks.clear();
        resumeStaging();
        return false;
    }

    private void resumeStaging() {
        if (!queuedChunks.isEmpty()) {
            stagingTask.wakeTask();
        }
    }

    private boolean dispatchQueuedChunk() {
        while (!queuedChunks.isEmpty()) {
            boolean isExpired = clock.getNowMillis() >= queuedChunks.element().deadlineMillis();
            if (!isExpired && stager.isSaturated()) {
                stagingTask.wakeTaskAt(clock.getNowMillis());
                return false;
            }
            QueuedChunk queued = queuedChunks.remove();
            queuedBytes -= queued.byteCount();
            if (!isExpired) {
                router.dispatch(new BorderTask(queued.relayed(), queued));
                break;
            }
        }
        return !queuedChunks.isEmpty();
    }

    private final class BorderTask extends RoutedTask {
        private final BorderMessage message;
        private final int hopCount;
        private final @Nullable QueuedChunk queuedChunk;

        BorderTask(RelayedBorderMessage relayed, @Nullable QueuedChunk queuedChunk) {
            this.queuedChunk = queuedChunk;
            message = relayed.getMessage();
            // The other replies state only what stays true once it is committed.
            resetTask(message.getDigestHigh(), message.getDigestLow(), relayed.getMinSequence(), message.hasLocate());
            hopCount = relayed.getHopCount();
        }

        @Override
        protected void tryReads(RecordStore store) {
            locator.tryReads(message);
            StreamChunk data = message.getChunk().getData();
            int fragmentCount =
                    data.getIncomplete() ? 0 : Math.min(data.getFragmentIndex(), StreamSender.MAX_WINDOW_CHUNKS);
            for (int index = 0; index < fragmentCount; index++) {
                store.getRecord(Border.getDigest(message), SystemKeys.forFragment(index));
            }
        }

        /**
         * Only a query or a change that clears the records may run. After any other change, the last intact replica
         * could be too old to repair the others.
         */
        @Override
        protected boolean needsIntactRecords(CustomerHeader header) {
            if (message.hasDecision()) {
                return message.getDecision().getDecision() != Decision.DECISION_ABORT
                        || Customers.isResident(header)
                        || header.getGeneration() > message.getAttempt();
            }
            return message.hasErasureNotice()
                    || message.hasOwnershipClaim()
                    || message.hasDuplicateNotice()
                    || message.getLocate().hasPartialLink()
                    || message.getChunk().getData().getIndex() > 0;
        }

        @Override
        protected boolean execute(OwnedCustomer customer) {
            if (isObsolete(message)) {
                return true;
            }
            switch (message.getBodyCase()) {
                case CHUNK -> {
                    return stager.receiveChunk(customer, message);
                }
                case DECISION -> destination.receiveDecision(customer, message);
                case ERASURE_NOTICE -> destination.receiveErasureNotice(customer, message);
                case OWNERSHIP_CLAIM -> destination.receiveOwnershipClaim(customer, message);
                case ID_RESERVATION -> destination.receiveIdReservation(customer, message);
                case DUPLICATE_NOTICE -> destination.receiveDuplicateNotice(customer, message);
                case RETIREMENT_QUERY -> destination.receiveRetirementQuery(customer, message);
                default -> {
                    return locator.receiveQuery(customer, message);
                }
            }
            return true;
        }

        @Override
        protected boolean redirect(Partition partition, CustomerHeader header, @Nullable RemoteReplica leader) {
            boolean fenced = message.hasChunk() && message.getAttempt() < header.getGeneration();
            if (leader != null && hopCount < MAX_HOPS && !fenced) {
                RelayedBorderMessage.Builder relayed = RelayedBorderMessage.newBuilder()
                        .setMessage(message)
                        .setHopCount(hopCount + 1)
                        .setMinSequence(header.getSequence());
                PeerMessage.Builder envelope = PeerMessage.newBuilder().setRelayedBorderMessage(relayed);
                if (Border.selectLane(message) != BorderLane.BULK) {
                    leader.send(envelope);
                } else if (leader.peer().getBacklogMillis() == 0) {
                    // On a slow link, repeats would pile up. The source reaches the leader with one of its next tries.
                    leader.sendBulk(envelope);
                }
            }
            return true;
        }

        @Override
        protected void reportNotHosted() {
            // The sender's map is old. It tries the other regions, and its host fetches the new map.
        }

        @Override
        protected void refuse(CustomerHeader header, boolean overloaded) {
            // The sender repeats every message until it is answered.
            if (overloaded && queuedChunk != null) {
                retainShedChunk(queuedChunk);
            }
        }
    }
}
