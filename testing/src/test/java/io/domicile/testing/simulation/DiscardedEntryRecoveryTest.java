package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StartMove;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The surviving disk has discarded entries in the old home's log, and an acknowledged write in the new home's. */
class DiscardedEntryRecoveryTest {
    @Test
    void listsGapBehindDiscardedRehome() {
        FaultScript.run(script -> recoverAndRequireGap(script, 1, true));
    }

    @Test
    void listsGapIfDiscardedWritesHaveSequenceOfSurvivingWrite() {
        FaultScript.run(script -> recoverAndRequireGap(script, 3, false));
    }

    @Test
    void listsGapIfDiscardedWritesPrecedeSurvivingWrite() {
        FaultScript.run(script -> recoverAndRequireGap(script, 2, false));
    }

    @Test
    void keepsRecordsIfSurvivingWriteDisprovesErasure() {
        FaultScript.run(script -> {
            recoverFromDeposedLeader(script, 1, createErasure(script), false);

            assertThat(listCustomersWithGaps(script))
                    .containsOnly(script.customer.digest().toString());
            Response export = script.call(
                    EU,
                    script.customer
                            .createRequest()
                            .setScan(Scan.newBuilder().setAllowsGap(true).setLimit(10))
                            .build());
            assertThat(export.getScan().getRecordsList())
                    .map(record -> record.getValue().toStringUtf8())
                    .contains("surviving");
        });
    }

    private static Request createErasure(FaultScript script) {
        return script.customer
                .createRequest()
                .setStartMove(StartMove.getDefaultInstance())
                .build();
    }

    @Test
    void servesCopiedCustomerWithoutDiscardedWritesOnEveryReplica() {
        FaultScript.run(script -> {
            recoverFromDeposedLeader(script, 6, null, true);

            assertThat(listCustomersWithGaps(script)).isEmpty();
            for (int home = 0; home < Topology.REGION_COUNT; home++) {
                assertThat(script.call(EU, script.createRehome(home)).hasPlacement())
                        .isTrue();
                assertThat(script.read(EU, "lost")).isEqualTo("value");
                assertThat(script.read(EU, "key")).isEqualTo("surviving");
                assertThat(script.read(EU, "discarded")).isEmpty();
            }
        });
    }

    @Test
    void restoredReplicaGetsNoDeltaDuringRecovery() {
        FaultScript.run(script -> {
            recoverFromDeposedLeader(script, 6, null, true);

            assertThat(script.getCounter(script.getNode(EU, 2), "customers_copied"))
                    .isPositive();
            assertThat(script.getCounter(script.getNode(EU, 2), "deltas_received"))
                    .isZero();
        });
    }

    @Test
    void writesBeyondVersionLimitWaitForCommitOfOffset() {
        FaultScript.run(script -> {
            startNewTerm(script);

            // No client is involved, which would hide a refusal by its retry.
            List<CompletableFuture<Response>> responses = sendPuts(script, 200);

            script.waitUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
            assertThat(responses)
                    .map(response -> response.join().getTransaction().getVersion())
                    .doesNotHaveDuplicates()
                    .allMatch(version -> version > 65_536);
        });
    }

    @Test
    void uncommittedOffsetAdmitsOnlyVersionsOfItsTerm() {
        FaultScript.run(script -> {
            startNewTerm(script);
            SimulatedNode leader = script.getNode(EU, 0);
            long lastIndex = getGroup(script, leader, 0).getLastIndex();
            script.cutLinks((from, to) -> from == leader.machine || to == leader.machine);

            sendPuts(script, 200);
            script.runForMillis(200);

            assertThat(getGroup(script, leader, 0).getLastIndex()).isEqualTo(lastIndex + 64);
            script.healLinks();
        });
    }

    private static List<CompletableFuture<Response>> sendPuts(FaultScript script, int putCount) {
        // The wait list may reorder the puts. One with an older id than a stored one must echo a clock reading.
        Request oldPut = script.createPut("key", "refused").toBuilder()
                .setRequestId(RequestId.newBuilder().setClientId(putCount + 1).setCreatedAtMillis(1))
                .build();
        Response refusal = script.await(script.askNode(script.getNode(EU, 0), oldPut));
        assertThat(refusal.getFailure().getNeedsClockReading()).isTrue();
        return IntStream.range(0, putCount)
                .mapToObj(index -> sendWrite(
                        script,
                        script.getNode(EU, 0),
                        script.createPut("key/" + index, "value").toBuilder()
                                .setClockReading(refusal.getClockReading()),
                        index))
                .toList();
    }

    private static CompletableFuture<Response> sendWrite(
            FaultScript script, SimulatedNode leader, Request.Builder request, int requestIndex) {
        return script.askNode(
                leader,
                request.setRequestId(RequestId.newBuilder()
                                .setClientId(requestIndex + 1)
                                .setCreatedAtMillis(leader.machine.clock.getWallMillis() + 1_000 + requestIndex))
                        .build());
    }

    private static void startNewTerm(FaultScript script) {
        script.getNode(EU, 0).holdDown(false);
        script.runForMillis(3_000);
        script.getNode(EU, 0).release();
        script.waitUntilSettled();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardedWriteHasOtherVersionThanLostWrite(boolean isFirstWriteOfTerm) {
        FaultScript.run(script -> {
            SimulatedNode survivor = script.getNode(EU, 0);
            if (isFirstWriteOfTerm) {
                startNewTerm(script);
            }
            script.cutLinks((from, to) -> from == survivor.machine || to == survivor.machine);
            sendUncommitted(script, survivor, script.createPut("key", "discarded").toBuilder(), 0);
            SimulatedClient client = script.cluster.listClients(EU).getLast();
            long lostVersion = script.await(script.startCall(client, script.createPut("key", "lost")))
                    .getTransaction()
                    .getVersion();
            assertThat(lostVersion).isPositive();
            survivor.holdDown(false);

            script.recoverJurisdiction(EU, UncommittedCutoverRecoveryTest.replaceOtherDisks(script));

            OperationResult result =
                    script.call(EU, script.createGet("key")).getTransaction().getResults(0);
            assertThat(result.getValue().toStringUtf8()).isIn("old", "discarded");
            assertThat(result.getVersion()).isLessThan(lostVersion);
        });
    }

    private static void recoverAndRequireGap(FaultScript script, int discardedWriteCount, boolean discardsRehome) {
        recoverFromDeposedLeader(script, discardedWriteCount, discardsRehome ? script.createRehome(1) : null, false);

        assertThat(listCustomersWithGaps(script))
                .containsOnly(script.customer.digest().toString());
    }

    private static List<String> listCustomersWithGaps(FaultScript script) {
        return script.cluster.getRecoveryOperator(EU).listQuarantined(QuarantineReason.QUARANTINE_REASON_GAP);
    }

    private static void recoverFromDeposedLeader(
            FaultScript script, int discardedWriteCount, Request discardedCommand, boolean copiesCustomer) {
        SimulatedNode survivor = script.getNode(EU, 0);
        SimulatedNode newHome = script.getNode(EU, 1);
        SimulatedNode successor = script.getNode(EU, 2);
        // The successor has the longer log, so it wins the election of the old home's group.
        script.cutLinks((from, to) -> from == survivor.machine && to == newHome.machine);
        script.write(EU, "key", "common");
        SimulatedDisk.Snapshot snapshot = successor.getDevice().disk.takeSnapshot();
        script.cutLinks((from, to) -> from == survivor.machine || to == survivor.machine);
        for (int index = 0; index < discardedWriteCount; index++) {
            sendUncommitted(script, survivor, script.createPut("discarded", "value").toBuilder(), index);
        }
        if (discardedCommand != null) {
            Placement placement = script.cluster
                    .monitor
                    .getTracker(script.customer)
                    .getLatestHeader(EU)
                    .getPlacement();
            sendUncommitted(
                    script,
                    survivor,
                    discardedCommand.toBuilder()
                            .setExpectedPlacementVersion(placement.getEpoch() + placement.getAttempt()),
                    discardedWriteCount);
        }
        script.waitUntil(() -> getGroup(script, successor, 0).getLeading());
        SimulatedClient client = script.cluster.listClients(EU).getLast();
        for (Request request : List.of(
                script.createPut("lost", "value"), script.createRehome(1), script.createPut("key", "surviving"))) {
            script.await(script.startCall(client, request));
        }
        script.healLinks();
        script.cutLinks((from, to) -> List.of(from, to).containsAll(List.of(survivor.machine, successor.machine)));
        script.waitUntil(() -> getGroup(script, survivor, 1).getLastIndex()
                >= getGroup(script, newHome, 1).getLastIndex());
        script.waitUntil(() -> !copiesCustomer || script.getCounter(survivor, "customers_copied") > 0);
        newHome.holdDown(true);
        successor.holdDown(true);
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
        script.healLinks();
        newHome.replaceDevice(true);
        newHome.release();
        if (copiesCustomer) {
            successor.getDevice().disk.restoreSnapshot(snapshot);
            successor.markUntrusted();
        } else {
            successor.replaceDevice(true);
        }
        successor.release();

        script.recoverJurisdiction(EU, endLoss);
    }

    static void sendUncommitted(FaultScript script, SimulatedNode leader, Request.Builder request, int requestIndex) {
        long lastIndex = getGroup(script, leader, 0).getLastIndex();
        CompletableFuture<Response> response = sendWrite(script, leader, request, requestIndex);
        script.waitUntil(() -> response.isDone() || getGroup(script, leader, 0).getLastIndex() > lastIndex);
        assertThat(response).isNotDone();
    }

    static GroupStatus getGroup(FaultScript script, SimulatedNode node, int home) {
        int partition = script.cluster.scenario.topology().getPartition(script.customer.digest());
        return script.listGroups(node).stream()
                .filter(group -> group.getPartition() == partition && group.getHome() == home)
                .findFirst()
                .orElseThrow();
    }
}
