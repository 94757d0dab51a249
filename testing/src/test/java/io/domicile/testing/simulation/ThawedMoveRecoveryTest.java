package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Residence;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.KnownBugException;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The destination of a move is recovered from a complete copy, after which the source had served the customer again. */
class ThawedMoveRecoveryTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void quarantinesCopyOnlyIfSourceHasWrittenSince(boolean writesAfterThaw) {
        FaultScript.run(script -> {
            int attempt = script.startMove(EU, US);
            Backup backup = takeBackupBeforeThaw(script, writesAfterThaw);
            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            ForgottenMoveRecoveryTest.recoverBackups(script, backup);

            checkQuarantine(script, writesAfterThaw);
        });
    }

    /** The source is recovered after the move, from disks of before or after its commit, and then the destination. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void quarantinesCopyAfterRecoveryOfSource(boolean writesAfterThaw, boolean sourceKeepsCommit) {
        FaultScript.run(script -> {
            int attempt = script.startMove(EU, US);
            Backup backup = takeBackupBeforeThaw(script, writesAfterThaw);
            Backup thawed = new Backup(EU, RegionRecoveryTest.takeSnapshots(script, EU));
            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            ForgottenMoveRecoveryTest.recoverBackups(
                    script, sourceKeepsCommit ? new Backup(EU, RegionRecoveryTest.takeSnapshots(script, EU)) : thawed);

            ForgottenMoveRecoveryTest.recoverBackups(script, backup);

            checkQuarantine(script, writesAfterThaw);
        });
    }

    /** The source's recovery has the payer's part, but only a state of the payee from before the transfer. */
    @Test
    void servesNoHalfTransferIfSourceHasLostWriteAfterThaw() {
        assertThat(findTotalAfterBothRecoveries(FeatureSet.RELEASE_0_5_LEVEL))
                .isIn(Optional.empty(), Optional.of(TransferScript.INITIAL_BALANCE));
    }

    @Test
    @ExpectedToFail(
            value = "Placement.recopied_version needs feature level 2",
            withExceptions = KnownBugException.class)
    void servesNoHalfTransferIfMoveHasThawedBeforeFinalize() {
        Optional<Long> total = findTotalAfterBothRecoveries(FeatureSet.RELEASE_0_5_LEVEL - 1);

        KnownBugException.checkPromise(
                () -> assertThat(total).isIn(Optional.empty(), Optional.of(TransferScript.INITIAL_BALANCE)));
    }

    /** Returns the sum of the served balances, or empty if a customer is refused. */
    private static Optional<Long> findTotalAfterBothRecoveries(int featureLevel) {
        List<Optional<Long>> totals = new ArrayList<>();
        TransferScript.run(
                ScaleSimulation.createTopology(2, FaultScript.PARTITION_COUNT, featureLevel),
                ShardSettings.DEFAULT,
                transfers -> {
                    FaultScript script = transfers.script;
                    int attempt = script.startMove(EU, US);
                    Backup prepared = takeBackupBeforeThaw(script, false);
                    List<SimulatedDisk.Snapshot> thawed = RegionRecoveryTest.takeSnapshots(script, EU);
                    assertThat(transfers.pay(10, "").results()).hasSize(2);
                    script.healLinks();
                    script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
                    ForgottenMoveRecoveryTest.recoverBackups(
                            script,
                            new Backup(
                                    EU,
                                    replaceCustomerSnapshots(
                                            script, RegionRecoveryTest.takeSnapshots(script, EU), thawed)));
                    assertThat(transfers.findTotal(US)).contains(TransferScript.INITIAL_BALANCE);

                    ForgottenMoveRecoveryTest.recoverBackups(script, prepared);

                    totals.add(transfers.findTotal(US));
                });
        return totals.getLast();
    }

    /** Returns the {@code otherSnapshots} of {@code eu}, with {@code customerSnapshots} for the replicas of the script's customer. */
    static List<SimulatedDisk.Snapshot> replaceCustomerSnapshots(
            FaultScript script,
            List<SimulatedDisk.Snapshot> otherSnapshots,
            List<SimulatedDisk.Snapshot> customerSnapshots) {
        List<SimulatedDisk.Snapshot> snapshots = new ArrayList<>(otherSnapshots);
        Topology topology = script.cluster.maps.getTopology();
        List<Integer> nodeIds =
                script.cluster.listNodes(EU).stream().map(node -> node.nodeId).toList();
        for (Topology.Replica replica : topology.listReplicas(
                script.cluster.maps.getMap(EU), topology.getPartition(script.customer.digest()))) {
            int index = nodeIds.indexOf(replica.nodeId());
            snapshots.set(index, customerSnapshots.get(index));
        }
        return snapshots;
    }

    /** Returns the disks of {@code us} with a prepared copy. Its links to {@code eu} stay cut. */
    private static Backup takeBackupBeforeThaw(FaultScript script, boolean writesAfterThaw) {
        waitForResidence(script, EU, Residence.RESIDENCE_FROZEN);
        script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
        waitForResidence(script, US, Residence.RESIDENCE_PREPARED);
        Backup backup = new Backup(US, RegionRecoveryTest.takeSnapshots(script, US));
        waitForResidence(script, EU, Residence.RESIDENCE_RESIDENT);
        if (writesAfterThaw) {
            script.write(EU, "key", "new");
        }
        return backup;
    }

    private static void checkQuarantine(FaultScript script, boolean isExpected) {
        assertThat(script.cluster.getRecoveryOperator(US).listQuarantined(QUARANTINE_REASON_UNPROVEN_COPY))
                .hasSize(isExpected ? 1 : 0);
        if (isExpected) {
            QuarantineSteps.releaseCustomer(script, US, QUARANTINE_REASON_UNPROVEN_COPY);
        }
        assertThat(script.read(US, "key")).isEqualTo("old");
    }

    private static void waitForResidence(FaultScript script, int jurisdiction, Residence expected) {
        PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);
        script.waitUntil(() -> tracker.getLatestHeader(jurisdiction) != null
                && tracker.getLatestHeader(jurisdiction).getPlacement().getResidence() == expected);
    }
}
