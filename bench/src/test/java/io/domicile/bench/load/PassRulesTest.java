package io.domicile.bench.load;

import static io.domicile.bench.FaultAction.KILL;
import static io.domicile.bench.FaultAction.PAUSE;
import static io.domicile.bench.FaultAction.RESTART;
import static io.domicile.bench.FaultAction.RESUME;
import static io.domicile.bench.load.ScriptedRun.MERCHANT_PAYMENTS;
import static io.domicile.bench.load.ScriptedRun.PROBES;
import static io.domicile.bench.load.ScriptedRun.READS;
import static io.domicile.bench.load.ScriptedRun.Reply.createAnswer;
import static io.domicile.bench.load.ScriptedRun.WRITES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.domicile.bench.LocalNode;
import io.domicile.bench.check.Customer;
import io.domicile.bench.load.ScriptedRun.Reply;
import io.domicile.bench.report.BenchReport;
import io.domicile.bench.report.LatencyBaseline;
import io.domicile.bench.workload.RunLimits;
import io.domicile.bench.workload.Workload;
import io.domicile.bench.workload.WorkloadReader;
import io.domicile.client.ClientErrors;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plants a failure of each pass rule in a run that otherwise passes, and expects exactly that rule to fail. In
 * {@code eu-1}, the floor is 0 ms for a read and 4 ms for a write.
 */
class PassRulesTest {
    private static final DomicileException UNAVAILABLE = new DomicileException(ErrorCode.UNAVAILABLE, "planted");

    private ScriptedRun run;
    private BenchReport report;

    @TempDir
    private Path directory;

    /** The requests are just within the p99 limits, and so many that one more changes no percentile. */
    @BeforeEach
    void createPassingRun() throws IOException {
        run = new ScriptedRun();
        run.addRequests(2000, 1, READS, "eu-1", 4.9);
        run.addRequests(2000, 1, WRITES, "eu-1", 13.9);
    }

    @Nested
    class Goodput {
        @Test
        void passesWithoutPlantedFailure() throws Exception {
            assertFailures();
            assertThat(report.goodputPerSecond()).isEqualTo(4000 / 300.0);
        }

        @Test
        void failsWithoutAnyAnswer() throws Exception {
            run = new ScriptedRun();
            assertFailures("answers (cluster)");
        }

        @Test
        void countsAnswerAfterTenSecondsAsMiss() throws Exception {
            run.addRequests(1, 20, READS, "eu-1", 10_001);
            assertFailures(listInEu1("reads", "misses", "read_outage_millis"));
            assertThat(report.traffic().total().answerCount()).isEqualTo(4000);
            assertThat(report.traffic().total().offeredCount()).isEqualTo(4001);
        }

        @Test
        void countsDropAsMiss() throws Exception {
            run.addDrop(20, "eu-1");
            assertFailures(listInEu1("reads", "misses"));
        }

        @Test
        void countsRequestThatNeverCompletesAsMiss() throws Exception {
            run.addRequest(20, WRITES, run.createCustomer("eu-1"), "eu-1");
            assertFailures(listInEu1("writes", "misses"));
        }

        @Test
        void judgesMissOfPlacementProbe() throws Exception {
            run.addRequest(20, PROBES, run.createCustomer("eu-1"), "eu-1");
            assertThat(listFailures()).contains("misses (stream placement)");
        }

        @Test
        void failsBelow99PercentOfOfferedLoad() throws Exception {
            run.addRequests(98, 20, MERCHANT_PAYMENTS, "us-1", 5);
            run.addRequests(2, 299.999, MERCHANT_PAYMENTS, "us-1", 5);
            assertFailures("goodput_percent (us-1)", "goodput_percent (stream merchant-payments)");
        }

        @Test
        void excludesWarmupBacklogAndProbesAndReportsEachWindow() throws Exception {
            run.addRequests(7, -0.002, READS, "eu-1", 4);
            run.addRequests(50, 15, READS, "eu-1", 1);
            run.addRequests(3, 15, PROBES, "eu-1", 5);
            run.deviceBytes = 2003 * 4096;
            assertFailures();
            assertThat(report.traffic().windows())
                    .hasSize(30)
                    .extracting(BenchReport.Window::goodputPerSecond)
                    .startsWith(400.0, 5.0, 0.0);
            assertThat(report.deviceBytesPerWrite()).isEqualTo(4096);
        }
    }

    @Nested
    class Latency {
        @Test
        void judgesP99PerRegion() throws Exception {
            run.addRequests(1, 20, READS, "eu-2", 5.1);
            run.addRequests(1, 20, WRITES, "eu-3", 20.1);
            assertFailures("read_p99_millis (eu-2)", "write_p99_millis (eu-3)");
        }

        @Test
        void judgesP99PerStream() throws Exception {
            run.addRequests(1, 20, MERCHANT_PAYMENTS, "eu-1", 14.1);
            assertFailures("write_p99_millis (stream merchant-payments)");
        }

        @Test
        void judgesP999() throws Exception {
            run.addRequests(3, 20, READS, "eu-1", 51);
            run.addRequests(3, 20, WRITES, "eu-1", 55);
            assertFailures(
                    "p999_millis (eu-1 reads)",
                    "p999_millis (eu-1 writes)",
                    "p999_millis (stream reads reads)",
                    "p999_millis (stream writes writes)");
        }

        @Test
        void addsNeitherRedirectNorDistantLeaderToFloor() throws Exception {
            run.addRequest(20, READS, run.createCustomer("eu-2"), "eu-2", createAnswer(20, "eu-2", "eu-3"));
            run.addRequest(20, READS, run.createCustomer("eu-3"), "eu-3", createAnswer(20, "eu-2"));
            assertFailures("read_p99_millis (eu-2)", "read_p99_millis (eu-3)");
            assertExcess(report.traffic().regions().get("eu-3").readOverFloor(), 20);
        }

        @Test
        void addsRoundTripToHomeAndOneRefusalToFloor() throws Exception {
            run.addRequest(20, WRITES, run.createCustomer("eu-3"), "eu-2", createAnswer(20 + 10 + 2, "eu-3"));
            Reply refusal = new Reply(
                    4,
                    null,
                    ClientErrors.createRefusal(
                            "eu", createAnswer(0, "us-2", "us-2").trace()));
            run.addRequest(20, READS, run.createCustomer("eu-2"), "us-1", refusal, createAnswer(3, "eu-2"));
            assertFailures();
            assertExcess(report.traffic().regions().get("eu-3").writeOverFloor(), 2);
            assertExcess(report.traffic().regions().get("eu-2").readOverFloor(), 3);
        }

        @Test
        void usesStandInUntilRestartedRegionLeadsAgain() throws Exception {
            addBankTimeline();
            Customer customer = run.createCustomer("eu-1");
            run.addRequest(135, WRITES, customer, "eu-1", createAnswer(20 + 1, "eu-2"));
            run.addRequest(205, WRITES, customer, "eu-1", createAnswer(20 + 2, "eu-2"));
            run.addRequest(215, WRITES, customer, "eu-1", createAnswer(4 + 3, "eu-1"));
            assertFailures();
            assertExcess(report.traffic().windows().get(13).total().writeOverFloor(), 1);
            assertExcess(report.traffic().windows().get(20).total().writeOverFloor(), 2);
            assertExcess(report.traffic().windows().get(21).total().writeOverFloor(), 3);
        }

        @Test
        void exemptsOnlyFiveSecondsOfJurisdictionThatLostRegion() throws Exception {
            addBankTimeline();
            run.addRequests(1, 124.9, READS, "eu-2", 1000);
            run.addRequests(1, 125.1, READS, "eu-3", 6);
            run.addRequests(1, 181, WRITES, "eu-3", 31);
            run.addRequests(1, 121, READS, "us-1", 6);
            assertFailures("read_p99_millis (eu-3)", "write_p99_millis (eu-3)", "read_p99_millis (us-1)");
        }

        @Test
        void clientsLearnOfFaultAfterItHappens() throws Exception {
            addBankTimeline();
            List<Integer> clientRegions = new ArrayList<>();
            for (double seconds : new double[] {120.1, 120.3}) {
                run.clock.scheduleAt(seconds, () -> clientRegions.add(run.regions.findLiveRegion(0)));
            }
            assertFailures();
            assertThat(clientRegions).containsExactly(0, 1);
        }

        @ParameterizedTest
        @CsvSource({"34.5, true", "35.5, false"})
        void addsLimitToPercentileOfBaseline(double latencyMillis, boolean expectedPassed) throws Exception {
            run.baseline = LatencyBaseline.readBaseline(writeBaseline(30), readBank(1000));
            run.addRequests(1, 20, READS, "us-1", latencyMillis);
            assertThat(run.execute().passed()).isEqualTo(expectedPassed);
        }

        @ParameterizedTest
        @CsvSource({"30, 500, must have 2% of the rate", "11000, 1000, has a violation or a miss"})
        void refusesOverloadedBaseline(double latencyMillis, double rate, String expectedMessage) throws Exception {
            Path file = writeBaseline(latencyMillis);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> LatencyBaseline.readBaseline(file, readBank(rate)))
                    .withMessageContaining(expectedMessage);
        }

        @ParameterizedTest
        @CsvSource({
            "0.6, 6, true, true",
            "0.5, 6, true, false",
            "0.6, 6, false, false",
            "0.6, 2000, true, false",
            "0.6, 1, true, false"
        })
        void voidsLocalRunWithStealThatFailsOnlyLatencyLimits(
                double stealCores, double latencyMillis, boolean isLocal, boolean expectedVoid) throws Exception {
            run.stealCores = stealCores;
            run.byteSearch = isLocal ? run.byteSearch : null;
            run.addRequests(1, 20, READS, "eu-2", latencyMillis);
            report = run.execute();
            assertThat(report.isVoid()).isEqualTo(expectedVoid);
            assertThat(report.passed()).isEqualTo(latencyMillis < 5);
            assertThat(report.renderText().contains("VOID")).isEqualTo(expectedVoid);
        }

        @Test
        void doesNotVoidRunWithViolation() throws Exception {
            run.stealCores = 1;
            run.addRequest(20, READS, run.createCustomer("eu-2"), "eu-2", createAnswer(6, "us-1"));
            assertFailures("read_p99_millis (eu-2)", "wrong_jurisdiction");
            assertThat(report.isVoid()).isFalse();
        }

        private Path writeBaseline(double latencyMillis) throws Exception {
            ScriptedRun lightRun = new ScriptedRun();
            lightRun.rate = 20;
            lightRun.addRequests(1, 20, READS, "us-1", latencyMillis);
            return Files.write(
                    directory.resolve("report.json"), Json.createMapper().writeValueAsBytes(lightRun.execute()));
        }

        private static Workload readBank(double rate) throws IOException {
            return WorkloadReader.readWorkload("bank").applyOverrides(32, null, rate, null, null);
        }

        private static void assertExcess(BenchReport.Percentiles excess, double expectedMillis) {
            assertThat(excess.maxMillis()).isCloseTo(expectedMillis, within(0.2));
        }
    }

    @Nested
    class Outages {
        @Test
        void judgesReadAndWriteOutageAfterRegionLoss() throws Exception {
            addBankTimeline();
            run.addRequests(1, 120, READS, "eu-1", 4000);
            run.addRequests(1, 120, WRITES, "eu-2", 1501);
            run.addRequests(1, 120, WRITES, "eu-3", 1499);
            assertFailures(
                    "read_outage_millis (eu-1)",
                    "read_outage_millis (stream reads)",
                    "write_outage_millis (eu-2)",
                    "write_outage_millis (stream writes)");
        }

        @ParameterizedTest
        @CsvSource({
            "true, 1, 4999,",
            "true, 1, 5001, move_stall_millis",
            "true, 0, 1501, read_outage_millis",
            "false, 1, 1499,",
            "false, 1, 1501, write_outage_millis"
        })
        void judgesChangingCustomerByStallAndOutage(
                boolean isMove, int stream, double latencyMillis, String expectedLimit) throws Exception {
            Customer customer = run.createCustomer("eu-2");
            customer.getResidence().beginChange(isMove);
            run.addRequest(20, stream, customer, "eu-2", createAnswer(latencyMillis, "eu-2"));
            assertThat(listFailures().stream()
                            .map(failure -> failure.split(" ")[0])
                            .distinct()
                            .toList())
                    .isEqualTo(Optional.ofNullable(expectedLimit).stream().toList());
        }

        @Test
        void exemptsJurisdictionWhileItLacksQuorum() throws Exception {
            addQuorumLoss();
            Customer customer = run.createCustomer("eu-3");
            run.addRequests(1, 20, WRITES, "eu-3", 10);
            run.addRequest(70, WRITES, customer, "eu-3", new Reply(10_000, null, UNAVAILABLE));
            run.addRequest(115, WRITES, customer, "eu-3", createAnswer(6000, "eu-3"));
            run.addDrop(80, "eu-3");
            run.cluster.rehomeError = Optional.of(UNAVAILABLE);
            run.addRehome(70, run.createCustomer("eu-3"));
            run.cluster.winElections(121, "eu-3", 3);
            assertFailures();
            assertThat(report.traffic().total().exemptCount()).isEqualTo(2);
        }

        @ParameterizedTest
        @CsvSource({"59, eu-1, misses (eu-1)", "121, eu-1, misses (eu-1)", "80, us-1, misses (us-1)"})
        void countsMissOutsideQuorumLossAlsoInExemptRegion(double atSeconds, String home, String expectedFailure)
                throws Exception {
            run.limits = new RunLimits(0, 0, 0, 0, 0, 0, 0, 0, List.of("eu-1", "eu-2", "eu-3", "us-1"), Map.of());
            addQuorumLoss();
            run.addDrop(atSeconds, home);
            assertThat(listFailures()).contains(expectedFailure);
        }

        @Test
        void judgesOutageThatOutlastsQuorumLoss() throws Exception {
            addQuorumLoss();
            run.addRequests(1, 118, WRITES, "eu-1", 4000);
            assertFailures(listInEu1("writes", "write_outage_millis"));
        }

        @Test
        void rejectsWriteThatIsAcknowledgedWithoutQuorum() throws Exception {
            addQuorumLoss();
            run.addRequests(1, 80, WRITES, "eu-3", 10);
            assertFailures("write_without_quorum");
        }

        private void addQuorumLoss() {
            run.addFault(60, PAUSE, "eu-1");
            run.addFault(60, KILL, "eu-2");
            run.addFault(120, RESUME, "eu-1");
            run.addFault(120, RESTART, "eu-2");
        }
    }

    @Nested
    class Recovery {
        /** The restarted node had won as many elections before its restart, so its counter ends where it was. */
        @ParameterizedTest
        @CsvSource({"20, us-1", "121, us-1", "150, eu-2", "185, eu-2", "185, eu-1", "250, eu-3"})
        void countsElectionThatNoFaultExplains(double atSeconds, String region) throws Exception {
            addBankTimeline();
            run.cluster.winElections(-10, region, 1);
            run.cluster.winElections(120.5, "eu-2", 12);
            run.cluster.winElections(atSeconds, region, 1);
            assertFailures("elections_without_fault (cluster)");
            assertThat(report.faults().withoutFault().electionCount()).isOne();
        }

        @Test
        void countsShardThatIsUnreachableWithoutFault() throws Exception {
            run.cluster.crashRegion(200, "br-1");
            assertFailures("unreachable_shards_without_fault (cluster)");
        }

        @ParameterizedTest
        @CsvSource({"59, true", "61, false", "1000, false"})
        void limitsCatchUp(double catchUpSeconds, boolean expectedPassed) throws Exception {
            addBankTimeline();
            run.cluster.catchUpSeconds = catchUpSeconds;
            assertThat(listFailures()).isEqualTo(expectedPassed ? List.of() : List.of("catch_up_seconds (eu-1)"));
        }
    }

    @Nested
    class Placement {
        @ParameterizedTest
        @CsvSource({"0.01, false, true", "0.01, true, false", "10.1, false, false", "1000, false, false"})
        void failsRehomeThatIsRefusedLateOrUnanswered(double seconds, boolean isRefused, boolean expectedPassed)
                throws Exception {
            run.cluster.rehomeSeconds = seconds;
            run.cluster.rehomeError = Optional.of(UNAVAILABLE).filter(_ -> isRefused);
            run.addRehome(20, run.createCustomer("eu-1"));
            assertThat(listFailures()).isEqualTo(expectedPassed ? List.of() : List.of("failed_rehomes (cluster)"));
        }

        @ParameterizedTest
        @CsvSource({"119, eu-1, 1", "119.9, eu-1, 0", "124, eu-2, 0", "126, eu-2, 1", "121, us-1, 1", "190, eu-1, 1"})
        void reportsRehomeStallWithAndWithoutLoss(double atSeconds, String home, long expectedCountOutsideLoss)
                throws Exception {
            addBankTimeline();
            run.setPaymentReply(createAnswer(200, home));
            run.addRehome(atSeconds, run.createCustomer(home));

            BenchReport.Placements placements = run.execute().placements();

            assertThat(placements.rehomeStall().count()).isOne();
            assertThat(placements.rehomeStall().maxMillis()).isCloseTo(200, within(2.0));
            assertThat(placements.rehomeStallOutsideLoss().count()).isEqualTo(expectedCountOutsideLoss);
        }

        @Test
        void limitsTimeToDoneWhileHoldersAreUp() throws Exception {
            addBankTimeline();
            run.cluster.moveSeconds = 5.1;
            run.addMove(20, run.createCustomer("eu-1"));
            run.addMove(130, run.createCustomer("eu-2"));
            run.addMove(200, run.createCustomer("eu-3"));
            for (String home : List.of("us-1", "us-2", "us-3", "br-1")) {
                run.addMove(130, run.createCustomer(home));
            }
            assertThat(listFailures())
                    .containsExactlyInAnyOrderElementsOf(
                            List.of("eu-1", "eu-3", "us-1", "us-2", "us-3", "br-1").stream()
                                    .map(region -> "move_done_p99_millis (" + region + ")")
                                    .toList());
        }

        @Test
        void rejectsMoveThatNeverFinishes() throws Exception {
            addBankTimeline();
            run.cluster.moveSeconds = 1000;
            run.addMove(130, run.createCustomer("eu-2"));
            assertFailures("unfinished_move");
        }

        @ParameterizedTest
        @CsvSource({"22.5, true", "23.5, false"})
        void searchesSourceWhenMoveReportsDone(double erasureSeconds, boolean expectedPassed) throws Exception {
            Customer customer = run.createCustomer("eu-1");
            Path dataDirectory = Files.createDirectory(directory.resolve("data"));
            Path copy = Files.write(dataDirectory.resolve("segment"), customer.createLedgerValue(0));
            Files.write(
                    dataDirectory.resolve("other"), run.createCustomer("eu-1").createLedgerValue(0));
            run.cluster.localNodes.add(new LocalNode(
                    "eu-3-0", "eu", Files.createDirectory(directory.resolve("node")), dataDirectory, null, null));
            run.addMove(20, customer);
            run.clock.scheduleAt(
                    erasureSeconds, () -> assertThat(copy.toFile().delete()).isTrue());
            assertThat(listFailures()).isEqualTo(expectedPassed ? List.of() : List.of("foreign_copy"));
            assertThat(report.moveChecks()).isEqualTo(new BenchReport.MoveChecks(1, 1));
        }

        @Test
        void verifiesReceiptsOfSample() throws Exception {
            run.cluster.receiptError = Optional.of("planted");
            for (double atSeconds : new double[] {20, 20.1, 30}) {
                run.addMove(atSeconds, run.createCustomer("eu-1"));
            }
            assertFailures("invalid_receipt");
            assertThat(report.violationCount()).isEqualTo(2);
        }

        @Test
        void failsIfByteSearchCannotSeeResidents() throws Exception {
            run.byteSearch = new BenchReport.ByteSearch(9, 1, 0);
            assertFailures("residents_found_percent (byte search)");
        }
    }

    private void addBankTimeline() {
        run.addFault(120, PAUSE, "eu-1");
        run.addFault(180, KILL, "eu-1");
        run.addFault(180, RESTART, "eu-1");
    }

    private static String[] listInEu1(String stream, String... limitNames) {
        return List.of(limitNames).stream()
                .flatMap(name -> List.of(name + " (eu-1)", name + " (stream " + stream + ")").stream())
                .toArray(String[]::new);
    }

    private void assertFailures(String... expectedFailures) throws Exception {
        assertThat(listFailures()).containsExactlyInAnyOrder(expectedFailures);
    }

    /** Executes the run, and returns the name and scope of each failed limit and the kind of each violation. */
    private List<String> listFailures() throws Exception {
        report = run.execute();
        List<String> failures = new ArrayList<>(report.violationCounts().keySet());
        report.failedLimits().forEach(line -> failures.add(line.substring(0, line.indexOf(':'))));
        assertThat(report.passed()).isEqualTo(failures.isEmpty());
        return failures;
    }
}
