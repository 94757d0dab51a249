package io.domicile.storage.segment.file;

import io.domicile.storage.disk.UnreadableRangeException;
import io.domicile.storage.segment.format.Address;
import org.jspecify.annotations.Nullable;

/**
 * Stored bytes failed verification or could not be read. It leaves the store only if they were the sole copy of a
 * customer's header. The next open then reports damage.
 */
public final class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final long address;

    public CorruptDataException(String structureName, long address) {
        this(structureName, address, null);
    }

    public CorruptDataException(String structureName, long address, @Nullable UnreadableRangeException cause) {
        super(
                (cause == null ? "Corrupt " : "Unreadable ") + structureName + " near offset "
                        + Address.getOffset(address) + " of " + SegmentFiles.getFileName(Address.getSlot(address)),
                cause);
        this.address = address;
    }
}
