package io.domicile.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.ShardStatus;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OperatorHistoryTest {
    private static final Topology TOPOLOGY = new Topology(
            "test",
            1,
            1,
            List.of(new Topology.Jurisdiction(
                    "eu",
                    IntStream.range(0, Topology.REGION_COUNT)
                            .mapToObj(index -> new Topology.Region(
                                    "r" + index, List.of(new Topology.Node(index, "n" + index, "127.0.0.1", 1, 2, 3))))
                            .toList())),
            List.of());
    private static final DiskState DISK = new DiskState("n2", "0000000000000007", DiskState.RETIRED);

    @Test
    void refusesDiskThatOnlyPeerSeesInUse() {
        assertThatThrownBy(() -> OperatorHistory.waitUntilUnused(DISK, createSurvey(7), () -> createSurvey(7)))
                .hasMessageContaining("the disk is not destroyed");
    }

    @Test
    void acceptsDiskOncePeerSeesItsReplacement() {
        Iterator<Surveyor.Survey> surveys = List.of(createSurvey(8)).iterator();

        OperatorHistory.waitUntilUnused(DISK, createSurvey(7), surveys::next);

        assertThat(surveys).isExhausted();
    }

    /** Only {@code n1} answers. It reaches {@code n2}, which runs on {@code diskId}. */
    private static Surveyor.Survey createSurvey(long diskId) {
        ShardStatus status = ShardStatus.newBuilder()
                .addHoldersInUse(Holder.newBuilder().setNodeId(2).setDiskId(diskId))
                .build();
        List<ShardReport> reports =
                List.of(new ShardReport("n1", "r1", 0, Optional.of(status), List.of(), Optional.empty()));
        return new Surveyor.Survey(0, TOPOLOGY, reports, ClusterStatus.create(TOPOLOGY, "eu", reports));
    }
}
