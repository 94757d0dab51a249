package io.domicile.storage.wal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The durable description of a log.
 *
 * @param starts by stream
 * @param endOffset the end of the last segment, which on a full disk may be short; no record passes it
 * @param legacyEndOffset records before it have format 2 or 3, and all others a later one
 * @param syncedOffset all blocks before it were durable when the manifest was written
 */
record Manifest(List<StreamStart> starts, long endOffset, long legacyEndOffset, long syncedOffset) {
    /** The {@code legacyEndOffset} of an older log until its first recovery has found the end of its records. */
    static final long UNKNOWN_OFFSET = (1L << 56) - 1;

    /**
     * The start of one stream.
     *
     * @param offset the stream's records before it are truncated
     * @param position the position of the first record that is not truncated
     * @param damaged durable records were found missing since the stream's last truncation
     */
    record StreamStart(long offset, long position, boolean damaged) {}

    static Manifest createEmpty(int streamCount, long offset, boolean damaged) {
        return new Manifest(Collections.nCopies(streamCount, new StreamStart(offset, 1, damaged)), offset, 0, 0);
    }

    /** Returns the offset before which all streams are truncated. */
    long getStartOffset() {
        return starts.stream().mapToLong(StreamStart::offset).min().orElseThrow();
    }

    Manifest withStart(int streamIndex, StreamStart start) {
        List<StreamStart> newStarts = new ArrayList<>(starts);
        newStarts.set(streamIndex, start);
        return new Manifest(List.copyOf(newStarts), endOffset, legacyEndOffset, syncedOffset);
    }

    Manifest withEndOffset(long newEndOffset) {
        return new Manifest(starts, newEndOffset, legacyEndOffset, syncedOffset);
    }

    /** Marks all streams as damaged, and makes them start at {@code maxStartOffset} at the latest. */
    Manifest withDamage(long maxStartOffset) {
        return new Manifest(
                starts.stream()
                        .map(start -> new StreamStart(Math.min(start.offset, maxStartOffset), start.position, true))
                        .toList(),
                endOffset,
                legacyEndOffset,
                Math.min(syncedOffset, maxStartOffset));
    }

    Manifest withLegacyEndOffset(long newLegacyEndOffset) {
        return new Manifest(starts, endOffset, newLegacyEndOffset, syncedOffset);
    }

    Manifest withSyncedOffset(long newSyncedOffset) {
        return new Manifest(starts, endOffset, legacyEndOffset, newSyncedOffset);
    }
}
