package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.TransferScript.createAdd;
import static io.domicile.testing.simulation.TransferScript.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ImportKeys;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.KnownBugException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The repeat of a transaction across customers with its idempotency key. */
class TransactionKeyTest {
    /** After a payment of the whole balance, the payer's condition would fail. */
    @ParameterizedTest
    @ValueSource(longs = {10, TransferScript.INITIAL_BALANCE})
    void refusesRepeatWithAnotherFirstPart(long amount) {
        TransferScript.run(transfers -> {
            List<Request.Builder> parts =
                    List.of(createAdd(transfers.payee, amount), createAdd(transfers.payer, -amount));
            assertThat(transfers.transact("pay-1", parts).failure()).isNull();

            assertMismatch(transfers.transact("pay-1", parts.reversed()));
            assertMismatch(transfers.transact("\"pay-1\"", parts.reversed()));
            assertThat(transfers.transact("pay-1", parts).results()).hasSize(1);
            transfers.assertPaid(amount);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {10, TransferScript.INITIAL_BALANCE})
    void refusesReorderedRepeatOfPaymentFromPreviousRelease(long amount) {
        TransferScript.run(transfers -> {
            List<Request.Builder> parts =
                    List.of(createAdd(transfers.payee, amount), createAdd(transfers.payer, -amount));
            commitWithoutMarkers(transfers, parts);

            assertMismatch(transfers.transact("pay-1", parts.reversed()));
            assertMismatch(transfers.transact("\"pay-1\"", parts.reversed()));
            assertThat(transfers.transact("pay-1", parts).results()).hasSize(1);
            transfers.assertPaid(amount);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {10, TransferScript.INITIAL_BALANCE})
    void refusesEveryOrderOfThreePartsFromPreviousRelease(long amount) {
        TransferScript.run(transfers -> {
            Request.Builder credit = createAdd(transfers.payee, amount);
            Request.Builder debit = createAdd(transfers.payer, -amount);
            Request.Builder count = createAdd(transfers.script.neighbors.getFirst(), 1);
            commitWithoutMarkers(transfers, List.of(credit, debit, count));

            assertMismatch(transfers.transact("pay-1", List.of(count, debit, credit)));
            assertMismatch(transfers.transact("pay-1", List.of(count, credit, debit)));
            assertMismatch(transfers.transact("pay-1", List.of(debit, count, credit)));
            assertMismatch(transfers.transact("pay-1", List.of(debit, credit, count)));
            transfers.assertPaid(amount);
        });
    }

    /** The first customer could have left meanwhile. The lock does not time out, so only the omitted key can abort the attempt. */
    @Test
    void omitsKeyFromPartThatIsSentAfterResidenceWindow() {
        TransferScript.run(transfers -> {
            transfers.setAgentsPaused(true);
            CompletableFuture<Outcome<TransactionResult>> outcome = transfers.payUntil(TransferScript.DECIDE, "pay-1");
            transfers.script.runForMillis(Limits.RESIDENCE_WINDOW_MILLIS);
            transfers.releaseSteps();

            assertThat(transfers.await(outcome).failure()).isNull();
            assertThat(transfers.script.sumCounters(EU, "intents_aborted")).isOne();
            transfers.setAgentsPaused(false);
            transfers.assertPaid(10);
        });
    }

    /** The second part is sent 1.6 s after the first and takes 0.4 s, so the decide follows after the residence window. */
    @Test
    void commitsFirstAttemptWhosePreparesOutlastResidenceWindow() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            transfers.setAgentsPaused(true);
            transfers.holdSteps(request -> request.getPart().hasKeyLookup());
            CompletableFuture<Outcome<TransactionResult>> outcome = transfers.startTransaction(
                    "pay-1",
                    List.of(
                            createAdd(transfers.payer, -10),
                            createAdd(script.neighbors.getFirst(), 1),
                            createAdd(transfers.payee, 10)));
            script.runForMillis(1_600);
            script.cluster
                    .listNodes(EU)
                    .forEach(node -> node.getDevice().disk.delayQueues("log-commit", Duration.ofMillis(400)));
            transfers.holdSteps(_ -> false);
            transfers.releaseSteps();
            script.runForMillis(300);
            script.cluster
                    .listNodes(EU)
                    .forEach(node -> node.getDevice().disk.delayQueues("log-commit", Duration.ZERO));

            assertThat(transfers.await(outcome).failure()).isNull();
            assertThat(script.sumCounters(EU, "intents_prepared")).isEqualTo(2);
            transfers.setAgentsPaused(false);
            transfers.assertPaid(10);
        });
    }

    @Test
    void refusesReorderedRepeatOfDeclinedPayment() {
        TransferScript.run(transfers -> {
            List<Request.Builder> parts = List.of(createAdd(transfers.payee, -10), createAdd(transfers.payer, 10));
            assertThat(transfers.transact("refund", parts).failure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
            transfers.pay(10, "");

            assertMismatch(transfers.transact("refund", parts.reversed()));
            transfers.assertPaid(10);
        });
    }

    /** The reordered call fails its own condition, which its first customer stores before the orders are compared. */
    @Test
    void replaysDeclineAfterReorderedRepeat() {
        TransferScript.run(transfers -> {
            List<Request.Builder> parts = List.of(createAdd(transfers.payer, 10), createAdd(transfers.payee, -10));
            Failure decline = transfers.transact("refund", parts).failure();
            assertThat(decline.getCode()).isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
            assertMismatch(transfers.transact("refund", parts.reversed()));

            assertThat(transfers.transact("refund", parts).failure()).isEqualTo(decline);
            transfers.assertPaid(0);
        });
    }

    @Test
    void commitsOneOfTwoConcurrentOrders() {
        TransferScript.run(transfers -> {
            List<Request.Builder> parts = List.of(createAdd(transfers.payer, -10), createAdd(transfers.payee, 10));
            List<CompletableFuture<Outcome<TransactionResult>>> outcomes = List.of(
                    transfers.startTransaction("pay-1", parts), transfers.startTransaction("pay-1", parts.reversed()));

            assertThat(outcomes)
                    .filteredOn(outcome -> transfers.await(outcome).failure() == null)
                    .hasSize(1);
            transfers.assertPaid(10);
        });
    }

    @Test
    void keepsKeysOfDifferentFirstCustomersApart() {
        TransferScript.run(transfers -> {
            transfers.pay(30, "pay-1");

            assertThat(transfers
                            .transact("pay-1", List.of(createAdd(transfers.payee, -30), createAdd(transfers.payer, 30)))
                            .results())
                    .hasSize(2);
            transfers.assertPaid(0);
        });
    }

    @Test
    void ignoresKeyOfRead() {
        TransferScript.run(transfers -> {
            List<Request.Builder> parts = List.of(createRead(transfers.payer), createRead(transfers.payee));
            transfers.transact("key", parts);
            assertThat(transfers.pay(10, "key").failure()).isNull();

            assertThat(transfers.transact("key", parts).results())
                    .map(result -> result.getResults(0).getValue().toStringUtf8())
                    .containsExactly("90", "10");
        });
    }

    @Test
    void preparesNoPartOfRepeat() {
        TransferScript.run(transfers -> {
            List<Request.Builder> parts = List.of(
                    createAdd(transfers.payer, -20),
                    createAdd(transfers.script.neighbors.getFirst(), 10),
                    createAdd(transfers.payee, 10));
            transfers.transact("pay-1", parts);

            assertThat(transfers.transact("pay-1", parts).results()).hasSize(1);
            assertThat(transfers.script.sumCounters(EU, "intents_prepared")).isEqualTo(2);
        });
    }

    @Test
    void givesHintOnlyIfNoCustomerResidesHere() {
        TransferScript.run(transfers -> {
            transfers.coordinator.isGateway = true;
            transfers.pay(10, "pay-1");
            moveAbroad(transfers, transfers.payer);

            assertThat(transfers.pay(10, "pay-1")).isEqualTo(new Outcome<TransactionResult>(List.of(), null));
            List<Request.Builder> refund = List.of(createAdd(transfers.payee, -1), createAdd(transfers.payer, 1));
            assertThat(List.of(transfers.pay(10, "pay-2"), transfers.pay(10, ""), transfers.transact("refund", refund)))
                    .map(Outcome::failure)
                    .allMatch(failure -> failure.getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION
                            && failure.getHintJurisdiction().isEmpty());

            moveAbroad(transfers, transfers.payee);
            assertThat(transfers.pay(10, "pay-1").failure().getHintJurisdiction())
                    .isEqualTo("us");
            transfers.assertPaid(10);
        });
    }

    @Test
    void javaClientGivesHintOfFailedPart() {
        TransferScript.run(transfers -> {
            transfers.pay(10, "pay-1");
            moveAbroad(transfers, transfers.payer);

            assertThat(List.of(transfers.pay(10, ""), transfers.pay(10, "pay-1")))
                    .map(outcome -> outcome.failure().getHintJurisdiction())
                    .containsOnly("us");
            Outcome<TransactionResult> repeat = transfers.await(TransferScript.startPayment(
                    transfers.startCoordinator(FaultScript.US), transfers.payer, transfers.payee, 10, "pay-1"));
            assertThat(repeat.failure()).isNull();
            assertThat(repeat.results()).hasSize(1);
            transfers.assertPaid(10);
        });
    }

    @Test
    void gatewayGivesHintIfCustomersHaveReachedOneJurisdictionByDifferentRoutes() {
        TransferScript.run(transfers -> {
            transfers.coordinator.isGateway = true;
            moveCustomer(transfers, transfers.payer, FaultScript.BR);
            moveAbroad(transfers, transfers.payee);
            transfers.script.runForMillis(10_000);
            moveCustomer(transfers, transfers.payee, FaultScript.BR);
            transfers.script.runForMillis(10_000);

            assertThat(transfers.pay(10, "pay-1").failure().getHintJurisdiction())
                    .isEqualTo("br");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysPaymentOfErasedPayer(boolean isGateway) {
        TransferScript.run(transfers -> {
            transfers.coordinator.isGateway = isGateway;
            transfers.pay(10, "pay-1");
            transfers.call(EU, transfers.payer, TransferScript.createMove(transfers.payer, ""));
            transfers.script.runForMillis(5_000);

            assertThat(transfers.pay(10, "pay-1")).isEqualTo(new Outcome<TransactionResult>(List.of(), null));
            assertThat(transfers.pay(10, "pay-2").failure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    void replaysPaymentOfPayerWhoWasErasedAbroad() {
        TransferScript.run(transfers -> {
            transfers.pay(10, "pay-1");
            moveAbroad(transfers, transfers.payer);
            transfers.script.runForMillis(10_000);
            assertThat(transfers.pay(10, "pay-1").failure().getHintJurisdiction())
                    .isEqualTo("us");
            transfers.call(FaultScript.US, transfers.payer, TransferScript.createMove(transfers.payer, ""));
            transfers.script.runForMillis(5_000);

            Outcome<TransactionResult> abroad = transfers.await(TransferScript.startPayment(
                    transfers.startCoordinator(FaultScript.US), transfers.payer, transfers.payee, 10, "pay-1"));

            assertThat(abroad.failure().getHintJurisdiction()).isEqualTo("eu");
            assertThat(transfers.pay(10, "pay-1")).isEqualTo(new Outcome<TransactionResult>(List.of(), null));
            assertThat(transfers.pay(10, "pay-2").failure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    void gatewayOmitsHintWithoutQuorum() {
        TransferScript.run(transfers -> {
            moveAbroad(transfers, transfers.payee);
            transfers.script.runForMillis(5_000);
            List<SimulatedNode> stoppedNodes =
                    List.of(transfers.script.getNode(EU, 0), transfers.script.getNode(EU, 1));
            stoppedNodes.forEach(node -> node.holdDown(false));
            transfers.script.runForMillis(5_000);

            assertThat(transfers.pay(10, "").failure().getHintJurisdiction()).isEqualTo("us");
            transfers.coordinator.isGateway = true;
            Failure failure = transfers.pay(10, "").failure();
            assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
            assertThat(failure.getHintJurisdiction()).isEmpty();
            stoppedNodes.forEach(SimulatedNode::release);
        });
    }

    @Test
    @ExpectedToFail(value = "A client of release 0.4.0 stores no markers", withExceptions = KnownBugException.class)
    void gatewayReplaysPaymentFromPreviousReleaseAfterPayerHasLeft() {
        TransferScript.run(transfers -> {
            transfers.coordinator.omitsMarkers = true;
            assertThat(transfers.pay(10, "pay-1").failure()).isNull();
            transfers.coordinator.omitsMarkers = false;
            transfers.coordinator.isGateway = true;
            moveAbroad(transfers, transfers.payer);

            Failure failure = transfers.pay(10, "pay-1").failure();

            KnownBugException.checkPromise(() -> assertThat(failure).isNull());
        });
    }

    @Test
    void gatewayReportsUnknownOutcomeAfterPartiesHaveLeftForDifferentJurisdictions() {
        TransferScript.run(transfers -> {
            transfers.coordinator.isGateway = true;
            assertThat(transfers.pay(10, "pay-1").failure()).isNull();
            moveAbroad(transfers, transfers.payer);
            moveCustomer(transfers, transfers.payee, FaultScript.BR);

            Failure failure = transfers.pay(10, "pay-1").failure();

            // A hint would send the payee's part to a jurisdiction in which the payee does not reside.
            assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
            assertThat(failure.getHintJurisdiction()).isEmpty();
            Failure withoutKey = transfers.pay(10, "").failure();
            TransactionSearchTest.skipTime(transfers.script, Duration.ofHours(30));
            assertThat(List.of(withoutKey, transfers.pay(10, "pay-2").failure()))
                    .allMatch(each -> each.getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION
                            && each.getHintJurisdiction().isEmpty());
        });
    }

    /** The first call has emptied the payer's account, and its key is with the payee. */
    @Test
    void reportsNoDeclineWhileCustomerWithKeyIsDamaged() {
        TransferScript.run(transfers -> {
            long amount = TransferScript.INITIAL_BALANCE;
            commitWithoutMarkers(
                    transfers, List.of(createAdd(transfers.payee, amount), createAdd(transfers.payer, -amount)));
            DamageRepairTest.markDamagedEverywhere(transfers.script);

            Failure failure = transfers.pay(amount, "pay-1").failure();

            assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        });
    }

    @Test
    void refusesEveryOrderOfImportedKey() {
        TransferScript.run(transfers -> {
            importKey(transfers, transfers.payer, "pay-1");

            Failure failure = transfers.pay(10, "pay-1").failure();

            assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
            assertMismatch(transfers.transact(
                    "pay-1", List.of(createAdd(transfers.payee, 10), createAdd(transfers.payer, -10))));
            transfers.assertPaid(0);
        });
    }

    @Test
    void refusesKeyedTransfersOfCreatedCustomerUntilLastImportedKey() {
        TransferScript.runWithoutPayee(ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;
            script.call(
                    EU,
                    script.createCustomer(0).toBuilder()
                            .setAwaitsImportedKeys(true)
                            .build());
            importKey(transfers, transfers.payee, "earlier");
            List<Request.Builder> parts = List.of(createAdd(transfers.payee, 10), createAdd(transfers.payer, -10));

            assertThat(List.of(parts, parts.reversed()))
                    .allSatisfy(order -> assertThat(
                                    transfers.transact("pay-1", order).failure())
                            .extracting(Failure::getCode)
                            .isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE));
            assertThat(transfers.pay(10, "").failure()).isNull();

            importKeys(
                    transfers,
                    transfers.payee,
                    ImportKeys.newBuilder()
                            .addIdempotencyKeys(ByteString.copyFromUtf8("pay-1"))
                            .setIsLast(true));

            assertMismatch(transfers.pay(10, "pay-1"));
            assertThat(transfers.pay(10, "pay-2").failure()).isNull();
            transfers.assertPaid(20);
        });
    }

    @Test
    void repeatOfImportedKeyEndsWithoutTimeoutAlsoAfterPurge() {
        TransferScript.run(transfers -> {
            importKey(transfers, transfers.payee, "pay-1");
            ExpirySteps.purgeCustomer(transfers.script);
            long startMillis = transfers.script.getNowMillis();

            Failure failure = transfers
                    .transact("pay-1", List.of(createAdd(transfers.payee, 10), createAdd(transfers.payer, -10)))
                    .failure();

            assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
            assertThat(transfers.script.getNowMillis() - startMillis).isLessThan(1_000);
            transfers.assertPaid(0);
        });
    }

    private static void importKey(TransferScript transfers, Customer customer, String key) {
        importKeys(transfers, customer, ImportKeys.newBuilder().addIdempotencyKeys(ByteString.copyFromUtf8(key)));
    }

    private static void importKeys(TransferScript transfers, Customer customer, ImportKeys.Builder command) {
        Request request = customer.createRequest().setImportKeys(command).build();
        assertThat(transfers.await(transfers.script.startUnrecordedCall(request)))
                .matches(Response::hasPlacement);
    }

    private static void commitWithoutMarkers(TransferScript transfers, List<Request.Builder> parts) {
        transfers.coordinator.omitsMarkers = true;
        assertThat(transfers.transact("pay-1", parts).failure()).isNull();
        transfers.coordinator.omitsMarkers = false;
    }

    private static void moveAbroad(TransferScript transfers, Customer customer) {
        moveCustomer(transfers, customer, FaultScript.US);
    }

    private static void moveCustomer(TransferScript transfers, Customer customer, int jurisdiction) {
        int source = transfers.script.cluster.monitor.getTracker(customer).getOwner();
        transfers.call(source, customer, TransferScript.createMove(customer, Scenario.JURISDICTIONS.get(jurisdiction)));
        transfers.script.waitUntil(
                () -> transfers.script.cluster.monitor.getTracker(customer).getOwner() == jurisdiction);
    }

    private static void assertMismatch(Outcome<TransactionResult> outcome) {
        assertThat(outcome.failure())
                .isNotNull()
                .matches(failure -> failure.getCode() == FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH);
    }
}
