package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScaleSimulationTest {
    @ParameterizedTest
    @ValueSource(ints = {9, 99})
    void survivesARegionLossWithBoundedIdleTraffic(int nodeCount) {
        ScaleSimulation.Report report = ScaleSimulation.runCluster(nodeCount / 9);

        assertThat(report.counters().get("shard.moves_done")).isPositive();
        // A node has two peers, and two more for each replica that the balancer has moved to it.
        assertThat(report.shardTraffic().meanPeerCount()).isBetween(2.0, 2.5);
        assertThat(report.shardTraffic().maxPeerCount()).isLessThanOrEqualTo(8);
        // Each peer gets 20 heartbeats and 20 replies per second. The catalog's replicas also exchange its entries.
        assertThat(report.shardTraffic().meanMessagesPerSecond()).isBetween(70.0, 100.0);
        // Only the nine replicas of the catalogs write. Each reports to two witnesses, at most twice per second.
        assertThat(report.borderTraffic().meanPeerCount() * nodeCount).isBetween(9.0, 9 * 2 * 2.01);
        assertThat(report.borderTraffic().meanMessagesPerSecond() * nodeCount).isBetween(9.0, 9 * 2 * 2 * 2.01);
        assertThat(report.catalogTraffic().meanMessagesPerSecond()).isBetween(0.5, 4.0);
    }
}
