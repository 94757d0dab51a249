package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.state.Customers;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Commit times follow the median wall clock, and increase whatever the clocks do. */
class CommitTimeTest {
    private static final long STEP_MILLIS = DAYS.toMillis(1);
    private static final long TOLERANCE_MILLIS = 600;

    /** What follows a change that was stamped one day ahead, and the bug that would let the next time go back. */
    enum Event {
        TAKEOVER(
                CommitTimeTest::stopLeader,
                new Edit(
                        "core.replica.GroupStorage",
                        "hybridClock.observeTime(appended.getCommitTime());",
                        "if (identity.home() == identity.localReplica().region()) hybridClock.observeTime(appended.getCommitTime());")),
        RESTART(
                CommitTimeTest::restartNodes,
                new Edit("core.replica.GroupStorage", "hybridClock.observeTime(entry.getCommitTime());", "")),
        RESTART_AFTER_CHECKPOINT(
                CommitTimeTest::restartNodes, new Edit("core.replica.Checkpointer", "hybridClock.persistTime();", "")),
        MERGE(CommitTimeTest::rebuildLeader, new Edit("core.merge.Merge", "firstPage.getHybridTime()", "0")),
        REHOME_BY_COPY(
                CommitTimeTest::rehomeAcrossCutLink,
                new Edit("core.runtime.HybridClock", "Math.max(highestTime, previousTime)", "highestTime")),
        ARRIVAL(
                CommitTimeTest::moveAbroad,
                new Edit("core.move.ChunkStager", "finalState.getCommitTime()", "0"),
                new Edit("core.move.Destination", "decision.getDepartureTime()", "0")),
        RECOVERY(
                CommitTimeTest::recoverFromOneRegion,
                new Edit("core.replica.Partition", "return stamped.build();", "return change;"));

        private final Consumer<FaultScript> steps;
        private final List<Edit> edits;

        Event(Consumer<FaultScript> steps, Edit... edits) {
            this.steps = steps;
            this.edits = List.of(edits);
        }

        void runScript() {
            ShardSettings settings = this == RESTART_AFTER_CHECKPOINT
                    ? FaultScript.createCheckpointingSettings()
                    : ShardSettings.DEFAULT;
            FaultScript.runWithNeighbors(1, settings, script -> {
                // An agent's next report would raise every counter to the time in the catalog's header.
                script.cluster.listNodes(EU).forEach(node -> node.getAgent().stop());
                long startMillis = getCorrectWallMillis(script);
                steps.accept(script);
                assertThat(writeAndGetCommitMillis(script)).isGreaterThan(startMillis + STEP_MILLIS - TOLERANCE_MILLIS);
            });
        }
    }

    /** Runs the event with the given ordinal, and returns the name of the violated invariant. */
    static final class EventRunner implements LongFunction<String> {
        @Override
        public String apply(long ordinal) {
            try {
                Event.values()[(int) ordinal].runScript();
                return "";
            } catch (InvariantViolation violation) {
                return violation.getInvariant().name();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void timesIncreaseAfterAllClocksStepBack(Event event) {
        event.runScript();
    }

    @ParameterizedTest
    @EnumSource
    void findsPlantedBug(Event event, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(EventRunner.class, event.edits, workDirectory)
                        .apply(event.ordinal()))
                .isEqualTo(Invariant.COMMIT_TIME.name());
    }

    @ParameterizedTest
    @CsvSource({"0,1", "0,-1", "1,1", "1,-1"})
    void oneWrongClockMovesNoTimeEvenWithARegionDown(int wrongRegion, int stepSign) {
        FaultScript.run(script -> {
            script.getNode(EU, wrongRegion).machine.clock.stepWallClock(stepSign * STEP_MILLIS);
            script.runForMillis(5_000);
            assertThat(writeAndGetCommitMillis(script))
                    .isCloseTo(getCorrectWallMillis(script), within(TOLERANCE_MILLIS));

            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(10_000);
            assertThat(writeAndGetCommitMillis(script))
                    .isCloseTo(getCorrectWallMillis(script), within(TOLERANCE_MILLIS));
        });
    }

    @Test
    void changeIsNotDatedBeforeItsRequestIfTheClocksAreCorrect() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            long wallMillis = nodes.stream()
                    .mapToLong(node -> node.machine.clock.getWallMillis())
                    .max()
                    .orElseThrow();
            nodes.forEach(node -> node.machine.clock.stepWallClock(wallMillis - node.machine.clock.getWallMillis()));
            for (SimulatedNode leader : nodes) {
                script.call(EU, script.createRehome(leader.machine.region));
                script.runForMillis(3_000);
                long sentMillis = leader.machine.clock.getWallMillis();

                assertThat(script.await(script.askNodeWithNewId(leader, script.createPut("other", "new").toBuilder()))
                                .hasTransaction())
                        .isTrue();

                assertThat(MICROSECONDS.toMillis(script.cluster
                                .monitor
                                .getTracker(script.customer)
                                .getLatestHeader(EU)
                                .getCommitTime()))
                        .isBetween(sentMillis, leader.machine.clock.getWallMillis());
            }
        });
    }

    @Test
    void arrivalFollowsDepartureFromJurisdictionWithFastClocks() {
        FaultScript.run(script -> {
            PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);
            script.cluster.listNodes(EU).forEach(node -> node.machine.clock.stepWallClock(5_000));
            script.runForMillis(500);

            script.startMove(EU, US);
            script.waitUntil(
                    () -> tracker.getLatestHeader(US) != null && Customers.isResident(tracker.getLatestHeader(US)));

            assertThat(tracker.getLatestHeader(US).getCommitTime())
                    .isGreaterThan(tracker.getLatestHeader(EU)
                            .getPlacement()
                            .getMoves(0)
                            .getDepartureTime());
        });
    }

    private static void stopLeader(FaultScript script) {
        changeNeighborAhead(script);
        script.getNode(EU, 0).holdDown(true);
    }

    private static void restartNodes(FaultScript script) {
        changeNeighborAhead(script);
        script.cluster.listNodes(EU).forEach(node -> node.holdDown(true));
        script.cluster.listNodes(EU).forEach(CommitTimeTest::startWithoutAgent);
        script.waitUntilSettled();
    }

    private static void rebuildLeader(FaultScript script) {
        changeNeighborAhead(script);
        replaceDisks(List.of(script.getNode(EU, 0)));
        script.waitUntilSettled();
    }

    private static void rehomeAcrossCutLink(FaultScript script) {
        List<Machine> ends = List.of(script.getNode(EU, 0).machine, script.getNode(EU, 1).machine);
        script.cutLinks((from, to) -> ends.contains(from) && ends.contains(to));
        runWithFastClocks(script, () -> script.write(EU, "key", "ahead"));
        assertThat(script.call(EU, script.createRehome(1)).hasPlacement()).isTrue();
    }

    private static void moveAbroad(FaultScript script) {
        runWithFastClocks(script, () -> script.write(EU, "key", "ahead"));
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
    }

    private static void recoverFromOneRegion(FaultScript script) {
        changeNeighborAhead(script);
        replaceDisks(List.of(script.getNode(EU, 0), script.getNode(EU, 1)));
        script.recoverJurisdiction(EU, () -> {});
    }

    private static void replaceDisks(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.holdDown(true));
        nodes.forEach(node -> node.replaceDevice(true));
        nodes.forEach(CommitTimeTest::startWithoutAgent);
    }

    private static void startWithoutAgent(SimulatedNode node) {
        node.release();
        node.getAgent().stop();
    }

    /** The neighbor shares the customer's group, so only the shard's counter carries its time to the customer. */
    private static void changeNeighborAhead(FaultScript script) {
        Request pin = script.neighbors
                .getFirst()
                .createRequest()
                .setRehome(Rehome.newBuilder().setHome(0).setPinned(true))
                .build();
        runWithFastClocks(
                script,
                () -> assertThat(script.await(script.startUnrecordedCall(pin)).hasPlacement())
                        .isTrue());
    }

    private static void runWithFastClocks(FaultScript script, Runnable action) {
        script.cluster.listNodes(EU).forEach(node -> node.machine.clock.stepWallClock(STEP_MILLIS));
        script.runForMillis(500);
        action.run();
        script.cluster.listNodes(EU).forEach(node -> node.machine.clock.stepWallClock(-STEP_MILLIS));
        script.runForMillis(3_000);
    }

    private static long writeAndGetCommitMillis(FaultScript script) {
        PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);
        script.write(tracker.getOwner(), "key", "at " + script.getNowMillis());
        return MICROSECONDS.toMillis(tracker.getLatestHeader(tracker.getOwner()).getCommitTime());
    }

    private static long getCorrectWallMillis(FaultScript script) {
        return script.getNode(EU, 0).machine.clock.getUnsteppedWallMillis();
    }
}
