package io.domicile.server.admin;

import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.ShardStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A disk that may hold data.
 *
 * @param diskId 16 hexadecimal digits; unique per node
 * @param state {@code in_use}; {@code replaced} if its node runs with another disk; {@code unreachable} if its node
 *     does not answer; {@code retired} once every shard that answered has the operator's attestation
 */
public record DiskState(String node, String diskId, String state) {
    static final String IN_USE = "in_use";
    static final String RETIRED = "retired";
    private static final String REPLACED = "replaced";
    private static final String UNREACHABLE = "unreachable";

    private record Key(String node, long diskId) {}

    /** Lists the disks that no node will use again, so that moves and erasures wait for their retirement. */
    public static List<DiskState> listDisksToRetire(Topology topology, List<ShardReport> reports) {
        return listDisks(topology, removeOutdatedHolders(reports)).stream()
                .filter(disk -> disk.state.equals(REPLACED)
                        || (disk.state.equals(UNREACHABLE)
                                && topology.findNode(disk.node).orElseThrow().state() == Topology.NodeState.REMOVED))
                .toList();
    }

    /** A full shard may never apply a release, so its holders count only while one of its groups has no other leader. */
    private static List<ShardReport> removeOutdatedHolders(List<ShardReport> reports) {
        Set<List<Integer>> ledGroups = reports.stream()
                .flatMap(report -> report.status().stream())
                .flatMap(status -> status.getGroupsList().stream())
                .filter(group -> group.getLeading() && group.getCaughtUp())
                .map(DiskState::getGroupKey)
                .collect(Collectors.toSet());
        return reports.stream()
                .map(report -> new ShardReport(
                        report.nodeName(),
                        report.region(),
                        report.shardIndex(),
                        report.status()
                                .map(status -> isFullFollower(status, ledGroups)
                                        ? status.toBuilder().clearHolders().build()
                                        : status),
                        report.moves(),
                        report.error()))
                .toList();
    }

    private static boolean isFullFollower(ShardStatus status, Set<List<Integer>> ledGroups) {
        return status.getDiskFull()
                && status.getGroupsList().stream()
                        .allMatch(group -> !group.getLeading() && ledGroups.contains(getGroupKey(group)));
    }

    private static List<Integer> getGroupKey(GroupStatus group) {
        return List.of(group.getPartition(), group.getHome());
    }

    public static List<DiskState> listDisks(Topology topology, List<ShardReport> reports) {
        Map<String, Long> currentDiskIds = new HashMap<>();
        Map<Key, Boolean> retiredByDisk = new HashMap<>();
        for (ShardReport report : reports) {
            ShardStatus status = report.status().orElse(null);
            if (status == null) {
                continue;
            }
            currentDiskIds.put(report.nodeName(), status.getDiskId());
            for (Holder holder : status.getHoldersList()) {
                Key key = new Key(topology.getNode(holder.getNodeId()).name(), holder.getDiskId());
                retiredByDisk.merge(key, holder.getRetired(), Boolean::logicalAnd);
            }
        }
        currentDiskIds.forEach((node, diskId) -> retiredByDisk.putIfAbsent(new Key(node, diskId), false));
        return retiredByDisk.entrySet().stream()
                .map(entry -> {
                    Key key = entry.getKey();
                    Long currentDiskId = currentDiskIds.get(key.node());
                    String state;
                    if (entry.getValue()) {
                        state = RETIRED;
                    } else if (currentDiskId == null) {
                        state = UNREACHABLE;
                    } else {
                        state = currentDiskId == key.diskId() ? IN_USE : REPLACED;
                    }
                    return new DiskState(key.node(), HexFormat.of().toHexDigits(key.diskId()), state);
                })
                .sorted(Comparator.comparing(DiskState::node).thenComparing(DiskState::diskId))
                .toList();
    }
}
