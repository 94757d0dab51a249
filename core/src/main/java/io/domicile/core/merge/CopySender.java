package io.domicile.core.merge;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.Damage;
import io.domicile.core.partition.Export;
import io.domicile.core.partition.Partition;
import io.domicile.core.partition.RecordLoad;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CopyReply;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.protocol.wire.CustomerChunk;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.CustomerPosition;
import io.domicile.protocol.wire.ListReply;
import io.domicile.protocol.wire.ListRequest;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers one peer's list and copy requests for one partition and slot, if the peer's disk is a holder. */
final class CopySender {
    private static final int LISTED_CUSTOMER_BYTES = 128;
    private static final long EXPORT_TIMEOUT_MILLIS = 3_000;

    /** Changed keys are sent in larger chunks than the scan, so that the copy overtakes a busy writer. */
    private static final int DELTA_CHUNKS = 8;

    /** A request for fewer customers is small: it fills gaps, or ends a merge. */
    private static final int MIN_MERGE_CUSTOMER_COUNT = 64;

    /** Under load, a small request gets this fraction of the budget. */
    private static final int SMALL_REQUEST_DIVISOR = 4;

    /** The first chunks of its customers have at most this size, so that each takes little time. */
    private static final int SHORT_CHUNK_BYTES = 32 << 10;

    private static final int SHORT_CHUNK_COUNT = 64;

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final Partition partition;
    private final Customers customers;
    private final RemoteReplica peer;
    private final RecordLoad recordLoad = new RecordLoad();
    private final ReplyTimer exportTimer = new ReplyTimer();

    /** The request whose customers are being loaded from disk. */
    private @Nullable CopyRequest deferredRequest;

    private long session;
    private long lastRequestId;

    /** The request whose reply is being sent in parts. */
    private @Nullable CopyRequest activeRequest;

    private int nextCustomerIndex;
    private int continuationCount;
    private long remainingReplyBytes;

    /** The customer that the last reply left incomplete. */
    private @Nullable Export openExport;

    /** The last reply, if it holds only a chunk of {@link #openExport}. It answers a repeated request. */
    private @Nullable CopyReply lastContinuation;

    CopySender(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            Partition partition,
            Customers customers,
            RemoteReplica peer) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.partition = partition;
        this.customers = customers;
        this.peer = peer;
    }

    void receiveListRequest(ListRequest request) {
        if (!partition.isHolder(peer)) {
            return;
        }
        ListReply.Builder reply = ListReply.newBuilder().setRequestId(request.getRequestId());
        for (RaftGroup group : partition.getGroups()) {
            reply.addApplied(group.describeApplied());
            reply.addTerms(group.getTerm());
        }
        int limit = Math.max(2, settings.chunkBytes() / LISTED_CUSTOMER_BYTES);
        List<RecordStore.IndexEntry> page = customers
                .getStore()
                .listCustomers(
                        new Digest(request.getFirstDigestHigh(), request.getFirstDigestLow()),
                        localShard.getTopology().getLastDigest(partition.getIndex()),
                        limit);
        page.forEach(entry -> reply.addCustomers(Positions.create(entry.digest(), entry.sequence())));
        peer.sendBulk(PeerMessage.newBuilder().setListReply(reply.setHasMore(page.size() == limit)));
    }

    void receiveCopyRequest(CopyRequest request) {
        if (session != peer.getSession()) {
            session = peer.getSession();
            lastRequestId = 0;
            closeExport();
            deferredRequest = null;
            activeRequest = null;
        }
        if (!partition.isHolder(peer)) {
            // An empty replica knows no holder, and cannot become one while the requester blocks every commit.
            if (request.getCheckExhaustion()) {
                reportExhaustion(request);
            }
            return;
        }
        if (request.getRequestId() <= lastRequestId) {
            if (request.getRequestId() == lastRequestId && lastContinuation != null && isExportOpen()) {
                peer.sendBulk(PeerMessage.newBuilder().setCopyReply(lastContinuation));
            }
            return;
        }
        if (!recordLoad.isReady(customers.getStore(), clock, () -> tryReads(request), () -> {})) {
            deferredRequest = request;
            return;
        }
        deferredRequest = null;

        if (request.getContinuedRequestId() != lastRequestId) {
            closeExport();
        }
        lastRequestId = request.getRequestId();
        exportTimer.start(clock.getNowMillis(), EXPORT_TIMEOUT_MILLIS);
        lastContinuation = null;
        activeRequest = request;
        nextCustomerIndex = 0;
        continuationCount = request.getContinuedRequestId() == 0 ? 0 : continuationCount + 1;
        remainingReplyBytes = settings.chunkBytes();
    }

    boolean isReplying() {
        return activeRequest != null;
    }

    /** Sends the part of the reply that {@code budget} allows, or all of it if the shard is not busy or a quorum needs the peer. */
    void continueReply(CycleBudget budget, boolean isBusy) {
        CopyRequest request = activeRequest;
        if (request == null || session != peer.getSession() || !partition.isHolder(peer)) {
            activeRequest = null;
            return;
        }
        boolean isPaced = isBusy
                && partition.getReplicas().getListedOthers().stream()
                        .anyMatch(
                                other -> other.id() != peer.id() && other.peer().isHealthy());
        boolean isSmall = isPaced
                && request.getCustomersCount() < MIN_MERGE_CUSTOMER_COUNT
                && continuationCount < SHORT_CHUNK_COUNT;
        int divisor = isSmall ? SMALL_REQUEST_DIVISOR : 1;
        long partBytes = isPaced ? Math.ceilDiv(budget.getAvailableBytes(), divisor) : remainingReplyBytes;
        if (partBytes > 0) {
            CopyReply part = readPart(request, partBytes, isSmall ? SHORT_CHUNK_BYTES : settings.chunkBytes());
            budget.consumeBytes(isPaced ? (long) divisor * part.getSerializedSize() : 0);
            activeRequest = part.getHasMore() ? request : null;
            lastContinuation = openExport != null && nextCustomerIndex == 1 ? part : null;
            peer.sendBulk(PeerMessage.newBuilder().setCopyReply(part));
        }
    }

    void tick() {
        if (deferredRequest != null && session == peer.getSession()) {
            receiveCopyRequest(deferredRequest);
        }
        if (!isExportOpen()
                || exportTimer.isExpired(clock.getNowMillis(), peer.peer().getBacklogMillis())) {
            closeExport();
        }
    }

    private CopyReply readPart(CopyRequest request, long partBytes, long maxChunkBytes) {
        CopyReply.Builder part = CopyReply.newBuilder()
                .setRequestId(lastRequestId)
                .setSlot(request.getSlot())
                .setFirstIndex(nextCustomerIndex);
        long remainingBytesAfterPart = remainingReplyBytes - partBytes;
        Set<Digest> uncommitted = request.getCheckExhaustion() ? partition.listUncommittedCustomers() : Set.of();
        boolean hasMore = nextCustomerIndex < request.getCustomersCount();
        while (hasMore && remainingReplyBytes > remainingBytesAfterPart) {
            boolean continues = nextCustomerIndex == 0 && request.getContinuedRequestId() != 0;
            CustomerPosition position = request.getCustomers(nextCustomerIndex++);
            CustomerChunk chunk = readChunkOrDamage(position, continues, Math.min(maxChunkBytes, remainingReplyBytes));
            if (request.getCheckExhaustion() && isExhausted(position, uncommitted)) {
                chunk = chunk.toBuilder().setExhausted(true).build();
            }
            part.addChunks(chunk);
            remainingReplyBytes -= chunk.getSerializedSize();
            hasMore = openExport == null && remainingReplyBytes > 0 && nextCustomerIndex < request.getCustomersCount();
        }
        return part.setHasMore(hasMore).build();
    }

    /** A customer that is not in memory counts as empty, so a trial also loads the customers of later requests. */
    private void tryReads(CopyRequest request) {
        long remainingBytes = settings.chunkBytes();
        if (openExport != null && request.getContinuedRequestId() != 0) {
            openExport.tryChunk(remainingBytes);
            return;
        }
        for (int index = 0; index < request.getCustomersCount() && remainingBytes > 0; index++) {
            remainingBytes -= customers.tryScan(
                    Positions.getDigest(request.getCustomers(index)), ByteString.EMPTY, remainingBytes);
        }
    }

    private void reportExhaustion(CopyRequest request) {
        Set<Digest> uncommitted = partition.listUncommittedCustomers();
        CopyReply.Builder reply =
                CopyReply.newBuilder().setRequestId(request.getRequestId()).setSlot(request.getSlot());
        for (CustomerPosition position : request.getCustomersList()) {
            reply.addChunksBuilder().setUnavailable(true).setExhausted(isExhausted(position, uncommitted));
        }
        peer.sendBulk(PeerMessage.newBuilder().setCopyReply(reply));
    }

    /** Returns whether this replica cannot get intact records past {@code position}, even with the requester's copy. */
    private boolean isExhausted(CustomerPosition position, Set<Digest> uncommitted) {
        Digest digest = Positions.getDigest(position);
        Damage damage = customers.findDamage(digest);
        if (damage != null) {
            return damage.getBaseSequence() > position.getSequence();
        }
        long sequence = customers.getHeader(digest).getSequence();
        return !uncommitted.contains(digest)
                && (sequence == position.getSequence()
                        || (sequence < position.getSequence() && !partition.isHeld(digest)));
    }

    private CustomerChunk readChunkOrDamage(CustomerPosition position, boolean continues, long remainingBytes) {
        Digest digest = Positions.getDigest(position);
        try {
            if (!customers.isDamaged(digest)) {
                return readChunk(position, continues, remainingBytes);
            }
        } catch (DamagedCustomerException _) {
            // The store has just marked the customer.
        }
        closeExport();
        return CustomerChunk.newBuilder()
                .setUnavailable(true)
                .setDamagedHeader(customers.getHeader(digest))
                .build();
    }

    private CustomerChunk readChunk(CustomerPosition position, boolean continues, long remainingBytes) {
        Digest digest = Positions.getDigest(position);
        CustomerHeader header = customers.getHeader(digest);
        if (!continues && header.getSequence() > position.getSequence()) {
            openExport = customers.openExport(digest);
        }
        Export export = openExport;
        if (export == null || !export.isOpen()) {
            closeExport();
            return CustomerChunk.newBuilder().setUnavailable(true).build();
        }
        counters.count(Counter.COPIES_CONTINUED, continues ? 1 : 0);
        CustomerChunk.Builder chunk = CustomerChunk.newBuilder()
                .setGeneration(header.getGeneration())
                .addAllMutations(export.readChunk(remainingBytes * (export.isScanned() ? DELTA_CHUNKS : 1)));
        if (export.isComplete()) {
            chunk.setHeader(header);
            closeExport();
        }
        return chunk.build();
    }

    private boolean isExportOpen() {
        return openExport != null && openExport.isOpen();
    }

    private void closeExport() {
        lastContinuation = null;
        if (openExport != null) {
            openExport.close();
            openExport = null;
        }
    }
}
