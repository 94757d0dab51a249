package io.domicile.core.recovery;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.RecoveryStatus;
import io.domicile.protocol.wire.ShardStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's side of one run of {@code region recover}: it derives each order from the statuses of all shards. The
 * run learns the highest incarnation, has every shard store an order for the next one, and then starts that.
 */
public final class RecoveryProcedure {
    /** The status of one shard. */
    public record Report(int nodeId, String nodeName, int region, ShardStatus status) {
        public boolean isRecovering() {
            return status.getGroupsList().stream().anyMatch(GroupStatus::getRecovering);
        }

        public boolean hasState() {
            return status.getGroupsList().stream().anyMatch(GroupStatus::getElectable);
        }
    }

    /** The run cannot continue. The message says what the operator must do. */
    public static final class BlockedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        BlockedException(String message) {
            super(message);
        }
    }

    private record GroupId(int partition, int home) {
        GroupId(GroupStatus group) {
            this(group.getPartition(), group.getHome());
        }
    }

    private final Set<String> unsurveyedJurisdictions;
    private final List<Digest> erasedDigests;
    private final List<Digest> foreignErasedDigests = new ArrayList<>();
    private final Set<String> lostCustomers = new TreeSet<>();
    private final Set<String> unrepeatedErasures = new TreeSet<>();
    private final Set<String> customersWithGaps = new TreeSet<>();
    private final Set<Topology.User> revokedUsers = new LinkedHashSet<>();
    private int incarnation;
    private int reerasedCustomerCount;
    private boolean isStored;

    public RecoveryProcedure(Collection<String> otherJurisdictions, Collection<Digest> erasedDigests) {
        unsurveyedJurisdictions = new TreeSet<>(otherJurisdictions);
        this.erasedDigests = List.copyOf(erasedDigests);
    }

    /** Returns whether some group has untrusted replicas in two regions, or an earlier run is unfinished. */
    public static boolean isNeeded(List<Report> reports) {
        Map<GroupId, Set<Integer>> untrustedRegions = new HashMap<>();
        for (Report report : reports) {
            report.status().getGroupsList().stream()
                    .filter(GroupStatus::getRecovering)
                    .forEach(group -> untrustedRegions
                            .computeIfAbsent(new GroupId(group), _ -> new HashSet<>())
                            .add(report.region()));
        }
        long incarnationCount = reports.stream()
                .filter(Report::hasState)
                .map(report -> report.status().getRecovery().getIncarnation())
                .distinct()
                .count();
        // Only the newest leader knows whether a reconciliation has ended: a replica that restarted or lags still
        // reports it. A group without a leader elects one by itself, unless two of its regions are untrusted.
        Map<GroupId, Long> terms = streamGroups(reports)
                .filter(GroupStatus::getLeading)
                .collect(Collectors.toMap(GroupId::new, GroupStatus::getTerm, Math::max));
        // The replicas of a new cluster are untrusted too, until they have met.
        return incarnationCount > 1
                || streamGroups(reports)
                        .anyMatch(group -> (group.getLeading()
                                        && group.getReconciling()
                                        && !group.getEndsReconciliation()
                                        && group.getTerm() == terms.getOrDefault(new GroupId(group), 0L))
                                || (group.getElectable()
                                        && (group.getTerm() > 0 || group.getRecovering())
                                        && untrustedRegions
                                                        .getOrDefault(new GroupId(group), Set.of())
                                                        .size()
                                                > 1));
    }

    /** Returns the time of the newest write on any of the disks, unless only an earlier version wrote them. */
    public static Optional<Instant> findNewestWriteTime(List<Report> reports) {
        return reports.stream()
                .map(report -> report.status().getRecovery().getNewestWriteMillis())
                .filter(millis -> millis > 0)
                .max(Long::compare)
                .map(Instant::ofEpochMilli);
    }

    /** Adds erasures in other jurisdictions, which no longer know of them if they were restored too. */
    public void addForeignErasures(Collection<Digest> digests) {
        foreignErasedDigests.addAll(digests);
    }

    /** Adds revocations that the surviving disks may lack. */
    public void addRevokedUsers(Collection<Topology.User> users) {
        revokedUsers.addAll(users);
    }

    /** Returns the order that every shard must get next, or null if none is due. */
    public @Nullable ForcedRebuild planOrder(List<Report> reports) {
        List<RecoveryStatus> statuses =
                reports.stream().map(report -> report.status().getRecovery()).toList();
        if (incarnation == 0) {
            requireRecoverable(reports);
            statuses.forEach(status -> unsurveyedJurisdictions.removeAll(status.getSurveyedList()));
            if (!unsurveyedJurisdictions.isEmpty() || hasMixedGroup(reports)) {
                return ForcedRebuild.getDefaultInstance();
            }
            incarnation = selectIncarnation(statuses);
        }
        if (!isStored) {
            isStored = statuses.stream().allMatch(status -> status.getOrderedIncarnation() == incarnation);
            return createOrder(reports);
        }
        requireOrderCoversLosses(reports);
        reerasedCustomerCount = statuses.stream()
                .mapToInt(RecoveryStatus::getReerasedCustomerCount)
                .sum();
        statuses.forEach(status -> lostCustomers.addAll(status.getLostCustomersList()));
        statuses.forEach(status -> unrepeatedErasures.addAll(status.getUnrepeatedErasuresList()));
        statuses.forEach(status -> customersWithGaps.addAll(status.getCustomersWithGapsList()));
        return statuses.stream().allMatch(status -> status.getIncarnation() == incarnation && status.getStarted())
                ? null
                : createOrder(reports);
    }

    /** Lists the other jurisdictions that the run waits for. */
    public Set<String> listAwaitedJurisdictions(List<Report> reports) {
        Set<String> awaited = new TreeSet<>(unsurveyedJurisdictions);
        reports.forEach(report -> awaited.addAll(report.status().getRecovery().getWaitingForList()));
        return awaited;
    }

    /** Lists the customers whose records are lost, each by its digest or by the id of the move that brought it. */
    public List<String> listLostCustomers() {
        return List.copyOf(lostCustomers);
    }

    /** Lists the digests of erased customers whom another jurisdiction has restored. They must be erased there. */
    public List<String> listUnrepeatedErasures() {
        return List.copyOf(unrepeatedErasures);
    }

    /** Lists the digests of the customers who have lost earlier changes, and may have kept later ones. */
    public List<String> listCustomersWithGaps() {
        return List.copyOf(customersWithGaps);
    }

    /** Returns how many customers the surviving disks held, and the run has erased again. */
    public int getReerasedCustomerCount() {
        return reerasedCustomerCount;
    }

    /** Returns the incarnation that the run starts, or 0 if it has not chosen one yet. */
    public int getIncarnation() {
        return incarnation;
    }

    private ForcedRebuild createOrder(List<Report> reports) {
        ForcedRebuild.Builder order =
                ForcedRebuild.newBuilder().setIncarnation(incarnation).setStart(isStored);
        reports.stream()
                .filter(Report::isRecovering)
                .map(report -> Holder.newBuilder()
                        .setNodeId(report.nodeId())
                        .setDiskId(report.status().getDiskId())
                        .build())
                .distinct()
                .forEach(order::addDisks);
        if (isStored) {
            erasedDigests.forEach(
                    digest -> order.addErasedDigests(digest.high()).addErasedDigests(digest.low()));
            foreignErasedDigests.forEach(
                    digest -> order.addForeignErasedDigests(digest.high()).addForeignErasedDigests(digest.low()));
        } else {
            order.addAllRevokedUsers(Topology.User.encodeAll(revokedUsers));
        }
        return order.build();
    }

    private static int selectIncarnation(List<RecoveryStatus> statuses) {
        int highest = statuses.stream()
                .mapToInt(RecoveryStatus::getHighestIncarnation)
                .max()
                .orElse(0);
        if (highest >= Limits.MAX_INCARNATION) {
            throw new BlockedException("the deployment has reached its limit of " + highest + " recoveries");
        }
        return highest + 1;
    }

    private static void requireRecoverable(List<Report> reports) {
        Set<GroupId> emptyGroups = new HashSet<>();
        streamGroups(reports).forEach(group -> emptyGroups.add(new GroupId(group)));
        streamGroups(reports)
                .filter(GroupStatus::getElectable)
                .forEach(group -> emptyGroups.remove(new GroupId(group)));
        if (!emptyGroups.isEmpty()) {
            throw new BlockedException("no node has a replica of partitions "
                    + emptyGroups.stream()
                            .map(GroupId::partition)
                            .distinct()
                            .sorted()
                            .toList()
                    + "; start a node with a disk that holds them");
        }
    }

    /**
     * Returns whether the replicas of one group belong to different incarnations. At their next heartbeat, the older one
     * joins the newer incarnation if it has stored the order, and otherwise stops its node. Groups without a common shard
     * stay different if a run was interrupted, and the next run covers them all.
     */
    private static boolean hasMixedGroup(List<Report> reports) {
        Map<GroupId, Set<Integer>> incarnations = new HashMap<>();
        for (Report report : reports) {
            report.status().getGroupsList().stream()
                    .filter(GroupStatus::getElectable)
                    .forEach(group -> incarnations
                            .computeIfAbsent(new GroupId(group), _ -> new HashSet<>())
                            .add(report.status().getRecovery().getIncarnation()));
        }
        return incarnations.values().stream().anyMatch(each -> each.size() > 1);
    }

    private void requireOrderCoversLosses(List<Report> reports) {
        List<String> uncovered = listNodes(reports.stream()
                .filter(report ->
                        report.isRecovering() && report.status().getRecovery().getOrderedIncarnation() != incarnation));
        if (!uncovered.isEmpty()) {
            throw new BlockedException(uncovered + " lost state after the order; repeat the command");
        }
    }

    private static List<String> listNodes(Stream<Report> reports) {
        return reports.map(Report::nodeName).distinct().toList();
    }

    private static Stream<GroupStatus> streamGroups(List<Report> reports) {
        return reports.stream().flatMap(report -> report.status().getGroupsList().stream());
    }
}
