package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.TransferScript.createAdd;
import static io.domicile.testing.simulation.TransferScript.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.KnownBugException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores and seeds keep the idempotency key of a payment together with its effect, although the first part only reads. */
class RestoredKeyTest {
    private static final int PREVIOUS_LEVEL = FeatureSet.RELEASE_0_5_LEVEL - 1;
    private static final int BEYOND_RESOLVE_DELAY_MILLIS = 62_000;

    /** Runs the tests on results without a version of their own. A failed assertion propagates. */
    static final class UnversionedRunner implements LongFunction<String> {
        @Override
        public String apply(long unused) {
            new RestoredKeyTest().restoreUnversionedResult();
            new RestoredKeyTest().seedUnversionedResult();
            new RestoredKeyTest().seedReportsUnknownOutcomeAfterPurgeOfOneParty(true);
            new RestoredKeyTest().seedReportsUnknownOutcomeAfterPurgeOfOneParty(false);
            return "";
        }
    }

    private TransferScript transfers;
    private FaultScript script;
    private SimulatedBackupAgent agent;
    private Customer guardian;

    /** The abort of the declined payment raises the guardian's version without a write. */
    @Test
    void replaysPaymentFromBeforeTheRestoredTime() {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            assertThat(pay("declined", 1_000).failure()).isNotNull();
            pay("kept", 10);
            long time = awaitRestorePoint();
            transfers.call(EU, guardian, createAdd(guardian, 0));

            restoreGuardian(time);

            assertThat(pay("kept", 10)).matches(RestoredKeyTest::isReplay);
        });
    }

    @Test
    void refusesPaymentFromAfterTheRestoredTime() {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            long time = awaitRestorePoint();
            pay("undone", 10);
            long timeAfterPayment = awaitRestorePoint();
            assertThat(readGuardian(time).getLaterWriteCount()).isOne();

            restoreGuardian(time);
            restoreCustomer(transfers.payer, time);
            restoreCustomer(transfers.payee, time);
            assertThat(pay("undone", 10)).matches(RestoredKeyTest::isUndone);

            long version = transfers.getHeader(guardian).getVersion();
            restoreGuardian(time);
            assertThat(transfers.getHeader(guardian).getVersion()).isEqualTo(version);

            restoreGuardian(awaitRestorePoint());
            assertThat(pay("undone", 10)).matches(RestoredKeyTest::isUndone);

            restoreGuardian(timeAfterPayment);
            assertThat(pay("undone", 10)).matches(RestoredKeyTest::isUndone);

            restoreCustomer(transfers.payer, timeAfterPayment);
            restoreCustomer(transfers.payee, timeAfterPayment);
            assertThat(pay("undone", 10)).matches(RestoredKeyTest::isReplay);
        });
    }

    @Test
    void judgesPaymentByItsWritingPartsAfterRestoreOfReadingPart() {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            long time = awaitRestorePoint();
            TransactionResult firstResult = pay("pay-1", 10).results().getFirst();
            awaitRestorePoint();

            restoreGuardian(time);
            assertThat(pay("pay-1", 10)).isEqualTo(new Outcome<>(List.of(firstResult), null));
            transfers.assertPaid(10);

            restoreCustomer(transfers.payee, time);
            assertThat(pay("pay-1", 10)).matches(RestoredKeyTest::isUnknown);

            restoreCustomer(transfers.payer, time);
            assertThat(pay("pay-1", 10)).matches(RestoredKeyTest::isUndone);
        });
    }

    /** Below level 2, such a payment has no links, so nothing asks for a restore of the guardian. */
    @Test
    void refusesPaymentWhoseOnlyWritingPartIsRestored() {
        runWithAgent(PREVIOUS_LEVEL, () -> {
            List<Request.Builder> parts = List.of(createRead(guardian), createAdd(transfers.payer, -10));
            long time = awaitRestorePoint();
            transfers.transact("fee-1", parts);
            awaitRestorePoint();
            assertThat(transfers.transact("fee-1", parts)).matches(RestoredKeyTest::isReplay);

            restoreCustomer(transfers.payer, time);

            assertThat(transfers.transact("fee-1", parts)).matches(RestoredKeyTest::isUndone);
        });
    }

    @Test
    @ExpectedToFail(value = "A client of release 0.4.0 stores no markers", withExceptions = KnownBugException.class)
    void refusesUndonePaymentOfPreviousRelease() {
        repeatUndonePayment(
                /* hasPayerLeft= */ false,
                repeat -> KnownBugException.checkPromise(
                        () -> assertThat(repeat.failure()).isNotNull()));
    }

    @Test
    void refusesUndonePaymentOfDepartedPayer() {
        repeatUndonePayment(
                /* hasPayerLeft= */ true, repeat -> assertThat(repeat).matches(RestoredKeyTest::isUnknown));
    }

    private void repeatUndonePayment(boolean hasPayerLeft, Consumer<Outcome<TransactionResult>> checker) {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            List<Request.Builder> parts = List.of(createRead(guardian), createAdd(transfers.payer, -10));
            long time = awaitRestorePoint();
            transfers.coordinator.omitsMarkers = !hasPayerLeft;
            assertThat(transfers.transact("fee-1", parts).failure()).isNull();
            transfers.coordinator.omitsMarkers = false;
            awaitRestorePoint();
            restoreCustomer(transfers.payer, time);
            if (hasPayerLeft) {
                transfers.call(EU, transfers.payer, TransferScript.createMove(transfers.payer, "us"));
                script.waitUntil(
                        () -> script.cluster.monitor.getTracker(transfers.payer).getOwner() != EU);
                script.runForMillis(5_000);
            }

            checker.accept(transfers.transact("fee-1", parts));
        });
    }

    @Test
    void gatewayJudgesPaymentOfDepartedPayerByWritingParts() {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            transfers.coordinator.isGateway = true;
            List<Request.Builder> parts = List.of(
                    createAdd(transfers.payer, -10),
                    TransferScript.createRead(guardian),
                    createAdd(transfers.payee, 10));
            long time = awaitRestorePoint();
            transfers.transact("pay-1", parts);
            transfers.transact("fee-1", parts.subList(0, 2));
            awaitRestorePoint();
            restoreCustomer(transfers.payer, time);
            restoreCustomer(transfers.payee, time);
            transfers.call(EU, transfers.payer, TransferScript.createMove(transfers.payer, "us"));
            script.waitUntil(
                    () -> script.cluster.monitor.getTracker(transfers.payer).getOwner() != EU);

            assertThat(transfers.transact("pay-1", parts)).matches(RestoredKeyTest::isUndone);
            assertThat(transfers.transact("fee-1", parts.subList(0, 2))).matches(RestoredKeyTest::isUnknown);
        });
    }

    @Test
    void reportsUnknownOutcomeWithoutMarkersAfterRestoreOfReadingPart() {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            long time = awaitRestorePoint();
            List<Request> keyedSteps = new ArrayList<>();
            transfers.holdSteps(step -> {
                if (!step.getIdempotencyKey().isEmpty()) {
                    keyedSteps.add(step.toBuilder().clearRequestId().build());
                }
                return false;
            });
            transfers.coordinator.omitsMarkers = true;
            pay("pay-1", 10);
            transfers.coordinator.omitsMarkers = false;
            awaitRestorePoint();
            restoreGuardian(time);

            assertThat(script.await(script.startUnrecordedCall(keyedSteps.getFirst())))
                    .matches(Response::hasFailure)
                    .extracting(response -> response.getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
            assertThat(pay("pay-1", 10)).matches(RestoredKeyTest::isUnknown);
            transfers.assertPaid(10);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bringsBackLostKeyAsUndone(boolean undoesAllParts) {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            List<Customer> customers = List.of(guardian, transfers.payer, transfers.payee);
            long time = awaitRestorePoint();
            pay("pay-1", 10);
            awaitRestorePoint();
            customers.stream().limit(undoesAllParts ? 3 : 1).forEach(customer -> restoreCustomer(customer, time));
            long lostTime = awaitRestorePoint();
            seedJurisdiction(time);

            customers.forEach(customer -> restoreResults(customer, lostTime));

            assertThat(pay("pay-1", 10))
                    .matches(undoesAllParts ? RestoredKeyTest::isUndone : RestoredKeyTest::isReplay);
        });
    }

    @Test
    void seedsKeyOfPaymentThatWasDecidedAtTheCut() {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            seedAtDecisionOfPayment();

            assertThat(pay("pay-1", 10)).matches(RestoredKeyTest::isReplay);
            transfers.assertPaid(10);
        });
    }

    /** Below level 2, the payment has no links. The purged customer is seeded with its part, and the other without. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seedReportsUnknownOutcomeAfterPurgeOfOneParty(boolean purgesWriter) {
        runWithAgent(PREVIOUS_LEVEL, () -> {
            transfers.transact("kept", createFeeParts());
            long time = awaitRestorePoint();
            script.runForMillis(BEYOND_RESOLVE_DELAY_MILLIS);
            assertThat(transfers.transact("fee-1", createFeeParts()).failure()).isNull();
            awaitRestorePoint();
            purgeCustomer(purgesWriter ? transfers.payer : guardian);

            seedJurisdiction(time);

            assertThat(transfers.transact("fee-1", createFeeParts())).matches(RestoredKeyTest::isUnknown);
            assertThat(transfers.transact("kept", createFeeParts()))
                    .matches(purgesWriter ? RestoredKeyTest::isReplay : RestoredKeyTest::isUnknown);
            assertThat(transfers.findBalance(EU, transfers.payer))
                    .contains(TransferScript.INITIAL_BALANCE - (purgesWriter ? 20 : 10));
        });
    }

    @Test
    @ExpectedToFail(value = "A client of release 0.4.0 asks for no links", withExceptions = KnownBugException.class)
    void seedAfterPurgeKeepsKeyOfPreviousClientWithItsPayment() {
        runWithAgent(FeatureSet.HIGHEST.level(), () -> {
            transfers.coordinator.omitsMarkers = true;
            long time = awaitRestorePoint();
            script.runForMillis(BEYOND_RESOLVE_DELAY_MILLIS);
            assertThat(transfers.transact("fee-1", createFeeParts()).failure()).isNull();
            awaitRestorePoint();
            purgeCustomer(transfers.payer);
            seedJurisdiction(time);

            transfers.transact("fee-1", createFeeParts());

            var balance = transfers.findBalance(EU, transfers.payer);
            KnownBugException.checkPromise(() -> assertThat(balance).contains(TransferScript.INITIAL_BALANCE - 10));
        });
    }

    @Test
    void seedOfExactStatesExecutesRetryOfLaterPayment() {
        runWithAgent(PREVIOUS_LEVEL, () -> {
            long time = awaitRestorePoint();
            script.runForMillis(BEYOND_RESOLVE_DELAY_MILLIS);
            assertThat(transfers.transact("fee-1", createFeeParts()).failure()).isNull();
            awaitRestorePoint();

            seedJurisdiction(time);

            assertThat(transfers.transact("fee-1", createFeeParts()).results()).hasSize(2);
            assertThat(transfers.findBalance(EU, transfers.payer)).contains(TransferScript.INITIAL_BALANCE - 10);
        });
    }

    /** With this edit and below level 2, the nodes store what release 0.4.0 did. */
    @Test
    void reportsUnknownOutcomeForResultsOfPreviousRelease(@TempDir Path workDirectory)
            throws IOException, ReflectiveOperationException {
        PlantedBug.Edit edit = new PlantedBug.Edit(
                "core.transaction.ControlEvaluator", "ResultKeys.isKeyedResult(mutation.toMessage())", "false");

        assertThat(MutatedProduct.createRunner(UnversionedRunner.class, List.of(edit), workDirectory)
                        .apply(0))
                .isEmpty();
    }

    private void restoreUnversionedResult() {
        runWithAgent(PREVIOUS_LEVEL, () -> {
            pay("kept", 10);
            transfers.call(EU, guardian, createAdd(guardian, 0));
            long time = awaitRestorePoint();
            pay("undone", 10);
            awaitRestorePoint();
            assertThat(readGuardian(time).getLaterWriteCount()).isOne();

            restoreGuardian(time);

            assertThat(pay("kept", 10)).matches(RestoredKeyTest::isReplay);
            assertThat(pay("undone", 10)).matches(RestoredKeyTest::isUnknown);
        });
    }

    private void seedUnversionedResult() {
        runWithAgent(PREVIOUS_LEVEL, () -> {
            seedAtDecisionOfPayment();

            assertThat(pay("pay-1", 10)).matches(RestoredKeyTest::isUnknown);
            transfers.assertPaid(10);
        });
    }

    private void seedAtDecisionOfPayment() {
        awaitRestorePoint();
        AppliedHistory history = script.cluster.monitor.recordHistory(EU);
        pay("pay-1", 10);
        awaitRestorePoint();
        long decisionTime = history.getStates(transfers.payee.digest()).values().stream()
                .mapToLong(state -> state.part().getDecisionTime())
                .max()
                .orElseThrow();
        seedJurisdiction(decisionTime);
    }

    /** The first part has no get, since a purge would erase its result. */
    private List<Request.Builder> createFeeParts() {
        Request.Builder check = createRead(guardian);
        check.getTransactionBuilder()
                .getOperationsBuilder(0)
                .setType(OperationType.OPERATION_TYPE_CHECK)
                .setIfPresent(true);
        return List.of(check, createAdd(transfers.payer, -10));
    }

    private void purgeCustomer(Customer customer) {
        Request.Builder purge = TransferScript.createMove(customer, "eu");
        purge.getStartMoveBuilder().setPurge(true);
        long time = awaitRestorePoint();
        assertThat(transfers.call(EU, customer, purge)).matches(Response::hasMove);
        script.waitUntil(() -> transfers.getHeader(customer).getPlacement().getMovesList().stream()
                .allMatch(Moves::isFinished));
        awaitRestorePoint();
        assertThat(agent.readCustomer(customer.digest(), time).getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_LATER);
    }

    private void seedJurisdiction(long time) {
        List<SimulatedNode> nodes = script.cluster.listNodes(EU);
        nodes.forEach(node -> node.holdDown(true));
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
        nodes.forEach(node -> node.replaceDevice(true));
        assertThat(nodes).allMatch(node -> SimulatedSeeder.seedNode(script, node, agent, time, 60_000));
        nodes.forEach(SimulatedNode::release);
        script.recoverJurisdiction(EU, endLoss);
    }

    private Outcome<TransactionResult> pay(String key, long amount) {
        return transfers.transact(
                key,
                List.of(createRead(guardian), createAdd(transfers.payer, -amount), createAdd(transfers.payee, amount)));
    }

    /** The guardian's records are the same at all times. */
    private void restoreGuardian(long time) {
        restoreCustomer(guardian, time);
    }

    /** Undoes the versions after {@code time}, and changes no record. */
    private void restoreCustomer(Customer customer, long time) {
        sendRestore(customer, time, RestoreRecords.newBuilder());
    }

    /** Also sends the results and the restores of that time. */
    private void restoreResults(Customer customer, long time) {
        RestoreRecords.Builder restore = RestoreRecords.newBuilder();
        for (StoredRecord record : agent.readCustomer(customer.digest(), time).getRecordsList()) {
            if (record.getKey().equals(SystemKeys.RESTORES)) {
                restore.setRestoreHistory(record.getValue());
            } else if (ResultKeys.isResultKey(Slice.copyOf(record.getKey()))) {
                restore.addResults(record);
            }
        }
        sendRestore(customer, time, restore);
    }

    private void sendRestore(Customer customer, long time, RestoreRecords.Builder restore) {
        restore.setCustomerId(customer.id())
                .setRestoredVersion(agent.readCustomer(customer.digest(), time).getVersion())
                .setExpectedVersion(transfers.getHeader(customer).getVersion());
        assertThat(script.await(script.startUnrecordedCall(customer.createRequest()
                                .setRestoreRecords(restore)
                                .build()))
                        .getFailure()
                        .getDetail())
                .isEmpty();
    }

    private BackupCustomer readGuardian(long time) {
        return agent.readCustomer(guardian.digest(), time);
    }

    private long awaitRestorePoint() {
        return agent.awaitRestorePoint(script);
    }

    private void runWithAgent(int featureLevel, Runnable steps) {
        Topology topology = SimulatedBackupAgent.addBackup(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT, featureLevel), EU);
        TransferScript.run(topology, ShardSettings.DEFAULT, started -> {
            transfers = started;
            script = started.script;
            guardian = script.neighbors.getFirst();
            transfers.call(EU, guardian, createAdd(guardian, 1));
            agent = new SimulatedBackupAgent(
                    script.cluster,
                    EU,
                    topology.jurisdictions().get(EU).backups().getFirst());
            agent.start();
            awaitRestorePoint();
            steps.run();
        });
    }

    private static boolean isReplay(Outcome<TransactionResult> outcome) {
        return outcome.failure() == null && outcome.results().size() == 1;
    }

    private static boolean isUndone(Outcome<TransactionResult> outcome) {
        return outcome.failure() != null && outcome.failure().getWriteUndone();
    }

    private static boolean isUnknown(Outcome<TransactionResult> outcome) {
        return outcome.failure() != null && outcome.failure().getCode() == FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN;
    }
}
