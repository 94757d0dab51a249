package io.domicile.storage.wal;

/**
 * The durable description of a log.
 *
 * @param startOffset where the first frame that has not been truncated starts
 * @param startPosition the position of that frame's first record
 * @param endOffset the end of the last segment; no frame passes it
 * @param damaged durable records were found missing since the last truncation
 */
record Manifest(long startOffset, long startPosition, long endOffset, boolean damaged) {
    Manifest withEndOffset(long newEndOffset) {
        return new Manifest(startOffset, startPosition, newEndOffset, damaged);
    }

    Manifest withDamage() {
        return new Manifest(startOffset, startPosition, endOffset, true);
    }
}
