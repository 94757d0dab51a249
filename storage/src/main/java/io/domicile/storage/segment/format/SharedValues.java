package io.domicile.storage.segment.format;

import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/**
 * The encoding of a journal record that omits values which other records of its extent have. It has a flag, and is followed by a
 * reference for each omitted value and by their count (2 bytes). A reference is the offset of the omission in the record (2 bytes),
 * and the indexes of the other record's block (2) and of that record in its block (2). {@link ValueDeduplicator} writes it.
 */
public final class SharedValues {
    static final int REFERENCE_BYTES = 3 * Character.BYTES;

    private SharedValues() {}

    /** Returns {@code record} with all its values. {@code blockReader} returns the block of its extent that has the given index. */
    public static EncodedRecord restoreValues(EncodedRecord record, IntFunction<Block> blockReader) {
        if (!record.sharesValues()) {
            return record;
        }
        Slice encoded = record.getEncoded(new Slice());
        ByteBuffer source = ByteBuffer.wrap(encoded.getArray());
        int countOffset = encoded.getEndOffset() - Character.BYTES;
        Slice[] values = new Slice[source.getChar(countOffset)];
        int tableOffset = countOffset - REFERENCE_BYTES * values.length;
        int lengthBytes = tableOffset - encoded.getOffset();
        for (int index = 0; index < values.length; index++) {
            int blockIndexOffset = tableOffset + REFERENCE_BYTES * index + Character.BYTES;
            values[index] = blockReader
                    .apply(source.getChar(blockIndexOffset))
                    .getRecord(source.getChar(blockIndexOffset + Character.BYTES))
                    .decode(new RecordView())
                    .getValue();
            lengthBytes += values[index].getLength();
        }
        ByteBuffer restored = ByteBuffer.allocate(lengthBytes);
        int copiedOffset = encoded.getOffset();
        for (int index = 0; index < values.length; index++) {
            int omissionOffset = encoded.getOffset() + source.getChar(tableOffset + REFERENCE_BYTES * index);
            restored.put(encoded.getArray(), copiedOffset, omissionOffset - copiedOffset)
                    .put(values[index].getArray(), values[index].getOffset(), values[index].getLength());
            copiedOffset = omissionOffset;
        }
        restored.put(encoded.getArray(), copiedOffset, tableOffset - copiedOffset);
        return new EncodedRecord(restored.array(), 0, lengthBytes).toggleSharesValues();
    }
}
