package io.domicile.core.stream;

import com.google.protobuf.ByteString;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.StreamAcknowledgement;
import io.domicile.protocol.wire.StreamChunk;
import java.util.ArrayDeque;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/**
 * The sending end of one stream at a time. It numbers batches, cuts large ones into fragments, and keeps each chunk until a
 * cumulative acknowledgement covers it. After a timeout it repeats only the oldest chunk, and the rest once that is
 * acknowledged. It has no access to a link, so its owner decides where a chunk may go.
 *
 * @param <M> the envelope of a chunk
 */
public final class StreamSender<M> {
    /** No chunk is sent this far ahead of the oldest unacknowledged one. */
    public static final int MAX_WINDOW_CHUNKS = 1_024;

    private static final class Entry<M> {
        final M message;

        /** A small chunk counts as a whole batch, so the window limits the number of chunks too. */
        final int chargedBytes;

        long sentMillis;
        int sendCount;

        Entry(M message, int chargedBytes) {
            this.message = message;
            this.chargedBytes = chargedBytes;
        }
    }

    private final LocalClock clock;
    private final int fragmentBytes;
    private final int batchBytes;
    private final CongestionWindow window;
    private final ArrayDeque<Entry<M>> sentEntries = new ArrayDeque<>();
    private final ArrayDeque<Entry<M>> unsentEntries = new ArrayDeque<>();
    private final ReplyTimer replyTimer = new ReplyTimer();
    private long streamId;
    private long nextIndex;
    private long sentBytes;
    private long retainedBytes;
    private int timeoutCount;
    private long progressMillis;

    /** {@code chunkBytes} is the size of a fragment and of the first window. */
    public StreamSender(LocalClock clock, int chunkBytes, long maxWindowBytes) {
        this.clock = clock;
        fragmentBytes = chunkBytes;
        batchBytes = Batches.computeTargetBytes(chunkBytes);
        window = new CongestionWindow(
                batchBytes, chunkBytes, Math.min(maxWindowBytes, (long) MAX_WINDOW_CHUNKS * batchBytes));
    }

    /** Ends the previous stream and starts another, which inherits its window. */
    public void openStream(long newStreamId) {
        discardChunks();
        streamId = newStreamId;
        nextIndex = 0;
    }

    /** Drops all contents. */
    public void discardChunks() {
        sentEntries.clear();
        unsentEntries.clear();
        sentBytes = 0;
        retainedBytes = 0;
        timeoutCount = 0;
    }

    public long getStreamId() {
        return streamId;
    }

    public int getBatchBytes() {
        return batchBytes;
    }

    /** Returns the index of the next batch's first chunk. */
    public long getNextIndex() {
        return nextIndex;
    }

    public long getAcknowledgedCount() {
        return nextIndex - sentEntries.size() - unsentEntries.size();
    }

    public long getUnacknowledgedBytes() {
        return retainedBytes;
    }

    public boolean isDrained() {
        return retainedBytes == 0;
    }

    /** Returns whether the window would let another batch be sent. */
    public boolean hasRoom() {
        return retainedBytes < window.getLimitBytes();
    }

    /** Returns when a chunk was last acknowledged or carried by a slow link, or when the stream was last drained. */
    public long getProgressMillis() {
        return isDrained() ? clock.getNowMillis() : progressMillis;
    }

    /** Copies {@code batch} into one or more chunks, and queues the messages that {@code envelope} makes of them. */
    public void addBatch(Slice batch, Function<StreamChunk, M> envelope) {
        progressMillis = getProgressMillis();
        int offset = batch.getOffset();
        boolean incomplete = true;
        for (int fragmentIndex = 0; incomplete; fragmentIndex++) {
            int remainingBytes = batch.getEndOffset() - offset;
            incomplete = remainingBytes > fragmentBytes + (fragmentIndex == 0 ? batchBytes : 0);
            int byteCount = incomplete ? fragmentBytes : remainingBytes;
            StreamChunk chunk = StreamChunk.newBuilder()
                    .setStream(streamId)
                    .setIndex(nextIndex++)
                    .setMutations(ByteString.copyFrom(batch.getArray(), offset, byteCount))
                    .setFragmentIndex(fragmentIndex)
                    .setIncomplete(incomplete)
                    .build();
            unsentEntries.add(new Entry<>(envelope.apply(chunk), Math.max(byteCount, batchBytes)));
            retainedBytes += unsentEntries.getLast().chargedBytes;
            offset += byteCount;
        }
    }

    /** Drops the chunks that {@code acknowledgement} covers, and returns whether there were any. */
    public boolean acknowledgeChunks(StreamAcknowledgement acknowledgement) {
        long endIndex = acknowledgement.getNextIndex();
        if (acknowledgement.getStream() != streamId || endIndex > nextIndex || endIndex <= getAcknowledgedCount()) {
            return false;
        }
        progressMillis = clock.getNowMillis();
        while (getAcknowledgedCount() < endIndex) {
            boolean isInFlight = !sentEntries.isEmpty();
            Entry<M> entry = (isInFlight ? sentEntries : unsentEntries).remove();
            retainedBytes -= entry.chargedBytes;
            sentBytes -= isInFlight ? entry.chargedBytes : 0;
            // The acknowledgement of a repeated chunk can answer any of its copies, so it has no latency.
            if (isInFlight && entry.sendCount == 1) {
                window.recordAcknowledgement(entry.chargedBytes, entry.sentMillis, progressMillis);
            }
        }
        timeoutCount = 0;
        replyTimer.start(progressMillis, ReplyTimer.computeRetryMillis(1));
        return true;
    }

    /**
     * Makes the oldest chunk due again if its acknowledgement is overdue. The owner polls it.
     *
     * @param backlogMillis see {@link ReplyTimer#isExpired}
     */
    public void checkTimeout(long backlogMillis) {
        if (sentEntries.isEmpty()) {
            return;
        }
        long nowMillis = clock.getNowMillis();
        // Once each region has had the chunk, the transit of a repeat is no progress.
        if (timeoutCount < Topology.REGION_COUNT && replyTimer.isSuspended(nowMillis, backlogMillis)) {
            progressMillis = nowMillis;
        }
        if (replyTimer.isExpired(nowMillis, backlogMillis)) {
            timeoutCount++;
            window.recordTimeout();
            while (!sentEntries.isEmpty()) {
                unsentEntries.addFirst(sentEntries.removeLast());
            }
            sentBytes = 0;
        }
    }

    public boolean hasDueChunk() {
        return !unsentEntries.isEmpty()
                && (sentEntries.isEmpty() || (timeoutCount == 0 && sentBytes < window.getLimitBytes()));
    }

    /**
     * Passes the next chunk, if one is due, to {@code link}, with the number of timeouts since the last acknowledgement.
     *
     * @return whether it repeated a chunk
     */
    public boolean sendDueChunk(ObjIntConsumer<M> link) {
        if (!hasDueChunk()) {
            return false;
        }
        Entry<M> entry = unsentEntries.remove();
        entry.sentMillis = clock.getNowMillis();
        if (sentEntries.isEmpty()) {
            replyTimer.start(entry.sentMillis, ReplyTimer.computeRetryMillis(timeoutCount + 1));
        }
        sentEntries.add(entry);
        sentBytes += entry.chargedBytes;
        link.accept(entry.message, timeoutCount);
        return entry.sendCount++ > 0;
    }
}
