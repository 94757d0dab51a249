package io.domicile.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.Json;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.RecoveryStatus;
import io.domicile.protocol.wire.ShardStatus;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryProcedureTest {
    static final Topology TOPOLOGY = new Topology(
            "test",
            1,
            1,
            List.of(new Topology.Jurisdiction(
                    "eu",
                    IntStream.range(0, 3)
                            .mapToObj(id -> new Topology.Region(
                                    "eu-" + id, List.of(new Topology.Node(id, "node-" + id, "host", 1, 2, 3))))
                            .toList())),
            List.of());

    private final RecoveryProcedure procedure = new RecoveryProcedure(List.of(), 1);

    @BeforeEach
    void setAttestation() {
        procedure.setAttestation(new Attestation(OptionalInt.of(0), true, false));
    }

    @Test
    void completesRunThatStartedOnlySomePartitions() {
        List<Report> reports =
                List.of(createReport(0, 0, 1), createReport(1, 0, 1), createReport(0, 1, 0), createReport(1, 1, 0));

        assertThat(RecoveryProcedure.isNeeded(TOPOLOGY, reports)).isTrue();
        assertThat(procedure.planOrder(TOPOLOGY, reports).getIncarnation()).isEqualTo(2);
    }

    @Test
    void refusesPartitionThatNoNodeHasOpened() {
        List<Report> reports = List.of(createReport(0, 0, 0), createReport(1, 0, 0), createReport(2, 0, 0));

        assertThatThrownBy(() -> RecoveryProcedure.requireRecoverable(TOPOLOGY, reports))
                .hasMessageContaining("no node has a replica of partitions [1]");
    }

    @Test
    void ordersNothingWhileReplicasOfOneGroupHaveDifferentIncarnations() {
        List<Report> reports = List.of(createReport(0, 0, 1), createReport(1, 0, 0));

        assertThat(procedure.planOrder(TOPOLOGY, reports).getIncarnation()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "true,false,5,false",
        "true,false,6,false",
        "true,false,4,false",
        "true,true,5,true",
        "false,true,5,false",
        "false,false,5,false"
    })
    void reconcilingReplicaNeedsRunOnlyIfItsLeaderReconciles(
            boolean isPeerLeading, boolean isPeerReconciling, long peerTerm, boolean expectedNeeded) {
        List<Report> reports = List.of(
                createReport(0, GroupStatus.newBuilder().setTerm(5).setReconciling(true)),
                createReport(
                        1,
                        GroupStatus.newBuilder()
                                .setTerm(peerTerm)
                                .setLeading(isPeerLeading)
                                .setReconciling(isPeerReconciling)));

        assertThat(RecoveryProcedure.isNeeded(TOPOLOGY, reports)).isEqualTo(expectedNeeded);
    }

    @Test
    void newestWriteTimeIsThatOfLaggingReplicaAndNotOfItsShard() {
        ShardStatus status = ShardStatus.newBuilder()
                .addGroups(
                        GroupStatus.newBuilder().setTerm(1).setElectable(true).setRecovering(true))
                .setRecovery(
                        RecoveryStatus.newBuilder().setNewestWriteMillis(9_000).putLaggingWriteMillis(0, 2_000))
                .build();
        List<Report> reports = IntStream.range(0, 3)
                .mapToObj(id -> new Report(id, "node-" + id, id, status))
                .toList();

        assertThat(RecoveryProcedure.findNewestWriteTime(TOPOLOGY, reports)).contains(Instant.ofEpochMilli(2_000));
    }

    @Test
    void selectsIncarnationAboveThatOfOperatorsMap() {
        long mapVersion = MapRanges.getFirstVersion(4);
        ObjectNode map =
                Json.createMapper().valueToTree(TOPOLOGY.jurisdictions().getFirst());
        Topology topology = TOPOLOGY.withJurisdiction(
                Json.createMapper().convertValue(map.put("version", mapVersion), Topology.Jurisdiction.class));
        ShardStatus status = ShardStatus.newBuilder()
                .addGroups(
                        GroupStatus.newBuilder().setTerm(1).setElectable(true).setRecovering(true))
                .addGroups(GroupStatus.newBuilder()
                        .setPartition(1)
                        .setTerm(1)
                        .setElectable(true)
                        .setRecovering(true))
                .setRecovery(RecoveryStatus.newBuilder().setMapVersion(mapVersion))
                .build();
        List<Report> reports = IntStream.range(0, 3)
                .mapToObj(id -> new Report(id, "node-" + id, id, status))
                .toList();

        assertThat(procedure.planOrder(topology, reports).getIncarnation()).isEqualTo(5);
    }

    @Test
    void selectsIncarnationAboveThatOfOperatorsForeignMap() {
        List<Topology.Region> foreignRegions = IntStream.range(3, 6)
                .mapToObj(id ->
                        new Topology.Region("us-" + id, List.of(new Topology.Node(id, "node-" + id, "host", 1, 2, 3))))
                .toList();
        Topology topology = new Topology(
                "test",
                1,
                1,
                List.of(
                        TOPOLOGY.jurisdictions().getFirst(),
                        new Topology.Jurisdiction("us", foreignRegions, MapRanges.getFirstVersion(2), List.of())),
                List.of());
        GroupStatus.Builder group =
                GroupStatus.newBuilder().setTerm(1).setElectable(true).setRecovering(true);
        ShardStatus.Builder status = ShardStatus.newBuilder().addGroups(group).addGroups(group.setPartition(1));

        for (int highest = 0; procedure.getIncarnation() == 0; highest++) {
            status.setRecovery(RecoveryStatus.newBuilder().setHighestIncarnation(highest));
            List<Report> reports = IntStream.range(0, 3)
                    .mapToObj(id -> new Report(id, "node-" + id, id, status.build()))
                    .toList();
            // The nodes refuse any higher number.
            assertThat(procedure.planOrder(topology, reports).getIncarnation()).isEqualTo(highest + 1);
        }

        assertThat(procedure.getIncarnation()).isEqualTo(3);
    }

    @Test
    void skipsNoIncarnationForForeignMapWithImplausibleVersion() {
        List<Topology.Region> foreignRegions = IntStream.range(3, 6)
                .mapToObj(id ->
                        new Topology.Region("us-" + id, List.of(new Topology.Node(id, "node-" + id, "host", 1, 2, 3))))
                .toList();
        Topology.Jurisdiction foreignMap = new Topology.Jurisdiction(
                "us", foreignRegions, MapRanges.getFirstVersion(Limits.MAX_INCARNATION), List.of());
        Topology topology =
                new Topology("test", 1, 1, List.of(TOPOLOGY.jurisdictions().getFirst(), foreignMap), List.of());
        GroupStatus.Builder group =
                GroupStatus.newBuilder().setTerm(1).setElectable(true).setRecovering(true);
        ShardStatus status = ShardStatus.newBuilder()
                .addGroups(group)
                .addGroups(group.setPartition(1))
                .build();

        procedure.planOrder(
                topology,
                IntStream.range(0, 3)
                        .mapToObj(id -> new Report(id, "node-" + id, id, status))
                        .toList());

        assertThat(procedure.getIncarnation()).isOne();
    }

    private static Report createReport(int region, GroupStatus.Builder group) {
        return new Report(
                region,
                "eu-" + (region + 1),
                region,
                ShardStatus.newBuilder().addGroups(group.setElectable(true)).build());
    }

    private static Report createReport(int region, int partition, int incarnation) {
        ShardStatus status = ShardStatus.newBuilder()
                .addGroups(GroupStatus.newBuilder()
                        .setPartition(partition)
                        .setTerm(1)
                        .setElectable(true))
                .setRecovery(
                        RecoveryStatus.newBuilder().setIncarnation(incarnation).setHighestIncarnation(incarnation))
                .build();
        return new Report(region, "eu-" + (region + 1), region, status);
    }
}
