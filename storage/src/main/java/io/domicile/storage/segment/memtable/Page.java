package io.domicile.storage.segment.memtable;

import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.EncodedRecord;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorted records in one array. It holds the record count (4 bytes), the size of the records
 * (4), the records in the order of their arrival, free space, and a table that grows backward with the offset and the
 * length of each record (4 each) in key order.
 */
final class Page {
    static final int HEADER_BYTES = 2 * Integer.BYTES;
    static final int SLOT_BYTES = 2 * Integer.BYTES;

    private final byte[] bytes;

    Page(int capacityBytes) {
        bytes = new byte[capacityBytes];
    }

    /** Returns a full page with one record. */
    static Page encodeRecord(RecordView mutation) {
        Page page = new Page(HEADER_BYTES + EncodedRecord.computeLengthBytes(mutation) + SLOT_BYTES);
        page.tryPutRecord(-1, mutation);
        return page;
    }

    /** Returns the space that a range of records takes, with their slots. */
    int sumBytes(int fromIndex, int toIndex) {
        int byteCount = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            byteCount += SLOT_BYTES + Bytes.getInt(bytes, getSlotOffset(index) + Integer.BYTES);
        }
        return byteCount;
    }

    int getCapacityBytes() {
        return bytes.length;
    }

    int getRecordCount() {
        return Bytes.getInt(bytes, 0);
    }

    /** Returns a view that is valid until the page changes. */
    EncodedRecord getRecord(int index) {
        return getRecord(index, new EncodedRecord());
    }

    /** Points {@code target} at a record. */
    EncodedRecord getRecord(int index, EncodedRecord target) {
        int slotOffset = getSlotOffset(index);
        return target.wrap(
                bytes, HEADER_BYTES + Bytes.getInt(bytes, slotOffset), Bytes.getInt(bytes, slotOffset + Integer.BYTES));
    }

    /** Returns the index of {@code key}, or else {@code -(insertion index) - 1}. */
    int searchKey(Slice key) {
        int low = 0;
        int high = getRecordCount() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = compareKey(middle, key);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }

    @Nullable
    EncodedRecord findRecord(Slice key) {
        int index = searchKey(key);
        return index < 0 ? null : getRecord(index);
    }

    /**
     * Adds or replaces a record, or returns false if it does not fit.
     *
     * @param searchResult the result of {@link #searchKey} for the record's key
     */
    boolean tryPutRecord(int searchResult, RecordView mutation) {
        int offset = reserveRecord(searchResult, EncodedRecord.computeLengthBytes(mutation));
        if (offset >= 0) {
            EncodedRecord.encode(mutation, bytes, offset);
        }
        return offset >= 0;
    }

    /** Returns the offset at which the caller writes the record, or -1 if it does not fit. */
    private int reserveRecord(int searchResult, int lengthBytes) {
        int recordCount = getRecordCount();
        boolean inserts = searchResult < 0;
        int slotOffset = getSlotOffset(inserts ? -searchResult - 1 : searchResult);
        if (inserts || Bytes.getInt(bytes, slotOffset + Integer.BYTES) < lengthBytes) {
            int usedBytes = Bytes.getInt(bytes, Integer.BYTES);
            int tableOffset = getSlotOffset(inserts ? recordCount : recordCount - 1);
            if (HEADER_BYTES + usedBytes + lengthBytes > tableOffset) {
                return -1;
            }
            if (inserts) {
                System.arraycopy(bytes, tableOffset + SLOT_BYTES, bytes, tableOffset, slotOffset - tableOffset);
                Bytes.putInt(bytes, 0, recordCount + 1);
            }
            Bytes.putInt(bytes, slotOffset, usedBytes);
            Bytes.putInt(bytes, Integer.BYTES, usedBytes + lengthBytes);
        }
        Bytes.putInt(bytes, slotOffset + Integer.BYTES, lengthBytes);
        return HEADER_BYTES + Bytes.getInt(bytes, slotOffset);
    }

    /** Adds a range of the records of {@code source}, which fit and whose keys are the greatest. */
    void appendRecords(Page source, int fromIndex, int toIndex) {
        for (int index = fromIndex; index < toIndex; index++) {
            int slotOffset = source.getSlotOffset(index);
            int lengthBytes = Bytes.getInt(source.bytes, slotOffset + Integer.BYTES);
            int offset = reserveRecord(-getRecordCount() - 1, lengthBytes);
            System.arraycopy(
                    source.bytes, HEADER_BYTES + Bytes.getInt(source.bytes, slotOffset), bytes, offset, lengthBytes);
        }
    }

    /** Compares the key of a record with {@code key}. */
    int compareKey(int index, Slice key) {
        return EncodedRecord.compareKey(bytes, HEADER_BYTES + Bytes.getInt(bytes, getSlotOffset(index)), key);
    }

    Page copyPage() {
        Page copy = new Page(bytes.length);
        System.arraycopy(bytes, 0, copy.bytes, 0, bytes.length);
        return copy;
    }

    /** Overwrites the records and their table with zeros, which leaves an empty page. */
    void clearPage() {
        Arrays.fill(bytes, getSlotOffset(getRecordCount() - 1), bytes.length, (byte) 0);
        Arrays.fill(bytes, 0, HEADER_BYTES + Bytes.getInt(bytes, Integer.BYTES), (byte) 0);
    }

    private int getSlotOffset(int index) {
        return bytes.length - SLOT_BYTES * (index + 1);
    }
}
