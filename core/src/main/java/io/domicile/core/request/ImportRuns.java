package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.RecordReader;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.SystemRecordKind;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ImportBatch;
import io.domicile.protocol.wire.ImportReceipt;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Guards the transactions of an import. It refuses a batch that the customer has a receipt of, and the delayed write of a run once
 * another run has written the customer. A running import repeats the latter write.
 */
final class ImportRuns {
    private static final long RECEIPT_RETENTION_MILLIS = Duration.ofDays(30).toMillis();

    private ImportRuns() {}

    /** Returns the failure of {@code request}, or null. It reads nothing unless the request is an import's. */
    static @Nullable Failure findFailure(RecordReader reader, RequestView request) {
        if (request.getImportRunId() == 0) {
            return null;
        }
        long lastRunId = readLastRunId(reader);
        ImportReceipt receipt = request.hasImportBatch() ? findReceipt(reader, request.getImportBatch()) : null;
        Failure.Builder failure = Failure.newBuilder().setCode(FailureCode.FAILURE_CODE_CONDITION_FAILED);
        if (receipt != null) {
            return failure.setDetail("an import has written these lines")
                    .setImportReceipt(receipt)
                    .build();
        }
        return lastRunId == 0 || lastRunId == request.getImportRunId() || lastRunId == request.getReplacedImportRunId()
                ? null
                : failure.setDetail("another run of an import has written the customer")
                        .setImportRunId(lastRunId)
                        .build();
    }

    /**
     * Adds the run id and the receipt of {@code request}, if it has them, to the {@code change} with {@code header}. The id outlasts
     * every delayed attempt. The sender has checked the feature level of a receipt, which this node may learn later.
     */
    static void writeRecords(RequestView request, HeaderView header, ProtoWriter change) {
        if (request.getImportRunId() == 0) {
            return;
        }
        writeRecord(
                SystemKeys.IMPORT_RUN,
                encodeId(request.getImportRunId()),
                Limits.REQUEST_ID_RETENTION_MILLIS,
                header,
                change);
        if (request.hasImportBatch()) {
            ImportBatch batch = request.getImportBatch();
            writeRecord(createReceiptKey(batch), batch.toByteString(), RECEIPT_RETENTION_MILLIS, header, change);
        }
    }

    private static long readLastRunId(RecordReader reader) {
        RecordView record = new RecordView();
        return reader.readRecord(Slice.copyOf(SystemKeys.IMPORT_RUN), record)
                ? ByteBuffer.wrap(record.getValue().toByteArray()).getLong()
                : 0;
    }

    private static @Nullable ImportReceipt findReceipt(RecordReader reader, ImportBatch batch) {
        RecordView record = new RecordView();
        if (!reader.readRecord(Slice.copyOf(createReceiptKey(batch)), record)) {
            return null;
        }
        ImportReceipt receipt = ImportReceipt.newBuilder()
                .setBatch(record.getValue().parseMessage(ImportBatch.parser()))
                .setVersion(record.getVersion())
                .build();
        boolean isUndone = reader.readRecord(Slice.copyOf(SystemKeys.RESTORES), record)
                && UndoneWrites.isResultUndone(record.getValue(), receipt.getVersion());
        boolean isReplaced = batch.getOverwriteId() != 0
                && batch.getOverwriteId() != receipt.getBatch().getOverwriteId();
        return isUndone || isReplaced ? null : receipt;
    }

    /** The value of the record is the encoded {@code batch}. */
    private static ByteString createReceiptKey(ImportBatch batch) {
        return SystemRecordKind.IMPORT_RECEIPT.getPrefix().concat(encodeId(batch.getBatchId()));
    }

    private static ByteString encodeId(long id) {
        return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(id).array());
    }

    private static void writeRecord(
            ByteString key, ByteString value, long retentionMillis, HeaderView header, ProtoWriter change) {
        change.writeMessage(
                Change.MUTATIONS_FIELD_NUMBER,
                StoredRecord.newBuilder()
                        .setKey(key)
                        .setValue(value)
                        .setVersion(header.getVersion())
                        .setExpiresAtMillis(header.getWatermarkMillis() + retentionMillis)
                        .build());
    }
}
