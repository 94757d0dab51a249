package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.ChangeEventType.CHANGE_EVENT_TYPE_CHANGE;
import static io.domicile.protocol.wire.ChangeEventType.CHANGE_EVENT_TYPE_DEPARTED;
import static io.domicile.protocol.wire.ChangeEventType.CHANGE_EVENT_TYPE_GAP;
import static io.domicile.protocol.wire.ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.FeedCursor;
import io.domicile.protocol.wire.GapCause;
import io.domicile.protocol.wire.MoveState;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A reader learns of every write that the feed has lost, and gets no gap if it has read all writes. */
class FeedGapTest {
    private static final int SHORT_RETENTION_SECONDS = 4;

    /** What removes the customer's journal. */
    private enum Removal {
        MOVE(GapCause.GAP_CAUSE_MOVED, script -> moveCustomer(script, EU, US)),
        MOVE_AND_RETURN(GapCause.GAP_CAUSE_MOVED, script -> {
            moveCustomer(script, EU, US);
            script.write(US, "key", "abroad");
            moveCustomer(script, US, EU);
        }),
        ERASURE(
                GapCause.GAP_CAUSE_ERASED,
                script -> script.waitForMove(RegionRecoveryTest.startErasure(script, EU), MoveState.MOVE_STATE_DONE)),
        PURGE(GapCause.GAP_CAUSE_PURGED, ExpirySteps::purgeCustomer),
        TWO_PURGES(GapCause.GAP_CAUSE_PURGED, script -> {
            ExpirySteps.purgeCustomer(script);
            ExpirySteps.purgeCustomer(script);
        });

        private final GapCause cause;
        private final Consumer<FaultScript> steps;

        Removal(GapCause cause, Consumer<FaultScript> steps) {
            this.cause = cause;
            this.steps = steps;
        }
    }

    @ParameterizedTest
    @EnumSource
    void reportsUnreadWrite(Removal removal) {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = FeedConsistencyTest.openFeed(script, false);
            script.write(EU, "key", "payout");
            long writeTime = backups.transfers.getHeader(script.customer).getCommitTime();
            removal.steps.accept(script);

            assertThatThrownBy(() -> readEvents(script, cursor, false)).hasMessageContaining("accept_gaps");

            List<ChangeEvent> events = readEvents(script, cursor, true);
            assertThat(events).hasSize(2);
            assertThat(events.getFirst().getType()).isEqualTo(CHANGE_EVENT_TYPE_GAP);
            assertThat(events.getFirst().getGapCause()).isEqualTo(removal.cause);
            assertThat(events.getFirst().getAfterTime()).isLessThan(writeTime);
            assertThat(events.getFirst().getTime()).isEqualTo(writeTime);
            assertThat(events.getLast().getType()).isIn(CHANGE_EVENT_TYPE_DEPARTED, CHANGE_EVENT_TYPE_SNAPSHOT);
        });
    }

    /** The reader is absent during all steps of the removal, none of which is a write. */
    @ParameterizedTest
    @EnumSource
    void reportsNoGapAfterLastWriteWasRead(Removal removal) {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            FeedCursor start = FeedConsistencyTest.openFeed(script, false);
            script.write(EU, "key", "payout");
            FeedCursor cursor =
                    FeedConsistencyTest.readToPresent(script, start, false).cursor();
            removal.steps.accept(script);

            assertThat(readEvents(script, cursor, false))
                    .map(ChangeEvent::getType)
                    .singleElement()
                    .isIn(CHANGE_EVENT_TYPE_DEPARTED, CHANGE_EVENT_TYPE_SNAPSHOT);
        });
    }

    @Test
    void sendsWriteAfterPurgeWithoutGap() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = FeedConsistencyTest.openFeed(script, false);
            ExpirySteps.purgeCustomer(script);
            script.write(EU, "key", "later");

            assertThat(readEvents(script, cursor, false))
                    .map(ChangeEvent::getType)
                    .containsExactly(CHANGE_EVENT_TYPE_SNAPSHOT, CHANGE_EVENT_TYPE_CHANGE);
        });
    }

    @Test
    void namesRetentionIfUnreadWriteHasExpired() {
        BackupScript.run(1, SHORT_RETENTION_SECONDS, backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = FeedConsistencyTest.openFeed(script, false);
            script.write(EU, "key", "expired");
            script.runForMillis(2_000 * SHORT_RETENTION_SECONDS);
            script.write(EU, "key", "retained");

            assertThatThrownBy(() -> readEvents(script, cursor, false)).hasMessageContaining("retention");
        });
    }

    /** A node of release 0.5.0 would drop the header's field. */
    @Test
    void storesNoWriteAgeAndReportsNoGapBeforeFinalization() {
        BackupScript.runAtLevel(FeatureSet.RELEASE_0_5_LEVEL, backups -> {
            FaultScript script = backups.script;
            FeedCursor cursor = FeedConsistencyTest.openFeed(script, false);
            script.write(EU, "key", "payout");
            moveCustomer(script, EU, US);

            assertThat(backups.transfers.getHeader(script.customer).getWriteAgeMicros())
                    .isZero();
            assertThat(readEvents(script, cursor, false))
                    .map(ChangeEvent::getType)
                    .containsExactly(CHANGE_EVENT_TYPE_DEPARTED);
        });
    }

    private static void moveCustomer(FaultScript script, int source, int destination) {
        script.waitForMove(script.startMove(source, destination), MoveState.MOVE_STATE_DONE);
    }

    private static List<ChangeEvent> readEvents(FaultScript script, FeedCursor cursor, boolean acceptsGaps) {
        return FeedConsistencyTest.readToPresent(script, cursor, acceptsGaps).events();
    }
}
