package io.domicile.core.state;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.core.customer.Moves;
import io.domicile.core.raft.LogEntry;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Tick;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable view of an encoded {@link Entry}. Its bytes are a prefix, which it owns, and a body, which it only views. */
public final class PartitionEntry implements LogEntry {
    private final ProtoReader reader = new ProtoReader();
    private final ProtoWriter prefix = new ProtoWriter();
    private final Slice body = new Slice();
    private final Slice changeBytes = new Slice();
    private final ChangeView change = new ChangeView();
    private long term;
    private boolean hasChange;

    /** The field of the change that {@link #prefix} holds, or 0. */
    private int prefixedRetentionSeconds;

    /** The decoded entry, if it has more than a term and a change. */
    private @Nullable Entry controlEntry;

    /** Returns the entry that a leader of {@code term} proposes for {@code change}. */
    public static PartitionEntry encodeChange(long term, Change change) {
        return encode(Entry.newBuilder().setTerm(term).setChange(change).build());
    }

    public static PartitionEntry encode(Entry entry) {
        return new PartitionEntry().wrap(new Slice().wrap(entry.toByteArray()));
    }

    /** Returns {@code entry} with its payload. A partition's logs hold no other kind of entry. */
    public static PartitionEntry from(LogEntry entry) {
        return (PartitionEntry) entry;
    }

    /** Views an encoded entry, or throws {@link MalformedMessageException}. */
    public PartitionEntry wrap(Slice encoded) {
        prefix.clear();
        prefixedRetentionSeconds = 0;
        term = 0;
        hasChange = false;
        boolean hasControlFields = false;
        reader.wrap(body.wrap(encoded));
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (Entry.TERM_FIELD_NUMBER << 3) | VARINT -> term = reader.readVarint();
                case (Entry.CHANGE_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
                    change.wrap(reader.readBytes(changeBytes));
                    hasChange = true;
                }
                default -> {
                    reader.skipField(tag);
                    hasControlFields = true;
                }
            }
        }
        controlEntry = hasControlFields ? body.parseMessage(Entry.parser()) : null;
        return this;
    }

    /** Views the entry that a leader of {@code leaderTerm} proposes for {@code encodedChange}, without copying that. */
    public PartitionEntry wrapChange(long leaderTerm, Slice encodedChange, int journalRetentionSeconds) {
        prefix.clear();
        prefix.writeVarint(Entry.TERM_FIELD_NUMBER, leaderTerm);
        prefix.writeLengthPrefix(
                Entry.CHANGE_FIELD_NUMBER,
                encodedChange.getLength()
                        + ProtoWriter.computeVarintBytes(
                                Change.JOURNAL_RETENTION_SECONDS_FIELD_NUMBER, journalRetentionSeconds));
        prefix.writeVarint(Change.JOURNAL_RETENTION_SECONDS_FIELD_NUMBER, journalRetentionSeconds);
        change.wrap(body.wrap(encodedChange));
        prefixedRetentionSeconds = journalRetentionSeconds;
        term = leaderTerm;
        hasChange = true;
        controlEntry = null;
        return this;
    }

    /** Drops the references to the viewed array. */
    public void clear() {
        reader.clear();
        body.clear();
        changeBytes.clear();
        change.clear();
    }

    public boolean hasChange() {
        return hasChange;
    }

    public ChangeView getChange() {
        return change;
    }

    @Nullable
    public Tick getTick() {
        return controlEntry != null && controlEntry.hasTick() ? controlEntry.getTick() : null;
    }

    /** Returns 0 for an entry that is neither a change nor a tick. */
    public long getCommitTime() {
        if (hasChange) {
            return change.getHeader().getCommitTime();
        }
        return controlEntry != null ? controlEntry.getTick().getTime() : 0;
    }

    @Override
    public boolean isRefusable() {
        return hasContents() || getTick() != null;
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public @Nullable Membership getMembership() {
        return controlEntry != null && controlEntry.hasMembership() ? controlEntry.getMembership() : null;
    }

    @Override
    public List<Holder> getHolders() {
        return controlEntry != null ? controlEntry.getHoldersList() : List.of();
    }

    public boolean hasContents() {
        return hasChange && change.hasMutations();
    }

    @Override
    public boolean isReplacement() {
        return hasChange && Moves.isDeferredCutover(change);
    }

    /** Returns the low half of the customer's digest. */
    @Override
    public long getOwnerKey() {
        return hasChange ? change.getDigestLow() : 0;
    }

    @Override
    public int getSizeBytes() {
        return prefix.getLength() + body.getLength();
    }

    @Override
    public void copyTo(byte[] target, int targetOffset) {
        getPrefix().copyTo(target, targetOffset);
        body.copyTo(target, targetOffset + prefix.getLength());
    }

    public Slice getPrefix() {
        return prefix.getSlice();
    }

    public Slice getBody() {
        return body;
    }

    /** Writes the fields of this entry, which has contents, with its change scrubbed. */
    public void writeWithoutContents(ProtoWriter writer) {
        writer.writeVarint(Entry.TERM_FIELD_NUMBER, term);
        int changeOffset = writer.beginMessage(Entry.CHANGE_FIELD_NUMBER);
        writer.writeVarint(Change.JOURNAL_RETENTION_SECONDS_FIELD_NUMBER, prefixedRetentionSeconds);
        change.writeWithoutContents(writer);
        writer.endMessage(changeOffset);
    }

    PartitionEntry copyWithoutContents() {
        ProtoWriter writer = new ProtoWriter();
        writeWithoutContents(writer);
        return new PartitionEntry().wrap(writer.getSlice());
    }
}
