package io.domicile.testing.simulation;

import io.domicile.core.catalog.FeatureRollout;
import io.domicile.core.catalog.FeatureRollout.Step;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One run of {@code upgrade finalize} or {@code jurisdiction enable}, which a script advances step by step. */
final class RolloutOperator {
    static final List<Integer> ALL_JURISDICTIONS =
            IntStream.range(0, Scenario.JURISDICTIONS.size()).boxed().toList();

    private final FaultScript script;
    private final FeatureSet target;
    private final FeatureRollout rollout;
    private final Map<Integer, List<ShardStatus>> survey = new HashMap<>();

    RolloutOperator(FaultScript script, FeatureSet target) {
        this.script = script;
        this.target = target;
        rollout = new FeatureRollout(target, Scenario.JURISDICTIONS);
    }

    /** Returns the statuses as the server reports them, with the level of the node's release. */
    static List<ShardStatus> readStatuses(SimulatedNode node) {
        return node.getShards().stream()
                .map(shard -> {
                    ShardStatus.Builder status = shard.getStatus().toBuilder();
                    status.getFeaturesBuilder().getSupportedBuilder().setLevel(node.supportedLevel);
                    return status.build();
                })
                .toList();
    }

    /** Takes this node's answer to the next survey now. */
    void askNode(SimulatedNode node) {
        survey.putIfAbsent(node.nodeId, readStatuses(node));
    }

    /** Completes the survey, and returns the step without executing it. */
    Step planStep() {
        script.cluster.nodes.forEach(this::askNode);
        Step step = rollout.planStep(script.cluster.maps.getTopology(), survey);
        survey.clear();
        return step;
    }

    /** Executes {@code step} in the catalogs of {@code jurisdictions}. */
    void executeStep(Step step, List<Integer> jurisdictions) {
        boolean isUnrequired = !FeatureRollout.listUnrequiring(script.cluster.maps.getTopology(), target)
                .isEmpty();
        if (step == Step.REQUIRE || (step == Step.ACTIVATE && isUnrequired)) {
            jurisdictions.forEach(each -> editMap(each, false));
        }
        if (step == Step.ACTIVATE) {
            jurisdictions.forEach(each -> editMap(each, true));
        }
    }

    /** Runs until it plans {@code last}, or is blocked or done. It does not execute the returned step. */
    Step runUntil(Step last) {
        for (int count = 0; count < 600; count++) {
            Step step = planStep();
            if (step == last || step == Step.BLOCKED || step == Step.DONE) {
                return step;
            }
            executeStep(step, ALL_JURISDICTIONS);
            script.runForMillis(100);
        }
        throw new AssertionError("the rollout of " + target + " does not end");
    }

    private void editMap(int jurisdiction, boolean activates) {
        String name = Scenario.JURISDICTIONS.get(jurisdiction);
        MapEditor editor = new MapEditor(script.cluster, jurisdiction);
        editor.addEdit("raise the features to " + target, false, (stored, _) -> {
            Topology known = script.cluster
                    .maps
                    .getTopology()
                    .withJurisdiction(stored.jurisdictions().get(jurisdiction));
            return activates
                    ? FeatureRollout.activateFeatures(known, name, target)
                    : FeatureRollout.requireFeatures(known, name, target);
        });
        script.waitUntil(() -> editor.findPendingEdit() == null);
    }
}
