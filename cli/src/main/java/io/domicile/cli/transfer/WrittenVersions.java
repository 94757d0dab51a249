package io.domicile.cli.transfer;

import io.domicile.protocol.Digest;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The customer versions that one run of {@code import} has written, as 64-bit hashes. Beyond its memory limit it evicts the oldest
 * ones, which the run then treats like those of other writers. Thread-safe.
 */
final class WrittenVersions {
    /** Each of the two sets has a load factor of at least 3/8. */
    private static final int MAX_BYTES_PER_ENTRY = 2 * Long.BYTES * 8 / 3;

    private final long maxSetSize;
    private LongSet newerHashes = new LongOpenHashSet();
    private LongSet olderHashes = new LongOpenHashSet();

    WrittenVersions(long maxBytes) {
        maxSetSize = Math.min(maxBytes / MAX_BYTES_PER_ENTRY, 1 << 29);
    }

    synchronized void addVersion(Digest customer, long version) {
        if (newerHashes.size() >= maxSetSize) {
            olderHashes = newerHashes;
            newerHashes = new LongOpenHashSet();
        }
        newerHashes.add(computeHash(customer, version));
    }

    synchronized boolean containsVersion(Digest customer, long version) {
        long hash = computeHash(customer, version);
        return newerHashes.contains(hash) || olderHashes.contains(hash);
    }

    private static long computeHash(Digest customer, long version) {
        return customer.low() ^ HashCommon.murmurHash3(version);
    }
}
