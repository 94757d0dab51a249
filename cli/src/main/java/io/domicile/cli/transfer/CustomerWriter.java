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
    /** Passes each of its records to {@code consumer}, in key order. */
    @FunctionalInterface
    interface RecordSource {
        void visitRecords(MutationSorter.RecordConsumer consumer) throws IOException;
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
    private final @Nullable Digest digest;
    private final Home home;

    /** The first record's line gets the idempotency keys. A line of their own would break a reader that expects only records. */
    private final List<ByteString> pendingKeys = new ArrayList<>();

    private final List<ByteString> pendingSingleCustomerKeys = new ArrayList<>();
    private int pendingKeyBytes;
    private long recordCount;
    private long byteCount;

    /** {@code digest} is null if the versions are not those of the customer at its home. */
    CustomerWriter(OutputStream output, String customerId, @Nullable Digest digest, Home home) {
        this.output = output;
        this.customerId = customerId;
        this.digest = digest;
        this.home = home;
    }

    /**
     * The idempotency keys precede the records, so that an import serves no effect without its key. A customer who is pinned or has
     * no record gets a line without a key.
     *
     * @param records is visited twice, because the system records are its last
     */
    void writeCustomer(RecordSource records) throws IOException {
        records.visitRecords(this::addIdempotencyKey);
        if (home.pinned()) {
            writeJson(RecordLine.createKeylessLine(customerId, home.region(), true, pendingKeyBytes > 0));
        }
        records.visitRecords(this::writeRecord);
        if (byteCount == 0 || pendingKeyBytes > 0) {
            writeKeylessLine(/* hasMoreKeys= */ false);
        }
    }

    private void writeRecord(StoredRecord record) throws IOException {
        if (SystemKeys.isSystemKey(record.getKey())) {
            return;
        }
        ByteString value = record.getValue();
        boolean isText = value.isValidUtf8();
        writeLine(new RecordLine(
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
                null,
                null,
                null,
                null,
                null));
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
        if (StoredResults.isExported(result)) {
            if (pendingKeyBytes + systemKey.size() > MAX_KEY_BYTES_PER_LINE) {
                writeKeylessLine(/* hasMoreKeys= */ true);
            }
            (StoredResults.isSingleCustomer(result) ? pendingSingleCustomerKeys : pendingKeys)
                    .add(ResultKeys.getIdempotencyKey(result));
            pendingKeyBytes += systemKey.size();
        }
    }

    private void writeKeylessLine(boolean hasMoreKeys) throws IOException {
        writeLine(RecordLine.createKeylessLine(customerId, home.region(), null, hasMoreKeys));
    }

    private void writeLine(RecordLine line) throws IOException {
        writeJson(
                pendingKeyBytes == 0
                        ? line
                        : line.copyWithIdempotencyKeys(pendingKeys, pendingSingleCustomerKeys, digest));
        pendingSingleCustomerKeys.clear();
        pendingKeys.clear();
        pendingKeyBytes = 0;
    }

    private void writeJson(RecordLine line) throws IOException {
        byte[] json = StrictJson.encode(line);
        output.write(json);
        output.write('\n');
        byteCount += json.length + 1;
    }
}
