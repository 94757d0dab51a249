package io.domicile.storage.segment.cache;

import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.cache.EntryTable.Kind;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.index.Customer;
import java.util.Arrays;
import java.util.List;

/**
 * One cache entry per customer with the records that its last reverse scan of a prefix visited: the greatest keys of the
 * prefix, without gaps. A mutation that adds a greater key, as a new ledger entry does, pushes out the least one. Any
 * other mutation in the prefix removes the entry.
 *
 * <p>The payload is the highest number of records to keep (4 bytes), whether the prefix has no others (4), the length of
 * the prefix (4), the prefix, and in descending order each {@link EncodedRecord} after its length (4).
 */
public final class NewestRecords {
    private static final int COMPLETE_OFFSET = 4;
    private static final int PREFIX_LENGTH_OFFSET = 8;
    private static final int PREFIX_OFFSET = 12;

    /** Each mutation in the prefix rewrites the payload. */
    private static final int MAX_PAYLOAD_BYTES = 8 << 10;

    /** The value of {@link Customer#getScannedPrefixTag} that matches every key. */
    private static final int ANY_TAG = RecordStore.SYSTEM_KEY_PREFIX & Customer.MAX_PREFIX_TAG;

    private final EntryTable table;

    private final byte[] payload;
    private int payloadBytes;
    private int readOffset;
    private int lastRecordOffset;
    private boolean hasOverflowed;

    NewestRecords(EntryTable table) {
        this.table = table;
        payload = new byte[Math.min(MAX_PAYLOAD_BYTES, table.getMaxContentBytes())];
    }

    /** Starts a scan, for which {@link #readNext} yields the cached records. */
    public void beginScan(long digestHigh, long digestLow, Slice prefix) {
        lastRecordOffset = 0;
        hasOverflowed = PREFIX_OFFSET + prefix.getLength() > payload.length;
        readOffset = PREFIX_OFFSET + prefix.getLength();
        if (!tryLoadPayload(digestHigh, digestLow) || getFirstRecordOffset() != readOffset || !hasPrefix(prefix)) {
            payloadBytes = readOffset;
            Bytes.putInt(payload, COMPLETE_OFFSET, 0);
        }
    }

    /** Points {@code target} at the next cached record, or returns false. */
    public boolean readNext(RecordView target) {
        if (readOffset == payloadBytes) {
            return false;
        }
        lastRecordOffset = readOffset;
        readOffset = getNextOffset(readOffset);
        EncodedRecord.decode(payload, lastRecordOffset + Integer.BYTES, readOffset, target);
        return true;
    }

    /** Returns whether {@link #readNext} has yielded every record of the prefix. */
    public boolean isComplete() {
        return Bytes.getInt(payload, COMPLETE_OFFSET) != 0;
    }

    /** Returns the key of the last result of {@link #readNext}, or {@code defaultKey} if there was none. */
    public byte[] getLeastKey(byte[] defaultKey) {
        return lastRecordOffset == 0 ? defaultKey : getRecord(lastRecordOffset).copyKey();
    }

    /** Adds the next record that the scan has read from the store. */
    public void appendRecord(EncodedRecord record) {
        hasOverflowed |= Integer.BYTES + record.getLengthBytes() > payload.length - payloadBytes;
        if (!hasOverflowed) {
            Bytes.putInt(payload, payloadBytes, record.getLengthBytes());
            record.writeTo(payload, payloadBytes + Integer.BYTES);
            payloadBytes = getNextOffset(payloadBytes);
        }
    }

    /**
     * Caches the records of a scan that has read the store, if they fit.
     *
     * @param maxRecordCount how many records the scan would have visited at most
     * @param complete the prefix has no other records
     */
    public void finishScan(Customer customer, Slice prefix, int maxRecordCount, boolean complete) {
        // A scan that was interrupted before its first record has not found the greatest key.
        if (hasOverflowed || (!complete && payloadBytes == PREFIX_OFFSET + prefix.getLength())) {
            return;
        }
        Bytes.putInt(payload, 0, maxRecordCount);
        Bytes.putInt(payload, COMPLETE_OFFSET, complete ? 1 : 0);
        Bytes.putInt(payload, PREFIX_LENGTH_OFFSET, prefix.getLength());
        prefix.copyTo(payload, PREFIX_OFFSET);
        customer.setScannedPrefixTag(selectTag(prefix));
        table.putEntry(customer, Kind.NEWEST_RECORDS, payload, payloadBytes);
    }

    /** Replaces the customer's entry. The prefix has no other records if these are fewer than {@code maxRecordCount}. */
    public void putRecords(Customer customer, Slice prefix, List<EncodedRecord> records, int maxRecordCount) {
        payloadBytes = PREFIX_OFFSET + prefix.getLength();
        hasOverflowed = payloadBytes > payload.length;
        records.forEach(this::appendRecord);
        finishScan(customer, prefix, maxRecordCount, records.size() < maxRecordCount);
    }

    void applyMutation(Customer customer, RecordView mutation) {
        Slice key = mutation.getKey();
        boolean mayHavePrefix =
                customer.getScannedPrefixTag() == selectTag(key) || customer.getScannedPrefixTag() == ANY_TAG;
        if (!mayHavePrefix || !tryLoadPayload(customer.digestHigh, customer.digestLow) || !hasPrefix(key)) {
            return;
        }
        int firstOffset = getFirstRecordOffset();
        int recordBytes = Integer.BYTES + EncodedRecord.computeLengthBytes(mutation);
        if (mutation.isDeleted()
                || recordBytes > payload.length - firstOffset
                || (firstOffset < payloadBytes && getRecord(firstOffset).compareKey(key) >= 0)) {
            table.removeEntry(customer, Kind.NEWEST_RECORDS, 0);
            return;
        }
        trimRecords(Bytes.getInt(payload, 0) - 1, payload.length - recordBytes);
        System.arraycopy(payload, firstOffset, payload, firstOffset + recordBytes, payloadBytes - firstOffset);
        Bytes.putInt(payload, firstOffset, recordBytes - Integer.BYTES);
        EncodedRecord.encode(mutation, payload, firstOffset + Integer.BYTES);
        table.putEntry(customer, Kind.NEWEST_RECORDS, payload, payloadBytes + recordBytes);
    }

    void zeroBuffer() {
        Arrays.fill(payload, (byte) 0);
    }

    /** Drops the least keys until at most {@code maxCount} records remain, which end at or before {@code maxOffset}. */
    private void trimRecords(int maxCount, int maxOffset) {
        int offset = getFirstRecordOffset();
        for (int count = 0; count < maxCount && offset < payloadBytes && getNextOffset(offset) <= maxOffset; count++) {
            offset = getNextOffset(offset);
        }
        if (offset < payloadBytes) {
            payloadBytes = offset;
            Bytes.putInt(payload, COMPLETE_OFFSET, 0);
        }
    }

    private boolean tryLoadPayload(long digestHigh, long digestLow) {
        long entry = table.findEntry(digestHigh, digestLow, Kind.NEWEST_RECORDS);
        if (entry == EntryTable.NOT_FOUND) {
            return false;
        }
        payloadBytes = table.getPayloadBytes(entry);
        table.getArena().getBytes(EntryTable.getPayloadAddress(entry, 0), payload, 0, payloadBytes);
        return true;
    }

    /** Returns whether a scan of the payload's prefix covers {@code key}. */
    private boolean hasPrefix(Slice key) {
        int prefixBytes = Bytes.getInt(payload, PREFIX_LENGTH_OFFSET);
        return key.getLength() >= prefixBytes
                && Arrays.equals(
                        payload,
                        PREFIX_OFFSET,
                        PREFIX_OFFSET + prefixBytes,
                        key.getArray(),
                        key.getOffset(),
                        key.getOffset() + prefixBytes)
                && (key.getLength() == prefixBytes || key.getByte(prefixBytes) != RecordStore.SYSTEM_KEY_PREFIX);
    }

    static int selectTag(Slice key) {
        return key.isEmpty() ? ANY_TAG : key.getByte(0) & Customer.MAX_PREFIX_TAG;
    }

    private int getFirstRecordOffset() {
        return PREFIX_OFFSET + Bytes.getInt(payload, PREFIX_LENGTH_OFFSET);
    }

    private int getNextOffset(int recordOffset) {
        return recordOffset + Integer.BYTES + Bytes.getInt(payload, recordOffset);
    }

    private EncodedRecord getRecord(int recordOffset) {
        return new EncodedRecord(payload, recordOffset + Integer.BYTES, Bytes.getInt(payload, recordOffset));
    }
}
