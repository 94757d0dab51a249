package io.domicile.storage.segment.format;

/** Sorted records, followed by the end offset of each (4 bytes) and their count (4 bytes). */
public final class Block {
    private final byte[] bytes;
    private final int startOffset;
    private final int tableOffset;
    private final int recordCount;

    public Block(byte[] bytes, int startOffset, int endOffset) {
        this.bytes = bytes;
        this.startOffset = startOffset;
        this.recordCount = Bytes.getInt(bytes, endOffset - Integer.BYTES);
        this.tableOffset = endOffset - Integer.BYTES * (recordCount + 1);
    }

    public int getRecordCount() {
        return recordCount;
    }

    public EncodedRecord getRecord(int index) {
        return getRecord(index, new EncodedRecord());
    }

    /** Points {@code target} at a record. */
    public EncodedRecord getRecord(int index, EncodedRecord target) {
        int fromOffset = index == 0 ? 0 : Bytes.getInt(bytes, tableOffset + Integer.BYTES * (index - 1));
        int toOffset = Bytes.getInt(bytes, tableOffset + Integer.BYTES * index);
        return target.wrap(bytes, startOffset + fromOffset, toOffset - fromOffset);
    }

    /** Returns the index of the first record whose key is at least {@code key}, or the record count. */
    public int findLowerBound(byte[] key) {
        int low = 0;
        int high = recordCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getRecord(middle).compareKey(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
