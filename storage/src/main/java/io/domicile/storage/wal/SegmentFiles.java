package io.domicile.storage.wal;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.UnreadableRangeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Maps the log's offsets to segment files, each named after the offset at which it starts. The commit queue and the
 * maintenance queue use it concurrently, on disjoint ranges.
 *
 * <p>I/O is direct. So a commit's sync has no dirty pages of an erasure to flush, and a read-back reads the device.
 */
final class SegmentFiles implements AutoCloseable {
    private static final String NAME_PREFIX = "segment-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "[0-7][0-9a-f]{15}");

    private interface RangeVisitor {
        void visitRange(DiskFile file, long fileOffset, int lengthBytes);
    }

    private final Disk disk;
    private final LogSettings settings;

    /** By segment number, since the hash codes of offsets would collide. */
    private final Map<Long, DiskFile> openFiles = new ConcurrentHashMap<>();

    SegmentFiles(Disk disk, LogSettings settings) {
        this.disk = disk;
        this.settings = settings;
    }

    /** Returns the start offsets of the files in the directory, in ascending order. */
    List<Long> listSegments() {
        return disk.listFiles().stream()
                .filter(SegmentFiles::isSegmentName)
                .map(SegmentFiles::parseOffset)
                .toList();
    }

    void deleteIndexFiles() {
        disk.listFiles().stream().filter(IndexFile::isIndexName).forEach(disk::deleteFile);
    }

    boolean hasFullSize(long segmentOffset) {
        return getLengthBytes(segmentOffset) == settings.segmentBytes();
    }

    /** Returns the size of an existing segment's whole blocks. */
    int getLengthBytes(long segmentOffset) {
        try (DiskFile file = disk.openFile(getFileName(segmentOffset))) {
            return (int) Math.min(file.getSizeBytes(), settings.segmentBytes()) & -settings.blockBytes();
        }
    }

    /** Opens a segment, after creating, extending or just syncing it. Returns false if the disk is full. */
    boolean allocateSegment(long segmentOffset) {
        String name = getFileName(segmentOffset);
        if (!disk.allocateFile(name, settings.segmentBytes())) {
            return false;
        }
        // Commits may be using a short segment.
        openFiles.computeIfAbsent(getSegmentNumber(segmentOffset), _ -> disk.openDirectFile(name));
        return true;
    }

    void allocateHoles(long segmentOffset) {
        disk.allocateHoles(getFileName(segmentOffset));
    }

    void syncDirectory() {
        disk.syncDirectory();
    }

    /** Opens an existing segment for a scan. */
    void openSegment(long segmentOffset) {
        openFiles.put(getSegmentNumber(segmentOffset), disk.openFile(getFileName(segmentOffset)));
    }

    /** Opens an existing segment that {@link #hasFullSize}. */
    void openFullSegment(long segmentOffset) {
        openFiles.put(getSegmentNumber(segmentOffset), disk.openDirectFile(getFileName(segmentOffset)));
    }

    /** Moves a segment to another offset. */
    void recycleSegment(long oldOffset, long newOffset) {
        disk.renameFile(getFileName(oldOffset), getFileName(newOffset));
        // An open file probes the device by its path, to tell a media error from an outage.
        Objects.requireNonNull(openFiles.remove(getSegmentNumber(oldOffset))).close();
        openFiles.put(getSegmentNumber(newOffset), disk.openDirectFile(getFileName(newOffset)));
    }

    /** Erases the closed file at {@code spareOffset}, and opens it as the missing or short segment, with the blocks of that. */
    void replaceSegment(long segmentOffset, long spareOffset) {
        String name = getFileName(segmentOffset);
        try (DiskFile spare = disk.openFile(getFileName(spareOffset));
                DiskFile shortFile = disk.listFiles().contains(name) ? disk.openFile(name) : null) {
            eraseFileRange(spare, 0, settings.segmentBytes());
            if (shortFile != null) {
                spare.write(0, readWholeBlocks(shortFile));
                spare.sync();
            }
            disk.renameFile(getFileName(spareOffset), name);
            disk.syncDirectory();
            if (shortFile != null) {
                zeroFileRange(shortFile, 0, Math.toIntExact(shortFile.getSizeBytes()));
            }
        }
        openFiles.put(getSegmentNumber(segmentOffset), disk.openDirectFile(name));
    }

    /** Opens a short segment that has {@code lengthBytes}, and erases the rest of its file. */
    void openShortSegment(long segmentOffset, int lengthBytes) {
        String name = getFileName(segmentOffset);
        try (DiskFile file = disk.openFile(name)) {
            eraseFileRange(file, lengthBytes, Math.toIntExact(file.getSizeBytes()) - lengthBytes);
        }
        openFiles.put(getSegmentNumber(segmentOffset), disk.openDirectFile(name));
    }

    private ByteBuffer readWholeBlocks(DiskFile file) {
        ByteBuffer blocks = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()) & -settings.blockBytes());
        readBlocks(file, 0, blocks);
        return blocks.clear();
    }

    /** Deletes a segment that is durably zero. */
    void deleteSegment(long segmentOffset) {
        Objects.requireNonNull(openFiles.remove(getSegmentNumber(segmentOffset)))
                .close();
        disk.deleteFile(getFileName(segmentOffset));
    }

    /** Erases and deletes a file that is not part of the log, whatever its size. */
    void removeStaleSegment(long segmentOffset) {
        try (DiskFile file = disk.openFile(getFileName(segmentOffset))) {
            eraseFileRange(file, 0, Math.toIntExact(file.getSizeBytes()));
        }
        disk.deleteFile(getFileName(segmentOffset));
    }

    /** Reads whole blocks, and fills each unreadable one with {@link Sectors#UNREADABLE_BYTE}. */
    void read(long offset, ByteBuffer target) {
        visitRanges(
                offset,
                offset + target.remaining(),
                (file, fileOffset, lengthBytes) -> readBlocks(file, fileOffset, takeSlice(target, lengthBytes)));
    }

    void write(long offset, ByteBuffer source) {
        visitRanges(
                offset,
                offset + source.remaining(),
                (file, fileOffset, lengthBytes) -> file.write(fileOffset, takeSlice(source, lengthBytes)));
    }

    void syncRange(long startOffset, long endOffset) {
        visitRanges(startOffset, endOffset, (file, _, _) -> file.sync());
    }

    /** Overwrites a range with zeros and syncs it. */
    void zeroRange(long startOffset, long endOffset) {
        visitRanges(startOffset, endOffset, this::zeroFileRange);
    }

    /** Overwrites a range with zeros, syncs it and reads it back. */
    void eraseRange(long startOffset, long endOffset) {
        visitRanges(startOffset, endOffset, this::eraseFileRange);
    }

    @Override
    public void close() {
        openFiles.values().forEach(DiskFile::close);
    }

    private void readBlocks(DiskFile file, long fileOffset, ByteBuffer target) {
        try {
            file.read(fileOffset, target);
        } catch (UnreadableRangeException e) {
            int blockBytes = settings.blockBytes();
            if (target.capacity() == blockBytes) {
                Arrays.fill(
                        target.array(),
                        target.arrayOffset(),
                        target.arrayOffset() + blockBytes,
                        Sectors.UNREADABLE_BYTE);
                return;
            }
            for (int index = 0; index < target.capacity(); index += blockBytes) {
                readBlocks(file, fileOffset + index, target.slice(index, blockBytes));
            }
        }
    }

    /** Writes one transfer at a time, since a commit waits in the device's queue behind each request. */
    private void zeroFileRange(DiskFile file, long fileOffset, int lengthBytes) {
        for (int zeroedBytes = 0; zeroedBytes < lengthBytes; zeroedBytes += settings.getTransferBytes()) {
            file.writeZeros(fileOffset + zeroedBytes, Math.min(settings.getTransferBytes(), lengthBytes - zeroedBytes));
        }
        file.sync();
    }

    private void eraseFileRange(DiskFile file, long fileOffset, int lengthBytes) {
        zeroFileRange(file, fileOffset, lengthBytes);
        byte[] bytes = new byte[Math.min(lengthBytes, settings.getTransferBytes())];
        for (int verifiedBytes = 0; verifiedBytes < lengthBytes; verifiedBytes += bytes.length) {
            int byteCount = Math.min(bytes.length, lengthBytes - verifiedBytes);
            file.readFromDevice(fileOffset + verifiedBytes, ByteBuffer.wrap(bytes, 0, byteCount));
            if (!Sectors.isFilledWith(bytes, 0, byteCount, (byte) 0)) {
                throw new UncheckedIOException(new IOException(
                        "A log segment is not zero after erasure, near file offset " + (fileOffset + verifiedBytes)));
            }
        }
    }

    private void visitRanges(long startOffset, long endOffset, RangeVisitor visitor) {
        for (long offset = startOffset; offset < endOffset; ) {
            long segmentOffset = settings.getSegmentStart(offset);
            int lengthBytes = (int) (Math.min(endOffset, segmentOffset + settings.segmentBytes()) - offset);
            visitor.visitRange(
                    Objects.requireNonNull(openFiles.get(getSegmentNumber(segmentOffset))),
                    offset - segmentOffset,
                    lengthBytes);
            offset += lengthBytes;
        }
    }

    private long getSegmentNumber(long offset) {
        return offset / settings.segmentBytes();
    }

    private static ByteBuffer takeSlice(ByteBuffer buffer, int lengthBytes) {
        ByteBuffer slice = buffer.slice(buffer.position(), lengthBytes);
        buffer.position(buffer.position() + lengthBytes);
        return slice;
    }

    static String getFileName(long segmentOffset) {
        return NAME_PREFIX + HexFormat.of().toHexDigits(segmentOffset);
    }

    static boolean isSegmentName(String fileName) {
        return NAME_PATTERN.matcher(fileName).matches();
    }

    static long parseOffset(String fileName) {
        return HexFormat.fromHexDigitsToLong(fileName.substring(NAME_PREFIX.length()));
    }
}
