package io.domicile.storage.segment.run;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Block;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies extents for one thread, with a FIFO cache of their metadata.
 *
 * <p>Blocks are cached only as part of an extent of at most one block's size. Other blocks are left to the page cache,
 * so that they die young and cost the garbage collector nothing.
 */
public final class ExtentReader {
    /** The first read of a large extent, which covers the metadata of an ordinary customer. */
    private static final int METADATA_PREFETCH_BYTES = 512;

    private final ExtentSource source;
    private final SegmentStoreSettings settings;
    private final ExtentCache cache;

    /** Holds small reads until {@link #releaseBlocks}. Reads that do not fit get an array of their own. */
    private final byte[] blockBuffer;

    /** One array, so that the shard does not load one per customer from the cache of the step's core. */
    private final LongArrayList queuedEvictions = new LongArrayList();

    private int blockBufferBytes;
    private boolean fillsCache = true;
    private boolean cachesWholeExtents = true;
    private long largeBlockByteCount;
    private long maxBlockBytes = Long.MAX_VALUE;

    public ExtentReader(ExtentSource source, SegmentStoreSettings settings, int blockBufferCapacityBytes) {
        blockBuffer = new byte[blockBufferCapacityBytes];
        this.source = source;

        this.settings = settings;
        this.cache = new ExtentCache(settings.cacheBytes());
    }

    /** Refuses to read a value of more than {@code byteCount} bytes that has its own extent, or with 0 none. */
    public void setReadLimit(int byteCount) {
        // A block that exceeds the normal size has one record.
        maxBlockBytes =
                byteCount == 0 ? Long.MAX_VALUE : (long) byteCount + settings.blockBytes() + 2 * Limits.MAX_KEY_BYTES;
    }

    public void setFillsCache(boolean newFillsCache) {
        fillsCache = newFillsCache;
    }

    /**
     * Reads each extent of one block again, unless the source expects trials. For a reader that rarely repeats an extent, the copy costs fewer
     * misses of the CPU cache than a lookup and an insertion.
     */
    public void bypassCacheForWholeExtents() {
        cachesWholeExtents = false;
    }

    /** Returns the total size of the blocks above the normal size that this reader has read. */
    public long getLargeBlockByteCount() {
        return largeBlockByteCount;
    }

    public ExtentSource getSource() {
        return source;
    }

    /** Returns the newest record or deletion of {@code key} in the whole runs from {@code fromIndex} to {@code toIndex}. */
    public @Nullable EncodedRecord findRecord(long[] extents, int fromIndex, int toIndex, byte[] key) {
        return findRecord(extents, fromIndex, toIndex, key, /* needsValue= */ true);
    }

    /** Unless it {@code needsValue}, a record that has its own extent gets an empty value, and counts for no read limit. */
    public @Nullable EncodedRecord findRecord(
            long[] extents, int fromIndex, int toIndex, byte[] key, boolean needsValue) {
        int keyHash = Bytes.computeChecksum(key, 0, key.length);
        for (int runEnd = toIndex; runEnd > fromIndex; ) {
            int runStart = Runs.findRunStart(extents, runEnd);
            long address = extents[findExtent(extents, runStart, runEnd, key)];
            Extent extent = getExtent(address);
            byte[] onlyKey = extent.findOnlyKey();
            if (onlyKey != null ? Arrays.equals(onlyKey, key) : extent.mayContainKey(keyHash)) {
                if (onlyKey != null && !needsValue && extent.getHighestVersion() != Long.MAX_VALUE) {
                    return readWithoutValue(address, extent, key);
                }
                Block block = readBlock(address, extent, extent.findBlock(key));
                int index = block.findLowerBound(key);
                if (index < block.getRecordCount() && block.getRecord(index).compareKey(key) == 0) {
                    return block.getRecord(index);
                }
            }
            runEnd = runStart;
        }
        return null;
    }

    /** Only the checksum of the whole block covers an expiry time, so the block is read unless its start shows that there is none. */
    private EncodedRecord readWithoutValue(long address, Extent extent, byte[] onlyKey) {
        EncodedRecord withoutExpiry = EncodedRecord.encodeVersion(onlyKey, extent.getHighestVersion());
        Slice start = readBytes(address, extent.getBlockStart(0), withoutExpiry.getLengthBytes() + Long.BYTES);
        return withoutExpiry.isPrefixWithoutExpiry(start)
                ? withoutExpiry
                : loadBlock(address, extent, 0).getRecord(0).copyWithoutValue();
    }

    /** Returns the index of the run's last extent that does not start after {@code key}, or else {@code runStart}. */
    int findExtent(long[] extents, int runStart, int runEnd, byte[] key) {
        int low = runStart;
        int high = runEnd - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (getExtent(extents[middle]).startsAfter(0, key)) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        return low;
    }

    public @Nullable Extent findCachedExtent(long address) {
        return cache.findExtent(address);
    }

    public Extent getExtent(long address) {
        boolean usesCache = cachesWholeExtents || source.expectsTrials() || !isLoadedWhole(address);
        Extent extent = usesCache ? cache.findExtent(address) : null;
        if (extent == null) {
            Slice loaded = loadExtent(address);
            if (usesCache && fillsCache) {
                cache.putExtent(address, loaded);
            }
            extent = new Extent(loaded.getArray(), loaded.getOffset(), loaded.getLength());
        }
        return extent;
    }

    Block readBlock(long address, Extent extent, int blockIndex) {
        Block loadedBlock = extent.findLoadedBlock(blockIndex);
        if (loadedBlock != null) {
            return loadedBlock;
        }
        int startOffset = extent.getBlockStart(blockIndex);
        int endOffset = extent.getBlockEnd(blockIndex);
        // A block with several records, or one that a cursor opens for its keys, is also read for other records.
        if (endOffset - startOffset > maxBlockBytes && extent.findOnlyKey() != null) {
            throw new ReadLimitException();
        }
        return loadBlock(address, extent, blockIndex);
    }

    private Block loadBlock(long address, Extent extent, int blockIndex) {
        int startOffset = extent.getBlockStart(blockIndex);
        Slice block = readBytes(address, startOffset, extent.getBlockEnd(blockIndex) - startOffset);
        largeBlockByteCount += block.getLength() > settings.blockBytes() ? block.getLength() : 0;
        if (!extent.isBlockIntact(blockIndex, block.getArray(), block.getOffset())) {
            throw new CorruptDataException("block", address);
        }
        return new Block(block.getArray(), block.getOffset(), block.getEndOffset());
    }

    /** Returns whether a block is too large to have a second record. No release has used more than the default size. */
    boolean hasOneRecord(Extent extent, int blockIndex) {
        int maxBytes = Math.max(settings.blockBytes(), SegmentStoreSettings.DEFAULT.blockBytes()) + Integer.BYTES;
        return extent.getBlockEnd(blockIndex) - extent.getBlockStart(blockIndex) > maxBytes;
    }

    /** Makes the publication of the running step forget extents, which must precede their erasure and the reuse of their addresses. */
    public void queueEvictions(long[] addresses) {
        queuedEvictions.addElements(queuedEvictions.size(), addresses);
    }

    /** No step may be in progress. */
    public void evictQueuedExtents() {
        while (!queuedEvictions.isEmpty()) {
            cache.evictExtent(queuedEvictions.popLong());
        }
    }

    /** Zeroes the block buffer. No cursor, extent or record of this reader may be used afterwards. */
    public void releaseBlocks() {
        Arrays.fill(blockBuffer, 0, blockBufferBytes, (byte) 0);
        blockBufferBytes = 0;
    }

    /** Does the same as {@link #releaseBlocks}, and empties the cache. */
    public void clear() {
        releaseBlocks();
        cache.clear();
    }

    private Slice readBytes(long address, int offset, int lengthBytes) {
        Slice target = new Slice();
        if (lengthBytes <= blockBuffer.length - blockBufferBytes) {
            target.wrap(blockBuffer, blockBufferBytes, lengthBytes);
            blockBufferBytes += lengthBytes;
        } else {
            target.wrap(new byte[lengthBytes]);
        }
        return source.readBytes(address, offset, target);
    }

    private boolean isLoadedWhole(long address) {
        return Address.getLength(address) <= Math.min(settings.blockBytes(), settings.getPageBytes());
    }

    private Slice loadExtent(long address) {
        int lengthBytes = Address.getLength(address);
        boolean loadsBlocks = isLoadedWhole(address);
        Slice loaded =
                readBytes(address, 0, loadsBlocks ? lengthBytes : Math.min(lengthBytes, METADATA_PREFETCH_BYTES));
        if (!loadsBlocks) {
            int metadataBytes =
                    Math.clamp(Extent.peekMetadataLength(loaded.getArray(), loaded.getOffset()), 0, lengthBytes);
            if (metadataBytes > loaded.getLength()) {
                loaded = readBytes(address, 0, metadataBytes);
            }
            loaded.wrap(loaded.getArray(), loaded.getOffset(), metadataBytes);
        }
        if (!Extent.isIntact(loaded.getArray(), loaded.getOffset(), lengthBytes, loadsBlocks)) {
            throw new CorruptDataException("extent", address);
        }
        return loaded;
    }
}
