package io.domicile.core.recovery;

import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the disks that may hold data although no surviving holder set of a partition names them. The lost history can
 * have moved any partition to any node, so erasures must wait until an operator has retired these disks.
 */
final class LostDisks {
    private LostDisks() {}

    /**
     * Lists the known disks on which no node runs, and one placeholder for each node that may have had an unknown disk. A
     * witness cannot rule that out, since a disk can receive data before any witness has seen it. The original
     * of a copy is such a disk too: it has the id of the copy, whose statements would otherwise count for both.
     */
    static List<Holder> listLostDisks(Topology.Jurisdiction map, List<Report> reports) {
        Map<Integer, Long> currentDiskIds = new HashMap<>();
        reports.forEach(
                report -> currentDiskIds.put(report.nodeId(), report.status().getDiskId()));
        Map<Integer, List<Holder>> holders = groupByNode(reports, LostDisks::listKnownDisks);
        Map<Integer, List<Holder>> releasedDisks =
                groupByNode(reports, status -> status.getRecovery().getReleasedDisksList());
        Map<Integer, List<Holder>> uncommittedRetirements =
                groupByNode(reports, status -> status.getRecovery().getUncommittedRetirementsList());
        List<Holder> lostDisks = new ArrayList<>();
        for (Topology.Node node : map.regions().stream()
                .flatMap(region -> region.nodes().stream())
                .toList()) {
            Map<Long, Holder> disksById = new TreeMap<>();
            reports.stream()
                    .filter(report -> report.nodeId() == node.id())
                    .flatMap(report -> report.getRecovery().getWitnessedDiskIdsList().stream())
                    .forEach(diskId -> disksById.put(diskId, createHolder(node, diskId)));
            boolean hasKnownDisk = holders.containsKey(node.id()) || releasedDisks.containsKey(node.id());
            boolean mayBeCopy = Stream.of(holders, releasedDisks)
                    .flatMap(disks -> disks.getOrDefault(node.id(), List.of()).stream())
                    .anyMatch(disk -> Objects.equals(currentDiskIds.get(node.id()), disk.getDiskId()));
            boolean areAllDisksKnown = isIntact(node, reports) || (!mayBeCopy && hasIntactPeer(node, map, reports));
            if (!hasKnownDisk || !areAllDisksKnown) {
                long diskId = selectPlaceholderId(Stream.of(holders, uncommittedRetirements)
                        .flatMap(disks -> disks.getOrDefault(node.id(), List.of()).stream()));
                disksById.put(diskId, createHolder(node, diskId));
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

    /** Returns whether some node with a known disk has lost state, and no witness has named its disks yet. */
    static boolean lacksWitness(List<Report> reports) {
        Set<Integer> nodeIds =
                new HashSet<>(groupByNode(reports, LostDisks::listKnownDisks).keySet());
        nodeIds.addAll(groupByNode(reports, status -> status.getRecovery().getReleasedDisksList())
                .keySet());
        reports.stream()
                .filter(report -> report.getRecovery().getWitnessedDiskIdsCount() > 0)
                .forEach(report -> nodeIds.remove(report.nodeId()));
        return reports.stream().anyMatch(report -> report.isRecovering() && nodeIds.contains(report.nodeId()));
    }

    /** Only a replica shows that a disk is trusted, so a node without one does not count. */
    private static boolean isIntact(Topology.Node node, List<Report> reports) {
        List<Report> nodeReports =
                reports.stream().filter(report -> report.nodeId() == node.id()).toList();
        return nodeReports.stream().anyMatch(Report::hasState)
                && nodeReports.stream().noneMatch(Report::isRecovering);
    }

    /**
     * Returns whether the holder sets of an intact region have every disk of {@code node}. A disk of a region's only node
     * becomes a holder with the acknowledgements of both other regions. With a second node, one of them is enough.
     */
    private static boolean hasIntactPeer(Topology.Node node, Topology.Jurisdiction map, List<Report> reports) {
        return map.regions().stream().anyMatch(region -> region.nodes().equals(List.of(node)))
                && map.regions().stream()
                        .anyMatch(region -> region.nodes().stream().allMatch(peer -> isIntact(peer, reports)));
    }

    /** Counts down from 0, since disk ids are positive. A retired placeholder does not cover the disks that came after it. */
    private static long selectPlaceholderId(Stream<Holder> nodeHolders) {
        return nodeHolders
                .filter(holder -> holder.getRetired() && holder.getDiskId() <= 0)
                .mapToLong(holder -> holder.getDiskId() - 1)
                .min()
                .orElse(0);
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
