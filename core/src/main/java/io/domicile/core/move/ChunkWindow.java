package io.domicile.core.move;

import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MoveChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The unacknowledged chunks of one stream. The window starts at one chunk, and grows while acknowledgements show no
 * queueing, so a large customer fills a long link without delaying the other moves on it. After a timeout it is halved,
 * and sending restarts at the oldest chunk.
 */
final class ChunkWindow {
    static final int MAX_CHUNK_COUNT = 16;

    /** An acknowledgement that takes this much longer than the fastest one shrinks the window. */
    private static final long MAX_QUEUEING_MILLIS = 80;

    private static final class Entry {
        final MoveChunk chunk;
        long sentMillis;
        int sendCount;

        Entry(MoveChunk chunk) {
            this.chunk = chunk;
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final ReplyTimer replyTimer = new ReplyTimer();
    private int capacity = 1;

    /** The number of leading entries that were sent since the last timeout. */
    private int sentCount;

    private int timeoutCount;
    private long minLatencyMillis = Long.MAX_VALUE;
    private long byteCount;

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** A chunk can exceed {@code chunkBytes}, so both the count and the size are limited. */
    boolean hasRoom(int chunkBytes) {
        return entries.size() < capacity && byteCount < (long) capacity * chunkBytes;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns whether a slow link still carries the oldest chunk. Once each region has had it, a repeat is no progress. */
    boolean isInTransit(long nowMillis, long backlogMillis) {
        return sentCount > 0
                && timeoutCount < Topology.REGION_COUNT
                && replyTimer.isSuspended(nowMillis, backlogMillis);
    }

    void addChunk(MoveChunk chunk) {
        entries.add(new Entry(chunk));
        byteCount += chunk.getSerializedSize();
    }

    /** Removes the chunks below {@code nextIndex}. Returns whether there were any. */
    boolean acknowledgeChunks(long nextIndex, long nowMillis) {
        int previousSize = entries.size();
        while (!entries.isEmpty() && entries.getFirst().chunk.getIndex() < nextIndex) {
            Entry entry = entries.removeFirst();
            byteCount -= entry.chunk.getSerializedSize();
            sentCount = Math.max(0, sentCount - 1);
            timeoutCount = 0;
            replyTimer.start(nowMillis, Border.getRetryMillis(1));
            // The acknowledgement of a repeated chunk can answer any of its copies, so it has no latency.
            if (entry.sendCount == 1) {
                adjustCapacity(nowMillis - entry.sentMillis);
            }
        }
        return entries.size() < previousSize;
    }

    /**
     * Passes each chunk that is due to {@code sender}, with the number of timeouts since the last acknowledgement.
     *
     * @param backlogMillis see {@link ReplyTimer#isExpired}
     * @return the number of those chunks that had been sent before
     */
    int sendDueChunks(long nowMillis, long backlogMillis, ObjIntConsumer<MoveChunk> sender) {
        if (sentCount > 0 && replyTimer.isExpired(nowMillis, backlogMillis)) {
            timeoutCount++;
            capacity = Math.max(1, capacity / 2);
            sentCount = 0;
        }
        if (sentCount == 0) {
            replyTimer.start(nowMillis, Border.getRetryMillis(timeoutCount + 1));
        }
        int repeatCount = 0;
        while (sentCount < Math.min(capacity, entries.size())) {
            Entry entry = entries.get(sentCount++);
            entry.sentMillis = nowMillis;
            repeatCount += entry.sendCount++ > 0 ? 1 : 0;
            sender.accept(entry.chunk, timeoutCount);
        }
        return repeatCount;
    }

    private void adjustCapacity(long latencyMillis) {
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        int step = latencyMillis - minLatencyMillis <= MAX_QUEUEING_MILLIS ? 1 : -1;
        capacity = Math.clamp(capacity + step, 1, MAX_CHUNK_COUNT);
    }
}
