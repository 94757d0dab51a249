package io.domicile.storage.segment.table;

/** Loads the chains of several buckets into the CPU cache. It takes each step for all of them, so their cache misses overlap. */
final class ChainPrefetcher {
    static final int BATCH_SIZE = 64;

    private static final int LINE_BYTES = 64;

    private final PageMemory memory;
    private final Directory directory;
    private final Entries entries;

    /** By chain: the address of the reference to its next entry. */
    private final long[] links = new long[BATCH_SIZE];

    /** By chain: the high half of the digest at which it ends. */
    private final long[] endHighs = new long[BATCH_SIZE];

    private final int[] currentEntries = new int[BATCH_SIZE];
    private final long[] lineAddresses = new long[2 * BATCH_SIZE];

    ChainPrefetcher(PageMemory memory, Directory directory, Entries entries) {
        this.memory = memory;
        this.directory = directory;
        this.entries = entries;
    }

    void prefetchLookups(long[] digestHighs, int count) {
        for (int index = 0; index < count; ) {
            int chainCount = 0;
            for (; index < count && chainCount < BATCH_SIZE; index++) {
                endHighs[chainCount] = digestHighs[index];
                links[chainCount] = directory.findBucket(digestHighs[index]);
                chainCount += links[chainCount] != Directory.NO_ADDRESS ? 1 : 0;
            }
            followLinks(chainCount);
        }
    }

    /** Covers up to {@link #BATCH_SIZE} consecutive buckets. */
    void prefetchChains(long firstBucket, long lastBucket) {
        int chainCount = 0;
        for (long bucket = firstBucket; bucket <= lastBucket && chainCount < BATCH_SIZE; bucket += Integer.BYTES) {
            endHighs[chainCount] = -1;
            links[chainCount++] = bucket;
        }
        followLinks(chainCount);
    }

    private void followLinks(int initialChainCount) {
        int chainCount = initialChainCount;
        memory.prefetchAddresses(links, chainCount);
        while (chainCount > 0) {
            int entryCount = 0;
            for (int index = 0; index < chainCount; index++) {
                int entry = memory.getInt(links[index]);
                currentEntries[entryCount] = entry;
                endHighs[entryCount] = endHighs[index];
                entryCount += countNonzero(entry);
            }
            for (int index = 0; index < entryCount; index++) {
                long address = memory.getAddress(currentEntries[index]);
                lineAddresses[2 * index] = address;
                lineAddresses[2 * index + 1] = Math.min(address + LINE_BYTES, memory.getLastPageAddress(address));
            }
            memory.prefetchAddresses(lineAddresses, 2 * entryCount);
            chainCount = 0;
            for (int index = 0; index < entryCount; index++) {
                long endHigh = endHighs[index];
                links[chainCount] = entries.getLinkAddress(currentEntries[index]);
                endHighs[chainCount] = endHigh;
                chainCount += countNonzero(entries.getDigestHigh(currentEntries[index]) ^ endHigh);
            }
        }
    }

    /** Returns 0 or 1. A branch would often be mispredicted. */
    private static int countNonzero(long value) {
        return Long.signum(value) & 1;
    }
}
