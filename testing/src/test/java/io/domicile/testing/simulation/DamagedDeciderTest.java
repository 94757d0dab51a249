package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Response;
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
}
