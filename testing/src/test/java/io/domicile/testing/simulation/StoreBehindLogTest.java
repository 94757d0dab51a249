package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ClockRanges;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.disk.SimulatedDisk.Snapshot;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SegmentedLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that lacks entries which its own log has dropped is never served. */
class StoreBehindLogTest {
    private static final Predicate<String> STORE_FILES = path -> path.startsWith("store-");

    /** Exceeds the checkpoint size of {@link FaultScript#createCheckpointingSettings}. */
    private static final String FILLER = "f".repeat(20_000);

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void nodeWithOlderStoreCopiesWhatItLacks(boolean isStoreEmpty, boolean isFlagged) {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode node = script.getNode(EU, 0);
            writeAndCheckpoint(script, "old");
            Snapshot earlier = isStoreEmpty ? Snapshot.EMPTY : takeSnapshot(node);
            writeAndCheckpoint(script, "new");

            restoreSnapshot(node, takeSnapshot(node).replaceFiles(STORE_FILES, earlier));
            if (isFlagged) {
                node.markUntrusted();
            }
            node.release();

            script.runForMillis(100);
            assertThat(script.listGroups(node)).isNotEmpty().allMatch(GroupStatus::getRecovering);
            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).startsWith("new");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeThatWasReplacedBeforeUpgradeCopiesWhatItLacks(boolean isStoreEmpty) {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode node = script.getNode(EU, 0);
            writeAndCheckpoint(script, "old");
            Snapshot earlier = isStoreEmpty ? Snapshot.EMPTY : takeSnapshot(node);
            writeAndCheckpoint(script, "new");

            restoreSnapshot(node, takeSnapshot(node).replaceFiles(STORE_FILES, earlier));
            node.hasLegacyLog = true;
            node.markUntrusted();
            node.release();

            script.runForMillis(100);
            assertThat(script.listGroups(node)).isNotEmpty().allMatch(GroupStatus::getRecovering);
            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).startsWith("new");
        });
    }

    @Test
    void storeWithUnloggedCommitsIsDistrustedWhenItReturns() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            SimulatedShard shard = node.findShard(0);
            for (int index = 0; index < 30; index++) {
                script.write(EU, "key", "old" + index);
                // Like a purge, this commits the store without a record in the log.
                shard.execute(() -> shard.store.checkpoint(() -> {}));
                script.runForMillis(500);
            }
            Snapshot earlier = takeSnapshot(node);
            restoreSnapshot(node, earlier.replaceFiles(STORE_FILES, Snapshot.EMPTY));
            node.shardSettings = FaultScript.createCheckpointingSettings();
            node.release();
            script.waitUntilSettled();
            writeAndCheckpoint(script, "new");

            restoreSnapshot(node, takeSnapshot(node).replaceFiles(STORE_FILES, earlier));
            node.release();
            script.runForMillis(100);
            script.waitUntilSettled();

            assertThat(script.read(EU, "key")).startsWith("new");
        });
    }

    @Test
    void repairedStoreOfIdleNodeIsTrustedAfterRestart() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            SimulatedShard shard = node.findShard(0);
            // The restart logs this commit. The log keeps all entries, so the repair needs no merge and its checkpoint.
            shard.execute(() -> shard.store.checkpoint(() -> {}));
            script.runForMillis(500);
            restartAndRequireTrust(script, node);
            script.waitUntilSettled();

            restoreSnapshot(node, takeSnapshot(node).replaceFiles(STORE_FILES, Snapshot.EMPTY));
            node.release();
            script.waitUntil(node::isRunning);
            assertThat(node.findShard(0).store.isDamaged()).isTrue();
            script.waitUntilSettled();

            restartAndRequireTrust(script, node);
            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void survivorWithOlderStoreStatesNoTimeOfNewestWrite() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode survivor = script.getNode(EU, 0);
            writeAndCheckpoint(script, "old");
            Snapshot earlier = takeSnapshot(survivor);
            writeAndCheckpoint(script, "new");

            script.cluster.monitor.acceptDataLoss(EU);
            restoreSnapshot(survivor, takeSnapshot(survivor).replaceFiles(STORE_FILES, earlier));
            for (SimulatedNode node : List.of(script.getNode(EU, 1), script.getNode(EU, 2))) {
                node.holdDown(true);
                node.replaceDevice(true);
            }
            script.cluster.listNodes(EU).forEach(SimulatedNode::release);
            script.runForMillis(3_000);

            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            assertThat(RecoveryProcedure.findNewestWriteTime(operator.getTopology(), operator.listReports()))
                    .isEmpty();
        });
    }

    @Test
    void completeStoreStaysTrusted() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode node = script.getNode(EU, 0);
            writeAndCheckpoint(script, "new");

            node.holdDown(true);
            node.hasLegacyLog = true;
            node.release();

            script.runForMillis(100);
            assertThat(script.listGroups(node)).isNotEmpty().noneMatch(GroupStatus::getRecovering);
        });
    }

    @Test
    void storeStaysTrustedAfterPowerLossesAtStartsAndFirstCommits() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode node = script.getNode(EU, 0);
            for (int delayMillis = 0; delayMillis < 10; delayMillis++) {
                restartAndRequireTrust(script, node);
                script.runForMillis(delayMillis);
                restartAndRequireTrust(script, node);
                long commitNumber = node.findShard(0).store.getCommitNumber();
                script.write(EU, "key", "new" + FILLER);
                script.waitUntil(() -> node.findShard(0).store.getCommitNumber() > commitNumber);
                script.runForMillis(delayMillis);
            }
            restartAndRequireTrust(script, node);
        });
    }

    @Test
    void missingStoreFilesAreDistrustedWhenTheyReturn() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode node = script.getNode(EU, 0);
            for (int index = 0; index < 30; index++) {
                writeAndCheckpoint(script, "old");
            }
            Snapshot original = takeSnapshot(node);
            restoreSnapshot(node, original.replaceFiles(STORE_FILES, Snapshot.EMPTY));
            node.release();
            script.runForMillis(200);
            node.crash(false);
            script.waitUntilSettled();
            writeAndCheckpoint(script, "new");

            restoreSnapshot(node, takeSnapshot(node).replaceFiles(STORE_FILES, original));
            node.release();

            script.runForMillis(100);
            assertThat(script.listGroups(node)).isNotEmpty().allMatch(GroupStatus::getRecovering);
        });
    }

    /** The copy takes the store first, then the log's segments, and the log's manifest after the next truncation. */
    @Test
    void copyWhoseLogSegmentsEndBeforeCheckpointCopiesWhatItLacks() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode node = script.getNode(EU, 0);
            script.cluster.nodes.forEach(each -> each.getAgent().stop());
            writeAndCheckpoint(script, "old");
            // The store can commit before the client has the response.
            SimulatedClient client = script.cluster.listClients(EU).getFirst();
            var response = script.startCall(client, script.createPut("key", "new" + FILLER));
            Snapshot beforeCommit = takeSnapshotBeforeLastCommit(script, node);
            assertThat(script.await(response).hasTransaction()).isTrue();

            restoreSnapshot(
                    node, beforeCommit.replaceFiles(path -> path.startsWith("log/manifest"), takeSnapshot(node)));
            node.markUntrusted();
            node.release();

            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).startsWith("new");
        });
    }

    /** Only one store is complete. Its node has the oldest checkpoint, and applies nothing before a commit. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void recoveryFromCopiesTakesEachCustomerFromCompleteStore(int completeRegion) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            List<SimulatedNode> incomplete = new ArrayList<>(nodes);
            SimulatedNode complete = incomplete.remove(completeRegion);
            for (SimulatedNode node : incomplete) {
                node.shardSettings = FaultScript.createCheckpointingSettings();
                node.crash(false);
                script.waitUntilSettled();
            }
            writeAndCheckpoint(script, "old");
            List<Snapshot> earlier =
                    incomplete.stream().map(StoreBehindLogTest::takeSnapshot).toList();
            for (int index = 0; index < 400; index++) {
                script.write(EU, "key", "intermediate" + FILLER);
            }
            writeAndCheckpoint(script, "new");
            complete.holdDown(true);
            // With these settings, the node applies its long log in steps between checkpoints.
            complete.shardSettings = FaultScript.createSettings(1_000, 2_000);
            for (SimulatedNode node : incomplete) {
                restoreSnapshot(
                        node, takeSnapshot(node).replaceFiles(STORE_FILES, earlier.get(incomplete.indexOf(node))));
            }
            nodes.forEach(SimulatedNode::markUntrusted);
            nodes.forEach(SimulatedNode::release);

            script.recoverJurisdiction(EU, () -> {});

            assertThat(script.read(EU, "key")).startsWith("new");
        });
    }

    /** A copy that spans a restart can join the halves of two records, each in a segment file with valid checksums. */
    @Test
    void copyWithUndecodableLogRecordRecovers() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            node.holdDown(true);
            Snapshot afterCrash = takeSnapshot(node);
            // The first record's length prefix ends its field in the middle of the second record's value.
            SimulatedDisk beforeCrash = appendPaddedRecord(afterCrash, LogSettings.SIMULATION.segmentBytes());
            SimulatedDisk afterRestart = appendPaddedRecord(afterCrash, LogSettings.SIMULATION.segmentBytes() + 9);
            String firstSegment = beforeCrash.listPaths().stream()
                    .filter(path -> path.startsWith("log/segment-")
                            && !Arrays.equals(beforeCrash.copyRawBytes(path), afterRestart.copyRawBytes(path)))
                    .findFirst()
                    .orElseThrow();
            node.getDevice()
                    .disk
                    .restoreSnapshot(
                            afterRestart.takeSnapshot().replaceFiles(firstSegment::equals, beforeCrash.takeSnapshot()));
            node.markUntrusted();

            node.release();

            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    /** Returns a copy of {@code snapshot} whose log ends with a valid record that has an unknown field of zeros. */
    private static SimulatedDisk appendPaddedRecord(Snapshot snapshot, int paddingBytes) {
        ManualScheduler scheduler = new ManualScheduler();
        SimulatedDisk disk = new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT);
        disk.restoreSnapshot(snapshot);
        LogRecord record = LogRecord.newBuilder()
                .setClocks(ClockRanges.getDefaultInstance())
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .mergeLengthDelimitedField(1_000, ByteString.copyFrom(new byte[paddingBytes]))
                        .build())
                .build();
        try (SegmentedLog log = SegmentedLog.open(
                disk.openDirectory(SimulatedNode.LOG_DIRECTORY, Runnable::run, Assertions::fail),
                LogSettings.SIMULATION)) {
            log.append(Slice.copyOf(record.toByteString()));
            do {
                log.flush();
            } while (scheduler.runNextEvent());
        }
        return disk;
    }

    private static void restartAndRequireTrust(FaultScript script, SimulatedNode node) {
        node.holdDown(true);
        node.release();
        script.waitUntil(node::isRunning);
        assertThat(node.findShard(0).store.isDamaged()).isFalse();
        assertThat(script.listGroups(node)).isNotEmpty().noneMatch(GroupStatus::getRecovering);
    }

    private static void writeAndCheckpoint(FaultScript script, String valuePrefix) {
        script.write(EU, "key", valuePrefix + FILLER);
        script.runForMillis(3_000);
    }

    private static Snapshot takeSnapshotBeforeLastCommit(FaultScript script, SimulatedNode node) {
        Snapshot beforeCommit = null;
        for (int elapsedMillis = 0; elapsedMillis < 300; elapsedMillis++) {
            Snapshot snapshot = takeSnapshot(node);
            long commitNumber = node.findShard(0).store.getCommitNumber();
            script.runForMillis(1);
            beforeCommit = node.findShard(0).store.getCommitNumber() > commitNumber ? snapshot : beforeCommit;
        }
        assertThat(beforeCommit).isNotNull();
        return beforeCommit;
    }

    private static Snapshot takeSnapshot(SimulatedNode node) {
        return node.getDevice().disk.takeSnapshot();
    }

    private static void restoreSnapshot(SimulatedNode node, Snapshot snapshot) {
        node.holdDown(true);
        node.getDevice().disk.restoreSnapshot(snapshot);
    }
}
