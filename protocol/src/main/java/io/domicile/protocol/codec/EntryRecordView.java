package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.IndexedEntry;
import io.domicile.protocol.wire.LogRecord;

/** A reusable view of an encoded {@link LogRecord}, which joins the two parts of its entry. */
public final class EntryRecordView {
    private static final int SCRUBBED_FIELD_BYTES = ProtoWriter.computeVarintBytes(Change.SCRUBBED_FIELD_NUMBER, 1);

    private final ProtoReader reader = new ProtoReader();
    private final ProtoWriter joinedEntry = new ProtoWriter();
    private final Slice entry = new Slice();
    private final Slice mutations = new Slice();
    private final Slice change = new Slice();
    private int partition;
    private int home;
    private int replicaId;
    private long index;
    private boolean hasEntry;

    /** Returns the same as {@link #readEntry}, for a record that is decoded already. */
    public static Slice copyEntry(LogRecord record) {
        EntryRecordView view = new EntryRecordView();
        view.entry.wrap(record.getEntry().getEntry().toByteArray());
        view.mutations.wrap(record.getEntry().getMutations().toByteArray());
        return view.readEntry();
    }

    /** Decodes all fields of {@code record} except its entry, or throws {@link MalformedMessageException}. */
    public EntryRecordView wrap(Slice record) {
        clear();
        reader.wrap(record);
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (LogRecord.PARTITION_FIELD_NUMBER << 3) | VARINT -> partition = (int) reader.readVarint();
                case (LogRecord.HOME_FIELD_NUMBER << 3) | VARINT -> home = (int) reader.readVarint();
                case (LogRecord.REPLICA_ID_FIELD_NUMBER << 3) | VARINT -> replicaId = (int) reader.readVarint();
                case (LogRecord.ENTRY_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> mergeIndexedEntry();
                default -> reader.skipField(tag);
            }
        }
        return this;
    }

    /** Zeroes the copy of the entry, and drops the references to the viewed array. */
    public void clear() {
        joinedEntry.clear();
        reader.clear();
        entry.clear();
        mutations.clear();
        change.clear();
        partition = 0;
        home = 0;
        replicaId = 0;
        index = 0;
        hasEntry = false;
    }

    public int getPartition() {
        return partition;
    }

    public int getHome() {
        return home;
    }

    public int getReplicaId() {
        return replicaId;
    }

    public boolean hasEntry() {
        return hasEntry;
    }

    public long getIndex() {
        return index;
    }

    /** Returns the encoded {@link Entry}, which is scrubbed if its mutations were erased. It is valid until {@link #clear}. */
    public Slice readEntry() {
        if (mutations.isEmpty()) {
            return entry;
        }
        joinedEntry.clear();
        reader.wrap(entry);
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (Entry.TERM_FIELD_NUMBER << 3) | VARINT ->
                    joinedEntry.writeVarint(Entry.TERM_FIELD_NUMBER, reader.readVarint());
                case (Entry.CHANGE_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> joinChange();
                default -> throw new MalformedMessageException("an entry with mutations has the tag " + tag);
            }
        }
        return joinedEntry.getSlice();
    }

    private void joinChange() {
        reader.readBytes(change);
        int keptBytes = change.getLength() - SCRUBBED_FIELD_BYTES;
        if (keptBytes < 0 || change.getByte(keptBytes) != ((Change.SCRUBBED_FIELD_NUMBER << 3) | VARINT)) {
            throw new MalformedMessageException("mutations follow a change that does not end with the field scrubbed");
        }
        change.wrap(change.getArray(), change.getOffset(), keptBytes);
        joinedEntry.writeLengthPrefix(Entry.CHANGE_FIELD_NUMBER, change.getLength() + mutations.getLength());
        joinedEntry.writeRawBytes(change);
        joinedEntry.writeRawBytes(mutations);
    }

    private void mergeIndexedEntry() {
        hasEntry = true;
        int outerLimit = reader.enterMessage();
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (IndexedEntry.INDEX_FIELD_NUMBER << 3) | VARINT -> index = reader.readVarint();
                case (IndexedEntry.ENTRY_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> reader.readBytes(entry);
                case (IndexedEntry.MUTATIONS_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> reader.readBytes(mutations);
                default -> reader.skipField(tag);
            }
        }
        reader.exitMessage(outerLimit);
    }
}
