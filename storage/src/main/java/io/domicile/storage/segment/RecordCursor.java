package io.domicile.storage.segment;

import org.jspecify.annotations.Nullable;

/** Yields records and deletions with distinct keys, in one direction. */
interface RecordCursor {
    /** Returns null at the end, after which it must not be called again. */
    @Nullable
    EncodedRecord readNext();
}
