package io.domicile.storage.segment.format;

import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.JournalRecord;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;

/**
 * Encodes the journal records of one extent as {@link SharedValues}. A merge reads them with their values, so a value returns to its
 * journal record when its key is overwritten. {@code journal/change-feed.md} has the measurements.
 */
final class ValueDeduplicator {
    /** A shorter value would hardly pay for its reference. */
    private static final int MIN_VALUE_BYTES = 16;

    private static final int MUTATION_TAG = (JournalRecord.MUTATIONS_FIELD_NUMBER << 3) | ProtoReader.LENGTH_DELIMITED;
    private static final int INTS_PER_CANDIDATE = 3;

    /** For each record that may be referred to, in key order: its offset in the blocks, its length, and the indexes of a reference. */
    private final IntArrayList candidates = new IntArrayList();

    private final CharArrayList references = new CharArrayList();
    private final ProtoWriter output = new ProtoWriter();
    private final ProtoReader reader = new ProtoReader();
    private final RecordView mutation = new RecordView();
    private final RecordView candidate = new RecordView();
    private final Slice encoded = new Slice();

    /** Notes that {@code record} is at {@code offset} of the blocks. An extent has fewer than 65,536 records. */
    void addCandidate(EncodedRecord record, int offset, int blockIndex, int recordIndex) {
        if (!record.isDeleted() && !record.hasSystemKey()) {
            candidates.add(offset);
            candidates.add(record.getLengthBytes());
            candidates.add((blockIndex << Character.SIZE) | recordIndex);
        }
    }

    /** Returns the journal record {@code record} without the values that {@code blocks} has. It is valid until the next call. */
    EncodedRecord removeValues(EncodedRecord record, byte[] blocks) {
        output.clear();
        references.clear();
        record.getEncoded(encoded);
        try {
            copyUnsharedBytes(record.decode(mutation).getValue(), blocks);
        } catch (MalformedMessageException _) {
            // The store accepts any value under any key.
            return record;
        }
        if (references.isEmpty()) {
            return record;
        }
        references.add((char) (references.size() * Character.BYTES / SharedValues.REFERENCE_BYTES));
        int tableOffset = output.reserveBytes(references.size() * Character.BYTES);
        byte[] bytes = output.getSlice().getArray();
        ByteBuffer.wrap(bytes).position(tableOffset).asCharBuffer().put(references.elements(), 0, references.size());
        return new EncodedRecord(bytes, 0, output.getLength()).toggleSharesValues();
    }

    /** Zeroes or drops all contents, and starts a new extent. */
    void clear() {
        candidates.clear();
        output.clear();
        reader.clear();
        mutation.clear();
        candidate.clear();
        encoded.clear();
    }

    private void copyUnsharedBytes(Slice journalRecord, byte[] blocks) {
        reader.wrap(journalRecord);
        int copiedOffset = encoded.getOffset();
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            if (tag != MUTATION_TAG) {
                reader.skipField(tag);
                continue;
            }
            int outerLimit = reader.enterMessage();
            Slice value = mutation.readFields(reader).getValue();
            reader.exitMessage(outerLimit);
            int omissionOffset = output.getLength() + value.getOffset() - copiedOffset;
            int candidateIndex = value.getLength() >= MIN_VALUE_BYTES && omissionOffset <= Character.MAX_VALUE
                    ? findCandidate(blocks)
                    : -1;
            if (candidateIndex >= 0) {
                copyRange(copiedOffset, value.getOffset());
                copiedOffset = value.getEndOffset();
                int indexes = candidates.getInt(candidateIndex + 2);
                references.add((char) omissionOffset);
                references.add((char) (indexes >>> Character.SIZE));
                references.add((char) indexes);
            }
        }
        copyRange(copiedOffset, references.isEmpty() ? copiedOffset : encoded.getEndOffset());
    }

    /** Returns the index in {@link #candidates} of the record with the key and the value of {@link #mutation}, or -1. */
    private int findCandidate(byte[] blocks) {
        int low = 0;
        int high = candidates.size() / INTS_PER_CANDIDATE;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int index = INTS_PER_CANDIDATE * middle;
            int offset = candidates.getInt(index);
            int order = EncodedRecord.compareKey(blocks, offset, mutation.getKey());
            if (order == 0) {
                EncodedRecord.decode(blocks, offset, offset + candidates.getInt(index + 1), candidate);
                return candidate.getValue().compareBytes(mutation.getValue()) == 0 ? index : -1;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return -1;
    }

    private void copyRange(int fromOffset, int toOffset) {
        int targetOffset = output.reserveBytes(toOffset - fromOffset);
        System.arraycopy(
                encoded.getArray(), fromOffset, output.getSlice().getArray(), targetOffset, toOffset - fromOffset);
    }
}
