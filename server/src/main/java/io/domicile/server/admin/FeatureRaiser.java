package io.domicile.server.admin;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ShardReport;
import io.domicile.core.catalog.FeatureRollout;
import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Executes {@link AdminRequest.RaiseFeatures}. It repeats the command line's checks for the nodes of its own jurisdiction. */
public record FeatureRaiser(Surveyor surveyor, String jurisdiction) {
    /** Covers two rounds of the exchange of maps between jurisdictions. */
    private static final long TIMEOUT_MILLIS = 12_000;

    /** Returns the survey that {@link FeatureRollout} takes. */
    public static Map<Integer, List<ShardStatus>> groupStatuses(Topology topology, List<ShardReport> reports) {
        return JurisdictionHealth.listAnswers(topology, reports).stream()
                .collect(
                        Collectors.groupingBy(Report::nodeId, Collectors.mapping(Report::status, Collectors.toList())));
    }

    Topology raiseFeatures(CatalogSession session, AdminRequest.RaiseFeatures request) {
        Topology checked = waitUntilSafe(request);
        return session.updateMap(stored -> request.activates()
                ? FeatureRollout.activateFeatures(
                        checked.withJurisdiction(
                                stored.findJurisdiction(jurisdiction).orElseThrow()),
                        jurisdiction,
                        request.features())
                : FeatureRollout.requireFeatures(stored, jurisdiction, request.features()));
    }

    /** Returns the topology that has passed the checks. */
    private Topology waitUntilSafe(AdminRequest.RaiseFeatures request) {
        FeatureRollout rollout = new FeatureRollout(request.features(), List.of(jurisdiction));
        long deadlineMillis = CatalogSession.getNowMillis() + TIMEOUT_MILLIS;
        boolean isStoredByAll = false;
        while (CatalogSession.getNowMillis() < deadlineMillis) {
            Surveyor.Survey survey = surveyor.surveyShards().join();
            Topology topology = survey.topology();
            Map<Integer, List<ShardStatus>> statuses = groupStatuses(topology, survey.reports());
            FeatureRollout.Step step = rollout.planStep(topology, statuses);
            TopologyRules.requireArgument(
                    step != FeatureRollout.Step.BLOCKED, String.join("; ", rollout.listObstacles(topology, statuses)));
            isStoredByAll |= step == FeatureRollout.Step.ACTIVATE || step == FeatureRollout.Step.DONE;
            if (!request.activates()
                    || (isStoredByAll
                            && FeatureRollout.listUnrequiring(topology, request.features())
                                    .isEmpty())) {
                return topology;
            }
            CatalogSession.pausePolling();
        }
        throw new DomicileException(
                ErrorCode.UNAVAILABLE,
                "some node or some jurisdiction's map does not require the features yet; see 'upgrade status'");
    }
}
