package io.domicile.storage.wal;

import io.domicile.storage.LogCursor;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/** Keeps the segments from reuse that one stream's cursors may read, although the stream is truncated. It is not durable. */
final class StreamRetention {
    private final SharedLog log;
    private final LogStream stream;
    private final Executor shardExecutor;
    private final Runnable onSpaceReleased;

    /** The start offsets of the reads in progress, oldest first. */
    private final Queue<Long> readOffsets = new ArrayDeque<>();

    private long retainedPosition = Long.MAX_VALUE;

    /** No further read starts before this offset. */
    private long readableOffset = Long.MAX_VALUE;

    StreamRetention(SharedLog log, LogStream stream, Executor shardExecutor, Runnable onSpaceReleased) {
        this.log = log;
        this.stream = stream;
        this.shardExecutor = shardExecutor;
        this.onSpaceReleased = onSpaceReleased;
        stream.rollsByPosition.put(
                getStart().position(), new LogStream.Roll(getStart().offset(), 0));
    }

    /** The first call precedes all truncations. Later ones can only raise the position. */
    void retainFrom(long position) {
        retainedPosition = Math.max(
                position, retainedPosition == Long.MAX_VALUE ? getStart().position() : retainedPosition);
        publishOffset();
    }

    void releaseBefore(long position) {
        retainedPosition = Math.max(retainedPosition, position);
        publishOffset();
    }

    long getRetainedPosition() {
        return retainedPosition;
    }

    long getRetainedBytes() {
        return Math.max(0, getStart().offset() - readableOffset);
    }

    /** Also precedes each step of a truncation, because a roll has an offset only once it is durable. */
    void publishOffset() {
        Map.Entry<Long, LogStream.Roll> roll = stream.rollsByPosition.floorEntry(retainedPosition);
        if (roll == null || retainedPosition == Long.MAX_VALUE) {
            return;
        }
        readableOffset = roll.getValue().offset();
        long previousOffset = stream.retainedOffset;
        stream.retainedOffset = readOffsets.stream().reduce(readableOffset, Math::min);
        if (previousOffset < Math.min(stream.retainedOffset, getStart().offset())) {
            onSpaceReleased.run();
        }
    }

    LogCursor openCursor(long position) {
        Map.Entry<Long, LogStream.Roll> roll = stream.rollsByPosition.floorEntry(position);
        if (roll == null || position < retainedPosition) {
            throw new IllegalArgumentException(
                    "Position " + position + " precedes the first retained position " + retainedPosition);
        }
        return new StreamCursor(
                log.getSettings(),
                log.getFiles(),
                this,
                stream.index,
                roll.getValue().offset(),
                roll.getKey());
    }

    /**
     * Passes the end of the durable blocks to {@code reader} on the stream's read queue, and keeps the segments from {@code
     * offset} on meanwhile. If they are released or have an older format, it runs {@code onUnreadable} there instead.
     */
    void submitRead(long offset, LongConsumer reader, Runnable onUnreadable, Runnable onCompleted) {
        boolean isReadable =
                offset >= Math.max(readableOffset, log.getManifest().legacyEndOffset());
        readOffsets.add(isReadable ? offset : Long.MAX_VALUE);
        log.getReadQueue(stream.index)
                .execute(
                        isReadable ? () -> reader.accept(log.getDurableOffset()) : onUnreadable,
                        () -> shardExecutor.execute(() -> {
                            readOffsets.remove();
                            publishOffset();
                            onCompleted.run();
                        }));
    }

    private Manifest.StreamStart getStart() {
        return log.getManifest().starts().get(stream.index);
    }
}
