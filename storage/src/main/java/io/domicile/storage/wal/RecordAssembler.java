package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/** Joins consecutive fragments into records. */
final class RecordAssembler {
    private byte[] bytes = new byte[0];
    private int sizeBytes;

    /** The size without the contents. */
    private int recordBytes;

    private boolean inRecord;
    private boolean contentsIntact;

    void discardRecord() {
        inRecord = false;
    }

    /**
     * Adds the fragment at the cursor of {@code block}, and returns whether it completes a record. It ignores a
     * fragment of a record whose start it has not seen.
     */
    boolean addFragment(Block block) {
        if (block.hasFlag(Block.FIRST)) {
            sizeBytes = 0;
            contentsIntact = true;
        } else if (!inRecord) {
            return false;
        }
        bytes = ByteArrays.grow(bytes, sizeBytes + block.getDataBytes());
        System.arraycopy(block.getArray(), block.getDataIndex(), bytes, sizeBytes, block.getDataBytes());
        sizeBytes += block.getDataBytes();
        if (block.hasFlag(Block.CONTENTS)) {
            contentsIntact &= block.areContentsIntact();
        } else {
            recordBytes = sizeBytes;
        }
        inRecord = !block.hasFlag(Block.LAST);
        return !inRecord;
    }

    /** Returns the completed record, followed by its contents unless their erasure has begun. */
    ByteString copyRecord() {
        return ByteString.copyFrom(bytes, 0, contentsIntact ? sizeBytes : recordBytes);
    }
}
