package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.checkErasureFinishes;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.moveCustomer;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.recoverBackups;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.takeBackups;
import static io.domicile.testing.simulation.LostArrivalRecoveryTest.getHint;
import static io.domicile.testing.simulation.RegionRecoveryTest.getFailureCode;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three jurisdictions recover at once, and the home's owning group reconciles the customer after its other groups. */
class ConcurrentRecoveryOrderTest {
    private static final long CUT_MILLIS = 10_000;
    private static final int OWNING_GROUP = 0;

    @Test
    void sourceThatHasForgottenAbortedMoveKeepsCustomer() {
        runScript((script, _) -> {
            List<Backup> older = takeBackups(script);
            startAndAbortMove(script, BR);
            startAndAbortMove(script, US);
            List<Backup> newer = takeBackups(script);

            recoverWithStaleReplies(script, older.get(EU), newer.get(US), newer.get(BR));

            checkHome(script, EU);
        });
    }

    @Test
    void sourceThatHasForgottenAbortedMoveRepeatsErasure() {
        runScript((script, _) -> {
            List<Backup> older = takeBackups(script);
            startAndAbortMove(script, US);
            checkErasureFinishes(script, EU);
            List<Backup> newer = takeBackups(script);

            recoverWithStaleReplies(script, older.get(EU), newer.get(US), newer.get(BR));

            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
            checkHintsAndReports(script, EU);
        });
    }

    @Test
    void destinationThatHasForgottenReturnKeepsCustomer() {
        runScript((script, _) -> {
            List<Backup> older = takeBackups(script);
            startAndAbortMove(script, BR);
            moveCustomer(script, EU, US);
            moveCustomer(script, US, EU);
            List<Backup> newer = takeBackups(script);

            recoverWithStaleReplies(script, older.get(EU), newer.get(US), newer.get(BR));

            checkHome(script, EU);
        });
    }

    @Test
    void issuerReservesIdWhileItWaitsForHome() {
        runScript((script, beforeCreation) -> {
            moveCustomer(script, EU, US);
            List<Backup> older = takeBackups(script);
            moveCustomer(script, US, BR);
            moveCustomer(script, BR, US);
            List<Backup> newer = takeBackups(script);

            recoverWithDelayedHome(script, older.get(US), newer.get(BR), beforeCreation.get(EU));

            checkHome(script, US);
        });
    }

    @Test
    void homeDoesNotWaitForLossThatPrecedesItsArrival() {
        runScript((script, beforeCreation) -> {
            moveCustomer(script, EU, US);
            Backup firstCopy = takeBackups(script).get(US);
            moveCustomer(script, US, BR);
            Backup lastCopy = takeBackups(script).get(BR);
            // Only reservations refer to us, so its mark of loss shows no move.
            recoverBackups(script, beforeCreation.toArray(Backup[]::new));
            recoverBackups(script, firstCopy);
            recoverBackups(script, beforeCreation.get(US));
            Backup loss = takeBackups(script).get(US);
            // br claims the customer, and eu stores a hint with the attempt of that claim.
            recoverBackups(script, lastCopy);
            recoverBackups(script, takeBackups(script).get(EU));

            recoverWithDelayedHome(script, lastCopy, takeBackups(script).get(EU), loss);

            checkHome(script, BR);
        });
    }

    /** Runs {@code steps} with a customer in eu, and the backups from before its creation. */
    private static void runScript(BiConsumer<FaultScript, List<Backup>> steps) {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), ShardSettings.DEFAULT, script -> {
            List<Backup> beforeCreation = takeBackups(script);
            assertThat(script.call(EU, script.createCustomer(OWNING_GROUP)).hasPlacement())
                    .isTrue();
            script.write(EU, "key", "old");
            steps.accept(script, beforeCreation);
        });
    }

    private static void startAndAbortMove(FaultScript script, int destination) {
        script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction == destination);
        int attempt = script.startMove(EU, destination);
        script.abortMove(EU, attempt);
        script.healLinks();
        script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);
    }

    /** Only {@code referrer} has the newest location, which names {@code home}. {@code observer} gets its inventories first. */
    private static void recoverWithDelayedHome(FaultScript script, Backup home, Backup referrer, Backup observer) {
        Runnable endLoss = startRecoveries(script, home, referrer, observer);
        Runnable unblockObserver = cutLinks(script, listNodes(script, referrer), listNodes(script, observer));
        Runnable unblockHome = cutLinks(script, listNodes(script, referrer), listNodes(script, home));
        script.runForMillis(CUT_MILLIS);
        Runnable unblockOwningGroup = finishOtherGroups(script, home, referrer, unblockHome);
        unblockObserver.run();
        script.runForMillis(CUT_MILLIS);
        unblockOwningGroup.run();
        script.recoverJurisdiction(home.jurisdiction(), endLoss);
    }

    /**
     * {@code referrer} finishes with replies from before any group of {@code home} has finished. {@code observer} follows,
     * with a reply from before that. The owning group of {@code home} comes last, and sees the results of both.
     */
    private static void recoverWithStaleReplies(FaultScript script, Backup home, Backup referrer, Backup observer) {
        Runnable endLoss = startRecoveries(script, home, referrer, observer);
        List<SimulatedNode> homeNodes = listNodes(script, home);
        List<SimulatedNode> referrerNodes = listNodes(script, referrer);
        List<SimulatedNode> observerNodes = listNodes(script, observer);
        Runnable unblockFirstPage = cutLinks(script, observerNodes, referrerNodes);
        Runnable unblockOtherGroups = cutLinks(script, observerNodes, homeNodes);
        script.runForMillis(CUT_MILLIS);
        int observerGroup = script.customer.digest().getInitialHome();
        separateLeaders(script, observer, observerGroup);

        Runnable unblockOwningLeader = finishOtherGroups(script, home, observer, unblockOtherGroups);
        Runnable unblockHome = cutLinks(script, referrerNodes, homeNodes);
        restartLeader(script, home, OWNING_GROUP);
        unblockOwningLeader.run();
        script.runForMillis(CUT_MILLIS);

        // The observer confirms a forgotten arrival with a second page, which gets only the referrer's replies here.
        SimulatedNode observerLeader = findLeader(script, observer, observerGroup);
        Runnable unblockReferrer = cutLinks(
                script,
                observerNodes.stream().filter(node -> node != observerLeader).toList(),
                referrerNodes);
        Runnable unblockSecondPage = cutLinks(script, observerNodes, homeNodes);
        unblockFirstPage.run();
        script.runForMillis(CUT_MILLIS);

        unblockReferrer.run();
        script.waitUntil(
                () -> streamReconcilingGroups(script, referrer).findAny().isEmpty());
        unblockSecondPage.run();
        script.runForMillis(CUT_MILLIS);
        restartLeader(script, home, OWNING_GROUP);
        unblockHome.run();
        script.recoverJurisdiction(home.jurisdiction(), endLoss);
    }

    /** Returns the action that ends the accepted loss of data. */
    private static Runnable startRecoveries(FaultScript script, Backup... backups) {
        List<Runnable> lossEnds = Stream.of(backups)
                .map(backup -> restoreSnapshots(script, backup.jurisdiction(), backup.snapshots(), true))
                .toList();
        for (Backup backup : backups) {
            RecoveryOperator operator = script.cluster.getRecoveryOperator(backup.jurisdiction());
            operator.reportedLostCustomers.clear();
            operator.start();
        }
        script.waitUntil(() -> Stream.of(backups)
                .allMatch(backup ->
                        streamReconcilingGroups(script, backup).findAny().isPresent()));
        return () -> lossEnds.forEach(Runnable::run);
    }

    /** Narrows the cut from {@code sender} to the owning group's leader, and returns the action that heals the remainder. */
    private static Runnable finishOtherGroups(FaultScript script, Backup home, Backup sender, Runnable unblockHome) {
        separateLeaders(script, home, OWNING_GROUP);
        Runnable unblockOwningGroup =
                cutLinks(script, listNodes(script, sender), List.of(findLeader(script, home, OWNING_GROUP)));
        unblockHome.run();
        script.waitUntil(() -> streamReconcilingGroups(script, home).count() < Topology.REGION_COUNT);
        return unblockOwningGroup;
    }

    /** Ensures that a cut at the leader of {@code groupIndex} leaves another group connected. */
    private static void separateLeaders(FaultScript script, Backup backup, int groupIndex) {
        script.waitUntil(() -> {
            boolean hasSingleLeader = streamReconcilingGroups(script, backup)
                            .map(GroupStatus::getLeaderRegion)
                            .distinct()
                            .count()
                    == 1;
            if (hasSingleLeader) {
                restartLeader(script, backup, groupIndex);
            }
            return !hasSingleLeader;
        });
    }

    /** Discards the replies that group {@code groupIndex} has received. */
    private static void restartLeader(FaultScript script, Backup backup, int groupIndex) {
        SimulatedNode leader = findLeader(script, backup, groupIndex);
        leader.holdDown(true);
        leader.release();
        script.runForMillis(CUT_MILLIS);
    }

    private static List<SimulatedNode> listNodes(FaultScript script, Backup backup) {
        return script.cluster.listNodes(backup.jurisdiction());
    }

    private static Stream<GroupStatus> streamReconcilingGroups(FaultScript script, Backup backup) {
        int partition = script.cluster.maps.getTopology().getPartition(script.customer.digest());
        return script.cluster.listNodes(backup.jurisdiction()).stream()
                .flatMap(node -> script.listGroups(node).stream())
                .filter(group -> group.getPartition() == partition && group.getLeading())
                .filter(group -> group.getReconciling() && !group.getEndsReconciliation());
    }

    private static SimulatedNode findLeader(FaultScript script, Backup backup, int groupIndex) {
        GroupStatus status = streamReconcilingGroups(script, backup)
                .filter(group -> group.getHome() == groupIndex)
                .findFirst()
                .orElseThrow();
        return script.getNode(backup.jurisdiction(), status.getLeaderRegion());
    }

    /** Blocks the inventory pages of both {@code senders} and {@code receivers} until the result runs. */
    private static Runnable cutLinks(FaultScript script, List<SimulatedNode> senders, List<SimulatedNode> receivers) {
        SimulatedNetwork network = script.cluster.network;
        senders.forEach(from -> receivers.forEach(to -> network.cutLink(from.machine, to.machine)));
        return () -> senders.forEach(from -> receivers.forEach(to -> network.healLink(from.machine, to.machine)));
    }

    private static void checkHome(FaultScript script, int home) {
        assertThat(getHint(script, home)).as("hint of the home").isEmpty();
        assertThat(script.read(home, "key")).isEqualTo("old");
        checkHintsAndReports(script, home);
    }

    private static void checkHintsAndReports(FaultScript script, int home) {
        for (int jurisdiction : List.of(EU, US, BR)) {
            RecoveryOperator operator = script.cluster.getRecoveryOperator(jurisdiction);
            assertThat(operator.collectReportedLostCustomers())
                    .as("lost in %s", Scenario.JURISDICTIONS.get(jurisdiction))
                    .isEmpty();
            assertThat(operator.listReports())
                    .flatMap(report -> report.status().getRecovery().getUnrepeatedErasuresList())
                    .isEmpty();
            if (jurisdiction != home) {
                assertThat(getHint(script, jurisdiction))
                        .as("hint of %s", Scenario.JURISDICTIONS.get(jurisdiction))
                        .isEqualTo(Scenario.JURISDICTIONS.get(home));
            }
        }
    }
}
