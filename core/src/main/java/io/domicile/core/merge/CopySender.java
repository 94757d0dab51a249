package io.domicile.core.merge;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Moves;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Floors;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Damage;
import io.domicile.core.state.Export;
import io.domicile.core.state.RewriteEstimate;
import io.domicile.core.stream.ReadAhead;
import io.domicile.core.stream.StreamSender;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.CopyReply;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.protocol.wire.CustomerChunk;
import io.domicile.protocol.wire.CustomerChunks;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.DeltaBase;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.StreamAcknowledgement;
import io.domicile.protocol.wire.StreamChunk;
import io.domicile.storage.DamagedCustomerException;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers the copy requests of one peer, partition and slot, each with a stream, if the peer's disk is a holder. */
final class CopySender {
    private static final long PROGRESS_TIMEOUT_MILLIS = CopyReceiver.MAX_STREAM_TIMEOUT_MILLIS;

    /** A paused stream sends one chunk in this time, so that it ends under any load. */
    private static final long MAX_PAUSE_MILLIS = PROGRESS_TIMEOUT_MILLIS / 2;

    private static final long PAUSE_NOTICE_MILLIS = 300;

    /** The largest window, in multiples of {@link ShardSettings#chunkBytes}. */
    private static final int WINDOW_CHUNKS = 8;

    /** Bounds a step whose customers have few records or none. */
    private static final int MAX_BATCH_SCANS = 24;

    private record RetainedBatch(int firstCustomerIndex, long endChunkIndex) {}

    private final LocalClock clock;
    private final Counters counters;
    private final Partition partition;
    private final Customers customers;
    private final RemoteReplica peer;
    private final ProtoWriter batch;
    private final long maxWindowBytes;
    private final StreamSender<CopyReply> stream;
    private final LoopScheduler.Task task;
    private final ReadAhead readAhead;
    private final ExtentReads extentReads;
    private final ArrayDeque<RetainedBatch> retainedBatches = new ArrayDeque<>();
    private long session;
    private long lastChunkMillis;
    private long lastReplyMillis;

    /** Null unless a stream is open. */
    private @Nullable CopyRequest activeRequest;

    private int nextCustomerIndex;
    private long lastScanChunkIndex;

    /** The customer that the last batch left incomplete. */
    private @Nullable Export openExport;

    /** {@code batch} is an empty buffer, which the sender uses only within a step. */
    CopySender(MergeContext context, Partition partition, RemoteReplica peer, ProtoWriter batch) {
        ShardSettings settings = context.settings();
        clock = context.clock();
        counters = context.counters();
        customers = context.customers();
        this.partition = partition;
        this.peer = peer;
        this.batch = batch;
        maxWindowBytes = (long) WINDOW_CHUNKS * settings.chunkBytes();
        stream = new StreamSender<>(clock, settings.chunkBytes(), maxWindowBytes);
        task = context.scheduler().createTask(WorkClass.CATCH_UP, this::runStep);
        readAhead = new ReadAhead(customers.getStore(), clock, settings.chunkBytes(), task::wakeTask);
        extentReads = new ExtentReads(customers.getStore(), settings.chunkBytes(), task::wakeTask);
    }

    void receiveRequest(CopyRequest request) {
        if (!partition.isHolder(peer)) {
            // An empty replica knows no holder, and cannot become one while the requester blocks every commit.
            if (request.getCheckExhaustion()) {
                reportExhaustion(request);
            }
        } else if (session != peer.getSession() || request.getRequestId() > stream.getStreamId()) {
            closeStream();
            session = peer.getSession();
            activeRequest = request;
            nextCustomerIndex = 0;
            stream.openStream(request.getRequestId());
            readAhead.resetPosition();
            wakeTask(request);
        }
    }

    void receiveAcknowledgement(StreamAcknowledgement acknowledgement) {
        CopyRequest request = activeRequest;
        if (request == null || session != peer.getSession() || acknowledgement.getStream() != request.getRequestId()) {
            return;
        }
        boolean hasProgress = stream.acknowledgeChunks(acknowledgement);
        while (!retainedBatches.isEmpty() && retainedBatches.peek().endChunkIndex() <= stream.getAcknowledgedCount()) {
            retainedBatches.remove();
        }
        if (acknowledgement.getClosed()) {
            closeStream();
        } else if (hasProgress) {
            wakeTask(request);
        }
    }

    /** Aborts the stream if its chunks may hold contents of the customer, which a new generation has erased. */
    void eraseCustomer(Digest digest) {
        CopyRequest request = activeRequest;
        int firstIndex = retainedBatches.isEmpty()
                ? nextCustomerIndex
                : retainedBatches.element().firstCustomerIndex();
        if (request != null
                && RequestedCustomers.containsCustomer(request, firstIndex, extentReads.getEndIndex(), digest)) {
            counters.count(Counter.COPY_STREAMS_ABORTED);
            closeStream();
            sendReply(createUnnumberedReply(request).setAborted(true).build());
        }
    }

    void tick() {
        CopyRequest request = activeRequest;
        if (request == null) {
            return;
        }
        stream.checkTimeout(peer.peer().getBacklogMillis());
        if (clock.getNowMillis() - stream.getProgressMillis() > PROGRESS_TIMEOUT_MILLIS) {
            closeStream();
        } else if (isPaused()) {
            if (clock.getNowMillis() - lastReplyMillis >= PAUSE_NOTICE_MILLIS) {
                sendReply(createUnnumberedReply(request).setPaused(true).build());
            }
        } else if (hasWork(request)) {
            wakeTask(request);
        }
    }

    void closeStream() {
        activeRequest = null;
        stream.discardChunks();
        retainedBatches.clear();
        extentReads.closeReads();
        task.cancelTask();
        closeExport();
    }

    private void wakeTask(CopyRequest request) {
        task.setWorkClass(CopyPriority.selectWorkClass(partition, peer, request, stream.getNextIndex()));
        task.wakeTask();
    }

    private boolean runStep() {
        CopyRequest request = activeRequest;
        if (request == null || session != peer.getSession() || !partition.isHolder(peer)) {
            closeStream();
            return false;
        }
        if (isPaused()) {
            return false;
        }
        if (extentReads.mayStartRead(request)) {
            extentReads.startRead(request);
        }
        if (!stream.hasDueChunk() && mayReadBatch()) {
            if (!readAhead.isBatchLoaded(byteCount -> tryReads(request, byteCount))) {
                return false;
            }
            readBatch(request);
        }
        lastChunkMillis = stream.hasDueChunk() ? clock.getRecentMillis() : lastChunkMillis;
        counters.count(Counter.COPY_CHUNKS_REPEATED, stream.sendDueChunk((reply, _) -> sendReply(reply)) ? 1 : 0);
        return hasWork(request);
    }

    /** Changed keys do not pause, or a copy could never overtake the writer whose appends fill the link. */
    private boolean isPaused() {
        return !isSendingChangedKeys()
                && !(activeRequest != null && activeRequest.getAwaited() && stream.getNextIndex() == 0)
                && clock.getRecentMillis() - lastChunkMillis < MAX_PAUSE_MILLIS
                && partition.getGroups().stream()
                        .allMatch(group -> partition.getReplicas().mustPauseCatchUp(peer, group.getMembership()));
    }

    private boolean isSendingChangedKeys() {
        return openExport != null && openExport.isScanned();
    }

    private boolean hasWork(CopyRequest request) {
        return stream.hasDueChunk() || mayReadBatch() || extentReads.mayStartRead(request);
    }

    /** Changed keys are read ahead of the window, so that the copy overtakes a busy writer. */
    private boolean mayReadBatch() {
        if (isSendingChangedKeys()) {
            return stream.getUnacknowledgedBytes() < 2 * maxWindowBytes;
        }
        return extentReads.isReady(nextCustomerIndex) && stream.hasRoom();
    }

    private void readBatch(CopyRequest request) {
        int firstCustomerIndex = nextCustomerIndex;
        lastScanChunkIndex = isSendingChangedKeys() ? lastScanChunkIndex : stream.getNextIndex();
        CustomerChunks.Builder chunks = CustomerChunks.newBuilder();
        Set<Digest> uncommitted = request.getCheckExhaustion() ? partition.listUncommittedCustomers() : Set.of();
        int metadataBytes = 0;
        int scanCount = 0;
        do {
            extentReads.prefetchCustomers(request, nextCustomerIndex);
            CustomerChunk chunk = readChunkOrDamage(request)
                    .setExhausted(request.getCheckExhaustion() && isExhausted(request, nextCustomerIndex, uncommitted))
                    .build();
            chunks.addChunks(chunk);
            metadataBytes += chunk.getSerializedSize();
            scanCount += chunk.getExtentBytes() == 0 ? 1 : 0;
        } while (openExport == null
                && extentReads.isReady(++nextCustomerIndex)
                && batch.getLength() + metadataBytes < stream.getBatchBytes()
                && scanCount < MAX_BATCH_SCANS);
        if (!extentReads.isReady(nextCustomerIndex)) {
            extentReads.closeOldestRead();
            readAhead.resetPosition();
        }
        stream.addBatch(
                batch.getSlice(),
                data -> CopyReply.newBuilder()
                        .setSlot(request.getSlot())
                        .setData(data)
                        .setOutpaced(isSendingChangedKeys() && data.getIndex() > 2 * lastScanChunkIndex)
                        .setEncodedChunks(
                                data.getIncomplete()
                                        ? ByteString.EMPTY
                                        : chunks.build().toByteString())
                        .build());
        retainedBatches.add(new RetainedBatch(firstCustomerIndex, stream.getNextIndex()));
        batch.clear();
    }

    /** A customer that is not in memory counts as empty, so a trial also loads the customers of later batches. */
    private void tryReads(CopyRequest request, long byteCount) {
        long remainingBytes = openExport == null ? byteCount : byteCount - openExport.tryScan(byteCount);
        for (int index = nextCustomerIndex + (openExport == null ? 0 : 1);
                extentReads.isReady(index) && remainingBytes > 0;
                index++) {
            if (extentReads.mayHaveExtents(index)) {
                continue;
            }
            Export.Base base = findBase(request, index);
            remainingBytes -= customers.tryScan(
                    RequestedCustomers.getDigest(request, index),
                    ByteString.EMPTY,
                    base == null ? 0 : base.version() + 1,
                    remainingBytes);
        }
    }

    private void reportExhaustion(CopyRequest request) {
        Set<Digest> uncommitted = partition.listUncommittedCustomers();
        CustomerChunks.Builder chunks = CustomerChunks.newBuilder();
        for (int index = 0; index < RequestedCustomers.countCustomers(request); index++) {
            chunks.addChunksBuilder().setUnavailable(true).setExhausted(isExhausted(request, index, uncommitted));
        }
        sendReply(createUnnumberedReply(request)
                .setEncodedChunks(chunks.build().toByteString())
                .build());
    }

    /** Returns whether this replica cannot get intact records past the requester's, even with the requester's copy. */
    private boolean isExhausted(CopyRequest request, int index, Set<Digest> uncommitted) {
        Digest digest = RequestedCustomers.getDigest(request, index);
        long requesterSequence = RequestedCustomers.getSequence(request, index);
        Damage damage = customers.findDamage(digest);
        if (damage != null) {
            return damage.getBaseSequence() > requesterSequence;
        }
        long sequence = customers.getHeader(digest).getSequence();
        return !uncommitted.contains(digest)
                && !partition.getApplier().isRewriting(digest)
                && (sequence == requesterSequence || (sequence < requesterSequence && !partition.isHeld(digest)));
    }

    private CustomerChunk.Builder readChunkOrDamage(CopyRequest request) {
        Digest digest = RequestedCustomers.getDigest(request, nextCustomerIndex);
        int startOffset = batch.getLength();
        try {
            if (!customers.isDamaged(digest)) {
                return readChunk(digest, request).setMutationBytes(batch.getLength() - startOffset);
            }
        } catch (DamagedCustomerException _) {
            // The store has just marked the customer.
            batch.truncate(startOffset);
        }
        closeExport();
        return CustomerChunk.newBuilder().setUnavailable(true).setDamagedHeader(customers.getHeader(digest));
    }

    private CustomerChunk.Builder readChunk(Digest digest, CopyRequest request) {
        CustomerHeader header = customers.getHeader(digest);
        boolean isFirstChunk = openExport == null;
        counters.count(Counter.COPIES_CONTINUED, isFirstChunk ? 0 : 1);
        if (isFirstChunk && header.getSequence() > RequestedCustomers.getSequence(request, nextCustomerIndex)) {
            int extentBytes = extentReads.tryWriteRecords(nextCustomerIndex, batch);
            if (extentBytes > 0) {
                return CustomerChunk.newBuilder()
                        .setGeneration(header.getGeneration())
                        .setExtentBytes(extentBytes)
                        .setHeader(header);
            }
            openExport = Export.openExport(customers, digest, findBase(request, nextCustomerIndex));
        }
        Export export = openExport;
        if (export == null || !export.isOpen()) {
            closeExport();
            return CustomerChunk.newBuilder().setUnavailable(true);
        }
        readAhead.consumeBytes(export.readRecords(batch, stream.getBatchBytes() - batch.getLength()));
        CustomerChunk.Builder chunk =
                CustomerChunk.newBuilder().setGeneration(header.getGeneration()).setDelta(export.hasBase());
        if (export.isComplete()) {
            chunk.setHeader(header);
            closeExport();
        } else if (isFirstChunk && !export.hasBase() && Moves.getArrivalGeneration(header) != header.getGeneration()) {
            chunk.setPurgedSpaceBytes(
                    RewriteEstimate.computeSpaceBytes(customers.getStore().estimateCustomerBytes(digest)));
        }
        return chunk;
    }

    /** Returns null if the requester needs all records. */
    private Export.@Nullable Base findBase(CopyRequest request, int index) {
        Digest digest = RequestedCustomers.getDigest(request, index);
        DeltaBase base = RequestedCustomers.findBase(request, index);
        if (base == null) {
            return null;
        }
        // A recovery can commit discarded entries. A requester that has applied them has no earlier state of these
        // records.
        boolean mayHaveDiverged = partition.isRecovering()
                || partition.isReconciling()
                || Floors.spansRecovery(
                        base.getVersion(), customers.getHeader(digest).getVersion());
        return !mayHaveDiverged && customers.hasDelta(digest, base)
                ? new Export.Base(base.getSequence(), base.getVersion(), null)
                : null;
    }

    /** Starts a reply without contents, which is sent once and outside the window. */
    private static CopyReply.Builder createUnnumberedReply(CopyRequest request) {
        return CopyReply.newBuilder()
                .setSlot(request.getSlot())
                .setData(StreamChunk.newBuilder().setStream(request.getRequestId()));
    }

    private void sendReply(CopyReply reply) {
        lastReplyMillis = clock.getRecentMillis();
        peer.sendBulk(PeerMessage.newBuilder().setCopyReply(reply));
    }

    private void closeExport() {
        if (openExport != null) {
            openExport.close();
            openExport = null;
        }
    }
}
