package io.domicile.core.request;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.ScanStatus;
import java.util.function.Predicate;

/** Encodes one page of a scan from applied state, in one step and therefore consistently. It is reusable. */
final class ScanPage {
    private final RecordStore store;
    private final Predicate<RecordView> visitor = this::addRecord;
    private ProtoWriter output = new ProtoWriter();
    private boolean keysOnly;
    private int remainingCount;
    private long byteCount;
    private long readByteCount;

    ScanPage(RecordStore store) {
        this.store = store;
    }

    /** Writes the result of the request's scan as a field of a {@link Response}, or returns false if it must be repeated. */
    boolean tryWritePage(RequestView request, ProtoWriter response) {
        ScanView scan = request.getScan();
        output = response;
        keysOnly = scan.getKeysOnly();
        remainingCount = scan.getLimit();
        byteCount = 0;
        int resultOffset = output.beginPaddedMessage(Response.SCAN_FIELD_NUMBER);
        ScanStatus status = store.scanPrefix(request.getDigestHigh(), request.getDigestLow(), scan, visitor);
        output.writeBool(ScanResult.HAS_MORE_FIELD_NUMBER, status == ScanStatus.PAGE_FULL);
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
            output.writeBool(ScanResult.HAS_MORE_FIELD_NUMBER, true);
            return false;
        }
        remainingCount--;
        // Values count even when they are left out, because reading them occupies the shard.
        byteCount += record.getKey().getLength() + record.getValue().getLength();
        if (keysOnly) {
            record.getValue().clear();
        }
        record.writeTo(output, ScanResult.RECORDS_FIELD_NUMBER);
        return true;
    }
}
