package io.domicile.core.merge;

import io.domicile.core.partition.Customers;
import io.domicile.core.partition.Partition;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerPosition;
import io.domicile.protocol.wire.ListReply;
import io.domicile.protocol.wire.ListRequest;
import io.domicile.protocol.wire.PeerMessage;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Brings one partition up to a peer's applied indexes, by copying each customer for which the peer has the higher
 * sequence number. It never replaces a customer by an older state, because this replica may be ahead in another log.
 */
final class Merge {
    private static final long LIST_TIMEOUT_MILLIS = 500;

    /** A peer that lost its disk while the merge was queued is reachable, but never answers. */
    private static final int MAX_UNANSWERED_LIST_REQUESTS = 6;

    private final LocalClock clock;
    private final RandomGenerator random;
    private final ShardHealth health;
    private final Partition partition;
    private final Customers customers;
    private final CopyWindow window;
    private final RemoteReplica peer;
    private final long session;
    private final ReplyTimer listTimer = new ReplyTimer();

    /** The listed customers that this replica may still lack. */
    private final ArrayDeque<CustomerPosition> missing = new ArrayDeque<>();

    /** The start of the next page, or null after the last. */
    private @Nullable Digest nextDigest;

    private @Nullable ListReply firstPage;
    private int lastPageSize;
    private boolean hasNewPage;
    private long requestId;
    private int unansweredCount;

    Merge(
            LocalShard localShard,
            LocalClock clock,
            RandomGenerator random,
            ShardHealth health,
            Partition partition,
            Customers customers,
            CopyWindow window,
            RemoteReplica peer) {
        this.clock = clock;
        this.random = random;
        this.health = health;
        this.partition = partition;
        this.customers = customers;
        this.window = window;
        this.peer = peer;
        session = peer.getSession();
        nextDigest = localShard.getTopology().getFirstDigest(partition.getIndex());
    }

    Partition getPartition() {
        return partition;
    }

    /** Returns whether the peer is gone or silent, or may lack what it listed after a restart or a departure. */
    boolean isAbandoned() {
        return peer.getSession() != session
                || !peer.isReachable()
                || unansweredCount > MAX_UNANSWERED_LIST_REQUESTS
                || ReplicaSet.hasLeft(partition.getReplicas().getListed(), peer.id());
    }

    /** Returns whether the next customer that the merge needs matches {@code isStalled}. */
    boolean isBlockedBy(Predicate<Digest> isStalled) {
        return !missing.isEmpty() && isStalled.test(Positions.getDigest(missing.peek()));
    }

    boolean isCopied() {
        return nextDigest == null && missing.isEmpty();
    }

    void receivePage(ListReply page) {
        if (page.getRequestId() != requestId || nextDigest == null || isAbandoned()) {
            return;
        }
        requestId = 0;
        unansweredCount = 0;
        if (firstPage == null) {
            firstPage = page.toBuilder().clearCustomers().build();
        }
        missing.addAll(page.getCustomersList());
        lastPageSize = page.getCustomersCount();
        hasNewPage = true;
        nextDigest = page.getHasMore()
                ? Positions.getDigest(page.getCustomersList().getLast()).getSuccessor()
                : null;
    }

    void advance() {
        while (!missing.isEmpty() && !isMissing(missing.peek())) {
            missing.remove();
        }
        if (health.isBacklogged() || !health.hasCapacity()) {
            return;
        }
        if (!missing.isEmpty() && (hasNewPage || !window.isQueued(Positions.getDigest(missing.peek())))) {
            hasNewPage = false;
            missing.stream()
                    .filter(this::isMissing)
                    .forEach(position -> window.request(Positions.getDigest(position), position.getSequence(), peer));
        }
        // The next page is listed while this one is copied, so that the window does not drain between them.
        if (nextDigest != null && missing.size() <= lastPageSize / 2 && isListDue()) {
            listTimer.start(clock.getNowMillis(), LIST_TIMEOUT_MILLIS);
            unansweredCount++;
            requestId = random.nextLong(1, Long.MAX_VALUE);
            ListRequest.Builder request = ListRequest.newBuilder()
                    .setRequestId(requestId)
                    .setFirstDigestHigh(nextDigest.high())
                    .setFirstDigestLow(nextDigest.low());
            peer.sendBulk(PeerMessage.newBuilder().setListRequest(request));
        }
    }

    /** Adopts the indexes that the peer had applied before its first page. The copies must be durable. */
    void raiseBases() {
        if (firstPage != null) {
            for (RaftGroup group : partition.getGroups()) {
                // A leader of an older term than the peer's may lack the entries up to the base.
                group.observeTerm(firstPage.getTerms(group.getHome()));
                group.raiseBase(firstPage.getApplied(group.getHome()));
            }
        }
    }

    private boolean isListDue() {
        return requestId == 0
                || listTimer.isExpired(clock.getNowMillis(), peer.peer().getBacklogMillis());
    }

    private boolean isMissing(CustomerPosition position) {
        return customers.getHeader(Positions.getDigest(position)).getSequence() < position.getSequence();
    }
}
