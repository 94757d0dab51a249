package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.ReadCustomerChanges;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records with a time to live, under restarts, re-homes, moves and one wrong clock. {@code -Ddomicile.expirySeeds=N} runs more seeds. */
class ExpiryTest {
    private static final int SEED_COUNT = Integer.getInteger("domicile.expirySeeds", 4);
    private static final int KEY_COUNT = 6;
    private static final int STEP_COUNT = 250;

    /** The wall clocks differ from the start, and their samples are as old as a heartbeat. */
    private static final long SKEW_MILLIS = 250;

    private static final long NEVER = Long.MAX_VALUE / 2;

    enum Bug {
        GET_IGNORES_DEADLINE("late", new Edit("core.request.TransactionEvaluator", "if (expiry != 0", "if (false")),
        SCAN_IGNORES_DEADLINE("late", new Edit("core.request.ScanPage", "cutoffMillis = expiryCutoffMillis;", "")),
        ADD_DROPS_DEADLINE("late", new Edit("core.request.TransactionEvaluator", "ADD ? oldMillis :", "ADD ? 0 :")),
        MOVE_DROPS_FIRST_DEADLINE(
                "kept", new Edit("core.move.Transfer", ".setFirstDeadlineMillis(header.getFirstDeadlineMillis())", "")),
        LOCAL_CLOCK(
                "late",
                new Edit(
                        "core.time.MedianClock",
                        "hasMedian ? clock.getRecentMillis() + upperOffsetMillis : clock.getWallMillis()",
                        "Math.max(getWallMillis(), clock.getWallMillis())"));

        final String expectedResult;
        final transient Edit edit;

        Bug(String expectedResult, Edit edit) {
            this.expectedResult = expectedResult;
            this.edit = edit;
        }
    }

    /** The record exists before {@code minMillis}, and does not after {@code maxMillis}. */
    private record Lifetime(long minMillis, long maxMillis) {}

    private static final class Violation extends AssertionError {
        private static final long serialVersionUID = 1;

        Violation(String kind) {
            super(kind);
        }
    }

    /** Runs a seed, and returns the kind of its violation. */
    static final class Runner implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                runWithFeed(900, (script, _) -> new Run(script, new SplittableRandom(seed)).runSteps());
                return "";
            } catch (Violation violation) {
                return violation.getMessage();
            }
        }
    }

    @Test
    void deletesRecordsNeitherEarlyNorLate() {
        LongStream.range(0, SEED_COUNT)
                .forEach(seed ->
                        assertThat(new Runner().apply(seed)).as("seed %d", seed).isEmpty());
    }

    @ParameterizedTest
    @EnumSource
    void findsPlantedBug(Bug bug, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        LongFunction<String> runner = MutatedProduct.createRunner(Runner.class, List.of(bug.edit), workDirectory);

        assertThat(LongStream.range(0, 20)
                        .mapToObj(runner)
                        .filter(result -> !result.isEmpty())
                        .findFirst())
                .contains(bug.expectedResult);
    }

    @Test
    void deletesManyRecordsWithOneDeadlineWithoutARequest() {
        runWithFeed(900, (script, consumer) -> {
            ExpirySteps.putRecords(script, 40, "", ExpirySteps.getWallMillis(script) + 5_000);

            script.runForMillis(7_000);

            assertThat(script.sumCounters(EU, "records_expired")).isEqualTo(40 * Limits.MAX_OPERATIONS);
            assertThat(script.cluster
                            .monitor
                            .getTracker(script.customer)
                            .getLatestHeader(EU)
                            .getFirstDeadlineMillis())
                    .isZero();
            script.waitUntil(() -> consumer.findDifference(script.customer, List.of()) == null);
        });
    }

    @Test
    void keepsNoDeadlineInTombstoneOfAbortedMove() {
        runWithFeed(900, (script, _) -> {
            PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);
            script.await(script.startUnrecordedCall(
                    script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_PUT, "key")
                            .setTtlSeconds(600))));
            int attempt = script.startMove(EU, US);
            script.waitUntil(() -> tracker.getLatestHeader(US) != null
                    && tracker.getLatestHeader(US).getFirstDeadlineMillis() != 0);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            script.abortMove(EU, attempt);
            script.healLinks();

            script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);

            assertThat(tracker.getLatestHeader(US).getFirstDeadlineMillis()).isZero();
        });
    }

    @Test
    void expiresJournalOfIdleCustomerAlsoAcrossRestart() {
        runWithFeed(10, (script, _) -> {
            Request changes = script.customer
                    .createRequest()
                    .setReadCustomerChanges(ReadCustomerChanges.getDefaultInstance())
                    .build();
            script.write(EU, "key", "value");
            script.runForMillis(9_000);
            assertThat(script.await(script.startUnrecordedCall(changes))
                            .getCustomerChangePage()
                            .getEventsCount())
                    .isEqualTo(1);
            restartNode(script, script.getNode(EU, 0));

            script.runForMillis(30_000);

            assertThat(script.await(script.startUnrecordedCall(changes))
                            .getCustomerChangePage()
                            .getEventsCount())
                    .isZero();
            CustomerHeader header =
                    script.cluster.monitor.getTracker(script.customer).getLatestHeader(EU);
            script.runForMillis(20_000);
            assertThat(script.cluster.monitor.getTracker(script.customer).getLatestHeader(EU))
                    .isEqualTo(header);
        });
    }

    private static void runWithFeed(int retentionSeconds, BiConsumer<FaultScript, FeedConsumer> steps) {
        Topology topology = FeedConsumer.enableFeeds(ScaleSimulation.createTopology(1, 2), retentionSeconds);
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, script -> {
            FeedConsumer consumer = new FeedConsumer(script.cluster, EU, true, 500, new SplittableRandom(1));
            consumer.readNextPage();
            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
            steps.accept(script, consumer);
        });
    }

    private static void restartNode(FaultScript script, SimulatedNode node) {
        node.holdDown(/* losesPower= */ true);
        script.runForMillis(500);
        node.release();
        script.waitUntilSettled();
    }

    /** One sequential client. A key whose last write has an unknown outcome has no {@link Lifetime}. */
    private static final class Run {
        private final FaultScript script;
        private final SplittableRandom random;
        private final Map<ByteString, Lifetime> lifetimes = new HashMap<>();
        private int jurisdiction = EU;

        Run(FaultScript script, SplittableRandom random) {
            this.script = script;
            this.random = random;
        }

        void runSteps() {
            script.getNode(EU, random.nextInt(3))
                    .machine
                    .clock
                    .stepWallClock(random.nextBoolean() ? 3_600_000 : -3_600_000);
            script.runForMillis(3_000);
            for (int step = 0; step < STEP_COUNT; step++) {
                script.runForMillis(random.nextInt(150));
                String key = "key" + random.nextInt(KEY_COUNT);
                switch (random.nextInt(100) == 0 ? -1 : random.nextInt(20)) {
                    case -1 -> restartNode(script, script.getNode(jurisdiction, random.nextInt(3)));
                    case 0 -> sendRequest(script.createRehome(random.nextInt(3)));
                    case 1, 2, 3 -> putRecord(key, random.nextInt(3));
                    case 4, 5 -> addToRecord(key);
                    case 6, 7, 8, 9, 10, 11 -> scanRecords();
                    default -> getRecord(key);
                }
            }
            getRecordBetweenSweeps();
            moveAndAwaitDeletion();
        }

        /** The sweeper pauses after its pass for the first record, so only the request can delete the second. */
        private void getRecordBetweenSweeps() {
            script.runForMillis(4_000);
            putRecord("first", 1);
            script.runForMillis(100);
            putRecord("second", 1);
            script.runForMillis(1_010 + SKEW_MILLIS);
            getRecord("second");
        }

        /** No request reads the record, so only the header tells the destination of it. */
        private void moveAndAwaitDeletion() {
            putRecord("moving", 4);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            jurisdiction = US;
            script.runForMillis(6_000);
            if (script.sumCounters(US, "records_expired") == 0) {
                throw new Violation("kept");
            }
            scanRecords();
        }

        private void putRecord(String key, int ttlSeconds) {
            Operation.Builder put = script.createOperation(OperationType.OPERATION_TYPE_PUT, key)
                    .setValue(ByteString.copyFromUtf8("1"))
                    .setTtlSeconds(ttlSeconds);
            long startMillis = script.getNowMillis();
            boolean isDone = sendRequest(script.createTransaction(put)).hasTransaction();
            long ttlMillis = ttlSeconds == 0 ? NEVER : ttlSeconds * 1_000L;
            lifetimes.put(
                    put.getKey(),
                    isDone
                            ? new Lifetime(
                                    startMillis + ttlMillis - SKEW_MILLIS,
                                    script.getNowMillis() + ttlMillis + SKEW_MILLIS)
                            : null);
        }

        private void addToRecord(String key) {
            checkOperation(script.createOperation(OperationType.OPERATION_TYPE_ADD, key)
                    .setAmount(1)
                    .setIfPresent(true));
        }

        private void getRecord(String key) {
            checkOperation(script.createOperation(OperationType.OPERATION_TYPE_GET, key)
                    .setIfPresent(true));
        }

        private void checkOperation(Operation.Builder operation) {
            long startMillis = script.getNowMillis();
            Response response = sendRequest(script.createTransaction(operation));
            if (response.hasTransaction()
                    || response.getFailure().getCode() == FailureCode.FAILURE_CODE_CONDITION_FAILED) {
                checkPresence(operation.getKey(), startMillis, response.hasTransaction());
            }
        }

        private void scanRecords() {
            long startMillis = script.getNowMillis();
            Response response = sendRequest(script.customer
                    .createRequest()
                    .setScan(Scan.newBuilder().setLimit(100).setReverse(random.nextBoolean()))
                    .build());
            List<ByteString> keys = response.getScan().getRecordsList().stream()
                    .map(StoredRecord::getKey)
                    .toList();
            if (response.hasScan()) {
                List.copyOf(lifetimes.keySet()).forEach(key -> checkPresence(key, startMillis, keys.contains(key)));
            }
        }

        private void checkPresence(ByteString key, long startMillis, boolean isPresent) {
            Lifetime lifetime = lifetimes.get(key);
            if (lifetime != null
                    && (isPresent
                            ? startMillis > lifetime.maxMillis()
                            : script.getNowMillis() < lifetime.minMillis())) {
                throw new Violation(isPresent ? "late" : "early");
            } else if (lifetime != null && !isPresent) {
                lifetimes.put(key, new Lifetime(0, 0));
            }
        }

        /** The history checker knows no deadlines, so the call is not recorded. */
        private Response sendRequest(Request request) {
            return script.await(script.startUnrecordedCall(jurisdiction, request));
        }
    }
}
