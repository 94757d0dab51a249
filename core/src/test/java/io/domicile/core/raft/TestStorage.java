package io.domicile.core.raft;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A log in memory that syncs only on request, and forgets its unsynced records in a crash. */
final class TestStorage implements LogStorage {
    /** Each record, as the call that replays it. */
    private final List<Consumer<LogReplayer>> records = new ArrayList<>();

    private final List<Runnable> waitingActions = new ArrayList<>();
    private int durableCount;
    private int snapshotCount;
    private boolean stalled;
    private int syncDelayMillis;

    /** Makes all records durable, unless the disk is stalled. Returns whether an action was waiting for that. */
    boolean syncRecords() {
        if (stalled) {
            return false;
        }
        durableCount = records.size();
        List<Runnable> dueActions = List.copyOf(waitingActions);
        waitingActions.clear();
        dueActions.forEach(Runnable::run);
        return !dueActions.isEmpty();
    }

    void dropUnsyncedRecords() {
        records.subList(durableCount, records.size()).clear();
        waitingActions.clear();
    }

    void takeSnapshot() {
        snapshotCount = durableCount;
    }

    /** Loses synced records too: those after the last snapshot, or all if none was taken. */
    void restoreSnapshot() {
        durableCount = snapshotCount;
        dropUnsyncedRecords();
    }

    void stallSyncs() {
        stalled = true;
    }

    int getSyncDelayMillis() {
        return syncDelayMillis;
    }

    void replayRecords(LogReplayer replayer) {
        records.forEach(record -> record.accept(replayer));
    }

    @Override
    public LogEntry createControlEntry(long term, Membership membership, List<Holder> holders) {
        return new TestEntry(term, TestEntry.CONTROL_PAYLOAD, membership);
    }

    @Override
    public void appendHardState(HardState hardState) {
        records.add(state -> state.replayHardState(hardState));
    }

    @Override
    public void appendEntry(long index, LogEntry entry) {
        records.add(state -> state.replayEntry(index, entry));
    }

    @Override
    public void appendBase(LogBase base) {
        records.add(state -> state.replayBase(base));
    }

    @Override
    public long getRetainedPosition() {
        return Long.MAX_VALUE;
    }

    @Override
    public void fillBuffer(BacklogBuffer buffer) {
        throw new AssertionError("no position is retained");
    }

    @Override
    public void setSyncDelayMillis(int delayMillis) {
        syncDelayMillis = delayMillis;
    }

    @Override
    public void runWhenDurable(LongConsumer action, long argument) {
        waitingActions.add(() -> action.accept(argument));
    }

    @Override
    public LogEntry decodeEntry(Slice encoded) {
        return TestEntry.decodeEntry(encoded);
    }

    @Override
    public boolean isStalled() {
        return stalled;
    }

    @Override
    public boolean isDamaged() {
        return false;
    }
}
