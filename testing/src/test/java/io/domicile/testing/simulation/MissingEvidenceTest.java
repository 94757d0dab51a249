package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a customer answers after a restore or an erasure has dropped its keys, decisions or links. */
class MissingEvidenceTest {
    private static final String HORIZONS = "core.customer.EvidenceHorizons";

    @Test
    void refusesOnlyUnknownKeysUntilRelease() {
        runAfterLossOfKey(transfers -> {
            assertRefusesKey(transfers, EU, "lost");
            assertRefusesKey(transfers, EU, "new");
            assertThat(sendAdd(transfers, EU, "")).matches(Response::hasTransaction);
            assertThat(transfers.pay(10, "as payee").failure()).isNull();

            Request release = QuarantineSteps.createRelease(transfers.payee);
            assertThat(ExpirySteps.sendRequest(transfers.script, release)).matches(Response::hasPlacement);

            assertThat(sendAdd(transfers, EU, "new")).matches(Response::hasTransaction);
            assertThat(ExpirySteps.sendRequest(transfers.script, release)
                            .getFailure()
                            .getDetail())
                    .contains("not quarantined");
        });
    }

    @Test
    void refusesUnknownKeysAbroadUntilLostOnesHaveExpired() {
        runAfterLossOfKey(transfers -> {
            FaultScript script = transfers.script;
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            sendAdd(transfers, US, "");
            TransactionSearchTest.skipTime(script, Duration.ofHours(23));
            assertRefusesKey(transfers, US, "lost");

            TransactionSearchTest.skipTime(script, Duration.ofHours(8));

            assertThat(sendAdd(transfers, US, "new")).matches(Response::hasTransaction);
        });
    }

    @Test
    void refusesExportWithoutLostKeysUnlessItIncludesQuarantinedCustomers() {
        runAfterLossOfKey(transfers -> {
            Request.Builder export = transfers
                    .payee
                    .createRequest()
                    .setScan(Scan.newBuilder().setExportCursor(ByteString.EMPTY).setIncludesIdempotencyKeys(true));
            assertThat(ExpirySteps.sendRequest(transfers.script, export.build())
                            .getFailure()
                            .getDetail())
                    .contains("has lost idempotency keys", "--include-quarantined");

            export.getScanBuilder().setAllowsGap(true);

            assertThat(ExpirySteps.sendRequest(transfers.script, export.build()))
                    .matches(Response::hasScan);
        });
    }

    @Test
    void reportsUnknownOutcomeOfAttemptWhoseResultMayBeLost() {
        runAfterLossOfKey(transfers -> {
            long idMillis = transfers
                    .getHeader(transfers.payee)
                    .getPlacement()
                    .getMissingEvidence()
                    .getRequestIdMillis();
            Request attempt = TransferScript.createAdd(transfers.payee, 1)
                    .setAfterUnknownOutcome(true)
                    .setRequestId(
                            RequestId.newBuilder().setClientId(7).setCounter(1).setCreatedAtMillis(idMillis))
                    .setClockReading(sendAdd(transfers, EU, "").getClockReading())
                    .build();

            Response response =
                    transfers.script.await(transfers.script.askNode(transfers.script.getNode(EU, 0), attempt));

            assertThat(response.getFailure().getDetail()).contains("may have lost the result of an earlier attempt");
        });
    }

    /** The recovery removes the payee's records with the decision, and the search cannot read the link abroad. */
    @Test
    void quarantinesPartWhoseDeciderHasLeftInLostTime() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            transfers.setAgentsPaused(true);
            transfers.payUntil(TransferScript.RESOLVE, "payment");
            transfers.coordinator.kill();
            List<SimulatedDisk.Snapshot> copies = RegionRecoveryTest.takeSnapshots(script, EU);
            transfers.setAgentsPaused(false);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            for (SimulatedNode node : script.cluster.listNodes(US)) {
                SimulatedShard shard = node.findShard(0);
                shard.execute(() -> shard.store.markCustomerDamaged(transfers.payee.digest()));
            }
            transfers.setAgentsPaused(true);

            script.recoverJurisdiction(EU, RegionRecoveryTest.restoreSnapshots(script, EU, copies, true));
            transfers.setAgentsPaused(false);
            script.waitUntil(
                    () -> !transfers.getHeader(transfers.payer).getWork().hasIntent());

            assertThat(transfers.findBalance(EU, transfers.payer)).isEmpty();
        });
    }

    @Test
    void seedQuarantinesPayerOfDamagedCustomerWhoWasErasedAfterRestorePoint() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            FaultScript script = backups.script;
            long time = backups.waitForRestorePoint(EU);
            backups.getAgent(EU).holdsPagesWithEvents = true;
            assertThat(transfers.pay(10, "").failure()).isNull();
            DamageRepairTest.markDamagedEverywhere(script);
            script.waitForMove(RegionRecoveryTest.startErasure(script, EU), MoveState.MOVE_STATE_DONE);
            backups.getAgent(EU).stop(false);

            backups.restoreJurisdiction(EU, time);

            assertThat(transfers.findBalance(EU, transfers.payer)).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureSet.RELEASE_0_5_LEVEL, FeatureSet.RELEASE_0_6_LEVEL})
    void storesHorizonsOnlyAfterFinalize(int featureLevel) {
        Topology topology = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT, featureLevel);
        TransferScript.run(topology, ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;
            DamageRepairTest.markDamagedEverywhere(script);
            Request.Builder restore = PartialTransactionTest.createRestore(transfers.payee, 0);
            restore.getRestoreRecordsBuilder().setExportVersion(0);
            assertThat(ExpirySteps.sendRequest(script, restore.build())).matches(Response::hasPlacement);
            DamageRepairTest.markDamagedEverywhere(script);
            script.waitForMove(RegionRecoveryTest.startErasure(script, EU), MoveState.MOVE_STATE_ERASING);

            assertThat(transfers.getHeader(transfers.payee).getPlacement().hasMissingEvidence())
                    .isEqualTo(featureLevel == FeatureSet.RELEASE_0_6_LEVEL);
        });
    }

    @Test
    void checkerRejectsUnrecordedLossOfKey(@TempDir Path workDirectory) throws Throwable {
        Edit edit = new Edit(HORIZONS, ".setResultsExpiryMillis(header.getWatermarkMillis() + retentionMillis)", "");
        assertViolation("refusesOnlyUnknownKeysUntilRelease", edit, "drops a result", workDirectory);
    }

    @Test
    void checkerRejectsSecondEffectOfLostKey(@TempDir Path workDirectory) throws Throwable {
        Edit edit = new Edit("core.result.ResultStore", "refusal = checkLostResults(customer, request);", "");
        assertViolation("refusesOnlyUnknownKeysUntilRelease", edit, "whose result it has dropped", workDirectory);
    }

    @Test
    void checkerRejectsUnrecordedLossOfDecision(@TempDir Path workDirectory) throws Throwable {
        Edit edit = new Edit(HORIZONS, "placement.getMissingEvidenceBuilder().setDecisionsTime(time);", "");
        assertViolation("inquireAfterErasure", edit, "drops a decision", workDirectory);
    }

    @Test
    void checkerRejectsAbortOfPartWithLostDecision(@TempDir Path workDirectory) throws Throwable {
        Edit edit = new Edit(HORIZONS, "prepareTime < placement.getMissingEvidence().getDecisionsTime()", "false");
        assertViolation("inquireAfterErasure", edit, "aborts a part", workDirectory);
    }

    private void inquireAfterErasure() {
        new DamagedDeciderTest().keepsCommittedPartThatInquiresAfterErasure();
    }

    private void assertViolation(String methodName, Edit edit, String expectedDetail, Path workDirectory)
            throws Throwable {
        assertThatThrownBy(MutatedProduct.loadTestMethod(getClass(), methodName, workDirectory, edit))
                .hasMessageContaining("EVIDENCE")
                .hasMessageContaining(expectedDetail);
    }

    /** Destroys the result of the payee's key {@code lost} on every replica, and restores the payee. */
    private static void runAfterLossOfKey(Consumer<TransferScript> steps) {
        TransferScript.run(FaultScript.createCheckpointingSettings(), transfers -> {
            FaultScript script = transfers.script;
            assertThat(sendAdd(transfers, EU, "lost")).matches(Response::hasTransaction);
            DamageRepairTest.storeValue(script);
            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                DamageRepairTest.damageText(script, node, createKey("lost"), /* failsReads= */ false);
            }
            assertThat(sendAdd(transfers, EU, "lost").getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
            Request.Builder restore = RecoveredHistory.createRestore(transfers.payee, List.of()).toBuilder();
            restore.getRestoreRecordsBuilder().setAcceptsLostKeys(true);
            assertThat(ExpirySteps.sendRequest(script, restore.build())).matches(Response::hasPlacement);

            steps.accept(transfers);
        });
    }

    private static void assertRefusesKey(TransferScript transfers, int jurisdiction, String key) {
        Failure failure = sendAdd(transfers, jurisdiction, key).getFailure();
        assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
        assertThat(failure.getDetail()).contains("has lost idempotency keys", "customer release");
    }

    private static Response sendAdd(TransferScript transfers, int jurisdiction, String key) {
        Request.Builder add = TransferScript.createAdd(transfers.payee, 1);
        // The history checker does not see these calls, so they must not change the balance.
        add.getTransactionBuilder().getOperationsBuilder(0).setKey(ByteString.copyFromUtf8("count"));
        if (!key.isEmpty()) {
            add.setIdempotencyKey(ByteString.copyFromUtf8(createKey(key)));
        }
        return transfers.script.await(transfers.script.startUnrecordedCall(jurisdiction, add.build()));
    }

    private static String createKey(String name) {
        return "idempotency-key-" + name;
    }
}
