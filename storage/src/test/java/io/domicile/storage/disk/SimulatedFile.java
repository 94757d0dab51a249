package io.domicile.storage.disk;

import io.domicile.storage.ByteSearch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** The contents of a simulated file, with an undo log of its unsynced writes. */
final class SimulatedFile {
    private record UnsyncedWrite(int offset, byte[] oldBytes) {}

    private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
    /** Has a bit for each byte of each unreadable sector. */
    private final BitSet unreadableOffsets = new BitSet();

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

    void write(int offset, ByteBuffer source) {
        int lengthBytes = source.remaining();
        unsyncedWrites.add(new UnsyncedWrite(offset, Arrays.copyOfRange(bytes, offset, offset + lengthBytes)));
        source.get(bytes, offset, lengthBytes);
        unreadableOffsets.clear(offset, offset + lengthBytes);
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

    void flipBit(int offset, int bitIndex) {
        bytes[offset] ^= (byte) (1 << bitIndex);
    }

    /** Leaves each sector as it was after some prefix of the unsynced writes, independently of other sectors. */
    void loseUnsyncedWrites(RandomGenerator random, int sectorBytes, double keepProbability) {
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
        if (durableSizeBytes < bytes.length) {
            int addedSectorCount = (bytes.length - durableSizeBytes) / sectorBytes;
            bytes = Arrays.copyOf(bytes, durableSizeBytes + sectorBytes * random.nextInt(addedSectorCount + 1));
        }
        sync();
    }

    /** Searches the current contents and every earlier version that a crash could bring back. */
    boolean containsBytes(byte[] pattern) {
        byte[] version = unsyncedWrites.isEmpty() ? bytes : bytes.clone();
        boolean found = ByteSearch.containsBytes(version, pattern);
        for (int index = unsyncedWrites.size() - 1; index >= 0 && !found; index--) {
            UnsyncedWrite write = unsyncedWrites.get(index);
            System.arraycopy(write.oldBytes, 0, version, write.offset, write.oldBytes.length);
            found = ByteSearch.containsBytes(version, pattern);
        }
        return found;
    }

    boolean isDurablyZero() {
        return unsyncedWrites.isEmpty() && Arrays.equals(bytes, new byte[bytes.length]);
    }

    SimulatedFile copyFile() {
        SimulatedFile copy = new SimulatedFile();
        copy.bytes = bytes.clone();
        copy.durableSizeBytes = durableSizeBytes;
        copy.unreadableOffsets.or(unreadableOffsets);
        copy.unsyncedWrites.addAll(unsyncedWrites);
        return copy;
    }
}
