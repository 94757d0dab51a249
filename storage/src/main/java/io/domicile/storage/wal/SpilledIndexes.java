package io.domicile.storage.wal;

import io.domicile.storage.disk.Disk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves the indexes of retained segments into {@link IndexFile}s and back, so that neither the heap nor an erasure's
 * search grows with the retained log. Only the maintenance queue calls it.
 */
final class SpilledIndexes {
    private final Disk disk;
    private final LogSettings settings;
    private final SegmentIndexes indexes;
    private final NavigableMap<Long, IndexFile> filesByOffset = new TreeMap<>();

    SpilledIndexes(Disk disk, LogSettings settings, SegmentIndexes indexes) {
        this.disk = disk;
        this.settings = settings;
        this.indexes = indexes;
    }

    boolean hasFiles() {
        return !filesByOffset.isEmpty();
    }

    /** Writes the files that fit into a range of whole, truncated segments. Its first segments are reused next, and get none. */
    void spillIndexes(long startOffset, long endOffset) {
        long spanBytes = settings.getIndexFileSpanBytes();
        long offset = Math.max(startOffset, filesByOffset.isEmpty() ? 0 : filesByOffset.lastKey()) + spanBytes;
        for (; offset + spanBytes <= endOffset; offset += spanBytes) {
            SortedMap<Long, OwnerIndex> spilled = indexes.current().subMap(offset, offset + spanBytes);
            IndexFile file = IndexFile.tryCreate(disk, settings, offset, collectSortedRows(offset, spilled));
            if (file == null) {
                return;
            }
            filesByOffset.put(offset, file);
            spilled.clear();
        }
    }

    /** Loads the index of the segment at {@code segmentOffset}, and the others of its file, unless it is in memory. */
    void restoreIndexes(long segmentOffset) {
        IndexFile file = findFile(segmentOffset);
        if (file == null) {
            return;
        }
        OwnerIndex[] restored = new OwnerIndex[(int) (settings.getIndexFileSpanBytes() / settings.segmentBytes())];
        Arrays.setAll(restored, _ -> new OwnerIndex());
        boolean isIntact = file.tryVisitAllRows(row -> {
            int segmentIndex = OwnerIndex.getBlockIndex(row) / getBlocksPerSegment();
            restored[segmentIndex].addRow(row - (long) segmentIndex * getBlocksPerSegment());
        });
        for (int index = 0; index < restored.length; index++) {
            indexes.current()
                    .put(
                            file.getStartOffset() + (long) index * settings.segmentBytes(),
                            isIntact ? restored[index] : OwnerIndex.createUnknown(getBlocksPerSegment()));
        }
        filesByOffset.remove(file.getStartOffset());
        file.deleteFile();
    }

    /** Returns the first segment from {@code minOffset} on whose index is in a file, or {@link Erasure#COMPLETE}. */
    long findNextSegment(long minOffset) {
        if (minOffset == Erasure.COMPLETE) {
            return minOffset;
        }
        long segmentOffset = settings.getSegmentStart(minOffset + settings.segmentBytes() - 1);
        return findFile(segmentOffset) != null
                ? segmentOffset
                : Objects.requireNonNullElse(filesByOffset.ceilingKey(segmentOffset), Erasure.COMPLETE);
    }

    /** Returns the blocks of a segment that {@code erasure} must read: none without a file, and all if that is damaged. */
    BitSet findBlocks(long segmentOffset, Erasure erasure) {
        IndexFile file = findFile(segmentOffset);
        if (file == null) {
            return new BitSet();
        }
        if (erasure.searchedFileOffset != file.getStartOffset()) {
            erasure.searchedFileOffset = file.getStartOffset();
            searchFile(file, erasure);
        }
        int firstIndex = (int) ((segmentOffset - file.getStartOffset()) / settings.blockBytes());
        return erasure.searchedBlockIndexes.get(firstIndex, firstIndex + getBlocksPerSegment());
    }

    private void searchFile(IndexFile file, Erasure erasure) {
        BitSet blockIndexes = erasure.searchedBlockIndexes;
        blockIndexes.clear();
        boolean isSearched = !erasure.selectsRange()
                && file.tryVisitRows(erasure.listOwnerHashes(), row -> {
                    if (erasure.selectFragment(row >>> OwnerIndex.BLOCK_INDEX_BITS)) {
                        blockIndexes.set(OwnerIndex.getBlockIndex(row));
                    }
                });
        if (!isSearched) {
            blockIndexes.set(0, (int) (settings.getIndexFileSpanBytes() / settings.blockBytes()));
        }
    }

    private long[] collectSortedRows(long startOffset, Map<Long, OwnerIndex> indexesByOffset) {
        LongArrayList rows = new LongArrayList();
        indexesByOffset.forEach((offset, index) ->
                index.visitRows(row -> rows.add(row + (offset - startOffset) / settings.blockBytes())));
        long[] sortedRows = rows.toLongArray();
        Arrays.sort(sortedRows);
        return sortedRows;
    }

    private @Nullable IndexFile findFile(long segmentOffset) {
        Map.Entry<Long, IndexFile> entry = filesByOffset.floorEntry(segmentOffset);
        return entry != null && segmentOffset - entry.getKey() < settings.getIndexFileSpanBytes()
                ? entry.getValue()
                : null;
    }

    private int getBlocksPerSegment() {
        return settings.segmentBytes() / settings.blockBytes();
    }
}
