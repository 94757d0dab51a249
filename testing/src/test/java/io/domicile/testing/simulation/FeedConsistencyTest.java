package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.FeedCollector;
import io.domicile.client.internal.FeedPosition;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.FeedCursor;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RestoreRecords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** States that a reader of the feed can have, and that the store never had. */
class FeedConsistencyTest {
    /** The reader stores the events of a page, crashes before it stores the cursor, and resumes after the repair. */
    @Test
    void completesPostponedSnapshotForReaderThatRepeatsItsPage() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = openFeed(script, false);
            script.runForMillis(2_000);
            script.write(EU, "key", "new");
            Runnable repair = FeedTest.damageAllReplicas(script);
            script.runForMillis(2_000);
            List<ChangeEvent> events =
                    new ArrayList<>(readPage(script, cursor, true).events());
            assertThat(events).isNotEmpty();
            repair.run();
            script.waitUntil(() -> script.getHealth().listProblems().isEmpty());

            events.addAll(readEvents(script, cursor));

            assertThat(events.stream().anyMatch(ChangeEvent::getFirst)
                            && events.stream().noneMatch(ChangeEvent::getLast))
                    .as("a snapshot has emptied the reader's copy, and has no last page")
                    .isFalse();
            assertThat(events)
                    .flatMap(ChangeEvent::getMutationsList)
                    .anyMatch(record -> record.getValue().toStringUtf8().contains("new"));
        });
    }

    /** Like {@code backup restore}, it ends the restore of each party only once both have their records. */
    @Test
    void cutHasRestoreOfBothPartiesOrOfNeither() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long restoreTime = backups.waitForRestorePoint(EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            backups.waitForRestorePoint(EU);
            FeedCursor cursor = openFeed(backups.script, false);

            RestoreRecords.Builder payerPart =
                    backups.startRestore(transfers.payer, restoreTime, /* commandNonce= */ 1);
            RestoreRecords.Builder payeePart =
                    backups.startRestore(transfers.payee, restoreTime, /* commandNonce= */ 1);
            backups.sendRestore(transfers.payer, payerPart);
            backups.sendRestore(transfers.payee, payeePart);
            backups.script.runForMillis(2_000);

            FeedCollector.Page result = readToPresent(backups.script, cursor);
            List<Long> restoreTimes = result.events().stream()
                    .filter(ChangeEvent::getLast)
                    .map(ChangeEvent::getTime)
                    .toList();
            assertThat(restoreTimes).hasSize(2);
            assertFirstCutCovers(result.cursor(), Collections.max(restoreTimes));
        });
    }

    @Test
    void noCutLiesBetweenTransferAndDepartureThatReplacesItsPart() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = openFeed(script, false);
            assertThat(backups.transfers.pay(10, "").failure()).isNull();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            FeedCollector.Page result = readToPresent(script, cursor);

            assertThat(result.events())
                    .filteredOn(ChangeEvent::hasCommittedPart)
                    .hasSize(1);
            Move departure =
                    backups.transfers.getHeader(script.customer).getPlacement().getMoves(0);
            assertFirstCutCovers(result.cursor(), departure.getDepartureTime());
        });
    }

    @Test
    void creationKeepsEarlierCuts() {
        BackupScript.runWithoutPayee(backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = openFeed(script, false);
            script.initializeCustomer();

            FeedCollector.Page result = readToPresent(script, cursor);

            assertThat(result.events()).anyMatch(ChangeEvent::getFirst);
            assertThat(FeedPosition.getEarliestCutTime(result.cursor())).isEqualTo(cursor.getStartTime());
        });
    }

    /** {@link FeedCopy} accepts a postponed page without {@code first}, which only a damaged customer may have. */
    @Test
    void postponedSnapshotOfQuarantinedCustomerIsFirstPage() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = openFeed(script, false);
            backups.startRestore(script.customer, backups.waitForRestorePoint(EU), /* commandNonce= */ 1);

            assertThat(readEvents(script, cursor))
                    .filteredOn(event -> event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT
                            && event.getCustomerId().isEmpty())
                    .isNotEmpty()
                    .allMatch(ChangeEvent::getFirst);
        });
    }

    @Test
    void snapshotIsCompleteAtFirstCut() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = openFeed(script, true);
            for (int index = 0; index < 100; index++) {
                Request write = script.createPut("key", "value" + index);
                script.cluster.environment.events.scheduleMillis(10 * index, () -> script.startUnrecordedCall(write));
            }
            script.runForMillis(200);

            List<ChangeEvent> events = new ArrayList<>();
            while (cursor.getResolvedTime() == 0) {
                FeedCollector.Page page = readPage(script, cursor, true);
                events.addAll(page.events());
                cursor = page.cursor();
            }

            long cutTime = cursor.getResolvedTime();
            long startTime = cursor.getStartTime();
            assertThat(startTime).isLessThanOrEqualTo(cutTime);
            assertThat(events).map(ChangeEvent::getCompleteTime).allMatch(completeTime -> completeTime <= startTime);
        });
    }

    @Test
    void noCutLiesBetweenWritesThatSnapshotAfterPurgeSpans() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = openFeed(script, false);
            script.write(EU, "key", "first");
            ExpirySteps.purgeCustomer(script);
            script.write(EU, "key", "second");
            script.runForMillis(2_000);

            FeedCollector.Page result = readToPresent(script, cursor);

            ChangeEvent lastEvent = result.events().getLast();
            assertThat(lastEvent.getMutationsList())
                    .anyMatch(record -> record.getValue().toStringUtf8().contains("second"));
            assertFirstCutCovers(result.cursor(), lastEvent.getTime());
        });
    }

    /** Requires that {@code cursor} has a cut, and none before {@code minTime}. */
    private static void assertFirstCutCovers(FeedCursor cursor, long minTime) {
        assertThat(minTime).isPositive();
        assertThat(FeedPosition.getEarliestCutTime(cursor)).isBetween(minTime, cursor.getResolvedTime());
    }

    static FeedCursor openFeed(FaultScript script, boolean startsWithSnapshot) {
        return FeedTest.awaitResult(
                        script,
                        FeedCollector.openFeed(
                                script.cluster.maps.getTopology(), createSender(script), startsWithSnapshot, 1))
                .getFirst();
    }

    private static List<ChangeEvent> readEvents(FaultScript script, FeedCursor startCursor) {
        return readToPresent(script, startCursor).events();
    }

    private static FeedCollector.Page readToPresent(FaultScript script, FeedCursor startCursor) {
        return readToPresent(script, startCursor, /* acceptsGaps= */ true);
    }

    /** Reads until the resolved time has passed the present time, and joins the pages. */
    static FeedCollector.Page readToPresent(FaultScript script, FeedCursor startCursor, boolean acceptsGaps) {
        long endTime = (ExpirySteps.getWallMillis(script) + 1_000) * 1_000;
        List<ChangeEvent> events = new ArrayList<>();
        FeedCursor[] cursor = {startCursor};
        script.waitUntil(() -> {
            FeedCollector.Page page = readPage(script, cursor[0], acceptsGaps);
            events.addAll(page.events());
            cursor[0] = page.cursor();
            return cursor[0].getResolvedTime() >= endTime;
        });
        return new FeedCollector.Page(events, cursor[0]);
    }

    private static FeedCollector.Page readPage(FaultScript script, FeedCursor cursor, boolean acceptsGaps) {
        FeedCollector collector =
                new FeedCollector(script.cluster.maps.getTopology(), createSender(script), cursor, acceptsGaps);
        script.cluster.environment.events.scheduleMillis(FeedCollector.POLL_MILLIS, collector::expirePage);
        return FeedTest.awaitResult(script, collector.collectPage());
    }

    private static FeedCollector.Sender createSender(FaultScript script) {
        return new FeedConsumer(script.cluster, EU, false, 1, new SplittableRandom(1));
    }
}
