package io.domicile.core.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.domicile.core.raft.GroupIdentity;
import io.domicile.core.raft.LogEntry;
import io.domicile.core.raft.LogStorage;
import io.domicile.core.raft.PersistentState;
import io.domicile.core.runtime.Durability;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.IndexedEntry;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.Membership;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the records of one Raft group in the shard's write-ahead log, in such a way that contents can be erased. */
public final class GroupStorage implements LogStorage {
    /** Two tags and two lengths. */
    private static final int MAX_PREFIX_BYTES = 12;

    private final GroupIdentity identity;
    private final Durability durability;

    GroupStorage(GroupIdentity identity, Durability durability) {
        this.identity = identity;
        this.durability = durability;
    }

    /** Passes {@code record}, which this class wrote before a restart, to the {@code state} of its group. */
    public static void replayRecord(LogRecord record, PersistentState state) throws InvalidProtocolBufferException {
        switch (record.getBodyCase()) {
            case HARD_STATE -> state.replayHardState(record.getHardState());
            case ENTRY -> {
                PartitionEntry entry = PartitionEntry.decode(record.getEntry().getEntry());
                // A whole log of decoded entries would take several times its size in memory.
                entry.takeDecoded();
                state.replayEntry(record.getEntry().getIndex(), entry);
            }
            case BASE -> state.replayBase(record.getBase());
            default -> throw new IllegalStateException("unknown log record type " + record.getBodyCase());
        }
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
        Digest owner = entry.getContentOwner();
        ByteString permanentBytes =
                owner == null ? entry.getEncoded() : entry.removeContents().toByteString();
        LogRecord record = createRecord()
                .setEntry(IndexedEntry.newBuilder().setIndex(index).setEntry(permanentBytes))
                .build();
        if (owner == null) {
            durability.append(record);
        } else {
            durability.append(record, owner, entry.getGeneration(), Slice.copyOf(encodeOverride(entry.getEncoded())));
        }
    }

    @Override
    public void appendBase(LogBase base) {
        durability.append(createRecord().setBase(base).build());
    }

    @Override
    public void runWhenDurable(Runnable action) {
        durability.runWhenDurable(action);
    }

    @Override
    public boolean isStalled() {
        return durability.isStalled();
    }

    @Override
    public boolean isDamaged() {
        return durability.isLogDamaged();
    }

    /** Encodes a {@link LogRecord} that has only {@code entry.entry}, without copying {@code encodedEntry}. */
    private static ByteString encodeOverride(ByteString encodedEntry) {
        byte[] prefix = new byte[MAX_PREFIX_BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(prefix);
        try {
            output.writeTag(LogRecord.ENTRY_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(CodedOutputStream.computeBytesSize(IndexedEntry.ENTRY_FIELD_NUMBER, encodedEntry));
            output.writeTag(IndexedEntry.ENTRY_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(encodedEntry.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(prefix, 0, output.getTotalBytesWritten()).concat(encodedEntry);
    }

    private LogRecord.Builder createRecord() {
        return LogRecord.newBuilder()
                .setPartition(identity.partition())
                .setReplicaId(identity.localReplica().id())
                .setHome(identity.home());
    }
}
