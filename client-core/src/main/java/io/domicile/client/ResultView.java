package io.domicile.client;

import java.nio.ByteBuffer;

/**
 * The result of a transaction or a scan, in the client's receive buffer. It is valid only during {@link
 * ResultListener#handleResult}. A transaction has one record per operation, as in {@link TransactionResult#results}.
 */
public interface ResultView {
    /** Returns the customer's version after a transaction, or 0 for a scan. */
    long getVersion();

    /** Returns whether a scan has another page, which starts after the key of the last record. */
    boolean hasMore();

    String getJurisdiction();

    RequestTrace getTrace();

    int getRecordCount();

    /** Returns the version of the record at {@code index}, or 0 if it does not exist. */
    long getRecordVersion(int index);

    /** Returns a read-only buffer whose remaining bytes are the key, until the next call. Only a scan returns keys. */
    ByteBuffer getKey(int index);

    /** Returns a read-only buffer whose remaining bytes are the value, until the next call. */
    ByteBuffer getValue(int index);
}
