package io.domicile.core.transaction;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CommittedPart;
import io.domicile.protocol.wire.TransactionLink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a {@link Change} that the steps of a transaction across customers share. */
final class ChangeEncoder {

    private final RecordView record = new RecordView();

    /** Adds a system record to the change with {@code header}. Without a {@code value}, it deletes the record. */
    void writeSystemRecord(ProtoWriter change, HeaderView header, Slice key, @Nullable Slice value) {
        writeRecord(change, header, key, value, 0);
    }

    /**
     * Adds the last mutation of a committed part, and marks the change if it {@code isWrite}.
     *
     * @param needsLinks see {@link PartExecutor#needsLinks}
     */
    void finishCommittedPart(
            ProtoWriter change,
            HeaderView header,
            CommittedPart part,
            List<Long> counterpartDigests,
            boolean isWrite,
            boolean needsLinks) {
        if (part.getPartCount() > 1 || needsLinks) {
            writeLink(change, header, part, counterpartDigests);
        }
        if (isWrite) {
            change.writeMessage(Change.COMMITTED_PART_FIELD_NUMBER, part);
        }
    }

    private void writeLink(ProtoWriter change, HeaderView header, CommittedPart part, List<Long> counterpartDigests) {
        TransactionLink link = TransactionLink.newBuilder()
                .setNonce(part.getTransactionId().getNonce())
                .setIncarnation(part.getTransactionId().getIncarnation())
                .addAllCounterpartDigests(counterpartDigests)
                .setGeneration(header.getGeneration())
                .build();
        writeRecord(
                change,
                header,
                TransactionKeys.encodeLinkKey(part.getDecisionTime()),
                new Slice().wrap(link.toByteArray()),
                header.getWatermarkMillis() + Limits.LINK_RETENTION_MILLIS);
    }

    private void writeRecord(
            ProtoWriter change, HeaderView header, Slice key, @Nullable Slice value, long expiresAtMillis) {
        record.getKey().wrap(key);
        if (value != null) {
            record.getValue().wrap(value);
        }
        // A delta selects records by version, and the change may not raise the header's.
        record.setMetadata(header.getVersion() + 1, value == null, expiresAtMillis);
        record.writeTo(change, Change.MUTATIONS_FIELD_NUMBER);
        record.clear();
    }
}
