package io.domicile.core.state;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The digests and times of the changes that a partition's logs have recently committed, so that a feed finds the changed
 * customers without a search of all. It holds no contents, and records nothing unless a tick has recently shown a reader.
 */
public final class RecentChanges {
    private static final long MAX_AGE_MICROS = TimeUnit.SECONDS.toMicros(30);
    private static final int CHUNK_ROW_COUNT = 128;

    /** Per group. It bounds the memory to 400 KB, and a search to about 100 microseconds. */
    private static final int MAX_CHUNK_COUNT = 128;

    // The offsets of the fields in a row.
    private static final int TIME = 0;
    private static final int DIGEST_HIGH = 1;
    private static final int DIGEST_LOW = 2;
    private static final int ROW_LENGTH = 3;

    private static final class Chunk {
        final long[] rows = new long[CHUNK_ROW_COUNT * ROW_LENGTH];
        int length;
        long lastTime;
    }

    /** The changes of one log, whose times increase. */
    private static final class GroupChanges {
        final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
        long lastIndex;
        long lastTime;
        long recordingEndTime;

        /** The chunks have every change above this time. The maximum stands for the time of the next entry. */
        long coveredTime = Long.MAX_VALUE;

        void addRow(long time, ChangeView change) {
            if (chunks.isEmpty() || chunks.getLast().length == CHUNK_ROW_COUNT * ROW_LENGTH) {
                chunks.add(new Chunk());
            }
            Chunk chunk = chunks.getLast();
            chunk.rows[chunk.length + TIME] = time;
            chunk.rows[chunk.length + DIGEST_HIGH] = change.getDigestHigh();
            chunk.rows[chunk.length + DIGEST_LOW] = change.getDigestLow();
            chunk.length += ROW_LENGTH;
            chunk.lastTime = time;
            while (chunk.length == ROW_LENGTH
                    && (chunks.size() > MAX_CHUNK_COUNT || chunks.getFirst().lastTime < time - MAX_AGE_MICROS)) {
                coveredTime = Math.max(coveredTime, chunks.removeFirst().lastTime);
            }
        }
    }

    private final GroupChanges[] changesByHome = {new GroupChanges(), new GroupChanges(), new GroupChanges()};

    /** Returns the highest time of a committed entry that this replica has processed, or 0. */
    public long getHighestTime() {
        return Stream.of(changesByHome).mapToLong(group -> group.lastTime).max().orElseThrow();
    }

    /**
     * Lists, in order, the first {@code limit} digests from {@code first} on that have a change in ({@code fromTime}, {@code
     * endTime}]. Returns null if some of those changes are not known. {@code endTime} is at most the closed time.
     */
    public @Nullable List<Digest> findDigests(long fromTime, long endTime, Digest first, int limit) {
        if (Stream.of(changesByHome).anyMatch(group -> group.coveredTime > fromTime)) {
            return null;
        }
        TreeSet<Digest> digests = new TreeSet<>();
        long maxHigh = -1;
        for (GroupChanges group : changesByHome) {
            for (Chunk chunk : group.chunks.reversed()) {
                if (chunk.lastTime <= fromTime) {
                    break;
                }
                long[] rows = chunk.rows;
                for (int row = 0; row < chunk.length && rows[row + TIME] <= endTime; row += ROW_LENGTH) {
                    Digest digest = new Digest(rows[row + DIGEST_HIGH], rows[row + DIGEST_LOW]);
                    if (Long.compareUnsigned(digest.high(), maxHigh) <= 0
                            && rows[row + TIME] > fromTime
                            && digest.compareTo(first) >= 0
                            && digests.add(digest)
                            && digests.size() > limit) {
                        maxHigh = digests.removeLast().high();
                    }
                }
            }
        }
        return List.copyOf(digests);
    }

    /** Notes the committed entry at {@code index} in the log of {@code home}, whether it is applied, skipped or held. */
    public void addEntry(int home, long index, PartitionEntry entry) {
        GroupChanges group = changesByHome[home];
        long time = entry.getCommitTime();
        // A restart and a merge skip entries.
        if (index != group.lastIndex + 1 || time > group.recordingEndTime) {
            group.coveredTime = Long.MAX_VALUE;
            if (!group.chunks.isEmpty()) {
                group.chunks.clear();
            }
        }
        group.lastIndex = index;
        if (time == 0) {
            return;
        }
        group.lastTime = time;
        group.coveredTime = Math.min(group.coveredTime, time);
        if (!entry.hasChange()) {
            group.recordingEndTime = time + MAX_AGE_MICROS;
        } else if (time <= group.recordingEndTime) {
            group.addRow(time, entry.getChange());
        }
    }
}
