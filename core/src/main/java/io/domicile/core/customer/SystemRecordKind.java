package io.domicile.core.customer;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.RecordStore;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of a customer's system records, and their treatment by each operation on a whole customer. A key starts with
 * {@code 0xFF} and the kind's code, so the rows are in key order.
 */
public enum SystemRecordKind {
    /** It precedes the id and the stored results, so a descending salvage of those never passes the journal. */
    JOURNAL('a', Backup.OMITTED, Export.OMITTED, Move.OMITTED, Purge.DROPPED, Restore.DROPPED),
    /** Also the steps of a restore. Like the journal, they exist only for this jurisdiction's feed, and have old values. */
    REPLACED_RECORDS('b', Backup.OMITTED, Export.OMITTED, Move.OMITTED, Purge.DROPPED, Restore.DROPPED),
    CUSTOMER_ID(
            RecordStore.CUSTOMER_ID_KIND, Backup.SEPARATE, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.SEPARATE),
    DECISION('d', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.SEPARATE),
    /** A stale timer has the key of a deleted record, so a purge derives new ones from the records. */
    EXPIRY_TIMER('e', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.DROPPED, Restore.DROPPED),
    /** One fragment of a large batch, which the destination of a move has staged. */
    FRAGMENT('f', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.DROPPED),
    LINK('g', Backup.SEPARATE, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.SEPARATE),
    /** The result of an idempotency key, or the marker of a transaction's part. */
    KEYED_RESULT('i', Backup.HISTORY, Export.KEYS, Move.COPIED, Purge.REDACTED, Restore.UNEXPIRED),
    PENDING_KEYS('j', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.UNEXPIRED),
    CREATION('k', Backup.HISTORY, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.UNEXPIRED),
    HOLDS('l', Backup.HISTORY, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.KEPT),
    /** It can have the key of a deleted record. */
    RESUME_POINT('m', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.DROPPED, Restore.UNEXPIRED),
    IMPORT_RUN('n', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.UNEXPIRED),
    DROPPED_RESULTS('o', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.DROPPED),
    /** Stored data may have this code, which nothing reads. The row also applies to every code without a row. */
    RESERVED('p', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.UNEXPIRED),
    IMPORT_RECEIPT('q', Backup.HISTORY, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.UNEXPIRED),
    REQUEST_ID_RESULT('r', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.REDACTED, Restore.UNEXPIRED),
    SLOT_RESULT('s', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.REDACTED, Restore.UNEXPIRED),
    INTENT('t', Backup.OMITTED, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.DROPPED),
    RESTORES('u', Backup.HISTORY, Export.OMITTED, Move.COPIED, Purge.KEPT, Restore.KEPT);

    private enum Backup {
        OMITTED,
        /** The repository keeps every version, as it does for a user's record. */
        HISTORY,
        /** The feed sends the records in a field of their own. */
        SEPARATE
    }

    private enum Export {
        OMITTED,
        /** An export that asks for idempotency keys lists the keys, without their results. */
        KEYS
    }

    private enum Move {
        OMITTED,
        COPIED
    }

    public enum Purge {
        DROPPED,
        KEPT,
        /** The record is a stored result, and loses the values that it has read. */
        REDACTED
    }

    /** The treatment by a restore that clears the customer. It salvages from {@link SystemKeys#FIRST_RESULT} on. */
    public enum Restore {
        DROPPED,
        KEPT,
        /** Kept if the record has a future expiry time, and as far as one change has room. */
        UNEXPIRED,
        /** The restore salvages or writes these records in a step of their own. */
        SEPARATE
    }

    private static final SystemRecordKind[] BY_CODE = new SystemRecordKind[1 << Byte.SIZE];

    static {
        Arrays.fill(BY_CODE, RESERVED);
        for (SystemRecordKind kind : values()) {
            BY_CODE[kind.code] = kind;
        }
    }

    private final byte code;
    private final ByteString prefix;
    private final Backup backup;
    private final Export export;
    private final Move move;
    private final Purge purge;
    private final Restore restore;

    SystemRecordKind(int code, Backup backup, Export export, Move move, Purge purge, Restore restore) {
        this.code = (byte) code;
        prefix = ByteString.copyFrom(new byte[] {RecordStore.SYSTEM_KEY_PREFIX, this.code});
        this.backup = backup;
        this.export = export;
        this.move = move;
        this.purge = purge;
        this.restore = restore;
    }

    /** Returns null for the key of a user's record. */
    public static @Nullable SystemRecordKind findKind(Slice key) {
        if (key.isEmpty() || key.getByte(0) != RecordStore.SYSTEM_KEY_PREFIX) {
            return null;
        }
        return key.getLength() > 1 ? BY_CODE[Byte.toUnsignedInt(key.getByte(1))] : RESERVED;
    }

    /** Returns whether {@code key} is that of a system record whose kind matches {@code filter}. */
    public static boolean matchesKey(Slice key, Predicate<SystemRecordKind> filter) {
        SystemRecordKind kind = findKind(key);
        return kind != null && filter.test(kind);
    }

    /** Returns the lowest key from {@code key} on that is a user's, or whose kind matches {@code filter}. Returns null if there is none. */
    public static @Nullable ByteString findNextKey(ByteString key, Predicate<SystemRecordKind> filter) {
        SystemRecordKind ownKind = findKind(Slice.copyOf(key));
        if (ownKind == null || filter.test(ownKind)) {
            return key;
        }
        return Stream.of(values())
                .filter(filter)
                .map(SystemRecordKind::getPrefix)
                .filter(prefix -> ByteString.unsignedLexicographicalComparator().compare(prefix, key) > 0)
                .findFirst()
                .orElse(null);
    }

    public byte getCode() {
        return code;
    }

    /** Returns the first two bytes of each key, which are the whole key of a kind with one record. */
    public ByteString getPrefix() {
        return prefix;
    }

    /** Returns the lowest key above all keys of this kind. */
    public ByteString computeEndKey() {
        return ByteString.copyFrom(new byte[] {RecordStore.SYSTEM_KEY_PREFIX, (byte) (code + 1)});
    }

    public boolean hasBackupHistory() {
        return backup == Backup.HISTORY;
    }

    public boolean hasExportedKeys() {
        return export == Export.KEYS;
    }

    public boolean isOmittedFromMoves() {
        return move == Move.OMITTED;
    }

    public Purge getPurge() {
        return purge;
    }

    public Restore getRestore() {
        return restore;
    }
}
