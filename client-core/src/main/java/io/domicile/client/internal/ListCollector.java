package io.domicile.client.internal;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerList;
import io.domicile.protocol.wire.CustomerListEntry;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.ReadPoint;
import io.domicile.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects one page of a listing from the short answers of shards. Only its first request to a partition waits for a round
 * trip between regions; the others repeat that read point. The stages run one after another, on any thread.
 */
public final class ListCollector {
    /** No request starts later than this, so a page over many tombstones or partitions ends too. */
    private static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Once a page has left its first partition, it obtains the read points of this many concurrently. */
    private static final int PREFETCHED_PARTITION_COUNT = 16;

    /**
     * One page.
     *
     * @param next the digest at which the next page starts, or null after the last one
     */
    public record Page(
            List<CustomerListEntry> entries, @Nullable Digest next) {}

    private final Topology topology;
    private final ListCustomers command;
    private final Digest last;
    private final Function<Request.Builder, CompletableFuture<CustomerList>> sender;
    private final LongSupplier nanoClock;
    private final long startNanos;
    private final List<CustomerListEntry> entries = new ArrayList<>();

    /** Those of the partitions that follow the current one. */
    private final Queue<CompletableFuture<ReadPoint>> readPoints = new ArrayDeque<>();

    /** {@code command} has the end of the range and the page's limit. {@code sender} adds the issuer. */
    public ListCollector(
            Topology topology,
            ListCustomers command,
            Function<Request.Builder, CompletableFuture<CustomerList>> sender,
            LongSupplier nanoClock) {
        this.topology = topology;
        this.command = command;
        this.sender = sender;
        this.nanoClock = nanoClock;
        last = new Digest(command.getLastDigestHigh(), command.getLastDigestLow());
        startNanos = nanoClock.getAsLong();
    }

    /** Call it once. */
    public CompletableFuture<Page> collectPage(Digest first) {
        return requestEntries(first, command.toBuilder());
    }

    private CompletableFuture<Page> requestEntries(Digest first, ListCustomers.Builder request) {
        return sendRequest(first, request.setLimit(command.getLimit() - entries.size()))
                .thenCompose(this::continuePage);
    }

    private CompletableFuture<Page> continuePage(CustomerList answer) {
        entries.addAll(answer.getEntriesList());
        Digest covered = new Digest(answer.getLastDigestHigh(), answer.getLastDigestLow());
        if (covered.equals(last)) {
            return CompletableFuture.completedFuture(new Page(entries, null));
        }
        Digest next = covered.getSuccessor();
        if (entries.size() == command.getLimit() || isOverdue()) {
            return CompletableFuture.completedFuture(new Page(entries, next));
        }
        if (topology.getPartition(next) == topology.getPartition(covered)) {
            return requestEntries(next, command.toBuilder().setReadPoint(answer.getReadPoint()));
        }
        return prefetchReadPoints(topology.getPartition(next))
                .thenCompose(readPoint -> isOverdue()
                        ? CompletableFuture.completedFuture(new Page(entries, next))
                        : requestEntries(next, command.toBuilder().setReadPoint(readPoint)));
    }

    private boolean isOverdue() {
        return nanoClock.getAsLong() - startNanos >= MAX_DURATION_NANOS;
    }

    /** Returns the read point of {@code firstPartition}. */
    private CompletableFuture<ReadPoint> prefetchReadPoints(int firstPartition) {
        int lastPartition = Math.min(topology.getPartition(last), firstPartition + PREFETCHED_PARTITION_COUNT - 1);
        for (int partition = firstPartition + readPoints.size(); partition <= lastPartition; partition++) {
            readPoints.add(sendRequest(
                            topology.getFirstDigest(partition),
                            command.toBuilder().clearLimit())
                    .thenApply(CustomerList::getReadPoint));
        }
        return readPoints.remove();
    }

    private CompletableFuture<CustomerList> sendRequest(Digest first, ListCustomers.Builder request) {
        return sender.apply(Request.newBuilder()
                .setDigestHigh(first.high())
                .setDigestLow(first.low())
                .setListCustomers(request));
    }
}
