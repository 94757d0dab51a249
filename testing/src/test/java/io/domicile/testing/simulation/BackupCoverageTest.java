package io.domicile.testing.simulation;

import static io.domicile.testing.KnownBugException.checkPromise;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.backup.BackupException;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.KnownBugException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup has a customer's state at every time of its retention. */
class BackupCoverageTest {
    @Test
    void hasStateFromAbsenceOfAgent() {
        BackupScript.run(backups -> {
            backups.getAgent(EU).stop(false);

            long time = writeTwiceAndStartAgent(backups, EU);

            assertThat(backups.readExactValues(EU, time)).containsExactly("first");
        });
    }

    @Test
    void hasStateOfCustomerWhoArrivedDuringAbsenceOfAgent() {
        BackupScript.run(backups -> {
            backups.waitForRestorePoint(US);
            backups.getAgent(US).stop(false);
            backups.script.startMove(EU, US);
            backups.script.waitUntil(() ->
                    backups.transfers.findBalance(US, backups.script.customer).isPresent());

            long arrivalTime = backups.takeTime(US);
            SimulatedClient client = backups.script.cluster.listClients(US).getFirst();
            Stream.generate(() -> backups.script.startCall(client, backups.script.createPut("ledger", "entry")))
                    .limit(3)
                    .toList()
                    .forEach(backups.script::await);

            long time = writeTwiceAndStartAgent(backups, US);

            assertThat(backups.readExactValues(US, arrivalTime)).containsExactly("old");
            assertThat(backups.readExactValues(US, time)).containsExactly("first", "entry");
        });
    }

    @Test
    void hasStateOfArrivalAfterRestartOfAllNodes() {
        BackupScript.runWithSettings(FaultScript.createCheckpointingSettings(), backups -> {
            FaultScript script = backups.script;
            backups.waitForRestorePoint(US);
            backups.getAgent(US).stop(false);
            BackupTest.moveUntilServed(script, EU, US);
            long arrivalTime = backups.takeTime(US);
            writeLargeValues(script, US);
            restartNodes(script, US);

            writeTwiceAndStartAgent(backups, US);

            assertThat(backups.readExactValues(US, arrivalTime)).containsExactly("old");
        });
    }

    @Test
    void hasStateOfRestoreThatReplacedAllRecords() {
        checkStateOfFullRestore(/* restartsNodes= */ false);
    }

    @Test
    void hasStateOfRestoreThatReplacedAllRecordsBeforeRestart() {
        checkStateOfFullRestore(/* restartsNodes= */ true);
    }

    private static void checkStateOfFullRestore(boolean restartsNodes) {
        BackupScript.runWithSettings(FaultScript.createCheckpointingSettings(), backups -> {
            backups.getAgent(EU).stop(false);
            backups.replaceAllRecords("restored");
            long restoreTime = backups.takeTime(EU);
            writeLargeValues(backups.script, EU);
            if (restartsNodes) {
                restartNodes(backups.script, EU);
            }

            writeTwiceAndStartAgent(backups, EU);

            backups.checkState(EU, restoreTime, "restored");
        });
    }

    @Test
    void hasStateOfArrivalThatNextLeaderGotFromLog() {
        checkStateOfArrivalAfterRehome(/* isCopied= */ false);
    }

    @Test
    void hasStateOfArrivalThatNextLeaderGotByCopy() {
        checkStateOfArrivalAfterRehome(/* isCopied= */ true);
    }

    /** With {@code isCopied}, the next leader is disconnected until its peers have dropped the log entry of the arrival. */
    private static void checkStateOfArrivalAfterRehome(boolean isCopied) {
        BackupScript.runWithSettings(ShardSettings.DEFAULT.withBufferBytes(1 << 20, 5_000), backups -> {
            FaultScript script = backups.script;
            SimulatedNode nextLeader = script.getNode(US, 2);
            backups.waitForRestorePoint(US);
            script.runForMillis(3_000);
            backups.getAgent(US).stop(false);
            if (isCopied) {
                script.cutLinks((from, to) -> from == nextLeader.machine || to == nextLeader.machine);
            }
            BackupTest.moveUntilServed(script, EU, US);
            long arrivalTime = backups.takeTime(US);
            writeLargeValues(script, US);
            script.healLinks();
            script.runForMillis(5_000);
            script.waitUntilSettled();
            assertThat(script.getCounter(nextLeader, "customers_copied") > 0).isEqualTo(isCopied);
            Request.Builder rehome = script.createRehome(nextLeader.machine.region).toBuilder();
            rehome.getRehomeBuilder().setPinned(true);
            assertThat(script.call(US, rehome.build()).getPlacement().getHome()).isEqualTo(nextLeader.machine.region);

            writeTwiceAndStartAgent(backups, US);

            backups.checkState(US, arrivalTime, "old");
        });
    }

    /** Causes checkpoints, after which no node replays the earlier changes. */
    private static void writeLargeValues(FaultScript script, int jurisdiction) {
        for (int index = 0; index < 10; index++) {
            script.write(jurisdiction, "large", "v".repeat(50_000));
            script.runForMillis(500);
        }
    }

    private static void restartNodes(FaultScript script, int jurisdiction) {
        script.cluster.listNodes(jurisdiction).forEach(node -> node.holdDown(true));
        script.cluster.listNodes(jurisdiction).forEach(SimulatedNode::release);
        script.waitUntilSettled();
    }

    @Test
    void refusesStateOfArrivalWhoseRecordsAreTooLargeToRetain() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            String largeValue = "v".repeat(Limits.MAX_VALUE_BYTES);
            script.write(EU, "key", largeValue);
            backups.waitForRestorePoint(US);
            backups.getAgent(US).stop(false);
            BackupTest.moveUntilServed(script, EU, US);
            script.write(US, "ledger", "entry");
            long earlyTime = backups.takeTime(US);
            script.write(US, "key", largeValue.toUpperCase(Locale.ROOT));

            long time = writeTwiceAndStartAgent(backups, US);

            assertThat(backups.readExactValues(US, earlyTime)).isEmpty();
            assertThat(backups.readExactValues(US, time)).containsExactly("first", "entry");
        });
    }

    @Test
    @ExpectedToFail(value = "Replaced records must fit into their change", withExceptions = KnownBugException.class)
    void hasStateOfArrivalBeforeOverwriteOfLargeRecords() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            String largeValue = "v".repeat(Limits.MAX_VALUE_BYTES);
            List<String> keys = List.of("large 1", "large 2");
            keys.forEach(key -> script.write(EU, key, largeValue));
            backups.waitForRestorePoint(US);
            backups.getAgent(US).stop(false);
            BackupTest.moveUntilServed(script, EU, US);
            long arrivalTime = backups.takeTime(US);
            Request.Builder write = script.createPut(keys.getFirst(), "small").toBuilder();
            write.getTransactionBuilder()
                    .mergeFrom(script.createPut(keys.getLast(), "small").getTransaction());
            assertThat(script.call(US, write.build()).hasTransaction()).isTrue();

            writeTwiceAndStartAgent(backups, US);

            List<String> values = backups.readExactValues(US, arrivalTime);
            KnownBugException.throwIf(values.isEmpty(), "the backup has no state of that time");
            assertThat(values).hasSize(3);
        });
    }

    @Test
    void hasStateOfArrivalWhoseReplacedRecordsAreJustBelowLimit() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            String largeValue = "v".repeat(Limits.MAX_TRANSACTION_BYTES / 2 - 512);
            List<String> keys = List.of("large 1", "large 2");
            keys.forEach(key -> script.write(EU, key, largeValue));
            backups.waitForRestorePoint(US);
            backups.getAgent(US).stop(false);
            BackupTest.moveUntilServed(script, EU, US);
            long arrivalTime = backups.takeTime(US);
            Request.Builder write = script.createPut(keys.getFirst(), "small").toBuilder();
            write.getTransactionBuilder()
                    .mergeFrom(script.createPut(keys.getLast(), "small").getTransaction());
            // The HTTP gateway limits the reads of its first attempt.
            write.setMaxReadBytes(64 << 10);
            assertThat(script.call(US, write.build()).hasTransaction()).isTrue();

            writeTwiceAndStartAgent(backups, US);

            assertThat(backups.readExactValues(US, arrivalTime))
                    .extracting(String::length)
                    .containsExactly("old".length(), largeValue.length(), largeValue.length());
        });
    }

    @Test
    void purgeErasesRecordsThatWritesAfterArrivalHaveReplaced() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            script.write(EU, "key", "passport number");
            backups.getAgent(US).stop(false);
            BackupTest.moveUntilServed(script, EU, US);
            script.write(US, "key", "new");
            Request.Builder purge = TransferScript.createMove(script.customer, "us");
            purge.getStartMoveBuilder().setPurge(true);

            MoveId purgeId =
                    MoveId.parse(script.call(US, purge.build()).getMove().getMoveId());
            backups.getAgent(US).start();

            script.waitForMoveReport(US, purgeId.attempt(), MoveState.MOVE_STATE_DONE);
            assertThat(script.cluster.listNodes(US))
                    .noneMatch(node ->
                            node.getDevice().disk.containsBytes("passport number".getBytes(StandardCharsets.UTF_8)));
        });
    }

    @Test
    @ExpectedToFail(
            value = "The snapshot after a recovery has only the newest records",
            withExceptions = KnownBugException.class)
    void hasStateBetweenRecoveryAndNewSnapshot() {
        BackupScript.run(backups -> {
            backups.getAgent(EU).stop(false);
            LostArrivalRecoveryTest.recoverFromSnapshots(
                    backups.script, EU, RegionRecoveryTest.takeSnapshots(backups.script));

            long time = writeTwiceAndStartAgent(backups, EU);

            requireValueOrReportedGap(backups, time, "first");
            checkValue(backups.readExactValues(EU, time), "first");
        });
    }

    @Test
    void hasLostWriteThatWrongClocksDatedAfterRecovery() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script);
            stepClocks(script, TimeUnit.MINUTES.toMillis(2));
            script.write(EU, "key", "lost");
            long time = backups.waitForRestorePoint(EU);
            assertThat(backups.readExactValues(EU, time)).containsExactly("lost");
            stepClocks(script, -TimeUnit.MINUTES.toMillis(2));

            LostArrivalRecoveryTest.recoverFromSnapshots(script, EU, snapshots);
            script.runForMillis(10_000);

            BackupQuery.Builder query = BackupQuery.newBuilder().setTime(time).setPrecedesRecovery(true);
            BackupCustomer copy = backups.getAgent(EU).readCustomer(script.customer.digest(), query);
            assertThat(copy.getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EXACT);
            assertThat(BackupTest.listValues(copy)).containsExactly("lost");
            stepClocks(script, TimeUnit.MINUTES.toMillis(3));
            backups.waitForRestorePoint(EU);
            assertThat(backups.readExactValues(EU, time)).containsExactly("old");
            assertThat(BackupTest.listValues(backups.getAgent(EU).readCustomer(script.customer.digest(), query)))
                    .containsExactly("lost");
        });
    }

    @Test
    @ExpectedToFail(value = "The feed does not retain changes for an agent", withExceptions = KnownBugException.class)
    void hasStateFromAbsenceBeyondRetentionOfFeed() {
        BackupScript.run(1, 5, backups -> {
            backups.getAgent(EU).stop(false);
            backups.script.write(EU, "key", "first");
            long time = backups.takeTime(EU);
            backups.script.write(EU, "key", "second");
            backups.script.runForMillis(20_000);

            backups.getAgent(EU).start();
            backups.waitForRestorePoint(EU);

            requireValueOrReportedGap(backups, time, "first");
            checkValue(backups.readExactValues(EU, time), "first");
        });
    }

    @Test
    void keepsIntactVersionsBesideDamagedOne() {
        BackupScript.run(backups -> {
            long time = backups.waitForRestorePoint(EU);
            String damagedValue = "damaged value ".repeat(200);
            backups.script.write(EU, "key", damagedValue);
            long damagedTime = backups.takeTime(EU);
            backups.script.write(EU, "key", "new");
            long laterTime = backups.waitForRestorePoint(EU);
            backups.script.write(EU, "key", "newest");

            damageValue(backups, damagedValue);

            assertThat(backups.readExactValues(EU, time)).containsExactly("old");
            assertThat(backups.readExactValues(EU, damagedTime)).isEmpty();
            assertThat(backups.readExactValues(EU, laterTime)).containsExactly("new");
            assertThat(backups.readExactValues(EU, backups.waitForRestorePoint(EU)))
                    .containsExactly("newest");
            assertThat(BackupTest.verifyRepository(backups.script, backups.getAgent(EU))
                            .getDamagedCustomerCount())
                    .isZero();
        });
    }

    @Test
    void hasGapOnlyAroundDamagedBlockOfOneKey() {
        BackupScript.run(backups -> {
            SimulatedBackupAgent agent = backups.getAgent(EU);
            agent.stop(false);
            List<Long> times = new ArrayList<>();
            for (int index = 0; index < 200; index++) {
                backups.script.write(EU, "key", "balance " + index + " of the account");
                times.add(backups.script
                        .cluster
                        .monitor
                        .getTracker(backups.script.customer)
                        .getLatestHeader(EU)
                        .getCommitTime());
            }
            agent.start();

            damageValue(backups, "balance 100 of the account");

            List<Integer> missingIndexes = new ArrayList<>();
            for (int index = 0; index < times.size(); index++) {
                List<String> values = backups.readExactValues(EU, times.get(index));
                if (values.isEmpty()) {
                    missingIndexes.add(index);
                } else {
                    assertThat(values).containsExactly("balance " + index + " of the account");
                }
            }
            assertThat(missingIndexes).contains(100).hasSizeLessThan(40);
        });
    }

    @Test
    @ExpectedToFail(
            value = "Nothing shows which keys and times a damaged block of several keys had",
            withExceptions = KnownBugException.class)
    void keepsStateBeforeWriteInDamagedBlockOfSeveralKeys() {
        BackupScript.run(backups -> {
            long time = backups.waitForRestorePoint(EU);
            for (int index = 0; index < 20; index++) {
                backups.script.write(EU, "ledger " + index, "entry " + index + " of the ledger");
            }

            damageValue(backups, "entry 5 of the ledger");

            checkValue(backups.readExactValues(EU, time), "old");
        });
    }

    /** The keys that bound the damaged block were written after that state. */
    @Test
    void returnsNoStateWithoutRecordOfDamagedBlock() {
        BackupScript.run(backups -> {
            backups.script.write(EU, "ledger 45", "an early entry");
            long time = backups.waitForRestorePoint(EU);
            for (int index = 0; index < 90; index++) {
                backups.script.write(EU, "ledger " + index + "0", "entry " + index + " of the ledger");
            }

            damageValue(backups, "an early entry");

            assertThat(backups.readExactValues(EU, time)).isIn(List.of(), List.of("old", "an early entry"));
        });
    }

    /** Flips a bit in each stored copy of {@code value}, and waits for the repair. */
    private static void damageValue(BackupScript backups, String value) {
        SimulatedBackupAgent agent = backups.getAgent(EU);
        backups.waitForRestorePoint(EU);
        agent.stop(false);
        agent.device.corrupted = true;
        for (String path : agent.device.disk.listPaths()) {
            String bytes = agent.device.readFile(path);
            for (int offset = bytes.indexOf(value); offset >= 0; offset = bytes.indexOf(value, offset + 1)) {
                agent.device.disk.corruptBit(path, offset + value.length() / 2);
            }
        }
        agent.start();
        assertThat(BackupTest.verifyRepository(backups.script, agent).getDamagedCustomerCount())
                .isOne();
        backups.script.runForMillis(10_000);
    }

    /** The clocks of {@code us} are never wrong. Its agent is down until they have passed the time that an arrival has brought. */
    @Test
    void returnsNoOldStateAfterArrivalFromFastClocks() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            Customer mover = backups.transfers.payer;
            long stepMillis = 20_000;
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            backups.waitForRestorePoint(US);
            backups.getAgent(US).stop(false);
            stepClocks(script, stepMillis);
            backups.transfers.call(EU, mover, TransferScript.createMove(mover, "us"));
            script.waitUntil(() -> backups.transfers.findBalance(US, mover).isPresent());
            script.write(US, "key", "new");
            long wallTime = backups.takeTime(US);
            script.runForMillis(stepMillis);

            backups.getAgent(US).start();
            backups.waitForRestorePoint(US);

            checkValueOrRefusal(backups, US, wallTime, "new");
        });
    }

    @Test
    void returnsNoOldStateInShortJump() {
        checkStateBeforeEndOfJump(1_700);
    }

    @Test
    void returnsNoOldStateInLastSecondOfJump() {
        checkStateBeforeEndOfJump(20_000);
    }

    @Test
    @ExpectedToFail(
            value = "The agent detects no jump that the jurisdiction's own clocks have caused",
            withExceptions = KnownBugException.class)
    void returnsNoOldStateWhileOwnClocksAreFast() {
        BackupScript.run(backups -> {
            long stepMillis = 20_000;
            stepClocks(backups.script, stepMillis);
            backups.script.write(EU, "key", "new");
            long wallTime = backups.waitForRestorePoint(EU) - stepMillis * 1_000;

            checkPromise(() -> checkValueOrRefusal(backups, EU, wallTime, "new"));
        });
    }

    @Test
    @ExpectedToFail(value = "Clocks that are all fast look correct", withExceptions = KnownBugException.class)
    void returnsNoOldStateWhileOwnClocksStayFast() {
        BackupScript.run(backups -> {
            long stepMillis = 5_000;
            stepClocks(backups.script, stepMillis);
            backups.script.runForMillis(2 * stepMillis);
            backups.script.write(EU, "key", "new");
            long wallTime = backups.waitForRestorePoint(EU) - stepMillis * 1_000;

            checkPromise(() -> checkValueOrRefusal(backups, EU, wallTime, "new"));
        });
    }

    @Test
    void returnsNoLaterWriteAfterUndecidedClocks() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            backups.getAgent(EU).stop(false);
            script.cluster.listNodes(EU).forEach(node -> node.holdDown(true));
            script.runForMillis(3_000);
            script.getNode(EU, 1).machine.clock.stepWallClock(-120_000);
            script.getNode(EU, 0).release();
            script.getNode(EU, 1).release();
            script.runForMillis(3_000);
            script.write(EU, "key", "earlier");
            long wallTime = backups.takeTime(EU);
            script.write(EU, "key", "later");
            script.getNode(EU, 2).release();
            backups.getAgent(EU).start();
            backups.waitForRestorePoint(EU);

            checkValueOrRefusal(backups, EU, wallTime, "earlier");
        });
    }

    /** Writes after an arrival from clocks that are {@code stepMillis} fast, and reads between that write's wall and commit times. */
    private static void checkStateBeforeEndOfJump(long stepMillis) {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            Customer mover = backups.transfers.payer;
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            backups.waitForRestorePoint(US);
            stepClocks(script, stepMillis);
            backups.transfers.call(EU, mover, TransferScript.createMove(mover, "us"));
            script.waitUntil(() -> backups.transfers.findBalance(US, mover).isPresent());
            script.write(US, "key", "new");
            long writeWallTime = script.getNode(US, 0).machine.clock.getWallMillis() * 1_000;
            long commitTime = script.cluster
                    .monitor
                    .getTracker(script.customer)
                    .getLatestHeader(US)
                    .getCommitTime();
            long wallTime = Math.max(commitTime - 500_000, writeWallTime + 400_000);
            script.runForMillis(stepMillis);
            backups.waitForRestorePoint(US);

            checkValueOrRefusal(backups, US, wallTime, "new");
        });
    }

    /** The command line refuses a later state, and an earlier one that has a next time. */
    private static void requireValueOrReportedGap(BackupScript backups, long time, String expectedValue) {
        BackupCustomer copy = backups.getAgent(EU).readCustomer(backups.script.customer.digest(), time);
        if (copy.getMatch() != BackupMatch.BACKUP_MATCH_LATER && copy.getNextTime() == 0) {
            assertThat(BackupTest.listValues(copy)).containsExactly(expectedValue);
        }
    }

    private static void checkValueOrRefusal(
            BackupScript backups, int jurisdiction, long wallTime, String expectedValue) {
        try {
            assertThat(TimeJumpTest.readValues(backups.script, backups.getAgent(jurisdiction), wallTime))
                    .containsExactly(expectedValue);
        } catch (BackupException refusal) {
            assertThat(refusal).hasMessageContaining("clocks");
        }
    }

    /** Returns a time between the two writes. */
    private static long writeTwiceAndStartAgent(BackupScript backups, int jurisdiction) {
        backups.script.write(jurisdiction, "key", "first");
        long time = backups.takeTime(jurisdiction);
        backups.script.write(jurisdiction, "key", "second");
        backups.takeTime(jurisdiction);
        backups.getAgent(jurisdiction).start();
        backups.waitForRestorePoint(jurisdiction);
        return time;
    }

    private static void stepClocks(FaultScript script, long stepMillis) {
        script.cluster.listMachines(EU).forEach(machine -> machine.clock.stepWallClock(stepMillis));
        script.runForMillis(3_000);
    }

    private static void checkValue(List<String> values, String expectedValue) {
        checkPromise(() -> assertThat(values).as("the values in the backup").containsExactly(expectedValue));
    }
}
