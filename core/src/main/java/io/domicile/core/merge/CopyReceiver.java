package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CopyAcknowledgement;
import io.domicile.protocol.wire.CopyReply;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.protocol.wire.CustomerChunk;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.DeltaBase;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.StreamAcknowledgement;
import io.domicile.protocol.wire.StreamChunk;
import io.domicile.storage.RecordStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One slot of a {@link CopyWindow}: copies customers from peers, with one request and its stream at a time. A customer is
 * asked for once; whoever still needs it afterwards asks again.
 */
final class CopyReceiver {
    private static final long REQUEST_TIMEOUT_MILLIS = 1_000;

    /** Covers three repeats of a chunk. */
    private static final long STREAM_TIMEOUT_MILLIS = 1_500;

    /** A timeout discards the open import, so it grows to half of the time that the import has taken, up to this. */
    static final long MAX_STREAM_TIMEOUT_MILLIS = 10_000;

    /** Each request for a customer that does not fit wastes a window of chunks. */
    private static final long SPACE_RETRY_MILLIS = 2_000;

    private record InFlightRequest(RemoteReplica peer, long session, CopyRequest request, BatchDecoder stream) {}

    private final LocalClock clock;
    private final Counters counters;
    private final ShardHealth health;
    private final Partition partition;
    private final RecordStore store;
    private final Repair repair;
    private final BiFunction<CopyRequest, Runnable, BatchDecoder> decoderFactory;
    private final int slot;
    private final LoopScheduler.Task task;
    private final CopyQueue queue;
    private final ReplyTimer replyTimer = new ReplyTimer();

    /** The customers whose copy has not fitted, with the time of their next request. */
    private final Map<Digest, Long> spaceRetryMillis = new HashMap<>();

    private WorkClass workClass = WorkClass.CATCH_UP;
    private long requestId;
    private boolean isErasureDue;
    private @Nullable InFlightRequest inFlight;

    /** The customers of the request in flight that its stream has completed. */
    private int answeredCount;

    /** The customer that the last batch left incomplete. */
    private @Nullable Digest importing;

    private long importStartMillis;

    /** The disk space that the open import of a purged customer has reserved, or 0. */
    private long reservedBytes;

    /** Keeps the compiler from removing the loads of {@link #prefetchParts}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** {@code decoderFactory} takes a request, and the action that follows each result of its decoder. */
    CopyReceiver(
            MergeContext context,
            Partition partition,
            Repair repair,
            BiFunction<CopyRequest, Runnable, BatchDecoder> decoderFactory,
            int slot) {
        clock = context.clock();
        counters = context.counters();
        health = context.health();
        store = context.customers().getStore();
        queue = new CopyQueue(context.customers(), repair);
        task = context.scheduler().createTask(WorkClass.CATCH_UP, this::runStep);
        this.partition = partition;
        this.repair = repair;
        this.decoderFactory = decoderFactory;
        this.slot = slot;
    }

    CopyQueue getQueue() {
        return queue;
    }

    void requestCopy(Digest digest, CopyQueue.PendingCopy copy) {
        if (!spaceRetryMillis.containsKey(digest)) {
            queue.addSingleCopy(digest, copy);
        }
    }

    void receiveReply(RemoteReplica from, CopyReply reply) {
        InFlightRequest sent = inFlight;
        StreamChunk data = reply.getData();
        counters.count(Counter.COPY_BYTES_RECEIVED, reply.getSerializedSize());
        if (sent == null
                || data.getStream() != requestId
                || !from.equals(sent.peer())
                || from.getSession() != sent.session()) {
            sendAcknowledgement(
                    from,
                    StreamAcknowledgement.newBuilder()
                            .setStream(data.getStream())
                            .setClosed(true));
        } else if (reply.getAborted()) {
            closeStream(/* repeatsRemainder= */ true);
            flush();
        } else if (reply.getPaused()) {
            startStreamTimer();
        } else {
            startStreamTimer();
            if (reply.getOutpaced() && CopyPriority.selectMergeClass(partition, from) == WorkClass.CATCH_UP) {
                partition.getDetachedChanges().suspendDropping();
            }
            counters.count(Counter.COPY_FRAGMENTS_RECEIVED, data.getIncomplete() ? 1 : 0);
            if (data.getIndex() >= sent.stream().getTakenCount()) {
                sent.stream().addChunk(reply);
                workClass = CopyPriority.selectWorkClass(partition, from, sent.request(), data.getIndex());
                task.setWorkClass(workClass);
                task.wakeTask();
            } else {
                sendAcknowledgement(from, createAcknowledgement(sent));
            }
        }
    }

    void tick() {
        if (!spaceRetryMillis.isEmpty()) {
            spaceRetryMillis.values().removeIf(retryMillis -> retryMillis <= clock.getNowMillis());
        }
        InFlightRequest sent = inFlight;
        if (sent == null) {
            return;
        }
        if (replyTimer.isExpired(clock.getNowMillis(), sent.peer().peer().getBacklogMillis())
                || sent.session() != sent.peer().getSession()) {
            closeStream(/* repeatsRemainder= */ false);
        } else if (isErasureDue || blocksAwaitedCopy(sent)) {
            closeStream(/* repeatsRemainder= */ true);
        } else if (sent.stream().hasDecodedChunk()) {
            task.wakeTask();
        }
    }

    void flush() {
        CopyQueue.Attempt attempt = inFlight == null ? queue.startAttempt() : null;
        if (attempt != null) {
            RemoteReplica peer = attempt.peer();
            CopyRequest request =
                    attempt.request().setSlot(slot).setRequestId(++requestId).build();
            answeredCount = 0;
            inFlight = new InFlightRequest(
                    peer, peer.getSession(), request, decoderFactory.apply(request, task::wakeTask));
            replyTimer.start(clock.getNowMillis(), REQUEST_TIMEOUT_MILLIS);
            counters.count(Counter.COPY_REQUESTS_SENT);
            peer.sendBulk(PeerMessage.newBuilder().setCopyRequest(request));
        }
    }

    /** Makes the next tick end the stream if its queued chunks may hold contents of the customer, which a new generation has erased. */
    void eraseCustomer(Digest digest) {
        if (inFlight != null) {
            CopyRequest request = inFlight.request();
            isErasureDue |= RequestedCustomers.containsCustomer(
                    request, answeredCount, RequestedCustomers.countCustomers(request), digest);
        }
    }

    void closeStream(boolean repeatsRemainder) {
        if (inFlight != null) {
            queue.endAttempt(inFlight.request(), answeredCount, repeatsRemainder);
        }
        isErasureDue = false;
        inFlight = null;
        task.cancelTask();
        releaseSpace();
        if (importing != null) {
            partition.getApplier().discardImport(importing);
            importing = null;
        }
    }

    /** A stream on a congested link can pause for seconds. One that has imported a part of a customer continues. */
    private boolean blocksAwaitedCopy(InFlightRequest sent) {
        RemoteReplica nextPeer = queue.findAwaitedPeer();
        return nextPeer != null
                && importing == null
                && !CopyPriority.isMergeRequest(sent.request())
                && sent.peer().peer().getBacklogMillis() > 0
                && (!sent.request().getAwaited() || nextPeer.peer().getBacklogMillis() == 0);
    }

    private void startStreamTimer() {
        long importMillis = importing == null ? 0 : clock.getNowMillis() - importStartMillis;
        replyTimer.start(
                clock.getNowMillis(), Math.clamp(importMillis / 2, STREAM_TIMEOUT_MILLIS, MAX_STREAM_TIMEOUT_MILLIS));
    }

    /** Chunks stay unacknowledged while checkpoints lag, so the disk sets the pace. */
    private boolean runStep() {
        InFlightRequest sent = inFlight;
        if (sent == null || sent.session() != sent.peer().getSession()) {
            return false;
        }
        if (sent.stream().hasDecodedChunk() && !mustWaitForDisk(sent)) {
            boolean isOpen = importBatch(sent, sent.stream().takeDecodedChunk());
            sendAcknowledgement(sent.peer(), createAcknowledgement(sent).setClosed(!isOpen));
            if (!isOpen) {
                closeStream(/* repeatsRemainder= */ true);
                flush();
                return false;
            }
        }
        sent.stream().continueDecoding();
        return sent.stream().hasDecodedChunk() && !mustWaitForDisk(sent);
    }

    private boolean mustWaitForDisk(InFlightRequest sent) {
        if (CopyPriority.isMergeRequest(sent.request()) && store.hasImportBacklog()) {
            return true;
        }
        if (workClass == WorkClass.CATCH_UP) {
            return health.isCheckpointLagging();
        }
        // Tombstones pass, since a backlog may last until an erasure ends.
        return health.isBacklogged() && (importing != null || sent.stream().countNextRecordBytes() > 0);
    }

    /** Returns whether the stream continues. */
    private boolean importBatch(InFlightRequest sent, BatchDecoder.DecodedChunk decoded) {
        List<BatchDecoder.Part> parts = decoded.parts();
        if (parts == null) {
            return false;
        }
        prefetchParts(parts);
        CopyRequest request = sent.request();
        RequestedCustomers.prefetchCustomers(request, answeredCount, answeredCount + parts.size(), store);
        int customerCount = RequestedCustomers.countCustomers(request);
        for (BatchDecoder.Part part : parts) {
            if (answeredCount == customerCount || !importPart(sent, part.chunk(), part.mutations())) {
                return false;
            }
        }
        return answeredCount < customerCount;
    }

    /** Another core has written these objects. In one loop, their cache misses overlap. */
    private void prefetchParts(List<BatchDecoder.Part> parts) {
        for (BatchDecoder.Part part : parts) {
            CustomerHeader header = part.chunk().getHeader();
            prefetchSink += header.getSequence()
                    + header.getPlacement().getHome()
                    + part.mutations().getSizeBytes();
        }
    }

    private boolean beginImport(Digest digest, CopyRequest request, CustomerChunk chunk) {
        importStartMillis = clock.getRecentMillis();
        DeltaBase base = RequestedCustomers.findBase(request, answeredCount);
        if (!chunk.getDelta()) {
            counters.count(Counter.EXTENT_COPIES_RECEIVED, chunk.getExtentBytes() > 0 ? 1 : 0);
            counters.count(Counter.DELTAS_UNAVAILABLE, base != null && chunk.getExtentBytes() == 0 ? 1 : 0);
            return partition.getApplier().beginImport(digest, chunk.getGeneration());
        }
        counters.count(Counter.DELTAS_RECEIVED);
        return base != null
                && base.getGeneration() == chunk.getGeneration()
                && partition.getApplier().beginDeltaImport(digest, base);
    }

    /** On a full disk, only a tombstone or a repair may begin. A customer whose tombstone was requested can have returned since. */
    private boolean tryAdmitImport(Digest digest, CustomerChunk firstChunk, RecordStore.SortedMutations mutations) {
        // The records from before the purge keep their space until the copy is complete, so it could neither end nor
        // free any.
        if (firstChunk.getPurgedSpaceBytes() > 0
                && store.estimateCustomerBytes(digest) > 0
                && !store.isCustomerDamaged(digest)
                && !tryReserveSpace(firstChunk.getPurgedSpaceBytes())) {
            spaceRetryMillis.put(digest, clock.getNowMillis() + SPACE_RETRY_MILLIS);
            return false;
        }
        return (firstChunk.hasHeader() && mutations.getSizeBytes() == 0)
                || health.hasCapacity()
                || store.isCustomerDamaged(digest);
    }

    private boolean tryReserveSpace(long byteCount) {
        boolean isReserved = byteCount <= health.getRewriteSpaceBytes() && health.tryReserveRewriteSpace(byteCount);
        reservedBytes += isReserved ? byteCount : 0;
        return isReserved;
    }

    private void releaseSpace() {
        if (reservedBytes > 0) {
            health.releaseRewriteSpace(reservedBytes);
            reservedBytes = 0;
        }
    }

    /** Returns false if a tombstone covers the rest of the customer. */
    private boolean importPart(InFlightRequest sent, CustomerChunk chunk, RecordStore.SortedMutations mutations) {
        Digest digest = RequestedCustomers.getDigest(sent.request(), answeredCount);
        repair.recordAnswer(
                partition, sent.peer(), digest, RequestedCustomers.getSequence(sent.request(), answeredCount), chunk);
        boolean accepted = !chunk.getUnavailable()
                && (digest.equals(importing)
                        || (tryAdmitImport(digest, chunk, mutations) && beginImport(digest, sent.request(), chunk)))
                && partition.getApplier().addToImport(digest, mutations);
        importing = accepted && !chunk.hasHeader() ? digest : null;
        if (importing == null) {
            releaseSpace();
            answeredCount++;
            queue.removeCustomer(digest);
        }
        if (!accepted) {
            partition.getApplier().discardImport(digest);
        } else if (chunk.hasHeader()) {
            partition.getApplier().installImport(digest, chunk.getHeader());
            queue.recordCopy(answeredCount - 1, chunk.getHeader().getSequence());
        }
        return accepted || chunk.getUnavailable() || chunk.hasHeader();
    }

    private StreamAcknowledgement.Builder createAcknowledgement(InFlightRequest sent) {
        return StreamAcknowledgement.newBuilder()
                .setStream(requestId)
                .setNextIndex(sent.stream().getTakenCount());
    }

    private void sendAcknowledgement(RemoteReplica peer, StreamAcknowledgement.Builder acknowledgement) {
        peer.sendBulk(PeerMessage.newBuilder()
                .setCopyAcknowledgement(
                        CopyAcknowledgement.newBuilder().setSlot(slot).setPosition(acknowledgement)));
    }
}
