package io.domicile.core.state;

import com.google.protobuf.ByteString;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.storage.DamagedCustomerException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The disk space that the rewrite of one customer needs. The stored size includes deleted and overwritten records, so a caller
 * for whom that is too much measures the live ones with {@link #measureSlice}.
 */
public final class RewriteEstimate {
    /** The store's reserve covers a customer of this size. */
    private static final int SMALL_CUSTOMER_BYTES = 48 << 10;

    private static final int SLICE_BYTES = 32 << 10;

    /** A rewrite needs this fraction of the records' size on top, for metadata and partly filled segments. */
    private static final int SPACE_MARGIN_DIVISOR = 4;

    private static final long MIN_SCAN_INTERVAL_MILLIS = 1_000;

    /** The pause after a scan, as a multiple of its duration. */
    private static final int SCAN_PAUSE_FACTOR = 10;

    private final Customers customers;
    private final LocalClock clock;
    private final Digest digest;
    private final Runnable onLoaded;
    private final RecordLoad load = new RecordLoad().forceTrials();

    /** Null between two scans. */
    private @Nullable ByteString nextKey;

    private long scanSequence = -1;
    private long scanStartMillis;
    private long nextScanMillis = Long.MIN_VALUE;
    private long scannedBytes;
    private long storedBytesAtScanStart;

    /** The results of the last complete scan. */
    private long liveBytes = -1;

    private long storedBytesAtMeasurement;

    /** {@code onLoaded} runs when the records for the next slice have been loaded. */
    public RewriteEstimate(Customers customers, LocalClock clock, Digest digest, Runnable onLoaded) {
        this.customers = customers;
        this.clock = clock;
        this.digest = digest;
        this.onLoaded = onLoaded;
    }

    /** Returns the estimate. What the store has gained since the start of the last complete scan counts as live. */
    public long computeSpaceBytes() {
        long storedBytes = customers.getStore().estimateCustomerBytes(digest);
        long recordBytes = isMeasured()
                ? Math.min(storedBytes, liveBytes + Math.max(0, storedBytes - storedBytesAtMeasurement))
                : storedBytes;
        return computeSpaceBytes(recordBytes);
    }

    /** Returns the space for a second copy of {@code recordBytes}. */
    public static long computeSpaceBytes(long recordBytes) {
        return recordBytes <= SMALL_CUSTOMER_BYTES ? 0 : recordBytes + recordBytes / SPACE_MARGIN_DIVISOR;
    }

    public boolean isMeasured() {
        return liveBytes >= 0;
    }

    /** Continues the scan, or starts one if the customer has changed. Returns whether the next call can follow at once. */
    public boolean measureSlice() {
        if (customers.isDamaged(digest) || (nextKey == null && !tryStartScan())) {
            return false;
        }
        ByteString startKey = Objects.requireNonNull(nextKey);
        if (!load.isReady(
                customers.getStore(), clock, () -> customers.tryScan(digest, startKey, 0, SLICE_BYTES), onLoaded)) {
            return false;
        }
        ProtoWriter batch = new ProtoWriter();
        try {
            nextKey = RecordRewrite.scanLiveRecords(customers, digest, startKey, SLICE_BYTES, batch);
            scannedBytes += batch.getLength();
        } catch (DamagedCustomerException _) {
            // The store has marked the customer.
            return false;
        } finally {
            batch.clear();
        }
        if (nextKey == null) {
            liveBytes = scannedBytes;
            storedBytesAtMeasurement = storedBytesAtScanStart;
            long nowMillis = clock.getNowMillis();
            nextScanMillis =
                    nowMillis + Math.max(MIN_SCAN_INTERVAL_MILLIS, SCAN_PAUSE_FACTOR * (nowMillis - scanStartMillis));
        }
        return true;
    }

    private boolean tryStartScan() {
        long sequence = customers.getHeader(digest).getSequence();
        if (sequence == scanSequence || clock.getNowMillis() < nextScanMillis) {
            return false;
        }
        scanSequence = sequence;
        scanStartMillis = clock.getNowMillis();
        scannedBytes = 0;
        storedBytesAtScanStart = customers.getStore().estimateCustomerBytes(digest);
        nextKey = ByteString.EMPTY;
        return true;
    }
}
