package io.domicile.storage.segment.run;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.Extent;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The loaded bytes of extents by address, packed into large arrays so that an entry is no object. The oldest array is
 * dropped as a whole and never reused, so a returned extent stays valid until it is {@linkplain #evictExtent evicted}.
 */
final class ExtentCache {
    private static final int MAX_CHUNK_BYTES = 256 << 10;
    private static final int MIN_CHUNK_COUNT = 8;
    private static final int RETAINED_ENTRY_COUNT = 32;

    /** A prime. A map rehashes all its entries at once, so a single large one would stall the shard. */
    private static final int MAP_COUNT = 127;

    /** An entry's share of the map and of its chunk's list. */
    private static final int ENTRY_OVERHEAD_BYTES = 40;

    private static final long ABSENT = -1;

    /** Entries, each after its length (4 bytes). */
    private static final class Chunk {
        final byte[] bytes;
        final LongArrayList addresses = new LongArrayList();
        int usedBytes;

        Chunk(int sizeBytes) {
            bytes = new byte[sizeBytes];
        }
    }

    private final long capacityBytes;

    /** By address: the chunk's number in the high half, and the entry's offset in the low half. */
    private final Long2LongOpenHashMap[] locationMaps = new Long2LongOpenHashMap[MAP_COUNT];

    private final List<Chunk> chunks = new ArrayList<>();
    private int firstChunkNumber;
    private long cachedBytes;

    ExtentCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        for (int index = 0; index < MAP_COUNT; index++) {
            locationMaps[index] = new Long2LongOpenHashMap(0);
            locationMaps[index].defaultReturnValue(ABSENT);
        }
    }

    @Nullable
    Extent findExtent(long address) {
        long location = selectMap(address).get(address);
        if (location == ABSENT) {
            return null;
        }
        byte[] bytes = chunks.get(getChunkIndex(location)).bytes;
        return new Extent(bytes, (int) location + Integer.BYTES, Bytes.getInt(bytes, (int) location));
    }

    void putExtent(long address, Slice loaded) {
        int entryBytes = Integer.BYTES + loaded.getLength();
        if (chunks.isEmpty() || chunks.getLast().usedBytes + entryBytes > chunks.getLast().bytes.length) {
            chunks.add(
                    new Chunk(Math.max(entryBytes, (int) Math.min(MAX_CHUNK_BYTES, capacityBytes / MIN_CHUNK_COUNT))));
            cachedBytes += chunks.getLast().bytes.length;
        }
        Chunk chunk = chunks.getLast();
        Bytes.putInt(chunk.bytes, chunk.usedBytes, loaded.getLength());
        loaded.copyTo(chunk.bytes, chunk.usedBytes + Integer.BYTES);
        selectMap(address)
                .put(address, (long) (firstChunkNumber + chunks.size() - 1) << Integer.SIZE | chunk.usedBytes);
        chunk.addresses.add(address);
        chunk.usedBytes += entryBytes;
        cachedBytes += ENTRY_OVERHEAD_BYTES;
        while (cachedBytes > capacityBytes) {
            dropOldestChunk();
        }
    }

    /** Overwrites an entry with zeros. Nobody may hold its extent. */
    void evictExtent(long address) {
        long location = selectMap(address).remove(address);
        if (location != ABSENT) {
            byte[] bytes = chunks.get(getChunkIndex(location)).bytes;
            int offset = (int) location;
            Arrays.fill(bytes, offset, offset + Integer.BYTES + Bytes.getInt(bytes, offset), (byte) 0);
        }
    }

    /** Removes all entries, and zeroes the newest array for reuse. Nobody may hold an extent. */
    void clear() {
        if (!chunks.isEmpty() && chunks.getLast().usedBytes > 0) {
            for (Long2LongOpenHashMap map : locationMaps) {
                map.clear();
                map.trim(RETAINED_ENTRY_COUNT);
            }
            chunks.subList(0, chunks.size() - 1).clear();
            Chunk chunk = chunks.getLast();
            Arrays.fill(chunk.bytes, 0, chunk.usedBytes, (byte) 0);
            chunk.usedBytes = 0;
            chunk.addresses.clear();
            cachedBytes = chunk.bytes.length;
        }
    }

    private void dropOldestChunk() {
        Chunk chunk = chunks.removeFirst();
        chunk.addresses.forEach((long address) -> {
            // An address that was evicted and reused has its entry in a later chunk.
            if (getChunkIndex(selectMap(address).get(address)) == 0) {
                selectMap(address).remove(address);
            }
        });
        firstChunkNumber++;
        cachedBytes -= chunk.bytes.length + (long) ENTRY_OVERHEAD_BYTES * chunk.addresses.size();
    }

    private Long2LongOpenHashMap selectMap(long address) {
        return locationMaps[Math.floorMod(address, MAP_COUNT)];
    }

    private int getChunkIndex(long location) {
        return (int) (location >>> Integer.SIZE) - firstChunkNumber;
    }
}
