package io.domicile.storage.segment.file;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.UnreadableRangeException;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.Segment;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The segment files by slot: reading, allocation, overwriting and reuse. A file is deleted only after it is
 * durably zero, and reused either then or with a {@link StaleRange}. Any thread may read; only steps call the other methods.
 */
public final class SegmentFiles implements AutoCloseable {
    private static final String PREFIX = "segment-";
    private static final Pattern NAME_PATTERN = Pattern.compile(PREFIX + "(0|[1-9][0-9]{0,4})");

    // The cleaner releases files in bursts. Each one that is not kept must be zeroed, and its deletion stalls some
    // devices.
    private static final int MIN_STALE_SPARE_LIMIT = 2;
    private static final int MAX_STALE_SPARE_LIMIT = 12;
    private static final int FILES_PER_STALE_SPARE = 24;

    private static final int TRANSFER_BYTES = 256 << 10;
    private static final int LOAD_BUFFER_BYTES = 64 << 10;

    /** Zero between loads, so that it keeps no contents in memory. */
    private static final ThreadLocal<MemorySegment> LOAD_BUFFER =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(LOAD_BUFFER_BYTES));

    /** An open file and the segment in it, unless the manifest lists none. */
    private record Handle(DiskFile file, @Nullable Segment segment, long sizeBytes) {}

    private final Disk disk;

    private final Map<Integer, Handle> handles = new ConcurrentHashMap<>();

    /** Keeps a file open during {@link #loadRange}. */
    private final ReadWriteLock releaseLock = new ReentrantReadWriteLock();
    /** Slots that have a segment or a spare file. */
    private final BitSet occupiedSlots = new BitSet();
    /** Slots whose file is all zeros, and closed. */
    private final BitSet spareSlots = new BitSet();

    /** Slots whose file is a spare that is entirely stale, and open. */
    private final BitSet staleSpareSlots = new BitSet();

    /** By slot. */
    private final Map<Integer, StaleRange> staleRanges = new TreeMap<>();

    private volatile int requiredSpareCount;
    private long writtenBytes;

    /** The files with writes since the last writeback, and the size of those writes. */
    private final BitSet dirtySlots = new BitSet();

    private long dirtyBytes;
    private int writebackBytes = DiskFile.WRITEBACK_BYTES;

    public SegmentFiles(Disk disk) {
        this.disk = disk;
    }

    public static String getFileName(int slot) {
        return PREFIX + slot;
    }

    /** Returns -1 if {@code fileName} is not the name of a segment file. */
    public static int parseSlot(String fileName) {
        int slot =
                NAME_PATTERN.matcher(fileName).matches() ? Integer.parseInt(fileName.substring(PREFIX.length())) : -1;
        return slot < Address.SLOT_COUNT ? slot : -1;
    }

    public DiskFile getFile(int slot) {
        return getHandle(slot).file;
    }

    public Segment getSegment(int slot) {
        return Objects.requireNonNull(getHandle(slot).segment, "segment");
    }

    /** Returns false once the segment's file has been released, or reused by another segment. */
    public boolean holdsSegment(Segment segment) {
        Handle handle = handles.get(segment.slot);
        return handle != null && segment.equals(handle.segment);
    }

    /** Brings a range into the page cache. Its segment may have been released, or its slot reused, since it was live. */
    public void loadRange(long address, int offset, int lengthBytes) {
        accessRange(address, offset, lengthBytes, (file, fileOffset) -> readAndDiscard(file, fileOffset, lengthBytes));
    }

    /** Does the same as {@link #loadRange} without waiting, so that several loads overlap. */
    public void startLoad(long address, int offset, int lengthBytes) {
        accessRange(address, offset, lengthBytes, (file, fileOffset) -> file.startRead(fileOffset, lengthBytes));
    }

    private static void readAndDiscard(DiskFile file, long offset, int lengthBytes) {
        for (int loadedBytes = 0; loadedBytes < lengthBytes; loadedBytes += LOAD_BUFFER_BYTES) {
            MemorySegment buffer = LOAD_BUFFER.get().asSlice(0, Math.min(LOAD_BUFFER_BYTES, lengthBytes - loadedBytes));
            try {
                file.read(offset + loadedBytes, buffer.asByteBuffer());
            } finally {
                buffer.fill((byte) 0);
            }
        }
    }

    private void accessRange(long address, int offset, int lengthBytes, ObjLongConsumer<DiskFile> reader) {
        releaseLock.readLock().lock();
        try {
            Handle handle = handles.get(Address.getSlot(address));
            long fileOffset = Address.getOffset(address) + (long) offset;
            if (handle != null && fileOffset + lengthBytes <= handle.sizeBytes) {
                reader.accept(handle.file, fileOffset);
            }
        } catch (UnreadableRangeException _) {
            // The read that needs the range fails too, and identifies the customer.
        } finally {
            releaseLock.readLock().unlock();
        }
    }

    /** Runs {@code reads} while the files of {@code addresses} stay open, unless one has been released or is too short. */
    public void runIfReadable(long[] addresses, Runnable reads) {
        releaseLock.readLock().lock();
        try {
            for (long address : addresses) {
                Handle handle = handles.get(Address.getSlot(address));
                if (handle == null
                        || Address.getOffset(address) + (long) Address.getLength(address) > handle.sizeBytes) {
                    return;
                }
            }
            reads.run();
        } finally {
            releaseLock.readLock().unlock();
        }
    }

    public DiskFile openFile(int slot, @Nullable Segment segment) {
        DiskFile file = disk.openFileForRandomReads(getFileName(slot));
        handles.put(slot, new Handle(file, segment, file.getSizeBytes()));
        occupiedSlots.set(slot);
        return file;
    }

    /** Reserves a slot, preferably one with a spare file. It needs no free space. */
    int reserveSlot(int sizeBytes) {
        int staleSlot = staleSpareSlots.nextSetBit(0);
        if (staleSlot >= 0 && getHandle(staleSlot).sizeBytes == sizeBytes) {
            staleSpareSlots.clear(staleSlot);
            return staleSlot;
        }
        int slot = spareSlots.isEmpty() ? findFreeSlot() : spareSlots.nextSetBit(0);
        spareSlots.clear(slot);
        occupiedSlots.set(slot);
        return slot;
    }

    /** Opens the file of a new segment unless it is open. Returns false if the disk is full. */
    public boolean allocateFile(Segment segment) {
        Handle handle = handles.get(segment.slot);
        if (handle == null) {
            if (!allocateDurably(segment.slot, segment.sizeBytes)) {
                return false;
            }
            openFile(segment.slot, segment);
        } else if (!segment.equals(handle.segment)) {
            handles.put(segment.slot, new Handle(handle.file, segment, handle.sizeBytes));
        }
        return true;
    }

    /** Adds a spare file. Returns false if the disk is full. */
    boolean allocateSpare(int sizeBytes) {
        int slot = findFreeSlot();
        if (!allocateDurably(slot, sizeBytes)) {
            return false;
        }
        occupiedSlots.set(slot);
        spareSlots.set(slot);
        return true;
    }

    /** Any thread may call it. */
    void setRequiredSpareCount(int count) {
        requiredSpareCount = count;
    }

    /** Returns how many spares hold the {@linkplain DiskSpace#getPurgeReserve reserve of purges}. Any thread may call it. */
    public int getRequiredSpareCount() {
        return requiredSpareCount;
    }

    private int getMaxSpareCount() {
        return Math.max(getStaleSpareLimit(), requiredSpareCount + 1);
    }

    private int getStaleSpareLimit() {
        return Math.clamp(handles.size() / FILES_PER_STALE_SPARE, MIN_STALE_SPARE_LIMIT, MAX_STALE_SPARE_LIMIT);
    }

    /** Returns the number of segment files, without zeroed spares. Any thread may call it. */
    public int getOpenCount() {
        return handles.size();
    }

    public int getSpareCount() {
        return spareSlots.cardinality() + staleSpareSlots.cardinality();
    }

    /** Returns whether {@link #recycleFile} has a use for another file. */
    public boolean needsStaleSpare() {
        return staleSpareSlots.cardinality() < getStaleSpareLimit();
    }

    /** Keeps a file that the manifest no longer lists as a spare, without zeroing it. */
    public void recycleFile(int slot, StaleRange range) {
        staleSpareSlots.set(slot);
        staleRanges.put(slot, range);
        if (getSpareCount() > getMaxSpareCount()) {
            deleteFile(spareSlots.nextSetBit(0));
        }
    }

    /** Takes a stale spare above the limit, as in a store that has shrunk. The caller zeroes and releases its file. */
    public @Nullable Segment takeSurplusSpare() {
        int slot = staleSpareSlots.nextSetBit(0);
        if (slot < 0 || getSpareCount() <= getMaxSpareCount()) {
            return null;
        }
        staleSpareSlots.clear(slot);
        return getSegment(slot);
    }

    /** Adds the stale extents of the customers in {@code digestLows} to {@code target}. */
    public void collectStaleExtents(LongSet digestLows, LongList target) {
        staleRanges.values().forEach(range -> range.collectExtents(digestLows, target));
    }

    /** Returns whether an extent of the file's previous segment may have started at {@code offset}. */
    boolean isStaleBoundary(int slot, int offset) {
        StaleRange range = staleRanges.get(slot);
        return range != null && range.isBoundary(offset);
    }

    /** Zeroes the rest of each stale extent or entry that writes up to {@code dataEnd} and from {@code footerStart} have cut. */
    void trimStaleRange(int slot, int dataEnd, int footerStart) {
        StaleRange range = staleRanges.get(slot);
        if (range != null) {
            int fromOffset = Math.max(dataEnd, range.getStartOffset());
            int toOffset = Math.min(footerStart, range.getEndOffset());
            range.shrinkRange(dataEnd, footerStart);
            writeZeros(slot, fromOffset, Math.min(toOffset, range.getStartOffset()) - fromOffset);
            int tailOffset = Math.max(fromOffset, range.getEndOffset());
            writeZeros(slot, tailOffset, toOffset - tailOffset);
        }
    }

    /** Zeroes the stale range of a segment that gets no more appends, and returns whether it had one. */
    boolean clearStaleRange(int slot) {
        StaleRange range = staleRanges.remove(slot);
        if (range != null) {
            writeZeros(slot, range.getStartOffset(), range.getEndOffset() - range.getStartOffset());
        }
        return range != null;
    }

    void writeBytes(int slot, long offset, ByteBuffer source) {
        // One writeback of a large value would occupy the device for as long as several commits.
        for (int index = 0; index < source.remaining(); index += TRANSFER_BYTES) {
            int byteCount = Math.min(TRANSFER_BYTES, source.remaining() - index);
            getFile(slot).write(offset + index, source.slice(source.position() + index, byteCount));
            recordWrite(slot, byteCount);
        }
    }

    public void writeZeros(int slot, long offset, long lengthBytes) {
        for (long zeroedBytes = 0; zeroedBytes < lengthBytes; zeroedBytes += TRANSFER_BYTES) {
            long byteCount = Math.min(TRANSFER_BYTES, lengthBytes - zeroedBytes);
            getFile(slot).writeZeros(offset + zeroedBytes, byteCount);
            recordWrite(slot, byteCount);
        }
    }

    public void syncFile(int slot) {
        getFile(slot).sync();
        dirtySlots.clear(slot);
        dirtyBytes = dirtySlots.isEmpty() ? 0 : dirtyBytes;
    }

    private void startWriteback() {
        dirtySlots.stream().forEach(slot -> getFile(slot).startWriteback());
        dirtySlots.clear();
        dirtyBytes = 0;
    }

    private void recordWrite(int slot, long byteCount) {
        writtenBytes += byteCount;
        dirtyBytes += byteCount;
        dirtySlots.set(slot);
        if (dirtyBytes >= writebackBytes) {
            startWriteback();
        }
    }

    /** Sets the size of the writes that are handed to the device together. No step may be in progress. */
    public void setWritebackBytes(int byteCount) {
        writebackBytes = byteCount;
    }

    /** Returns the size of all writes so far. No step may be in progress. */
    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** Closes a file that is durably zero, and keeps it as a spare or deletes it. */
    public void releaseFile(int slot) {
        releaseFile(slot, 0);
    }

    /** Deletes a file below {@code minSpareBytes}, such as one whose allocation a crash has interrupted. */
    public void releaseFile(int slot, long minSpareBytes) {
        boolean isShort = getHandle(slot).sizeBytes < minSpareBytes;
        releaseLock.writeLock().lock();
        try {
            getFile(slot).close();
            handles.remove(slot);
            dirtySlots.clear(slot);
            staleRanges.remove(slot);
        } finally {
            releaseLock.writeLock().unlock();
        }
        if (!isShort && getSpareCount() < Math.max(MIN_STALE_SPARE_LIMIT, requiredSpareCount + 1)) {
            spareSlots.set(slot);
        } else {
            deleteFile(slot);
        }
    }

    private void deleteFile(int slot) {
        disk.deleteFile(getFileName(slot));
        occupiedSlots.clear(slot);
        spareSlots.clear(slot);
    }

    /**
     * Makes a range durably zero, whatever it reads as. After a failed sync the page cache and the device can differ, and
     * after a crash a reserved block can read as zeros although the device holds contents.
     */
    public void clearRange(int slot, long fromOffset, long toOffset) {
        writeZeros(slot, fromOffset, toOffset - fromOffset);
        syncFile(slot);
        verifyZeros(slot, fromOffset, toOffset);
    }

    /** Does the same as {@link #clearRange} for whole files. Any thread may call it, if no other uses those files. */
    public void clearFiles(Collection<Integer> slots) {
        for (int slot : slots) {
            getFile(slot).writeZeros(0, getHandle(slot).sizeBytes);
            getFile(slot).startWriteback();
        }
        for (int slot : slots) {
            getFile(slot).sync();
            verifyZeros(slot, 0, getHandle(slot).sizeBytes);
        }
    }

    /** Throws unless the range is zero on the device. */
    public void verifyZeros(int slot, long fromOffset, long toOffset) {
        byte[] buffer = new byte[(int) Math.min(TRANSFER_BYTES, toOffset - fromOffset)];
        for (long offset = fromOffset; offset < toOffset; offset += buffer.length) {
            if (!isZero(getFile(slot), offset, buffer, (int) Math.min(buffer.length, toOffset - offset))) {
                throw new IllegalStateException(getFileName(slot) + " is not zero on the device near offset " + offset
                        + " after it was overwritten");
            }
        }
    }

    @Override
    public void close() {
        handles.values().forEach(handle -> handle.file.close());
        handles.clear();
    }

    /** An unreadable range is not zero, since the device may still hold its bytes. */
    private static boolean isZero(DiskFile file, long offset, byte[] buffer, int lengthBytes) {
        try {
            file.readFromDevice(offset, ByteBuffer.wrap(buffer, 0, lengthBytes));
            return Bytes.isZero(buffer, 0, lengthBytes);
        } catch (UnreadableRangeException e) {
            return false;
        }
    }

    private boolean allocateDurably(int slot, int sizeBytes) {
        if (!disk.reserveFile(getFileName(slot), sizeBytes)) {
            return false;
        }
        disk.syncDirectory();
        return true;
    }

    private int findFreeSlot() {
        int slot = occupiedSlots.nextClearBit(0);
        if (slot == Address.SLOT_COUNT) {
            throw new IllegalStateException("The record store has reached its limit of " + slot + " segments");
        }
        return slot;
    }

    private Handle getHandle(int slot) {
        return Objects.requireNonNull(handles.get(slot), "segment file");
    }
}
