package io.domicile.storage.segment.memtable;

import io.domicile.protocol.codec.MutationCursor;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Inserts encoded mutations into memtables. Each thread has its own instance. */
public final class ChangeSorter {
    private final ChangeRing ring;
    private final LongArrayList positions = new LongArrayList();
    private final MutationCursor cursor = new MutationCursor();
    private final Slice nodeMutations = new Slice();

    public ChangeSorter(ChangeRing ring) {
        this.ring = ring;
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
