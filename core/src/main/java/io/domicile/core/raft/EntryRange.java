package io.domicile.core.raft;

/** Consecutive entries in memory, from which a leader builds appends. */
interface EntryRange extends EntryReader {
    long getLastIndex();

    /** Returns the size of this range's entries after {@code afterIndex}, up to {@code throughIndex}. */
    long countBytes(long afterIndex, long throughIndex);
}
