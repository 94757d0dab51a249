package io.domicile.core.customer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.RecordStore;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a customer's own bookkeeping. They start with 0xFF, so they sort after every UTF-8 key. Key {@code 0xFF 'p'}
 * is reserved: stored data may have such a record, which nothing reads.
 */
public final class SystemKeys {
    static final byte PREFIX = (byte) 0xFF;

    /** The lowest system key. */
    public static final ByteString FIRST = ByteString.copyFrom(new byte[] {PREFIX});

    /** Greater than every key. */
    public static final ByteString END = ByteString.copyFrom(new byte[] {PREFIX, PREFIX});

    public static final ByteString CUSTOMER_ID = ByteString.copyFrom(new byte[] {PREFIX, RecordStore.CUSTOMER_ID_KIND});

    /** No stored result has a lower key. */
    public static final ByteString FIRST_RESULT = ByteString.copyFrom(new byte[] {PREFIX, 'i'});

    /** The value is empty once the import that has created the customer has stored all idempotency keys. */
    public static final ByteString PENDING_KEYS = ByteString.copyFrom(new byte[] {PREFIX, 'j'});

    /** The value is an encoded {@code Creation}. It expires with the creation's stored result. */
    public static final ByteString CREATION = ByteString.copyFrom(new byte[] {PREFIX, 'k'});

    /** The value is an encoded {@code HoldList}. */
    public static final ByteString HOLDS = ByteString.copyFrom(new byte[] {PREFIX, 'l'});

    /** The value is an encoded {@code ResumePoint}. */
    public static final ByteString RESUME_POINT = ByteString.copyFrom(new byte[] {PREFIX, 'm'});

    /** The value is the last {@code Request.import_run_id}, in big-endian order. With a batch id appended, the key is that of a receipt, whose value is an encoded {@code ImportBatch}. */
    public static final ByteString IMPORT_RUN = ByteString.copyFrom(new byte[] {PREFIX, 'n'});

    /** It exists while a restore has dropped results that its later parts are to store again. */
    public static final ByteString DROPPED_RESULTS = ByteString.copyFrom(new byte[] {PREFIX, 'o'});

    /** The value has the encoded mutations of a prepared part. Their expiry times are relative. */
    public static final ByteString INTENT = ByteString.copyFrom(new byte[] {PREFIX, 't'});

    /** The value is an encoded {@code RestoreHistory}. */
    public static final ByteString RESTORES = ByteString.copyFrom(new byte[] {PREFIX, 'u'});

    /** Where the commit time starts in the key of a journal record. */
    public static final int JOURNAL_TIME_OFFSET = 2;

    /** It precedes the id and the stored results, so a descending salvage of those never passes the journal. */
    private static final byte JOURNAL_KIND = 'a';

    private static final byte REPLACED_RECORDS_KIND = 'b';

    /** In ascending order: the results of idempotency keys, the creation, the holds, and the restores. */
    private static final String BACKED_UP_KINDS = "iklu";

    private SystemKeys() {}

    /** The key of the {@code JournalRecord} of the change at {@code commitTime}. */
    public static ByteString forJournal(long commitTime) {
        return createTimeKey(JOURNAL_KIND, commitTime);
    }

    /** The key of the {@code ReplacedRecords} of the change at {@code commitTime}. */
    public static ByteString forReplacedRecords(long commitTime) {
        return createTimeKey(REPLACED_RECORDS_KIND, commitTime);
    }

    /** The key of the {@code RestoreStep} of the change at {@code commitTime}. It has the kind of the {@code ReplacedRecords}. */
    public static ByteString forRestoreStep(long commitTime) {
        return forReplacedRecords(commitTime).concat(ByteString.copyFrom(new byte[] {'s'}));
    }

    public static boolean isReplacedRecordsKey(Slice key) {
        return isSystemKey(key) && key.getLength() > 1 && key.getByte(1) == REPLACED_RECORDS_KIND;
    }

    private static ByteString createTimeKey(byte kind, long commitTime) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(JOURNAL_TIME_OFFSET + Long.BYTES)
                .put(PREFIX)
                .put(kind)
                .putLong(commitTime)
                .array());
    }

    /** Returns whether a backup keeps the history of this system record. The feed sends the id separately. */
    public static boolean isBackedUp(Slice key) {
        return isSystemKey(key) && key.getLength() > 1 && BACKED_UP_KINDS.indexOf(key.getByte(1)) >= 0;
    }

    /** Returns the lowest key from {@code key} on that is a user's or {@link #isBackedUp}, or null. */
    public static @Nullable ByteString findBackedUpKey(ByteString key) {
        if (!isSystemKey(key) || isBackedUp(Slice.copyOf(key))) {
            return key;
        }
        int kind = key.size() > 1 ? Byte.toUnsignedInt(key.byteAt(1)) : 0;
        return BACKED_UP_KINDS
                .chars()
                .filter(each -> each > kind)
                .mapToObj(each -> ByteString.copyFrom(new byte[] {PREFIX, (byte) each}))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the record exists only for the feed of this jurisdiction, and can have old values. */
    public static boolean isJournalKey(Slice key) {
        return findJournalTime(key) != 0 || isReplacedRecordsKey(key);
    }

    /** Returns the commit time in a result of {@link #forJournal}, or 0 for any other key. */
    public static long findJournalTime(Slice key) {
        return key.getLength() == JOURNAL_TIME_OFFSET + Long.BYTES && isSystemKey(key) && key.getByte(1) == JOURNAL_KIND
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
                .put((byte) 'f')
                .putInt(index)
                .array());
    }
}
