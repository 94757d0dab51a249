package io.domicile.cli.operator;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Polling;
import io.domicile.cli.health.JurisdictionHealth;
import io.domicile.client.ShardReport;
import io.domicile.core.catalog.MapEdits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import java.time.Duration;
import java.util.List;

/** One run of {@code region recover}. Repeating an interrupted run completes it. */
final class RegionRecovery {
    /** Shorter than the 10 s for which a shard keeps the order. */
    private static final Duration ORDER_INTERVAL = Duration.ofSeconds(3);

    private final Router router;
    private final Console console;
    private final Topology.Location survivor;
    private final String jurisdiction;

    /**
     * The outcome.
     *
     * @param rebuiltNodes empty if the jurisdiction was serving already
     * @param possibleLoss empty in the same case
     */
    record Result(String jurisdiction, List<String> rebuiltNodes, String possibleLoss) {
        String formatText() {
            return rebuiltNodes.isEmpty()
                    ? "Jurisdiction " + jurisdiction + " is serving, so nothing was changed."
                    : "Jurisdiction %s serves again. Watch 'status', and retire the destroyed disks in 'disk list'."
                            .formatted(jurisdiction);
        }
    }

    RegionRecovery(Router router, Console console, String survivorName) {
        this.router = router;
        this.console = console;
        survivor = MapEdits.locateRegion(router.getTopology(), survivorName);
        jurisdiction = survivor.jurisdiction().name();
    }

    /** Returns once every group has a quorum, which takes as long as copying one region. */
    Result recoverRegions(boolean acceptsDataLoss) {
        JurisdictionReports current = JurisdictionReports.fetch(router, jurisdiction);
        if (isServing(current.health())) {
            return new Result(jurisdiction, List.of(), "");
        }
        requireAllNodes(current.reports());
        List<ShardReport> targets = selectTargets(current.reports());
        List<String> nodeNames =
                targets.stream().map(ShardReport::nodeName).distinct().toList();
        String possibleLoss = describePossibleLoss(nodeNames);
        requireArgument(acceptsDataLoss, possibleLoss + " Nothing was changed; to proceed, add --accept-data-loss.");
        console.printProgress(possibleLoss);
        List<Holder> disks = targets.stream()
                .map(report -> Holder.newBuilder()
                        .setNodeId(router.findNode(report.nodeName()).id())
                        .setDiskId(report.status().orElseThrow().getDiskId())
                        .build())
                .distinct()
                .toList();
        while (true) {
            List<ShardReport> reports =
                    router.getClient(jurisdiction).forceRebuild(disks).join();
            JurisdictionHealth health = JurisdictionHealth.create(router.getTopology(), jurisdiction, reports);
            if (isServing(health)) {
                return new Result(jurisdiction, nodeNames, possibleLoss);
            }
            requireAllNodes(reports);
            console.printProgress("rebuilding: " + String.join("; ", health.listProblems()));
            Polling.sleep(ORDER_INTERVAL);
        }
    }

    private static boolean isServing(JurisdictionHealth health) {
        return health.serving() && health.catalogAvailable();
    }

    /** The survivor is elected only with the votes of all replicas. */
    private void requireAllNodes(List<ShardReport> reports) {
        List<String> missing = reports.stream()
                .filter(report -> report.status().isEmpty())
                .map(ShardReport::nodeName)
                .distinct()
                .filter(name -> !router.getTopology()
                        .listPartitions(router.findNode(name).id())
                        .isEmpty())
                .toList();
        if (reports.isEmpty() || !missing.isEmpty()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "no answer from %s; start each node, with its disk if that exists and otherwise with an empty one"
                            .formatted(
                                    missing.isEmpty() ? "jurisdiction " + jurisdiction : String.join(", ", missing)));
        }
    }

    /** Returns the reports of the recovering shards outside the surviving region. */
    private List<ShardReport> selectTargets(List<ShardReport> reports) {
        String survivorName = survivor.getRegion().name();
        requireArgument(
                reports.stream()
                        .filter(this::isInSurvivor)
                        .flatMap(report -> listGroups(report).stream())
                        .anyMatch(group -> !group.getRecovering()),
                "SURVIVOR " + survivorName + " has no intact replica; name the region that still has its disks");
        List<ShardReport> targets = reports.stream()
                .filter(report ->
                        !isInSurvivor(report) && listGroups(report).stream().anyMatch(GroupStatus::getRecovering))
                .toList();
        requireArgument(
                !targets.isEmpty(), "no node outside region " + survivorName + " has an empty disk; see 'status'");
        return targets;
    }

    private boolean isInSurvivor(ShardReport report) {
        return survivor.getRegion().nodes().stream()
                .anyMatch(node -> node.name().equals(report.nodeName()));
    }

    private static List<GroupStatus> listGroups(ShardReport report) {
        return report.status().stream()
                .flatMap(status -> status.getGroupsList().stream())
                .toList();
    }

    private String describePossibleLoss(List<String> nodeNames) {
        String survivorName = survivor.getRegion().name();
        return ("Rebuilding %s from region %s loses every acknowledged change that %s has not received: those of the"
                        + " last round trip before the failure if it was caught up, and otherwise all since it fell"
                        + " behind. This includes idempotency keys, re-homes, moves and erasures, so a customer who was"
                        + " moved or erased in that time can reappear in %s, and one who arrived can be missing.")
                .formatted(String.join(", ", nodeNames), survivorName, survivorName, jurisdiction);
    }
}
