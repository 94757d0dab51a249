package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.storage.disk.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two regions lose their disks, and an operator orders the rebuild from the third. */
class SurvivorRebuildTest {
    private static final int ORDER_INTERVAL_MILLIS = 3_000;
    private static final int OBSERVATION_MILLIS = 15_000;

    @Test
    void sendsNothingUnlessBothDisksHaveOrder() {
        FaultScript.run(script -> {
            List<SimulatedNode> emptied = replaceTwoDisks(script);
            script.runForMillis(OBSERVATION_MILLIS);
            sendOrder(script, List.of(emptied.getFirst(), script.getNode(EU, 2)));
            script.runForMillis(OBSERVATION_MILLIS);

            assertEmpty(script, emptied);
        });
    }

    @Test
    void orderDoesNotCoverLaterLoss() {
        FaultScript.run(script -> {
            replaceTwoDisks(script);
            recover(script);
            List<SimulatedNode> nodes = List.of(script.getNode(EU, 0), script.getNode(EU, 1));
            script.cluster.getRecoveryOperator(EU).stop();

            nodes.forEach(node -> node.holdDown(true));
            nodes.forEach(SimulatedNode::markUntrusted);
            nodes.forEach(SimulatedNode::release);
            script.runForMillis(OBSERVATION_MILLIS);

            nodes.forEach(node -> assertThat(script.listGroups(node)).allMatch(GroupStatus::getRecovering));
            assertThat(script.countLedGroups(script.getNode(EU, 2))).isZero();
        });
    }

    /** The survivor lacks the write, and the two stores lack everything that their logs no longer have. */
    @Test
    void keepsLogsOfTwoReplicasWhoseStoresAreLost() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            script.runForMillis(OBSERVATION_MILLIS);
            script.getNode(EU, 2).holdDown(true);
            script.write(EU, "later", "acknowledged");
            for (SimulatedNode node : List.of(script.getNode(EU, 0), script.getNode(EU, 1))) {
                node.holdDown(true);
                Disk store = node.getDevice().disk.openDirectory("store-0", Runnable::run, _ -> {});
                store.listFiles().stream()
                        .filter(name -> name.startsWith("manifest"))
                        .forEach(store::deleteFile);
                store.syncDirectory();
                node.release();
            }
            script.getNode(EU, 2).release();
            script.runForMillis(OBSERVATION_MILLIS);
            assertThat(script.call(EU, script.createGet("later")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);

            recover(script);

            assertThat(script.read(EU, "later")).isEqualTo("acknowledged");
            assertThat(script.read(EU, "key")).isEqualTo("old");
            // Each replica has both records, and logs a base after the reconciliation.
            script.runForMillis(ORDER_INTERVAL_MILLIS);
            script.getNode(EU, 2).holdDown(true);
            for (int region = 0; region < 2; region++) {
                script.call(EU, script.createRehome(region));
                assertThat(script.read(EU, "later")).isEqualTo("acknowledged");
                assertThat(script.read(EU, "key")).isEqualTo("old");
            }
        });
    }

    /** The survivor's log ends with the freeze. */
    @Test
    void finishesMoveWhoseCutoverSurvivorLacks() {
        FaultScript.run(script -> {
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_CUTTING_OVER);
            script.runForMillis(30);
            script.getNode(EU, 2).holdDown(true);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.write(US, "key", "spent");
            destroyTwoDisks(script);
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            script.getNode(EU, 2).release();

            script.recoverJurisdiction(EU, endLoss);

            assertThat(script.call(EU, script.createPut("key", "again"))
                            .getFailure()
                            .getHintJurisdiction())
                    .isEqualTo("us");
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("spent");
            assertThat(script.cluster.monitor.residency.findForbiddenCopy()).isNull();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 50, 80, 110, 150, 200, 300, 450, 700, 1_200, 1_600, 2_200})
    void rebuildsAfterPowerLossAndMakesBothDisksHolders(int crashDelayMillis) {
        for (int region = 0; region < 3; region++) {
            int crashedRegion = region;
            FaultScript.run(script -> {
                List<SimulatedNode> emptied = replaceTwoDisks(script);
                script.runForMillis(ORDER_INTERVAL_MILLIS);
                sendOrder(script, script.cluster.listNodes(EU));
                script.runForMillis(crashDelayMillis);
                script.getNode(EU, crashedRegion).crash(true);
                recover(script);

                for (SimulatedNode node : script.cluster.listNodes(EU)) {
                    assertThat(node.findShard(0).getStatus().getHoldersList())
                            .containsAll(emptied.stream()
                                    .map(SurvivorRebuildTest::createHolder)
                                    .toList());
                }
                script.getNode(EU, 2).holdDown(true);
                assertThat(script.read(EU, "key")).isEqualTo("old");
                script.write(EU, "key", "new");
            });
        }
    }

    /** The simulator's erasure check searches the new disks at the moment at which the move is done. */
    @Test
    void moveThatWasErasingFinishesAfterRebuild() {
        FaultScript.run(script -> {
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.runForMillis(500);
            replaceTwoDisks(script);
            recover(script);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("old");
        });
    }

    @Test
    void moveWaitsForRebuiltDisk() {
        FaultScript.run(script -> {
            List<SimulatedNode> emptied = replaceTwoDisks(script);
            recover(script);
            SimulatedNode stopped = emptied.getLast();
            stopped.holdDown(true);
            int attempt = script.startMove(EU, US);
            script.runForMillis(OBSERVATION_MILLIS);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly(stopped.machine.name);

            stopped.release();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    /** The survivor has a write in the log of the new home, but not the end of the old home's log. */
    @ParameterizedTest
    @CsvSource({"0, false", "3, false", "0, true", "3, true"})
    void refusesCustomerWhoseRehomeWasLostUntilItIsRestored(int lostWriteCount, boolean restartsSurvivor) {
        FaultScript.run(script -> {
            cutOffSurvivorFromFirstRegion(script);
            for (int index = 0; index < lostWriteCount; index++) {
                script.write(EU, "lost", "value");
            }
            script.call(EU, script.createRehome(1));
            Request keyedWrite = script.createPut("key", "after re-home").toBuilder()
                    .setIdempotencyKey(ByteString.copyFromUtf8("payment"))
                    .build();
            TransactionResult firstResult = script.call(EU, keyedWrite).getTransaction();
            recoverWithHeldChange(script, restartsSurvivor);

            // A rebuilt replica can win an election before the survivor has reconciled the group.
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            assertThat(nodes)
                    .map(node -> script.getCounter(node, "gaps_repaired"))
                    .containsExactlyInAnyOrder(0L, 0L, 1L);
            assertThat(nodes)
                    .map(node -> Quarantine.listNames(
                            List.copyOf(node.findShard(0)
                                    .store
                                    .getQuarantinedCustomers()
                                    .values()),
                            QuarantineReason.QUARANTINE_REASON_GAP))
                    .allSatisfy(digests -> assertThat(digests)
                            .containsExactly(script.customer.digest().toString()));
            nodes.forEach(node -> node.crash(true));
            script.waitUntilSettled();
            Request move = script.customer
                    .createRequest()
                    .setStartMove(StartMove.newBuilder().setDestinationJurisdiction("us"))
                    .build();
            assertThat(List.of(
                            script.createGet("key"),
                            script.createPut("key", "refused"),
                            createScan(script, false),
                            script.createRehome(2),
                            move))
                    .map(request -> script.call(EU, request).getFailure().getCode())
                    .containsOnly(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);

            List<StoredRecord> exported =
                    script.call(EU, createScan(script, true)).getScan().getRecordsList();
            assertThat(script.call(EU, RecoveredHistory.createRestore(script.customer, exported))
                            .hasPlacement())
                    .isTrue();

            assertThat(script.read(EU, "key")).isEqualTo("after re-home");
            script.write(EU, "key", "new");
            assertThat(script.call(EU, keyedWrite).getTransaction()).isEqualTo(firstResult);
            script.getNode(EU, 2).holdDown(true);
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    /** A second re-home survives too, with a placement from before the recovery. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesOnlyPrefixOfWritesAfterLostRehome(boolean writesAfterRehome) {
        FaultScript.run(script -> {
            cutOffSurvivorFromFirstRegion(script);
            script.write(EU, "lost", "value");
            script.call(EU, script.createRehome(1));
            Machine survivor = script.getNode(EU, 2).machine;
            script.cutLinks((from, _) -> from == survivor);
            if (writesAfterRehome) {
                script.write(EU, "key", "after re-home");
            }
            script.call(EU, script.createRehome(1));
            script.runForMillis(100);
            recoverWithHeldChange(script, false);

            Response scan = script.call(EU, createScan(script, false));

            script.cluster.monitor.recoveredHistory.checkRecords(
                    script.customer, scan.getScan().getRecordsList());
            if (writesAfterRehome) {
                assertThat(scan.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
                Response erasure = script.call(
                        EU,
                        script.customer
                                .createRequest()
                                .setStartMove(StartMove.getDefaultInstance())
                                .build());
                script.waitForMoveReport(
                        EU, MoveId.parse(erasure.getMove().getMoveId()).attempt(), MoveState.MOVE_STATE_DONE);
            } else {
                assertThat(script.read(EU, "key")).isEqualTo("old");
                script.write(EU, "key", "new");
                assertThat(script.read(EU, "key")).isEqualTo("new");
            }
        });
    }

    @Test
    void inboundMoveFinishesAfterAcknowledgedChunksWereLost() {
        FaultScript.run(FaultScript.createSettings(400), script -> {
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            for (int index = 0; index < 200; index++) {
                script.write(US, "document/" + index, "v".repeat(400));
            }
            cutOffSurvivorFromFirstRegion(script);
            int attempt = script.startMove(US, EU);
            script.waitUntil(() -> script.getCounter(script.getNode(US, 0), "move_chunks_sent") > 50);
            destroyTwoDisks(script);
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            script.runForMillis(ORDER_INTERVAL_MILLIS);
            script.healLinks();
            script.recoverJurisdiction(EU, endLoss);

            script.waitForMoveReport(US, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(EU, "document/0")).hasSize(400);
        });
    }

    private static Request createScan(FaultScript script, boolean allowsGap) {
        return script.customer
                .createRequest()
                .setScan(Scan.newBuilder().setLimit(10).setAllowsGap(allowsGap))
                .build();
    }

    private static void cutOffSurvivorFromFirstRegion(FaultScript script) {
        script.runForMillis(300);
        Machine leader = script.getNode(EU, 0).machine;
        Machine survivor = script.getNode(EU, 2).machine;
        script.cutLinks((from, to) -> from == leader && to == survivor);
    }

    /** Destroys the other disks before the survivor can fill its gap by a copy. */
    private static void recoverWithHeldChange(FaultScript script, boolean restartsSurvivor) {
        SimulatedNode survivor = script.getNode(EU, 2);
        script.waitUntil(() -> script.getCounter(survivor, "entries_held") > 0);
        destroyTwoDisks(script);
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
        script.runForMillis(ORDER_INTERVAL_MILLIS);
        script.healLinks();
        if (restartsSurvivor) {
            survivor.crash(true);
        }
        script.recoverJurisdiction(EU, endLoss);
    }

    private static List<SimulatedNode> replaceTwoDisks(FaultScript script) {
        // The survivor receives the last write.
        script.runForMillis(300);
        return destroyTwoDisks(script);
    }

    private static List<SimulatedNode> destroyTwoDisks(FaultScript script) {
        List<SimulatedNode> nodes = List.of(script.getNode(EU, 0), script.getNode(EU, 1));
        nodes.forEach(node -> node.holdDown(true));
        nodes.forEach(node -> node.replaceDevice(true));
        nodes.forEach(SimulatedNode::release);
        return nodes;
    }

    /** Recovers from a loss that has destroyed no committed change. */
    private static void recover(FaultScript script) {
        script.recoverJurisdiction(EU, () -> {});
    }

    private static void sendOrder(FaultScript script, List<SimulatedNode> nodes) {
        for (boolean starts : List.of(false, true)) {
            script.runForMillis(ORDER_INTERVAL_MILLIS);
            ForcedRebuild order = ForcedRebuild.newBuilder()
                    .setIncarnation(1)
                    .setStart(starts)
                    .build();
            nodes.forEach(node -> script.cluster.getRecoveryOperator(EU).sendOrder(node, order));
        }
    }

    private static Holder createHolder(SimulatedNode node) {
        return Holder.newBuilder()
                .setNodeId(node.nodeId)
                .setDiskId(node.getDevice().diskId)
                .build();
    }

    private static void assertEmpty(FaultScript script, List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            assertThat(node.getDevice().containsMarker(script.customer)).isFalse();
            assertThat(script.listGroups(node)).allMatch(GroupStatus::getRecovering);
        }
    }
}
