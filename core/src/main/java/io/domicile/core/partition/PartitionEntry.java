package io.domicile.core.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.raft.LogEntry;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Messages;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.StoredRecord;
import org.jspecify.annotations.Nullable;

/** A Raft entry in its encoded form, which replication and the write-ahead log share, and until it is applied decoded. */
public final class PartitionEntry implements LogEntry {
    private final long term;
    private final ByteString encoded;

    /** The customer whose contents the entry holds, if it holds any. */
    private final @Nullable Digest contentOwner;

    private final int generation;
    private final @Nullable Membership membership;
    private @Nullable Entry decoded;

    private PartitionEntry(Entry entry, ByteString encoded) {
        Change change = entry.getChange();
        this.term = entry.getTerm();
        this.encoded = encoded;
        this.decoded = entry;
        this.membership = entry.hasMembership() ? entry.getMembership() : null;
        this.generation = change.getHeader().getGeneration();
        this.contentOwner =
                change.getMutationsCount() == 0 ? null : new Digest(change.getDigestHigh(), change.getDigestLow());
    }

    /** Returns the entry that a leader of {@code term} proposes for {@code change}. */
    public static PartitionEntry encodeChange(long term, Change change) {
        return encode(Entry.newBuilder().setTerm(term).setChange(change).build());
    }

    /** Returns {@code entry} with its payload. A partition's logs hold no other kind of entry. */
    static PartitionEntry from(LogEntry entry) {
        return (PartitionEntry) entry;
    }

    static PartitionEntry encode(Entry entry) {
        return new PartitionEntry(entry, entry.toByteString());
    }

    public static PartitionEntry decode(ByteString encoded) throws InvalidProtocolBufferException {
        return new PartitionEntry(Messages.parseShared(Entry.parser(), encoded), encoded);
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public @Nullable Membership getMembership() {
        return membership;
    }

    @Override
    public int getSizeBytes() {
        return encoded.size();
    }

    @Override
    public boolean hasContents() {
        return contentOwner != null;
    }

    ByteString getEncoded() {
        return encoded;
    }

    @Nullable
    Digest getContentOwner() {
        return contentOwner;
    }

    int getGeneration() {
        return generation;
    }

    /** Loads the decoded entry into the CPU cache. The result has no meaning. */
    long prefetchDecoded() {
        Change change = (decoded != null ? decoded : Entry.getDefaultInstance()).getChange();
        long sum = change.getHeader().getSequence();
        for (int index = 0; index < change.getMutationsCount(); index++) {
            StoredRecord mutation = change.getMutations(index);
            sum += mutation.getKey().size() + mutation.getValue().size();
        }
        return encoded.isEmpty()
                ? sum
                : sum + encoded.byteAt(0) + encoded.byteAt(encoded.size() / 2) + encoded.byteAt(encoded.size() - 1);
    }

    /** Returns the decoded entry, and stops retaining it. */
    Entry takeDecoded() {
        Entry entry = getDecoded();
        decoded = null;
        return entry;
    }

    /** Returns this entry without its contents. */
    PartitionEntry scrub() {
        PartitionEntry scrubbed = encode(removeContents());
        // The decoded header may share the array that holds the contents.
        scrubbed.decoded = null;
        return scrubbed;
    }

    /** Returns the decoded entry without its contents. */
    Entry removeContents() {
        Entry entry = getDecoded();
        Change change = entry.getChange();
        return entry.toBuilder()
                .setChange(change.toBuilder().clearMutations().setScrubbed(true))
                .build();
    }

    Entry getDecoded() {
        try {
            return decoded != null ? decoded : Messages.parseShared(Entry.parser(), encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("an entry that was decoded once no longer decodes", e);
        }
    }
}
