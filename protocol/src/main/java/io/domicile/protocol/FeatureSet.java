package io.domicile.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.domicile.protocol.wire.Features;
import java.util.List;
import java.util.stream.Stream;

/**
 * What every node of the cluster must have before any node may use it.
 *
 * @param level a feature level, which includes all lower ones
 * @param jurisdictions the names of jurisdictions that were added to the running cluster
 */
public record FeatureSet(
        int level,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<String> jurisdictions) {
    /** The formats of release 0.4.0, except those of a higher level. */
    public static final FeatureSet NONE = new FeatureSet(0, List.of());

    /** Level 1 adds {@link Topology#addedJurisdictions} and {@link #jurisdictions} to topology files and maps. */
    public static final int ADDED_JURISDICTIONS_LEVEL = 1;

    /** Level 2 adds the entries, messages and files that release 0.4.0 cannot read. */
    public static final int RELEASE_0_5_LEVEL = 2;

    /** Level 3 adds the entries, messages and files that release 0.5.0 cannot read. */
    public static final int RELEASE_0_6_LEVEL = 3;

    /** The highest level of this release, at which a new cluster starts. */
    public static final FeatureSet HIGHEST = new FeatureSet(RELEASE_0_6_LEVEL, List.of());

    public FeatureSet {
        jurisdictions = jurisdictions == null ? List.of() : List.copyOf(jurisdictions);
        if (level < 0 || jurisdictions.size() > Limits.MAX_JURISDICTIONS) {
            throw new IllegalArgumentException(
                    "feature level " + level + " is negative, or has too many jurisdictions");
        }
        jurisdictions.forEach(Topology::requireValidName);
    }

    /** Returns what a node of this release supports with {@code topology}. */
    public static FeatureSet getSupported(Topology topology) {
        return new FeatureSet(HIGHEST.level, topology.addedJurisdictions());
    }

    public static FeatureSet decode(Features features) {
        return new FeatureSet(features.getLevel(), features.getJurisdictionsList());
    }

    public Features encode() {
        return Features.newBuilder()
                .setLevel(level)
                .addAllJurisdictions(jurisdictions)
                .build();
    }

    public boolean includes(FeatureSet other) {
        return level >= other.level && jurisdictions.containsAll(other.jurisdictions);
    }

    /** Returns whether one list of jurisdictions starts with the other. Two concurrent additions give lists that diverge. */
    public boolean hasCompatibleJurisdictions(FeatureSet other) {
        int commonCount = Math.min(jurisdictions.size(), other.jurisdictions.size());
        return jurisdictions.subList(0, commonCount).equals(other.jurisdictions.subList(0, commonCount));
    }

    public FeatureSet mergeWith(FeatureSet other) {
        return includes(other)
                ? this
                : new FeatureSet(
                        Math.max(level, other.level),
                        Stream.concat(jurisdictions.stream(), other.jurisdictions.stream())
                                .distinct()
                                .toList());
    }

    /** Names the part of {@code needed} that this set lacks, such as "feature level 2" or "jurisdiction uk". */
    public String describeLack(FeatureSet needed) {
        return level < needed.level
                ? "feature level " + needed.level
                : "jurisdiction "
                        + String.join(
                                ", ",
                                needed.jurisdictions.stream()
                                        .filter(name -> !jurisdictions.contains(name))
                                        .toList());
    }
}
