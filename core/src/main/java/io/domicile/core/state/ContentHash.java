package io.domicile.core.state;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Timers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore.ScannedSlice;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the hashes of a customer's records, computed in slices while the customer changes. Once the scan has ended
 * it yields a value for each later sequence number, so replicas find a common one even for a busy customer.
 *
 * <p>Replicas drop expired records at different times. So it omits the records that expire by a horizon, and closes if
 * the customer's watermark passes that.
 */
public final class ContentHash implements ChangeObserver {
    private static final int MAX_RETAINED_VALUES = 4_096;

    private final Customers customers;
    private final Digest digest;
    private final ToLongFunction<StoredRecord> recordHasher;
    private final long horizonMillis;
    private final TreeMap<Long, Long> valuesBySequence = new TreeMap<>();
    private ByteString nextKey = ByteString.EMPTY;
    private long sum;
    private boolean scanned;
    private boolean open = true;

    private ContentHash(
            Customers customers, Digest digest, ToLongFunction<StoredRecord> recordHasher, long horizonMillis) {
        this.customers = customers;
        this.digest = digest;
        this.recordHasher = recordHasher;
        this.horizonMillis = horizonMillis;
    }

    public static ContentHash openContentHash(
            Customers customers, Digest digest, ToLongFunction<StoredRecord> recordHasher, long horizonMillis) {
        return customers.addObserver(digest, new ContentHash(customers, digest, recordHasher, horizonMillis));
    }

    public Digest getDigest() {
        return digest;
    }

    public boolean isOpen() {
        return open && !customers.isDamaged(digest);
    }

    public boolean isScanning() {
        return !scanned && isOpen();
    }

    /** Returns the current sequence number and the value at it, or null unless the scan has ended. */
    public Map.@Nullable Entry<Long, Long> findLatestValue() {
        return isOpen() ? valuesBySequence.lastEntry() : null;
    }

    public @Nullable Long findValue(long sequence) {
        return valuesBySequence.get(sequence);
    }

    /** Reads the next slice as a trial, and returns its size. */
    public long trySlice(long maxBytes) {
        return customers.tryScan(digest, nextKey, 0, maxBytes);
    }

    /** Scans the records up to the one that reaches {@code maxBytes}, and returns their size. */
    public long scanSlice(long maxBytes) {
        try {
            CustomerHeader header = customers.getHeader(digest);
            ScannedSlice slice = customers.getStore().scanSlice(digest, nextKey, 0, maxBytes, record -> {
                // The scrubber is the only reader of all records.
                if (Timers.hasUntrackedDeadline(record, header.getFirstDeadlineMillis())) {
                    customers.requestTimerRepair(digest);
                }
                sum += hashRecord(record.toMessage());
                return true;
            });
            scanned = slice.nextKey() == null;
            nextKey = Objects.requireNonNullElse(slice.nextKey(), ByteString.EMPTY);
            recordValue(header);
            return slice.scannedBytes();
        } catch (DamagedCustomerException _) {
            close();
            return 0;
        }
    }

    @Override
    public void observe(Change change) {
        Map<ByteString, StoredRecord> lastMutations = new HashMap<>();
        for (StoredRecord mutation : change.getMutationsList()) {
            if (scanned || Customers.isBefore(mutation.getKey(), nextKey)) {
                lastMutations.put(mutation.getKey(), mutation);
            }
        }
        try {
            lastMutations.forEach((key, mutation) -> sum +=
                    hashRecord(mutation) - hashRecord(customers.getStore().getRecord(digest, key)));
            recordValue(change.getHeader());
        } catch (DamagedCustomerException _) {
            close();
        }
    }

    @Override
    public void close() {
        open = false;
        sum = 0;
        valuesBySequence.clear();
        nextKey = ByteString.EMPTY;
        customers.removeObserver(digest, this);
    }

    private void recordValue(CustomerHeader header) {
        if (header.getWatermarkMillis() > horizonMillis) {
            close();
        } else if (scanned) {
            valuesBySequence.put(header.getSequence(), sum);
            if (valuesBySequence.size() > MAX_RETAINED_VALUES) {
                valuesBySequence.pollFirstEntry();
            }
        }
    }

    private long hashRecord(@Nullable StoredRecord record) {
        return record == null || record.getDeleted() || Customers.isExpired(record, horizonMillis)
                ? 0
                : recordHasher.applyAsLong(record);
    }
}
