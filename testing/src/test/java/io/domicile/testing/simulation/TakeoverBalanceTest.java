package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code eu-1} is down, and {@code eu-2} leads all its groups. */
class TakeoverBalanceTest {
    @ParameterizedTest
    @CsvSource({"30, 0", "52, 3"})
    void survivorThatBecomesBusyHandsHalfOfTheGroupsToLessBusyOne(int normalPercent, int expectedCount) {
        LoadModel.runAtUtilization(10, model -> {
            FaultScript script = model.script;
            SimulatedNode leader = script.getNode(EU, 1);
            SimulatedNode other = script.getNode(EU, 2);
            // The elections of a restart put entries into every log, which the cut-off node lacks.
            script.cutLinks((from, to) -> from == other.machine || to == other.machine);
            script.getNode(EU, 0).crash(false);
            script.runForMillis(8_000);
            script.getNode(EU, 0).holdDown(true);
            script.healLinks();
            script.runForMillis(5_000);
            assertThat(countTakenGroups(script, leader)).isEqualTo(PARTITION_COUNT);

            model.setUtilization(normalPercent);
            model.runForMillis(10_000);

            assertThat(countTakenGroups(script, other)).isEqualTo(expectedCount);
            assertThat(script.getCounter(leader, "handovers_for_load")).isEqualTo(expectedCount);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            script.getNode(EU, 0).release();
            script.waitUntilSettled();
        });
    }

    @ParameterizedTest
    @CsvSource({"35, 0", "45, 3"})
    void survivorThatWillBeBusyHandsGroupsOverRightAfterTheElection(int percent, int expectedCount) {
        FaultScript.run(script -> {
            script.cluster.listNodes(EU).forEach(node -> node.findShard(0).setUtilization(percent));
            script.runForMillis(2_000);

            pauseHomeSoThatSecondRegionWins(script);
            script.runForMillis(600);

            assertThat(List.of(
                            countTakenGroups(script, script.getNode(EU, 1)),
                            countTakenGroups(script, script.getNode(EU, 2))))
                    .containsExactlyInAnyOrder((long) expectedCount, (long) PARTITION_COUNT - expectedCount);
        });
    }

    /** The delay changes which survivor notices first, and so whether the elections or the handovers divide the groups. */
    @ParameterizedTest
    @CsvSource({"0", "13", "26", "39"})
    void busySurvivorsThatBothCampaignShareTheGroups(int delayMillis) {
        FaultScript.run(script -> {
            script.cluster.listNodes(EU).forEach(node -> node.findShard(0).setUtilization(45));
            script.runForMillis(2_000 + delayMillis);

            script.getNode(EU, 0).machine.pause();
            script.runForMillis(600);

            assertThat(countTakenGroups(script, script.getNode(EU, 1))).isEqualTo(3);
            assertThat(countTakenGroups(script, script.getNode(EU, 2))).isEqualTo(3);
        });
    }

    @Test
    void busySurvivorHandsGroupsOverBeforeItSendsAClaim() {
        FaultScript.run(script -> {
            SimulatedNode second = script.getNode(EU, 1);
            SimulatedNode third = script.getNode(EU, 2);
            script.cluster.listNodes(EU).forEach(node -> node.findShard(0).setUtilization(45));
            script.runForMillis(2_000);
            pauseHomeSoThatSecondRegionWins(script);
            while (countTakenGroups(script, second) + countTakenGroups(script, third) == 0
                    && script.getNowMillis() < 60_000) {
                script.runForMillis(1);
            }
            script.runForMillis(5);

            assertThat(script.getCounter(second, "handovers_for_load") + script.getCounter(third, "handovers_for_load"))
                    .isEqualTo(3);
        });
    }

    /** Survivors with equal logs that campaign at the same time share the groups by the tie-break, without a handover. */
    private static void pauseHomeSoThatSecondRegionWins(FaultScript script) {
        script.getNode(EU, 0).machine.pause();
        script.getNode(EU, 2).findShard(0).skipTicks(45);
    }

    private static long countTakenGroups(FaultScript script, SimulatedNode node) {
        return script.listGroups(node).stream()
                .filter(group -> group.getLeading() && group.getHome() == 0 && group.getPartition() < PARTITION_COUNT)
                .count();
    }
}
