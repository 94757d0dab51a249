package io.domicile.storage.segment.memtable;

import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sorted mutations of one customer that are not in a run yet, in pages. A large record has a page of its own. */
public final class Memtable {
    /** The page's object, its array's header and its list element. */
    private static final int PAGE_OVERHEAD_BYTES = 48;

    private final int maxPageBytes;

    /** In key order. None is empty. */
    private final List<Page> pages = new ArrayList<>(1);

    private long encodedBytes;
    private long memoryBytes;

    public Memtable(int maxPageBytes) {
        this.maxPageBytes = maxPageBytes;
    }

    /** Adds a copy of {@code page} to an empty memtable. */
    public void addPage(Page page) {
        if (page.getRecordCount() > 0) {
            insertPage(0, page.copyPage());
            for (int index = 0; index < page.getRecordCount(); index++) {
                encodedBytes += page.getRecord(index).getLengthBytes();
            }
        }
    }

    /** Adds or replaces a record, given as a result of {@link Page#encodeRecord}. A large one is never copied. */
    public void putRecord(Page source) {
        EncodedRecord record = source.getRecord(0);
        encodedBytes += record.getLengthBytes();
        if (pages.isEmpty()) {
            insertPage(0, source);
            return;
        }
        byte[] key = record.copyKey();
        int pageIndex = PageCursor.findPage(pages, key);
        int searchResult = pages.get(pageIndex).searchKey(key);
        if (searchResult >= 0) {
            encodedBytes -= pages.get(pageIndex).getRecord(searchResult).getLengthBytes();
        } else if (isLarge(pages.get(pageIndex))) {
            // The record goes before or after the large one, into the next page if that is small.
            pageIndex += searchResult == -1 ? 0 : 1;
            searchResult = -1;
            if (pageIndex == pages.size() || isLarge(pages.get(pageIndex))) {
                insertPage(pageIndex, source);
                return;
            }
        }
        if (isLarge(pages.get(pageIndex)) || !pages.get(pageIndex).tryPutRecord(searchResult, record)) {
            rebuildPage(pageIndex, searchResult, source);
        }
    }

    public @Nullable EncodedRecord findRecord(byte[] key) {
        return pages.isEmpty()
                ? null
                : pages.get(PageCursor.findPage(pages, key)).findRecord(key);
    }

    /** Opens a cursor over a memtable that is not empty. The arguments are those of {@link PageCursor}. */
    public RecordCursor openCursor(byte @Nullable [] startKey, boolean reverse) {
        return new PageCursor(pages, startKey, reverse);
    }

    public boolean isEmpty() {
        return pages.isEmpty();
    }

    public byte[] getFirstKey() {
        return pages.getFirst().getRecord(0).copyKey();
    }

    public byte[] getLastKey() {
        return pages.getLast().getRecord(pages.getLast().getRecordCount() - 1).copyKey();
    }

    public long getEncodedBytes() {
        return encodedBytes;
    }

    public long getMemoryBytes() {
        return memoryBytes;
    }

    private boolean isLarge(Page page) {
        return page.getCapacityBytes() > maxPageBytes;
    }

    private void rebuildPage(int pageIndex, int searchResult, Page source) {
        Page page = pages.remove(pageIndex);
        memoryBytes -= PAGE_OVERHEAD_BYTES + page.getCapacityBytes();
        List<EncodedRecord> records = new ArrayList<>(page.getRecordCount() + 1);
        for (int index = 0; index < page.getRecordCount(); index++) {
            records.add(page.getRecord(index));
        }
        int recordIndex = searchResult < 0 ? -searchResult - 1 : searchResult;
        if (searchResult >= 0) {
            records.remove(recordIndex);
        }
        if (isLarge(source)) {
            insertRecords(pageIndex, records.subList(recordIndex, records.size()));
            insertPage(pageIndex, source);
            insertRecords(pageIndex, records.subList(0, recordIndex));
        } else {
            records.add(recordIndex, source.getRecord(0));
            insertRecords(pageIndex, records);
        }
    }

    /** Inserts sorted records as pages that have room for more, halving the list until each part fits. */
    private void insertRecords(int pageIndex, List<EncodedRecord> records) {
        if (records.isEmpty()) {
            return;
        }
        int liveBytes = Page.HEADER_BYTES;
        for (EncodedRecord record : records) {
            liveBytes += Page.computeSizeBytes(record);
        }
        if (liveBytes > maxPageBytes - maxPageBytes / 4 && records.size() > 1) {
            insertRecords(pageIndex, records.subList(records.size() / 2, records.size()));
            insertRecords(pageIndex, records.subList(0, records.size() / 2));
            return;
        }
        Page page = new Page(Math.max(liveBytes, Math.min(2 * liveBytes, maxPageBytes)));
        records.forEach(page::appendRecord);
        insertPage(pageIndex, page);
    }

    private void insertPage(int pageIndex, Page page) {
        pages.add(pageIndex, page);
        memoryBytes += PAGE_OVERHEAD_BYTES + page.getCapacityBytes();
    }
}
