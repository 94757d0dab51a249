package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.IndexedEntry;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.Membership;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class MergeCheckerTest {
    @Test
    void defersOnlyTheCustomersThatTheFirstLeaderOfARecoveryLacks() {
        FaultScript.runWithoutCustomer(script -> {
            MergeChecker checker = new MergeChecker(script.cluster.monitor);
            Consumer<LogRecord> leader = openLog(script, checker, 0);
            Consumer<LogRecord> follower = openLog(script, checker, 1);
            leader.accept(createChange(1));
            assertThatThrownBy(() -> openLog(script, checker, 1).accept(createBase(1)))
                    .hasMessageContaining("adopts the base");

            leader.accept(createMembership(2, true));
            follower.accept(createBase(2));
            leader.accept(createChange(3));
            assertThatThrownBy(() -> openLog(script, checker, 1).accept(createBase(3)))
                    .hasMessageContaining("adopts the base");

            leader.accept(createMembership(4, false));
            SimulatedNode node = script.getNode(EU, 1);
            MergeChecker.ShardLog restarted = checker.new ShardLog(node.machine);
            LongConsumer applyThrough = index -> restarted.checkReconciledGroups(
                    () -> List.of(
                            GroupStatus.newBuilder().setAppliedIndex(index).build()),
                    node.findShard(0).store);
            applyThrough.accept(3);
            assertThatThrownBy(() -> applyThrough.accept(4)).hasMessageContaining("ends the reconciliation");
        });
    }

    private static Consumer<LogRecord> openLog(FaultScript script, MergeChecker checker, int region) {
        SimulatedNode node = script.getNode(EU, region);
        MergeChecker.ShardLog log = checker.new ShardLog(node.machine);
        RecordStore store = node.findShard(0).store;
        return record -> log.observeRecord(record, LoggedChange.parseEntry(record), /* isReplayed= */ false, store);
    }

    /** No store has the customer. */
    private static LogRecord createChange(long index) {
        return createEntry(
                index,
                Entry.newBuilder()
                        .setChange(Change.newBuilder()
                                .setDigestHigh(index)
                                .setHeader(CustomerHeader.newBuilder().setSequence(1))));
    }

    private static LogRecord createMembership(long index, boolean isReconciling) {
        return createEntry(
                index, Entry.newBuilder().setMembership(Membership.newBuilder().setReconciling(isReconciling)));
    }

    private static LogRecord createEntry(long index, Entry.Builder entry) {
        return LogRecord.newBuilder()
                .setEntry(IndexedEntry.newBuilder()
                        .setIndex(index)
                        .setEntry(entry.setTerm(1).build().toByteString()))
                .build();
    }

    private static LogRecord createBase(long index) {
        return LogRecord.newBuilder()
                .setBase(LogBase.newBuilder().setIndex(index).setTerm(1))
                .build();
    }
}
