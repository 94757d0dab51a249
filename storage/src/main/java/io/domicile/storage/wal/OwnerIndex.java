package io.domicile.storage.wal;

import io.domicile.protocol.Digest;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Set;

/** Finds the blocks of one segment that may hold a customer's contents. Any thread may call it. */
final class OwnerIndex {
    /** A row is a hash of the owner's digest, followed by this many bits of block index. */
    static final int BLOCK_INDEX_BITS = 20;

    /** Nearly all lookups miss, and in a sparse table they end at the first slot, which the processor predicts. */
    private static final int MIN_HASH_SET_CAPACITY = 2048;

    private final LongArrayList rows = new LongArrayList();

    /** Returns the argument for {@link #findBlocks}. */
    static LongSet hashOwners(Set<Digest> owners) {
        LongSet hashes = new LongOpenHashSet(Math.max(MIN_HASH_SET_CAPACITY, owners.size()));
        owners.forEach(owner -> hashes.add(hashOwner(owner.high(), owner.low())));
        return hashes;
    }

    synchronized void addContents(long digestHigh, long digestLow, int blockIndex) {
        rows.add(hashOwner(digestHigh, digestLow) << BLOCK_INDEX_BITS | blockIndex);
    }

    synchronized BitSet findBlocks(LongSet ownerHashes) {
        BitSet blockIndexes = new BitSet();
        for (int index = 0; index < rows.size(); index++) {
            long row = rows.getLong(index);
            if (ownerHashes.contains(row >>> BLOCK_INDEX_BITS)) {
                blockIndexes.set((int) row & ((1 << BLOCK_INDEX_BITS) - 1));
            }
        }
        return blockIndexes;
    }

    private static long hashOwner(long digestHigh, long digestLow) {
        return HashCommon.murmurHash3(HashCommon.mix(digestHigh) + digestLow) >>> BLOCK_INDEX_BITS;
    }
}
