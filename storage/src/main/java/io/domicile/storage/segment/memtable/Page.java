package io.domicile.storage.segment.memtable;

import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.EncodedRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of sorted records in a range of an array. The range holds the record count (4 bytes), the size of the records
 * (4), the records in the order of their arrival, free space, and a table that grows backward with the offset and the
 * length of each record (4 each) in key order. Offsets are relative, so a page can be copied.
 */
public final class Page {
    public static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int SLOT_BYTES = 2 * Integer.BYTES;

    private final byte[] bytes;
    private final int startOffset;
    private final int capacityBytes;

    /** Wraps a page. A range of zeros is an empty one. */
    Page(byte[] bytes, int startOffset, int capacityBytes) {
        this.bytes = bytes;
        this.startOffset = startOffset;
        this.capacityBytes = capacityBytes;
    }

    Page(int capacityBytes) {
        this(new byte[capacityBytes], 0, capacityBytes);
    }

    /** Returns a full page with one record. */
    public static Page encodeRecord(StoredRecord mutation) {
        int lengthBytes = EncodedRecord.computeLengthBytes(mutation);
        Page page = new Page(HEADER_BYTES + lengthBytes + SLOT_BYTES);
        EncodedRecord.encode(mutation, page.bytes, HEADER_BYTES);
        ByteBuffer.wrap(page.bytes)
                .putInt(1)
                .putInt(lengthBytes)
                .putInt(page.getSlotOffset(0) + Integer.BYTES, lengthBytes);
        return page;
    }

    /** Returns the space that {@code record} takes in a page. */
    public static int computeSizeBytes(EncodedRecord record) {
        return record.getLengthBytes() + SLOT_BYTES;
    }

    public int getCapacityBytes() {
        return capacityBytes;
    }

    public int getRecordCount() {
        return Bytes.getInt(bytes, startOffset);
    }

    /** Loads the header, the first records and the table into the CPU cache. No load depends on another. */
    public int prefetchLines() {
        return bytes[startOffset]
                + bytes[startOffset + capacityBytes / 8]
                + bytes[startOffset + capacityBytes / 4]
                + bytes[startOffset + capacityBytes / 2]
                + bytes[startOffset + capacityBytes - 1];
    }

    /** Returns a view that is valid until the page changes. */
    public EncodedRecord getRecord(int index) {
        int slotOffset = getSlotOffset(index);
        return new EncodedRecord(
                bytes,
                startOffset + HEADER_BYTES + Bytes.getInt(bytes, slotOffset),
                Bytes.getInt(bytes, slotOffset + Integer.BYTES));
    }

    /** Returns the capacity that the records need, without the space of those that were replaced. */
    public int computeLiveBytes() {
        int liveBytes = HEADER_BYTES;
        for (int index = 0; index < getRecordCount(); index++) {
            liveBytes += computeSizeBytes(getRecord(index));
        }
        return liveBytes;
    }

    /** Returns the index of {@code key}, or else {@code -(insertion index) - 1}. */
    public int searchKey(byte[] key) {
        int low = 0;
        int high = getRecordCount() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = getRecord(middle).compareKey(key);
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

    public @Nullable EncodedRecord findRecord(byte[] key) {
        int index = searchKey(key);
        return index < 0 ? null : getRecord(index);
    }

    /**
     * Adds or replaces a record, or returns false if it does not fit.
     *
     * @param searchResult the result of {@link #searchKey} for the record's key
     */
    public boolean tryPutRecord(int searchResult, EncodedRecord record) {
        int recordCount = getRecordCount();
        boolean inserts = searchResult < 0;
        int slotOffset = getSlotOffset(inserts ? -searchResult - 1 : searchResult);
        if (inserts || Bytes.getInt(bytes, slotOffset + Integer.BYTES) < record.getLengthBytes()) {
            int usedBytes = Bytes.getInt(bytes, startOffset + Integer.BYTES);
            int tableOffset = getSlotOffset(inserts ? recordCount : recordCount - 1);
            if (startOffset + HEADER_BYTES + usedBytes + record.getLengthBytes() > tableOffset) {
                return false;
            }
            if (inserts) {
                System.arraycopy(bytes, tableOffset + SLOT_BYTES, bytes, tableOffset, slotOffset - tableOffset);
                Bytes.putInt(bytes, startOffset, recordCount + 1);
            }
            Bytes.putInt(bytes, slotOffset, usedBytes);
            Bytes.putInt(bytes, startOffset + Integer.BYTES, usedBytes + record.getLengthBytes());
        }
        Bytes.putInt(bytes, slotOffset + Integer.BYTES, record.getLengthBytes());
        record.writeTo(bytes, startOffset + HEADER_BYTES + Bytes.getInt(bytes, slotOffset));
        return true;
    }

    /** Adds a record that fits and whose key is the greatest. */
    public void appendRecord(EncodedRecord record) {
        if (!tryPutRecord(-getRecordCount() - 1, record)) {
            throw new IllegalStateException(
                    "A record of " + record.getLengthBytes() + " bytes does not fit a page of " + capacityBytes);
        }
    }

    /** Returns a copy in an array of its own. */
    Page copyPage() {
        return new Page(Arrays.copyOfRange(bytes, startOffset, startOffset + capacityBytes), 0, capacityBytes);
    }

    /** Overwrites the page with zeros. */
    void clearPage() {
        Arrays.fill(bytes, startOffset, startOffset + capacityBytes, (byte) 0);
    }

    private int getSlotOffset(int index) {
        return startOffset + capacityBytes - SLOT_BYTES * (index + 1);
    }
}
