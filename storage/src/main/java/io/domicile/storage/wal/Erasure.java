package io.domicile.storage.wal;

import io.domicile.protocol.Digest;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The progress of one erasure of contents. A step of the maintenance queue, or else the shard's thread, owns it. */
final class Erasure {
    /** The value of {@link #nextOffset} once no segment remains. */
    static final long COMPLETE = Long.MAX_VALUE;

    /** Nearly all lookups miss, and in a sparse table they end at the first slot, which the processor predicts. */
    private static final int MIN_TABLE_CAPACITY = 2048;

    /** The segments before it are done. One that is recycled between two steps moves to a higher offset, so none is missed. */
    long nextOffset;

    /** Current blocks from this offset on keep their contents. */
    long endOffset = Long.MAX_VALUE;

    /** The last {@link IndexFile} that was searched, and the result. */
    long searchedFileOffset = -1;

    final BitSet searchedBlockIndexes = new BitSet();

    private final Map<Digest, Integer> generations;
    private final Map<Digest, Integer> deferredGenerations = new HashMap<>();
    private final int maxFragmentsPerOwner;

    /** Selects owners with all their generations, instead of {@link #generations}. */
    private final @Nullable Predicate<Digest> ownerFilter;

    private final Long2IntOpenHashMap fragmentCountsByOwnerHash = new Long2IntOpenHashMap(MIN_TABLE_CAPACITY);

    /** An owner of more than {@code maxFragmentsPerOwner} fragments is deferred: the erasure skips the rest of them. */
    Erasure(Map<Digest, Integer> generations, int maxFragmentsPerOwner) {
        this.generations = generations;
        this.maxFragmentsPerOwner = maxFragmentsPerOwner;
        ownerFilter = null;

        nextOffset = generations.isEmpty() ? COMPLETE : 0;
    }

    /** Selects the owners from {@code first} to {@code last} inclusive. The indexes have only hashes, so it reads every listed block. */
    Erasure(Digest first, Digest last) {
        generations = Map.of();
        maxFragmentsPerOwner = Integer.MAX_VALUE;
        ownerFilter = owner -> owner.compareTo(first) >= 0 && owner.compareTo(last) <= 0;
    }

    /** The first call visits every owner, so the shard's thread does not make it. */
    void beginStep() {
        if (fragmentCountsByOwnerHash.isEmpty()) {
            generations.keySet().forEach(owner -> fragmentCountsByOwnerHash.put(hashOwner(owner), 0));
        }
    }

    void endStep(long newNextOffset) {
        nextOffset = newNextOffset;
        if (isComplete()) {
            generations.forEach((owner, generation) -> {
                if (fragmentCountsByOwnerHash.get(hashOwner(owner)) > maxFragmentsPerOwner) {
                    deferredGenerations.put(owner, generation);
                }
            });
        }
    }

    int getOwnerCount() {
        return generations.size();
    }

    boolean selectsRange() {
        return ownerFilter != null;
    }

    long[] listOwnerHashes() {
        return fragmentCountsByOwnerHash.keySet().toLongArray();
    }

    boolean isComplete() {
        return nextOffset == COMPLETE;
    }

    /** Counts a fragment that an {@link OwnerIndex} lists, and returns whether to read its block. */
    boolean selectFragment(long ownerHash) {
        if (ownerFilter != null) {
            return true;
        }
        return fragmentCountsByOwnerHash.containsKey(ownerHash)
                && fragmentCountsByOwnerHash.addTo(ownerHash, 1) < maxFragmentsPerOwner;
    }

    boolean isSuperseded(Digest owner, int generation) {
        if (ownerFilter != null) {
            return ownerFilter.test(owner);
        }
        Integer newGeneration = generations.get(owner);
        return newGeneration != null && Integer.compareUnsigned(generation, newGeneration) < 0;
    }

    /** It is empty until the erasure is complete. */
    Map<Digest, Integer> getDeferredGenerations() {
        return deferredGenerations;
    }

    private static long hashOwner(Digest owner) {
        return OwnerIndex.hashOwner(owner.high(), owner.low());
    }
}
