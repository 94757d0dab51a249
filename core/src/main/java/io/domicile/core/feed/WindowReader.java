package io.domicile.core.feed;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.state.Customers;
import io.domicile.core.state.RecentChanges;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.protocol.wire.ReadChanges;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the customers who have changed in a window, and reads as many of them as one step of the loop allows. */
final class WindowReader {
    private static final long MAX_STEP_NANOS = 700_000;

    /** The customers whose records are loaded together if they are not in memory. */
    private static final int BATCH_CUSTOMER_COUNT = 32;

    private static final int MAX_RECENT_CUSTOMER_COUNT = 256;
    private static final int MAX_SCANNED_CUSTOMER_COUNT = 2_048;

    private final LocalClock clock;
    private final Counters counters;
    private final Customers customers;
    private final RecordStore store;
    private final long maxPageBytes;

    WindowReader(ShardSettings settings, LocalClock clock, Counters counters, Customers customers) {
        this.clock = clock;
        this.counters = counters;
        this.customers = customers;
        store = customers.getStore();
        maxPageBytes = settings.getFeedPageBytes();
    }

    /**
     * Returns the next page of {@code window}, whose partition ends at {@code last}, or null if its first customer must wait for a
     * load or a repair. The answer is a failure if the page would start with a gap that {@code gapHandling} refuses. {@code loader}
     * receives the reads of a batch, and returns whether they should run now.
     */
    Response.@Nullable Builder readPage(
            RecentChanges recentChanges,
            ReadChanges command,
            FeedWindow window,
            Digest last,
            FeedGap.Handling gapHandling,
            Predicate<Runnable> loader) {
        long startNanos = clock.getNowNanos();
        long fromTime = command.getFromTime();
        PageWriter writer = new PageWriter(customers, command, window, gapHandling, maxPageBytes);
        List<Digest> recent = fromTime == 0
                ? null
                : recentChanges.findDigests(
                        fromTime, window.getEndTime(), writer.getDigest(), MAX_RECENT_CUSTOMER_COUNT);
        int limit = recent != null || fromTime == 0 ? MAX_RECENT_CUSTOMER_COUNT : MAX_SCANNED_CUSTOMER_COUNT;
        List<Digest> digests = recent != null
                ? addPostponedDigests(recent, writer, last)
                : store.listCustomers(writer.getDigest(), last, limit).stream()
                        .map(RecordStore.IndexEntry::digest)
                        .toList();
        int finishedCount = 0;
        while (finishedCount < digests.size()) {
            List<Digest> batch =
                    digests.subList(finishedCount, Math.min(digests.size(), finishedCount + BATCH_CUSTOMER_COUNT));
            store.prefetchHeaders(LongArrayList.toList(batch.stream().mapToLong(Digest::high)));
            if (!loader.test(() -> writeCustomers(writer.copyForTrial(), batch))) {
                break;
            }
            int count = writeCustomers(writer, batch);
            finishedCount += count;
            if (count < batch.size() || writer.isFull() || clock.getNowNanos() - startNanos >= MAX_STEP_NANOS) {
                break;
            }
        }
        ChangePage.Builder page = writer.finishPage()
                .setEndsWindow(finishedCount == digests.size()
                        && (digests.size() < limit || digests.getLast().equals(last)));
        FeedGap refusedGap = writer.findRefusedGap();
        if (refusedGap != null && page.getEventsCount() == 0) {
            return Response.newBuilder().setFailure(refusedGap.toFailure());
        } else if (!page.getEndsWindow() && page.getWindow().equals(window)) {
            return null;
        }
        counters.count(Counter.FEED_EVENTS_SENT, page.getEventsCount());
        if (recent == null) {
            counters.count(Counter.FEED_CUSTOMERS_SCANNED, finishedCount);
            page.getWindowBuilder().setScansIndex(true);
        }
        return Response.newBuilder().setChangePage(page);
    }

    /** Returns {@code recent} with the postponed customers in its range, which ends at {@code last} unless it has the maximum size. */
    private static List<Digest> addPostponedDigests(List<Digest> recent, PageWriter writer, Digest last) {
        if (writer.getPostponedDigests().isEmpty()) {
            return recent;
        }
        Digest end = recent.size() < MAX_RECENT_CUSTOMER_COUNT ? last : recent.getLast();
        TreeSet<Digest> digests = new TreeSet<>(recent);
        writer.getPostponedDigests().stream()
                .filter(digest -> digest.compareTo(writer.getDigest()) >= 0 && digest.compareTo(end) <= 0)
                .forEach(digests::add);
        return List.copyOf(digests);
    }

    /** Returns the number of customers that are finished. */
    private static int writeCustomers(PageWriter writer, List<Digest> digests) {
        int count = 0;
        for (; count < digests.size() && !writer.isFull(); count++) {
            writer.skipTo(digests.get(count));
            if (!writer.writeCustomer()) {
                break;
            }
            writer.skipTo(digests.get(count).getSuccessor());
        }
        return count;
    }
}
