package io.domicile.core.partition;

import com.google.protobuf.ByteString;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Reads a customer in chunks while it keeps changing, for catch-up and for moves. It scans the records once, then sends
 * again the keys that changed behind the scan. When it is complete, its chunks add up to the current state.
 */
public final class Export implements ChangeObserver {

    private final Customers customers;
    private final Digest digest;

    /** The keys to send again, with the size of their latest mutation. */
    private final LinkedHashMap<ByteString, Integer> changedKeys = new LinkedHashMap<>();

    private final RecordLoad recordLoad = new RecordLoad();
    private long changedBytes;
    private ByteString nextKey = ByteString.EMPTY;
    private long remainingBytes;
    private boolean scanned;
    private boolean open = true;

    Export(Customers customers, Digest digest) {
        this.customers = customers;
        this.digest = digest;
    }

    /** Returns false once the export was closed, or the customer's records were replaced or found damaged. */
    public boolean isOpen() {
        return open && !customers.isDamaged(digest);
    }

    public boolean isScanned() {
        return scanned;
    }

    public boolean isComplete() {
        return scanned && changedKeys.isEmpty();
    }

    public long getChangedBytes() {
        return changedBytes;
    }

    /** Returns whether the next chunk of the scan is in memory. If not, it starts to load it, and the caller polls. */
    public boolean isChunkLoaded(LocalClock clock, long chunkBytes) {
        return scanned || recordLoad.isReady(customers.getStore(), clock, () -> tryChunk(chunkBytes), () -> {});
    }

    /** Reads the next chunk of the scan as a trial, without advancing. */
    public void tryChunk(long chunkBytes) {
        if (!scanned) {
            customers.tryScan(digest, nextKey, chunkBytes);
        }
    }

    /**
     * Returns the next mutations, ending with the one that reaches {@code chunkBytes}.
     *
     * @throws DamagedCustomerException if it meets damage, which ends the export
     */
    public List<StoredRecord> readChunk(long chunkBytes) {
        List<StoredRecord> chunk = new ArrayList<>();
        remainingBytes = chunkBytes;
        if (!scanned) {
            scanned = true;
            CustomerHeader header = customers.getHeader(digest);
            customers.getStore().scanRecords(digest, nextKey, null, false, record -> visit(record, header, chunk));
        }
        while (scanned && remainingBytes > 0 && !changedKeys.isEmpty()) {
            var changed = changedKeys.pollFirstEntry();
            changedBytes -= changed.getValue();
            StoredRecord record = customers.getStore().getRecord(digest, changed.getKey());
            if (record == null) {
                record = StoredRecord.newBuilder()
                        .setKey(changed.getKey())
                        .setDeleted(true)
                        .build();
            }
            remainingBytes -= record.getSerializedSize();
            chunk.add(record);
        }
        return chunk;
    }

    @Override
    public void close() {
        open = false;
        changedKeys.clear();
        nextKey = ByteString.EMPTY;
        customers.removeObserver(digest, this);
    }

    @Override
    public void observe(Change change) {
        for (StoredRecord mutation : change.getMutationsList()) {
            if (scanned || Customers.isBefore(mutation.getKey(), nextKey)) {
                Integer previousSize = changedKeys.put(mutation.getKey(), mutation.getSerializedSize());
                changedBytes += mutation.getSerializedSize() - (previousSize == null ? 0 : previousSize);
            }
        }
    }

    private boolean visit(StoredRecord record, CustomerHeader header, List<StoredRecord> chunk) {
        if (!Customers.isExpired(record, header)) {
            chunk.add(record);
        }
        remainingBytes -= record.getSerializedSize();
        if (remainingBytes <= 0) {
            scanned = false;
            nextKey = Customers.getSuccessor(record.getKey());
        }
        return remainingBytes > 0;
    }
}
