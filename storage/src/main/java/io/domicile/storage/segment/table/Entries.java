package io.domicile.storage.segment.table;

import static io.domicile.storage.segment.table.PageMemory.ALIGNMENT_BYTES;

import io.domicile.protocol.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Allocates and accesses the entries of a {@link DigestTable}, which it identifies by their references. An entry has the digest (16
 * bytes), the next entry of its chain (4), its size class (1), flags (1) and a payload.
 */
public final class Entries {
    public static final int NONE = 0;

    /** The flag of an entry that lookups and listings show. */
    static final int VISIBLE = 1;

    /** The flag of an entry in a removed range, until {@link DigestTable#takeRemoval}. */
    static final int REMOVED = 1 << 1;

    private static final int LOADED = 1 << 2;

    private static final int DIGEST_LOW_OFFSET = 8;
    private static final int NEXT_OFFSET = 16;
    private static final int SIZE_CLASS_OFFSET = 20;
    private static final int FLAGS_OFFSET = 21;
    private static final int PAYLOAD_OFFSET = 22;

    /** The size of the largest class that exceeds the previous one by {@link PageMemory#ALIGNMENT_BYTES}. */
    private static final int MAX_EXACT_BYTES = 160;

    /** Each larger class exceeds the previous one by this fraction. */
    private static final int GROWTH_DIVISOR = 8;

    private final PageMemory memory;
    private final BlockPool.Relinker relinker;

    /** By size class. */
    private final List<BlockPool> pools = new ArrayList<>();

    Entries(PageMemory memory, BlockPool.Relinker relinker) {
        this.memory = memory;
        this.relinker = relinker;
    }

    public long getDigestHigh(int entry) {
        return memory.getLong(memory.getAddress(entry));
    }

    public long getDigestLow(int entry) {
        return memory.getLong(memory.getAddress(entry) + DIGEST_LOW_OFFSET);
    }

    public Digest getDigest(int entry) {
        return new Digest(getDigestHigh(entry), getDigestLow(entry));
    }

    public long getPayloadAddress(int entry) {
        return memory.getAddress(entry) + PAYLOAD_OFFSET;
    }

    public int getPayloadCapacity(int entry) {
        return pools.get(getSizeClass(entry)).getBlockBytes() - PAYLOAD_OFFSET;
    }

    public int getMaxPayloadBytes() {
        return memory.getUsablePageBytes() - PAYLOAD_OFFSET;
    }

    /** Returns whether an object holds a part of the payload. */
    public boolean isLoaded(int entry) {
        return hasFlag(entry, LOADED);
    }

    public void setLoaded(int entry, boolean value) {
        setFlag(entry, LOADED, value);
    }

    boolean hasFlag(int entry, int flag) {
        return (memory.getByte(memory.getAddress(entry) + FLAGS_OFFSET) & flag) != 0;
    }

    void setFlag(int entry, int flag, boolean value) {
        long address = memory.getAddress(entry) + FLAGS_OFFSET;
        memory.putByte(address, (memory.getByte(address) & ~flag) | (value ? flag : 0));
    }

    /** Returns the address of the reference to the next entry. */
    long getLinkAddress(int entry) {
        return memory.getAddress(entry) + NEXT_OFFSET;
    }

    int getNext(int entry) {
        return memory.getInt(getLinkAddress(entry));
    }

    int compareDigest(int entry, long digestHigh, long digestLow) {
        int order = Long.compareUnsigned(getDigestHigh(entry), digestHigh);
        return order != 0 ? order : Long.compareUnsigned(getDigestLow(entry), digestLow);
    }

    /** Returns the entry with the digest in the chain from {@code firstEntry} on, or {@link #NONE}. */
    int searchChain(int firstEntry, long digestHigh, long digestLow) {
        int entry = firstEntry;
        while (entry != NONE) {
            long address = memory.getAddress(entry);
            if (memory.getLong(address) == digestHigh && memory.getLong(address + DIGEST_LOW_OFFSET) == digestLow) {
                break;
            }
            entry = memory.getInt(address + NEXT_OFFSET);
        }
        return entry;
    }

    /** Returns an entry whose link and payload are undefined. */
    int allocateEntry(long digestHigh, long digestLow, int payloadBytes, int flags) {
        int sizeClass = selectSizeClass(payloadBytes);
        int entry = pools.get(sizeClass).allocateBlock();
        long address = memory.getAddress(entry);
        memory.putLong(address, digestHigh);
        memory.putLong(address + DIGEST_LOW_OFFSET, digestLow);
        memory.putByte(address + SIZE_CLASS_OFFSET, sizeClass);
        memory.putByte(address + FLAGS_OFFSET, flags);
        return entry;
    }

    /** Returns the new reference of the entry, whose payload keeps its start. Other entries of its old size may move. */
    public int resizeEntry(int entry, int payloadBytes) {
        int sizeClass = selectSizeClass(payloadBytes);
        if (sizeClass == getSizeClass(entry)) {
            return entry;
        }
        int resized = pools.get(sizeClass).allocateBlock();
        memory.copyBytes(
                memory.getAddress(entry),
                memory.getAddress(resized),
                PAYLOAD_OFFSET + Math.min(payloadBytes, getPayloadCapacity(entry)));
        memory.putByte(memory.getAddress(resized) + SIZE_CLASS_OFFSET, sizeClass);
        relinker.relinkBlock(entry, resized);
        freeEntry(entry);
        return resized;
    }

    void freeEntry(int entry) {
        pools.get(getSizeClass(entry)).freeBlock(entry);
    }

    private int getSizeClass(int entry) {
        return memory.getByte(memory.getAddress(entry) + SIZE_CLASS_OFFSET);
    }

    private int selectSizeClass(int payloadBytes) {
        int exactClass = (PAYLOAD_OFFSET + payloadBytes - 1) / ALIGNMENT_BYTES;
        return exactClass < Math.min(pools.size(), MAX_EXACT_BYTES / ALIGNMENT_BYTES)
                ? exactClass
                : searchSizeClass(payloadBytes);
    }

    /** Adds the missing classes up to the result. */
    private int searchSizeClass(int payloadBytes) {
        int entryBytes = PAYLOAD_OFFSET + Objects.checkIndex(payloadBytes, getMaxPayloadBytes() + 1);
        while (pools.isEmpty() || pools.getLast().getBlockBytes() < entryBytes) {
            int lastBytes = pools.isEmpty() ? 0 : pools.getLast().getBlockBytes();
            int stepBytes =
                    lastBytes < MAX_EXACT_BYTES ? ALIGNMENT_BYTES : (lastBytes / GROWTH_DIVISOR) & -ALIGNMENT_BYTES;
            pools.add(new BlockPool(memory, Math.min(lastBytes + stepBytes, memory.getUsablePageBytes()), relinker));
        }
        int sizeClass = (Math.min(entryBytes, MAX_EXACT_BYTES) - 1) / ALIGNMENT_BYTES;
        while (pools.get(sizeClass).getBlockBytes() < entryBytes) {
            sizeClass++;
        }
        return sizeClass;
    }
}
