package io.domicile.core.raft;

import io.domicile.protocol.codec.Slice;

/** Read access to the encoded entries that a replica retains. */
public interface EntryReader {
    /** Points {@code target} at the entry, and returns it. The bytes change only if it is filtered or leaves the log. */
    Slice readEntry(long index, Slice target);
}
