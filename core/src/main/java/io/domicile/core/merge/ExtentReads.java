package io.domicile.core.merge;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.storage.ExtentBatch;
import io.domicile.storage.RecordStore;
import java.util.ArrayDeque;
import java.util.BitSet;

/** Has another thread read the extents of a stream's next customers. An index is that of a customer in the stream's request. */
final class ExtentReads {
    private static final int MAX_READ_COUNT = 4;
    private static final int MAX_CUSTOMERS_PER_READ = 256;
    private static final int PREFETCH_COUNT = 32;

    /** Up to this size, all extents cost less than a delta, which the sender must scan for and the receiver must merge. */
    private static final int MAX_BYTES_INSTEAD_OF_DELTA = 2 << 10;

    private static final int CHUNK_DIVISOR_INSTEAD_OF_DELTA = 8;

    private static final class Read {
        final ExtentBatch batch;
        final int firstIndex;
        final BitSet selectedCustomers = new BitSet();
        int customerCount;
        boolean isComplete;

        Read(ExtentBatch batch, int firstIndex) {
            this.batch = batch;
            this.firstIndex = firstIndex;
        }
    }

    private final RecordStore store;
    private final int chunkBytes;
    private final Runnable onRead;
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private int endIndex;

    /** {@code chunkBytes} is the size of one read, and of the largest customer that is sent as extents. */
    ExtentReads(RecordStore store, int chunkBytes, Runnable onRead) {
        this.store = store;
        this.chunkBytes = chunkBytes;
        this.onRead = onRead;
    }

    /** Returns the index of the first customer that no read has covered. */
    int getEndIndex() {
        return endIndex;
    }

    boolean mayStartRead(CopyRequest request) {
        return endIndex < RequestedCustomers.countCustomers(request) && reads.size() < MAX_READ_COUNT;
    }

    void startRead(CopyRequest request) {
        Read read = new Read(store.createExtentBatch(), endIndex);
        int maxBytesWithBase = Math.min(MAX_BYTES_INSTEAD_OF_DELTA, chunkBytes / CHUNK_DIVISOR_INSTEAD_OF_DELTA);
        int totalBytes = 0;
        while (endIndex < RequestedCustomers.countCustomers(request)
                && read.customerCount < MAX_CUSTOMERS_PER_READ
                && totalBytes < chunkBytes) {
            prefetchCustomers(request, endIndex);
            int maxBytes = RequestedCustomers.findBase(request, endIndex) != null ? maxBytesWithBase : chunkBytes;
            int byteCount = read.batch.addCustomer(RequestedCustomers.getDigest(request, endIndex++), maxBytes);
            read.selectedCustomers.set(read.customerCount++, byteCount > 0);
            totalBytes += byteCount;
        }
        reads.add(read);
        read.isComplete = totalBytes == 0;
        if (!read.isComplete) {
            read.batch.startRead(() -> {
                read.isComplete = true;
                onRead.run();
            });
        }
    }

    /** The caller visits the customers in order, and passes the index of each, so that their cache misses overlap. */
    void prefetchCustomers(CopyRequest request, int index) {
        if (index % PREFETCH_COUNT == 0) {
            RequestedCustomers.prefetchCustomers(request, index, index + PREFETCH_COUNT, store);
        }
    }

    /** Returns whether the oldest read is complete, and covers {@code index}. The next two methods require that. */
    boolean isReady(int index) {
        Read read = reads.peek();
        return read != null && read.isComplete && index < read.firstIndex + read.customerCount;
    }

    /** Returns false if the customer's records must be scanned. */
    boolean mayHaveExtents(int index) {
        Read read = reads.element();
        return read.selectedCustomers.get(index - read.firstIndex);
    }

    /** See {@link ExtentBatch#tryWriteRecords}. */
    int tryWriteRecords(int index, ProtoWriter target) {
        Read read = reads.element();
        return read.batch.tryWriteRecords(index - read.firstIndex, target);
    }

    void closeOldestRead() {
        reads.remove().batch.close();
    }

    /** Drops all contents. The next read is the first of a request. */
    void closeReads() {
        while (!reads.isEmpty()) {
            closeOldestRead();
        }
        endIndex = 0;
    }
}
