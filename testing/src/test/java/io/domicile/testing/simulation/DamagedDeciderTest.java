package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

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
            transfers.setAgentsPaused(true);
            transfers.payUntil(TransferScript.RESOLVE, "payment");
            transfers.coordinator.kill();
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
}
