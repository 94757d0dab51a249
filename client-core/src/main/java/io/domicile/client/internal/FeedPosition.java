package io.domicile.client.internal;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.FeedCursor;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.protocol.wire.ReadChanges;
import io.domicile.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A mutable {@link FeedCursor}. A reader visits the partitions of its range in rounds, and reads one window of each. Every partition
 * has its own time, so a shard whose clock is ahead or behind delays no other's events.
 */
public final class FeedPosition {
    private final FeedCursor.Builder cursor;
    private final boolean acceptsGaps;
    private final long[] fromTimes;
    private final long[] minEndTimes;

    /** {@code start} is a cursor that {@link #isValid}. */
    FeedPosition(FeedCursor start, boolean acceptsGaps) {
        this.acceptsGaps = acceptsGaps || start.getAcceptsGaps();
        cursor = start.toBuilder();
        fromTimes = new long[start.getFromTimeDeltasCount()];
        minEndTimes = new long[fromTimes.length];
        for (int offset = 0; offset < fromTimes.length; offset++) {
            fromTimes[offset] = (offset == 0 ? 0 : fromTimes[offset - 1]) + start.getFromTimeDeltas(offset);
            minEndTimes[offset] = fromTimes[offset] + start.getMinEndOffsets(offset);
        }
    }

    public static boolean isValid(FeedCursor cursor, Topology topology) {
        int count = cursor.getFromTimeDeltasCount();
        return cursor.getPartitionCount() == topology.partitionCount()
                && cursor.getMinEndOffsetsCount() == count
                && cursor.getFirstPartition() >= 0
                && cursor.getFirstPartition() <= topology.partitionCount() - count
                && cursor.getNextOffset() >= 0
                && cursor.getNextOffset() < count
                && (!cursor.hasWindow()
                        || topology.getPartition(getDigest(cursor.getWindow()))
                                == cursor.getFirstPartition() + cursor.getNextOffset());
    }

    /** Returns the start of the range from {@code firstPartition} on, which has one element of {@code openingTimes} per partition. */
    static FeedCursor createCursor(
            Topology topology, int incarnation, int firstPartition, long[] openingTimes, boolean startsWithSnapshot) {
        long[] fromTimes = startsWithSnapshot ? new long[openingTimes.length] : openingTimes;
        FeedCursor.Builder cursor = FeedCursor.newBuilder()
                .setIncarnation(incarnation)
                .setPartitionCount(topology.partitionCount())
                .setFirstPartition(firstPartition)
                .setStartTime(LongStream.of(fromTimes).max().orElseThrow());
        return encodeTimes(cursor, fromTimes, openingTimes);
    }

    /** Returns the earliest cut of the events before {@code cursor}. It can exceed the resolved time. */
    public static long getEarliestCutTime(FeedCursor cursor) {
        return Math.max(cursor.getStartTime(), cursor.getReplacedTime());
    }

    FeedCursor toCursor() {
        return encodeTimes(cursor, fromTimes, minEndTimes);
    }

    /** Returns the number of partitions that remain in this round, the current one included. */
    int countRemainingPartitions() {
        return fromTimes.length - cursor.getNextOffset();
    }

    boolean isAtRoundStart() {
        return cursor.getNextOffset() == 0 && !cursor.hasWindow();
    }

    /** Returns the next request of the partition that is {@code distance} after the current one. It has no issuer. */
    Request.Builder createRequest(Topology topology, int distance) {
        int offset = cursor.getNextOffset() + distance;
        ReadChanges.Builder command = ReadChanges.newBuilder()
                .setIncarnation(cursor.getIncarnation())
                .setAcceptsGaps(acceptsGaps)
                .setFromTime(fromTimes[offset])
                .setMinEndTime(minEndTimes[offset]);
        Digest first = topology.getFirstDigest(cursor.getFirstPartition() + offset);
        if (distance == 0 && cursor.hasWindow()) {
            command.setWindow(cursor.getWindow());
            first = getDigest(cursor.getWindow());
        } else {
            command.addAllPostponedDigests(
                    Digest.splitHalves(Digest.joinHalves(cursor.getPostponedDigestsList()).stream()
                            .filter(digest -> topology.getPartition(digest) == cursor.getFirstPartition() + offset)
                            .toList()));
        }
        return Request.newBuilder()
                .setDigestHigh(first.high())
                .setDigestLow(first.low())
                .setReadChanges(command);
    }

    /** Advances past {@code page}, which answers the request of the current partition. */
    void passPage(Topology topology, ChangePage page) {
        FeedWindow window = page.getWindow();
        cursor.setReplacedTime(Math.max(cursor.getReplacedTime(), computeReplacedTime(page)));
        if (cursor.getResolvedTime() == 0 && fromTimes[cursor.getNextOffset()] == 0) {
            // The first snapshots lack records until then.
            page.getEventsList()
                    .forEach(event -> cursor.setStartTime(Math.max(cursor.getStartTime(), event.getCompleteTime())));
        }
        if (!page.getEndsWindow()) {
            cursor.setWindow(window);
            return;
        }
        int offset = cursor.getNextOffset();
        if (fromTimes[offset] == 0) {
            cursor.setStartTime(Math.max(cursor.getStartTime(), window.getEndTime()));
        }
        fromTimes[offset] = window.getEndTime();
        minEndTimes[offset] = Math.max(window.getEndTime(), window.getNextMinEndTime());
        int partition = cursor.getFirstPartition() + offset;
        if (replacePostponedDigests(topology, partition, window)) {
            // Snapshots as of the same time supply the omitted customers, and skip no change.
            Digest first = topology.getFirstDigest(partition);
            fromTimes[offset] = 0;
            cursor.setWindow(FeedWindow.newBuilder()
                    .setEndTime(window.getEndTime())
                    .setResolvedTime(window.getResolvedTime())
                    .setNextMinEndTime(window.getNextMinEndTime())
                    .setDigestHigh(first.high())
                    .setDigestLow(first.low()));
            return;
        }
        long resolvedTime =
                Math.min(window.getResolvedTime(), offset == 0 ? Long.MAX_VALUE : cursor.getRoundResolvedTime());
        boolean wasLongSearch = cursor.hasWindow() && window.getScansIndex();
        cursor.clearWindow().clearNextOffset().clearRoundResolvedTime();
        if (offset == fromTimes.length - 1) {
            cursor.clearRestartOffset();
            if (resolvedTime >= Math.max(cursor.getStartTime(), cursor.getResolvedTime())) {
                cursor.setResolvedTime(resolvedTime);
            }
        } else if (wasLongSearch && offset >= cursor.getRestartOffset()) {
            // A round of such searches can take so long that the first partitions would need one again, for ever.
            cursor.setRestartOffset(offset + 1);
        } else {
            cursor.setNextOffset(offset + 1).setRoundResolvedTime(resolvedTime);
        }
    }

    /** Returns the time up to which the events of {@code page} may have replaced changes, or 0. */
    private static long computeReplacedTime(ChangePage page) {
        FeedWindow window = page.getWindow();
        // It covers the departures and the postponed snapshots, whose times can exceed the window's end_time.
        long replacedTime = window.getNextMinEndTime();
        for (ChangeEvent event : page.getEventsList()) {
            if (event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT && !event.getIsCreation()) {
                replacedTime = Math.max(replacedTime, event.getLast() ? event.getCompleteTime() : window.getEndTime());
            }
        }
        return replacedTime;
    }

    /** Returns whether the list has omitted customers of {@code partition} earlier, and now has room for all that are damaged. */
    private boolean replacePostponedDigests(Topology topology, int partition, FeedWindow window) {
        List<Digest> digests = Digest.joinHalves(cursor.getPostponedDigestsList()).stream()
                .filter(digest -> topology.getPartition(digest) != partition)
                .collect(Collectors.toCollection(ArrayList::new));
        int freeCount = Math.max(0, Limits.MAX_POSTPONED_SNAPSHOTS - digests.size());
        List<Digest> ownDigests = Digest.joinHalves(window.getPostponedDigestsList());
        ownDigests.stream().limit(freeCount).forEach(digests::add);
        Set<Integer> overflowedPartitions = new TreeSet<>(cursor.getOverflowedPartitionsList());
        boolean hasRoom = false;
        if (window.getOmitsPostponedDigests() || ownDigests.size() > freeCount) {
            overflowedPartitions.add(partition);
        } else if (window.hasDamagedCustomerCount() && window.getDamagedCustomerCount() <= freeCount) {
            hasRoom = overflowedPartitions.remove(partition);
        }
        cursor.clearPostponedDigests()
                .addAllPostponedDigests(Digest.splitHalves(digests))
                .clearOverflowedPartitions()
                .addAllOverflowedPartitions(overflowedPartitions);
        return hasRoom;
    }

    /** Makes an unfinished snapshot start again, which needs no key. Returns false if the position has no key. */
    boolean tryRemoveKey() {
        if (cursor.getWindow().getSnapshot().getNextKey().isEmpty()) {
            return false;
        }
        cursor.getWindowBuilder().getSnapshotBuilder().clearNextKey();
        return true;
    }

    private static FeedCursor encodeTimes(FeedCursor.Builder cursor, long[] fromTimes, long[] minEndTimes) {
        cursor.clearFromTimeDeltas().clearMinEndOffsets();
        for (int offset = 0; offset < fromTimes.length; offset++) {
            cursor.addFromTimeDeltas(fromTimes[offset] - (offset == 0 ? 0 : fromTimes[offset - 1]))
                    .addMinEndOffsets(minEndTimes[offset] - fromTimes[offset]);
        }
        return cursor.build();
    }

    private static Digest getDigest(FeedWindow window) {
        return new Digest(window.getDigestHigh(), window.getDigestLow());
    }
}
