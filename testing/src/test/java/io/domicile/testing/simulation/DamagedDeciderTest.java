package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the customer who decides a transaction does not make the other parties unavailable. */
class DamagedDeciderTest {
    @Test
    void releasesOtherPartOfCommittedTransaction() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            transfers.payUntil(TransferScript.RESOLVE, "payment");
            transfers.coordinator.kill();
            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                SimulatedShard shard = node.findShard(0);
                shard.execute(() -> shard.store.markCustomerDamaged(transfers.payee.digest()));
            }
            script.runForMillis(30_000);

            Response read = ExpirySteps.sendRequest(
                    script, TransferScript.createRead(transfers.payer).build());

            assertThat(read.getFailure().getDetail()).isEmpty();
            assertThat(read.getTransaction().getResults(0).getValue().toStringUtf8())
                    .isEqualTo("90");
        });
    }

    @Test
    void quarantinesOtherPartIfDecisionIsUnreadableOnEveryReplica() {
        TransferScript.run(FaultScript.createCheckpointingSettings(), transfers -> {
            FaultScript script = transfers.script;
            commitWithoutResolve(transfers);
            corruptDecision(transfers);
            transfers.setAgentsPaused(false);
            script.runForMillis(30_000);

            Response read = ExpirySteps.sendRequest(
                    script, TransferScript.createRead(transfers.payer).build());

            assertThat(read.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
            assertThat(read.getFailure().getDetail()).contains("partial_transaction");

            // The restore aborts the debit, and its records have the credit.
            Request restore =
                    PartialTransactionTest.createRestore(transfers.payee, 10).build();
            assertThat(ExpirySteps.sendRequest(script, restore)).matches(Response::hasPlacement);
            script.waitUntil(
                    () -> !transfers.getHeader(transfers.payer).getWork().hasIntent());
            assertThat(transfers.findBalance(EU, transfers.payer)).isEmpty();

            Request correction =
                    PartialTransactionTest.createRestore(transfers.payer, 90).build();
            assertThat(ExpirySteps.sendRequest(script, correction)).matches(Response::hasPlacement);
            assertThat(transfers.findTotal(EU)).contains(TransferScript.INITIAL_BALANCE);
        });
    }

    @Test
    void restoreKeepsReadableDecision() {
        TransferScript.run(transfers -> {
            commitWithoutResolve(transfers);
            markPayeeDamaged(transfers);

            restoreBalance(transfers, transfers.payee, 10);
            resolvePayerIntent(transfers);

            assertThat(transfers.findBalance(EU, transfers.payer)).contains(90L);
            transfers.script.waitUntil(
                    () -> !transfers.getHeader(transfers.payee).hasWork());
        });
    }

    @Test
    void keptDecisionDelaysNoLaterPartOfRestore() {
        TransferScript.run(transfers -> {
            commitWithoutResolve(transfers);
            markPayeeDamaged(transfers);
            Request.Builder restore = PartialTransactionTest.createRestore(transfers.payee, 10);
            restore.getRestoreRecordsBuilder().setHasMore(true);
            long epoch = ExpirySteps.sendRequest(transfers.script, restore.build())
                    .getPlacement()
                    .getEpoch();
            restore.getRestoreRecordsBuilder().clearHasMore().setPreviousEpoch(epoch);

            assertThat(ExpirySteps.sendRequest(transfers.script, restore.build()))
                    .matches(Response::hasPlacement);

            resolvePayerIntent(transfers);
            assertThat(transfers.findBalance(EU, transfers.payer)).contains(90L);
            assertThat(transfers.findBalance(EU, transfers.payee)).contains(10L);
        });
    }

    @Test
    void restoreKeepsReadableDecisionBehindManyResults() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            script.write(EU, "document", "v".repeat(900_000));
            Request.Builder readingWrite = TransferScript.createAdd(transfers.payee, 0);
            readingWrite
                    .getTransactionBuilder()
                    .addOperations(script.createPut("document", "").getTransaction().getOperations(0).toBuilder()
                            .clearValue()
                            .setType(OperationType.OPERATION_TYPE_GET));
            for (int index = 0; index < 12; index++) {
                transfers.call(
                        EU, transfers.payee, readingWrite.setIdempotencyKey(ByteString.copyFromUtf8("key-" + index)));
            }
            commitWithoutResolve(transfers);
            markPayeeDamaged(transfers);

            restoreBalance(transfers, transfers.payee, 10);
            resolvePayerIntent(transfers);

            assertThat(transfers.findBalance(EU, transfers.payer)).contains(90L);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void quarantinesOtherPartThatInquiresAfterRestore(int restoreCount) {
        TransferScript.run(FaultScript.createCheckpointingSettings(), transfers -> {
            commitWithoutResolve(transfers);
            corruptDecision(transfers);

            restoreBalance(transfers, transfers.payee, 10);
            for (int count = 1; count < restoreCount; count++) {
                markPayeeDamaged(transfers);
                restoreBalance(transfers, transfers.payee, 10);
            }
            resolvePayerIntent(transfers);

            assertThat(transfers.findBalance(EU, transfers.payer)).isEmpty();
            restoreBalance(transfers, transfers.payer, 90);

            // A transaction that is prepared after the restore aborts without a quarantine.
            transfers.script.runForMillis(2_000);
            transfers.holdSteps(TransferScript.DECIDE);
            SimulatedCoordinator coordinator = transfers.startCoordinator(EU);
            var _ = TransferScript.startPayment(coordinator, transfers.payer, transfers.payee, 10, "later");
            transfers.script.waitUntil(
                    () -> transfers.getHeader(transfers.payer).getWork().hasIntent());
            coordinator.kill();
            resolvePayerIntent(transfers);
            assertThat(transfers.findBalance(EU, transfers.payer)).contains(90L);
        });
    }

    @Test
    void keepsCommittedPartThatInquiresAfterErasure() {
        TransferScript.run(transfers -> {
            commitWithoutResolve(transfers);
            markPayeeDamaged(transfers);

            transfers.script.waitForMove(
                    RegionRecoveryTest.startErasure(transfers.script, EU), MoveState.MOVE_STATE_ERASING);
            resolvePayerIntent(transfers);

            Optional<Long> balance = transfers.findBalance(EU, transfers.payer);
            assertThat(balance).isIn(Optional.empty(), Optional.of(90L));
        });
    }

    @Test
    void keepsCommittedPartThatInquiresAfterRestoreBeforeFinalize() {
        Topology topology =
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT, FeatureSet.RELEASE_0_5_LEVEL - 1);
        TransferScript.run(topology, FaultScript.createCheckpointingSettings(), transfers -> {
            commitWithoutResolve(transfers);
            corruptDecision(transfers);

            restoreBalance(transfers, transfers.payee, 10);
            resolvePayerIntent(transfers);

            Optional<Long> balance = transfers.findBalance(EU, transfers.payer);
            assertThat(balance).isIn(Optional.empty(), Optional.of(90L));
        });
    }

    @Test
    void repeatReportsCreditThatRestoreHasDropped() {
        TransferScript.run(transfers -> {
            assertThat(transfers.pay(10, "payment").failure()).isNull();
            transfers.script.runForMillis(5_000);
            markPayeeDamaged(transfers);
            Request.Builder restore = PartialTransactionTest.createRestore(transfers.payee, 0);
            // Like the command line. A restore without this field declares that its records have every write.
            restore.getRestoreRecordsBuilder().setExportVersion(0);
            assertThat(ExpirySteps.sendRequest(transfers.script, restore.build()))
                    .matches(Response::hasPlacement);

            var repeat = transfers.pay(10, "payment");

            assertThat(transfers.findBalance(EU, transfers.payee)).contains(0L);
            assertThat(repeat.failure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
            assertThat(transfers.findBalance(EU, transfers.payer)).contains(90L);
        });
    }

    /** Commits a payment of 10. The payer keeps its intent, and the work agents stay paused. */
    private static void commitWithoutResolve(TransferScript transfers) {
        transfers.setAgentsPaused(true);
        transfers.payUntil(TransferScript.RESOLVE, "payment");
        transfers.coordinator.kill();
    }

    private static void corruptDecision(TransferScript transfers) {
        FaultScript script = transfers.script;
        script.write(EU, "large", "starts a checkpoint ".repeat(200));
        script.runForMillis(3_000);
        TransactionId id =
                transfers.getHeader(transfers.payer).getWork().getIntent().getTransactionId();
        // The key of the decision has the transaction's nonce.
        String nonceBytes = new String(
                ByteBuffer.allocate(Long.BYTES).putLong(id.getNonce()).array(), StandardCharsets.ISO_8859_1);
        for (SimulatedNode node : script.cluster.listNodes(EU)) {
            node.holdDown(true);
            node.getDevice().corruptText(nonceBytes);
            node.release();
            script.waitUntilSettled();
        }
    }

    private static void markPayeeDamaged(TransferScript transfers) {
        transfers.script.runForMillis(500);
        for (SimulatedNode node : transfers.script.cluster.listNodes(EU)) {
            SimulatedShard shard = node.findShard(0);
            shard.execute(() -> shard.store.markCustomerDamaged(transfers.payee.digest()));
        }
    }

    private static void restoreBalance(TransferScript transfers, Customer customer, long balance) {
        assertThat(transfers.findBalance(EU, customer)).isEmpty();
        Request restore =
                PartialTransactionTest.createRestore(customer, balance).build();
        assertThat(ExpirySteps.sendRequest(transfers.script, restore)).matches(Response::hasPlacement);
    }

    private static void resolvePayerIntent(TransferScript transfers) {
        transfers.setAgentsPaused(false);
        transfers.script.waitUntil(
                () -> !transfers.getHeader(transfers.payer).getWork().hasIntent());
    }
}
