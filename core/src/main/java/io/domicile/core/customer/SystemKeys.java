package io.domicile.core.customer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.RecordStore;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a customer's own bookkeeping. They start with 0xFF, so they sort after every UTF-8 key. Each has a
 * {@link SystemRecordKind}.
 */
public final class SystemKeys {
    static final byte PREFIX = RecordStore.SYSTEM_KEY_PREFIX;

    /** The lowest system key. */
    public static final ByteString FIRST = ByteString.copyFrom(new byte[] {PREFIX});

    /** Greater than every key. */
    public static final ByteString END = ByteString.copyFrom(new byte[] {PREFIX, PREFIX});

    public static final ByteString CUSTOMER_ID = SystemRecordKind.CUSTOMER_ID.getPrefix();

    /** No stored result has a lower key. */
    public static final ByteString FIRST_RESULT = SystemRecordKind.KEYED_RESULT.getPrefix();

    /** The value is empty once the import that has created the customer has stored all idempotency keys. */
    public static final ByteString PENDING_KEYS = SystemRecordKind.PENDING_KEYS.getPrefix();

    /** The value is an encoded {@code Creation}. It expires with the creation's stored result. */
    public static final ByteString CREATION = SystemRecordKind.CREATION.getPrefix();

    /** The value is an encoded {@code HoldList}. */
    public static final ByteString HOLDS = SystemRecordKind.HOLDS.getPrefix();

    /** The value is an encoded {@code ResumePoint}. */
    public static final ByteString RESUME_POINT = SystemRecordKind.RESUME_POINT.getPrefix();

    /** The value is the last {@code Request.import_run_id}, in big-endian order. */
    public static final ByteString IMPORT_RUN = SystemRecordKind.IMPORT_RUN.getPrefix();

    /** It exists while a restore has dropped results that its later parts are to store again. */
    public static final ByteString DROPPED_RESULTS = SystemRecordKind.DROPPED_RESULTS.getPrefix();

    /** The value has the encoded mutations of a prepared part. Their expiry times are relative. */
    public static final ByteString INTENT = SystemRecordKind.INTENT.getPrefix();

    /** The value is an encoded {@code RestoreHistory}. */
    public static final ByteString RESTORES = SystemRecordKind.RESTORES.getPrefix();

    /** Where the commit time starts in the key of a journal record. */
    public static final int JOURNAL_TIME_OFFSET = 2;

    private SystemKeys() {}

    /** The key of the {@code JournalRecord} of the change at {@code commitTime}. */
    public static ByteString forJournal(long commitTime) {
        return createTimeKey(SystemRecordKind.JOURNAL, commitTime);
    }

    /** The key of the {@code ReplacedRecords} of the change at {@code commitTime}. */
    public static ByteString forReplacedRecords(long commitTime) {
        return createTimeKey(SystemRecordKind.REPLACED_RECORDS, commitTime);
    }

    /** The key of the {@code RestoreStep} of the change at {@code commitTime}. It has the kind of the {@code ReplacedRecords}. */
    public static ByteString forRestoreStep(long commitTime) {
        return forReplacedRecords(commitTime).concat(ByteString.copyFrom(new byte[] {'s'}));
    }

    public static boolean isReplacedRecordsKey(Slice key) {
        return SystemRecordKind.findKind(key) == SystemRecordKind.REPLACED_RECORDS;
    }

    public static boolean isRestoreStepKey(Slice key) {
        return isReplacedRecordsKey(key) && key.getLength() > JOURNAL_TIME_OFFSET + Long.BYTES;
    }

    private static ByteString createTimeKey(SystemRecordKind kind, long commitTime) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(JOURNAL_TIME_OFFSET + Long.BYTES)
                .put(PREFIX)
                .put(kind.getCode())
                .putLong(commitTime)
                .array());
    }

    /** Returns whether a backup keeps the history of this system record. The feed sends the id separately. */
    public static boolean isBackedUp(Slice key) {
        return SystemRecordKind.matchesKey(key, SystemRecordKind::hasBackupHistory);
    }

    /** Returns the lowest key from {@code key} on that is a user's or {@link #isBackedUp}, or null. */
    public static @Nullable ByteString findBackedUpKey(ByteString key) {
        return SystemRecordKind.findNextKey(key, SystemRecordKind::hasBackupHistory);
    }

    /** Returns the commit time in a result of {@link #forJournal}, or 0 for any other key. */
    public static long findJournalTime(Slice key) {
        return key.getLength() == JOURNAL_TIME_OFFSET + Long.BYTES
                        && SystemRecordKind.findKind(key) == SystemRecordKind.JOURNAL
                ? ByteBuffer.wrap(key.getArray()).getLong(key.getOffset() + JOURNAL_TIME_OFFSET)
                : 0;
    }

    public static boolean isSystemKey(ByteString key) {
        return !key.isEmpty() && key.byteAt(0) == PREFIX;
    }

    public static boolean isSystemKey(Slice key) {
        return !key.isEmpty() && key.getArray()[key.getOffset()] == PREFIX;
    }

    /** The key under which the destination of a move stages one fragment of a large batch. */
    public static ByteString forFragment(int index) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(2 + Integer.BYTES)
                .put(PREFIX)
                .put(SystemRecordKind.FRAGMENT.getCode())
                .putInt(index)
                .array());
    }
}
