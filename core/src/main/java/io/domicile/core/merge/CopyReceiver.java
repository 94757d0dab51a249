package io.domicile.core.merge;

import io.domicile.core.partition.Customers;
import io.domicile.core.partition.Partition;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CopyReply;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.protocol.wire.CustomerChunk;
import io.domicile.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One slot of a {@link CopyWindow}: copies customers from peers, with one request in flight. A customer is
 * asked for once; whoever still needs it afterwards asks again.
 */
final class CopyReceiver {
    private static final long TIMEOUT_MILLIS = 1_000;

    /** A continuation is repeated, since one lost frame would otherwise restart the copy of a large customer. */
    private static final long RESEND_MILLIS = 300;

    private static final int MAX_QUEUED_CUSTOMERS = 10_000;
    private static final int MAX_REQUESTED_CUSTOMERS = 256;

    private record PendingCopy(RemoteReplica peer, long minSequence) {}

    private record InFlightRequest(RemoteReplica peer, long session, List<Digest> digests, CopyRequest request) {}

    private final LocalClock clock;
    private final Counters counters;
    private final Partition partition;
    private final Customers customers;
    private final Repair repair;
    private final LinkedHashMap<Digest, PendingCopy> pendingCopies = new LinkedHashMap<>();
    private final ReplyTimer replyTimer = new ReplyTimer();
    private final ReplyTimer resendTimer = new ReplyTimer();
    private final int slot;
    private long requestId;
    private @Nullable InFlightRequest inFlight;

    /** The customers of the request in flight that earlier parts of the reply have covered. */
    private int answeredCount;

    /** The customer that the last reply left incomplete. */
    private @Nullable Digest importing;

    CopyReceiver(
            LocalClock clock, Counters counters, Partition partition, Customers customers, Repair repair, int slot) {
        this.clock = clock;
        this.counters = counters;
        this.repair = repair;
        this.slot = slot;
        this.partition = partition;
        this.customers = customers;
    }

    boolean isQueued(Digest digest) {
        return pendingCopies.containsKey(digest);
    }

    boolean hasRequestInFlight() {
        return inFlight != null;
    }

    boolean isImporting() {
        return importing != null;
    }

    void request(Digest digest, long minSequence, RemoteReplica peer) {
        if (pendingCopies.size() < MAX_QUEUED_CUSTOMERS) {
            pendingCopies.putIfAbsent(digest, new PendingCopy(peer, minSequence));
        }
    }

    void receiveReply(RemoteReplica from, CopyReply reply) {
        InFlightRequest answered = inFlight;
        if (answered == null || reply.getRequestId() != requestId || !isAnswerTo(answered, from, reply)) {
            return;
        }
        inFlight = reply.getHasMore() ? answered : null;
        counters.count(Counter.COPY_REPLIES_DIVIDED, reply.getHasMore() ? 1 : 0);
        counters.count(Counter.COPY_BYTES_RECEIVED, reply.getSerializedSize());
        replyTimer.start(clock.getNowMillis(), TIMEOUT_MILLIS);
        for (CustomerChunk chunk : reply.getChunksList()) {
            repair.recordAnswer(partition, from, answered.request().getCustomers(answeredCount), chunk);
            receiveChunk(answered.digests().get(answeredCount++), chunk);
        }
    }

    void tick() {
        if (inFlight == null) {
            return;
        }
        long nowMillis = clock.getNowMillis();
        long backlogMillis = inFlight.peer().peer().getBacklogMillis();
        if (replyTimer.isExpired(nowMillis, backlogMillis)
                || inFlight.session() != inFlight.peer().getSession()) {
            inFlight.digests().forEach(pendingCopies::remove);
            inFlight = null;
            discardImport();
        } else if (importing != null && resendTimer.isExpired(nowMillis, backlogMillis)) {
            sendRequest(inFlight);
        }
    }

    void flush() {
        if (inFlight != null || pendingCopies.isEmpty()) {
            return;
        }
        CopyRequest.Builder request = CopyRequest.newBuilder().setSlot(slot);
        List<Digest> digests = new ArrayList<>();
        RemoteReplica peer = null;
        Iterator<Map.Entry<Digest, PendingCopy>> iterator =
                pendingCopies.entrySet().iterator();
        while (iterator.hasNext() && digests.size() < MAX_REQUESTED_CUSTOMERS) {
            Map.Entry<Digest, PendingCopy> entry = iterator.next();
            Digest digest = entry.getKey();
            PendingCopy pending = entry.getValue();
            long sequence = customers.getUselessSequence(digest);
            if ((sequence >= pending.minSequence() && !customers.isDamaged(digest))
                    || !pending.peer().isReachable()) {
                iterator.remove();
            } else if (peer == null || peer.equals(pending.peer())) {
                peer = pending.peer();
                digests.add(digest);
                request.addCustomers(Positions.create(digest, sequence));
            }
        }
        if (!digests.isEmpty() && digests.getFirst().equals(importing)) {
            request.setContinuedRequestId(requestId);
        } else {
            discardImport();
        }
        if (peer != null) {
            request.setRequestId(++requestId)
                    .setCheckExhaustion(digests.stream().anyMatch(repair::isAdoptionPending));
            answeredCount = 0;
            inFlight = new InFlightRequest(peer, peer.getSession(), digests, request.build());
            replyTimer.start(clock.getNowMillis(), TIMEOUT_MILLIS);
            sendRequest(inFlight);
        }
    }

    private void sendRequest(InFlightRequest sent) {
        resendTimer.start(clock.getNowMillis(), RESEND_MILLIS);
        sent.peer().sendBulk(PeerMessage.newBuilder().setCopyRequest(sent.request()));
    }

    /** Parts count only in order, since the first may continue an import. */
    private boolean isAnswerTo(InFlightRequest sent, RemoteReplica from, CopyReply reply) {
        return from.equals(sent.peer())
                && from.getSession() == sent.session()
                && reply.getFirstIndex() == answeredCount
                && reply.getChunksCount() <= sent.digests().size() - answeredCount;
    }

    private void receiveChunk(Digest digest, CustomerChunk chunk) {
        PendingCopy pending = pendingCopies.remove(digest);
        boolean accepted = !chunk.getUnavailable()
                && (digest.equals(importing) || customers.beginImport(digest, chunk.getGeneration()))
                && customers.addToImport(digest, chunk.getMutationsList());
        importing = null;
        if (!accepted || pending == null) {
            customers.discardImport(digest);
        } else if (chunk.hasHeader()) {
            partition.installImport(digest, chunk.getHeader());
        } else {
            importing = digest;
            pendingCopies.putFirst(digest, pending);
        }
    }

    private void discardImport() {
        if (importing != null) {
            customers.discardImport(importing);
            importing = null;
        }
    }
}
