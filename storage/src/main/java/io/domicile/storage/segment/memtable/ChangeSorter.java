package io.domicile.storage.segment.memtable;

import io.domicile.protocol.codec.MutationCursor;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Inserts encoded mutations into memtables. Each thread has its own instance. */
public final class ChangeSorter {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_PREFETCHED_NODES = 32;

    private final ChangeRing ring;
    private final LongArrayList positions = new LongArrayList();
    private final MutationCursor cursor = new MutationCursor();
    private final Slice nodeMutations = new Slice();

    /** Keeps the compiler from removing the loads of {@link #prefetchLists}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public ChangeSorter(ChangeRing ring) {
        this.ring = ring;
    }

    /** Walks several lists side by side, which overlaps their cache misses. It changes both arrays. */
    public void prefetchLists(long[] lastPositions, int[] byteCounts) {
        long sum = 0;
        for (int round = 0; round < MAX_PREFETCHED_NODES; round++) {
            for (int index = 0; index < byteCounts.length; index++) {
                sum += byteCounts[index] > 0 ? ring.getNodeBytes(lastPositions[index]) : 0;
            }
            for (int index = 0; index < byteCounts.length; index++) {
                if (byteCounts[index] > 0) {
                    ring.readMutations(lastPositions[index], nodeMutations);
                    for (int offset = nodeMutations.getLength() - 1; offset > 0; offset -= CACHE_LINE_BYTES) {
                        sum += nodeMutations.getByte(offset);
                    }
                    byteCounts[index] -= ring.getNodeBytes(lastPositions[index]);
                    lastPositions[index] = ring.getPreviousPosition(lastPositions[index]);
                }
            }
        }
        nodeMutations.clear();
        prefetchSink = sum;
    }

    /** Inserts the newest nodes of a list, which add up to {@code byteCount}, from the oldest on. */
    public void insertNodes(long lastPosition, int byteCount, Memtable target) {
        long position = lastPosition;
        for (int remainingBytes = byteCount; remainingBytes > 0; position = ring.getPreviousPosition(position)) {
            positions.add(position);
            remainingBytes -= ring.getNodeBytes(position);
        }
        while (!positions.isEmpty()) {
            insertMutations(ring.readMutations(positions.popLong(), nodeMutations), target);
        }
        nodeMutations.clear();
    }

    public void insertMutations(Slice mutations, Memtable target) {
        for (RecordView each = cursor.readFirstMutation(mutations); each != null; each = cursor.readNextMutation()) {
            target.putRecord(each);
        }
        cursor.clear();
    }
}
