package io.domicile.core.replica;

import io.domicile.core.raft.GroupIdentity;
import io.domicile.core.runtime.Durability;
import io.domicile.core.state.PartitionEntry;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.IndexedEntry;
import io.domicile.protocol.wire.LogRecord;

/** Encodes entries as records of the write-ahead log. A shard's groups share one, so its buffers stay in the CPU cache. */
final class EntryRecordWriter {
    private final Durability durability;
    private final ProtoWriter record = new ProtoWriter();
    private final ProtoWriter contentsPrefix = new ProtoWriter();

    EntryRecordWriter(Durability durability) {
        this.durability = durability;
    }

    /** An entry with contents is written scrubbed, followed by an erasable field with its mutations. */
    void appendEntry(GroupIdentity identity, long index, PartitionEntry entry) {

        encodePermanentPart(identity, index, entry);
        if (!entry.hasContents()) {
            durability.append(record.getSlice());
            return;
        }
        Slice mutations = entry.getChange().getEncodedMutations();
        contentsPrefix.clear();
        contentsPrefix.writeLengthPrefix(
                LogRecord.ENTRY_FIELD_NUMBER,
                ProtoWriter.computeFieldBytes(IndexedEntry.MUTATIONS_FIELD_NUMBER, mutations));
        contentsPrefix.writeLengthPrefix(IndexedEntry.MUTATIONS_FIELD_NUMBER, mutations.getLength());
        durability.append(record.getSlice(), entry.getChange(), contentsPrefix.getSlice(), mutations);
    }

    private void encodePermanentPart(GroupIdentity identity, long index, PartitionEntry entry) {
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
}
