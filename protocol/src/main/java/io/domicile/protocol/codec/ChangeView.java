package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.FIXED64;
import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of an encoded {@link Change}. Its mutations must be adjacent, as every encoder writes them, so the
 * contents are one range of bytes. They are decoded only on request.
 */
public final class ChangeView {
    private final Slice encoded = new Slice();
    private final Slice part = new Slice();
    private final ProtoReader reader = new ProtoReader();
    private final HeaderView header = new HeaderView();
    private final MutationCursor mutations = new MutationCursor();
    private long digestHigh;
    private long digestLow;
    private long lostChangeCount;
    private long sequenceOffset;
    private int journalRetentionSeconds;
    private int committedPartOffset;
    private int committedPartEndOffset;
    private int mutationsOffset;
    private int mutationsEndOffset;
    private boolean clear;
    private boolean scrubbed;
    private boolean rewritesRecords;
    private boolean isCursorOpen;

    public static ChangeView copyOf(Change change) {
        return new ChangeView().wrap(new Slice().wrap(change.toByteArray()));
    }

    /** Decodes all fields of {@code change} except its mutations, or throws {@link MalformedMessageException}. */
    public ChangeView wrap(Slice change) {
        reader.wrap(encoded.wrap(change));
        header.clear();
        digestHigh = 0;
        digestLow = 0;
        lostChangeCount = 0;
        sequenceOffset = 0;
        journalRetentionSeconds = 0;
        committedPartOffset = 0;
        committedPartEndOffset = 0;
        clear = false;
        scrubbed = false;
        rewritesRecords = false;
        mutationsOffset = change.getEndOffset();
        mutationsEndOffset = mutationsOffset;
        while (reader.hasRemaining()) {
            int fieldOffset = reader.getPosition();
            int tag = reader.readTag();
            switch (tag) {
                case (Change.DIGEST_HIGH_FIELD_NUMBER << 3) | FIXED64 -> digestHigh = reader.readFixed64();
                case (Change.DIGEST_LOW_FIELD_NUMBER << 3) | FIXED64 -> digestLow = reader.readFixed64();
                case (Change.HEADER_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
                    int outerLimit = reader.enterMessage();
                    header.mergeFields(reader);
                    reader.exitMessage(outerLimit);
                }
                case (Change.CLEAR_FIELD_NUMBER << 3) | VARINT -> clear = reader.readBool();
                case (Change.MUTATIONS_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> skipMutation(fieldOffset);
                case (Change.SCRUBBED_FIELD_NUMBER << 3) | VARINT -> scrubbed = reader.readBool();
                case (Change.JOURNAL_RETENTION_SECONDS_FIELD_NUMBER << 3) | VARINT ->
                    journalRetentionSeconds = (int) reader.readVarint();
                case (Change.COMMITTED_PART_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
                    int outerLimit = reader.enterMessage();
                    committedPartOffset = reader.getPosition();
                    reader.exitMessage(outerLimit);
                    committedPartEndOffset = reader.getPosition();
                }
                case (Change.LOST_CHANGE_COUNT_FIELD_NUMBER << 3) | VARINT -> lostChangeCount = reader.readVarint();
                case (Change.SEQUENCE_OFFSET_FIELD_NUMBER << 3) | VARINT -> sequenceOffset = reader.readVarint();
                case (Change.REWRITES_RECORDS_FIELD_NUMBER << 3) | VARINT -> rewritesRecords = reader.readBool();
                default -> reader.skipField(tag);
            }
        }
        return this;
    }

    /** Drops the references to the viewed array. The view is invalid until the next {@link #wrap}. */
    public void clear() {
        encoded.clear();
        part.clear();
        reader.clear();
        if (isCursorOpen) {
            isCursorOpen = false;
            mutations.clear();
        }
    }

    public Slice getEncoded() {
        return encoded;
    }

    public long getDigestHigh() {
        return digestHigh;
    }

    public long getDigestLow() {
        return digestLow;
    }

    public Digest getDigest() {
        return new Digest(digestHigh, digestLow);
    }

    /** Returns the decoded header. An edit of it does not change {@link #getEncoded}. */
    public HeaderView getHeader() {
        return header;
    }

    public boolean isClear() {
        return clear;
    }

    public boolean rewritesRecords() {
        return rewritesRecords;
    }

    public boolean isScrubbed() {
        return scrubbed;
    }

    public int getJournalRetentionSeconds() {
        return journalRetentionSeconds;
    }

    /** Returns the encoded {@code CommittedPart}, which is empty unless the change belongs to a transaction across customers. */
    public Slice getEncodedCommittedPart() {
        return selectPart(committedPartOffset, committedPartEndOffset);
    }

    public long getLostChangeCount() {
        return lostChangeCount;
    }

    public long getSequenceOffset() {
        return sequenceOffset;
    }

    public boolean hasMutations() {
        return mutationsOffset != mutationsEndOffset;
    }

    /** Returns the bytes of all mutations, which a {@link MutationCursor} decodes. */
    public Slice getEncodedMutations() {
        return selectPart(mutationsOffset, mutationsEndOffset);
    }

    /** Like {@link #readFirstMutation}, for an iteration that decodes only the keys. */
    public @Nullable Slice readFirstKey() {
        isCursorOpen = true;
        return mutations.readFirstKey(getEncodedMutations());
    }

    public @Nullable Slice readNextKey() {
        return mutations.readNextKey();
    }

    /** Starts an iteration. The result is valid until the next mutation is read, and null if there is none. */
    public @Nullable RecordView readFirstMutation() {
        isCursorOpen = true;
        return mutations.readFirstMutation(getEncodedMutations());
    }

    public @Nullable RecordView readNextMutation() {
        return mutations.readNextMutation();
    }

    /** Writes the fields of this change except its mutations, and then {@code scrubbed}. If it has mutations, the result is no longer than the original. */
    public void writeWithoutContents(ProtoWriter writer) {
        writer.writeRawBytes(selectPart(encoded.getOffset(), mutationsOffset));
        writer.writeRawBytes(selectPart(mutationsEndOffset, encoded.getEndOffset()));
        writer.writeBool(Change.SCRUBBED_FIELD_NUMBER, true);
    }

    /** Writes the fields of this change, with {@code mutation} after its own. */
    public void writeWithMutation(ProtoWriter writer, RecordView mutation) {
        writer.writeRawBytes(selectPart(encoded.getOffset(), mutationsEndOffset));
        mutation.writeTo(writer, Change.MUTATIONS_FIELD_NUMBER);
        writer.writeRawBytes(selectPart(mutationsEndOffset, encoded.getEndOffset()));
    }

    /** Decodes {@link #getEncoded} into a message that shares none of its bytes. */
    public Change toMessage() {
        return encoded.parseMessage(Change.parser());
    }

    private void skipMutation(int fieldOffset) {
        if (!hasMutations()) {
            mutationsOffset = fieldOffset;
        } else if (fieldOffset != mutationsEndOffset) {
            throw new MalformedMessageException("the mutations of a change are not adjacent");
        }
        reader.exitMessage(reader.enterMessage());
        mutationsEndOffset = reader.getPosition();
    }

    private Slice selectPart(int fromOffset, int toOffset) {
        return part.wrap(encoded.getArray(), fromOffset, toOffset - fromOffset);
    }
}
