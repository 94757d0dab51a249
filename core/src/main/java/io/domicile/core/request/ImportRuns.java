package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.RecordReader;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Refuses the delayed write of an import once another run has written its customer. A running import repeats the refused write. */
final class ImportRuns {
    private ImportRuns() {}

    /** Returns the id of the run that has written the customer last, or 0 if there is none or {@code request} belongs to no run. */
    static long readLastRunId(RecordReader reader, RequestView request) {
        if (request.getImportRunId() == 0) {
            return 0;
        }
        RecordView record = new RecordView();
        return reader.readRecord(Slice.copyOf(SystemKeys.IMPORT_RUN), record)
                ? ByteBuffer.wrap(record.getValue().toByteArray()).getLong()
                : 0;
    }

    /** Returns the failure of {@code request} if its sender did not know of {@code lastRunId}, or null. */
    static @Nullable Failure findFailure(RequestView request, long lastRunId) {
        return lastRunId == 0 || lastRunId == request.getImportRunId() || lastRunId == request.getReplacedImportRunId()
                ? null
                : Failure.newBuilder()
                        .setCode(FailureCode.FAILURE_CODE_CONDITION_FAILED)
                        .setDetail("another run of an import has written the customer")
                        .setImportRunId(lastRunId)
                        .build();
    }

    /** Adds the record of {@code runId} to the {@code change} with {@code header}. It outlasts every delayed attempt. */
    static void writeRunId(long runId, HeaderView header, ProtoWriter change) {
        change.writeMessage(
                Change.MUTATIONS_FIELD_NUMBER,
                StoredRecord.newBuilder()
                        .setKey(SystemKeys.IMPORT_RUN)
                        .setValue(ByteString.copyFrom(
                                ByteBuffer.allocate(Long.BYTES).putLong(runId).array()))
                        .setVersion(header.getVersion())
                        .setExpiresAtMillis(header.getWatermarkMillis() + Limits.REQUEST_ID_RETENTION_MILLIS)
                        .build());
    }
}
