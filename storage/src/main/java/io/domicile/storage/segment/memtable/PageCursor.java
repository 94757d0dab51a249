package io.domicile.storage.segment.memtable;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.RecordCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor over pages with ascending, disjoint key ranges. The pages must not change while it is in use. */
final class PageCursor implements RecordCursor {
    private final List<Page> pages;
    private final boolean reverse;
    private final EncodedRecord record = new EncodedRecord();
    private int pageIndex;

    /** The position between two records of the page, as the count of records before it. */
    private int position;

    /** Starts just before {@code key} in ascending order. A null key is the end. There is at least one page. */
    PageCursor(List<Page> pages, @Nullable Slice key, boolean reverse) {
        this.pages = pages;
        this.reverse = reverse;
        pageIndex = key == null ? pages.size() - 1 : findPage(pages, key);
        int index = key == null
                ? pages.get(pageIndex).getRecordCount()
                : pages.get(pageIndex).searchKey(key);
        position = index < 0 ? -index - 1 : index;
    }

    /** Returns the index of the last page that does not start after {@code key}, or 0. Only the first may be empty. */
    public static int findPage(List<Page> pages, Slice key) {
        int low = 0;
        int high = pages.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (pages.get(middle).compareKey(0, key) > 0) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        return low;
    }

    @Override
    public @Nullable EncodedRecord readNext() {
        while (position == (reverse ? 0 : pages.get(pageIndex).getRecordCount())) {
            pageIndex += reverse ? -1 : 1;
            if (pageIndex < 0 || pageIndex == pages.size()) {
                return null;
            }
            position = reverse ? pages.get(pageIndex).getRecordCount() : 0;
        }
        return pages.get(pageIndex).getRecord(reverse ? --position : position++, record);
    }
}
