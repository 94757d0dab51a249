package io.domicile.testing.simulation;

import io.domicile.core.catalog.Catalog;
import io.domicile.core.catalog.ClusterView;
import io.domicile.core.catalog.NodeMonitor;
import io.domicile.protocol.Topology;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The operator's command line for one jurisdiction. It repeats each edit until the catalog has accepted it. */
final class MapEditor {
    /**
     * One command.
     *
     * @param isOptional the edit is given up if it is refused after {@link #stopOptionalEdits}
     */
    private record Edit(
            String description,
            boolean isOptional,
            BiFunction<Topology, ClusterView, Topology.Jurisdiction> function) {}

    private final Cluster cluster;
    private final int jurisdiction;
    private final Machine machine;
    private final Catalog catalog;
    private final NodeMonitor monitor;
    private final List<Edit> edits = new ArrayList<>();
    private boolean stopsOptionalEdits;

    MapEditor(Cluster cluster, int jurisdiction) {
        this.cluster = cluster;
        this.jurisdiction = jurisdiction;
        SimulatedClient client = cluster.listClients(jurisdiction).getFirst();
        machine = client.machine;
        catalog = new Catalog(new SimulatedCatalogStore(cluster.maps, client));
        monitor = new NodeMonitor(cluster.scenario.membership().balancerSettings(), 0);
        scheduleRound();
    }

    void addEdit(
            String description, boolean isOptional, BiFunction<Topology, ClusterView, Topology.Jurisdiction> function) {
        cluster.environment.trace(TraceLevel.EVENTS, () -> "OPERATOR: " + description);
        edits.add(new Edit(description, isOptional, function));
    }

    boolean hasRequiredEdit() {
        return edits.stream().anyMatch(edit -> !edit.isOptional);
    }

    void stopOptionalEdits() {
        stopsOptionalEdits = true;
    }

    /** Describes an edit that the catalog has not accepted. Returns null if there is none. */
    String findPendingEdit() {
        return edits.isEmpty() ? null : "the operator cannot " + edits.getFirst().description;
    }

    private void scheduleRound() {
        cluster.environment.events.scheduleMillis(cluster.scenario.membership().agentTickMillis(), () -> {
            if (edits.isEmpty()) {
                scheduleRound();
            } else {
                machine.runTask(this::runRound);
            }
        });
    }

    private void runRound() {
        List<Edit> accepted = new ArrayList<>();
        CompletableFuture<Topology> result = catalog.readReports()
                .thenCompose(reports -> catalog.updateMap(
                        cluster.getRecoveryOperator(jurisdiction).getTopology(),
                        Scenario.JURISDICTIONS.get(jurisdiction),
                        current -> {
                            ClusterView view = monitor.observe(
                                    current.jurisdictions().get(jurisdiction),
                                    reports,
                                    cluster.environment.events.getNowMillis());
                            return applyFirstLegalEdit(current, view, accepted);
                        }));
        result.whenComplete((topology, error) -> cluster.environment.events.scheduleNanos(0, () -> {
            if (error == null) {
                edits.removeIf(edit -> accepted.stream().anyMatch(each -> each == edit));
                cluster.maps.observeMap(topology.jurisdictions().get(jurisdiction));
            } else if (!(error.getCause() instanceof SimulatedCatalogStore.RequestException
                    || error.getCause() instanceof Catalog.UnpublishedMapException)) {
                throw new AssertionError("an edit of the map fails with " + error, error);
            }
            if (error == null && !accepted.isEmpty() && !edits.isEmpty()) {
                // A backlog from an outage is worked off at the catalog's speed.
                machine.runTask(this::runRound);
            } else {
                scheduleRound();
            }
        }));
    }

    private Topology.Jurisdiction applyFirstLegalEdit(Topology current, ClusterView view, List<Edit> accepted) {
        for (Edit edit : edits) {
            try {
                Topology.Jurisdiction edited = edit.function.apply(current, view);
                accepted.add(edit);
                return edited;
            } catch (IllegalArgumentException refusal) {
                cluster.environment.trace(
                        TraceLevel.REQUESTS, () -> "OPERATOR cannot " + edit.description + ": " + refusal.getMessage());
                if (edit.isOptional && stopsOptionalEdits) {
                    accepted.add(edit);
                }
            }
        }
        return current.jurisdictions().get(jurisdiction);
    }
}
