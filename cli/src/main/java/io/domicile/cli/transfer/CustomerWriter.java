package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.client.Placement;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;

/** Writes the {@link RecordLine}s of one exported customer. */
final class CustomerWriter {
    /** Passes each record to {@link #writeRecord}. */
    @FunctionalInterface
    interface RecordSource {
        void writeRecords(CustomerWriter writer) throws IOException;
    }

    record Home(String region, boolean pinned) {
        Home(Placement placement) {
            this(placement.home(), placement.pinned());
        }
    }

    private final OutputStream output;
    private final String customerId;
    private final Home home;
    private long recordCount;
    private long byteCount;

    CustomerWriter(OutputStream output, String customerId, Home home) {
        this.output = output;
        this.customerId = customerId;
        this.home = home;
    }

    /** A customer who is pinned or has no record gets a line without a key. */
    void writeCustomer(RecordSource records) throws IOException {
        if (home.pinned()) {
            writeLine(new RecordLine(customerId, home.region(), null, null, null, null, null, true));
        }
        records.writeRecords(this);
        if (byteCount == 0) {
            writeLine(new RecordLine(customerId, home.region(), null, null, null, null, null, null));
        }
    }

    void writeRecord(StoredRecord record) throws IOException {
        writeRecord(
                record.getKey(),
                record.getValue(),
                record.getVersion(),
                Deadlines.findDeadline(record.getExpiresAtMillis()));
    }

    void writeRecord(ByteString key, ByteString value, long version, Optional<Instant> deadline) throws IOException {
        boolean isText = value.isValidUtf8();
        writeLine(new RecordLine(
                customerId,
                home.region(),
                key.toStringUtf8(),
                isText ? value.toStringUtf8() : null,
                isText ? null : Base64.getEncoder().encodeToString(value.toByteArray()),
                version,
                deadline.map(Instant::toString).orElse(null),
                null));
        recordCount++;
    }

    long getRecordCount() {
        return recordCount;
    }

    long getByteCount() {
        return byteCount;
    }

    private void writeLine(RecordLine line) throws IOException {
        byte[] json = StrictJson.encode(line);
        output.write(json);
        output.write('\n');
        byteCount += json.length + 1;
    }
}
