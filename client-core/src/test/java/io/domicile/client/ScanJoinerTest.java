package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ScanJoinerTest {
    private static final ScanQuery QUERY = ScanQuery.ofPrefix("").withLimit(4);
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Queue<CompletableFuture<ScanJoiner.Part>> parts = new ArrayDeque<>();
    private final List<ScanQuery> sentQueries = new ArrayList<>();

    @Test
    void partsOfOneVersionFillThePage() {
        addPart(7, true, 0, "a");
        addPart(7, true, 0, "b", "c");
        addPart(7, true, 0, "d");

        checkPage(readPage(TIMEOUT_NANOS), true, "a", "b", "c", "d");
        assertThat(sentQueries)
                .containsExactly(
                        QUERY,
                        createQueryAfter("a").withLimit(3),
                        createQueryAfter("c").withLimit(1));
    }

    @Test
    void lastPartEndsTheScan() {
        addPart(7, true, 0, "a");
        addPart(7, false, 0, "b");

        checkPage(readPage(TIMEOUT_NANOS), false, "a", "b");
    }

    @Test
    void partOfAnotherVersionIsLeftToTheNextPage() {
        addPart(7, true, 0, "a");
        addPart(8, false, 0, "b");

        checkPage(readPage(TIMEOUT_NANOS), true, "a");
    }

    @Test
    void returnedBytesEndThePageInsideAPart() {
        addPart(7, true, Limits.SCAN_PAGE_BYTES / 2, "a");
        addPart(7, false, Limits.SCAN_PAGE_BYTES / 2, "b", "c");

        checkPage(readPage(TIMEOUT_NANOS), true, "a", "b");
    }

    @Test
    void failedPartEndsThePage() {
        addPart(7, true, 0, "a");
        parts.add(CompletableFuture.failedFuture(new DomicileException(ErrorCode.UNAVAILABLE, "no quorum")));

        checkPage(readPage(TIMEOUT_NANOS), true, "a");
    }

    @Test
    void deadlineEndsThePage() {
        addPart(7, true, 0, "a");
        parts.add(new CompletableFuture<>());

        checkPage(readPage(0), true, "a");
    }

    private void addPart(long customerVersion, boolean hasMore, int valueLength, String... keys) {
        List<ScanPage.Entry> records = Arrays.stream(keys)
                .map(key -> new ScanPage.Entry(Contents.ofUtf8(key), 1, Contents.ofUtf8("v".repeat(valueLength))))
                .toList();
        Optional<ScanQuery> nextQuery =
                hasMore ? Optional.of(createQueryAfter(keys[keys.length - 1])) : Optional.empty();
        parts.add(CompletableFuture.completedFuture(
                new ScanJoiner.Part(new ScanPage(records, nextQuery, "eu", RequestTrace.NOT_SENT), customerVersion)));
    }

    private ScanPage readPage(long timeoutNanos) {
        return new ScanJoiner(QUERY, this::readPart, System.nanoTime() + timeoutNanos)
                .readPage()
                .join();
    }

    private CompletableFuture<ScanJoiner.Part> readPart(ScanQuery query) {
        sentQueries.add(query);
        return parts.remove();
    }

    private static ScanQuery createQueryAfter(String key) {
        return QUERY.withAfterKey(Contents.ofUtf8(key));
    }

    private static void checkPage(ScanPage page, boolean expectsMore, String... expectedKeys) {
        assertThat(page.records())
                .extracting(ScanPage.Entry::key)
                .isEqualTo(Arrays.stream(expectedKeys).map(Contents::ofUtf8).toList());
        assertThat(page.nextQuery())
                .isEqualTo(
                        expectsMore
                                ? Optional.of(createQueryAfter(expectedKeys[expectedKeys.length - 1]))
                                : Optional.empty());
    }
}
