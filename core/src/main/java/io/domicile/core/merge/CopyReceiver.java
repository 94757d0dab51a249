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

    private record Need(RemoteReplica peer, long minSequence) {}

    private record Flight(RemoteReplica peer, long session, List<Digest> digests, CopyRequest request) {}

    private final LocalClock clock;
    private final Counters counters;
    private final Partition partition;
    private final Customers customers;
    private final Repair repair;
    private final LinkedHashMap<Digest, Need> needs = new LinkedHashMap<>();
    private final ReplyTimer flightTimer = new ReplyTimer();
    private final ReplyTimer resendTimer = new ReplyTimer();
    private final int slot;
    private long requestId;
    private @Nullable Flight flight;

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
        return needs.containsKey(digest);
    }

    boolean hasRequestInFlight() {
        return flight != null;
    }

    boolean isImporting() {
        return importing != null;
    }

    void request(Digest digest, long minSequence, RemoteReplica peer) {
        if (needs.size() < MAX_QUEUED_CUSTOMERS) {
            needs.putIfAbsent(digest, new Need(peer, minSequence));
        }
    }

    void receiveReply(RemoteReplica from, CopyReply reply) {
        Flight answered = flight;
        if (answered == null || reply.getRequestId() != requestId || !isAnswerTo(answered, from, reply)) {
            return;
        }
        flight = null;
        counters.count(Counter.COPY_BYTES_RECEIVED, reply.getSerializedSize());
        for (int index = 0; index < reply.getChunksCount(); index++) {
            repair.recordAnswer(partition, from, answered.request().getCustomers(index), reply.getChunks(index));
            receiveChunk(answered.digests().get(index), reply.getChunks(index));
        }
    }

    void tick() {
        if (flight == null) {
            return;
        }
        long nowMillis = clock.getNowMillis();
        long backlogMillis = flight.peer().peer().getBacklogMillis();
        if (flightTimer.isExpired(nowMillis, backlogMillis)
                || flight.session() != flight.peer().getSession()) {
            flight.digests().forEach(needs::remove);
            flight = null;
            discardImport();
        } else if (importing != null && resendTimer.isExpired(nowMillis, backlogMillis)) {
            sendRequest(flight);
        }
    }

    void flush() {
        if (flight != null || needs.isEmpty()) {
            return;
        }
        CopyRequest.Builder request = CopyRequest.newBuilder().setSlot(slot);
        List<Digest> digests = new ArrayList<>();
        RemoteReplica peer = null;
        Iterator<Map.Entry<Digest, Need>> iterator = needs.entrySet().iterator();
        while (iterator.hasNext() && digests.size() < MAX_REQUESTED_CUSTOMERS) {
            Map.Entry<Digest, Need> entry = iterator.next();
            Digest digest = entry.getKey();
            Need need = entry.getValue();
            long sequence = customers.getUselessSequence(digest);
            if ((sequence >= need.minSequence() && !customers.isDamaged(digest))
                    || !need.peer().isReachable()) {
                iterator.remove();
            } else if (peer == null || peer.equals(need.peer())) {
                peer = need.peer();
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
            flight = new Flight(peer, peer.getSession(), digests, request.build());
            flightTimer.start(clock.getNowMillis(), TIMEOUT_MILLIS);
            sendRequest(flight);
        }
    }

    private void sendRequest(Flight sent) {
        resendTimer.start(clock.getNowMillis(), RESEND_MILLIS);
        sent.peer().sendBulk(PeerMessage.newBuilder().setCopyRequest(sent.request()));
    }

    private static boolean isAnswerTo(Flight flight, RemoteReplica from, CopyReply reply) {
        return from.equals(flight.peer())
                && from.getSession() == flight.session()
                && reply.getChunksCount() <= flight.digests().size();
    }

    private void receiveChunk(Digest digest, CustomerChunk chunk) {
        Need need = needs.remove(digest);
        boolean accepted = !chunk.getUnavailable()
                && (digest.equals(importing) || customers.beginImport(digest, chunk.getGeneration()))
                && customers.addToImport(digest, chunk.getMutationsList());
        importing = null;
        if (!accepted || need == null) {
            customers.discardImport(digest);
        } else if (chunk.hasHeader()) {
            partition.installImport(digest, chunk.getHeader());
        } else {
            importing = digest;
            needs.putFirst(digest, need);
        }
    }

    private void discardImport() {
        if (importing != null) {
            customers.discardImport(importing);
            importing = null;
        }
    }
}
