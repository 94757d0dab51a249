package io.domicile.storage.segment.table;

import java.util.Arrays;

/**
 * Maps the high half of a digest to a bucket, by extendible hashing. A <em>node</em> has the buckets of all digests that share
 * a prefix, whose length is its <em>depth</em>. The following bits select the bucket, so the buckets are in digest order. A
 * prefix without entries has no node. Each method selects its prefix by any {@code digestHigh} that has it.
 *
 * <p>A node has its least {@code digestHigh} (8 bytes), and the first entry of each bucket (4).
 */
final class Directory {
    static final long NO_ADDRESS = -1;

    private static final int BUCKETS_OFFSET = 8;
    private static final int PAGE_BYTES_PER_BUCKET = 64;

    /** By default this gives a jurisdiction 2^30 buckets. */
    private static final int MAX_DEPTH = 20;

    /** Bounds the slots if digests are not uniform, as while the first partition arrives in digest order. */
    private static final int MIN_ENTRIES_PER_SLOT = 2;

    private static final int DEPTH_SHIFT = Integer.SIZE;
    private static final long REMOVED = Long.MIN_VALUE;

    private final PageMemory memory;
    private final BlockPool pool;
    private final int bucketBits;

    /** By the leading {@link #slotBits} of a digest: {@link #REMOVED}, the depth, and the node's reference or 0. */
    private long[] slots = {0};

    /** By the first slot of each prefix. In the nodes, they would cost each addition another cache miss. */
    private int[] entryCounts = {0};

    private int[] visibleCounts = {0};
    private int slotBits;
    private int nodeCount;
    private long nodeDepthSum;

    Directory(PageMemory memory) {
        this.memory = memory;
        bucketBits = Integer.numberOfTrailingZeros(Math.ceilDiv(memory.getUsablePageBytes(), PAGE_BYTES_PER_BUCKET));
        pool = new BlockPool(
                memory,
                BUCKETS_OFFSET + Integer.BYTES * getBucketCount(),
                (_, node) -> setNode(memory.getLong(memory.getAddress(node)), node));
    }

    /** Returns the number of buckets per node. */
    int getBucketCount() {
        return 1 << bucketBits;
    }

    int getNodeCount() {
        return nodeCount;
    }

    int getMeanDepth() {
        return nodeCount == 0 ? 0 : (int) ((nodeDepthSum + nodeCount / 2) / nodeCount);
    }

    /** Precedes the first node. */
    void setInitialDepth(int depth) {
        while (slotBits < Math.min(depth, MAX_DEPTH)) {
            doubleSlots();
        }
        Arrays.fill(slots, (long) slotBits << DEPTH_SHIFT);
    }

    long getFirstHigh(long digestHigh) {
        return digestHigh & ~(-1L >>> getDepth(getSlot(digestHigh)));
    }

    long getLastHigh(long digestHigh) {
        return digestHigh | (-1L >>> getDepth(getSlot(digestHigh)));
    }

    /** Returns the address of the reference to the bucket's first entry, or {@link #NO_ADDRESS} if there is no node. */
    long findBucket(long digestHigh) {
        long slot = getSlot(digestHigh);
        long bucketIndex = (digestHigh << getDepth(slot)) >>> (Long.SIZE - bucketBits);
        return (int) slot == 0
                ? NO_ADDRESS
                : memory.getAddress((int) slot) + BUCKETS_OFFSET + Integer.BYTES * bucketIndex;
    }

    long findOrAddBucket(long digestHigh) {
        if (!hasNode(digestHigh)) {
            int node = pool.allocateBlock();
            long address = memory.getAddress(node);
            for (int offset = 0; offset < pool.getBlockBytes(); offset += Long.BYTES) {
                memory.putLong(address + offset, 0);
            }
            memory.putLong(address, getFirstHigh(digestHigh));
            setNode(digestHigh, node);
            nodeCount++;
            nodeDepthSum += getDepth(getSlot(digestHigh));
        }
        return findBucket(digestHigh);
    }

    /** Returns whether all entries of the node count as removed, whatever their flags are. */
    boolean isRemoved(long digestHigh) {
        return (getSlot(digestHigh) & REMOVED) != 0;
    }

    void setRemoved(long digestHigh, boolean value) {
        setSlots(digestHigh, (getSlot(digestHigh) & ~REMOVED) | (value ? REMOVED : 0));
    }

    int getEntryCount(long digestHigh) {
        return entryCounts[getSlotIndex(getFirstHigh(digestHigh))];
    }

    int getVisibleCount(long digestHigh) {
        return visibleCounts[getSlotIndex(getFirstHigh(digestHigh))];
    }

    /** Returns the new number of entries. */
    int addToCounts(long digestHigh, int entryDelta, int visibleDelta) {
        int slotIndex = getSlotIndex(getFirstHigh(digestHigh));
        entryCounts[slotIndex] += entryDelta;
        visibleCounts[slotIndex] += visibleDelta;
        return entryCounts[slotIndex];
    }

    /** Frees an existing node. Every address may change. */
    void removeNode(long digestHigh) {
        long slot = getSlot(digestHigh);
        setSlots(digestHigh, (long) getDepth(slot) << DEPTH_SHIFT);
        addToCounts(digestHigh, -getEntryCount(digestHigh), -getVisibleCount(digestHigh));
        nodeCount--;
        nodeDepthSum -= getDepth(slot);
        pool.freeBlock((int) slot);
    }

    boolean canSplitPrefix(long digestHigh, int totalEntryCount) {
        return getDepth(getSlot(digestHigh)) < slotBits
                || (slotBits < MAX_DEPTH && 2 * slots.length * MIN_ENTRIES_PER_SLOT <= totalEntryCount);
    }

    /** Frees an existing node, and replaces its prefix with the two longer ones. */
    void splitPrefix(long digestHigh) {
        removeNode(digestHigh);
        int depth = getDepth(getSlot(digestHigh));
        if (depth == slotBits) {
            doubleSlots();
        }
        setSlots(digestHigh, (depth + 1L) << DEPTH_SHIFT);
    }

    /** Replaces a prefix without a node with all longer ones of {@code depth}, unless it has at least that length. */
    void splitEmptyPrefix(long digestHigh, int depth) {
        if (getDepth(getSlot(digestHigh)) < depth) {
            setSlots(digestHigh, (long) depth << DEPTH_SHIFT);
        }
    }

    private boolean hasNode(long digestHigh) {
        return (int) getSlot(digestHigh) != 0;
    }

    private void doubleSlots() {
        long[] newSlots = new long[2 * slots.length];
        int[] newEntryCounts = new int[newSlots.length];
        int[] newVisibleCounts = new int[newSlots.length];
        for (int index = 0; index < slots.length; index++) {
            newSlots[2 * index] = slots[index];
            newSlots[2 * index + 1] = slots[index];
            newEntryCounts[2 * index] = entryCounts[index];
            newVisibleCounts[2 * index] = visibleCounts[index];
        }
        slots = newSlots;
        entryCounts = newEntryCounts;
        visibleCounts = newVisibleCounts;
        slotBits++;
    }

    private void setNode(long digestHigh, int node) {
        setSlots(digestHigh, (getSlot(digestHigh) & (-1L << DEPTH_SHIFT)) | Integer.toUnsignedLong(node));
    }

    private long getSlot(long digestHigh) {
        return slots[getSlotIndex(digestHigh)];
    }

    private void setSlots(long digestHigh, long slot) {
        Arrays.fill(slots, getSlotIndex(getFirstHigh(digestHigh)), getSlotIndex(getLastHigh(digestHigh)) + 1, slot);
    }

    /** It shifts twice, because a shift by 64 bits has no effect. */
    private int getSlotIndex(long digestHigh) {
        return (int) (digestHigh >>> 1 >>> (Long.SIZE - 1 - slotBits));
    }

    private static int getDepth(long slot) {
        return (byte) (slot >>> DEPTH_SHIFT);
    }
}
