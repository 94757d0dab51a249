package io.domicile.testing.harness;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicLong;

/** One customer of the workload. Its id, record keys, values and idempotency keys all hold its markers. */
final class TestCustomer {
    private final int index;
    private final String issuer;
    private final AtomicLong nextSerial = new AtomicLong();

    TestCustomer(int index, String issuer) {
        this.index = index;
        this.issuer = issuer;
    }

    int getIndex() {
        return index;
    }

    String getIssuer() {
        return issuer;
    }

    String getId() {
        return issuer + ":" + getMarkerText(Marker.Field.CUSTOMER_ID);
    }

    /** The marker comes last, where the prefix compression of sorted keys cannot remove it. */
    ByteString getKey(String name) {
        return ByteString.copyFromUtf8(name + "/" + getMarkerText(Marker.Field.RECORD_KEY));
    }

    /** Returns a new key, which sorts after all earlier ledger keys. */
    ByteString createLedgerKey() {
        return getKey("ledger/%08d".formatted(nextSerial.getAndIncrement()));
    }

    /** Returns a unique value that repeats the marker {@code markerCount} times, with padding between them. */
    ByteString createValue(int markerCount) {
        return ByteString.copyFromUtf8(nextSerial.getAndIncrement()
                + (getMarkerText(Marker.Field.VALUE) + ".".repeat(markerCount == 1 ? 0 : 1000)).repeat(markerCount));
    }

    ByteString createIdempotencyKey() {
        return ByteString.copyFromUtf8(nextSerial.getAndIncrement() + getMarkerText(Marker.Field.IDEMPOTENCY_KEY));
    }

    private String getMarkerText(Marker.Field field) {
        return new Marker(index, field).getText();
    }
}
