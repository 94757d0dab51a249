package io.domicile.core.stream;

import io.domicile.core.customer.Timers;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;

/** The limits of a batch: encoded mutations that a sender reads in one step, and that a receiver applies together. */
public final class Batches {
    /** Reading or applying this much takes about 100 microseconds, and with its last record it fits a frame of 64 KiB. */
    private static final int TARGET_BYTES = 48 << 10;

    /** The largest record is the stored result of a transaction. */
    private static final int MAX_VALUE_BYTES = Limits.MAX_TRANSACTION_BYTES + (1 << 20);

    public static final int MAX_BATCH_BYTES = MAX_VALUE_BYTES + 2 * TARGET_BYTES;

    private static final int MUTATION_TAG = (Change.MUTATIONS_FIELD_NUMBER << 3) | ProtoReader.LENGTH_DELIMITED;

    private Batches() {}

    /** Returns the size from which a batch gets no further record. */
    public static int computeTargetBytes(int chunkBytes) {
        return Math.min(chunkBytes, TARGET_BYTES);
    }

    /** Returns whether {@code batch} consists of mutations that a store can hold, and of nothing else. */
    public static boolean isValidBatch(Slice batch) {
        ProtoReader reader = new ProtoReader().wrap(batch);
        RecordView record = new RecordView();
        try {
            while (reader.hasRemaining()) {
                if (reader.readTag() != MUTATION_TAG) {
                    return false;
                }
                int outerLimit = reader.enterMessage();
                record.readFields(reader);
                reader.exitMessage(outerLimit);
                if (record.getKey().getLength() > Limits.MAX_KEY_BYTES + Timers.RECORD_KEY_OFFSET
                        || record.getValue().getLength() > MAX_VALUE_BYTES) {
                    return false;
                }
            }
            return true;
        } catch (MalformedMessageException _) {
            return false;
        }
    }
}
