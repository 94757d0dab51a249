package io.domicile.core.catalog;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One run of {@code upgrade finalize} or {@code jurisdiction enable}. It derives each step from a survey of all shards.
 * The features become required in every map, and active once every node has stored that. A new run completes an
 * interrupted one.
 *
 * <p>Two consecutive surveys must show that. A node can lose its disk after it has answered, and return with the previous
 * release. If that follows its answer to the second survey, every other node already refuses its links.
 */
public final class FeatureRollout {
    private static final int CONFIRMING_SURVEY_COUNT = 2;

    /** What the caller must do next. */
    public enum Step {
        /** Give up, because of {@link #listObstacles}. */
        BLOCKED,
        /** Store {@link #requireFeatures} in each catalog. */
        REQUIRE,
        /** Start a new survey. */
        WAIT,
        /** Store {@link #activateFeatures} in each catalog. */
        ACTIVATE,
        DONE
    }

    private final FeatureSet target;
    private final List<String> jurisdictions;
    private boolean hasRequired;
    private int confirmationCount;

    /** The run covers the nodes of {@code jurisdictions} that are not removed. */
    public FeatureRollout(FeatureSet target, List<String> jurisdictions) {
        this.target = target;
        this.jurisdictions = List.copyOf(jurisdictions);
    }

    /** {@code survey} has the statuses of each node's shards, by node id. It must have begun after the previous one ended. */
    public Step planStep(Topology topology, Map<Integer, List<ShardStatus>> survey) {
        if (isActive(topology, survey)) {
            return Step.DONE;
        } else if (!listObstacles(topology, survey).isEmpty()) {
            confirmationCount = 0;
            return Step.BLOCKED;
        } else if (!hasRequired) {
            hasRequired = true;
            return Step.REQUIRE;
        }
        confirmationCount = isStoredByAll(topology, survey) ? confirmationCount + 1 : 0;
        return confirmationCount == CONFIRMING_SURVEY_COUNT ? Step.ACTIVATE : Step.WAIT;
    }

    /** Names each node that has not answered, or lacks a feature. */
    public List<String> listObstacles(Topology topology, Map<Integer, List<ShardStatus>> survey) {
        List<String> obstacles = new ArrayList<>();
        for (Topology.Node node : listMembers(topology)) {
            List<ShardStatus> shards = survey.getOrDefault(node.id(), List.of());
            if (shards.size() < topology.shardCount()) {
                obstacles.add("node " + node.name() + " did not answer");
                continue;
            }
            FeatureSet supported =
                    FeatureSet.decode(shards.getFirst().getFeatures().getSupported());
            if (!supported.includes(target)) {
                obstacles.add("node " + node.name() + " runs without " + supported.describeLack(target));
            }
        }
        return obstacles;
    }

    /** Returns whether each jurisdiction has answered, and every answer has the features as active. */
    public boolean isActive(Topology topology, Map<Integer, List<ShardStatus>> survey) {
        return jurisdictions.stream().allMatch(name -> {
            List<ShardStatus> shards =
                    listStatuses(topology.findJurisdiction(name).orElseThrow(), survey);
            return !shards.isEmpty()
                    && shards.stream()
                            .allMatch(shard -> FeatureState.decode(shard.getFeatures())
                                    .active()
                                    .includes(target));
        });
    }

    /** Returns the next version of the map. A repeat raises the version too, since only a newer map reaches the nodes abroad. */
    public static Topology.Jurisdiction requireFeatures(Topology topology, String jurisdiction, FeatureSet features) {
        return raiseFeatures(topology, jurisdiction, new FeatureState(features, FeatureSet.NONE));
    }

    /** Like {@link #requireFeatures}. Each jurisdiction's operator must have required them, which its map shows. */
    public static Topology.Jurisdiction activateFeatures(Topology topology, String jurisdiction, FeatureSet features) {
        List<String> pending = listUnrequiring(topology, features);
        if (!pending.isEmpty()) {
            throw new IllegalArgumentException(
                    "the maps of " + pending + " do not require the features yet; repeat the command");
        }
        return raiseFeatures(topology, jurisdiction, FeatureState.createActive(features));
    }

    /** Lists the jurisdictions whose maps do not require {@code features}. */
    public static List<String> listUnrequiring(Topology topology, FeatureSet features) {
        return topology.jurisdictions().stream()
                .filter(map -> !map.features().required().includes(features))
                .map(Topology.Jurisdiction::name)
                .toList();
    }

    /** Throws an {@link IllegalArgumentException} unless the map's active level allows an added jurisdiction. */
    public static void requireAddableJurisdiction(Topology.Jurisdiction map) {
        if (map.features().active().level() < FeatureSet.ADDED_JURISDICTIONS_LEVEL) {
            throw new IllegalArgumentException(
                    "an added jurisdiction needs feature level %d, but %s is at level %d; run 'upgrade finalize' first"
                            .formatted(
                                    FeatureSet.ADDED_JURISDICTIONS_LEVEL,
                                    map.name(),
                                    map.features().active().level()));
        }
    }

    private static Topology.Jurisdiction raiseFeatures(Topology topology, String jurisdiction, FeatureState state) {
        Topology.Jurisdiction map = topology.findJurisdiction(jurisdiction).orElseThrow();
        if (!state.required().jurisdictions().isEmpty()) {
            requireAddableJurisdiction(map);
        }
        return new MapDraft(topology, map.withFeatures(state)).build(map.version() + 1);
    }

    /** A shard with a newer map may have links to a node that the survey has left out. */
    private boolean isStoredByAll(Topology topology, Map<Integer, List<ShardStatus>> survey) {
        return jurisdictions.stream()
                .map(name -> topology.findJurisdiction(name).orElseThrow())
                .allMatch(map -> listStatuses(map, survey).stream()
                        .allMatch(shard -> shard.getRecovery().getMapVersion() <= map.version()
                                && FeatureState.decode(shard.getFeatures())
                                        .required()
                                        .includes(target)));
    }

    private List<Topology.Node> listMembers(Topology topology) {
        return jurisdictions.stream()
                .flatMap(name -> topology.findJurisdiction(name).orElseThrow().listMembers().stream())
                .toList();
    }

    private static List<ShardStatus> listStatuses(Topology.Jurisdiction map, Map<Integer, List<ShardStatus>> survey) {
        return map.listMembers().stream()
                .flatMap(node -> survey.getOrDefault(node.id(), List.of()).stream())
                .toList();
    }
}
