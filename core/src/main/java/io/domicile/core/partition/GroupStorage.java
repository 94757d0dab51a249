package io.domicile.core.partition;

import com.google.protobuf.CodedOutputStream;
import io.domicile.core.raft.GroupIdentity;
import io.domicile.core.raft.LogEntry;
import io.domicile.core.raft.LogReplayer;
import io.domicile.core.raft.LogStorage;
import io.domicile.core.runtime.Durability;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.IndexedEntry;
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
    private final ProtoWriter record = new ProtoWriter();
    private final ProtoWriter contentsPrefix = new ProtoWriter();

    GroupStorage(GroupIdentity identity, Durability durability) {
        this.identity = identity;
        this.durability = durability;
    }

    /** Passes {@code record}, which this class wrote before a restart, to the {@code replayer} of its group. */
    public static void replayRecord(LogRecord record, LogReplayer replayer) {
        switch (record.getBodyCase()) {
            case HARD_STATE -> replayer.replayHardState(record.getHardState());
            case ENTRY ->
                replayer.replayEntry(
                        record.getEntry().getIndex(),
                        new PartitionEntry().wrap(Slice.copyOf(record.getEntry().getEntry())));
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

    /** An entry with contents is written scrubbed, followed by an erasable field that overrides it with the whole entry. */
    @Override
    public void appendEntry(long index, LogEntry logEntry) {
        PartitionEntry entry = PartitionEntry.from(logEntry);
        encodePermanentPart(index, entry);
        if (!entry.hasContents()) {
            durability.append(record.getSlice());
            return;
        }
        int sizeBytes = entry.getSizeBytes();
        contentsPrefix.clear();
        contentsPrefix.writeLengthPrefix(
                LogRecord.ENTRY_FIELD_NUMBER,
                CodedOutputStream.computeUInt32Size(IndexedEntry.ENTRY_FIELD_NUMBER, sizeBytes) + sizeBytes);
        contentsPrefix.writeLengthPrefix(IndexedEntry.ENTRY_FIELD_NUMBER, sizeBytes);
        contentsPrefix.writeRawBytes(entry.getPrefix());
        durability.append(record.getSlice(), entry.getChange(), contentsPrefix.getSlice(), entry.getBody());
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

    private void encodePermanentPart(long index, PartitionEntry entry) {
        record.clear();
        record.writeVarint(LogRecord.PARTITION_FIELD_NUMBER, identity.partition());
        record.writeVarint(LogRecord.HOME_FIELD_NUMBER, identity.home());
        int indexedEntryOffset = record.beginMessage(LogRecord.ENTRY_FIELD_NUMBER);
        record.writeVarint(IndexedEntry.INDEX_FIELD_NUMBER, index);
        int entryOffset = record.beginMessage(IndexedEntry.ENTRY_FIELD_NUMBER);
        if (entry.hasContents()) {
            entry.writeWithoutContents(record);
        } else {
            record.writeRawBytes(entry.getPrefix());
            record.writeRawBytes(entry.getBody());
        }
        record.endMessage(entryOffset);
        record.endMessage(indexedEntryOffset);
        record.writeVarint(
                LogRecord.REPLICA_ID_FIELD_NUMBER, identity.localReplica().id());
    }

    private LogRecord.Builder createRecord() {
        return LogRecord.newBuilder()
                .setPartition(identity.partition())
                .setReplicaId(identity.localReplica().id())
                .setHome(identity.home());
    }
}
