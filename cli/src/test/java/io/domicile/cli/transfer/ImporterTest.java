package io.domicile.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Polling;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.transfer.ConditionalPuts.Conflict;
import io.domicile.cli.transfer.ConditionalPuts.Outcome;
import io.domicile.cli.transfer.ImportWindow.Batch;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImporterTest {
    private static final String LINE = formatLine(0, "value");
    private static final String LINE_WITH_KEYS = LINE.replace("}", ", \"idempotency_keys\": [\"pay-1\"]}");

    private final ByteArrayOutputStream errorOutput = new ByteArrayOutputStream();

    private final AtomicLong writtenRecordCount = new AtomicLong();

    /** The value of {@link #writtenRecordCount} at each call of {@link BatchWriter#finishCustomer}. */
    private final List<Long> recordCountsAtFinish = new CopyOnWriteArrayList<>();

    private final Map<String, Conflict> conflictsByKey = new HashMap<>();
    private long heapBytes = 1L << 30;

    @TempDir
    private Path directory;

    @Test
    void continuesFinishedCheckpointOnlyWithAppendedLines() throws IOException {
        List<Batch> batches = new ArrayList<>();
        runImport(LINE, batches::add);

        for (String input : List.of(LINE, LINE + "\n")) {
            assertThatThrownBy(() -> runImport(input, batches::add)).hasMessageContaining("nothing was imported");
        }
        runImport(LINE + LINE, batches::add);

        assertThat(batches).map(Batch::lineNumbers).containsExactly(List.of(1L), List.of(2L));
    }

    @Test
    void sendsNoMoreBytesAtOnceThanSlowLinkTransmitsWithinTimeout() throws IOException {
        long linkBytesPerSecond = 10_000_000 / 8;
        String input = IntStream.range(0, 480)
                .mapToObj(index -> formatLine(index, "v".repeat(100_000)))
                .collect(Collectors.joining());
        AtomicLong bytesInFlight = new AtomicLong();
        AtomicLong peakBytes = new AtomicLong();

        runImport(input, batch -> {
            peakBytes.accumulateAndGet(bytesInFlight.addAndGet(batch.countBytes()), Math::max);
            Polling.sleep(Duration.ofMillis(500));
            bytesInFlight.addAndGet(-batch.countBytes());
        });

        assertThat(peakBytes.get())
                .isPositive()
                .isLessThan(linkBytesPerSecond * Retries.REQUEST_TIMEOUT.toSeconds() / 2);
    }

    @Test
    void startsNoWindowBeforeEarlierOneIsWrittenIfHeapIsSmall() throws IOException {
        heapBytes = 256 << 20;
        String input = IntStream.rangeClosed(0, 32_768)
                .mapToObj(index -> formatLine(index, "value"))
                .collect(Collectors.joining());
        AtomicLong recordCountAtLastLine = new AtomicLong();

        runImport(input, batch -> {
            if (batch.lineNumbers().contains(1L)) {
                Polling.sleep(Duration.ofSeconds(1));
            } else if (batch.lineNumbers().contains(32_769L)) {
                recordCountAtLastLine.set(writtenRecordCount.get());
            }
        });

        assertThat(recordCountAtLastLine).hasValue(32_768);
    }

    @Test
    void rejectsOnlyLinesOfKeyWithConcurrentWriter() throws IOException {
        conflictsByKey.put("key", Conflict.CONCURRENT_WRITER);

        TransferProgress.Summary summary = runImport(LINE + LINE.replace(": \"key", ": \"other") + LINE, _ -> {});

        assertThat(summary.recordCount()).isOne();
        assertThat(summary.rejectedCount()).isEqualTo(2);
        assertThat(errorOutput.toString(StandardCharsets.UTF_8))
                .containsSubsequence("condition_failed: line 1", "condition_failed: line 3");
    }

    @Test
    void writesRecordsOnlyAfterIdempotencyKeysOfEarlierLine() throws IOException {
        AtomicBoolean hasStoredKeys = new AtomicBoolean();
        AtomicLong earlyBatchCount = new AtomicLong();
        String records = IntStream.range(0, 1_000)
                .mapToObj(index -> LINE.replace(": \"key", ": \"key" + index))
                .collect(Collectors.joining());

        TransferProgress.Summary summary = runImport(LINE_WITH_KEYS + records, batch -> {
            if (!batch.idempotencyKeys().isEmpty()) {
                Polling.sleep(Duration.ofMillis(200));
                hasStoredKeys.set(true);
            } else if (!hasStoredKeys.get()) {
                earlyBatchCount.incrementAndGet();
            }
        });

        assertThat(summary.recordCount()).isEqualTo(1_001);
        assertThat(earlyBatchCount.get()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesRecordsOnlyAfterKeysOfFirstLineIfAllLinesHaveKeys(boolean overridesFirstLine) throws IOException {
        AtomicBoolean hasStoredKey = new AtomicBoolean();
        AtomicLong earlyBatchCount = new AtomicLong();
        String otherLine = LINE_WITH_KEYS.replace("pay-1", "other");
        String laterLines = IntStream.range(0, 3 * Limits.MAX_OPERATIONS)
                .mapToObj(index -> otherLine.replace(": \"key", ": \"key" + index))
                .collect(Collectors.joining());

        runImport(LINE_WITH_KEYS + laterLines + (overridesFirstLine ? otherLine : ""), batch -> {
            // Only the first line has a second idempotency key to add to its batch.
            if (batch.idempotencyKeys().stream().distinct().count() == 2) {
                Polling.sleep(Duration.ofMillis(200));
                hasStoredKey.set(true);
            } else if (!hasStoredKey.get()) {
                earlyBatchCount.incrementAndGet();
            }
        });

        assertThat(hasStoredKey).isTrue();
        assertThat(earlyBatchCount.get()).isZero();
    }

    @Test
    void declaresKeysCompleteOnlyAfterAllOtherBatchesWithKeys() throws IOException {
        List<Boolean> moreKeysFlags = new CopyOnWriteArrayList<>();
        String linesWithKeys = IntStream.range(0, 2 * Limits.MAX_OPERATIONS)
                .mapToObj(index -> LINE_WITH_KEYS.replace(": \"key", ": \"key" + index))
                .collect(Collectors.joining());

        runImport(LINE + linesWithKeys, batch -> {
            if (batch.hasMoreKeys()) {
                Polling.sleep(Duration.ofMillis(100));
            }
            moreKeysFlags.add(batch.hasMoreKeys());
        });

        assertThat(moreKeysFlags).containsExactly(true, true, false);
    }

    @Test
    void rejectsOnlyLineWhoseIdempotencyKeysAreRefused() throws IOException {
        TransferProgress.Summary summary = runImport(LINE_WITH_KEYS + LINE.replace(": \"key", ": \"other"), batch -> {
            if (!batch.idempotencyKeys().isEmpty()) {
                throw new DomicileException(ErrorCode.CONDITION_FAILED, "the upgrade is not finalized");
            }
        });

        assertThat(summary.recordCount()).isOne();
        assertThat(summary.rejectedCount()).isOne();
        assertThat(recordCountsAtFinish).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000, 32_767, 32_768, 140_000})
    void finishesCustomerOnlyAfterItsLastRecord(int laterRecordCount) throws IOException {
        String records = IntStream.range(0, laterRecordCount)
                .mapToObj(index -> LINE.replace(": \"key", ": \"key" + index))
                .collect(Collectors.joining());

        runImport(LINE_WITH_KEYS + records, _ -> Polling.sleep(Duration.ofMillis(20)));

        assertThat(recordCountsAtFinish).containsExactly(laterRecordCount + 1L);
    }

    @Test
    void resumedRunFinishesCustomerWhoseKeysPrecedeCheckpoint() throws IOException {
        String firstLine = LINE_WITH_KEYS.replace("}", ", \"more_keys\": true}");
        runImport(firstLine, _ -> {});
        assertThat(recordCountsAtFinish).isEmpty();
        runImport(firstLine + LINE_WITH_KEYS, _ -> {});
        recordCountsAtFinish.clear();

        runImport(firstLine + LINE_WITH_KEYS + LINE, _ -> {});

        assertThat(recordCountsAtFinish).containsExactly(3L);
    }

    @Test
    void doesNotFinishCustomerAfterOutage() {
        assertThatThrownBy(() -> runImport(LINE_WITH_KEYS + LINE, batch -> {
                    if (!batch.awaitsKeys()) {
                        throw new DomicileException(ErrorCode.UNAVAILABLE, "no leader");
                    }
                }))
                .hasMessageContaining("no leader");

        assertThat(recordCountsAtFinish).isEmpty();
    }

    @Test
    void resolvesHomeInReplacedRegion() {
        try (Router router = createRouter()) {
            BatchWriter writer = new BatchWriter(router, new ForeignCreator(this::createRouter), new ImportRun(0));
            assertThat(writer.resolveHome("former-2", router.getTopology())).isEqualTo("eu-2");
            assertThat(writer.resolveHome("eu-2", createTopology("newer-")))
                    .as("with an outdated directory")
                    .isEqualTo("newer-2");
        }
    }

    /** The router connects only for a request, and the tests send none. */
    private Router createRouter() {
        return Router.connectDirectory(
                new ClusterDirectory(directory, createTopology("eu-")), null, Role.APP, UnaryOperator.identity());
    }

    private static Topology createTopology(String regionPrefix) {
        List<Topology.Region> regions = IntStream.rangeClosed(1, Topology.REGION_COUNT)
                .mapToObj(id -> new Topology.Region(
                        regionPrefix + id,
                        List.of(new Topology.Node(id, "node-" + id, "127.0.0." + id, 1, 2, 3)),
                        List.of("former-" + id)))
                .toList();
        return new Topology("cluster", 1, 1, List.of(new Topology.Jurisdiction("eu", regions)), List.of());
    }

    private TransferProgress.Summary runImport(String text, Consumer<Batch> batchConsumer) throws IOException {
        try (Router router = createRouter()) {
            LineReader input = new LineReader(
                    new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)), ImportWindow.MAX_LINE_BYTES);
            Console console = new Console(
                    InputStream.nullInputStream(),
                    System.out,
                    new PrintStream(errorOutput, true, StandardCharsets.UTF_8));
            TransferProgress progress =
                    new TransferProgress(console, "imported", directory.resolve("checkpoint"), router, input);
            BatchWriter writer = new BatchWriter(router, new ForeignCreator(this::createRouter), new ImportRun(0)) {
                @Override
                Outcome writeBatch(Batch batch) {
                    batchConsumer.accept(batch);
                    writtenRecordCount.addAndGet(batch.puts().size());
                    return new Outcome(0, conflictsByKey);
                }

                @Override
                void finishCustomer(ImportWindow.Target target) {
                    recordCountsAtFinish.add(writtenRecordCount.get());
                }
            };
            new Importer(writer, Thread::startVirtualThread, progress, heapBytes).importLines(input);
            return progress.getSummary();
        }
    }

    private static String formatLine(int customerIndex, String value) {
        return "{\"customer\": \"eu:%d\", \"key\": \"key\", \"value\": \"%s\"}\n".formatted(customerIndex, value);
    }
}
