package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.checkErasureFinishes;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.recoverBackups;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.takeBackups;
import static io.domicile.testing.simulation.RegionRecoveryTest.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.Network.BorderLane;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.ErasureNotice;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A customer is created after a recovery, and a later recovery finds an erasure of its id abroad, but no move. */
class RecreatedCustomerRecoveryTest {
    @Test
    void keepsCustomerWhoseIdHasNoticeOfEarlierErasure() {
        runScript((script, _) -> {
            sendErasureNotice(script);

            recoverBackups(script, takeBackups(script).get(EU));

            QuarantineSteps.checkAmbiguousErasure(script, EU, "new");
        });
    }

    @Test
    void repeatsLaterErasureThatOnlyNoticeShows() {
        runScript((script, _) -> checkLaterErasureIsRepeated(script));
    }

    @Test
    void repeatsLaterErasureOfIdThatHasEarlierNotice() {
        runScript((script, _) -> {
            sendErasureNotice(script);
            checkLaterErasureIsRepeated(script);
        });
    }

    @Test
    void quarantinesErasureThatRecoveryWithLowerIncarnationHasStored() {
        runScript((script, older) -> {
            for (int index = 0; index < 3; index++) {
                recoverBackups(script, takeBackups(script).get(EU));
            }
            Backup newer = takeBackups(script).get(EU);
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            MoveId erasure = checkErasureFinishes(script, US);
            script.cluster.getRecoveryOperator(US).erasures.add(erasure);
            script.cluster.getRecoveryOperator(EU).foreignErasures.add(erasure);
            recoverBackups(script, older.toArray(Backup[]::new));

            recoverBackups(script, newer);

            eraseQuarantinedCustomer(script);
        });
    }

    private static void eraseQuarantinedCustomer(FaultScript script) {
        QuarantineSteps.checkQuarantine(script, EU, QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE);
        checkErasureFinishes(script, EU);
        assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
    }

    private static void checkLaterErasureIsRepeated(FaultScript script) {
        List<Backup> newer = takeBackups(script);
        script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        checkErasureFinishes(script, US);

        recoverBackups(script, newer.get(EU), newer.get(US));

        assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
    }

    /** Gives br a notice from us without an incarnation, as releases up to 0.3.0 did. Release 0.2.0 let eu create such an id again. */
    static void sendErasureNotice(FaultScript script) {
        SimulatedNode sender = script.getNode(US, 0);
        BorderMessage notice = BorderMessage.newBuilder()
                .setDigestHigh(script.customer.digest().high())
                .setDigestLow(script.customer.digest().low())
                .setOriginNodeId(sender.nodeId)
                .setSenderIncarnation(
                        sender.findShard(0).getStatus().getRecovery().getIncarnation())
                .setErasureNotice(ErasureNotice.getDefaultInstance())
                .build();
        for (SimulatedNode witness : script.cluster.listNodes(BR)) {
            sender.findShard(0).sendBorderFrame(witness.nodeId, BorderLane.CONTROL, notice.toByteString());
        }
        script.runForMillis(2_000);
    }

    private static void runScript(BiConsumer<FaultScript, List<Backup>> steps) {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), ShardSettings.DEFAULT, script -> {
            List<Backup> older = takeBackups(script);
            recoverBackups(script, older.get(EU), older.get(US));
            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
            script.write(EU, "key", "new");
            steps.accept(script, older);
        });
    }
}
