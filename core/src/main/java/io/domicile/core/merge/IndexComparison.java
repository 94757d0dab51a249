package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerPosition;
import io.domicile.protocol.wire.ListReply;
import io.domicile.protocol.wire.ListRequest;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Asks a peer for the customers of a partition whose sequence numbers may differ. The first page is requested alone, so the peer
 * reads all others after the applied indexes that it reports with that one. The rest is divided into ranges, each with one request in flight.
 */
final class IndexComparison {
    static final int MAX_RANGE_COUNT = 16;

    private static final long LIST_TIMEOUT_MILLIS = 500;

    /** A peer that lost its disk while the merge was queued is reachable, but never answers. */
    private static final int MAX_UNANSWERED_REQUESTS = 6;

    /** The digests that are yet to be compared. */
    private static final class Range {
        final ReplyTimer timer = new ReplyTimer();
        final Digest last;
        Digest first;

        /** This replica's customers from {@link #first} on, while they are being read. */
        @Nullable
        IndexPage localPage;

        ListRequest.@Nullable Builder request;
        int unansweredCount;

        Range(Digest first, Digest last) {
            this.first = first;
            this.last = last;
        }
    }

    private final LocalClock clock;
    private final RandomGenerator random;
    private final RecordStore store;
    private final Partition partition;
    private final RemoteReplica peer;
    private final int pageSize;
    private final List<Range> ranges = new ArrayList<>();
    private CustomerPosition lastDetached = Positions.create(Digest.MIN, 0);
    private boolean isDivided;

    IndexComparison(MergeContext context, Partition partition, RemoteReplica peer) {
        clock = context.clock();
        random = context.random();
        store = context.customers().getStore();
        pageSize = IndexPage.computeRequestSize(context.settings());
        this.partition = partition;
        this.peer = peer;
        ranges.add(new Range(
                context.localShard().getTopology().getFirstDigest(partition.getIndex()),
                context.localShard().getTopology().getLastDigest(partition.getIndex())));
    }

    boolean isComplete() {
        return ranges.isEmpty();
    }

    boolean isUnanswered() {
        return ranges.stream().anyMatch(range -> range.unansweredCount > MAX_UNANSWERED_REQUESTS);
    }

    /** Prepares the next request, unless {@code maxRequestCount} are in flight. Returns false if there was nothing to do. */
    boolean readLocalSlice(int maxRequestCount) {
        Range idle = null;
        int requestCount = 0;
        for (Range range : ranges) {
            if (range.request != null) {
                requestCount++;
            } else if (idle == null || range.localPage != null) {
                idle = range;
            }
        }
        if (idle == null || requestCount >= maxRequestCount) {
            return false;
        }
        IndexPage page =
                idle.localPage != null ? idle.localPage : new IndexPage(store, idle.first, idle.last, pageSize);
        idle.localPage = page.readSlice() ? page : null;
        if (idle.localPage == null) {
            sendNewRequest(idle, createRequest(idle, page));
            // Ranges that end together keep the most requests in flight.
            ranges.remove(idle);
            ranges.add(idle);
        }
        return true;
    }

    /** Returns whether {@code page} answers a request in flight. */
    boolean acceptPage(ListReply page) {
        for (Range range : ranges) {
            if (range.request != null && range.request.getRequestId() == page.getRequestId()) {
                advanceRange(range, range.request, page);
                return true;
            }
        }
        return false;
    }

    void repeatExpiredRequests() {
        for (Range range : ranges) {
            if (range.request != null
                    && peer.isReachable()
                    && range.timer.isExpired(clock.getNowMillis(), peer.peer().getBacklogMillis())) {
                sendRequest(range, range.request);
            }
        }
    }

    private void advanceRange(Range range, ListRequest.Builder request, ListReply page) {
        if (page.getDetachedChangesCount() > 0) {
            Change change = page.getDetachedChangesList().getLast().getChange();
            lastDetached = Positions.create(
                    new Digest(change.getDigestHigh(), change.getDigestLow()),
                    change.getHeader().getSequence());
            sendNewRequest(range, request);
            return;
        }
        // The indexes of the first page cover no change that the peer detaches later.
        lastDetached = Positions.create(Digest.MAX, Long.MAX_VALUE);
        range.request = null;
        range.unansweredCount = 0;
        Digest last = page.getHasMore()
                ? ListedCustomers.getEntry(page, ListedCustomers.countEntries(page) - 1)
                        .digest()
                : new Digest(request.getLastDigestHigh(), request.getLastDigestLow());
        if (last.equals(range.last)) {
            ranges.remove(range);
            return;
        }
        long pageWidth = last.high() - range.first.high();
        range.first = last.getSuccessor();
        if (!isDivided) {
            isDivided = true;
            divideRange(range, pageWidth);
        }
    }

    /** Widths are unsigned differences between the high halves of digests. Each new range has about one page at least. */
    private void divideRange(Range range, long pageWidth) {
        long totalWidth = range.last.high() - range.first.high();
        long minWidth = Long.divideUnsigned(totalWidth, MAX_RANGE_COUNT) + 1;
        long width = Long.compareUnsigned(pageWidth, minWidth) > 0 ? pageWidth : minWidth;
        while (Long.compareUnsigned(range.last.high() - range.first.high(), width) > 0) {
            long nextHigh = range.first.high() + width;
            ranges.add(new Range(range.first, new Digest(nextHigh - 1, -1)));
            range.first = new Digest(nextHigh, 0);
        }
    }

    private static ListRequest.Builder createRequest(Range range, IndexPage page) {
        Digest last =
                page.coversRange() ? range.last : page.getEntries().getLast().digest();
        return ListRequest.newBuilder()
                .setFirstDigestHigh(range.first.high())
                .setFirstDigestLow(range.first.low())
                .setLastDigestHigh(last.high())
                .setLastDigestLow(last.low())
                .addAllBucketHashes(page.computeBucketHashes(
                        Math.ceilDiv(page.getEntries().size(), IndexPage.CUSTOMERS_PER_BUCKET)));
    }

    private void sendNewRequest(Range range, ListRequest.Builder request) {
        range.request = request.setRequestId(random.nextLong(1, Long.MAX_VALUE)).setLastDetached(lastDetached);
        range.unansweredCount = 0;
        sendRequest(range, request);
    }

    private void sendRequest(Range range, ListRequest.Builder request) {
        range.timer.start(clock.getNowMillis(), LIST_TIMEOUT_MILLIS);
        range.unansweredCount++;
        peer.sendBulk(PeerMessage.newBuilder().setListRequest(request.setReconciling(partition.isReconciling())));
    }
}
