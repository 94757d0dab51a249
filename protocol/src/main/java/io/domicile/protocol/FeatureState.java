package io.domicile.protocol;

import io.domicile.protocol.wire.NodeFeatures;
import java.util.Optional;

/**
 * How far the rollout of features has come. Neither set ever shrinks, so two states merge by union, whatever the versions
 * of their maps.
 *
 * @param required a node that has stored these never runs without them again
 * @param active every node of the cluster has stored these as required, so they may be used
 */
public record FeatureState(FeatureSet required, FeatureSet active) {
    public static final FeatureState NONE = createActive(FeatureSet.NONE);

    public FeatureState {
        required = required.mergeWith(active);
    }

    public static FeatureState createActive(FeatureSet features) {
        return new FeatureState(features, features);
    }

    public static FeatureState decode(NodeFeatures features) {
        return new FeatureState(FeatureSet.decode(features.getRequired()), FeatureSet.decode(features.getActive()));
    }

    public NodeFeatures encode(FeatureSet supported) {
        return NodeFeatures.newBuilder()
                .setSupported(supported.encode())
                .setRequired(required.encode())
                .setActive(active.encode())
                .build();
    }

    public boolean includes(FeatureState other) {
        return required.includes(other.required) && active.includes(other.active);
    }

    public FeatureState mergeWith(FeatureState other) {
        return includes(other)
                ? this
                : new FeatureState(required.mergeWith(other.required), active.mergeWith(other.active));
    }

    /**
     * Returns why two nodes of one jurisdiction that have stored these states must not open a link. It compares the required
     * features, because a leader can replicate entries of features that it does not know to be active.
     *
     * <p>Border links have no such check. Only a rollback leaves a whole jurisdiction behind, and only those links reveal it.
     */
    public Optional<String> findPeerRefusal(FeatureState other) {
        FeatureSet needed = required.mergeWith(other.required);
        FeatureSet lacking = required.includes(needed) ? other.required : required;
        return lacking.includes(needed)
                ? Optional.empty()
                : Optional.of("one of the two nodes has not stored " + lacking.describeLack(needed)
                        + " as required; see 'upgrade status'");
    }
}
