package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.MoveState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A replica that was down catches up from the leaders' logs while its backlog is within the limit, and merges otherwise. */
class LogRetentionTest {
    private static final int RETAINED_LOG_BYTES = 200_000;
    private static final int VALUE_BYTES = 5_000;
    private static final int NEIGHBOR_COUNT = 2_000;

    @Test
    void oneGroupMayUseTheLimitOfAllGroups() {
        runWithLargeStore(script -> {
            SimulatedNode follower = missWrites(script, RETAINED_LOG_BYTES / 2);

            restartNode(script, follower);

            assertThat(script.getCounter(follower, "merges_started")).isZero();
            assertThat(script.getCounter(follower, "entries_applied"))
                    .isGreaterThanOrEqualTo(RETAINED_LOG_BYTES / 2 / VALUE_BYTES);
        });
    }

    @Test
    void backlogBeyondTheLimitIsDroppedAndKeptAgainAfterTheMerge() {
        runWithLargeStore(script -> {
            SimulatedNode follower = missWrites(script, 2 * RETAINED_LOG_BYTES);
            assertThat(script.getCounter(script.getNode(EU, 0), "log_backlogs_dropped"))
                    .isEqualTo(1);
            restartNode(script, follower);
            assertThat(script.getCounter(follower, "merges_started")).isPositive();

            restartNode(script, missWrites(script, RETAINED_LOG_BYTES / 2));

            assertThat(script.getCounter(follower, "merges_started")).isZero();
        });
    }

    @Test
    void fewLargeEntriesAmongManyCustomersAreMerged() {
        assertThat(countMergesAfterWrites(4 * RETAINED_LOG_BYTES)).isPositive();
    }

    @Test
    void backlogBelowTheCostOfTheComparisonIsKept() {
        assertThat(countMergesAfterWrites(2 * RETAINED_LOG_BYTES)).isZero();
    }

    @Test
    void cutoverScrubsTheBacklog() {
        runWithLargeStore(createSettings().withBufferBytes(RETAINED_LOG_BYTES, 20 * RETAINED_LOG_BYTES), script -> {
            SimulatedNode follower = missWrites(script, 10 * VALUE_BYTES);
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.runForMillis(100);

            assertThat(script.getCounter(script.getNode(EU, 0), "entries_scrubbed"))
                    .isGreaterThanOrEqualTo(10);
            assertThat(script.getCounter(script.getNode(EU, 1), "entries_scrubbed"))
                    .isGreaterThanOrEqualTo(10);
            restartNode(script, follower);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    /** Only the cost of a merge limits the backlog, which stays below the cost of copying all customers. */
    private static long countMergesAfterWrites(int byteCount) {
        AtomicLong mergeCount = new AtomicLong();
        ShardSettings settings =
                createSettings().withBufferBytes(RETAINED_LOG_BYTES, RETAINED_LOG_BYTES, 100L * RETAINED_LOG_BYTES);
        FaultScript.runWithNeighbors(NEIGHBOR_COUNT, settings, script -> {
            SimulatedNode follower = missWrites(script, byteCount);
            restartNode(script, follower);
            mergeCount.set(script.getCounter(follower, "merges_started"));
        });
        return mergeCount.get();
    }

    private static void runWithLargeStore(Consumer<FaultScript> steps) {
        runWithLargeStore(createSettings(), steps);
    }

    private static void runWithLargeStore(ShardSettings settings, Consumer<FaultScript> steps) {
        FaultScript.run(settings, script -> {
            for (int index = 0; index < 3 * RETAINED_LOG_BYTES / VALUE_BYTES; index++) {
                script.write(EU, "stored" + index, "v".repeat(VALUE_BYTES));
            }
            script.runForMillis(2_000);
            steps.accept(script);
        });
    }

    /** Stops a follower, writes {@code byteCount} bytes, and returns the follower. */
    private static SimulatedNode missWrites(FaultScript script, int byteCount) {
        SimulatedNode follower = script.getNode(EU, 2);
        script.runForMillis(200);
        follower.holdDown(false);
        for (int index = 0; index < byteCount / VALUE_BYTES; index++) {
            script.write(EU, "key", "v".repeat(VALUE_BYTES));
        }
        script.runForMillis(2_000);
        return follower;
    }

    private static void restartNode(FaultScript script, SimulatedNode node) {
        node.release();
        script.waitUntilSettled();
    }

    private static ShardSettings createSettings() {
        ShardSettings defaults = ShardSettings.DEFAULT;
        return new ShardSettings(
                defaults.supportMillis(),
                RETAINED_LOG_BYTES,
                RETAINED_LOG_BYTES,
                defaults.chunkBytes(),
                defaults.maxPendingRequests(),
                defaults.maxTransfers(),
                defaults.idempotencyRetentionMillis(),
                defaults.homeFollowMillis(),
                defaults.scrubIntervalMillis(),
                defaults.busyRequestRate(),
                RETAINED_LOG_BYTES);
    }
}
