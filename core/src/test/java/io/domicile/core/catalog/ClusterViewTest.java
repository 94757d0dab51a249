package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.NodeReport;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterViewTest {
    private static final int DRAINED_NODE_ID = 3;

    @ParameterizedTest
    @CsvSource({"true, false, false", "false, false, true", "true, true, true", "false, true, true"})
    void releaseCountsOnlyIfReplicasThatAreCaughtUpHaveIt(
            boolean lagsWithoutRelease, boolean lagsWithRelease, boolean isHolderExpected) {
        NodeReport withoutRelease = createReport(1, lagsWithoutRelease)
                .addHolderNodeIds(DRAINED_NODE_ID)
                .build();
        NodeReport withRelease = createReport(2, lagsWithRelease).build();

        assertThat(createView(withoutRelease, withRelease).isHolder(DRAINED_NODE_ID))
                .isEqualTo(isHolderExpected);
    }

    @Test
    void nodeThatLagsInAnotherPartitionIsNoEvidenceOfRelease() {
        NodeReport.Builder withoutRelease = createReport(1, true).addHolderNodeIds(DRAINED_NODE_ID);
        withoutRelease.addReplicasBuilder().setPartition(1);
        NodeReport withRelease = createReport(2, false).build();

        assertThat(createView(withoutRelease.build(), withRelease).isHolder(DRAINED_NODE_ID))
                .isTrue();
    }

    private static NodeReport.Builder createReport(int nodeId, boolean isLagging) {
        NodeReport.Builder report = NodeReport.newBuilder().setNodeId(nodeId);
        report.addReplicasBuilder().setPartition(0).setLagging(isLagging);
        return report;
    }

    private static ClusterView createView(NodeReport... reports) {
        return new ClusterView(Set.of(1, 2), Set.of(), Set.of(), Set.of(), List.of(reports), LoadRates.NONE, false, 0);
    }
}
