package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Inquire;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionId;
import org.junit.jupiter.api.Test;

class MissingDeciderTest {
    @Test
    void idStaysUnusedAfterInquiry() {
        TransferScript.runWithoutPayee(ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;
            Inquire.Builder inquiry = Inquire.newBuilder()
                    .setId(TransactionId.newBuilder().setNonce(1))
                    .setPrepareTime(transfers.getHeader(transfers.payer).getCommitTime());
            Response answer = script.await(script.startUnrecordedCall(Requests.createControl(
                    transfers.payee.digest(),
                    "eu",
                    TransactionControl.newBuilder().setInquire(inquiry))));
            assertThat(answer.hasControlResult()).as("%s", answer.getFailure()).isTrue();

            Response creation = script.call(EU, script.createCustomer(0));

            assertThat(creation.hasPlacement()).isTrue();
        });
    }
}
