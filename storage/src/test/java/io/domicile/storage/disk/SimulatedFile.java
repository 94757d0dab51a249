package io.domicile.storage.disk;

import io.domicile.storage.ByteSearch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The contents of a simulated file, as the page cache shows them, with an undo log of its unsynced writes. */
final class SimulatedFile {
    private record UnsyncedWrite(int offset, byte[] oldBytes) {}

    private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
    /** Has a bit for each byte of each unreadable sector. */
    private final BitSet unreadableOffsets = new BitSet();

    /** By offset, the device's version of each sector that a failed sync left different and clean in the page cache. */
    private final NavigableMap<Integer, byte[]> staleSectors = new TreeMap<>();

    private byte[] bytes = new byte[0];
    private int durableSizeBytes;

    int getSizeBytes() {
        return bytes.length;
    }

    void extend(int sizeBytes) {
        if (sizeBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, sizeBytes);
        }
    }

    void read(int offset, ByteBuffer target) {
        target.put(bytes, offset, target.remaining());
    }

    /** Sees unsynced writes too, since a direct read flushes the dirty pages of its range. */
    void readFromDevice(int offset, ByteBuffer target) {
        target.put(staleSectors.isEmpty() ? bytes : copyDeviceBytes(), offset, target.remaining());
    }

    void write(int offset, ByteBuffer source, int sectorBytes) {
        int lengthBytes = source.remaining();
        if (lengthBytes == 0) {
            return;
        }
        int startOffset = offset / sectorBytes * sectorBytes;
        int endOffset = Math.ceilDiv(offset + lengthBytes, sectorBytes) * sectorBytes;
        // The sectors become dirty as a whole, so the next sync writes all their cached bytes.
        Map<Integer, byte[]> dirtiedSectors = staleSectors.subMap(startOffset, endOffset);
        dirtiedSectors.forEach(
                (sectorOffset, deviceBytes) -> unsyncedWrites.add(new UnsyncedWrite(sectorOffset, deviceBytes)));
        dirtiedSectors.clear();
        unreadableOffsets.get(startOffset, endOffset).stream().forEach(index -> bytes[startOffset + index] = 0);
        unreadableOffsets.clear(startOffset, endOffset);
        unsyncedWrites.add(new UnsyncedWrite(offset, Arrays.copyOfRange(bytes, offset, offset + lengthBytes)));
        source.get(bytes, offset, lengthBytes);
    }

    void makeUnreadable(int fromOffset, int toOffset) {
        unreadableOffsets.set(fromOffset, Math.min(toOffset, bytes.length));
    }

    boolean isReadable(int fromOffset, int toOffset) {
        int offset = unreadableOffsets.nextSetBit(fromOffset);
        return offset < 0 || offset >= toOffset;
    }

    void sync() {
        unsyncedWrites.clear();
        durableSizeBytes = bytes.length;
    }

    /** Writes only some of the dirty sectors and marks all of them clean, as Linux does after a write error. */
    void failSync(RandomGenerator random, int sectorBytes, double keepProbability) {
        byte[] cachedBytes = bytes.clone();
        tearUnsyncedWrites(random, sectorBytes, keepProbability);
        for (int offset = 0; offset < bytes.length; offset += sectorBytes) {
            int endOffset = Math.min(bytes.length, offset + sectorBytes);
            if (!Arrays.equals(bytes, offset, endOffset, cachedBytes, offset, endOffset)) {
                staleSectors.put(offset, Arrays.copyOfRange(bytes, offset, endOffset));
            }
        }
        bytes = cachedBytes;
        unsyncedWrites.clear();
    }

    boolean hasUnsyncedErasure() {
        return unsyncedWrites.stream().anyMatch(write -> {
            byte[] zeros = new byte[write.oldBytes.length];
            return !Arrays.equals(write.oldBytes, zeros)
                    && Arrays.equals(bytes, write.offset, write.offset + zeros.length, zeros, 0, zeros.length);
        });
    }

    /** Drops the clean pages, so that reads see the device again. */
    void evictCleanPages() {
        if (!staleSectors.isEmpty()) {
            bytes = copyDeviceBytes();
            staleSectors.clear();
        }
    }

    private byte[] copyDeviceBytes() {
        byte[] deviceBytes = bytes.clone();
        staleSectors.forEach((offset, sector) -> System.arraycopy(sector, 0, deviceBytes, offset, sector.length));
        return deviceBytes;
    }

    void flipBit(int offset, int bitIndex) {
        bytes[offset] ^= (byte) (1 << bitIndex);
    }

    /** Loses the page cache. */
    void loseUnsyncedWrites(RandomGenerator random, int sectorBytes, double keepProbability) {
        evictCleanPages();
        tearUnsyncedWrites(random, sectorBytes, keepProbability);
        if (durableSizeBytes < bytes.length) {
            int addedSectorCount = (bytes.length - durableSizeBytes) / sectorBytes;
            bytes = Arrays.copyOf(bytes, durableSizeBytes + sectorBytes * random.nextInt(addedSectorCount + 1));
        }
        sync();
    }

    /** Leaves each sector as it was after some prefix of the unsynced writes, independently of other sectors. */
    private void tearUnsyncedWrites(RandomGenerator random, int sectorBytes, double keepProbability) {
        BitSet keptSectors = new BitSet();
        for (UnsyncedWrite write : unsyncedWrites.reversed()) {
            int endOffset = write.offset + write.oldBytes.length;
            for (int offset = write.offset; offset < endOffset; ) {
                int sectorIndex = offset / sectorBytes;
                int nextOffset = Math.min(endOffset, (sectorIndex + 1) * sectorBytes);
                if (keptSectors.get(sectorIndex) || random.nextDouble() < keepProbability) {
                    keptSectors.set(sectorIndex);
                } else {
                    System.arraycopy(write.oldBytes, offset - write.offset, bytes, offset, nextOffset - offset);
                }
                offset = nextOffset;
            }
        }
    }

    /** Searches the page cache, the device and every earlier version that a crash could bring back. */
    boolean containsBytes(byte[] pattern) {
        byte[] version = unsyncedWrites.isEmpty() && staleSectors.isEmpty() ? bytes : copyDeviceBytes();
        boolean found = ByteSearch.containsBytes(version, pattern)
                || (!staleSectors.isEmpty() && ByteSearch.containsBytes(bytes, pattern));
        for (int index = unsyncedWrites.size() - 1; index >= 0 && !found; index--) {
            UnsyncedWrite write = unsyncedWrites.get(index);
            System.arraycopy(write.oldBytes, 0, version, write.offset, write.oldBytes.length);
            found = ByteSearch.containsBytes(version, pattern);
        }
        return found;
    }

    boolean isDurablyZero() {
        return unsyncedWrites.isEmpty() && staleSectors.isEmpty() && isZero();
    }

    boolean isZero() {
        return Arrays.equals(bytes, new byte[bytes.length]);
    }

    SimulatedFile copyFile() {
        SimulatedFile copy = new SimulatedFile();
        copy.bytes = bytes.clone();
        copy.durableSizeBytes = durableSizeBytes;
        copy.unreadableOffsets.or(unreadableOffsets);
        copy.staleSectors.putAll(staleSectors);
        copy.unsyncedWrites.addAll(unsyncedWrites);
        return copy;
    }
}
