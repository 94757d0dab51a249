package io.domicile.storage.segment.format;

import org.jspecify.annotations.Nullable;

/** Yields records and deletions with distinct keys, in one direction. */
public interface RecordCursor {
    /** Returns null at the end, after which it must not be called again. */
    @Nullable
    EncodedRecord readNext();
}
