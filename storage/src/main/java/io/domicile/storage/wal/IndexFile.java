package io.domicile.storage.wal;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.UnreadableRangeException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OwnerIndex} rows of consecutive retained segments, sorted, with block indexes that count from the first
 * segment. A page is one block: a checksum, the number of rows, and the rows. Memory holds only the first row of each page.
 * An open deletes these files. Only the maintenance queue calls an instance.
 */
final class IndexFile {
    private static final String NAME_PREFIX = "index-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "[0-7][0-9a-f]{15}");
    private static final int PAGE_HEADER_BYTES = 2 * Integer.BYTES;

    private final Disk disk;
    private final int pageBytes;
    private final long startOffset;
    private final long[] firstRowsByPage;

    private IndexFile(Disk disk, int pageBytes, long startOffset, int rowCount) {
        this.disk = disk;
        this.pageBytes = pageBytes;
        this.startOffset = startOffset;
        firstRowsByPage = new long[Math.max(1, Math.ceilDiv(rowCount, getRowsPerPage()))];
    }

    /** Writes the file for the segments from {@code startOffset} on, or returns null if the disk is full. */
    static @Nullable IndexFile tryCreate(Disk disk, LogSettings settings, long startOffset, long[] sortedRows) {
        IndexFile index = new IndexFile(disk, settings.blockBytes(), startOffset, sortedRows.length);
        if (!disk.reserveFile(index.getName(), (long) index.firstRowsByPage.length * index.pageBytes)) {
            return null;
        }
        index.writePages(sortedRows, ByteBuffer.allocate(settings.getTransferBytes()));
        return index;
    }

    static boolean isIndexName(String fileName) {
        return NAME_PATTERN.matcher(fileName).matches();
    }

    /** Returns whether {@code page} was written at {@code fileOffset} of the index file {@code fileName}. */
    static boolean isIntactPage(String fileName, long fileOffset, ByteBuffer page) {
        long startOffset = HexFormat.fromHexDigitsToLong(fileName.substring(NAME_PREFIX.length()));
        return page.getInt(0) == computeChecksum(page, startOffset + fileOffset);
    }

    long getStartOffset() {
        return startOffset;
    }

    /** Visits at least the rows of {@code ownerHashes}. Returns false if a page is damaged. */
    boolean tryVisitRows(long[] ownerHashes, LongConsumer visitor) {
        BitSet pageIndexes = new BitSet();
        for (long ownerHash : ownerHashes) {
            long firstRow = ownerHash << OwnerIndex.BLOCK_INDEX_BITS;
            pageIndexes.set(findPage(firstRow), findPage(firstRow | OwnerIndex.BLOCK_INDEX_MASK) + 1);
        }
        return tryVisitPages(pageIndexes, visitor);
    }

    /** Returns false if a page is damaged. */
    boolean tryVisitAllRows(LongConsumer visitor) {
        BitSet pageIndexes = new BitSet();
        pageIndexes.set(0, firstRowsByPage.length);
        return tryVisitPages(pageIndexes, visitor);
    }

    void deleteFile() {
        disk.deleteFile(getName());
    }

    private void writePages(long[] rows, ByteBuffer transfer) {
        try (DiskFile file = disk.openFile(getName())) {
            long fileOffset = 0;
            for (int pageIndex = 0; pageIndex < firstRowsByPage.length; pageIndex++) {
                int firstIndex = pageIndex * getRowsPerPage();
                int rowCount = Math.min(getRowsPerPage(), rows.length - firstIndex);
                ByteBuffer page = ByteBuffer.allocate(pageBytes).putInt(0).putInt(rowCount);
                page.asLongBuffer().put(rows, firstIndex, rowCount);
                firstRowsByPage[pageIndex] = page.getLong(PAGE_HEADER_BYTES);
                page.putInt(0, computeChecksum(page, startOffset + (long) pageIndex * pageBytes));
                if (!transfer.put(page.clear()).hasRemaining() || pageIndex + 1 == firstRowsByPage.length) {
                    file.write(fileOffset, transfer.flip());
                    file.startWriteback();
                    fileOffset += transfer.clear().capacity();
                }
            }
            file.sync();
        }
    }

    private int findPage(long row) {
        int result = Arrays.binarySearch(firstRowsByPage, row);
        return result >= 0 ? result : Math.max(0, -result - 2);
    }

    private boolean tryVisitPages(BitSet pageIndexes, LongConsumer visitor) {
        ByteBuffer page = ByteBuffer.allocate(pageBytes);
        try (DiskFile file = disk.openFile(getName())) {
            for (int index = pageIndexes.nextSetBit(0); index >= 0; index = pageIndexes.nextSetBit(index + 1)) {
                long fileOffset = (long) index * pageBytes;
                file.read(fileOffset, page.clear());
                if (page.getInt(0) != computeChecksum(page, startOffset + fileOffset)) {
                    return false;
                }
                for (int rowIndex = 0; rowIndex < page.getInt(Integer.BYTES); rowIndex++) {
                    visitor.accept(page.getLong(PAGE_HEADER_BYTES + rowIndex * Long.BYTES));
                }
            }
            return true;
        } catch (UnreadableRangeException e) {
            return false;
        }
    }

    private int getRowsPerPage() {
        return (pageBytes - PAGE_HEADER_BYTES) / Long.BYTES;
    }

    private String getName() {
        return NAME_PREFIX + HexFormat.of().toHexDigits(startOffset);
    }

    /** Includes {@code address}, so that a misdirected write is invalid. */
    private static int computeChecksum(ByteBuffer page, long address) {
        CRC32C checksum = new CRC32C();
        checksum.update(page.array(), Integer.BYTES, page.capacity() - Integer.BYTES);
        return (int) checksum.getValue() ^ Long.hashCode(address);
    }
}
