package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.DetachedChange;
import io.domicile.protocol.wire.ListReply;
import io.domicile.storage.RecordStore.IndexEntry;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings one partition up to a peer's applied indexes, by copying each customer for which the peer has the higher
 * sequence number. It never replaces a customer by an older state, because this replica may be ahead in another log.
 */
final class Merge {
    private static final int STEP_CUSTOMER_COUNT = 64;

    /** How long a merge waits for an unreachable peer while another replica could be its source. */
    private static final long SOURCE_TIMEOUT_MILLIS = 600;

    private final MergeContext context;
    private final Partition partition;
    private final RemoteReplica peer;
    private final long session;
    private final LoopScheduler.Task task;
    private final IndexComparison comparison;
    private final MissingCustomers missing;

    /** The pages whose customers are yet to be requested, from {@link #nextEntryIndex} of the first on. */
    private final ArrayDeque<ListReply> pages = new ArrayDeque<>();

    private int nextEntryIndex;
    private @Nullable ListReply firstPage;
    private long sourceDeadlineMillis = Long.MAX_VALUE;

    /** The merge needs customers that the peer itself still lacks. */
    private boolean awaitsPeerGaps;

    /** {@code isStalled} selects the customers that only damaged replicas have offered. */
    Merge(
            MergeContext context,
            Partition partition,
            CopyWindow window,
            RemoteReplica peer,
            Predicate<Digest> isStalled) {
        this.context = context;
        this.partition = partition;
        this.peer = peer;
        session = peer.getSession();
        task = context.scheduler().createTask(WorkClass.CATCH_UP, this::runStep);
        comparison = new IndexComparison(context, partition, peer);
        missing = new MissingCustomers(context, partition, window, peer, isStalled);
    }

    Partition getPartition() {
        return partition;
    }

    /** Returns whether the peer is gone or silent, or may lack what it listed after a restart or a departure. */
    boolean isAbandoned() {
        return peer.getSession() != session
                || context.clock().getNowMillis() >= sourceDeadlineMillis
                || (awaitsPeerGaps && partition.isReconciling())
                || comparison.isUnanswered()
                || partition.getReplicas().hasLeft(peer.id());
    }

    /** Returns whether the next customer that the merge needs is damaged on every replica that has answered. */
    boolean isBlockedByDamage() {
        return missing.isBlockedByDamage();
    }

    /** Returns whether further pages are expected soon. */
    boolean isListing() {
        return !comparison.isComplete() && peer.isReachable();
    }

    /** Returns whether no quorum remains without this replica or its peer. */
    boolean isUrgent() {
        return CopyPriority.selectMergeClass(partition, peer) == WorkClass.QUORUM_RECOVERY;
    }

    boolean isCopied() {
        return comparison.isComplete() && pages.isEmpty() && missing.isEmpty();
    }

    /** Returns whether the peer had processed the inherited entries of all three logs before its first page. */
    boolean hasPeerProcessedLogs() {
        return firstPage != null && firstPage.getProcessedLogs();
    }

    void receivePage(ListReply page) {
        if (isAbandoned() || !comparison.acceptPage(page)) {
            return;
        }
        if (firstPage == null) {
            firstPage = page.toBuilder()
                    .clearCustomerNumbers()
                    .clearDetachedChanges()
                    .build();
        }
        pages.add(page.getDetachedChangesCount() > 0 ? receiveDetachedChanges(page) : page);
        task.wakeTask();
    }

    void tick() {
        boolean hasBetterSource = !peer.isReachable()
                && partition.getReplicas().getListedOthers().stream().anyMatch(RemoteReplica::isReachable);
        sourceDeadlineMillis = hasBetterSource
                ? Math.min(sourceDeadlineMillis, context.clock().getNowMillis() + SOURCE_TIMEOUT_MILLIS)
                : Long.MAX_VALUE;
        if (tryCommitPrefixes() && isUrgent() && partition.isVoting() && !partition.isReconciling()) {
            missing.skipStalledCustomers();
        }
        missing.scheduleRetries();
        comparison.repeatExpiredRequests();
        task.setWorkClass(CopyPriority.selectMergeClass(partition, peer));
        task.wakeTask();
    }

    void cancelSteps() {
        task.cancelTask();
        missing.cancelRequests();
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

    /**
     * Returns a page of the customers that the changes make the merge wait for. Outside a recovery some replica can fill a gap,
     * and a rebuilt one must not be trusted before it has the result.
     */
    private ListReply receiveDetachedChanges(ListReply page) {
        ListReply.Builder awaited = ListReply.newBuilder();
        for (DetachedChange detached : page.getDetachedChangesList()) {
            Change change = detached.getChange();
            if (page.getReconciling()) {
                partition.getDetachedChanges().adoptChange(change, detached.getHome());
            } else {
                awaitsPeerGaps = true;
                Digest digest = new Digest(change.getDigestHigh(), change.getDigestLow());
                ListedCustomers.addEntry(
                        awaited, new IndexEntry(digest, change.getHeader().getSequence()));
            }
        }
        return awaited.build();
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

    private boolean runStep() {
        boolean mayRequest =
                !context.health().isBacklogged() && context.health().hasCapacity();
        return missing.removeAnsweredCustomers(STEP_CUSTOMER_COUNT)
                || missing.retryCustomers(STEP_CUSTOMER_COUNT / 2, mayRequest)
                || (mayRequest
                        && (comparison.readLocalSlice(IndexComparison.MAX_RANGE_COUNT - pages.size())
                                || requestListedCustomers()));
    }

    /** Returns false if there was nothing to do. */
    private boolean requestListedCustomers() {
        ListReply page = pages.peek();
        if (page == null || missing.isFull()) {
            return false;
        }
        int endIndex = Math.min(nextEntryIndex + STEP_CUSTOMER_COUNT, ListedCustomers.countEntries(page));
        missing.prefetchCustomers(index -> ListedCustomers.getEntry(page, index), nextEntryIndex, endIndex);
        while (nextEntryIndex < endIndex) {
            missing.addCustomer(ListedCustomers.getEntry(page, nextEntryIndex++));
        }
        if (endIndex == ListedCustomers.countEntries(page)) {
            pages.remove();
            nextEntryIndex = 0;
        }
        return true;
    }
}
