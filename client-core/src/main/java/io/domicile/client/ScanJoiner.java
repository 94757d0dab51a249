package io.domicile.client;

import io.domicile.protocol.Limits;
import io.domicile.transport.TimerThread;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Joins the parts of one scan page. A shard ends a part once it has read {@link Limits#SCAN_PAGE_BYTES}, including
 * omitted values and deletion markers, whereas a page counts only what it returns. Parts of the same customer version
 * are one consistent read.
 */
final class ScanJoiner {
    /** One response. {@code customerVersion} is 0 if the part neither continues another one nor has ended early. */
    record Part(ScanPage page, long customerVersion) {}

    private final ScanQuery query;
    private final Function<ScanQuery, CompletableFuture<Part>> partReader;
    private final long deadlineNanos;
    private final List<ScanPage.Entry> records = new ArrayList<>();
    private long byteCount;
    private boolean hasMore;

    /** @param deadlineNanos the {@link System#nanoTime} at which the page ends with the parts that have arrived */
    ScanJoiner(ScanQuery query, Function<ScanQuery, CompletableFuture<Part>> partReader, long deadlineNanos) {
        this.query = query;
        this.partReader = partReader;
        this.deadlineNanos = deadlineNanos;
    }

    /** Returns the page. It fails only if its first part does: after a later failure, the caller's next query repeats that part. */
    CompletableFuture<ScanPage> readPage() {
        return partReader.apply(query).thenCompose(first -> {
            if (first.customerVersion() == 0 || first.page().nextQuery().isEmpty()) {
                return CompletableFuture.completedFuture(first.page());
            }
            CompletableFuture<ScanPage> page = new CompletableFuture<>();
            addPart(first, first, page);
            return page;
        });
    }

    private void addPart(Part first, Part part, CompletableFuture<ScanPage> page) {
        hasMore = part.page().nextQuery().isPresent();
        for (ScanPage.Entry record : part.page().records()) {
            if (isFull()) {
                hasMore = true;
                break;
            }
            records.add(record);
            byteCount += record.key().size() + record.value().size();
        }
        if (!hasMore || isFull()) {
            page.complete(createPage(first));
            return;
        }
        var unused = TimerThread.addTimeout(
                        partReader.apply(createNextQuery().withLimit(query.limit() - records.size())),
                        deadlineNanos - System.nanoTime())
                .whenComplete((next, error) -> {
                    if (error == null && next.customerVersion() == first.customerVersion()) {
                        addPart(first, next, page);
                    } else {
                        page.complete(createPage(first));
                    }
                });
    }

    private boolean isFull() {
        return records.size() == query.limit() || byteCount >= Limits.SCAN_PAGE_BYTES;
    }

    private ScanQuery createNextQuery() {
        return query.withAfterKey(records.get(records.size() - 1).key());
    }

    private ScanPage createPage(Part first) {
        return new ScanPage(
                records,
                hasMore ? Optional.of(createNextQuery()) : Optional.empty(),
                first.page().jurisdiction(),
                first.page().trace());
    }
}
