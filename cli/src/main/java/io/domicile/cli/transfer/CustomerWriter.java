package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.client.Placement;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Even if all are escaped, they fit into {@link ImportWindow#MAX_LINE_BYTES} beside the largest value. */
    private static final int MAX_KEY_BYTES_PER_LINE = 512 << 10;

    private final OutputStream output;
    private final String customerId;
    private final Digest digest;
    private final Home home;
    private final List<String> pendingKeys = new ArrayList<>();
    private int pendingKeyBytes;

    /** The last line, which gets the idempotency keys. A line of their own would break a reader that expects only records. */
    private @Nullable RecordLine pendingLine;

    private long recordCount;
    private long byteCount;

    CustomerWriter(OutputStream output, String customerId, Digest digest, Home home) {
        this.output = output;
        this.customerId = customerId;
        this.digest = digest;
        this.home = home;
    }

    /** A customer who is pinned or has no record gets a line without a key. */
    void writeCustomer(RecordSource records) throws IOException {
        pendingLine = home.pinned() ? RecordLine.createKeylessLine(customerId, home.region(), true) : null;
        records.writeRecords(this);
        writePendingLine();
    }

    /** Takes the records in key order. Of the system records, it keeps only the idempotency keys. */
    void writeRecord(StoredRecord record) throws IOException {
        if (SystemKeys.isSystemKey(record.getKey())) {
            addIdempotencyKey(record);
            return;
        } else if (pendingLine != null) {
            writePendingLine();
        }
        ByteString value = record.getValue();
        boolean isText = value.isValidUtf8();
        pendingLine = new RecordLine(
                customerId,
                home.region(),
                record.getKey().toStringUtf8(),
                isText ? value.toStringUtf8() : null,
                isText ? null : Base64.getEncoder().encodeToString(value.toByteArray()),
                record.getVersion(),
                Deadlines.findDeadline(record.getExpiresAtMillis())
                        .map(Instant::toString)
                        .orElse(null),
                null,
                null,
                null);
        recordCount++;
    }

    long getRecordCount() {
        return recordCount;
    }

    long getByteCount() {
        return byteCount;
    }

    private void addIdempotencyKey(StoredRecord result) throws IOException {
        ByteString systemKey = result.getKey();
        String key = ResultKeys.findIdempotencyKey(systemKey);
        if (key != null && StoredResults.isExported(result)) {
            if (pendingKeyBytes + systemKey.size() > MAX_KEY_BYTES_PER_LINE) {
                writePendingLine();
            }
            pendingKeys.add(key);
            pendingKeyBytes += systemKey.size();
        }
    }

    private void writePendingLine() throws IOException {
        RecordLine line =
                pendingLine != null ? pendingLine : RecordLine.createKeylessLine(customerId, home.region(), null);
        byte[] json =
                StrictJson.encode(pendingKeys.isEmpty() ? line : line.copyWithIdempotencyKeys(pendingKeys, digest));
        pendingLine = null;
        pendingKeys.clear();
        pendingKeyBytes = 0;
        output.write(json);
        output.write('\n');
        byteCount += json.length + 1;
    }
}
