package io.domicile.core.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Messages;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.StoredRecord;
import org.jspecify.annotations.Nullable;

/** An entry in its encoded form, which replication and the write-ahead log share, and until it is applied decoded. */
public final class LogEntry {
    private final long term;
    private final ByteString encoded;

    /** The customer whose contents the entry holds, if it holds any. */
    private final @Nullable Digest contentOwner;

    private final int generation;
    private final @Nullable Membership membership;
    private @Nullable Entry decoded;

    private LogEntry(Entry entry, ByteString encoded) {
        Change change = entry.getChange();
        this.term = entry.getTerm();
        this.encoded = encoded;
        this.decoded = entry;
        this.membership = entry.hasMembership() ? entry.getMembership() : null;
        this.generation = change.getHeader().getGeneration();
        this.contentOwner =
                change.getMutationsCount() == 0 ? null : new Digest(change.getDigestHigh(), change.getDigestLow());
    }

    static LogEntry encode(Entry entry) {
        return new LogEntry(entry, entry.toByteString());
    }

    public static LogEntry decode(ByteString encoded) throws InvalidProtocolBufferException {
        return new LogEntry(Messages.parseShared(Entry.parser(), encoded), encoded);
    }

    public long getTerm() {
        return term;
    }

    public ByteString getEncoded() {
        return encoded;
    }

    public @Nullable Digest getContentOwner() {
        return contentOwner;
    }

    @Nullable
    Membership getMembership() {
        return membership;
    }

    public int getGeneration() {
        return generation;
    }

    /** Loads the decoded entry into the CPU cache. The result has no meaning. */
    public long prefetchDecoded() {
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
    public Entry takeDecoded() {
        Entry entry = getDecoded();
        decoded = null;
        return entry;
    }

    /** Returns this entry without its contents. */
    public LogEntry scrub() {
        LogEntry scrubbed = encode(removeContents());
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

    private Entry getDecoded() {
        try {
            return decoded != null ? decoded : Messages.parseShared(Entry.parser(), encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("an entry that was decoded once no longer decodes", e);
        }
    }
}
