package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.TransactionRecoveryTest.cutSurvivorFrom;
import static io.domicile.testing.simulation.TransactionRecoveryTest.recoverFromSurvivor;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A customer who has lost a part of a transaction is not served, and every other customer is. */
class PartialTransactionTest {
    private static final int FIRST_REGION = 0;
    private static final int SECOND_REGION = 1;

    @Test
    void refusesHalfTransferBeforeSearch() {
        TransactionRecoveryTest.runWithTwoHomes(transfers -> {
            long oldBalance = transfers.readBalance(transfers.payee);
            cutSurvivorFrom(transfers.script, SECOND_REGION);
            assertThat(transfers.pay(10, "").results()).hasSize(2);
            transfers.script.cluster.getRecoveryOperator(EU).skipsSearch = true;
            recoverFromSurvivor(transfers.script);

            Response withdrawal = transfers.await(transfers.script.startUnrecordedCall(
                    TransferScript.createAdd(transfers.payee, -oldBalance - 10).build()));

            assertThat(withdrawal.getFailure().getDetail()).contains("region recover");
            for (String destination : List.of("us", "")) {
                Request move =
                        TransferScript.createMove(transfers.payee, destination).build();
                assertThat(transfers
                                .await(transfers.script.startUnrecordedCall(move))
                                .getFailure()
                                .getDetail())
                        .contains("region recover");
            }
            assertThat(transfers.script.getHealth()).matches(health -> health.needsRecovery() && !health.serving());
        });
    }

    @Test
    void findsTransferToCustomerWhoseCreationIsLost() {
        TransferScript.runWithoutPayee(ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;
            assertThat(transfers.payee.digest().getInitialHome()).isEqualTo(SECOND_REGION);
            cutSurvivorFrom(script, SECOND_REGION);
            assertThat(script.call(EU, script.createCustomer(SECOND_REGION))).matches(Response::hasPlacement);
            assertThat(transfers.pay(10, "").results()).hasSize(2);

            recoverFromSurvivor(script);

            assertThat(transfers.findBalance(EU, transfers.payee)).isEmpty();
            Optional<Long> balance = transfers.findBalance(EU, transfers.payer);
            assertThat(balance)
                    .as("the payer's served balance")
                    .isIn(Optional.empty(), Optional.of(TransferScript.INITIAL_BALANCE));
        });
    }

    /** The survivor lacks a write of the payer in {@code eu-1}, and has its later intent and the decision in {@code eu-2}. */
    @Test
    void commitsNoPartOnTopOfLostWrite() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            rehomeCustomer(transfers, transfers.payee);
            cutSurvivorFrom(script, FIRST_REGION);
            Request.Builder lostWrite = TransferScript.createAdd(transfers.payer, -30);
            Operation ledgerEntry = Operation.newBuilder()
                    .setType(OperationType.OPERATION_TYPE_PUT)
                    .setKey(ByteString.copyFromUtf8("ledger"))
                    .setValue(ByteString.copyFromUtf8("-30"))
                    .build();
            lostWrite.getTransactionBuilder().addOperations(ledgerEntry);
            assertThat(transfers.call(EU, transfers.payer, lostWrite)).matches(Response::hasTransaction);
            rehomeCustomer(transfers, transfers.payer);
            transfers.setAgentsPaused(true);
            transfers.payUntil(TransferScript.RESOLVE, "");
            transfers.coordinator.kill();
            recoverFromSurvivor(script);
            Request.Builder read = TransferScript.createRead(transfers.payer);
            read.getTransactionBuilder().addOperationsBuilder().setKey(ledgerEntry.getKey());

            CompletableFuture<Response> waitingRead = script.startUnrecordedCall(read.build());
            script.runForMillis(500);
            transfers.setAgentsPaused(false);
            script.await(waitingRead);
            SimulatedAudit.auditJurisdiction(script.cluster, EU);

            List<String> values =
                    script.await(script.startUnrecordedCall(read.build())).getTransaction().getResultsList().stream()
                            .map(result -> result.getValue().toStringUtf8())
                            .toList();
            assertThat(values)
                    .as("the payer's served balance and ledger entry")
                    .isIn(List.of(), List.of("100", ""), List.of("70", "-30"), List.of("60", "-30"));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksRestoredCustomerWhoLacksCommittedPart(boolean resolvesBetweenParts) {
        TransferScript.run(FaultScript.createCheckpointingSettings(), transfers -> {
            FaultScript script = transfers.script;
            transfers.setAgentsPaused(true);
            transfers.payUntil(TransferScript.RESOLVE, "");
            transfers.coordinator.kill();
            script.write(EU, "large", "starts a checkpoint ".repeat(200));
            script.runForMillis(3_000);
            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                node.holdDown(true);
                node.getDevice().corruptRecords(transfers.payer);
                node.release();
                script.waitUntilSettled();
            }
            // Exempts the customers from the check of the history, and permits their quarantine.
            script.cluster.monitor.acceptDataLoss(EU).run();
            transfers.setAgentsPaused(false);
            script.waitUntil(
                    () -> script.getNode(EU, 0).findShard(0).store.isCustomerDamaged(transfers.payer.digest()));

            Request.Builder firstPart = createRestore(transfers.payer, TransferScript.INITIAL_BALANCE);
            firstPart.getRestoreRecordsBuilder().setHasMore(resolvesBetweenParts);
            Response restore = script.await(script.startUnrecordedCall(firstPart.build()));
            script.runForMillis(10_000);
            if (resolvesBetweenParts) {
                Request.Builder lastPart = createRestore(transfers.payer, TransferScript.INITIAL_BALANCE);
                lastPart.getRestoreRecordsBuilder()
                        .setPreviousEpoch(restore.getPlacement().getEpoch());
                assertThat(script.await(script.startUnrecordedCall(lastPart.build())))
                        .matches(Response::hasPlacement);
            }

            Optional<Long> total = transfers.findTotal(EU);
            assertThat(total)
                    .as("sum of the served balances after %s", restore)
                    .isIn(Optional.empty(), Optional.of(TransferScript.INITIAL_BALANCE));
        });
    }

    @Test
    void searchAfterRestoreQuarantinesNoIntactCustomer() {
        TransactionRecoveryTest.runWithTwoHomes(transfers -> {
            FaultScript script = transfers.script;
            Customer intactPayer = script.neighbors.getFirst();
            transfers.call(EU, intactPayer, TransferScript.createAdd(intactPayer, 20));
            assertThat(transfers
                            .await(TransferScript.startPayment(
                                    transfers.coordinator, intactPayer, transfers.payee, 20, ""))
                            .results())
                    .hasSize(2);
            script.runForMillis(300);
            cutSurvivorFrom(script, SECOND_REGION);
            assertThat(transfers.pay(10, "").results()).hasSize(2);
            recoverFromSurvivor(script);
            assertThat(SimulatedAudit.auditJurisdiction(script.cluster, EU)).hasSize(1);
            assertThat(script.await(script.startUnrecordedCall(
                            createRestore(transfers.payee, 25).build())))
                    .matches(Response::hasPlacement);
            assertThat(transfers.findBalance(EU, intactPayer)).contains(0L);

            SimulatedAudit.auditJurisdiction(script.cluster, EU);

            Optional<Long> balance = transfers.findBalance(EU, intactPayer);
            assertThat(balance).as("the intact payer's served balance").contains(0L);
        });
    }

    private static void rehomeCustomer(TransferScript transfers, Customer customer) {
        Request.Builder rehome =
                customer.createRequest().setRehome(Rehome.newBuilder().setHome(SECOND_REGION));
        assertThat(transfers.call(EU, customer, rehome)).matches(Response::hasPlacement);
    }

    static Request.Builder createRestore(Customer customer, long balance) {
        StoredRecord record = StoredRecord.newBuilder()
                .setKey(TransferScript.createRead(customer)
                        .getTransaction()
                        .getOperations(0)
                        .getKey())
                .setValue(ByteString.copyFromUtf8(Long.toString(balance)))
                .build();
        Request.Builder restore = RecoveredHistory.createRestore(customer, List.of(record)).toBuilder();
        restore.getRestoreRecordsBuilder().setAcceptsLostKeys(true);
        return restore;
    }
}
