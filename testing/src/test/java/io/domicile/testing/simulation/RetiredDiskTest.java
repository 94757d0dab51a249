package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Request;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RetiredDiskTest {
    @Test
    void peerReportsDiskAsInUseUntilItsNodeStops() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            Request request = Request.newBuilder()
                    .setGetShardStatus(Request.getDefaultInstance().getGetShardStatus())
                    .build();
            Supplier<List<Holder>> holdersInUse = () -> script.await(script.askNode(script.getNode(EU, 1), request))
                    .getShardStatus()
                    .getHoldersInUseList();
            assertThat(holdersInUse.get()).map(Holder::getNodeId).contains(node.nodeId);

            node.holdDown(true);
            script.runForMillis(3_000);

            assertThat(holdersInUse.get()).map(Holder::getNodeId).hasSize(2).doesNotContain(node.nodeId);
        });
    }

    @Test
    void nodeOnRetiredDiskStopsOnceItsPeersAreBack() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            SimulatedNode peer = script.getNode(EU, 0);
            SimulatedNode otherPeer = script.getNode(EU, 1);
            Device retired = node.getDevice();
            node.holdDown(true);
            node.replaceDevice(true);
            node.release();
            script.waitUntil(() ->
                    peer.findShard(0).getStatus().getHoldersList().stream().anyMatch(Holder::getRetired));
            script.waitUntilSettled();
            script.runForMillis(1_000);
            script.cluster.listNodes(EU).forEach(each -> each.holdDown(true));
            node.reinstallDevice(retired);
            node.release();
            script.runForMillis(5_000);

            peer.release();
            otherPeer.release();
            script.runForMillis(4_000);

            assertThat(node.isRunning()).isFalse();
            assertThat(node.rejectionReason).contains("%016x of node eu-3-0 was retired".formatted(retired.diskId));
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }
}
