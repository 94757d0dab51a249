package io.domicile.storage.segment.memtable;

import static java.util.Objects.requireNonNull;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.format.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoded mutations of a shard's recent changes, in the order of their arrival. An append touches only the end of the
 * ring, so it has no cache miss. Each node links to the previous one of its customer. A position counts bytes from the
 * start of the process, and is never reused.
 *
 * <p>A released node stays readable, so that an erasure finds it, until its slab is zeroed for reuse or dropped. Only the
 * shard's thread changes the ring. Another thread may read the nodes that it was handed, until they are released.
 */
public final class ChangeRing {
    public static final long NO_POSITION = -1;

    /** The position of the previous node (8 bytes), and the size of the mutations (4). */
    public static final int NODE_HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private final int slabShift;

    /** Slab number {@code n} has index {@code n} modulo the length, which is a power of two. */
    private volatile byte[] @Nullable [] slabs = new byte[1][];

    private long firstSlabNumber;
    private long endSlabNumber;
    private long releasedPosition;
    private long endPosition;

    /** Creates a ring of slabs that have {@code minSlabBytes}, rounded up to a power of two. */
    public ChangeRing(int minSlabBytes) {
        slabShift = Integer.SIZE - Integer.numberOfLeadingZeros(minSlabBytes - 1);
    }

    public long getEndPosition() {
        return endPosition;
    }

    public long getUnreleasedBytes() {
        return endPosition - releasedPosition;
    }

    /** Adds a node that fits into a slab, and returns its position. */
    public long appendNode(long previousPosition, Slice mutations) {
        int nodeBytes = NODE_HEADER_BYTES + mutations.getLength();
        if (endPosition + nodeBytes > endSlabNumber << slabShift) {
            addSlab();
        }
        long position = endPosition;
        byte[] slab = getSlab(position);
        int offset = getOffset(position);
        Bytes.putLong(slab, offset, previousPosition);
        Bytes.putInt(slab, offset + Long.BYTES, mutations.getLength());
        mutations.copyTo(slab, offset + NODE_HEADER_BYTES);
        endPosition += nodeBytes;
        return position;
    }

    /**
     * Zeroes the nodes of a list from its last one backward, until they add up to {@code maxBytes} or leave the ring.
     * Returns the position of the remaining list.
     */
    public long eraseNodes(long lastPosition, long maxBytes) {
        long position = lastPosition;
        for (long erasedBytes = 0; erasedBytes < maxBytes && position >= firstSlabNumber << slabShift; ) {
            byte[] slab = getSlab(position);
            int offset = getOffset(position);
            int nodeBytes = getNodeBytes(position);
            position = getPreviousPosition(position);
            Arrays.fill(slab, offset, offset + nodeBytes, (byte) 0);
            erasedBytes += nodeBytes;
        }
        return position;
    }

    /** Allows the reuse of the nodes before {@code position}. Slabs that stayed unused since the last call are dropped. */
    public void releaseNodes(long position) {
        while (isFirstSlabReleased()) {
            removeFirstSlab();
        }
        releasedPosition = Math.max(releasedPosition, position);
    }

    long getPreviousPosition(long position) {
        return Bytes.getLong(getSlab(position), getOffset(position));
    }

    int getNodeBytes(long position) {
        return NODE_HEADER_BYTES + Bytes.getInt(getSlab(position), getOffset(position) + Long.BYTES);
    }

    Slice readMutations(long position, Slice target) {
        return target.wrap(
                getSlab(position), getOffset(position) + NODE_HEADER_BYTES, getNodeBytes(position) - NODE_HEADER_BYTES);
    }

    private byte[] getSlab(long position) {
        byte[] @Nullable [] table = slabs;
        return requireNonNull(table[(int) (position >>> slabShift) & (table.length - 1)]);
    }

    private int getOffset(long position) {
        return (int) position & ((1 << slabShift) - 1);
    }

    private boolean isFirstSlabReleased() {
        return firstSlabNumber < releasedPosition >>> slabShift;
    }

    private byte[] removeFirstSlab() {
        byte[] slab = getSlab(firstSlabNumber << slabShift);
        slabs[(int) firstSlabNumber++ & (slabs.length - 1)] = null;
        return slab;
    }

    private void addSlab() {
        byte[] slab;
        if (isFirstSlabReleased()) {
            slab = removeFirstSlab();
            Arrays.fill(slab, (byte) 0);
        } else {
            slab = new byte[1 << slabShift];
        }
        if (endSlabNumber - firstSlabNumber == slabs.length) {
            byte[] @Nullable [] table = new byte[2 * slabs.length][];
            for (long number = firstSlabNumber; number < endSlabNumber; number++) {
                table[(int) number & (table.length - 1)] = getSlab(number << slabShift);
            }
            slabs = table;
        }
        endPosition = endSlabNumber << slabShift;
        slabs[(int) endSlabNumber++ & (slabs.length - 1)] = slab;
    }
}
