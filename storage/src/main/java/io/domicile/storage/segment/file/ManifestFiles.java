package io.domicile.storage.segment.file;

import com.google.protobuf.ByteString;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.RedundantFiles;
import io.domicile.storage.segment.format.Manifest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The two copies of the manifest. A commit writes and syncs one after the other, so a torn or corrupt copy never loses
 * a completed commit.
 */
public final class ManifestFiles {
    public static final List<String> NAMES = List.of("manifest-a", "manifest-b");

    private static final int GROWTH_FACTOR = 2;

    /** An open that forgets the purges keeps the commit number. */
    private static final Comparator<Manifest> WRITE_ORDER = Comparator.comparingLong(Manifest::commitNumber)
            .thenComparing(Manifest::purgedSegmentId, Comparator.reverseOrder());

    private record Repair(ByteString bytes, List<String> orderedNames) {}

    private final Disk disk;
    /** The size of both files; 0 until they hold a valid manifest. */
    private int capacityBytes;

    private @Nullable Repair pendingRepair;

    public ManifestFiles(Disk disk) {
        this.disk = disk;
    }

    /** Returns an upper bound of the space that {@link #reserveSpace} takes. */
    static long computeReservedBytes(int segmentCount) {
        return (long) NAMES.size() * GROWTH_FACTOR * Manifest.computeSizeBytes(segmentCount);
    }

    /**
     * Returns the newest valid manifest, after making it durable in both copies. Without space for that, {@link
     * #lacksCopy} holds.
     *
     * @param forgetsPurges sets its {@link Manifest#purgedSegmentId} to 0
     */
    public @Nullable Manifest recoverManifest(List<String> fileNames, boolean forgetsPurges) {
        Map<String, Manifest> copies = readValidCopies(fileNames);
        String newestName = NAMES.stream()
                .filter(copies::containsKey)
                .max(Comparator.comparing(name -> Objects.requireNonNull(copies.get(name)), WRITE_ORDER))
                .orElse(null);
        if (newestName == null) {
            return null;
        }
        String otherName = NAMES.get(1 - NAMES.indexOf(newestName));
        Manifest newest = Objects.requireNonNull(copies.get(newestName));
        Manifest other = copies.get(otherName);
        // A single copy is never overwritten, so an earlier open may have been unable to record forgetsPurges.
        if (forgetsPurges || other == null) {
            newest = new Manifest(newest.commitNumber(), newest.nextSegmentId(), 0, newest.segments());
        }
        // The newest copy is written too: a torn write may have left rows of a longer manifest after it.
        pendingRepair = new Repair(ByteString.copyFrom(newest.encode()), List.of(otherName, newestName));
        if (!repairCopies()) {
            disk.syncDirectory();
            if (other != null && other.commitNumber() < newest.commitNumber()) {
                // The next open must find a single copy.
                writeCopy(otherName, new byte[0]);
            }
        }
        return newest;
    }

    /** Writes an empty manifest unless a valid one exists. Returns false if the disk is full. */
    public static boolean createIfAbsent(Disk disk) {
        ManifestFiles files = new ManifestFiles(disk);
        return files.readManifest(disk.listFiles()) != null || files.reserveSpace(0);
    }

    /** Returns whether a copy is missing or too short. A torn commit would then lose the only one. */
    boolean lacksCopy() {
        return pendingRepair != null;
    }

    /** Writes the recovered manifest to both copies, while {@link #lacksCopy} holds. Returns false if the disk is full. */
    boolean repairCopies() {
        Repair repair = Objects.requireNonNull(pendingRepair);
        if (!allocateCopies(repair.bytes.size())) {
            return false;
        }
        capacityBytes = repair.bytes.size();
        repair.orderedNames.forEach(name -> writeCopy(name, repair.bytes.toByteArray()));
        pendingRepair = null;
        return true;
    }

    /**
     * Makes room for a manifest of {@code segmentCount} segments, so that a commit needs no free space. The first call
     * writes an empty manifest, so that segment files without a manifest always mean damage.
     *
     * @return false if the disk is full
     */
    boolean reserveSpace(int segmentCount) {
        int requiredBytes = Manifest.computeSizeBytes(segmentCount);
        if (requiredBytes <= capacityBytes) {
            return true;
        }
        boolean hasGrown = allocateCopies(GROWTH_FACTOR * requiredBytes);
        // After an open, the files can be larger than capacityBytes.
        if (!hasGrown && !allocateCopies(requiredBytes)) {
            return false;
        }
        if (capacityBytes == 0) {
            writeManifest(Manifest.EMPTY);
        }
        capacityBytes = hasGrown ? GROWTH_FACTOR * requiredBytes : requiredBytes;
        return true;
    }

    void writeManifest(Manifest manifest) {
        byte[] bytes = manifest.encode();
        NAMES.forEach(name -> writeCopy(name, bytes));
    }

    private boolean allocateCopies(int sizeBytes) {
        for (String name : NAMES) {
            if (!disk.allocateFile(name, sizeBytes)) {
                return false;
            }
        }
        disk.syncDirectory();
        return true;
    }

    /** Returns the newest valid manifest, and changes nothing. */
    public @Nullable Manifest readManifest(List<String> fileNames) {
        return readValidCopies(fileNames).values().stream()
                .max(Comparator.comparingLong(Manifest::commitNumber))
                .orElse(null);
    }

    private Map<String, Manifest> readValidCopies(List<String> fileNames) {
        return RedundantFiles.readValidCopies(NAMES, name -> fileNames.contains(name) ? readCopy(name) : null);
    }

    private @Nullable Manifest readCopy(String name) {
        try (DiskFile file = disk.openFile(name)) {
            // A killed process may have left the copy in the page cache only.
            file.sync();
            ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
            // After a failed sync, the page cache can show a valid copy where the device has a torn one.
            file.readFromDevice(0, buffer);
            return Manifest.decode(buffer.array());
        }
    }

    private void writeCopy(String name, byte[] bytes) {
        try (DiskFile file = disk.openFile(name)) {
            // The padding overwrites the rows of a longer manifest, which an audit could not attribute.
            file.write(0, ByteBuffer.wrap(Arrays.copyOf(bytes, Math.toIntExact(file.getSizeBytes()))));
            file.sync();
        }
    }
}
