package io.domicile.core.state;

import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.wire.JournalKind;
import io.domicile.protocol.wire.JournalRecord;
import java.nio.ByteBuffer;

/**
 * Derives a {@link JournalRecord} from each change whose leader has asked for one. The result depends only on the change and on
 * the preceding header, so all replicas store the same record, and no log or frame carries it.
 */
final class JournalWriter {
    private final ProtoWriter valueWriter = new ProtoWriter();
    private final ProtoWriter changeWriter = new ProtoWriter();
    private final ByteBuffer key = ByteBuffer.wrap(SystemKeys.forJournal(0).toByteArray());
    private final RecordView record = new RecordView();
    private final ChangeView extendedChange = new ChangeView();

    /** Returns {@code change}, whose header has a placement, with its journal record. It is valid until {@link #clear}. */
    ChangeView addRecord(HeaderView previous, ChangeView change) {
        HeaderView header = change.getHeader();
        if (!HeaderView.isServed(header.getPlacement())) {
            return change;
        }
        encodeValue(previous, change);
        key.putLong(SystemKeys.JOURNAL_TIME_OFFSET, header.getCommitTime());
        record.getKey().wrap(key.array());
        record.getValue().wrap(valueWriter.getSlice());
        // A delta needs a version above that of the preceding header.
        boolean raisesVersion = !change.isClear() && header.getVersion() > previous.getVersion();
        record.setMetadata(header.getVersion() + (raisesVersion ? 0 : 1), false, computeRecordExpiryMillis(change));
        change.writeWithMutation(changeWriter, record);
        extendedChange.wrap(changeWriter.getSlice()).getHeader().copyFrom(header);
        return extendedChange;
    }

    /** Returns the {@code journal_expiry_millis} after {@code change}. */
    static long computeExpiryMillis(HeaderView previous, ChangeView change) {
        if (change.isClear() || change.rewritesRecords()) {
            return 0;
        }
        long expiryMillis = change.getJournalRetentionSeconds() != 0 && change.hasMutations()
                ? Math.max(previous.getJournalExpiryMillis(), computeRecordExpiryMillis(change))
                : previous.getJournalExpiryMillis();
        return expiryMillis > change.getHeader().getWatermarkMillis() ? expiryMillis : 0;
    }

    private static long computeRecordExpiryMillis(ChangeView change) {
        return computeRecordExpiryMillis(change.getHeader(), change.getJournalRetentionSeconds());
    }

    static long computeRecordExpiryMillis(HeaderView header, int retentionSeconds) {
        // The watermark follows a monotonic clock, which may be up to 10% fast.
        return header.getWatermarkMillis() + retentionSeconds * 1_100L;
    }

    /** Returns whether any record may differ after {@code change}, so that the feed sends a snapshot. */
    static boolean isReplacement(HeaderView previous, ChangeView change) {
        return change.isClear()
                || change.rewritesRecords()
                || (previous.getSequence() != 0 && !HeaderView.isServed(previous.getPlacement()));
    }

    /** Zeroes or drops the contents of the last change. */
    void clear() {
        record.clear();
        extendedChange.clear();
        valueWriter.clear();
        changeWriter.clear();
    }

    private void encodeValue(HeaderView previous, ChangeView change) {
        long version = change.getHeader().getVersion();
        valueWriter.writeOptionalVarint(JournalRecord.VERSION_FIELD_NUMBER, version);
        if (previous.getSequence() == 0 && !change.isClear()) {
            valueWriter.writeVarint(JournalRecord.KIND_FIELD_NUMBER, JournalKind.JOURNAL_KIND_CREATION_VALUE);
            encodeMutations(change, version);
        } else if (isReplacement(previous, change)) {
            // A clearing change may skip its predecessors, so its record must not depend on the preceding header.
            valueWriter.writeVarint(JournalRecord.KIND_FIELD_NUMBER, JournalKind.JOURNAL_KIND_REPLACEMENT_VALUE);
            // Release 0.5.0 derives neither field, and sees no header with a write age.
            long writeAgeMicros = change.getHeader().getWriteAgeMicros();
            valueWriter.writeVarint(JournalRecord.WRITE_AGE_MICROS_FIELD_NUMBER, writeAgeMicros);
            valueWriter.writeBool(JournalRecord.IS_PURGE_FIELD_NUMBER, writeAgeMicros != 0 && change.rewritesRecords());
        } else {
            valueWriter.writeFixed64(JournalRecord.PREVIOUS_TIME_FIELD_NUMBER, previous.getCommitTime());
            valueWriter.writeVarint(JournalRecord.VERSION_INCREASE_FIELD_NUMBER, version - previous.getVersion());
            valueWriter.writeBytes(JournalRecord.COMMITTED_PART_FIELD_NUMBER, change.getEncodedCommittedPart());
            encodeMutations(change, version);
        }
    }

    private void encodeMutations(ChangeView change, long version) {
        for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
            if (!SystemKeys.isSystemKey(each.getKey())) {
                each.setMetadata(
                        each.getVersion() == version ? 0 : each.getVersion(),
                        each.isDeleted(),
                        each.getExpiresAtMillis());
                each.writeTo(valueWriter, JournalRecord.MUTATIONS_FIELD_NUMBER);
            } else if (SystemKeys.isBackedUp(each.getKey()) || SystemKeys.isReplacedRecordsKey(each.getKey())) {
                valueWriter.writeBytes(JournalRecord.SYSTEM_KEYS_FIELD_NUMBER, each.getKey());
            }
        }
    }
}
