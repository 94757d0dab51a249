package io.domicile.cli.operator;

import io.domicile.client.ShardReport;
import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.server.admin.JurisdictionHealth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Decides from one survey of a jurisdiction whether the partitions of a node keep serving without its region. */
final class RestartCheck {
    private static final int MAX_LISTED_PARTITIONS = 8;

    private record GroupId(int partition, int home) {}

    private record Member(Report shard, GroupStatus group) {}

    private final Topology topology;
    private final Map<GroupId, List<Member>> membersByGroup = new HashMap<>();

    RestartCheck(Topology topology, List<ShardReport> reports) {
        this.topology = topology;
        for (Report shard : JurisdictionHealth.listAnswers(topology, reports)) {
            for (GroupStatus group : shard.status().getGroupsList()) {
                membersByGroup
                        .computeIfAbsent(new GroupId(group.getPartition(), group.getHome()), _ -> new ArrayList<>())
                        .add(new Member(shard, group));
            }
        }
    }

    /** Returns why {@code nodes}, which are in one region, must not stop now. Each reason names its partitions. */
    List<String> listProblems(List<Topology.Node> nodes) {
        Map<String, Set<Integer>> partitionsByProblem = new TreeMap<>();
        for (Topology.Node node : nodes) {
            for (int partition : listPartitions(node.id())) {
                for (int home = 0; home < Topology.REGION_COUNT; home++) {
                    for (String problem : listGroupProblems(new GroupId(partition, home), getRegion(node.id()))) {
                        partitionsByProblem
                                .computeIfAbsent(problem, _ -> new TreeSet<>())
                                .add(partition);
                    }
                }
            }
        }
        return partitionsByProblem.entrySet().stream()
                .map(entry -> entry.getKey() + " (" + formatPartitions(entry.getValue()) + ")")
                .toList();
    }

    /** The map lags behind a change of voters, so the leaders' lists of voters count too. */
    private Set<Integer> listPartitions(int nodeId) {
        Set<Integer> partitions = new TreeSet<>(topology.listPartitions(nodeId));
        membersByGroup.forEach((id, members) -> {
            if (members.stream()
                    .anyMatch(member -> member.group().getQuorumNodeIdsList().contains(nodeId))) {
                partitions.add(id.partition());
            }
        });
        return partitions;
    }

    private List<String> listGroupProblems(GroupId id, int stoppingRegion) {
        List<Member> members = membersByGroup.getOrDefault(id, List.of());
        Member leader = members.stream()
                .filter(member -> member.group().getLeading())
                .max(Comparator.comparingLong(member -> member.group().getTerm()))
                .orElse(null);
        if (leader == null) {
            return List.of("no leader answered");
        }
        List<String> problems = new ArrayList<>();
        List<Integer> voterIds = leader.group().getQuorumNodeIdsList().stream()
                .filter(nodeId -> getRegion(nodeId) != stoppingRegion)
                .toList();
        if (voterIds.stream().map(this::getRegion).distinct().count() < Topology.REGION_COUNT - 1) {
            problems.add("another region has no voter");
        }
        for (int voterId : voterIds) {
            findVoterProblem(voterId, members, leader.group().getTerm())
                    .ifPresent(problem -> problems.add(topology.getNode(voterId).name() + " " + problem));
        }
        // Otherwise the stopping node would hand over its own groups and these at once, to a node that still warms up.
        if (id.home() != stoppingRegion && leader.shard().region() != id.home()) {
            problems.add("another region does not lead its home groups");
        }
        return problems;
    }

    private static Optional<String> findVoterProblem(int nodeId, List<Member> members, long leaderTerm) {
        Member voter = members.stream()
                .filter(member -> member.shard().nodeId() == nodeId)
                .findFirst()
                .orElse(null);
        if (voter == null) {
            return Optional.of("did not answer");
        }
        GroupStatus group = voter.group();
        if (group.getRecovering() || group.getReconciling()) {
            return Optional.of("is recovering");
        }
        if (voter.shard().status().getDiskFull()) {
            return Optional.of("has a full disk");
        }
        return group.getCaughtUp() && !group.getAwaitsMerge() && group.getTerm() == leaderTerm
                ? Optional.empty()
                : Optional.of("is catching up");
    }

    private int getRegion(int nodeId) {
        return topology.locateNode(nodeId).regionIndex();
    }

    private static String formatPartitions(Set<Integer> partitions) {
        return partitions.size() > MAX_LISTED_PARTITIONS
                ? partitions.size() + " partitions"
                : (partitions.size() == 1 ? "partition " : "partitions ")
                        + partitions.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
