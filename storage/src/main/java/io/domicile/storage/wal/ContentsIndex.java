package io.domicile.storage.wal;

import io.domicile.protocol.Digest;
import io.domicile.storage.WriteAheadLog.Contents;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.function.Consumer;

/** Locates the contents that one batch wrote. It has no object per record, and is immutable once the batch is durable. */
final class ContentsIndex {
    /** A range of log offsets. It includes the headers of the sectors that it crosses. */
    record Range(long startOffset, long endOffset) {}

    /** A row holds both halves of the digest, the start offset, and the generation packed with the length. */
    private static final int ROW_LONGS = 4;

    private final LongArrayList rows = new LongArrayList();
    private long endOffset;

    void addContents(Contents contents, long startOffset, long contentsEndOffset) {
        rows.add(contents.owner().high());
        rows.add(contents.owner().low());
        rows.add(startOffset);
        rows.add((long) contents.generation() << Integer.SIZE | (contentsEndOffset - startOffset));
        endOffset = contentsEndOffset;
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** Returns the offset at which the last contents end. */
    long getEndOffset() {
        return endOffset;
    }

    /** Visits, in ascending order, the contents whose generation is below their owner's in {@code generations}. */
    void visitSuperseded(Map<Digest, Integer> generations, Consumer<Range> visitor) {
        for (int index = 0; index < rows.size(); index += ROW_LONGS) {
            Integer generation = generations.get(new Digest(rows.getLong(index), rows.getLong(index + 1)));
            long startOffset = rows.getLong(index + 2);
            long packed = rows.getLong(index + 3);
            if (generation != null && Integer.compareUnsigned((int) (packed >>> Integer.SIZE), generation) < 0) {
                visitor.accept(new Range(startOffset, startOffset + (int) packed));
            }
        }
    }
}
