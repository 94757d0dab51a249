package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.TransactionAuditor.PartialTransaction;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Decide;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.protocol.wire.TransactionPart;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code eu-3} survives alone. The payee's home is {@code eu-1} and the payer's {@code eu-2}, and it has missed the end of one log. */
class TransactionRecoveryTest {
    private static final int PAYEE_HOME = 0;
    private static final int PAYER_HOME = 1;

    @ParameterizedTest
    @ValueSource(ints = {PAYEE_HOME, PAYER_HOME})
    void quarantinesBothCustomersIfOneSideIsLost(int lostHome) {
        runWithTwoHomes(transfers -> {
            cutSurvivorFrom(transfers.script, lostHome);
            transfers.pay(10, "");
            recoverFromSurvivor(transfers.script);

            assertThat(SimulatedAudit.auditJurisdiction(transfers.script.cluster, EU))
                    .map(PartialTransaction::missingCustomers)
                    .containsExactly(List.of((lostHome == PAYEE_HOME ? transfers.payee : transfers.payer).digest()));
            assertThat(transfers
                            .script
                            .cluster
                            .getRecoveryOperator(EU)
                            .listQuarantined(QUARANTINE_REASON_PARTIAL_TRANSACTION))
                    .hasSize(2);
            for (Customer customer : List.of(transfers.payer, transfers.payee)) {
                assertThat(transfers
                                .call(EU, customer, TransferScript.createRead(customer))
                                .getFailure()
                                .getDetail())
                        .contains("partial_transaction");
                transfers.call(EU, customer, QuarantineSteps.createRelease(customer).toBuilder());
            }
            assertThat(transfers.readBalance(transfers.payer)).isEqualTo(lostHome == PAYER_HOME ? 95 : 85);
            assertThat(transfers.readBalance(transfers.payee)).isEqualTo(lostHome == PAYEE_HOME ? 5 : 15);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {PAYEE_HOME, PAYER_HOME})
    void findsKeyOfReadingPartThatIsSeparatedFromItsWrite(int lostHome) {
        runWithTwoHomes(transfers -> {
            cutSurvivorFrom(transfers.script, lostHome);
            transfers.transact(
                    "credit",
                    List.of(TransferScript.createRead(transfers.payer), TransferScript.createAdd(transfers.payee, 10)));
            recoverFromSurvivor(transfers.script);

            assertThat(SimulatedAudit.auditJurisdiction(transfers.script.cluster, EU))
                    .map(PartialTransaction::missingCustomers)
                    .containsExactly(List.of((lostHome == PAYEE_HOME ? transfers.payee : transfers.payer).digest()));
        });
    }

    /**
     * A leader of release 0.4.0 ignores the marker, so it leaves no link for a transaction with one writing part. The edit gives
     * that behavior to every decider.
     */
    @Test
    void findsNoPartialTransactionFromRollingUpgrade(@TempDir Path workDirectory) throws Throwable {
        PlantedBug.Edit edit = new PlantedBug.Edit(
                "core.transaction.PartExecutor",
                "encoder.finishCommittedPart(",
                "if (part.getPartCount() > 1) encoder.finishCommittedPart(");

        MutatedProduct.loadTestMethod(TransactionRecoveryTest.class, "recoverAtPreviousLevel", workDirectory, edit)
                .call();
    }

    private void recoverAtPreviousLevel() {
        Topology topology =
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT, FeatureSet.RELEASE_0_5_LEVEL - 1);
        TransferScript.run(topology, ShardSettings.DEFAULT, transfers -> {
            List<Request.Builder> parts =
                    List.of(TransferScript.createAdd(transfers.payer, -10), TransferScript.createRead(transfers.payee));
            assertThat(transfers.transact("debit", parts).failure()).isNull();
            transfers.script.runForMillis(300);
            recoverFromSurvivor(transfers.script);

            assertThat(SimulatedAudit.auditJurisdiction(transfers.script.cluster, EU))
                    .isEmpty();
            assertThat(transfers.readBalance(transfers.payer)).isEqualTo(90);
        });
    }

    /** Every part needs a link, also one between the first part and the decider. */
    @Test
    void findsNoPartialTransactionIfAllPartsOfKeyedWriteSurvive() {
        TransferScript.run(transfers -> {
            List<Request.Builder> parts = List.of(
                    TransferScript.createRead(transfers.script.neighbors.getFirst()),
                    TransferScript.createAdd(transfers.payer, -10),
                    TransferScript.createRead(transfers.payee));
            assertThat(transfers.transact("debit", parts).failure()).isNull();
            transfers.script.runForMillis(300);
            recoverFromSurvivor(transfers.script);

            assertThat(SimulatedAudit.auditJurisdiction(transfers.script.cluster, EU))
                    .isEmpty();
        });
    }

    /** Only the payer's part survives, so only its link can name the second payee. */
    @Test
    void findsAllCustomersIfDeciderAndAnotherPartAreLost() {
        runWithTwoHomes(transfers -> {
            Customer secondPayee = transfers.script.neighbors.getFirst();
            cutSurvivorFrom(transfers.script, PAYEE_HOME);
            CompletableFuture<Object> outcome = new CompletableFuture<>();
            transfers.coordinator.transactAcross(
                    List.of(transfers.payer, secondPayee, transfers.payee),
                    List.of(
                            TransferScript.createAdd(transfers.payer, -20).build(),
                            TransferScript.createAdd(secondPayee, 10).build(),
                            TransferScript.createAdd(transfers.payee, 10).build()),
                    outcome::complete);
            transfers.script.waitUntil(outcome::isDone);
            recoverFromSurvivor(transfers.script);

            assertThat(SimulatedAudit.auditJurisdiction(transfers.script.cluster, EU))
                    .singleElement()
                    .satisfies(found -> assertThat(found.missingCustomers())
                            .containsExactlyInAnyOrder(secondPayee.digest(), transfers.payee.digest()));
        });
    }

    @Test
    void completesIntentWhoseDecisionIsForgotten() {
        runWithTwoHomes(transfers -> {
            long version = transfers
                    .await(transfers.payUntil(TransferScript.RESOLVE, "pay-1"))
                    .results()
                    .getFirst()
                    .getVersion();
            transfers.script.runForMillis(100);
            cutSurvivorFrom(transfers.script, PAYER_HOME);
            transfers.releaseSteps();
            transfers.script.waitUntil(
                    () -> !transfers.getHeader(transfers.payee).hasWork());
            transfers.setAgentsPaused(true);
            recoverFromSurvivor(transfers.script);

            assertThat(SimulatedAudit.auditJurisdiction(transfers.script.cluster, EU))
                    .isEmpty();
            transfers.setAgentsPaused(false);
            transfers.assertPaid(15);
            assertThat(transfers.script.sumCounters(EU, "transaction_inquiries"))
                    .isPositive();
            assertThat(transfers
                            .call(EU, transfers.payer, TransferScript.createRead(transfers.payer))
                            .getTransaction()
                            .getResults(0)
                            .getVersion())
                    .isEqualTo(version);
            assertThat(transfers.pay(10, "pay-1").results()).hasSize(1);
            assertThat(transfers.pay(10, "pay-2").results()).hasSize(2);
            transfers.assertPaid(25);
            assertThat(SimulatedAudit.auditJurisdiction(transfers.script.cluster, EU))
                    .isEmpty();
        });
    }

    /** The client receives the decision, and sends its resolve, only after the search has ended. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsIntentOfPausedClientOnlyIfDecisionSurvives(boolean losesDecision) {
        runWithTwoHomes(transfers -> {
            FaultScript script = transfers.script;
            transfers.setAgentsPaused(true);
            if (losesDecision) {
                cutSurvivorFrom(script, PAYEE_HOME);
            }
            CompletableFuture<?> outcome = transfers.payUntil(TransferScript.DECIDE, "");
            Machine client = script.cluster.listClients(EU).getLast().machine;
            transfers.releaseSteps();
            script.runForMillis(1);
            client.pause();
            recoverFromSurvivor(script);
            assertThat(outcome).isNotDone();

            client.resume();
            script.runForMillis(5_000);
            transfers.setAgentsPaused(false);

            transfers.assertPaid(losesDecision ? 5 : 15);
        });
    }

    @Test
    void refusesDecideWhosePrepareIsLost() {
        runWithTwoHomes(transfers -> {
            cutSurvivorFrom(transfers.script, PAYER_HOME);
            transfers.payUntil(TransferScript.DECIDE, "");
            TransactionId id =
                    transfers.getHeader(transfers.payer).getWork().getIntent().getTransactionId();
            transfers.coordinator.kill();
            recoverFromSurvivor(transfers.script);

            // The ballot is above every fence, so only the incarnation can refuse it.
            long ballot = transfers
                    .script
                    .cluster
                    .monitor
                    .getTracker(transfers.payee)
                    .getLatestHeader(EU)
                    .getCommitTime();
            Request decide = TransferScript.createAdd(transfers.payee, 10)
                    .setPart(TransactionPart.newBuilder()
                            .setId(id)
                            .setDecide(Decide.newBuilder().setBallot(ballot)))
                    .build();
            assertThat(transfers
                            .await(transfers.script.startUnrecordedCall(decide))
                            .getFailure()
                            .getDetail())
                    .contains("recovery");
            transfers.assertPaid(5);
        });
    }

    @Test
    void keepsIdUnusedIfCreationOfDeciderIsLost() {
        TransferScript.runWithoutPayee(ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;
            // The payer's home is eu-1, and only the log of eu-2 has the payee.
            int payeeHome = 1;
            assertThat(transfers.payee.digest().getInitialHome()).isEqualTo(payeeHome);
            cutSurvivorFrom(script, payeeHome);
            assertThat(script.call(EU, script.createCustomer(payeeHome)).hasPlacement())
                    .isTrue();
            transfers.setAgentsPaused(true);
            transfers.payUntil(TransferScript.DECIDE, "");
            transfers.coordinator.kill();
            recoverFromSurvivor(script);
            transfers.setAgentsPaused(false);

            assertThat(transfers.readBalance(transfers.payer)).isEqualTo(TransferScript.INITIAL_BALANCE);
            assertThat(script.sumCounters(EU, "transaction_inquiries")).isPositive();
            assertThat(script.call(EU, script.createCustomer(0)).getFailure().getDetail())
                    .isEmpty();
        });
    }

    static void runWithTwoHomes(Consumer<TransferScript> steps) {
        TransferScript.run(transfers -> {
            transfers.call(
                    EU,
                    transfers.payer,
                    transfers
                            .payer
                            .createRequest()
                            .setRehome(Rehome.newBuilder().setHome(PAYER_HOME)));
            transfers.pay(5, "");
            transfers.script.runForMillis(300);
            steps.accept(transfers);
        });
    }

    static void cutSurvivorFrom(FaultScript script, int region) {
        script.cutLinks(
                (from, to) -> from == script.getNode(EU, region).machine && to == script.getNode(EU, 2).machine);
    }

    static void recoverFromSurvivor(FaultScript script) {
        script.runForMillis(100);
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
        List<SimulatedNode> nodes = List.of(script.getNode(EU, 0), script.getNode(EU, 1));
        nodes.forEach(node -> node.holdDown(true));
        script.runForMillis(2_000);
        script.healLinks();
        nodes.forEach(node -> node.replaceDevice(true));
        nodes.forEach(SimulatedNode::release);
        script.recoverJurisdiction(EU, endLoss);
    }
}
