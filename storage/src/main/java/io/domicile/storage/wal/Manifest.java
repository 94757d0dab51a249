package io.domicile.storage.wal;

/**
 * The durable description of a log.
 *
 * @param startOffset where the first record that has not been truncated starts
 * @param startPosition the position of that record
 * @param endOffset the end of the last segment; no record passes it
 * @param damaged durable records were found missing since the last truncation
 * @param legacyEndOffset records before it have format 2 or 3, and all others format 4
 */
record Manifest(long startOffset, long startPosition, long endOffset, boolean damaged, long legacyEndOffset) {
    /** The {@code legacyEndOffset} of an older log until its first recovery has found the end of its records. */
    static final long UNKNOWN_OFFSET = (1L << 56) - 1;

    static Manifest createEmpty(long offset, boolean damaged) {
        return new Manifest(offset, 1, offset, damaged, 0);
    }

    /** Returns the manifest after a truncation, which also removes any damage. */
    Manifest withStart(long newStartOffset, long newStartPosition) {
        return new Manifest(newStartOffset, newStartPosition, endOffset, false, legacyEndOffset);
    }

    Manifest withEndOffset(long newEndOffset) {
        return new Manifest(startOffset, startPosition, newEndOffset, damaged, legacyEndOffset);
    }

    Manifest withDamage() {
        return new Manifest(startOffset, startPosition, endOffset, true, legacyEndOffset);
    }

    Manifest withLegacyEndOffset(long newLegacyEndOffset) {
        return new Manifest(startOffset, startPosition, endOffset, damaged, newLegacyEndOffset);
    }
}
