package io.domicile.storage.segment.memtable;

import io.domicile.protocol.codec.MutationCursor;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Searches encoded mutations, and inserts them into memtables. Each thread has its own instance. */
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
                    sum += prefetchMutations(lastPositions[index]);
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
        pushPositions(lastPosition, byteCount);
        while (!positions.isEmpty()) {
            insertMutations(ring.readMutations(positions.popLong(), nodeMutations), target);
        }
        nodeMutations.clear();
    }

    /** Loads the rest of a node while the processor waits for the next link. Returns a value that depends on the loads. */
    private long prefetchMutations(long position) {
        long sum = 0;
        ring.readMutations(position, nodeMutations);
        for (int offset = nodeMutations.getLength() - 1; offset > 0; offset -= CACHE_LINE_BYTES) {
            sum += nodeMutations.getByte(offset);
        }
        nodeMutations.clear();
        return sum;
    }

    private void pushPositions(long lastPosition, int byteCount) {
        long position = lastPosition;
        for (int remainingBytes = byteCount; remainingBytes > 0; position = ring.getPreviousPosition(position)) {
            positions.add(position);
            prefetchSink += prefetchMutations(position);
            remainingBytes -= ring.getNodeBytes(position);
        }
    }

    /** Points {@code target} at the newest mutation of {@code key} in the nodes of {@link #insertNodes}, or returns false. */
    public boolean findMutation(long lastPosition, int byteCount, Slice key, RecordView target) {
        boolean found = false;
        long position = lastPosition;
        for (int remainingBytes = byteCount;
                remainingBytes > 0 && !found;
                position = ring.getPreviousPosition(position)) {
            remainingBytes -= ring.getNodeBytes(position);
            for (RecordView each = readFirstMutation(position); each != null; each = cursor.readNextMutation()) {
                if (each.getKey().hasSameBytes(key)) {
                    found = true;
                    target.getKey().wrap(key);
                    target.getValue().wrap(each.getValue());
                    target.setMetadata(each.getVersion(), each.isDeleted(), each.getExpiresAtMillis());
                }
            }
        }
        cursor.clear();
        return found;
    }

    /** Visits each mutation in the nodes of {@link #insertNodes}, from the oldest on. */
    public void visitMutations(long lastPosition, int byteCount, Consumer<RecordView> visitor) {
        pushPositions(lastPosition, byteCount);
        while (!positions.isEmpty()) {
            for (RecordView each = readFirstMutation(positions.popLong());
                    each != null;
                    each = cursor.readNextMutation()) {
                visitor.accept(each);
            }
        }
        cursor.clear();
    }

    public void insertMutations(Slice mutations, Memtable target) {
        for (RecordView each = cursor.readFirstMutation(mutations); each != null; each = cursor.readNextMutation()) {
            target.putRecord(each);
        }
        cursor.clear();
    }

    private @Nullable RecordView readFirstMutation(long position) {
        RecordView mutation = cursor.readFirstMutation(ring.readMutations(position, nodeMutations));
        nodeMutations.clear();
        return mutation;
    }
}
