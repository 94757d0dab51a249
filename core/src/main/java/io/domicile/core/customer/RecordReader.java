package io.domicile.core.customer;

import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;

/** Reads the records of one customer. */
public interface RecordReader {
    /** Points {@code target} at the record until the next call, or returns false if there is none. */
    boolean readRecord(Slice key, RecordView target);
}
