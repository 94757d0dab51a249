package io.domicile.core.merge;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.Checkpointer;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.Partition;
import io.domicile.core.partition.Partitions;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.WorkQueue;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's copies of single customers and its merges. It merges one partition at a time, so that each merge ends while
 * the leaders still retain the entries that follow it.
 */
public final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

    private record SenderKey(RemoteReplica peer, int slot) {}

    private record MergeRequest(RemoteReplica peer, Consumer<Boolean> onMerged) {}

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final RandomGenerator random;
    private final Counters counters;
    private final ShardHealth health;
    private final RecordStore store;
    private final Customers customers;
    private final Checkpointer checkpointer;
    private final Repair repair;
    private final LoopScheduler scheduler;
    private final ListResponder listResponder;
    private final WorkQueue workQueue;
    private final ProtoWriter decodingBuffer = new ProtoWriter();
    private final ProtoWriter batch = new ProtoWriter();
    private final Map<Partition, CopyWindow> windows = new LinkedHashMap<>();
    private final Map<SenderKey, CopySender> senders = new LinkedHashMap<>();
    private final LinkedHashMap<Partition, MergeRequest> queuedMerges = new LinkedHashMap<>();
    private final Set<Partition> awaitingCheckpoint = new HashSet<>();
    private @Nullable Merge merge;
    private Consumer<Boolean> onMerged = _ -> {};

    public CatchUp(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            RandomGenerator random,
            Counters counters,
            ShardHealth health,
            LoopScheduler scheduler,
            WorkQueue workQueue,
            RecordStore store,
            Incarnations incarnations,
            Partitions partitions,
            Customers customers,
            Checkpointer checkpointer) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.random = random;
        this.counters = counters;
        this.health = health;
        this.store = store;
        this.customers = customers;
        this.checkpointer = checkpointer;
        this.scheduler = scheduler;
        this.workQueue = workQueue;
        listResponder = new ListResponder(localShard, settings, scheduler, store);
        repair = new Repair(localShard, clock, counters, incarnations, partitions, customers, checkpointer);
    }

    /** Asks a random reachable peer, since either may be the one that has the customer. */
    public void requestCopy(Partition partition, Digest digest, long minSequence) {
        List<RemoteReplica> peers = partition.getReplicas().getListedOthers().stream()
                .filter(RemoteReplica::isReachable)
                .toList();
        if (!peers.isEmpty() && health.hasCapacity()) {
            RemoteReplica peer = peers.get(random.nextInt(peers.size()));
            getWindow(partition).request(digest, minSequence, peer);
        }
    }

    /**
     * Does nothing if the partition is merging.
     *
     * @param onMerged receives {@link Merge#hasPeerProcessedLogs}. It does not run either if the merge is abandoned.
     */
    public void requestMerge(Partition partition, RemoteReplica peer, Consumer<Boolean> onMerged) {
        if (!isMerging(partition)) {
            partition.wake();
            queuedMerges.put(partition, new MergeRequest(peer, onMerged));
        }
    }

    public boolean isMerging(Partition partition) {
        return queuedMerges.containsKey(partition) || isMergeRunning(partition);
    }

    public boolean isMergeRunning(Partition partition) {
        return awaitingCheckpoint.contains(partition)
                || (merge != null && merge.getPartition().equals(partition));
    }

    public void receive(Partition partition, RemoteReplica from, PeerMessage message) {
        switch (message.getBodyCase()) {
            case LIST_REQUEST -> listResponder.receiveRequest(partition, from, message.getListRequest());
            case COPY_REQUEST ->
                getSender(partition, from, message.getCopyRequest().getSlot()).receiveRequest(message.getCopyRequest());
            case COPY_ACKNOWLEDGEMENT ->
                getSender(partition, from, message.getCopyAcknowledgement().getSlot())
                        .receiveAcknowledgement(message.getCopyAcknowledgement().getPosition());
            case COPY_REPLY -> getWindow(partition).receiveReply(from, message.getCopyReply());
            case LIST_REPLY -> {
                counters.count(Counter.CUSTOMERS_LISTED, message.getListReply().getCustomersCount());
                if (merge != null) {
                    merge.receivePage(message.getListReply());
                }
            }
            default -> throw new IllegalArgumentException(message.getBodyCase() + " is not a catch-up message");
        }
    }

    public void removePartition(Partition partition) {
        CopyWindow window = windows.remove(partition);
        if (window != null) {
            window.closeStreams();
        }
        senders.forEach((key, sender) -> {
            if (key.peer().partition() == partition.getIndex()) {
                sender.closeStream();
            }
        });
        senders.keySet().removeIf(key -> key.peer().partition() == partition.getIndex());
        listResponder.removePartition(partition);
        queuedMerges.remove(partition);
        awaitingCheckpoint.remove(partition);
        if (merge != null && merge.getPartition().equals(partition)) {
            merge.cancelSteps();
            merge = null;
        }
    }

    /** Drops the customer's records from the chunks that this shard may still send or import. */
    public void eraseCustomer(Digest digest) {
        senders.values().forEach(sender -> sender.eraseCustomer(digest));
        windows.values().forEach(window -> window.eraseCustomer(digest));
    }

    public void tick() {
        senders.values().forEach(CopySender::tick);
        windows.values().forEach(CopyWindow::tick);
        // It precedes the merge, which would otherwise keep asking only its own, damaged peer.
        repair.tick();
        if (merge == null && !queuedMerges.isEmpty()) {
            Map.Entry<Partition, MergeRequest> next = queuedMerges.pollFirstEntry();
            LOG.info("{}: merges partition {}", localShard, next.getKey().getIndex());
            counters.count(Counter.MERGES_STARTED);
            merge = new Merge(
                    localShard,
                    settings,
                    clock,
                    scheduler,
                    random,
                    health,
                    next.getKey(),
                    customers,
                    getWindow(next.getKey()),
                    next.getValue().peer());
            onMerged = next.getValue().onMerged();
        }
        if (merge != null) {
            advanceMerge(merge, onMerged);
        }
        windows.values().forEach(CopyWindow::flush);
    }

    private void advanceMerge(Merge current, Consumer<Boolean> onFinished) {
        current.tick(repair::isStalled);
        if (current.isCopied()) {
            current.cancelSteps();
            merge = null;
            awaitingCheckpoint.add(current.getPartition());
            Runnable onDurable = () -> {
                LOG.info(
                        "{}: has merged partition {}",
                        localShard,
                        current.getPartition().getIndex());
                counters.count(Counter.MERGES_FINISHED);
                if (awaitingCheckpoint.remove(current.getPartition())) {
                    current.raiseBases();
                    onFinished.accept(current.hasPeerProcessedLogs());
                }
            };
            // Until a rebuilt replica is durable, the partition cannot lose another region.
            if (current.getPartition().isRecovering()) {
                checkpointer.requestUrgentCheckpoint(onDurable);
            } else {
                checkpointer.requestCheckpoint(onDurable);
            }
        } else if (current.isAbandoned() || (!queuedMerges.isEmpty() && current.isBlockedBy(repair::isStalled))) {
            current.cancelSteps();
            merge = null;
        }
    }

    private CopyWindow getWindow(Partition partition) {
        return windows.computeIfAbsent(
                partition,
                _ -> new CopyWindow(
                        clock,
                        counters,
                        health,
                        scheduler,
                        partition,
                        customers,
                        repair,
                        onDecoded -> new BatchDecoder(store, workQueue, decodingBuffer, onDecoded)));
    }

    private CopySender getSender(Partition partition, RemoteReplica peer, int slot) {
        return senders.computeIfAbsent(
                new SenderKey(peer, Math.floorMod(slot, CopyWindow.SLOT_COUNT)),
                _ -> new CopySender(settings, clock, counters, scheduler, partition, customers, peer, batch));
    }
}
