package io.domicile.core.merge;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.Partition;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerPosition;
import io.domicile.protocol.wire.DetachedChange;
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

    /** A changed customer adds its whole bucket to a reply, and every bucket adds 8 bytes to a request. */
    private static final int CUSTOMERS_PER_BUCKET = 8;

    private static final int STEP_CUSTOMER_COUNT = 64;

    /** Once this fraction of a page had to be requested again, all copies come from the listing peer. */
    private static final int FAILED_COPY_DIVISOR = 16;

    private final LocalClock clock;
    private final RandomGenerator random;
    private final ShardHealth health;
    private final Partition partition;
    private final Customers customers;
    private final CopyWindow window;
    private final RemoteReplica peer;
    private final long session;
    private final Digest lastDigest;
    private final int pageSize;
    private final LoopScheduler.Task task;
    private final ReplyTimer listTimer = new ReplyTimer();

    /** The listed customers whose copies are yet to be requested. */
    private final ArrayDeque<CustomerPosition> unrequested = new ArrayDeque<>();

    /** The requested customers that this replica may still lack. */
    private final ArrayDeque<CustomerPosition> missing = new ArrayDeque<>();

    /** The start of the next page, or null after the last. */
    private @Nullable Digest nextDigest;

    private @Nullable ListReply firstPage;

    /** This replica's customers from {@link #nextDigest} on, while they are being read. */
    private @Nullable IndexPage localPage;

    private ListRequest.@Nullable Builder listRequest;
    private CustomerPosition lastDetached = Positions.create(Digest.MIN, 0);
    private long requestId;
    private int unansweredCount;

    /** The leading elements of {@link #unrequested} that were requested before. */
    private int repeatedCount;

    private int failedCopyCount;

    /** The merge needs customers that the peer itself still lacks. */
    private boolean awaitsPeerGaps;

    Merge(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            LoopScheduler scheduler,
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
        pageSize = IndexPage.computeRequestSize(settings);
        task = scheduler.createTask(WorkClass.CATCH_UP, this::runStep);
        lastDigest = localShard.getTopology().getLastDigest(partition.getIndex());
        nextDigest = localShard.getTopology().getFirstDigest(partition.getIndex());
    }

    Partition getPartition() {
        return partition;
    }

    /** Returns whether the peer is gone or silent, or may lack what it listed after a restart or a departure. */
    boolean isAbandoned() {
        return peer.getSession() != session
                || !peer.isReachable()
                || (awaitsPeerGaps && partition.isReconciling())
                || unansweredCount > MAX_UNANSWERED_LIST_REQUESTS
                || partition.getReplicas().hasLeft(peer.id());
    }

    /** Returns whether the next customer that the merge needs matches {@code isStalled}. */
    boolean isBlockedBy(Predicate<Digest> isStalled) {
        CustomerPosition next = missing.isEmpty() ? unrequested.peek() : missing.peek();
        return next != null && isStalled.test(Positions.getDigest(next));
    }

    boolean isCopied() {
        return nextDigest == null && unrequested.isEmpty() && missing.isEmpty();
    }

    /** Returns whether the peer had processed the inherited entries of all three logs before its first page. */
    boolean hasPeerProcessedLogs() {
        return firstPage != null && firstPage.getProcessedLogs();
    }

    void receivePage(ListReply page) {
        if (page.getRequestId() != requestId || listRequest == null || isAbandoned()) {
            return;
        }
        requestId = 0;
        unansweredCount = 0;
        if (firstPage == null) {
            firstPage = page.toBuilder().clearCustomers().clearDetachedChanges().build();
        }
        if (page.getDetachedChangesCount() > 0) {
            page.getDetachedChangesList().forEach(change -> receiveDetachedChange(change, page.getReconciling()));
            sendListRequest(listRequest);
            return;
        }
        // The indexes of the first page cover no change that the peer detaches later.
        lastDetached = Positions.create(Digest.MAX, Long.MAX_VALUE);
        unrequested.addAll(page.getCustomersList());
        Digest last = page.getHasMore()
                ? Positions.getDigest(page.getCustomersList().getLast())
                : new Digest(listRequest.getLastDigestHigh(), listRequest.getLastDigestLow());
        nextDigest = last.equals(lastDigest) ? null : last.getSuccessor();
        listRequest = null;
        task.wakeTask();
    }

    /** {@code isStalled} selects the customers that only damaged replicas have offered. */
    void tick(Predicate<Digest> isStalled) {
        if (tryCommitPrefixes() && isNeededForQuorum()) {
            skipCustomers(isStalled);
        }
        CustomerPosition next = missing.peek();
        if (next != null && unrequested.isEmpty() && isMissing(next) && !window.isQueued(Positions.getDigest(next))) {
            repeatedCount = missing.size();
            unrequested.addAll(missing);
            missing.clear();
        }
        if (listRequest != null
                && listTimer.isExpired(clock.getNowMillis(), peer.peer().getBacklogMillis())) {
            sendListRequest(listRequest);
        }
        task.setWorkClass(CopyPriority.selectMergeClass(partition, peer));
        task.wakeTask();
    }

    void cancelSteps() {
        task.cancelTask();
    }

    /** Adopts the applied indexes and the hybrid time that the peer had before its first page. The copies must be durable. */
    void raiseBases() {
        if (firstPage != null) {
            partition.getHybridClock().observeTime(firstPage.getHybridTime());
            partition.getHybridClock().persistTime();
            for (int home = 0; home < partition.getGroups().size(); home++) {
                partition
                        .getDetachedChanges()
                        .detachChanges(home, firstPage.getApplied(home).getIndex());
            }
            partition.getDetachedChanges().persistChanges();
            for (RaftGroup group : partition.getGroups()) {
                // A leader of an older term than the peer's may lack the entries up to the base.
                group.observeTerm(firstPage.getTerms(group.getHome()));
                group.raiseBase(firstPage.getApplied(group.getHome()));
            }
        }
    }

    /** Outside a recovery some replica can fill the gap, and a rebuilt one must not be trusted before it has the result. */
    private void receiveDetachedChange(DetachedChange detached, boolean isReconciling) {
        Change change = detached.getChange();
        lastDetached = Positions.create(
                new Digest(change.getDigestHigh(), change.getDigestLow()),
                change.getHeader().getSequence());
        if (isReconciling) {
            partition.getDetachedChanges().adoptChange(change, detached.getHome());
        } else {
            awaitsPeerGaps = true;
            unrequested.add(lastDetached);
        }
    }

    private boolean tryCommitPrefixes() {
        if (firstPage == null) {
            return false;
        }
        boolean areCommitted = true;
        for (RaftGroup group : partition.getGroups()) {
            areCommitted &=
                    group.tryCommitPrefix(firstPage.getApplied(group.getHome()), firstPage.getTerms(group.getHome()));
        }
        return areCommitted;
    }

    private boolean isNeededForQuorum() {
        return CopyPriority.selectMergeClass(partition, peer) == WorkClass.QUORUM_RECOVERY
                && partition.isVoting()
                && !partition.isReconciling();
    }

    /** Leaves markers for the next stalled customers, whose older records stay as they are. */
    private void skipCustomers(Predicate<Digest> isStalled) {
        while (!missing.isEmpty() && isStalled.test(Positions.getDigest(missing.peek()))) {
            CustomerPosition position = missing.remove();
            partition.getDetachedChanges().addMarker(Positions.getDigest(position), position.getSequence());
        }
    }

    private boolean runStep() {
        int remainingCount = STEP_CUSTOMER_COUNT;
        for (; remainingCount > 0 && !missing.isEmpty() && !isMissing(missing.peek()); remainingCount--) {
            missing.remove();
        }
        if (health.isBacklogged() || !health.hasCapacity()) {
            return remainingCount == 0;
        }
        for (; remainingCount > 0 && !unrequested.isEmpty(); remainingCount--) {
            CustomerPosition position = unrequested.remove();
            boolean isRepeat = repeatedCount > 0;
            repeatedCount -= isRepeat ? 1 : 0;
            if (isMissing(position)) {
                Digest digest = Positions.getDigest(position);
                failedCopyCount += isRepeat && !window.isQueued(digest) ? 1 : 0;
                window.request(digest, position.getSequence(), isRepeat ? peer : selectSource(digest));
                missing.add(position);
            }
        }
        // The next page is listed while earlier ones are copied, so that the window does not drain between them.
        return remainingCount == 0
                || (nextDigest != null
                        && listRequest == null
                        && missing.size() <= pageSize
                        && readLocalSlice(nextDigest));
    }

    /** Half of the slots copy from another replica, which nearly always has the listed state too. */
    private RemoteReplica selectSource(Digest digest) {
        if (CopyWindow.selectSlot(digest) % 2 == 1 && failedCopyCount <= pageSize / FAILED_COPY_DIVISOR) {
            for (RemoteReplica other : partition.getReplicas().getListedOthers()) {
                if (other.id() != peer.id() && other.peer().isHealthy()) {
                    return other;
                }
            }
        }
        return peer;
    }

    /** Sends the list request, and returns false, once the local page is complete. */
    private boolean readLocalSlice(Digest first) {
        IndexPage page =
                localPage != null ? localPage : new IndexPage(customers.getStore(), first, lastDigest, pageSize);
        localPage = page.readSlice() ? page : null;
        if (localPage != null) {
            return true;
        }
        Digest last =
                page.coversRange() ? lastDigest : page.getEntries().getLast().digest();
        listRequest = ListRequest.newBuilder()
                .setFirstDigestHigh(first.high())
                .setFirstDigestLow(first.low())
                .setLastDigestHigh(last.high())
                .setLastDigestLow(last.low())
                .addAllBucketHashes(
                        page.computeBucketHashes(Math.ceilDiv(page.getEntries().size(), CUSTOMERS_PER_BUCKET)));
        sendListRequest(listRequest);
        return false;
    }

    private void sendListRequest(ListRequest.Builder request) {
        listTimer.start(clock.getNowMillis(), LIST_TIMEOUT_MILLIS);
        unansweredCount++;
        requestId = random.nextLong(1, Long.MAX_VALUE);
        peer.sendBulk(PeerMessage.newBuilder()
                .setListRequest(request.setRequestId(requestId)
                        .setLastDetached(lastDetached)
                        .setReconciling(partition.isReconciling())));
    }

    private boolean isMissing(CustomerPosition position) {
        return customers.getHeader(Positions.getDigest(position)).getSequence() < position.getSequence();
    }
}
