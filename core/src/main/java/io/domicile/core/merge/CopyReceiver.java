package io.domicile.core.merge;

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
import java.util.function.Function;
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

    private static final int MAX_QUEUED_CUSTOMERS = 10_000;
    private static final int MAX_REQUESTED_CUSTOMERS = 512;

    private record PendingCopy(RemoteReplica peer, long minSequence) {}

    private record InFlightRequest(RemoteReplica peer, long session, CopyRequest request, BatchDecoder stream) {}

    private final LocalClock clock;
    private final Counters counters;
    private final ShardHealth health;
    private final Partition partition;
    private final Customers customers;
    private final Repair repair;
    private final Function<Runnable, BatchDecoder> decoderFactory;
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

    /** {@code decoderFactory} takes the action that follows each result of the decoder. */
    CopyReceiver(
            LocalClock clock,
            Counters counters,
            ShardHealth health,
            LoopScheduler scheduler,
            Partition partition,
            Customers customers,
            Repair repair,
            Function<Runnable, BatchDecoder> decoderFactory,
            int slot) {
        this.clock = clock;
        this.counters = counters;
        this.health = health;
        this.partition = partition;
        this.customers = customers;
        this.repair = repair;
        this.decoderFactory = decoderFactory;
        this.slot = slot;

        task = scheduler.createTask(WorkClass.CATCH_UP, this::runStep);
    }

    boolean isQueued(Digest digest) {
        return pendingCopies.containsKey(digest);
    }

    void request(Digest digest, long minSequence, RemoteReplica peer) {
        if (pendingCopies.size() < MAX_QUEUED_CUSTOMERS) {
            pendingCopies.putIfAbsent(digest, new PendingCopy(peer, minSequence));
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
        Iterator<Map.Entry<Digest, PendingCopy>> iterator =
                pendingCopies.entrySet().iterator();
        while (iterator.hasNext() && request.getCustomersCount() < MAX_REQUESTED_CUSTOMERS) {
            Map.Entry<Digest, PendingCopy> entry = iterator.next();
            Digest digest = entry.getKey();
            PendingCopy pending = entry.getValue();
            long sequence = customers.getUselessSequence(digest);
            if ((sequence >= pending.minSequence() && !customers.isDamaged(digest))
                    || !pending.peer().isReachable()) {
                iterator.remove();
            } else if (peer == null || peer.equals(pending.peer())) {
                peer = pending.peer();
                request.addCustomers(createPosition(digest, sequence))
                        .setCheckExhaustion(request.getCheckExhaustion() || repair.isAdoptionPending(digest));
            }
        }
        if (peer != null) {
            request.setRequestId(++requestId);
            answeredCount = 0;
            inFlight =
                    new InFlightRequest(peer, peer.getSession(), request.build(), decoderFactory.apply(task::wakeTask));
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
        if (sent.stream().hasDecodedChunk() && !mustWaitForDisk()) {
            boolean isOpen = importBatch(sent, sent.stream().takeDecodedChunk());
            sendAcknowledgement(sent.peer(), createAcknowledgement(sent).setClosed(!isOpen));
            if (!isOpen) {
                closeStream();
                flush();
                return false;
            }
        }
        sent.stream().continueDecoding();
        return sent.stream().hasDecodedChunk() && !mustWaitForDisk();
    }

    private boolean mustWaitForDisk() {
        return workClass == WorkClass.CATCH_UP
                ? health.isCheckpointLagging()
                : importing != null && health.isBacklogged();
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

    private CustomerPosition createPosition(Digest digest, long sequence) {
        CustomerPosition position = Positions.create(digest, sequence);
        DeltaBase base = customers.findDeltaBase(digest);
        return base == null ? position : position.toBuilder().setBase(base).build();
    }

    private boolean beginImport(Digest digest, CustomerPosition position, CustomerChunk chunk) {
        importStartMillis = clock.getRecentMillis();
        if (!chunk.getDelta()) {
            counters.count(Counter.DELTAS_UNAVAILABLE, position.hasBase() ? 1 : 0);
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
