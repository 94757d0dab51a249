package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Checkpointer;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A shard's copies of single customers and its merges, and its answers to those of its peers. */
public final class CatchUp {
    /** One in this many copies for which no request waits may go to a peer whose link is congested while another's is not. */
    private static final int CONGESTED_PEER_ODDS = 8;

    private record SenderKey(RemoteReplica peer, int slot) {}

    private final MergeContext context;
    private final Repair repair;
    private final MergeQueue merges;
    private final ListResponder listResponder;
    private final WorkQueue workQueue;
    private final ProtoWriter decodingBuffer = new ProtoWriter();
    private final ProtoWriter batch = new ProtoWriter();
    private final Map<Partition, CopyWindow> windows = new LinkedHashMap<>();
    private final Map<SenderKey, CopySender> senders = new LinkedHashMap<>();

    public CatchUp(
            MergeContext context,
            WorkQueue workQueue,
            Scheduler storeScheduler,
            Incarnations incarnations,
            Partitions partitions,
            Checkpointer checkpointer) {
        this.context = context;
        this.workQueue = workQueue;
        listResponder = new ListResponder(context);
        repair = new Repair(context, incarnations, partitions, checkpointer);
        merges = new MergeQueue(context, checkpointer, storeScheduler, this::createMerge);
    }

    public void requestCopy(Partition partition, Digest digest, long minSequence) {
        if (context.health().hasCapacity()) {
            requestFromRandomPeer(partition, digest, minSequence, /* isAwaited= */ false);
        }
    }

    public void requestAwaitedCopy(Partition partition, Digest digest, long minSequence) {
        if (context.health().hasCapacity()) {
            requestFromRandomPeer(partition, digest, minSequence, /* isAwaited= */ true);
        }
    }

    /** A tombstone fits into the store's reserve of purges, so it needs no capacity. */
    public void requestTombstone(Partition partition, Digest digest, long minSequence) {
        requestFromRandomPeer(partition, digest, minSequence, /* isAwaited= */ false);
    }

    /** Either reachable peer may be the only one that has the customer, so one with a congested link is still drawn. */
    private void requestFromRandomPeer(Partition partition, Digest digest, long minSequence, boolean isAwaited) {
        List<RemoteReplica> peers = partition.getReplicas().getListedOthers().stream()
                .filter(RemoteReplica::isReachable)
                .toList();
        List<RemoteReplica> uncongestedPeers = peers.stream()
                .filter(peer -> peer.peer().getBacklogMillis() == 0)
                .toList();
        if (!uncongestedPeers.isEmpty()
                && uncongestedPeers.size() < peers.size()
                && (isAwaited || context.random().nextInt(CONGESTED_PEER_ODDS) > 0)) {
            peers = uncongestedPeers;
        }
        if (!peers.isEmpty()) {
            RemoteReplica peer = peers.get(context.random().nextInt(peers.size()));
            getWindow(partition).request(digest, new CopyQueue.PendingCopy(peer, minSequence, isAwaited));
        }
    }

    /**
     * Does nothing if the partition is merging.
     *
     * @param onMerged receives {@link Merge#hasPeerProcessedLogs}. It does not run either if the merge is abandoned.
     */
    public void requestMerge(Partition partition, RemoteReplica peer, Consumer<Boolean> onMerged) {
        merges.addRequest(partition, peer, onMerged);
    }

    public boolean isMerging(Partition partition) {
        return merges.isQueued(partition) || merges.isRunning(partition);
    }

    public boolean isMergeRunning(Partition partition) {
        return merges.isRunning(partition);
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
            case LIST_REPLY -> merges.receivePage(partition, message.getListReply());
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
        merges.removePartition(partition);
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
        merges.tick();
        windows.values().forEach(CopyWindow::flush);
    }

    private Merge createMerge(Partition partition, RemoteReplica peer) {
        return new Merge(context, partition, getWindow(partition), peer, repair::isStalled);
    }

    private CopyWindow getWindow(Partition partition) {
        return windows.computeIfAbsent(
                partition,
                _ -> new CopyWindow(slot -> new CopyReceiver(context, partition, repair, this::createDecoder, slot)));
    }

    private BatchDecoder createDecoder(CopyRequest request, Runnable onDecoded) {
        return new BatchDecoder(context.customers().getStore(), workQueue, decodingBuffer, request, onDecoded);
    }

    private CopySender getSender(Partition partition, RemoteReplica peer, int slot) {
        return senders.computeIfAbsent(
                new SenderKey(peer, Math.floorMod(slot, CopyWindow.SLOT_COUNT)),
                _ -> new CopySender(context, partition, peer, batch));
    }
}
