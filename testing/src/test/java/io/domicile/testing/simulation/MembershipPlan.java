package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.core.catalog.BalancerSettings;
import io.domicile.core.catalog.CatalogAgent;
import io.domicile.core.catalog.NodeMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * How the nodes of a run change.
 *
 * @param agentTickMillis the interval of the catalog agents and the operator; 0 if the run has neither
 * @param actions the kinds that the operator draws from
 * @param jurisdictions the indexes of those in which the operator acts
 * @param maxSpreadMillis the longest interval at which a node exchanges maps with another one
 */
record MembershipPlan(
        int agentTickMillis,
        BalancerSettings balancerSettings,
        List<Action> actions,
        List<Integer> jurisdictions,
        int meanActionGapMillis,
        int maxSpreadMillis) {
    static final MembershipPlan FIXED = new MembershipPlan(0, BalancerSettings.DEFAULT, List.of(), List.of(), 0, 0);
    static final int SPARES_PER_REGION = 4;

    /** What happens to a node, or to its region or catalog. */
    enum Action {
        ADD,
        /** The node is drained, sometimes with no legal target, and sometimes removed afterwards. */
        DRAIN,
        /** A drain is undone while it may be running. */
        UNDO,
        /** The node is drained, and then gets its partitions back. */
        RETURN,
        /** The node is down for longer than the dead node delay, and then returns. */
        OUTAGE,
        /** The node is gone for good. It is removed as dead, and its disks are retired. */
        DESTROY_NODE,
        REPLACE_REGION,
        CATALOG_OUTAGE
    }

    static MembershipPlan drawPlan(RandomGenerator random) {
        if (!drawChance(random, 0.4)) {
            return FIXED;
        }
        List<Action> actions = new ArrayList<>();
        double share = drawElement(random, List.of(0.3, 0.6, 1.0));
        for (Action action : Action.values()) {
            if (drawChance(random, share)) {
                actions.add(action);
            }
        }
        return new MembershipPlan(
                drawElement(random, List.of(150, 400, 400, (int) CatalogAgent.TICK_MILLIS)),
                new BalancerSettings(
                        drawChance(random, 0.7)
                                ? NodeMonitor.LIVENESS_TIMEOUT_MILLIS
                                : BalancerSettings.DEFAULT.deadNodeDelayMillis(),
                        random.nextInt(1, 5)),
                actions.isEmpty() ? List.of(Action.DRAIN) : actions,
                drawElement(random, List.of(List.of(0), List.of(1), List.of(0, 2), List.of(0, 1, 2))),
                drawLogUniform(random, 800, 6_000),
                drawLogUniform(random, 300, 3_000));
    }

    boolean runsAgents() {
        return agentTickMillis > 0;
    }
}
