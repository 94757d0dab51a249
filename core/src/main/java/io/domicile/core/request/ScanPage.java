package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ExpiredRecordException;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.ScanStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Encodes one page of a scan from applied state, in one step and therefore consistently. It is reusable. */
final class ScanPage {
    private final RecordStore store;
    private final Predicate<RecordView> visitor = this::addRecord;
    private ProtoWriter output = new ProtoWriter();
    private final List<ByteString> expiredKeys = new ArrayList<>();
    private long cutoffMillis;
    private long nowMillis;
    private int maxExpiredCount;
    private boolean awaitsDeletion;
    private boolean keysOnly;
    private boolean hasMore;
    private int remainingCount;
    private long byteCount;
    private long readByteCount;

    ScanPage(RecordStore store) {
        this.store = store;
    }

    /**
     * Writes the result of the request's scan as a field of a {@link Response}, or returns false if it must be repeated.
     *
     * @throws ExpiredRecordException if the page has a deadline up to {@code expiryCutoffMillis}. It names at most {@code
     *     maxExpiredKeyCount} of those up to {@code wallMillis}, since their deletion advances the cutoff to that time.
     */
    boolean tryWritePage(
            RequestView request,
            long customerVersion,
            long expiryCutoffMillis,
            long wallMillis,
            int maxExpiredKeyCount,
            ProtoWriter response) {
        cutoffMillis = expiryCutoffMillis;
        nowMillis = wallMillis;
        maxExpiredCount = maxExpiredKeyCount;
        awaitsDeletion = false;
        ScanView scan = request.getScan();
        output = response;
        keysOnly = scan.getKeysOnly();
        remainingCount = scan.getLimit();
        byteCount = 0;
        hasMore = false;
        int resultOffset = output.beginPaddedMessage(Response.SCAN_FIELD_NUMBER);
        ScanStatus status;
        try {
            status = store.scanPrefix(request.getDigestHigh(), request.getDigestLow(), scan, visitor);
            if (awaitsDeletion) {
                throw new ExpiredRecordException(List.copyOf(expiredKeys));
            }
        } finally {
            expiredKeys.clear();
        }
        hasMore |= status == ScanStatus.PAGE_FULL;
        output.writeBool(ScanResult.HAS_MORE_FIELD_NUMBER, hasMore);
        if ((hasMore && remainingCount > 0) || scan.getAfterKey().getLength() > 0) {
            output.writeVarint(ScanResult.CUSTOMER_VERSION_FIELD_NUMBER, customerVersion);
        }
        output.endPaddedMessage(resultOffset);
        readByteCount += byteCount;
        return status != ScanStatus.INTERRUPTED;
    }

    /** Returns the size of the records that all pages have read. */
    long getReadByteCount() {
        return readByteCount;
    }

    private boolean addRecord(RecordView record) {
        if (remainingCount == 0 || byteCount >= Limits.SCAN_PAGE_BYTES) {
            hasMore = true;
            return false;
        }
        long deadlineMillis = Deadlines.decodeDeadline(record.getExpiresAtMillis());
        if (Deadlines.hasPassed(deadlineMillis, nowMillis)) {
            awaitsDeletion |= Deadlines.hasPassed(deadlineMillis, cutoffMillis);
            // The record that causes the wait must be among those that are deleted.
            if (awaitsDeletion || expiredKeys.size() < maxExpiredCount - 1) {
                expiredKeys.add(record.getKey().toByteString());
            }
            if (awaitsDeletion) {
                byteCount += record.getValue().getLength();
                return expiredKeys.size() < maxExpiredCount;
            }
        }
        remainingCount--;
        // Values count even when they are left out, because reading them occupies the shard. The client joins such
        // pages.
        byteCount += record.getKey().getLength() + record.getValue().getLength();
        if (keysOnly) {
            record.getValue().clear();
        }
        record.writeTo(output, ScanResult.RECORDS_FIELD_NUMBER);
        return true;
    }
}
