package io.domicile.storage.segment.memtable;

import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.RecordCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sorted mutations of one customer that are not in a run yet, in pages. A large record has a page of its own. */
public final class Memtable {
    /** The page's object, its array's header and its list element. */
    private static final int PAGE_OVERHEAD_BYTES = 48;

    /** The first page has at least this fraction of the largest size. */
    private static final int FIRST_PAGE_DIVISOR = 8;

    private final int maxPageBytes;

    /** In key order. None is empty. */
    private final List<Page> pages = new ArrayList<>(1);

    /** An empty page that {@link #clear} has kept. */
    private @Nullable Page sparePage;

    private long encodedBytes;
    private long memoryBytes;
    private int maxRecordBytes;
    private boolean hasUnversionedRecord;

    public Memtable(int maxPageBytes) {
        this.maxPageBytes = maxPageBytes;
    }

    /** Adds copies of all records of {@code source} to an empty memtable, whose pages are at least as large. */
    public void copyRecords(Memtable source) {
        if (source.memoryBytes > maxPageBytes) {
            source.pages.forEach(page -> insertPage(pages.size(), page.copyPage()));
        } else if (!source.isEmpty()) {
            Page target = addFirstPage((int) source.memoryBytes);
            for (Page page : source.pages) {
                target.appendRecords(page, 0, page.getRecordCount());
            }
        }
        encodedBytes = source.encodedBytes;
        maxRecordBytes = source.maxRecordBytes;
        hasUnversionedRecord = source.hasUnversionedRecord;
    }

    /** Adds or replaces all records of {@code source}, which has the same page size and is not used afterwards. */
    public void takeRecords(Memtable source) {
        if (isEmpty() || source.isEmpty() || Arrays.compareUnsigned(getLastKey(), source.getFirstKey()) < 0) {
            pages.addAll(source.pages);
            encodedBytes += source.encodedBytes;
            memoryBytes += source.memoryBytes;
            maxRecordBytes = Math.max(maxRecordBytes, source.maxRecordBytes);
            hasUnversionedRecord |= source.hasUnversionedRecord;
            return;
        }
        RecordCursor cursor = source.openCursor(source.getFirstKey(), false);
        RecordView mutation = new RecordView();
        for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            putRecord(record.decodeMutation(mutation));
        }
    }

    /** Removes all records. One page is zeroed and kept for the next ones. */
    public void clear() {
        if (!pages.isEmpty() && !isLarge(pages.getFirst())) {
            sparePage = pages.getFirst();
            sparePage.clearPage();
        }
        pages.clear();
        encodedBytes = 0;
        memoryBytes = 0;
        maxRecordBytes = 0;
        hasUnversionedRecord = false;
    }

    /** Adds or replaces a record. */
    public void putRecord(RecordView mutation) {
        int lengthBytes = EncodedRecord.computeLengthBytes(mutation);
        encodedBytes += lengthBytes;
        maxRecordBytes = Math.max(maxRecordBytes, lengthBytes);
        hasUnversionedRecord |= mutation.getVersion() == 0;
        if (pages.isEmpty()) {
            addFirstPage(Page.HEADER_BYTES + lengthBytes + Page.SLOT_BYTES).tryPutRecord(-1, mutation);
            return;
        }
        Slice key = mutation.getKey();
        Page lastPage = pages.getLast();
        if (lastPage.compareKey(lastPage.getRecordCount() - 1, key) < 0) {
            appendRecord(lastPage, mutation, lengthBytes);
            return;
        }
        int pageIndex = PageCursor.findPage(pages, key);
        int searchResult = pages.get(pageIndex).searchKey(key);
        if (searchResult >= 0) {
            encodedBytes -= pages.get(pageIndex).getRecord(searchResult).getLengthBytes();
        } else if (isLarge(pages.get(pageIndex))) {
            // The record goes before or after the large one, into the next page if that is small.
            pageIndex += searchResult == -1 ? 0 : 1;
            searchResult = -1;
            if (pageIndex == pages.size() || isLarge(pages.get(pageIndex))) {
                insertPage(pageIndex, Page.encodeRecord(mutation));
                return;
            }
        }
        if (isLarge(pages.get(pageIndex)) || !pages.get(pageIndex).tryPutRecord(searchResult, mutation)) {
            rebuildPage(pageIndex, searchResult, Page.encodeRecord(mutation));
        }
    }

    public @Nullable EncodedRecord findRecord(byte[] keyBytes) {
        Slice key = new Slice().wrap(keyBytes);
        return pages.isEmpty()
                ? null
                : pages.get(PageCursor.findPage(pages, key)).findRecord(key);
    }

    /** Opens a cursor over a memtable that is not empty. The arguments are those of {@link PageCursor}. */
    public RecordCursor openCursor(byte @Nullable [] startKey, boolean reverse) {
        return new PageCursor(pages, startKey == null ? null : new Slice().wrap(startKey), reverse);
    }

    public boolean isEmpty() {
        return pages.isEmpty();
    }

    /** Returns whether any mutation had version 0, which does not show how old it is. */
    public boolean hasUnversionedRecord() {
        return hasUnversionedRecord;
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

    /** Returns an upper bound of the encoded size of each record. */
    public int getMaxRecordBytes() {
        return maxRecordBytes;
    }

    public long getMemoryBytes() {
        return memoryBytes;
    }

    /** Records that arrive in key order fill one page after another, without a search or a copy. */
    private void appendRecord(Page lastPage, RecordView mutation, int lengthBytes) {
        if (isLarge(lastPage) || !lastPage.tryPutRecord(-lastPage.getRecordCount() - 1, mutation)) {
            int minBytes = Page.HEADER_BYTES + lengthBytes + Page.SLOT_BYTES;
            Page page = new Page(Math.max(minBytes, (int) Math.min(2 * encodedBytes, maxPageBytes)));
            page.tryPutRecord(-1, mutation);
            insertPage(pages.size(), page);
        }
    }

    private Page addFirstPage(int minBytes) {
        Page page = sparePage != null && sparePage.getCapacityBytes() >= minBytes
                ? sparePage
                : new Page(Math.max(minBytes, maxPageBytes / FIRST_PAGE_DIVISOR));
        sparePage = null;
        insertPage(0, page);
        return page;
    }

    private boolean isLarge(Page page) {
        return page.getCapacityBytes() > maxPageBytes;
    }

    private void rebuildPage(int pageIndex, int searchResult, Page source) {
        Page page = pages.remove(pageIndex);
        memoryBytes -= PAGE_OVERHEAD_BYTES + page.getCapacityBytes();
        int recordIndex = searchResult < 0 ? -searchResult - 1 : searchResult;
        int nextIndex = searchResult < 0 ? recordIndex : recordIndex + 1;
        if (isLarge(source)) {
            insertRecords(pageIndex, page, nextIndex, page.getRecordCount());
            insertPage(pageIndex, source);
            insertRecords(pageIndex, page, 0, recordIndex);
            return;
        }
        int liveBytes = source.getCapacityBytes()
                + page.sumBytes(0, recordIndex)
                + page.sumBytes(nextIndex, page.getRecordCount());
        Page merged = createPage(liveBytes);
        merged.appendRecords(page, 0, recordIndex);
        merged.appendRecords(source, 0, 1);
        merged.appendRecords(page, nextIndex, page.getRecordCount());
        if (liveBytes <= maxPageBytes - maxPageBytes / 4) {
            insertPage(pageIndex, merged);
        } else {
            splitPage(pageIndex, merged);
        }
    }

    /** Inserts the records of {@code page} as pages that are at most five eighths full, unless they have one record. */
    private void splitPage(int pageIndex, Page page) {
        int toIndex = page.getRecordCount();
        int partBytes = 0;
        for (int index = toIndex - 1; index >= 0; index--) {
            int recordBytes = page.sumBytes(index, index + 1);
            if (partBytes + recordBytes > maxPageBytes / 2 + maxPageBytes / 8) {
                insertRecords(pageIndex, page, index + 1, toIndex);
                toIndex = index + 1;
                partBytes = 0;
            }
            partBytes += recordBytes;
        }
        insertRecords(pageIndex, page, 0, toIndex);
    }

    /** Inserts a range of the records of {@code source} as one page, unless it is empty. */
    private void insertRecords(int pageIndex, Page source, int fromIndex, int toIndex) {
        if (fromIndex < toIndex) {
            Page page = createPage(Page.HEADER_BYTES + source.sumBytes(fromIndex, toIndex));
            page.appendRecords(source, fromIndex, toIndex);
            insertPage(pageIndex, page);
        }
    }

    /** Returns an empty page with room for {@code liveBytes}, and for as many more as the page size allows. */
    private Page createPage(int liveBytes) {
        return new Page(Math.max(liveBytes, Math.min(2 * liveBytes, maxPageBytes)));
    }

    private void insertPage(int pageIndex, Page page) {
        pages.add(pageIndex, page);
        memoryBytes += PAGE_OVERHEAD_BYTES + page.getCapacityBytes();
    }
}
