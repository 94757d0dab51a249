package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.domicile.protocol.Deadlines;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.KnownBugException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Deadlines while region 2 is down or congested, and one of the other two wall clocks is wrong. The customer's leader is in region 0. */
class TwoClocksTest {
    private static final long TOLERANCE_MILLIS = 1_000;

    @ParameterizedTest
    @CsvSource({"0,-120000", "0,120000", "1,-120000", "1,120000"})
    void restartedLeaderLearnsWhichClockIsRight(int wrongRegion, long stepMillis) {
        FaultScript.run(script -> {
            script.runForMillis(2_000);
            script.getNode(EU, 2).holdDown(true);
            script.getNode(EU, wrongRegion).machine.clock.stepWallClock(stepMillis);
            restartNodes(script, List.of(0));

            assertTimeToLive(script);
        });
    }

    @Test
    void refusesDeadlinesAfterSuspensionOfLeader() {
        FaultScript.run(script -> {
            suspendLeaderPastDeadline(script);
            waitUntilHomeLeads(script);

            assertRefusals(script);
            script.getNode(EU, 2).release();
            script.waitUntilSettled();
            assertThat(countTokens(script)).isZero();
        });
    }

    @Test
    @ExpectedToFail(
            value = "A restarted node adopts the reference of a peer whose clocks have stood still",
            withExceptions = KnownBugException.class)
    void servesNoExpiredRecordAfterSuspensionOfLeaderAndRestartOfPeer() {
        FaultScript.run(script -> {
            suspendLeaderPastDeadline(script);
            restartNodes(script, List.of(1));

            Response scan = ExpirySteps.sendRequest(script, ExpirySteps.createScan(script, "token"));
            KnownBugException.checkPromise(
                    () -> assertThat(scan.getScan().getRecordsList()).isEmpty());
        });
    }

    @Test
    @ExpectedToFail(value = "Deadlines follow the median of three clocks", withExceptions = KnownBugException.class)
    void twoFastClocksExpireNoRecordEarly() {
        FaultScript.run(script -> {
            ExpirySteps.putRecord(script, "token", "value", 100);

            List.of(1, 2)
                    .forEach(region -> script.getNode(EU, region).machine.clock.stepWallClock(120_000));
            script.runForMillis(10_000);

            Response scan = ExpirySteps.sendRequest(script, ExpirySteps.createScan(script, "token"));
            KnownBugException.throwIf(
                    scan.hasScan() && scan.getScan().getRecordsCount() == 0, "the record has expired");
        });
    }

    @Test
    void congestedLinkBesideSlowClockShortensNoTimeToLive() {
        FaultScript.run(script -> {
            Machine leader = script.getNode(EU, 0).machine;
            leader.clock.stepWallClock(-120_000);
            script.runForMillis(3_000);
            for (int delayMillis = 100; delayMillis <= 1_400; delayMillis += 100) {
                script.cluster.network.setQueueingDelay(script.getNode(EU, 2).machine, leader, delayMillis);
                script.runForMillis(500);
            }

            assertTimeToLive(script);
        });
    }

    /** The first delayed heartbeat can arrive before the first delayed reply. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 30})
    void suddenCongestionBesideSlowClockShortensNoTimeToLive(int phaseMillis) {
        FaultScript.run(script -> {
            Machine leader = script.getNode(EU, 0).machine;
            leader.clock.stepWallClock(-120_000);
            script.runForMillis(3_000 + phaseMillis);
            script.cluster.network.setQueueingDelay(script.getNode(EU, 2).machine, leader, 1_400);
            script.runForMillis(1_600);

            assertTimeToLive(script);
        });
    }

    @Test
    void delayedHeartbeatsDoNotLowerTheMedianForGood() {
        FaultScript.run(script -> {
            Machine leader = script.getNode(EU, 0).machine;
            leader.clock.stepWallClock(-120_000);
            script.runForMillis(3_000);
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            leader.pause();
            script.runForMillis(10_000);
            leader.resume();
            waitUntilHomeLeads(script);

            assertTimeToLive(script);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {-120_000, 120_000})
    void refusesWhatDependsOnTheClocksIfNeitherNodeKnowsWhichIsRight(long stepMillis) {
        FaultScript.run(script -> {
            ExpirySteps.putRecord(script, "token", "value", stepMillis < 0 ? 2 : 100);
            script.getNode(EU, 2).holdDown(true);
            script.getNode(EU, 0).machine.clock.stepWallClock(stepMillis);
            restartNodes(script, List.of(0, 1));

            assertRefusals(script);
            script.write(EU, "key", "new");
            assertThat(script.sumCounters(EU, "records_expired")).isZero();
            script.getNode(EU, 2).release();
            script.waitUntilSettled();
            assertThat(countTokens(script)).isEqualTo(stepMillis < 0 ? 0 : 1);
        });
    }

    private static void suspendLeaderPastDeadline(FaultScript script) {
        script.runForMillis(2_000);
        script.getNode(EU, 2).holdDown(true);
        script.runForMillis(3_000);
        ExpirySteps.putRecord(script, "token", "value", 18);
        Runnable resume = StoppedClockTest.stopClocks(script.getNode(EU, 0).machine);
        script.runForMillis(20_000);
        resume.run();
    }

    private static void assertRefusals(FaultScript script) {
        for (Request request : List.of(script.createGet("token"), ExpirySteps.createPut(script, "new", "", 60))) {
            assertThat(ExpirySteps.sendRequest(script, request).getFailure().getDetail())
                    .contains("the wall clocks of the other two disagree");
        }
    }

    private static void restartNodes(FaultScript script, List<Integer> regions) {
        regions.forEach(region -> script.getNode(EU, region).holdDown(true));
        script.runForMillis(3_000);
        regions.forEach(region -> script.getNode(EU, region).release());
        waitUntilHomeLeads(script);
    }

    private static void waitUntilHomeLeads(FaultScript script) {
        script.runForMillis(3_000);
        script.waitUntil(() -> script.listGroups(script.getNode(EU, 0)).stream()
                .allMatch(group -> group.getHome() != 0 || (group.hasLeaderRegion() && group.getLeaderRegion() == 0)));
    }

    private static void assertTimeToLive(FaultScript script) {
        ExpirySteps.putRecord(script, "token", "value", 3);
        Response scan = ExpirySteps.sendRequest(script, ExpirySteps.createScan(script, "token"));
        assertThat(Deadlines.decodeDeadline(scan.getScan().getRecords(0).getExpiresAtMillis()))
                .isCloseTo(ExpirySteps.getWallMillis(script) + 3_000, within(TOLERANCE_MILLIS));
        script.runForMillis(3_000 + TOLERANCE_MILLIS);
        assertThat(countTokens(script)).isZero();
    }

    private static int countTokens(FaultScript script) {
        Response scan = ExpirySteps.sendRequest(script, ExpirySteps.createScan(script, "token"));
        assertThat(scan.hasScan()).isTrue();
        return scan.getScan().getRecordsCount();
    }
}
