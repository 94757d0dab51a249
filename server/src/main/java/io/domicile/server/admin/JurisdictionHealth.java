package io.domicile.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ShardReport;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.core.recovery.SearchPlanner;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The state of one jurisdiction, as its shards report it.
 *
 * @param serving every group of customers has a leader that a majority of the regions follows, and a node accepts clients
 * @param acceptsWrites it serves, and every partition has a reachable replica with free space in two regions,
 *     neither of which must finish a merge first, and no leader refuses writes because of a stalled disk
 * @param survivesRegionLoss it serves, and every group, including the catalog's, has a caught-up voter with free space
 *     in each region
 * @param catalogAvailable the catalog's groups have leaders; only changes of membership need them
 * @param needsRecovery a group has lost state in two regions, or its {@code region recover} has not finished
 * @param awaitedJurisdictions those whose answer an unfinished {@code region recover} needs
 * @param servingGroupCount the groups that have such a leader
 * @param homeLeaderCount the serving groups whose leader is in their home region
 * @param quarantinedCustomerCount the customers who wait for an operator, in the groups that have a leader
 */
public record JurisdictionHealth(
        String name,
        boolean serving,
        boolean acceptsWrites,
        boolean survivesRegionLoss,
        boolean catalogAvailable,
        boolean needsRecovery,
        List<String> awaitedJurisdictions,
        int groupCount,
        int servingGroupCount,
        int homeLeaderCount,
        int quarantinedCustomerCount,
        List<NodeHealth> nodes) {
    private static final int MAJORITY = Topology.REGION_COUNT / 2 + 1;
    static final Executor CONFIRMATION_EXECUTOR = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    /** One replica's belief about who leads its group. */
    private record Leadership(int partition, int home, long term, int leaderRegion) {}

    /** The status of one replica of a group that is neither recovering nor reconciling. */
    private record Member(int nodeId, int region, GroupStatus group) {
        Leadership toLeadership() {
            return new Leadership(group.getPartition(), group.getHome(), group.getTerm(), group.getLeaderRegion());
        }
    }

    /** Asks every shard of the client's jurisdiction. The client needs role operator. */
    public static CompletableFuture<JurisdictionHealth> fetch(DomicileClient client) {
        return fetchWithConfirmation(() -> client.getShardReports()
                .thenApply(reports -> create(client.getTopology(), client.getJurisdiction(), reports)));
    }

    /**
     * Repeats a survey that finds {@link #needsRecovery}. Shards answer at different times, so in a new cluster two answers
     * from before the bootstrap and one from after the first election look like two lost disks.
     */
    public static CompletableFuture<JurisdictionHealth> fetchWithConfirmation(
            Supplier<CompletableFuture<JurisdictionHealth>> survey) {
        return survey.get()
                .thenCompose(health -> health.needsRecovery()
                        ? CompletableFuture.supplyAsync(survey, CONFIRMATION_EXECUTOR)
                                .thenCompose(result -> result)
                        : CompletableFuture.completedFuture(health));
    }

    /** Throws the error of a report whose shard refused the caller, so that it is not mistaken for an outage. */
    private static void requirePermission(List<ShardReport> reports) {
        for (ShardReport report : reports) {
            DomicileException error = report.error().orElse(null);
            if (error != null && error.getCode() == ErrorCode.PERMISSION_DENIED) {
                throw error;
            }
        }
    }

    /** Summarizes {@code reports}. A shard without a report counts as unreachable. */
    public static JurisdictionHealth create(Topology topology, String jurisdiction, List<ShardReport> reports) {
        requirePermission(reports);
        List<NodeHealth> nodes = new ArrayList<>();
        for (Topology.Location location : topology.listRegions()) {
            if (location.jurisdiction().name().equals(jurisdiction)) {
                for (Topology.Node node : location.getRegion().nodes()) {
                    if (node.state() != Topology.NodeState.REMOVED) {
                        nodes.add(NodeHealth.create(topology, location, node, reports));
                    }
                }
            }
        }
        List<Member> members = listMembers(topology, reports);
        List<Leadership> allLeaderships =
                listConfirmedLeaderships(members, listMembersOfSilentLeaders(topology, reports));
        List<Leadership> leaderships = allLeaderships.stream()
                .filter(each -> each.partition() != topology.getCatalogPartition())
                .toList();
        int groupCount = topology.partitionCount() * Topology.REGION_COUNT;
        boolean hasLeaders = leaderships.size() == groupCount;
        List<RecoveryProcedure.Report> answers = listAnswers(topology, reports);
        boolean awaitsSearch = SearchPlanner.findPendingSearch(answers).isPresent();
        boolean serving = hasLeaders
                && !awaitsSearch
                && !reports.stream()
                        .flatMap(report -> report.status().stream())
                        .allMatch(ShardStatus::getRefusesClients);
        boolean catalogAvailable = allLeaderships.size() - leaderships.size() == Topology.REGION_COUNT;
        return new JurisdictionHealth(
                jurisdiction,
                serving,
                serving
                        && hasSpaceInRegions(topology, reports, topology.partitionCount(), MAJORITY)
                        && !hasStalledGroup(topology, members),
                serving
                        && hasSpaceInRegions(
                                topology, reports, topology.getCatalogPartition() + 1, Topology.REGION_COUNT)
                        && countCaughtUpReplicas(members)
                                == (long) (groupCount + Topology.REGION_COUNT) * Topology.REGION_COUNT
                        && areAllVotersCaughtUp(members),
                catalogAvailable,
                awaitsSearch || (!(hasLeaders && catalogAvailable) && RecoveryProcedure.isNeeded(topology, answers)),
                reports.stream()
                        .flatMap(report -> report.status().stream())
                        .flatMap(status -> status.getRecovery().getWaitingForList().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                groupCount,
                leaderships.size(),
                (int) leaderships.stream()
                        .filter(each -> each.leaderRegion() == each.home())
                        .count(),
                reports.stream()
                        .flatMap(report -> report.status().stream())
                        .mapToInt(ShardStatus::getQuarantinedCustomerCount)
                        .sum(),
                nodes);
    }

    /** Returns whether every group, including the catalog's, has a leader, even if no node accepts clients. */
    public boolean hasAllLeaders() {
        return servingGroupCount == groupCount && catalogAvailable;
    }

    /** Returns whether it serves, and a full disk, a slow node or a quarantined customer keeps it from having no problems. */
    public boolean isServingWithLastingProblem() {
        return serving
                && catalogAvailable
                && nodes.stream().allMatch(node -> node.isUp() || node.diskFull())
                && (quarantinedCustomerCount > 0 || nodes.stream().anyMatch(node -> node.diskFull() || node.isSlow()));
    }

    /** Returns what is left to repair or hand over. */
    @JsonProperty(value = "problems", access = JsonProperty.Access.READ_ONLY)
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        nodes.stream()
                .filter(node -> !node.isUp() || node.isSlow())
                .forEach(node -> problems.add(node.name() + " " + node.state()));
        nodes.stream().filter(NodeHealth::diskFull).forEach(node -> problems.add(node.name() + " has a full disk"));
        nodes.stream()
                .filter(node -> node.damagedCustomerCount() > 0)
                .forEach(node -> problems.add("%s has %d damaged customers, %d of them on every replica"
                        .formatted(node.name(), node.damagedCustomerCount(), node.unrepairableCustomerCount())));
        if (quarantinedCustomerCount > 0) {
            problems.add(
                    "%d quarantined customers; see 'customer list --quarantined'".formatted(quarantinedCustomerCount));
        }
        if (serving && !acceptsWrites) {
            problems.add(
                    nodes.stream().anyMatch(NodeHealth::diskFull)
                            ? "writes are refused until two regions have free space"
                            : "some writes are refused until a second region has caught up and has no stalled disk");
        }
        if (needsRecovery) {
            problems.add(
                    "two regions may have lost state, so service needs 'region recover' to finish, with every other jurisdiction up");
        }
        awaitedJurisdictions.forEach(awaited -> problems.add("'region recover' waits for jurisdiction " + awaited));
        if (servingGroupCount < groupCount) {
            problems.add("%d of %d groups without a leader".formatted(groupCount - servingGroupCount, groupCount));
        } else if (!serving && !needsRecovery) {
            problems.add("no node accepts clients; /readyz says what each waits for");
        }
        if (serving && !survivesRegionLoss && problems.isEmpty()) {
            problems.add("replicas of removed nodes not rebuilt yet");
        }
        if (!catalogAvailable) {
            problems.add("catalog without a leader");
        }
        if (homeLeaderCount < servingGroupCount) {
            problems.add("%d groups led outside their home region".formatted(servingGroupCount - homeLeaderCount));
        }
        return problems;
    }

    /** Returns the statuses of the shards that answered. */
    public static List<RecoveryProcedure.Report> listAnswers(Topology topology, List<ShardReport> reports) {
        List<RecoveryProcedure.Report> answers = new ArrayList<>();
        for (ShardReport report : reports) {
            int nodeId = topology.findNode(report.nodeName()).orElseThrow().id();
            int region = topology.locateNode(nodeId).regionIndex();
            report.status()
                    .ifPresent(status ->
                            answers.add(new RecoveryProcedure.Report(nodeId, report.nodeName(), region, status)));
        }
        return answers;
    }

    private static List<Member> listMembers(Topology topology, List<ShardReport> reports) {
        return listAnswers(topology, reports).stream()
                .flatMap(answer -> answer.status().getGroupsList().stream()
                        .filter(group -> !group.getRecovering() && !group.getReconciling())
                        .map(group -> new Member(answer.nodeId(), answer.region(), group)))
                .toList();
    }

    private static boolean hasSpaceInRegions(
            Topology topology, List<ShardReport> reports, int partitionCount, int regionCount) {
        Map<Integer, Set<Integer>> regionsByPartition = new HashMap<>();
        for (RecoveryProcedure.Report answer : listAnswers(topology, reports)) {
            if (!answer.status().getDiskFull()) {
                Set<Integer> mergingPartitions = answer.status().getGroupsList().stream()
                        .filter(GroupStatus::getAwaitsMerge)
                        .map(GroupStatus::getPartition)
                        .collect(Collectors.toSet());
                answer.status().getGroupsList().stream()
                        .filter(group -> !mergingPartitions.contains(group.getPartition()))
                        .forEach(group -> regionsByPartition
                                .computeIfAbsent(group.getPartition(), _ -> new HashSet<>())
                                .add(answer.region()));
            }
        }
        return IntStream.range(0, partitionCount)
                .allMatch(partition ->
                        regionsByPartition.getOrDefault(partition, Set.of()).size() >= regionCount);
    }

    private static boolean hasStalledGroup(Topology topology, List<Member> members) {
        return members.stream()
                .map(Member::group)
                .anyMatch(group -> group.getBlockedByStall() && group.getPartition() != topology.getCatalogPartition());
    }

    /** Counts the two replicas that a region has during a move as one. */
    private static long countCaughtUpReplicas(List<Member> members) {
        return members.stream()
                .filter(member -> member.group().getCaughtUp())
                .map(member ->
                        List.of(member.group().getPartition(), member.group().getHome(), member.region()))
                .distinct()
                .count();
    }

    /** During a move, the caught-up replica of a region may be the one without a vote. */
    private static boolean areAllVotersCaughtUp(List<Member> members) {
        Set<List<Integer>> caughtUpReplicas = members.stream()
                .filter(member -> member.group().getCaughtUp())
                .map(member ->
                        List.of(member.group().getPartition(), member.group().getHome(), member.nodeId()))
                .collect(Collectors.toSet());
        return members.stream()
                .map(Member::group)
                .allMatch(group -> group.getQuorumNodeIdsList().stream()
                        .allMatch(nodeId ->
                                caughtUpReplicas.contains(List.of(group.getPartition(), group.getHome(), nodeId))));
    }

    /**
     * Returns whether a voter reaches a leader whose shard has no report. Either the link from the surveyor to that leader is cut, or it
     * has stopped within the support time, which a later survey shows.
     */
    static boolean hasSilentLeader(Topology topology, List<ShardReport> reports) {
        return !listMembersOfSilentLeaders(topology, reports).isEmpty();
    }

    private static List<Member> listMembersOfSilentLeaders(Topology topology, List<ShardReport> reports) {
        Set<List<Integer>> answeredReplicas = listAnswers(topology, reports).stream()
                .flatMap(answer -> answer.status().getGroupsList().stream()
                        .map(group -> List.of(group.getPartition(), answer.nodeId())))
                .collect(Collectors.toSet());
        return listMembers(topology, reports).stream()
                .filter(member -> member.group().hasReachableLeaderNodeId()
                        && !answeredReplicas.contains(List.of(
                                member.group().getPartition(), member.group().getReachableLeaderNodeId())))
                .toList();
    }

    /**
     * Followers may still name a dead leader, and a cut-off leader may still name itself, so both must agree. One of {@code
     * relayingMembers} answers for itself and its leader.
     */
    private static List<Leadership> listConfirmedLeaderships(List<Member> members, List<Member> relayingMembers) {
        Set<Leadership> relayed =
                relayingMembers.stream().map(Member::toLeadership).collect(Collectors.toSet());
        Map<Leadership, List<Member>> supporters = members.stream()
                .filter(member -> member.group().hasLeaderRegion())
                .collect(Collectors.groupingBy(Member::toLeadership));
        return supporters.entrySet().stream()
                .filter(entry -> relayed.contains(entry.getKey())
                        || (entry.getValue().stream()
                                                .map(Member::region)
                                                .distinct()
                                                .count()
                                        >= MAJORITY
                                && entry.getValue().stream()
                                        .anyMatch(member -> member.group().getLeading())))
                .map(Map.Entry::getKey)
                // During an election, the reports can confirm two terms of one group.
                .collect(Collectors.toMap(
                        each -> List.of(each.partition(), each.home()),
                        each -> each,
                        (first, second) -> first.term() > second.term() ? first : second))
                .values()
                .stream()
                .toList();
    }
}
