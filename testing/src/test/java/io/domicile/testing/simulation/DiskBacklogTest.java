package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica misses many checkpoints, and far more than a leader keeps in memory. */
class DiskBacklogTest {
    private static final int VALUE_BYTES = 2_000;
    private static final int MISSED_WRITE_COUNT = 100;
    private static final ShardSettings SETTINGS =
            FaultScript.createSettings(4_000).withBufferBytes(30_000, 5_000, ShardSettings.DEFAULT.maxBacklogBytes());

    /** A planted bug, the script that reveals it, and a part of the failure's description. */
    enum Bug {
        SUPERSEDED_ENTRY_SENT(
                new PlantedBug.Edit("core.raft.RetainedLog", "&& getTerm(index) == term", ""),
                DiskBacklogTest::supersedeEntries,
                "superseded contents on the follower"),
        TOMBSTONE_NOT_CHECKED(
                new PlantedBug.Edit(
                        "core.raft.RetainedLog",
                        "Objects.requireNonNullElse(stateMachine.filterEntry(entry), entry)",
                        "entry"),
                DiskBacklogTest::readBeforePurge,
                "missed contents on the follower"),
        RETAINED_SEGMENTS_NOT_PURGED(
                new PlantedBug.Edit(
                        "storage.wal.SpilledIndexes", "blockIndexes.set(OwnerIndex.getBlockIndex(row));", ""),
                DiskBacklogTest::readAfterPurge,
                "missed contents on the leader");

        final PlantedBug.Edit edit;
        final Consumer<FaultScript> steps;
        final String expectedFailure;

        Bug(PlantedBug.Edit edit, Consumer<FaultScript> steps, String expectedFailure) {
            this.edit = edit;
            this.steps = steps;
            this.expectedFailure = expectedFailure;
        }
    }

    /** Runs the script of a {@link Bug}, and describes its failure. */
    static final class BugRunner implements LongFunction<String> {
        @Override
        public String apply(long ordinal) {
            try {
                runWithLargeStore(Bug.values()[(int) ordinal].steps);
                return "";
            } catch (AssertionError | RuntimeException e) {
                return e + ", caused by " + e.getCause();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void scriptPassesWithoutItsBug(Bug bug) {
        runWithLargeStore(bug.steps);
    }

    @ParameterizedTest
    @EnumSource
    void findsPlantedBug(Bug bug, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(BugRunner.class, List.of(bug.edit), workDirectory)
                        .apply(bug.ordinal()))
                .contains(bug.expectedFailure);
    }

    @Test
    void formerFollowerSendsTheBacklogAfterASecondFailure() {
        runWithLargeStore(script -> {
            SimulatedNode follower = missWrites(script, script.getNode(EU, 2));
            follower.release();
            script.waitUntil(() -> script.getCounter(script.getNode(EU, 0), "backlog_entries_read") > 0);

            script.getNode(EU, 0).holdDown(true);
            long failureMillis = script.getNowMillis();
            script.write(EU, "key", "new");

            assertThat(script.getNowMillis() - failureMillis).isLessThan(3_000);
            assertThat(script.getCounter(script.getNode(EU, 1), "backlog_entries_read"))
                    .isGreaterThan(MISSED_WRITE_COUNT / 2);
            assertThat(script.getCounter(follower, "merges_started")).isZero();
            script.getNode(EU, 0).release();
            script.waitUntilSettled();
        });
    }

    @Test
    void damageInTheRetainedLogCausesAMerge() {
        runWithLargeStore(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            SimulatedNode follower = missWrites(script, script.getNode(EU, 2));
            leader.getDevice().disk.corruptBit(listSegmentPaths(leader).get(10), 20);

            follower.release();
            script.waitUntilSettled();

            assertThat(script.getCounter(leader, "backlog_reads_failed")).isPositive();
            assertThat(script.getCounter(follower, "merges_started")).isPositive();
        });
    }

    @Test
    void mergeAppliesNoSupersededEntry() {
        FaultScript.run(SETTINGS.withBufferBytes(30_000, 5_000, 0), script -> {
            SimulatedNode home = isolateHomeWithUncommittedEntries(script);
            missWrites(script, home);
            script.healLinks();

            home.release();
            script.waitUntilSettled();

            assertThat(script.getCounter(home, "merges_started")).isPositive();
            assertThat(script.read(EU, "uncommitted0")).as("superseded record").isEmpty();
        });
    }

    @Test
    void findsMergeThatCommitsSupersededEntries(@TempDir Path workDirectory) throws Exception {
        PlantedBug.Edit bug = new PlantedBug.Edit(
                "core.raft.RaftLog", "index > endIndexesByTerm.getOrDefault(getTerm(index), 0L)", "false");

        assertThatThrownBy(
                        MutatedProduct.loadTestMethod(getClass(), "mergeAppliesNoSupersededEntry", workDirectory, bug))
                .hasMessageContaining("superseded record");
    }

    @Test
    void fullDiskReleasesTheRetainedLog() {
        runWithLargeStore(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            SimulatedNode follower = missWrites(script, script.getNode(EU, 2));
            int segmentCount = listSegmentPaths(leader).size();

            leader.getDevice().disk.setCapacityBytes(leader.getDevice().disk.getUsedBytes());
            script.waitUntil(() -> {
                script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("key", "new"));
                script.runForMillis(500);
                return listSegmentPaths(leader).size() < segmentCount / 2;
            });

            assertThat(script.getCounter(leader, "log_backlogs_dropped")).isEqualTo(1);
            leader.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);
            follower.release();
            script.waitUntilSettled();
        });
    }

    private static void readAfterPurge(FaultScript script) {
        SimulatedNode leader = script.getNode(EU, 0);
        SimulatedNode follower = missWrites(script, script.getNode(EU, 2));
        assertThat(hasMissedContents(leader)).isTrue();
        int attempt = script.startMove(EU, US);
        script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
        script.runForMillis(5_000);
        assertThat(hasMissedContents(leader))
                .as("missed contents on the leader")
                .isFalse();

        follower.release();
        script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

        assertThat(script.getCounter(leader, "backlog_entries_purged")).isGreaterThanOrEqualTo(MISSED_WRITE_COUNT);
        assertThat(script.getCounter(follower, "merges_started")).isZero();
    }

    private static void readBeforePurge(FaultScript script) {
        SimulatedNode leader = script.getNode(EU, 0);
        SimulatedNode follower = missWrites(script, script.getNode(EU, 2));
        int attempt = script.startMove(EU, US);
        script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
        leader.getDevice().disk.delayQueues("log-maintenance", Duration.ofMillis(1_500));

        follower.release();
        script.waitUntil(() -> {
            script.runForMillis(20);
            assertThat(hasMissedContents(follower))
                    .as("missed contents on the follower")
                    .isFalse();
            return script.getCounter(leader, "backlog_entries_read") >= MISSED_WRITE_COUNT;
        });

        assertThat(script.getCounter(leader, "backlog_entries_purged")).isZero();
        leader.getDevice().disk.delayQueues("log-maintenance", Duration.ZERO);
        script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
    }

    private static SimulatedNode isolateHomeWithUncommittedEntries(FaultScript script) {
        SimulatedNode home = script.getNode(EU, 0);
        List<Machine> peers = List.of(script.getNode(EU, 1).machine, script.getNode(EU, 2).machine);
        script.cutLinks((from, to) -> from == home.machine && peers.contains(to));
        for (int index = 0; index < 5; index++) {
            script.askNodeWithNewId(home, script.createPut("uncommitted" + index, "u".repeat(200)).toBuilder());
        }
        long electionCount = script.sumCounters(EU, "elections_won");
        long groupCount = script.countLedGroups(home);
        script.waitUntil(() -> script.sumCounters(EU, "elections_won") >= electionCount + groupCount);
        return home;
    }

    private static void supersedeEntries(FaultScript script) {
        SimulatedNode home = isolateHomeWithUncommittedEntries(script);
        SimulatedNode follower = script.getNode(EU, 2);
        follower.holdDown(true);
        script.healLinks();
        missWrites(script, follower);

        follower.release();
        script.waitUntil(() -> {
            script.runForMillis(20);
            assertThat(follower.getDevice().disk.containsBytes("u".repeat(20).getBytes(UTF_8)))
                    .as("superseded contents on the follower")
                    .isFalse();
            return script.getCounter(follower, "entries_applied") >= MISSED_WRITE_COUNT;
        });
        script.waitUntilSettled();

        assertThat(script.getCounter(follower, "merges_started")).isZero();
        assertThat(script.getCounter(home, "backlog_entries_superseded")).isPositive();
    }

    /** A backlog that exceeds the store would be dropped. */
    private static void runWithLargeStore(Consumer<FaultScript> steps) {
        FaultScript.runWithNeighbors(1, SETTINGS, script -> {
            for (int index = 0; index < MISSED_WRITE_COUNT / 5; index++) {
                Request put = script.createPut("", "n".repeat(8 * VALUE_BYTES));
                Request.Builder request =
                        script.neighbors.getFirst().createRequest().setTransaction(put.getTransaction());
                request.getTransactionBuilder()
                        .getOperationsBuilder(0)
                        .setKey(ByteString.copyFromUtf8("stored" + index));
                assertThat(script.await(script.startUnrecordedCall(request.build()))
                                .hasTransaction())
                        .isTrue();
            }
            steps.accept(script);
        });
    }

    private static SimulatedNode missWrites(FaultScript script, SimulatedNode follower) {
        script.runForMillis(200);
        if (follower.isRunning()) {
            follower.holdDown(false);
        }
        for (int index = 0; index < MISSED_WRITE_COUNT; index++) {
            script.write(EU, "missed" + index, "v".repeat(VALUE_BYTES));
        }
        script.runForMillis(2_000);
        return follower;
    }

    private static boolean hasMissedContents(SimulatedNode node) {
        return node.getDevice().disk.containsBytes("v".repeat(20).getBytes(UTF_8));
    }

    private static List<String> listSegmentPaths(SimulatedNode node) {
        return node.getDevice().disk.listPaths().stream()
                .filter(path -> path.startsWith(SimulatedNode.LOG_DIRECTORY + "/segment-"))
                .toList();
    }
}
