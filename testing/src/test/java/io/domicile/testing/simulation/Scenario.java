package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The parameters that a seed draws before it runs.
 *
 * @param maxBatchNanos how long a shard may collect events before it flushes
 * @param faults the kinds that this run draws from; a kind that occurs twice is twice as likely
 * @param lossProbability of a frame between nodes, apart from any fault
 * @param reordersFrames frames on one lane may overtake each other, apart from any fault
 * @param endsDegraded after the faults, one survivable fault per jurisdiction stays, under which service must resume
 */
record Scenario(
        Topology topology,
        ShardSettings shardSettings,
        SegmentStoreSettings storeSettings,
        SimulatedDisk.Settings diskSettings,
        int maxBatchNanos,
        double maxClockDrift,
        double lossProbability,
        boolean reordersFrames,
        int durationMillis,
        List<FaultKind> faults,
        int meanFaultGapMillis,
        int maxFaultMillis,
        boolean endsDegraded,
        Load load,
        MembershipPlan membership) {
    static final List<String> JURISDICTIONS = List.of("eu", "us", "br");

    /** Clocks drift in both directions, so two rates differ by the 10% that leases assume. */
    private static final double MAX_CLOCK_DRIFT = 0.05;

    /** The workload's parameters. */
    record Load(
            int customerCount,
            int recordWorkerCount,
            int maxThinkMillis,
            int maxValueBytes,
            double rehomeProbability,
            int moveWorkerCount,
            int maxMoveGapMillis,
            double abortProbability,
            double eraseProbability) {}

    static Scenario drawScenario(Environment environment, int feedRetentionSeconds) {
        RandomGenerator random = environment.createRandom("scenario");
        boolean combinesFeatures = environment.combinesFeatures();
        MembershipPlan membership = MembershipPlan.drawPlan(random);
        ShardSettings shardSettings = new ShardSettings(
                ShardSettings.DEFAULT.supportMillis(),
                drawLogUniform(random, 2_000, 100_000),
                drawLogUniform(random, 100, 100_000),
                drawLogUniform(random, 400, 16_000),
                drawChance(random, 0.2) ? random.nextInt(2, 8) : 1_000,
                drawElement(random, List.of(1, 1, 2, ShardSettings.DEFAULT.maxTransfers())),
                ShardSettings.DEFAULT.idempotencyRetentionMillis(),
                drawChance(random, 0.3) ? drawLogUniform(random, 20, 1_000) : ShardSettings.DEFAULT.homeFollowMillis(),
                drawElement(random, List.of(10L, 50L, ShardSettings.DEFAULT.scrubIntervalMillis())),
                drawElement(random, List.of(0, ShardSettings.DEFAULT.busyRequestRate())),
                drawChance(random, 0.5)
                        ? drawLogUniform(random, 100, 100_000)
                        : ShardSettings.DEFAULT.maxBacklogBytes());
        int extentBytes = drawLogUniform(random, 256, 8_192);
        SegmentStoreSettings storeSettings = new SegmentStoreSettings(
                drawElement(random, List.of(4_096, 16_384, 32_768)),
                extentBytes,
                drawLogUniform(random, 64, extentBytes),
                drawLogUniform(random, 2_000, 64_000),
                random.nextInt(1, 5),
                drawElement(random, List.of(0, 2_000, 1 << 20)),
                0);
        storeSettings = storeSettings.withCacheBytes(
                storeSettings.cacheBytes(), Math.clamp(4 * storeSettings.cacheBytes(), 0, 64 << 10));
        int maxTaskNanos = drawLogUniform(random, 200_000, 20_000_000);
        Load load = new Load(
                random.nextInt(combinesFeatures ? 2 : 1, 7),
                random.nextInt(2, 9),
                drawLogUniform(random, 30, 500),
                drawLogUniform(random, 30, combinesFeatures ? 20_000 : 1_500),
                drawElement(random, List.of(0.0, 0.02, 0.1, 0.3)),
                drawElement(random, List.of(0, 1, 2, 2, 3, 4)),
                drawLogUniform(random, 300, 5_000),
                drawElement(random, List.of(0.0, 0.2, 0.6)),
                drawElement(random, List.of(0.0, 0.0, 0.1)));
        return new Scenario(
                BackupPhases.drawBackups(
                        FeedConsumer.enableFeeds(
                                drawTopology(random, environment.getFeatureLevel()), feedRetentionSeconds),
                        environment),
                shardSettings,
                storeSettings,
                new SimulatedDisk.Settings(SimulatedDisk.Settings.DEFAULT.sectorBytes(), 50_000, maxTaskNanos),
                drawElement(random, List.of(0, 0, 200_000, 2_000_000)),
                drawElement(random, List.of(0.0, 0.001, 0.02, MAX_CLOCK_DRIFT)),
                drawElement(random, List.of(0.0, 0.0, 0.002, 0.02)),
                drawChance(random, 0.3),
                random.nextInt(6_000, membership.runsAgents() ? 30_000 : 18_000),
                drawFaults(random),
                drawLogUniform(random, 150, 2_500),
                drawLogUniform(random, 800, 8_000),
                drawChance(random, 0.25),
                load,
                membership);
    }

    /** A run with few kinds of faults reaches states that a mix of all would keep interrupting. */
    private static List<FaultKind> drawFaults(RandomGenerator random) {
        double share = drawElement(random, List.of(0.15, 0.3, 0.6, 1.0));
        List<FaultKind> faults = new ArrayList<>();
        for (FaultKind kind : FaultKind.values()) {
            for (int weight = drawChance(random, share) ? random.nextInt(1, 4) : 0; weight > 0; weight--) {
                faults.add(kind);
            }
        }
        // A suspended machine notices the lost time by its wall clock, so leases assume that the two do not coincide.
        FaultKind excluded = random.nextBoolean() ? FaultKind.SUSPENSION : FaultKind.WALL_CLOCK_STEP;
        faults.removeIf(kind -> kind == excluded);
        return faults;
    }

    private static Topology drawTopology(RandomGenerator random, int featureLevel) {
        int shardCount = drawChance(random, 0.15) ? 2 : 1;
        double secondNodeProbability = drawChance(random, 0.2) ? 0.4 : 0;
        int partitionsPerShard = secondNodeProbability > 0 || drawChance(random, 0.3) ? 2 : 1;
        List<Topology.Jurisdiction> jurisdictions = new ArrayList<>();
        int nodeId = 0;
        for (String jurisdiction : JURISDICTIONS) {
            List<Topology.Region> regions = new ArrayList<>();
            for (int regionIndex = 0; regionIndex < Topology.REGION_COUNT; regionIndex++) {
                String region = jurisdiction + "-" + (regionIndex + 1);
                List<Topology.Node> nodes = new ArrayList<>();
                for (int count = drawChance(random, secondNodeProbability) ? 2 : 1; nodes.size() < count; ) {
                    String name = region + "-" + nodes.size();
                    nodes.add(new Topology.Node(nodeId++, name, name, 0, 0, 0));
                }
                regions.add(new Topology.Region(region, nodes));
            }
            jurisdictions.add(new Topology.Jurisdiction(jurisdiction, regions)
                    .withFeatures(FeatureState.createActive(new FeatureSet(featureLevel, List.of()))));
        }
        return new Topology("simulation", shardCount * partitionsPerShard, shardCount, jurisdictions, List.of());
    }
}
