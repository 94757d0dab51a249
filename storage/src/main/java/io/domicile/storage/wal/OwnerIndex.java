package io.domicile.storage.wal;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/** Finds the blocks of one segment that may hold a customer's contents. Any thread may call it. */
final class OwnerIndex {
    /** A row is a hash of the owner's digest, followed by this many bits of block index. */
    static final int BLOCK_INDEX_BITS = 20;

    static final int BLOCK_INDEX_MASK = (1 << BLOCK_INDEX_BITS) - 1;

    private final LongArrayList rows = new LongArrayList();

    /** The owners in this many blocks are unknown. */
    private final int unknownBlockCount;

    OwnerIndex() {
        this(0);
    }

    private OwnerIndex(int unknownBlockCount) {
        this.unknownBlockCount = unknownBlockCount;
    }

    /** Returns an index that finds all {@code blockCount} blocks for every owner. */
    static OwnerIndex createUnknown(int blockCount) {
        return new OwnerIndex(blockCount);
    }

    static int getBlockIndex(long row) {
        return (int) row & BLOCK_INDEX_MASK;
    }

    synchronized void addRow(long row) {
        rows.add(row);
    }

    synchronized void visitRows(LongConsumer visitor) {
        rows.forEach(visitor);
    }

    synchronized void addContents(long digestHigh, long digestLow, int blockIndex) {
        rows.add(hashOwner(digestHigh, digestLow) << BLOCK_INDEX_BITS | blockIndex);
    }

    synchronized BitSet findBlocks(LongPredicate selectsOwnerHash) {
        BitSet blockIndexes = new BitSet();
        blockIndexes.set(0, unknownBlockCount);
        for (int index = 0; index < rows.size(); index++) {
            long row = rows.getLong(index);
            if (selectsOwnerHash.test(row >>> BLOCK_INDEX_BITS)) {
                blockIndexes.set(getBlockIndex(row));
            }
        }
        return blockIndexes;
    }

    static long hashOwner(long digestHigh, long digestLow) {
        return HashCommon.murmurHash3(HashCommon.mix(digestHigh) + digestLow) >>> BLOCK_INDEX_BITS;
    }
}
