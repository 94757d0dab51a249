package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY;
import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.recoverBackups;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.takeBackups;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.ListSlice;
import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.CustomerListEntry;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.MoveState;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A release clears all reasons, so the listing must show the operator each of them. */
class QuarantineListingTest {
    @Test
    void listsUndoneMoveOfUnprovenCopy() {
        ForgottenCreationRecoveryTest.runScript((script, older) -> {
            List<Backup> newer = ForgottenCreationRecoveryTest.replaceHistory(script, older);
            ForgottenCreationRecoveryTest.createCustomer(script, "new");
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            Backup beforeArrival = takeBackups(script).get(BR);
            int attempt = script.startMove(US, BR);
            script.waitForMoveReport(US, attempt, MoveState.MOVE_STATE_DONE);
            recoverBackups(script, beforeArrival);
            script.cluster.getRecoveryOperator(US).movesAbroad.add(new MoveId(script.customer.digest(), attempt));

            recoverBackups(script, newer.get(US));

            assertThat(listQuarantinedCustomers(script))
                    .map(CustomerListEntry::getQuarantineReasonsList)
                    .containsExactly(List.of(QUARANTINE_REASON_UNDONE_MOVE, QUARANTINE_REASON_UNPROVEN_COPY));
        });
    }

    private static List<CustomerListEntry> listQuarantinedCustomers(FaultScript script) {
        var page = ListingChecker.collectPage(
                script.cluster,
                script.cluster.listClients(US).getFirst(),
                Digest.MIN,
                ListSlice.ALL.getLastDigest(),
                ListCustomers.newBuilder().setLimit(2).setQuarantinedOnly(true));
        script.waitUntil(page::isDone);
        return page.join().entries();
    }
}
