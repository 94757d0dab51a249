package io.domicile.core.recovery;

import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds the disks that may hold data although no surviving holder set of a partition names them. The lost history can
 * have moved any partition to any node, so erasures must wait until an operator has retired these disks.
 */
final class LostDisks {
    /** Stands for the unknown disks of a node. No disk has this id. */
    private static final long PLACEHOLDER_DISK_ID = 0;

    private LostDisks() {}

    /**
     * Lists the known disks on which no node runs, and one placeholder for each node of which no disk is known. With
     * {@code hasWitnesses}, a node that has lost state also gets one unless a witness has named its disks.
     */
    static List<Holder> listLostDisks(Topology.Jurisdiction map, List<Report> reports, boolean hasWitnesses) {
        Map<Integer, Long> currentDiskIds = new HashMap<>();
        reports.forEach(
                report -> currentDiskIds.put(report.nodeId(), report.status().getDiskId()));
        Map<Integer, List<Holder>> holders = groupByNode(reports, LostDisks::listKnownDisks);
        Map<Integer, List<Holder>> releasedDisks =
                groupByNode(reports, status -> status.getRecovery().getReleasedDisksList());
        List<Holder> lostDisks = new ArrayList<>();
        for (Topology.Node node : map.regions().stream()
                .flatMap(region -> region.nodes().stream())
                .toList()) {
            List<Report> nodeReports = reports.stream()
                    .filter(report -> report.nodeId() == node.id())
                    .toList();
            Map<Long, Holder> disksById = new TreeMap<>();
            if (holders.containsKey(node.id()) || releasedDisks.containsKey(node.id())) {
                nodeReports.stream()
                        .flatMap(report -> report.status().getRecovery().getWitnessedDiskIdsList().stream())
                        .forEach(diskId -> disksById.put(diskId, createHolder(node, diskId)));
                if (hasWitnesses && disksById.isEmpty() && nodeReports.stream().anyMatch(Report::isRecovering)) {
                    disksById.put(PLACEHOLDER_DISK_ID, createHolder(node, PLACEHOLDER_DISK_ID));
                }
            } else {
                disksById.put(PLACEHOLDER_DISK_ID, createHolder(node, PLACEHOLDER_DISK_ID));
            }
            if (node.state() != Topology.NodeState.REMOVED) {
                releasedDisks.getOrDefault(node.id(), List.of()).forEach(disk -> disksById.put(disk.getDiskId(), disk));
            }
            holders.getOrDefault(node.id(), List.of())
                    .forEach(disk -> disksById.merge(
                            disk.getDiskId(), disk, (first, second) -> first.getRetired() ? first : second));
            disksById.values().stream()
                    .filter(disk -> !Objects.equals(currentDiskIds.get(node.id()), disk.getDiskId()))
                    .forEach(lostDisks::add);
        }
        return lostDisks;
    }

    private static Holder createHolder(Topology.Node node, long diskId) {
        return Holder.newBuilder().setNodeId(node.id()).setDiskId(diskId).build();
    }

    /** An interrupted run has added the current disks to the holder sets, but its lost disks are only in its plans. */
    private static List<Holder> listKnownDisks(ShardStatus status) {
        List<Holder> disks = new ArrayList<>(status.getHoldersList());
        status.getRecovery().getPlansList().forEach(plan -> disks.addAll(plan.getLostDisksList()));
        return disks;
    }

    private static Map<Integer, List<Holder>> groupByNode(
            List<Report> reports, Function<ShardStatus, List<Holder>> selector) {
        return reports.stream()
                .flatMap(report -> selector.apply(report.status()).stream())
                .distinct()
                .collect(Collectors.groupingBy(Holder::getNodeId));
    }
}
