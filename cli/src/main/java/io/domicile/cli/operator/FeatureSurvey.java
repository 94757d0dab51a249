package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.core.catalog.FeatureRollout;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.FeatureRaiser;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The answers of all nodes for which the operator has credentials, and the rollout of features to them.
 *
 * @param statuses by node id
 * @param problems the jurisdictions that cannot take part in a rollout
 */
record FeatureSurvey(
        Topology topology,
        List<String> jurisdictions,
        Map<Integer, List<ShardStatus>> statuses,
        List<String> problems) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ROLLOUT_TIMEOUT = Duration.ofMinutes(2);

    static FeatureSurvey fetchSurvey(Router router) {
        List<JurisdictionReports> all = fetchReports(router);
        Topology topology = router.getTopology();
        Map<Integer, List<ShardStatus>> statuses = new HashMap<>();
        List<String> problems = new ArrayList<>();
        for (JurisdictionReports each : all) {
            statuses.putAll(FeatureRaiser.groupStatuses(topology, each.reports()));
            if (each.connectionError() != null) {
                problems.add(
                        "jurisdiction " + each.health().name() + " accepted no connection: " + each.connectionError());
            } else if (!each.health().catalogAvailable()) {
                problems.add("jurisdiction " + each.health().name() + " does not serve");
            }
        }
        topology.listJurisdictionNames().stream()
                .filter(name -> !router.listJurisdictions().contains(name))
                .forEach(name ->
                        problems.add("the command has no credentials for jurisdiction " + name + "; use --dir"));
        FeatureSurvey survey = new FeatureSurvey(topology, router.listJurisdictions(), statuses, problems);
        FeatureSet listed = new FeatureSet(0, topology.addedJurisdictions());
        FeatureSet deployed = new FeatureSet(0, survey.mergeSupported().jurisdictions());
        if (!listed.includes(deployed)) {
            problems.add("cluster.json lacks " + listed.describeLack(deployed) + ", which a node has");
        }
        return survey;
    }

    /** A group has no leader while it is handed over, which follows every restart. */
    private static List<JurisdictionReports> fetchReports(Router router) {
        List<JurisdictionReports> all = new ArrayList<>();
        Polling.waitUntil(HANDOVER_TIMEOUT, POLL_INTERVAL, () -> {
            all.clear();
            all.addAll(JurisdictionReports.fetchAll(router, router.listJurisdictions()));
            return all.stream()
                    .allMatch(each ->
                            each.connectionError() != null || each.health().catalogAvailable());
        });
        return all;
    }

    /** Makes {@code target} active in every jurisdiction. A repeat completes an interrupted call. */
    static void rollOut(Router router, ConnectionOptions connection, Console console, FeatureSet target)
            throws IOException {
        FeatureRollout rollout = new FeatureRollout(target, router.listJurisdictions());
        ProgressThrottle progress = new ProgressThrottle(console::printProgress);
        long deadlineNanos = System.nanoTime() + ROLLOUT_TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            FeatureSurvey survey = fetchSurvey(router);
            FeatureRollout.Step step = rollout.planStep(survey.topology, survey.statuses);
            if (step == FeatureRollout.Step.DONE) {
                connection.saveTopology(survey.topology);
                return;
            }
            survey.requireNoObstacle(target);
            if (step == FeatureRollout.Step.WAIT) {
                progress.reportProgress(() -> "waiting until every node has stored the map");
                Polling.sleep(POLL_INTERVAL);
                continue;
            }
            for (String jurisdiction : router.listJurisdictions()) {
                Topology updated = router.getAdminClient(jurisdiction)
                        .executeRequest(
                                new AdminRequest.RaiseFeatures(target, step == FeatureRollout.Step.ACTIVATE),
                                Topology.class);
                router.getClient(jurisdiction).updateTopology(updated);
                connection.saveTopology(updated);
            }
        }
        throw new CommandException(
                "timeout", "some node has not stored the map; see 'upgrade status', and repeat the command");
    }

    /** Returns what at least one node supports. */
    FeatureSet mergeSupported() {
        return statuses.values().stream()
                .map(shards -> FeatureSet.decode(shards.getFirst().getFeatures().getSupported()))
                .reduce(FeatureSet.NONE, FeatureSet::mergeWith);
    }

    boolean isActive(FeatureSet target) {
        return new FeatureRollout(target, jurisdictions).isActive(topology, statuses);
    }

    List<String> listObstacles(FeatureSet target) {
        List<String> obstacles = new ArrayList<>(problems);
        obstacles.addAll(new FeatureRollout(target, jurisdictions).listObstacles(topology, statuses));
        return obstacles;
    }

    void requireNoObstacle(FeatureSet target) {
        List<String> obstacles = listObstacles(target);
        if (!obstacles.isEmpty()) {
            throw new CommandException(CommandException.CHECK_FAILED, String.join("; ", obstacles));
        }
    }
}
