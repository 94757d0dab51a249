package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.WorkChanges.getPartition;
import static io.domicile.testing.simulation.WorkChanges.proposeWork;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.ClosedTimes.Frontier;
import io.domicile.core.replica.TickProposer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Intent;
import io.domicile.protocol.wire.Work;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The reader is in {@code eu-3}, and the customer's home is {@code eu-1}. */
class ClosedTimeTest {
    private static final int READER_REGION = 2;

    static final List<Edit> RESOLVED_TIME_BUGS = List.of(
            new Edit("core.replica.TickProposer", "partition.getLogs().findFirstPendingTime(group)", "Long.MAX_VALUE"),
            new Edit(
                    "core.replica.TickProposer",
                    "partition.getDueWork().getOldestPrepareTime(group.getHome())",
                    "Long.MAX_VALUE"),
            new Edit(
                    "core.replica.ClosedTimes",
                    "Math.min(resolvedTime, ticks.resolvedTime)",
                    "Math.min(resolvedTime, ticks.pendingTicks.isEmpty() ? ticks.resolvedTime"
                            + " : ticks.pendingTicks.getLast().tick().getResolvedTime())"));

    /** Runs the test of the resolved time, and returns the name of the violated invariant. */
    static final class IntentRunner implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                new ClosedTimeTest().resolvedTimePassesAnIntentOnlyOnceItsResolutionIsClosed();
                return "";
            } catch (InvariantViolation violation) {
                return violation.getInvariant().name();
            }
        }
    }

    @Test
    void logsTicksOnlyOnRequest() {
        FaultScript.run(script -> {
            assertIdleLogs(script);
            assertThat(getFrontier(script)).isEqualTo(new Frontier(0, 0));

            ClosedTimeChecker.scheduleRequests(script.cluster, READER_REGION, 1);
            script.runForMillis(400);
            assertThat(getFrontier(script).closedTime()).isGreaterThan(getCommitTime(script));

            script.runForMillis(TickProposer.REQUEST_LIFETIME_MILLIS);
            assertIdleLogs(script);
        });
    }

    @Test
    void closesWritesAcrossARehomeATakeoverAndARestart() {
        FaultScript.run(script -> {
            ClosedTimeChecker.scheduleRequests(script.cluster, READER_REGION, 60_000);
            assertWriteCloses(script);

            script.call(EU, script.createRehome(1));
            assertWriteCloses(script);

            script.getNode(EU, 1).holdDown(true);
            script.runForMillis(3_000);
            assertWriteCloses(script);

            script.getNode(EU, 1).release();
            script.getNode(EU, READER_REGION).crash(true);
            script.waitUntilSettled();
            script.runForMillis(1_000);
            assertWriteCloses(script);
        });
    }

    @Test
    void closedTimeWaitsForAMarker() {
        FaultScript.run(script -> {
            ClosedTimeChecker.scheduleRequests(script.cluster, READER_REGION, 60_000);
            assertWriteCloses(script);
            SimulatedShard shard = script.getNode(EU, READER_REGION).findShard(0);
            Digest digest = script.customer.digest();
            long nextSequence = shard.store.getHeader(digest).getSequence() + 1;
            Frontier frontier = getFrontier(script);

            shard.execute(
                    () -> getPartition(script, shard.node).getDetachedChanges().addMarker(digest, nextSequence));
            script.runForMillis(3_000);

            assertThat(getFrontier(script)).isEqualTo(frontier);
            assertWriteCloses(script);
        });
    }

    /** The rounds have a length that puts the proposals at every phase of the ticks. */
    @Test
    void resolvedTimePassesAnIntentOnlyOnceItsResolutionIsClosed() {
        FaultScript.run(script -> {
            ClosedTimeChecker.scheduleRequests(script.cluster, READER_REGION, 60_000);
            for (int round = 0; round < 40; round++) {
                long prepareTime = proposeWork(
                        script,
                        script.customer.digest(),
                        time -> Work.newBuilder()
                                .setIntent(Intent.newBuilder().setPrepareTime(time))
                                .build());
                runWithOpenIntent(script, prepareTime, Long.MAX_VALUE, 400);
                assertThat(getFrontier(script).closedTime()).isGreaterThan(prepareTime);

                long resolutionTime = proposeWork(script, script.customer.digest(), _ -> null);
                runWithOpenIntent(script, prepareTime, resolutionTime, 503);
                assertThat(getFrontier(script).resolvedTime()).isGreaterThan(resolutionTime);
            }
        });
    }

    @ParameterizedTest
    @FieldSource("RESOLVED_TIME_BUGS")
    void findsPlantedBug(Edit bug, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(IntentRunner.class, List.of(bug), workDirectory)
                        .apply(0))
                .isEqualTo(Invariant.CLOSED_TIME.name());
    }

    private static void runWithOpenIntent(
            FaultScript script, long prepareTime, long resolutionTime, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            script.runForMillis(1);
            Frontier frontier = getFrontier(script);
            Environment.require(
                    frontier.resolvedTime()
                            <= (frontier.closedTime() < resolutionTime ? prepareTime : frontier.closedTime()),
                    Invariant.CLOSED_TIME,
                    () -> frontier + " passes the intent from " + prepareTime + " to " + resolutionTime);
        }
    }

    private static void assertWriteCloses(FaultScript script) {
        script.write(EU, "key", "at " + script.getNowMillis());
        script.runForMillis(250);
        long commitTime = getCommitTime(script);
        assertThat(getFrontier(script).closedTime()).isBetween(commitTime, commitTime + MILLISECONDS.toMicros(300));
    }

    private static void assertIdleLogs(FaultScript script) {
        script.runForMillis(1_000);
        List<RaftGroup> groups =
                getPartition(script, script.getNode(EU, READER_REGION)).getGroups();
        List<Long> lastIndexes = groups.stream().map(RaftGroup::getLastIndex).toList();
        script.runForMillis(2_000);
        assertThat(groups).map(RaftGroup::getLastIndex).isEqualTo(lastIndexes);
    }

    private static long getCommitTime(FaultScript script) {
        return script.cluster
                .monitor
                .getTracker(script.customer)
                .getLatestHeader(EU)
                .getCommitTime();
    }

    private static Frontier getFrontier(FaultScript script) {
        return getPartition(script, script.getNode(EU, READER_REGION))
                .getClosedTimes()
                .computeFrontier();
    }
}
