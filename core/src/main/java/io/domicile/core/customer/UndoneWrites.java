package io.domicile.core.customer;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.RestoreHistory;
import io.domicile.protocol.wire.StoredRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The system record that says which versions of a customer its restores have undone. It travels with the customer. */
public final class UndoneWrites {
    /** An older restore has long outlived the idempotency keys that it concerns. */
    private static final int MAX_RESTORE_COUNT = 1_000;

    /** A restore that replaces all records keeps only the system records that expire. */
    private static final long NEVER_MILLIS = 1L << 60;

    private UndoneWrites() {}

    /** Returns the record after a restore at {@code version} to the state of {@code restoredVersion}. */
    public static StoredRecord addRestore(@Nullable StoredRecord previous, long restoredVersion, long version) {
        RestoreHistory.Builder history = previous == null
                ? RestoreHistory.newBuilder()
                : Slice.copyOf(previous.getValue()).parseMessage(RestoreHistory.parser()).toBuilder();
        if (history.getRestoresCount() == MAX_RESTORE_COUNT) {
            history.removeRestores(0);
        }
        history.addRestoresBuilder().setRestoredVersion(restoredVersion).setVersion(version);
        return StoredRecord.newBuilder()
                .setKey(SystemKeys.RESTORES)
                .setValue(history.build().toByteString())
                .setVersion(version)
                .setExpiresAtMillis(NEVER_MILLIS)
                .build();
    }

    /** Returns whether the last restore of {@code history} has returned to {@code restoredVersion}, and has {@code version}. */
    public static boolean endsWithRestore(@Nullable StoredRecord history, long restoredVersion, long version) {
        return history != null
                && history.getVersion() == version
                && decodeRestores(Slice.copyOf(history.getValue())).getLast().getRestoredVersion() == restoredVersion;
    }

    /** For a result without a version of its own, which was stored while the customer had {@code readVersion}. */
    public static boolean mayBeUndone(Slice encodedHistory, long readVersion) {
        return decodeRestores(encodedHistory).stream()
                .anyMatch(restore -> restore.getRestoredVersion() <= readVersion && readVersion < restore.getVersion());
    }

    /** A restore to a time before an earlier restore undoes that one too, so its undone writes count again. */
    public static boolean isUndone(Slice encodedHistory, long writeVersion) {
        long ancestorVersion = Long.MAX_VALUE;
        for (RestoreHistory.Restore restore : decodeRestores(encodedHistory).reversed()) {
            if (restore.getVersion() <= ancestorVersion) {
                if (writeVersion > restore.getRestoredVersion()) {
                    return writeVersion < restore.getVersion();
                }
                ancestorVersion = restore.getRestoredVersion();
            }
        }
        return false;
    }

    private static List<RestoreHistory.Restore> decodeRestores(Slice encodedHistory) {
        return encodedHistory.parseMessage(RestoreHistory.parser()).getRestoresList();
    }
}
