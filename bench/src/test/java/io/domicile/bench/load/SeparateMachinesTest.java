package io.domicile.bench.load;

import static io.domicile.bench.load.ScriptedRun.READS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.domicile.bench.FaultAction;
import io.domicile.bench.report.BenchReport;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of a run whose nodes are remote: external faults, and generators that their hosts starve. */
class SeparateMachinesTest {
    private ScriptedRun run;

    @BeforeEach
    void createPassingRun() throws IOException {
        run = new ScriptedRun();
        run.byteSearch = null;
        run.cluster.hasExternalFaults = true;
        run.addRequests(2000, 1, READS, "eu-1", 1);
    }

    @ParameterizedTest
    @CsvSource({"117, 7", "119.99, 0", "120.4, 0", "126, 7"})
    void countsElectionsOnlyOutsideExternalLoss(double electionSeconds, long expectedCount) throws Exception {
        addExternalLoss();
        run.cluster.winElections(electionSeconds, "eu-2", 7);
        assertThat(run.execute().faults().withoutFault()).isEqualTo(new BenchReport.Elections(expectedCount, 0, 0));
    }

    @Test
    void timesReturnOfEachNodeFromScheduledStep() throws Exception {
        addExternalLoss();
        BenchReport.CatchUp catchUp = run.execute().faults().catchUps().getFirst();
        assertThat(catchUp.seconds()).isCloseTo(10, within(0.3));
        BenchReport.NodeReturn node = catchUp.nodes().get("eu-1-0");
        assertThat(node.answerSeconds()).isCloseTo(1, within(0.3));
        assertThat(node.caughtUpSeconds()).isCloseTo(10, within(0.3));
        assertThat(node.liveSeconds()).isCloseTo(30, within(0.3));
    }

    @ParameterizedTest
    @CsvSource({"0.26, 25, true", "0.26, 35, true", "0.26, 45, false", "0.26, 15, false", "0.25, 25, false"})
    void judgesNoRequestOfStarvedWindowOrNext(double stealFraction, double dropSeconds, boolean expectedHolds)
            throws Exception {
        run.windowStealFractions = List.of(0.0, 0.0, stealFraction);
        run.addDrop(dropSeconds, "eu-1");
        BenchReport report = run.execute();
        assertThat(report.holds()).isEqualTo(expectedHolds);
        assertThat(report.generators().getFirst().starvedMissCount()).isEqualTo(expectedHolds ? 1 : 0);
        assertThat(report.generators().getFirst().missCount()).isEqualTo(expectedHolds ? 0 : 1);
    }

    @Test
    void judgesStarvedWindowOnOneMachine() throws Exception {
        run.byteSearch = new BenchReport.ByteSearch(9, 1, ScriptedRun.CUSTOMER_COUNT);
        run.windowStealFractions = List.of(0.0, 0.0, 0.9);
        run.addDrop(25, "eu-1");
        assertThat(run.execute().holds()).isFalse();
    }

    @Test
    void countsViolationOfStarvedWindow() throws Exception {
        run.windowStealFractions = List.of(0.0, 0.0, 0.9);
        run.addRequest(25, READS, run.createCustomer("eu-2"), "eu-2", ScriptedRun.Reply.createAnswer(1, "us-1"));
        assertThat(run.execute().violationCounts()).containsKey("wrong_jurisdiction");
    }

    @ParameterizedTest
    @CsvSource({"500, false", "501, true"})
    void voidsRunWithOverOneFifthOfRequestsStarved(int starvedCount, boolean expectedVoid) throws Exception {
        run.windowStealFractions = List.of(0.0, 0.0, 0.9);
        run.addRequests(starvedCount, 25, READS, "eu-1", 1);
        BenchReport report = run.execute();
        assertThat(report.isVoid()).isEqualTo(expectedVoid);
        assertThat(report.holds()).isEqualTo(!expectedVoid);
    }

    @Test
    void holdsWithoutPassingAboveLatencyLimit() throws Exception {
        run.addRequests(1, 20, READS, "eu-2", 1000);
        BenchReport report = run.execute();
        assertThat(report.holds()).isTrue();
        assertThat(report.passed()).isFalse();
    }

    @Test
    void endsWaitAtRequestTimeout() throws Exception {
        run.addRequests(1, 20, READS, "eu-1", 16_500);
        assertThat(run.execute().traffic().total().longestReadOutageMillis()).isEqualTo(10_000);
    }

    @Test
    void computesStealFractionOfEachWindow() {
        StealMonitor monitor = new StealMonitor();
        LongStream.rangeClosed(-2, 20)
                .forEach(seconds -> monitor.shouldSpin(
                        new HostCounters(RunClock.toNanos(seconds), 8, 100 + 4.0 * Math.max(0, seconds - 10), null)));
        assertThat(monitor.computeWindowFractions(RunClock.toNanos(20), 2)).containsExactly(0.0, 0.5);
    }

    /** The pause precedes the generator's own step, as it does on a host whose clock is ahead. */
    private void addExternalLoss() {
        run.addFault(120, FaultAction.PAUSE, "eu-1");
        run.addFault(180, FaultAction.KILL, "eu-1");
        run.addFault(180, FaultAction.RESTART, "eu-1");
        run.clock.scheduleAt(119.95, () -> run.cluster.applyFault(FaultAction.PAUSE, "eu-1"));
        run.clock.scheduleAt(180, () -> run.cluster.applyFault(FaultAction.RESTART, "eu-1"));
    }
}
