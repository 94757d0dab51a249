package io.domicile.core.replica;

import io.domicile.core.raft.BacklogBuffer;
import io.domicile.core.raft.GroupIdentity;
import io.domicile.core.raft.LogEntry;
import io.domicile.core.raft.LogReplayer;
import io.domicile.core.raft.LogStorage;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.state.EntryFilter;
import io.domicile.core.state.PartitionEntry;
import io.domicile.protocol.codec.EntryRecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.Membership;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Stores the records of one Raft group in the shard's write-ahead log, in such a way that contents can be erased. */
public final class GroupStorage implements LogStorage {

    private final GroupIdentity identity;
    private final Durability durability;
    private final EntryRecordWriter entryWriter;
    private final HybridClock hybridClock;
    private final BacklogReader backlogReader;
    private final EntryFilter entryFilter;
    private int syncDelayMillis;

    GroupStorage(
            GroupIdentity identity,
            Durability durability,
            EntryRecordWriter entryWriter,
            HybridClock hybridClock,
            BacklogReader backlogReader,
            EntryFilter entryFilter) {
        this.backlogReader = backlogReader;
        this.entryFilter = entryFilter;
        this.hybridClock = hybridClock;
        this.entryWriter = entryWriter;
        this.identity = identity;
        this.durability = durability;
    }

    /** Passes {@code record}, which this class wrote before a restart, to the {@code replayer} of its group. */
    public static void replayRecord(LogRecord record, LogReplayer replayer, HybridClock hybridClock) {
        switch (record.getBodyCase()) {
            case HARD_STATE -> replayer.replayHardState(record.getHardState());
            case ENTRY -> {
                PartitionEntry entry = new PartitionEntry().wrap(EntryRecordView.copyEntry(record));
                hybridClock.observeTime(entry.getCommitTime());
                replayer.replayEntry(record.getEntry().getIndex(), entry);
            }
            case BASE -> replayer.replayBase(record.getBase());
            default -> throw new IllegalStateException("unknown log record type " + record.getBodyCase());
        }
    }

    @Override
    public LogEntry decodeEntry(Slice encoded) {
        return new PartitionEntry().wrap(encoded);
    }

    @Override
    public LogEntry createControlEntry(long term, @Nullable Membership membership, List<Holder> holders) {
        Entry.Builder entry = Entry.newBuilder().setTerm(term).addAllHolders(holders);
        if (membership != null) {
            entry.setMembership(membership);
        }
        return PartitionEntry.encode(entry.build());
    }

    @Override
    public void appendHardState(HardState hardState) {
        durability.append(createRecord().setHardState(hardState).build());
    }

    @Override
    public void appendEntry(long index, LogEntry entry) {
        PartitionEntry appended = PartitionEntry.from(entry);
        hybridClock.observeTime(appended.getCommitTime());
        entryWriter.appendEntry(identity, index, appended);
        durability.allowDelay(syncDelayMillis);
    }

    @Override
    public long getRetainedPosition() {
        return backlogReader.getRetainedPosition();
    }

    @Override
    public void fillBuffer(BacklogBuffer buffer) {
        backlogReader.addTarget(new BacklogScan.Target(identity, entryFilter, buffer));
    }

    @Override
    public void setSyncDelayMillis(int delayMillis) {
        syncDelayMillis = delayMillis;
    }

    @Override
    public void appendBase(LogBase base) {
        durability.append(createRecord().setBase(base).build());
    }

    @Override
    public void runWhenDurable(LongConsumer action, long argument) {
        durability.runWhenDurable(action, argument);
    }

    @Override
    public boolean isStalled() {
        return durability.isStalled();
    }

    @Override
    public boolean isDamaged() {
        return durability.isLogDamaged();
    }

    private LogRecord.Builder createRecord() {
        return LogRecord.newBuilder()
                .setPartition(identity.partition())
                .setReplicaId(identity.localReplica().id())
                .setHome(identity.home());
    }
}
