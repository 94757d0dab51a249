package io.domicile.core.customer;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;

/**
 * The system records that order a customer's {@link Deadlines}. The key of a <em>timer</em> is {@code 0xFF 'e'}, the deadline and the
 * key of its record, and its value is empty. A timer whose record has another deadline has no effect.
 */
public final class Timers {
    public static final ByteString PREFIX = SystemRecordKind.EXPIRY_TIMER.getPrefix();

    public static final int RECORD_KEY_OFFSET = 2 + Long.BYTES;

    private Timers() {}

    public static Slice encodeKey(long deadlineMillis, Slice recordKey) {
        ByteBuffer key = ByteBuffer.allocate(RECORD_KEY_OFFSET + recordKey.getLength());
        PREFIX.copyTo(key);
        key.putLong(deadlineMillis).put(recordKey.getArray(), recordKey.getOffset(), recordKey.getLength());
        return new Slice().wrap(key.array());
    }

    public static long decodeDeadline(ByteString timerKey) {
        return timerKey.substring(PREFIX.size()).asReadOnlyByteBuffer().getLong();
    }

    /** Returns the deadline of a user's {@code record}, or 0. */
    public static long findDeadline(RecordView record) {
        return record.getExpiresAtMillis() == 0 || SystemKeys.isSystemKey(record.getKey())
                ? 0
                : Deadlines.decodeDeadline(record.getExpiresAtMillis());
    }

    /** Returns whether {@code record} has a deadline at which the header's {@code firstDeadlineMillis} starts no deletion. */
    public static boolean hasUntrackedDeadline(RecordView record, long firstDeadlineMillis) {
        long deadlineMillis = findDeadline(record);
        return deadlineMillis != 0
                && (Deadlines.hasOverflowed(record.getExpiresAtMillis())
                        || !Deadlines.hasPassed(firstDeadlineMillis, deadlineMillis));
    }

    /** Returns the timer of a {@code record} that has a deadline. */
    public static StoredRecord createTimer(StoredRecord record) {
        long deadlineMillis = Deadlines.decodeDeadline(record.getExpiresAtMillis());
        return StoredRecord.newBuilder()
                .setKey(encodeKey(deadlineMillis, Slice.copyOf(record.getKey())).toByteString())
                .setVersion(record.getVersion())
                .build();
    }

    /** Adds a user's {@code record} to {@code change}, with its timer if it has a deadline. */
    public static void addRecord(Change.Builder change, StoredRecord record) {
        addTimer(change.addMutations(record), record);
    }

    /** Adds the timer of {@code record} to {@code change} if it has a deadline. */
    public static void addTimer(Change.Builder change, StoredRecord record) {
        long deadlineMillis = Deadlines.decodeDeadline(record.getExpiresAtMillis());
        if (deadlineMillis != 0) {
            change.addMutations(createTimer(record))
                    .getHeaderBuilder()
                    .setFirstDeadlineMillis(
                            Deadlines.selectEarlier(change.getHeader().getFirstDeadlineMillis(), deadlineMillis));
        }
    }
}
