package io.domicile.server.admin;

import static io.domicile.server.admin.TopologyRules.requireArgument;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.RecoveryStatus;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;

/**
 * Decides whether a node accepts a step of {@code region recover}. All jurisdictions draw from one limited range of
 * incarnations, so an operator must not use up any without need.
 */
public final class RecoveryGuard {
    private RecoveryGuard() {}

    /** Throws an {@link IllegalArgumentException} with the reason unless {@code survey} justifies {@code order}. */
    public static void requireJustified(ForcedRebuild order, Surveyor.Survey survey) {
        JurisdictionHealth health = survey.getHealth();
        MapEdits.requireRevocationLimit(survey.topology()
                .findJurisdiction(health.name())
                .orElseThrow()
                .withRevokedUsers(Topology.User.decodeAll(order.getRevokedUsersList())));
        List<RecoveryStatus> statuses = survey.reports().stream()
                .flatMap(report -> report.status().stream())
                .map(ShardStatus::getRecovery)
                .toList();
        if (!order.getMapJson().isEmpty()) {
            Topology.Jurisdiction map = RecoveryProcedure.decodeMap(order);
            TopologyRules.validateMap(survey.topology(), map);
            requirePlausibleVersion(map, statuses);
            // Without that map, the survey takes removed nodes for ones that may return, and finds no need for a
            // recovery.
            requireArgument(
                    order.getIncarnation() == 0 && !health.hasAllLeaders(),
                    "map_json needs incarnation 0, and a jurisdiction that does not serve");
            return;
        }
        // A recovery that one shard has accepted continues, although the need disappears in its course.
        if (statuses.stream().anyMatch(status -> status.getOrderedIncarnation() == order.getIncarnation())
                && (order.getStart() || !health.hasAllLeaders())) {
            return;
        }
        requireArgument(health.needsRecovery(), "jurisdiction " + health.name() + " needs no recovery; see 'status'");
        int nextIncarnation = RecoveryProcedure.findHighestIncarnation(statuses) + 1;
        requireArgument(
                order.getIncarnation() > 0 && order.getIncarnation() <= nextIncarnation,
                "the next incarnation is " + nextIncarnation + ", not " + order.getIncarnation());
    }

    /** The versions of installed maps do not count, so a series of maps gets no further than one. */
    private static void requirePlausibleVersion(Topology.Jurisdiction map, List<RecoveryStatus> statuses) {
        int highestIncarnation = statuses.stream()
                .mapToInt(RecoveryStatus::getHighestIncarnation)
                .max()
                .orElse(0);
        requireArgument(
                MapRanges.hasPlausibleVersion(map, highestIncarnation),
                "map_json is of incarnation %d, more than %d above the highest known one, %d; check the version in cluster.json"
                        .formatted(
                                MapRanges.getIncarnation(map.version()),
                                MapRanges.MAX_LOST_INCARNATIONS,
                                highestIncarnation));
    }
}
