package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.core.catalog.BalancerSettings;
import io.domicile.core.catalog.CatalogAgent;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.testing.history.HistoryChecker;
import io.domicile.testing.history.Violation;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import io.domicile.testing.simulation.TrafficMeter.Kind;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A cluster of a given size with the production timers. It starts, serves and moves customers, loses one region of each
 * jurisdiction, gets them back, and finally idles while its traffic is measured.
 */
final class ScaleSimulation {
    private static final int PARTITIONS_PER_NODE = 2;
    private static final int CUSTOMER_COUNT = 24;
    private static final int LOAD_MILLIS = 8_000;
    private static final int DECISION_MILLIS = 6_000;
    private static final int IDLE_SECONDS = 5;

    /** One kind of traffic of the idle cluster, over its nodes. */
    record Traffic(double meanPeerCount, int maxPeerCount, double meanMessagesPerSecond, int maxMessagesPerSecond) {}

    /** What a run has measured. */
    record Report(Traffic shardTraffic, Traffic borderTraffic, Traffic catalogTraffic, Map<String, Long> counters) {}

    private final Environment environment = new Environment(1, TraceLevel.NONE, System.out);
    private final Recorder recorder = new Recorder(environment);
    private final List<Customer> customers =
            Customer.drawCustomers(environment.createRandom("customers"), CUSTOMER_COUNT);
    private final Cluster cluster;

    private ScaleSimulation(int nodesPerRegion) {
        Scenario scenario = createScenario(
                createTopology(nodesPerRegion, PARTITIONS_PER_NODE * nodesPerRegion),
                new Scenario.Load(CUSTOMER_COUNT, 16, 100, 200, 0.02, 3, 1_000, 0.2, 0),
                List.of());
        cluster = new Cluster(environment, scenario, new Monitor(environment, customers));
    }

    /** Runs {@code 9 * nodesPerRegion} nodes, and throws if a check fails. */
    static Report runCluster(int nodesPerRegion) {
        ScaleSimulation simulation = new ScaleSimulation(nodesPerRegion);
        LogCapture.runCapturing(
                line -> require(Markers.findCustomers(line, true) == 0, Invariant.NO_CONTENTS_IN_LOGS, () -> line),
                simulation::runPhases);
        return new Report(
                simulation.describeTraffic(Kind.SHARD_FRAMES),
                simulation.describeTraffic(Kind.BORDER_FRAMES),
                simulation.describeTraffic(Kind.CLIENT_MESSAGES),
                simulation.environment.getCounters());
    }

    private void runPhases() {
        Workload workload = new Workload(cluster, recorder, customers);
        LivenessChecker liveness = new LivenessChecker(cluster, recorder, workload, customers, List.of());
        cluster.nodes.forEach(SimulatedNode::start);
        workload.start();
        environment.events.runForMillis(LOAD_MILLIS);

        // The regions differ by jurisdiction, so that one of them has the catalog's leader.
        List<SimulatedNode> lostNodes = cluster.nodes.stream()
                .filter(node -> node.machine.region == node.machine.jurisdiction)
                .toList();
        lostNodes.forEach(node -> node.holdDown(true));
        environment.events.runForMillis(LOAD_MILLIS / 2);
        workload.stop();
        environment.events.runForMillis(DECISION_MILLIS);
        liveness.awaitService();

        lostNodes.forEach(SimulatedNode::release);
        liveness.awaitSettledCluster();
        liveness.awaitService();
        liveness.awaitMoveReports();
        liveness.awaitEqualReplicas();
        List<Violation> violations = HistoryChecker.findViolations(recorder.getHistory());
        require(violations.isEmpty(), Invariant.HISTORY, violations::toString);

        // The reports of the last writes to their witnesses are not idle traffic.
        environment.events.runForMillis(IDLE_SECONDS * 1_000L);
        cluster.traffic.start();
        environment.events.runForMillis(IDLE_SECONDS * 1_000L);
        cluster.nodes.forEach(SimulatedNode::collectCounters);
    }

    private Traffic describeTraffic(Kind kind) {
        IntSummaryStatistics peers = cluster.traffic.countPeers(kind, cluster.nodes);
        IntSummaryStatistics messages = cluster.traffic.countSentMessages(kind, cluster.nodes);
        return new Traffic(
                peers.getAverage(),
                peers.getMax(),
                messages.getAverage() / IDLE_SECONDS,
                messages.getMax() / IDLE_SECONDS);
    }

    /** Returns a scenario with production timers and no faults, in which {@code spareJurisdictions} have spare nodes. */
    static Scenario createScenario(Topology topology, Scenario.Load load, List<Integer> spareJurisdictions) {
        return createScenario(topology, ShardSettings.DEFAULT, load, spareJurisdictions);
    }

    static Scenario createScenario(
            Topology topology, ShardSettings settings, Scenario.Load load, List<Integer> spareJurisdictions) {
        return new Scenario(
                topology,
                settings,
                new SegmentStoreSettings(32_768, 4_096, 512, 16_384, 4, 1 << 20, 32_768),
                SimulatedDisk.Settings.DEFAULT,
                0,
                0.001,
                0,
                false,
                LOAD_MILLIS,
                List.of(),
                0,
                0,
                false,
                load,
                new MembershipPlan(
                        (int) CatalogAgent.TICK_MILLIS,
                        BalancerSettings.DEFAULT,
                        List.of(),
                        spareJurisdictions,
                        0,
                        3_000));
    }

    static Topology createTopology(int nodesPerRegion, int partitionCount) {
        return createTopology(nodesPerRegion, partitionCount, FeatureSet.HIGHEST.level());
    }

    static Topology createTopology(int nodesPerRegion, int partitionCount, int featureLevel) {
        List<Topology.Jurisdiction> jurisdictions = new ArrayList<>();
        for (String jurisdiction : Scenario.JURISDICTIONS) {
            List<Topology.Region> regions = new ArrayList<>();
            while (regions.size() < Topology.REGION_COUNT) {
                String region = jurisdiction + "-" + (regions.size() + 1);
                int firstId = (jurisdictions.size() * Topology.REGION_COUNT + regions.size()) * nodesPerRegion;
                regions.add(new Topology.Region(
                        region,
                        IntStream.range(0, nodesPerRegion)
                                .mapToObj(index ->
                                        new Topology.Node(firstId + index, region + "-" + index, region, 0, 0, 0))
                                .toList()));
            }
            jurisdictions.add(new Topology.Jurisdiction(jurisdiction, regions)
                    .withFeatures(FeatureState.createActive(new FeatureSet(featureLevel, List.of()))));
        }
        return new Topology("simulation", partitionCount, 1, jurisdictions, List.of());
    }
}
