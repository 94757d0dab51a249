package io.domicile.core.merge;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.Partition;
import io.domicile.core.peer.RemoteReplica;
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
import io.domicile.protocol.wire.CustomerPosition;
import io.domicile.protocol.wire.DeltaBase;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.StreamAcknowledgement;
import io.domicile.protocol.wire.StreamChunk;
import io.domicile.storage.RecordStore;
import java.util.Iterator;
import java.util.LinkedHashMap;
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

    private static final int CHUNK_BYTES_PER_REQUESTED_CUSTOMER = 64;
    private static final int MIN_REQUEST_SIZE = 256;

    /** A merge fills about two. */
    private static final int MAX_QUEUED_REQUESTS = 3;

    /** A request reads this many positions again. An older position is as safe, but can get records that are no longer needed. */
    private static final int CURRENT_POSITION_COUNT = 32;

    private record PendingCopy(RemoteReplica peer, long minSequence, CustomerPosition position) {}

    private record InFlightRequest(RemoteReplica peer, long session, CopyRequest request, BatchDecoder stream) {}

    private final LocalClock clock;
    private final Counters counters;
    private final ShardHealth health;
    private final Partition partition;
    private final Customers customers;
    private final Repair repair;
    private final BiFunction<CopyRequest, Runnable, BatchDecoder> decoderFactory;
    private final int requestSize;
    private final int slot;
    private final LoopScheduler.Task task;
    private final LinkedHashMap<Digest, PendingCopy> pendingCopies = new LinkedHashMap<>();
    private final ReplyTimer replyTimer = new ReplyTimer();
    private WorkClass workClass = WorkClass.CATCH_UP;
    private long requestId;
    private boolean isErasureDue;
    private @Nullable InFlightRequest inFlight;

    /** The customers of the request in flight that its stream has completed. */
    private int answeredCount;

    /** The customer that the last batch left incomplete. */
    private @Nullable Digest importing;

    private long importStartMillis;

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
        customers = context.customers();
        requestSize = computeRequestSize(context.settings());
        task = context.scheduler().createTask(WorkClass.CATCH_UP, this::runStep);
        this.partition = partition;
        this.repair = repair;
        this.decoderFactory = decoderFactory;
        this.slot = slot;
    }

    /** Returns the most customers that a request has. By default, the stream of that many small ones outlasts a round trip. */
    static int computeRequestSize(ShardSettings settings) {
        return Math.max(MIN_REQUEST_SIZE, settings.chunkBytes() / CHUNK_BYTES_PER_REQUESTED_CUSTOMER);
    }

    boolean isQueued(Digest digest) {
        return pendingCopies.containsKey(digest);
    }

    void request(Digest digest, long minSequence, RemoteReplica peer) {
        if (pendingCopies.size() < MAX_QUEUED_REQUESTS * requestSize) {
            pendingCopies.computeIfAbsent(digest, _ -> new PendingCopy(peer, minSequence, createPosition(digest)));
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
            closeStream();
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
        InFlightRequest sent = inFlight;
        if (sent == null) {
            return;
        }
        if (replyTimer.isExpired(clock.getNowMillis(), sent.peer().peer().getBacklogMillis())
                || sent.session() != sent.peer().getSession()) {
            sent.request().getCustomersList().stream()
                    .skip(answeredCount)
                    .forEach(position -> pendingCopies.remove(Positions.getDigest(position)));
            closeStream();
        } else if (isErasureDue) {
            closeStream();
        } else if (sent.stream().hasDecodedChunk()) {
            task.wakeTask();
        }
    }

    void flush() {
        if (inFlight != null || pendingCopies.isEmpty()) {
            return;
        }
        CopyRequest.Builder request = CopyRequest.newBuilder().setSlot(slot);
        RemoteReplica peer = null;
        int visitCount = 0;
        Iterator<Map.Entry<Digest, PendingCopy>> iterator =
                pendingCopies.entrySet().iterator();
        while (iterator.hasNext() && request.getCustomersCount() < requestSize) {
            Map.Entry<Digest, PendingCopy> entry = iterator.next();
            Digest digest = entry.getKey();
            PendingCopy pending = entry.getValue();
            CustomerPosition position =
                    visitCount++ < CURRENT_POSITION_COUNT ? createPosition(digest) : pending.position();
            if ((position.getSequence() >= pending.minSequence() && !customers.isDamaged(digest))
                    || !pending.peer().isReachable()) {
                iterator.remove();
            } else if (peer == null || peer.equals(pending.peer())) {
                peer = pending.peer();
                request.addCustomers(position)
                        .setCheckExhaustion(request.getCheckExhaustion() || repair.isAdoptionPending(digest));
            }
        }
        if (peer != null) {
            CopyRequest built = request.setRequestId(++requestId).build();
            answeredCount = 0;
            inFlight = new InFlightRequest(peer, peer.getSession(), built, decoderFactory.apply(built, task::wakeTask));
            replyTimer.start(clock.getNowMillis(), REQUEST_TIMEOUT_MILLIS);
            peer.sendBulk(PeerMessage.newBuilder().setCopyRequest(inFlight.request()));
        }
    }

    /** Makes the next tick end the stream if its queued chunks may hold contents of the customer, which a new generation has erased. */
    void eraseCustomer(Digest digest) {
        InFlightRequest sent = inFlight;
        if (sent != null
                && isQueued(digest)
                && sent.request().getCustomersList().stream()
                        .skip(answeredCount)
                        .anyMatch(position -> Positions.getDigest(position).equals(digest))) {
            isErasureDue = true;
        }
    }

    void closeStream() {
        isErasureDue = false;
        inFlight = null;
        task.cancelTask();
        if (importing != null) {
            partition.getApplier().discardImport(importing);
            importing = null;
        }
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
                closeStream();
                flush();
                return false;
            }
        }
        sent.stream().continueDecoding();
        return sent.stream().hasDecodedChunk() && !mustWaitForDisk(sent);
    }

    private boolean mustWaitForDisk(InFlightRequest sent) {
        return workClass == WorkClass.CATCH_UP
                ? health.isCheckpointLagging()
                : (importing != null || CopyPriority.isMergeRequest(sent.request())) && health.isBacklogged();
    }

    /** Returns whether the stream continues. */
    private boolean importBatch(InFlightRequest sent, BatchDecoder.DecodedChunk decoded) {
        if (decoded.mutations() == null) {
            return false;
        }
        Iterator<RecordStore.SortedMutations> mutations = decoded.mutations().iterator();
        for (CustomerChunk chunk : decoded.customers()) {
            if (answeredCount == sent.request().getCustomersCount()) {
                return false;
            }
            CustomerPosition position = sent.request().getCustomers(answeredCount);
            repair.recordAnswer(partition, sent.peer(), position, chunk);
            importChunk(position, chunk, mutations.next());
            if (chunk.getUnavailable() || chunk.hasHeader()) {
                answeredCount++;
            } else if (importing == null) {
                // A tombstone covers the rest of this customer.
                return false;
            }
        }
        return answeredCount < sent.request().getCustomersCount();
    }

    private CustomerPosition createPosition(Digest digest) {
        CustomerPosition position = Positions.create(digest, customers.getUselessSequence(digest));
        DeltaBase base = position.getSequence() == 0 ? null : customers.findDeltaBase(digest);
        return base == null ? position : position.toBuilder().setBase(base).build();
    }

    private boolean beginImport(Digest digest, CustomerPosition position, CustomerChunk chunk) {
        importStartMillis = clock.getRecentMillis();
        if (!chunk.getDelta()) {
            counters.count(Counter.EXTENT_COPIES_RECEIVED, chunk.getExtentBytes() > 0 ? 1 : 0);
            counters.count(Counter.DELTAS_UNAVAILABLE, position.hasBase() && chunk.getExtentBytes() == 0 ? 1 : 0);
            return partition.getApplier().beginImport(digest, chunk.getGeneration());
        }
        counters.count(Counter.DELTAS_RECEIVED);
        return position.hasBase()
                && position.getBase().getGeneration() == chunk.getGeneration()
                && partition.getApplier().beginDeltaImport(digest, position.getBase());
    }

    private void importChunk(CustomerPosition position, CustomerChunk chunk, RecordStore.SortedMutations mutations) {
        Digest digest = Positions.getDigest(position);
        boolean accepted = !chunk.getUnavailable()
                && (digest.equals(importing) || beginImport(digest, position, chunk))
                && partition.getApplier().addToImport(digest, mutations);
        importing = accepted && !chunk.hasHeader() ? digest : null;
        if (importing == null) {
            pendingCopies.remove(digest);
        }
        if (!accepted) {
            partition.getApplier().discardImport(digest);
        } else if (chunk.hasHeader()) {
            partition.getApplier().installImport(digest, chunk.getHeader());
        }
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
