package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.CertificateState.CERTIFICATE_STATE_EXPIRED;
import static io.domicile.protocol.wire.CertificateState.CERTIFICATE_STATE_NOT_YET_VALID;
import static io.domicile.protocol.wire.CertificateState.CERTIFICATE_STATE_VALID;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.ReceiptHolder;
import io.domicile.protocol.wire.Volume;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What nodes sign, and when they refuse to. */
class ReceiptSigningTest {
    @Test
    void waitsForEveryHolderWithoutAValidCertificate() {
        FaultScript.run(script -> {
            Machine leader = script.getNode(EU, 0).machine;
            Machine follower = script.getNode(EU, 2).machine;
            leader.signer.certificateState = CERTIFICATE_STATE_EXPIRED;
            follower.signer.certificateState = CERTIFICATE_STATE_NOT_YET_VALID;

            int attempt = script.startMove(EU, US);
            script.runForMillis(30_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .containsExactlyInAnyOrder(
                            leader.name + " certificate expired", follower.name + " certificate not yet valid");
            assertThat(script.read(US, "key")).isEqualTo("old");

            leader.signer.certificateState = CERTIFICATE_STATE_VALID;
            follower.signer.certificateState = CERTIFICATE_STATE_VALID;
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void waitsForALeaderWhoseCertificateExpiredAfterItsStatement() throws InvalidProtocolBufferException {
        List<MoveStatus> finished = new ArrayList<>();
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            int attempt = script.startMove(EU, US);
            script.waitUntil(() -> script.getCounter(leader, "statements_signed") > 0);
            leader.machine.signer.certificateState = CERTIFICATE_STATE_EXPIRED;

            script.runForMillis(30_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .containsExactly(leader.machine.name + " certificate expired");

            leader.machine.signer.certificateState = CERTIFICATE_STATE_VALID;
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            finished.add(script.getMove(EU, attempt));
        });

        MoveStatus status = finished.getFirst();
        Receipt receipt = Receipt.parseFrom(status.getReceipt().getBody());
        assertThat(receipt.getDestinationHome()).isEqualTo("us-1");
        assertThat(receipt.getStartedAtMillis()).isEqualTo(status.getStartedAtMillis());
        assertThat(receipt.getFinishedAtMillis()).isEqualTo(status.getFinishedAtMillis());
    }

    @Test
    void listsADrainedDiskThatDidNotOverwrite() throws InvalidProtocolBufferException {
        List<MoveStatus> finished = new ArrayList<>();
        List<String> drainedNodes = new ArrayList<>();
        FaultScript.run(script -> {
            SimulatedNode drained = script.getNode(EU, 1);
            drainedNodes.add(drained.machine.name);
            drained.machine.signer.volume =
                    Volume.newBuilder().setFileSystem("btrfs").build();
            drained.holdDown(false);
            drained.release();
            Machine spare = script.cluster.listSpares(EU).stream()
                    .filter(machine -> machine.region == 1)
                    .findFirst()
                    .orElseThrow();
            MapEditor editor = new MapEditor(script.cluster, EU);
            NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
            editor.addEdit("add", false, (topology, _) -> MapEdits.addNode(topology, "eu-2", address));
            editor.addEdit("drain", false, (topology, _) -> MapEdits.drainNode(topology, drained.machine.name));
            editor.addEdit(
                    "remove",
                    false,
                    (topology, view) -> MapEdits.removeNode(topology, drained.machine.name, view, false));
            script.waitUntil(() -> editor.findPendingEdit() == null);

            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            finished.add(script.getMove(EU, attempt));
        });

        assertThat(Receipt.parseFrom(finished.getFirst().getReceipt().getBody()).getHoldersList())
                .filteredOn(ReceiptHolder::hasRelease)
                .extracting(ReceiptHolder::getNode)
                .isEqualTo(drainedNodes);
    }
}
