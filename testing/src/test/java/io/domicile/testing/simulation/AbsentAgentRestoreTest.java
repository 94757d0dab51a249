package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.BackupChains;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.testing.KnownBugException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An agent that reads the feed after restores has the same states as one that has followed it. */
class AbsentAgentRestoreTest {
    /** The key of a customer's {@link BackupChains} in a repository. */
    private static final ByteString CHAINS_KEY = ByteString.copyFromUtf8("b");

    @Test
    void hasEveryStateExceptDuringUnfinishedRestore() {
        BackupScript.run(backups -> {
            RestoreRecords.Builder first = stopAgentAndCreatePart(backups, "key", "restored");
            backups.script.write(EU, "key", "undone");
            long timeBefore = backups.takeTime(EU);
            long epoch = sendFirstPart(backups, first);
            long timeDuring = backups.takeTime(EU);
            sendLastPart(backups, createPart(backups, "other", "second part"), epoch);
            long timeAfter = backups.takeTime(EU);
            backups.script.cluster.listNodes(EU).forEach(node -> node.holdDown(true));
            backups.script.cluster.listNodes(EU).forEach(SimulatedNode::release);
            backups.script.write(EU, "key", "newest");

            long newestTime = startAgent(backups);

            assertThat(backups.readExactValues(EU, timeBefore)).containsExactly("undone");
            BackupCustomer gap = backups.getAgent(EU).readCustomer(backups.script.customer.digest(), timeDuring);
            assertThat(gap.getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EARLIER);
            assertThat(BackupTest.listValues(gap)).containsExactly("undone");
            assertThat(gap.getNextTime()).isBetween(timeDuring, timeAfter);
            assertThat(backups.readExactValues(EU, gap.getNextTime())).containsExactly("restored", "second part");
            assertThat(backups.readExactValues(EU, timeAfter)).containsExactly("restored", "second part");
            assertThat(backups.readExactValues(EU, newestTime)).containsExactly("newest", "second part");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hasStatesAfterRestoreThatFollowsOpenWindow(boolean isFinishedBeforeRead) {
        BackupScript.run(backups -> {
            SimulatedBackupAgent agent = backups.getAgent(EU);
            RestoreRecords.Builder first = stopAgentAndCreatePart(backups, "key", "restored");
            for (int index = 0; index < 24; index++) {
                backups.script.write(EU, "other", "v".repeat(200_000));
            }
            boolean[] isInWindow = {false};
            agent.pageEditor = page -> {
                isInWindow[0] |= page.getEventsList().stream().anyMatch(event -> event.getMutationsCount() > 0);
                return page;
            };
            agent.start();
            backups.script.waitUntil(() -> isInWindow[0]);
            backups.script.cutLinks((from, to) -> from == agent.machine || to == agent.machine);
            long epoch = sendFirstPart(backups, first);
            if (!isFinishedBeforeRead) {
                backups.script.healLinks();
                long restorePoint = agent.createReport().getRestorePoint();
                backups.script.waitUntil(() -> agent.createReport().getRestorePoint() > restorePoint);
                backups.script.cutLinks((from, to) -> from == agent.machine || to == agent.machine);
            }
            sendLastPart(backups, createPart(backups, "other", "second part"), epoch);
            backups.script.write(EU, "key", "later");
            long timeAfter = backups.takeTime(EU);
            backups.script.write(EU, "key", "newest");

            backups.script.healLinks();
            backups.waitForRestorePoint(EU);

            assertThat(backups.readExactValues(EU, timeAfter)).containsExactly("later", "second part");
        });
    }

    @Test
    void hasStateBetweenPurgeAndGroupRestore() {
        BackupScript.run(backups -> {
            backups.script.write(EU, "other", "kept");
            RestoreRecords.Builder first = stopAgentAndCreatePart(backups, "key", "restored");
            backups.script.waitForMove(PurgeAndHoldTest.startPurge(backups.script), MoveState.MOVE_STATE_ERASING);
            long timeBetween = backups.takeTime(EU);
            sendLastPart(backups, createPart(backups, "other", "second part"), sendFirstPart(backups, first));

            long newestTime = startAgent(backups);

            assertThat(backups.readExactValues(EU, timeBetween)).containsExactly("old", "kept");
            assertThat(backups.readExactValues(EU, newestTime)).containsExactly("restored", "second part");
        });
    }

    @Test
    void takesSnapshotAfterRestoreThatIsTooLargeForOneChange() {
        BackupScript.run(backups -> {
            String largeValue = "v".repeat(3 << 20);
            long epoch = sendFirstPart(backups, stopAgentAndCreatePart(backups, "key", largeValue));
            sendLastPart(backups, createPart(backups, "other", largeValue), epoch);

            long time = startAgent(backups);

            assertThat(backups.readExactValues(EU, time))
                    .extracting(String::length)
                    .containsExactly(largeValue.length(), largeValue.length());
        });
    }

    @Test
    @ExpectedToFail(value = "A large restore has no steps", withExceptions = KnownBugException.class)
    void hasStateBetweenTwoLargeRestores() {
        BackupScript.run(backups -> {
            String largeValue = "v".repeat(3 << 20);
            RestoreRecords.Builder first = stopAgentAndCreatePart(backups, "key", largeValue);
            sendLastPart(backups, createPart(backups, "other", largeValue), sendFirstPart(backups, first));
            long timeBetween = backups.takeTime(EU);
            sendLastPart(backups, createPart(backups, "other", largeValue), sendFirstPart(backups, first));

            startAgent(backups);

            List<String> values = backups.readExactValues(EU, timeBetween);
            KnownBugException.throwIf(values.isEmpty(), "the backup has no state of that time");
            assertThat(values).extracting(String::length).containsExactly(largeValue.length(), largeValue.length());
        });
    }

    @Test
    void hasExactStateBeforeRestoreWhoseFirstPartIsTooLargeForStep() {
        BackupScript.run(backups -> {
            String largeValue = "v".repeat(Limits.MAX_VALUE_BYTES);
            RestoreRecords.Builder first = stopAgentAndCreatePart(backups, "key", largeValue);
            backups.script.write(EU, "key", "first");
            long timeBefore = backups.takeTime(EU);
            long epoch = sendFirstPart(backups, first);
            long timeDuring = backups.takeTime(EU);
            sendLastPart(backups, createPart(backups, "other", "small"), epoch);

            long newestTime = startAgent(backups);

            assertThat(backups.readExactValues(EU, timeBefore)).containsExactly("first");
            assertThat(backups.readExactValues(EU, timeDuring)).isEmpty();
            assertThat(backups.readExactValues(EU, newestTime))
                    .extracting(String::length)
                    .containsExactly(largeValue.length(), "small".length());
        });
    }

    @Test
    void hasExactStateBetweenWriteAndLargeRestore() {
        BackupScript.run(backups -> {
            backups.getAgent(EU).stop(false);
            backups.script.write(EU, "key", "first");
            long timeBetween = backups.takeTime(EU);

            startAgentAfterLargeRestore(backups);

            assertThat(readNearestValues(backups, timeBetween)).containsExactly("first");
            backups.checkState(EU, timeBetween, "first");
        });
    }

    @Test
    @ExpectedToFail(value = "A large restore has no steps", withExceptions = KnownBugException.class)
    void hasStateBetweenPurgeAndLargeRestore() {
        BackupScript.run(backups -> {
            backups.getAgent(EU).stop(false);
            backups.script.waitForMove(PurgeAndHoldTest.startPurge(backups.script), MoveState.MOVE_STATE_ERASING);
            long timeBetween = backups.takeTime(EU);

            startAgentAfterLargeRestore(backups);

            backups.checkState(EU, timeBetween, "old");
        });
    }

    @Test
    @ExpectedToFail(value = "A large restore has no steps", withExceptions = KnownBugException.class)
    void hasStateBetweenArrivalAndLargeRestore() {
        BackupScript.run(backups -> {
            backups.script.waitForMove(backups.script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            backups.getAgent(EU).stop(false);
            BackupTest.moveUntilServed(backups.script, US, EU);
            long timeBetween = backups.takeTime(EU);

            startAgentAfterLargeRestore(backups);

            backups.checkState(EU, timeBetween, "old");
        });
    }

    /** Runs a restore of 6 MiB in two parts, and starts the agent after it. */
    private static void startAgentAfterLargeRestore(BackupScript backups) {
        String largeValue = "v".repeat(3 << 20);
        long epoch =
                sendFirstPart(backups, createPart(backups, "key", largeValue).setRestoredVersion(getVersion(backups)));
        sendLastPart(backups, createPart(backups, "other", largeValue), epoch);
        assertThat(backups.readExactValues(EU, startAgent(backups)))
                .extracting(String::length)
                .containsExactly(largeValue.length(), largeValue.length());
    }

    /** Returns the values of the state that the agent selects for {@code time}, whether or not it is exact. */
    private static List<String> readNearestValues(BackupScript backups, long time) {
        return BackupTest.listValues(backups.getAgent(EU).readCustomer(backups.script.customer.digest(), time));
    }

    @Test
    void presentAgentHasStateBetweenTwoRestoresThatReplaceAllRecords() {
        BackupScript.run(backups -> {
            backups.replaceAllRecords("first");
            long timeBetween = backups.waitForRestorePoint(EU);
            backups.replaceAllRecords("newest");
            backups.waitForRestorePoint(EU);

            assertThat(backups.readExactValues(EU, timeBetween)).containsExactly("first");
        });
    }

    @Test
    @ExpectedToFail(value = "Such a restore removes the journal too", withExceptions = KnownBugException.class)
    void hasStateBetweenTwoRestoresThatReplaceAllRecords() {
        checkStateBeforeFullRestore(backups -> backups.replaceAllRecords("first"));
    }

    @Test
    @ExpectedToFail(value = "Such a restore removes the journal too", withExceptions = KnownBugException.class)
    void hasStateBetweenWriteAndRestoreThatReplacesAllRecords() {
        checkStateBeforeFullRestore(backups -> backups.script.write(EU, "key", "first"));
    }

    /** {@code firstChange} runs while the agent is absent, and leaves the value "first". */
    private static void checkStateBeforeFullRestore(Consumer<BackupScript> firstChange) {
        BackupScript.run(backups -> {
            backups.getAgent(EU).stop(false);
            firstChange.accept(backups);
            long timeBetween = backups.takeTime(EU);
            backups.replaceAllRecords("newest");

            long newestTime = startAgent(backups);

            assertThat(backups.readExactValues(EU, newestTime)).containsExactly("newest");
            backups.checkState(EU, timeBetween, "first");
        });
    }

    @Test
    @ExpectedToFail(
            value = "The feed joins only the steps that are all in one window",
            withExceptions = KnownBugException.class)
    void hasStateBetweenTwoRestoresThatAgentReadsUnfinished() {
        BackupScript.run(backups -> {
            long epoch = sendFirstPart(backups, stopAgentAndCreatePart(backups, "key", "first"));
            startAgent(backups);
            backups.getAgent(EU).stop(false);
            sendLastPart(backups, createPart(backups, "other", "first"), epoch);
            long timeBetween = backups.takeTime(EU);

            startAgentDuringRestore(backups);

            backups.checkState(EU, timeBetween, "first", "first");
        });
    }

    @Test
    void hasExactStateBeforeRestoreThatAgentReadsUnfinished() {
        BackupScript.run(backups -> {
            long epoch = sendFirstPart(backups, stopAgentAndCreatePart(backups, "key", "first"));
            sendLastPart(backups, createPart(backups, "other", "first"), epoch);
            long timeBetween = backups.takeTime(EU);

            startAgentDuringRestore(backups);

            assertThat(readNearestValues(backups, timeBetween)).containsExactly("first", "first");
            backups.checkState(EU, timeBetween, "first", "first");
        });
    }

    /** Runs a restore of two parts, between which the agent reads the feed. */
    private static void startAgentDuringRestore(BackupScript backups) {
        long epoch =
                sendFirstPart(backups, createPart(backups, "key", "second").setRestoredVersion(getVersion(backups)));
        startAgent(backups);
        sendLastPart(backups, createPart(backups, "other", "second"), epoch);
        assertThat(backups.readExactValues(EU, backups.waitForRestorePoint(EU))).containsExactly("second", "second");
    }

    /** Release 0.4.0 must be able to read the nodes' stores and the repository after a rollback. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureSet.RELEASE_0_5_LEVEL - 1, FeatureSet.RELEASE_0_5_LEVEL})
    void storesRestoreStepsAndGapsOnlyAfterFinalize(int featureLevel) {
        BackupScript.runAtLevel(featureLevel, backups -> {
            List<RecordStore> agentStores = new ArrayList<>();
            backups.getAgent(EU).storeEditor = agentStores::add;
            long epoch = sendFirstPart(backups, stopAgentAndCreatePart(backups, "key", "restored"));
            long firstPartTime = readCommitTime(backups);
            sendLastPart(backups, createPart(backups, "other", "second part"), epoch);
            long lastPartTime = readCommitTime(backups);

            long newestTime = startAgent(backups);

            assertThat(backups.readExactValues(EU, newestTime)).containsExactly("restored", "second part");
            List<BackupChain> chains = agentStores.stream()
                    .map(store -> store.getRecord(backups.script.customer.digest(), CHAINS_KEY))
                    .filter(Objects::nonNull)
                    .flatMap(record ->
                            Slice.copyOf(record.getValue())
                                    .parseMessage(BackupChains.parser())
                                    .getChainsList()
                                    .stream())
                    .toList();
            assertThat(chains).isNotEmpty();
            assertThat(List.of(
                            backups.script.hasStoredRecord(SystemKeys.forRestoreStep(firstPartTime)),
                            backups.script.hasStoredRecord(SystemKeys.forRestoreStep(lastPartTime)),
                            chains.stream().anyMatch(chain -> chain.getGapsCount() > 0)))
                    .as("whether the first step, the last step and a gap are stored at level %d", featureLevel)
                    .containsOnly(featureLevel == FeatureSet.RELEASE_0_5_LEVEL);
        });
    }

    private static long readCommitTime(BackupScript backups) {
        backups.script.runForMillis(500);
        return backups.transfers.getHeader(backups.script.customer).getCommitTime();
    }

    @Test
    void purgeErasesValuesOfRestoreSteps() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            long epoch = sendFirstPart(backups, stopAgentAndCreatePart(backups, "key", "passport number"));
            sendLastPart(backups, createPart(backups, "key", "new"), epoch);
            startAgent(backups);

            script.waitForMove(PurgeAndHoldTest.startPurge(script), MoveState.MOVE_STATE_DONE);

            assertThat(script.cluster.listNodes(EU))
                    .noneMatch(node ->
                            node.getDevice().disk.containsBytes("passport number".getBytes(StandardCharsets.UTF_8)));
        });
    }

    /** A seed of that state would answer the repeat of each write with the wrong outcome. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stateBetweenRestoresHasOnlyTheEarlierOne(boolean followsSnapshot) {
        BackupScript.run(backups -> {
            RestoreRecords.Builder part = stopAgentAndCreatePart(backups, "key", "old");
            long undoneVersion = writeAndGetVersion(backups, "undone");
            backups.sendRestore(backups.script.customer, part.setExpectedVersion(undoneVersion));
            if (followsSnapshot) {
                backups.script.waitForMove(PurgeAndHoldTest.startPurge(backups.script), MoveState.MOVE_STATE_ERASING);
            }
            long keptVersion = writeAndGetVersion(backups, "kept");
            long timeBetween = backups.takeTime(EU);
            backups.sendRestore(backups.script.customer, part.setExpectedVersion(keptVersion));

            startAgent(backups);

            BackupCustomer state = backups.getAgent(EU)
                    .readCustomer(
                            backups.script.customer.digest(),
                            BackupQuery.newBuilder().setTime(timeBetween).setIncludesSystemRecords(true));
            assertThat(state.getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EXACT);
            List<StoredRecord> histories = state.getRecordsList().stream()
                    .filter(record -> record.getKey().equals(SystemKeys.RESTORES))
                    .toList();
            assertThat(histories).hasSize(1);
            Slice history = Slice.copyOf(histories.getFirst().getValue());
            assertThat(UndoneWrites.isUndone(history, undoneVersion)).isTrue();
            assertThat(UndoneWrites.isUndone(history, keptVersion)).isFalse();
        });
    }

    private static long writeAndGetVersion(BackupScript backups, String value) {
        backups.script.write(EU, "key", value);
        return getVersion(backups);
    }

    private static long getVersion(BackupScript backups) {
        backups.script.runForMillis(500);
        return backups.transfers.getHeader(backups.script.customer).getVersion();
    }

    private static RestoreRecords.Builder stopAgentAndCreatePart(BackupScript backups, String key, String value) {
        backups.waitForRestorePoint(EU);
        backups.getAgent(EU).stop(false);
        return createPart(backups, key, value).setRestoredVersion(getVersion(backups));
    }

    private static RestoreRecords.Builder createPart(BackupScript backups, String key, String value) {
        return RestoreRecords.newBuilder()
                .setCustomerId(backups.script.customer.id())
                .addOperations(backups.script.createPut(key, "").getTransaction().getOperations(0).toBuilder()
                        .setValue(ByteString.copyFromUtf8(value)));
    }

    /** Returns the customer's epoch after {@code part}. */
    private static long sendFirstPart(BackupScript backups, RestoreRecords.Builder part) {
        return backups.sendRestore(
                backups.script.customer, part.setHasMore(true).setExpectedVersion(getVersion(backups)));
    }

    private static void sendLastPart(BackupScript backups, RestoreRecords.Builder part, long previousEpoch) {
        backups.sendRestore(backups.script.customer, part.setPreviousEpoch(previousEpoch));
    }

    /** Returns a time that the agent has read. */
    private static long startAgent(BackupScript backups) {
        backups.getAgent(EU).start();
        return backups.waitForRestorePoint(EU);
    }
}
