package io.domicile.bench.load;

import static io.domicile.bench.load.ScriptedRun.READS;
import static io.domicile.bench.load.ScriptedRun.WRITES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.domicile.bench.FaultAction;
import io.domicile.bench.report.BenchReport;
import io.domicile.bench.workload.RunLimits;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.bench.workload.Workload;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scale figures that follow from the fault timeline, and their limits. */
class ScaleLimitsTest {
    private static final int OLD_NODE_ID = 1;
    private static final int NEW_NODE_ID = 10;

    private ScriptedRun run;

    @BeforeEach
    void createPassingRun() throws IOException {
        run = new ScriptedRun();
        run.addRequests(10, 1, READS, "eu-1", 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            105 |
            125 | latency_recovery_seconds (cluster): 30.0 exceeds 15.0
            195 | latency_recovery_seconds (cluster): not finished or not measured in this run
            """)
    void judgesTimeUntilP99IsNormalWhileNodeIsSlow(double lastSlowSeconds, String expectedFailure) throws Exception {
        run.addFault(100, FaultAction.SLOW, "eu-1-0");
        run.addFault(200, FaultAction.RESUME, "eu-1-0");
        for (int seconds = 5; seconds < 300; seconds += 10) {
            run.addRequests(10, seconds, READS, "eu-1", seconds > 100 && seconds <= lastSlowSeconds ? 140 : 8);
        }
        BenchReport report = executeWithLimit(ScaleFigure.LATENCY_RECOVERY_SECONDS, 15);
        assertThat(report.failedLimits()).isEqualTo(expectedFailure == null ? List.of() : List.of(expectedFailure));
    }

    @Test
    void slowRegionKeepsItsClientsLeavesFloorAndIsResumedAtEnd() throws Exception {
        run.addFault(100, FaultAction.SLOW, "eu-1");
        run.addRequests(1, 110, WRITES, "eu-2", 23);
        run.addRequest(110, READS, run.createCustomer("eu-1"), "eu-1", ScriptedRun.Reply.createAnswer(6, "eu-2"));
        BenchReport.Figures figures = run.execute().traffic().windows().get(11).total();
        assertThat(figures.writeOverFloor().maxMillis()).isCloseTo(23 - 20, within(0.1));
        assertThat(figures.readOverFloor().maxMillis()).isCloseTo(6 - 4, within(0.1));
        assertThat(run.cluster.injectedSteps).containsExactly("SLOW eu-1", "RESUME eu-1-0");
    }

    @ParameterizedTest
    @CsvSource({"SLOW, eu-1-0", "ADD_NODE, eu-1", "DRAIN, eu-1-0"})
    void explainsNoElection(FaultAction action, String target) throws Exception {
        run.addFault(100, action, target);
        run.cluster.winElections(101, "eu-2", 1);
        assertThat(run.execute().failedLimits()).containsExactly("elections_without_fault (cluster): 1.0 exceeds 0.0");
    }

    @Test
    void judgesRebuildRateOfWipedNode() throws Exception {
        run.addFault(100, FaultAction.WIPE, "eu-3");
        run.addFault(110, FaultAction.RESTART, "eu-3");
        BenchReport report = executeWithLimit(ScaleFigure.REBUILD_CUSTOMERS_PER_SECOND, 300_000);
        assertThat(report.failedLimits()).singleElement().asString().endsWith("is below 300000");
        assertThat(report.scale().get(ScaleFigure.REBUILD_CUSTOMERS_PER_SECOND)).isCloseTo(100_000, within(3_000.0));
        assertThat(report.scale().get(ScaleFigure.REBUILD_MEGABYTES_PER_SECOND)).isCloseTo(50, within(1.5));
        assertThat(report.scale()).doesNotContainKey(ScaleFigure.QUORUM_RECOVERY_SECONDS);
    }

    @Test
    void judgesTimeUntilRestartedJurisdictionHasLeaders() throws Exception {
        run.addFault(100, FaultAction.KILL, "eu");
        run.addFault(110, FaultAction.RESTART, "eu");
        BenchReport report = executeWithLimit(ScaleFigure.QUORUM_RECOVERY_SECONDS, 6);
        assertThat(report.failedLimits()).singleElement().asString().endsWith("exceeds 6.0");
        assertThat(report.scale().get(ScaleFigure.QUORUM_RECOVERY_SECONDS))
                .isCloseTo(run.cluster.leadSeconds, within(0.3));
        assertThat(report.scale()).doesNotContainKey(ScaleFigure.REBUILD_CUSTOMERS_PER_SECOND);
    }

    @Test
    void drainEndsWithLastChangeOfMapOnceNodeHasNoReplica() {
        Rebalance drain = new Rebalance(FaultAction.DRAIN, 0, RunClock.toNanos(1));
        assertThat(observeDrain(drain, 2, OLD_NODE_ID)).isNaN();
        assertThat(observeDrain(drain, 3, OLD_NODE_ID, NEW_NODE_ID)).isNaN();
        assertThat(observeDrain(drain, 8, NEW_NODE_ID)).isEqualTo(7);
        assertThat(observeDrain(drain, 20, NEW_NODE_ID)).isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"ADD_NODE, eu-1-0, must be a region", "DRAIN, eu-1, must be a node"})
    void refusesTargetOfWrongKind(FaultAction action, String target, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FaultRunner.Target.requireValidTarget(
                        ScriptedCluster.TOPOLOGY, new Workload.Fault(1, action, target)))
                .withMessageContaining(expectedMessage);
    }

    private BenchReport executeWithLimit(ScaleFigure figure, double limit) throws Exception {
        run.limits = new RunLimits(1000, 1000, 1000, 0, 0, 0, 0, 0, List.of(), Map.of(figure, limit));
        return run.execute();
    }

    /** Shows {@code drain} a map in which {@code nodeIds} hold every partition of eu-1, and returns its figure. */
    private static double observeDrain(Rebalance drain, double atSeconds, int... nodeIds) {
        List<Topology.Region> regions = new ArrayList<>(
                ScriptedCluster.TOPOLOGY.jurisdictions().getFirst().regions());
        regions.set(
                0,
                regions.getFirst()
                        .withNodes(List.of(
                                new Topology.Node(
                                        OLD_NODE_ID, "eu-1-0", "127.0.0.1", 0, 0, 0, Topology.NodeState.DRAINING),
                                new Topology.Node(NEW_NODE_ID, "eu-1-1", "127.0.0.1", 0, 0, 0))));
        List<Topology.Replica> replicas =
                new ArrayList<>(List.of(new Topology.Replica(1, 2, 1), new Topology.Replica(2, 3, 2)));
        for (int nodeId : nodeIds) {
            replicas.add(new Topology.Replica(replicas.size() + 1, nodeId, 0));
        }
        drain.observeTopology(
                ScriptedCluster.TOPOLOGY.withJurisdiction(
                        new Topology.Jurisdiction("eu", regions, 1, List.of(replicas, replicas))),
                RunClock.toNanos(atSeconds));
        Map<ScaleFigure, Double> figures = new EnumMap<>(ScaleFigure.class);
        drain.recordFigure(figures);
        return figures.get(ScaleFigure.DRAIN_SECONDS);
    }
}
