package io.domicile.storage;

import io.domicile.protocol.codec.Slice;

/** Reads the durable records of a {@link WriteAheadLog} in batches. Only the shard's thread calls it. */
public interface LogCursor {
    /** Reads the next batch in the background. The previous one is consumed. A batch may be empty. */
    void readBatch(Runnable onRead);

    /**
     * Points {@code target} at the batch's next record, as a replay would yield it. After the last one, it overwrites the
     * batch with zeros and returns false.
     */
    boolean nextRecord(Slice target);

    /** Returns the position of the record that {@link #nextRecord} yields next. */
    long getPosition();

    /** Returns whether the last batch has reached the end of the durable records. */
    boolean isAtEnd();

    /** Returns whether the record after the last batch is damaged or no longer retained. */
    boolean hasFailed();
}
