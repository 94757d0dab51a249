package io.domicile.storage.wal;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.RedundantFiles;
import io.domicile.storage.wal.Manifest.StreamStart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stores the manifest in two files that are overwritten one after the other. That needs no free space, and either file
 * is enough: the log acts on a manifest only after both hold it. While a full disk has no space for a lost file, the
 * other is used alone. Its write lies within one sector, and a torn one would be reported as damage.
 *
 * <p>In every format version, a file starts with the magic number and the version, and ends with its checksum.
 */
final class ManifestFiles {
    /** It covers the schema of the records too. */
    static final int FORMAT_VERSION = 6;

    /** From version 5 on, the log records its stores' commit numbers. That version has a subset of the records' fields. */
    private static final int FIRST_COMMIT_NUMBER_VERSION = 5;

    /** Version 4 has the present blocks, no synced offset, and a subset of the record types and fields. */
    private static final int FIRST_BLOCK_VERSION = 4;

    /** Versions 2 and 3 have the frames of {@link LegacyFrameReader}, and a subset of the record types and fields. */
    private static final int OLDEST_FORMAT_VERSION = 2;

    private static final List<String> FILE_NAMES = List.of("manifest-0", "manifest-1");
    private static final int MAGIC = 0x444D574C;
    private static final int FILE_BYTES = 64;
    private static final int MAX_FILE_BYTES = 4096;

    /** Each stream after the first adds its start offset and position. */
    private static final int STREAM_BYTES = 2 * Long.BYTES;

    /** It shares 8 bytes with the legacy end offset for the first stream, and with the start offset for the others. */
    private static final long DAMAGED_FLAG = Manifest.UNKNOWN_OFFSET + 1;

    /** The number of streams after the first lies above the first stream's flag. */
    private static final int STREAM_COUNT_SHIFT = Long.numberOfTrailingZeros(DAMAGED_FLAG) + 1;

    private record Copy(int formatVersion, long revision, Manifest manifest) {}

    private final Disk disk;
    private final LogSettings settings;
    private List<String> writeOrder = FILE_NAMES;
    private long revision;

    /** The copies that are missing or short, because the disk is full. */
    private List<String> missingNames = FILE_NAMES;

    ManifestFiles(Disk disk, LogSettings settings) {
        this.disk = disk;
        this.settings = settings;
    }

    /** Returns the newest valid manifest, or null if there is none. Throws if it is unreadable or has another format. */
    @Nullable
    Manifest readManifest() {
        Map<String, Copy> copies = readCopies();
        Manifest newestManifest = null;
        for (String name : FILE_NAMES) {
            Copy copy = copies.get(name);
            if (copy != null && copy.revision > revision) {
                revision = copy.revision;
                newestManifest = copy.manifest;
                // The copy that is known to be valid is overwritten last.
                writeOrder = name.equals(FILE_NAMES.getLast()) ? FILE_NAMES : FILE_NAMES.reversed();
            }
        }
        return newestManifest;
    }

    boolean lacksCommitNumbers() {
        return readCopies().values().stream()
                .max(Comparator.comparingLong(Copy::revision))
                .filter(copy -> copy.formatVersion < FIRST_COMMIT_NUMBER_VERSION)
                .isPresent();
    }

    private Map<String, Copy> readCopies() {
        List<String> fileNames = disk.listFiles();
        return RedundantFiles.readValidCopies(FILE_NAMES, name -> fileNames.contains(name) ? readCopy(name) : null);
    }

    /** Returns whether the file is a copy of the manifest whose checksum covers all its bytes. */
    boolean isIntactCopy(String name, long sizeBytes) {
        return FILE_NAMES.contains(name) && sizeBytes <= MAX_FILE_BYTES && readCopy(name) != null;
    }

    /** Creates the copies that are missing or short, as far as the disk has space. Returns false if there is none. */
    boolean tryAllocateCopies(int streamCount) {
        List<String> stillMissingNames = new ArrayList<>();
        for (String name : missingNames) {
            if (!disk.allocateFile(name, FILE_BYTES + STREAM_BYTES * (streamCount - 1L))) {
                stillMissingNames.add(name);
            }
        }
        if (stillMissingNames.size() < missingNames.size()) {
            disk.syncDirectory();
            missingNames = stillMissingNames;
        }
        return missingNames.size() < FILE_NAMES.size();
    }

    void writeManifest(Manifest manifest) {
        if (!tryAllocateCopies(manifest.starts().size())) {
            throw new UncheckedIOException(new IOException("No space is left for the log's files " + FILE_NAMES));
        }
        revision++;
        for (String name : writeOrder) {
            if (missingNames.contains(name)) {
                continue;
            }
            try (DiskFile file = disk.openFile(name)) {
                file.write(0, encodeManifest(manifest, (int) Math.min(file.getSizeBytes(), MAX_FILE_BYTES)));
                file.sync();
            }
        }
    }

    private ByteBuffer encodeManifest(Manifest manifest, int fileBytes) {
        StreamStart first = manifest.starts().getFirst();
        List<StreamStart> others =
                manifest.starts().subList(1, manifest.starts().size());
        ByteBuffer buffer = ByteBuffer.allocate(fileBytes)
                .putInt(MAGIC)
                .putInt(FORMAT_VERSION)
                .put(encodeSize(settings.sectorBytes()))
                .put(encodeSize(settings.blockBytes()))
                .putShort(encodeSize(settings.segmentBytes()))
                .putLong(manifest.syncedOffset())
                .putLong(revision)
                .putLong(first.offset())
                .putLong(first.position())
                .putLong(manifest.endOffset())
                .putLong(((long) others.size() << STREAM_COUNT_SHIFT)
                        | encodeDamage(first)
                        | manifest.legacyEndOffset());
        others.forEach(
                start -> buffer.putLong(encodeDamage(start) | start.offset()).putLong(start.position()));
        return buffer.putInt(fileBytes - Integer.BYTES, computeChecksum(buffer)).clear();
    }

    /** The exponents leave room for the synced offset in a file of the earlier versions' size. */
    private static byte encodeSize(int sizeBytes) {
        return (byte) Integer.numberOfTrailingZeros(sizeBytes);
    }

    private static long encodeDamage(StreamStart start) {
        return start.damaged() ? DAMAGED_FLAG : 0;
    }

    private @Nullable Copy readCopy(String name) {
        ByteBuffer buffer;
        try (DiskFile file = disk.openFile(name)) {
            buffer = ByteBuffer.allocate((int) Math.min(file.getSizeBytes(), MAX_FILE_BYTES));
            // After a failed sync, the page cache can show a copy that the device lacks.
            file.readFromDevice(0, buffer);
        }
        if (buffer.flip().limit() < FILE_BYTES
                || buffer.getInt() != MAGIC
                || buffer.getInt(buffer.limit() - Integer.BYTES) != computeChecksum(buffer)) {
            return null;
        }
        int formatVersion = buffer.getInt();
        if (formatVersion < OLDEST_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException("The write-ahead log has format version " + formatVersion
                    + ", but this release reads only versions " + OLDEST_FORMAT_VERSION + " to " + FORMAT_VERSION);
        }
        boolean hasSyncedOffset = formatVersion > FIRST_BLOCK_VERSION;
        List<Integer> storedSizes = hasSyncedOffset
                ? List.of(1 << buffer.get(), 1 << buffer.get(), 1 << buffer.getShort())
                : List.of(buffer.getInt(), buffer.getInt(), buffer.getInt());
        long syncedOffset = hasSyncedOffset ? buffer.getLong() : 0;
        List<Integer> expectedSizes = List.of(settings.sectorBytes(), settings.blockBytes(), settings.segmentBytes());
        if (!storedSizes.equals(expectedSizes)) {
            throw new IllegalStateException("The write-ahead log has sector, block and segment sizes " + storedSizes
                    + ", but the settings have " + expectedSizes);
        }
        long copyRevision = buffer.getLong();
        long startOffset = buffer.getLong();
        long startPosition = buffer.getLong();
        long endOffset = buffer.getLong();
        long packed = buffer.getLong();
        long legacyEndOffset =
                formatVersion < FIRST_BLOCK_VERSION ? Manifest.UNKNOWN_OFFSET : packed & Manifest.UNKNOWN_OFFSET;
        List<StreamStart> starts = new ArrayList<>();
        starts.add(new StreamStart(startOffset, startPosition, (packed & DAMAGED_FLAG) != 0));
        while (starts.size() <= packed >>> STREAM_COUNT_SHIFT) {
            long packedOffset = buffer.getLong();
            starts.add(new StreamStart(
                    packedOffset & ~DAMAGED_FLAG, buffer.getLong(), (packedOffset & DAMAGED_FLAG) != 0));
        }
        return new Copy(
                formatVersion,
                copyRevision,
                new Manifest(List.copyOf(starts), endOffset, legacyEndOffset, syncedOffset));
    }

    private static int computeChecksum(ByteBuffer buffer) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.array(), 0, buffer.capacity() - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
