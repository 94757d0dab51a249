package io.domicile.server.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import io.domicile.client.Move;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.server.pki.MoveJson;
import java.util.Comparator;
import java.util.List;

/** What {@code status}, the console and {@code GET /v1/status} show. A node's answer has its own jurisdiction only. */
public record ClusterStatus(
        String clusterId,
        List<JurisdictionHealth> jurisdictions,
        List<ListedMove> moves,
        List<DiskState> disksToRetire,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<BackupHealth> backups) {
    /** An unfinished move and its source. */
    public record ListedMove(
            String sourceJurisdiction, @JsonUnwrapped MoveJson move) {}

    /** Summarizes one jurisdiction. A shard without a report counts as unreachable. The oldest move comes first. */
    public static ClusterStatus create(Topology topology, String jurisdiction, List<ShardReport> reports) {
        return new ClusterStatus(
                topology.clusterId(),
                List.of(JurisdictionHealth.create(topology, jurisdiction, reports)),
                reports.stream()
                        .flatMap(report -> report.moves().stream())
                        .sorted(Comparator.comparingLong(Move::startedAtMillis))
                        .map(move -> new ListedMove(jurisdiction, MoveJson.of(move)))
                        .toList(),
                DiskState.listDisksToRetire(topology, reports),
                BackupHealth.listAgents(topology, jurisdiction, reports));
    }

    public static ClusterStatus mergeStatuses(List<ClusterStatus> statuses) {
        return new ClusterStatus(
                statuses.getFirst().clusterId,
                statuses.stream().flatMap(each -> each.jurisdictions.stream()).toList(),
                statuses.stream().flatMap(each -> each.moves.stream()).toList(),
                statuses.stream().flatMap(each -> each.disksToRetire.stream()).toList(),
                statuses.stream().flatMap(each -> each.backups.stream()).toList());
    }
}
