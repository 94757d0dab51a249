package io.domicile.storage.segment.format;

import org.jspecify.annotations.Nullable;

/** Yields records and deletions with distinct keys, in one direction. */
public interface RecordCursor {
    /** Returns a record that is valid until the next call, or null at the end, after which no call may follow. */
    @Nullable
    EncodedRecord readNext();

    /** Like {@link #readNext}, but the result may have only its key until {@link #loadRecord} completes it. */
    default @Nullable EncodedRecord readNextKey() {
        return readNext();
    }

    /** Returns the whole record for the last result of {@link #readNextKey}. */
    default EncodedRecord loadRecord(EncodedRecord partial) {
        return partial;
    }
}
