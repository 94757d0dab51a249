package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.BackupQuery;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A backup is not read at a wall time whose writes have later commit times. */
class TimeJumpTest {
    private static final long STEP_MILLIS = HOURS.toMillis(1);

    @Test
    void refusesWallTimeAfterArrivalFromFastClocks() {
        BackupHistoryTest.runWithoutChecker((script, agent) -> {
            script.initializeCustomer();
            script.cluster.listNodes(US).forEach(node -> node.machine.clock.stepWallClock(STEP_MILLIS));
            long earlierTime = BackupHistoryTest.awaitNewRestorePoint(script, agent);
            script.startMove(EU, US);
            script.waitUntil(
                    () -> script.cluster.monitor.getTracker(script.customer).getOwner() == US);
            script.runForMillis(1_000);
            script.startMove(US, EU);
            script.waitUntil(
                    () -> script.cluster.monitor.getTracker(script.customer).getOwner() == EU);
            script.runForMillis(1_000);
            script.write(EU, "key", "new");
            long wallTime = getWallTime(script) + MILLISECONDS.toMicros(500);
            script.runForMillis(5_000);

            assertThatThrownBy(() -> readValues(script, agent, wallTime))
                    .hasMessageContaining("have made commit times jump");
            assertThat(readValues(script, agent, agent.createReport().getRestorePoint()))
                    .containsExactly("new");
            readValues(script, agent, earlierTime);
        });
    }

    @Test
    void acceptsWallTimeDuringAbsenceOfAgentWithSlowClock() {
        BackupHistoryTest.runWithoutChecker((script, agent) -> {
            script.initializeCustomer();
            BackupHistoryTest.awaitNewRestorePoint(script, agent);
            agent.machine.pause();
            agent.machine.clock.stepWallClock(-STEP_MILLIS);
            script.write(EU, "key", "new");
            script.runForMillis(3_000);
            long wallTime = getWallTime(script);
            script.runForMillis(3_000);
            agent.machine.resume();
            script.waitUntil(() -> agent.createReport().getRestorePoint() > wallTime);

            assertThat(readValues(script, agent, wallTime)).containsExactly("new");
        });
    }

    /** To that node, the wall clocks of all regions seem to have stepped forward. */
    @Test
    void acceptsWallTimeDuringSuspensionOfOneNode() {
        BackupHistoryTest.runWithoutChecker((script, agent) -> {
            script.initializeCustomer();
            BackupHistoryTest.awaitNewRestorePoint(script, agent);
            Machine machine = script.getNode(EU, 2).machine;
            long monotonicNanos = machine.clock.getMonotonicNanos();
            machine.pause();
            script.write(EU, "key", "new");
            script.runForMillis(10_000);
            long wallTime = getWallTime(script);
            script.runForMillis(10_000);
            machine.clock.rewindMonotonicClock(monotonicNanos);
            machine.resume();
            script.runForMillis(10_000);

            assertThat(readValues(script, agent, wallTime)).containsExactly("new");
        });
    }

    private static long getWallTime(FaultScript script) {
        return MILLISECONDS.toMicros(ExpirySteps.getWallMillis(script));
    }

    static List<String> readValues(FaultScript script, SimulatedBackupAgent agent, long wallTime) {
        Digest digest = script.customer.digest();
        BackupQuery query = BackupQuery.newBuilder()
                .setTime(wallTime)
                .setIsWallTime(true)
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setLastDigestHigh(digest.high())
                .setLastDigestLow(digest.low())
                .build();
        return BackupTest.listValues(agent.getShard(digest).readPage(query).getCustomers(0));
    }
}
