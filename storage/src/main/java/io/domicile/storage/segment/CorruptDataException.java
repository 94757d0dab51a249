package io.domicile.storage.segment;

import io.domicile.storage.disk.UnreadableRangeException;
import org.jspecify.annotations.Nullable;

/**
 * Stored bytes failed verification or could not be read. It leaves the store only if they were the sole copy of a
 * customer's header. The next open then reports damage.
 */
public final class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long address;

    CorruptDataException(String structureName, long address) {
        this(structureName, address, null);
    }

    CorruptDataException(String structureName, long address, @Nullable UnreadableRangeException cause) {
        super(
                (cause == null ? "Corrupt " : "Unreadable ") + structureName + " near offset "
                        + Address.getOffset(address) + " of " + SegmentFiles.getFileName(Address.getSlot(address)),
                cause);
        this.address = address;
    }
}
