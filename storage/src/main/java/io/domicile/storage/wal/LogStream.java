package io.domicile.storage.wal;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** What one shard's thread and the commit thread exchange. */
final class LogStream {
    static final long NOT_BLOCKED = -1;

    /** The log offset of a roll, and the size of the stream's records before it. */
    record Roll(long offset, long precedingBytes) {}

    final int index;
    final AppendQueue queue;

    /** The rolls before which the records of all streams are durable. The shard removes obsolete ones. */
    final NavigableMap<Long, Roll> rollsByPosition = new ConcurrentSkipListMap<>();

    /** Makes the shard flush soon. */
    volatile Runnable wakeShard = () -> {};

    volatile long durablePosition;

    /** The size of the durable records, from the first one that the open has recovered. */
    volatile long durableBytes;

    /** While the log ends at this offset, the stream's next record does not fit. */
    volatile long blockedEndOffset = NOT_BLOCKED;

    /** The segments from this offset on are not reused, even if all streams are truncated. Once it is set, it only rises. */
    volatile long retainedOffset = Long.MAX_VALUE;

    // Only the commit thread uses the remaining fields.
    final Map<Long, Roll> encodedRolls = new TreeMap<>();
    long encodedPosition;
    long encodedBytes;

    LogStream(int index, int queueChunkBytes, long lastPosition, long recoveredBytes) {
        this.index = index;
        queue = new AppendQueue(queueChunkBytes);
        durablePosition = lastPosition;
        encodedPosition = lastPosition;
        durableBytes = recoveredBytes;
        encodedBytes = recoveredBytes;
    }
}
