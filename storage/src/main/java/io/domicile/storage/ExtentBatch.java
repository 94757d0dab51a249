package io.domicile.storage;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;

/**
 * The saved records of several customers, which another thread reads as the checksummed extents that the store has written. Only
 * the shard's thread calls it. It holds contents until it is closed, so the caller closes it when one of its customers is erased.
 */
public interface ExtentBatch extends AutoCloseable {
    /** Adds a customer at the next index. Returns the size of its extents, or 0 if it has none or more than {@code maxBytes}. */
    int addCustomer(Digest digest, int maxBytes);

    /** Ends the additions. {@code onRead} runs later, unless the batch is closed first. */
    void startRead(Runnable onRead);

    /**
     * Appends the present records of the customer at {@code index}: its extents, and then its unsaved changes as mutations of a
     * {@code Change}. {@link RecordStore#verifyExtents} takes both.
     *
     * @return the size of the extents; or 0, with nothing appended, if the caller must scan the records instead
     */
    int tryWriteRecords(int index, ProtoWriter target);

    @Override
    void close();
}
