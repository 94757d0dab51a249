package io.domicile.core.customer;

import io.domicile.core.runtime.Floors;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.RestoreHistory;
import io.domicile.protocol.wire.RestoreHistory.Restore;
import io.domicile.protocol.wire.StoredRecord;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The system record that says which versions of a customer its restores have undone. It travels with the customer. */
public final class UndoneWrites {
    /** An older restore has long outlived the idempotency keys that it concerns. */
    private static final int MAX_RESTORE_COUNT = 1_000;

    /** A restore that replaces all records keeps only the system records that expire. */
    private static final long NEVER_MILLIS = 1L << 60;

    private UndoneWrites() {}

    /** Returns the record after {@code restore}. A recovery may have removed some of {@code earlierRestores} from {@code previous}. */
    public static StoredRecord addRestore(
            @Nullable StoredRecord previous, Collection<Restore> earlierRestores, Restore restore) {
        NavigableMap<Long, Restore> restoresByVersion = new TreeMap<>();
        earlierRestores.forEach(each -> restoresByVersion.put(each.getVersion(), each));
        if (previous != null) {
            decodeRestores(Slice.copyOf(previous.getValue()))
                    .forEach(each -> restoresByVersion.put(each.getVersion(), each));
        }
        restoresByVersion.put(restore.getVersion(), restore);
        while (restoresByVersion.size() > MAX_RESTORE_COUNT) {
            restoresByVersion.pollFirstEntry();
        }
        return StoredRecord.newBuilder()
                .setKey(SystemKeys.RESTORES)
                .setValue(RestoreHistory.newBuilder()
                        .addAllRestores(restoresByVersion.values())
                        .build()
                        .toByteString())
                .setVersion(restore.getVersion())
                .setExpiresAtMillis(NEVER_MILLIS)
                .build();
    }

    /** Returns {@code history} without the restores after {@code maxVersion}, or null if none remains. */
    public static @Nullable StoredRecord truncateHistory(StoredRecord history, long maxVersion) {
        List<Restore> restores = decodeRestores(Slice.copyOf(history.getValue())).stream()
                .filter(restore -> restore.getVersion() <= maxVersion)
                .toList();
        return restores.isEmpty()
                ? null
                : history.toBuilder()
                        .setValue(RestoreHistory.newBuilder()
                                .addAllRestores(restores)
                                .build()
                                .toByteString())
                        .setVersion(restores.getLast().getVersion())
                        .build();
    }

    /** Returns whether the last restore of {@code history} has returned to {@code restoredVersion}, and has {@code version}. */
    public static boolean endsWithRestore(@Nullable StoredRecord history, long restoredVersion, long version) {
        if (history == null || history.getVersion() != version) {
            return false;
        }
        Restore last = decodeRestores(Slice.copyOf(history.getValue())).getLast();
        return !last.hasExportVersion() && last.getRestoredVersion() == restoredVersion;
    }

    /** Returns whether the last restore of {@code history} has counterparts, and has not returned to {@code restoredVersion}. */
    public static boolean endsWithOtherGroupRestore(@Nullable StoredRecord history, long restoredVersion) {
        if (history == null) {
            return false;
        }
        Restore last = decodeRestores(Slice.copyOf(history.getValue())).getLast();
        return last.getCommandNonce() != 0 && last.getRestoredVersion() != restoredVersion;
    }

    public static boolean hasRestoreOfCommand(Slice encodedHistory, long commandNonce) {
        return decodeRestores(encodedHistory).stream().anyMatch(restore -> restore.getCommandNonce() == commandNonce);
    }

    /** For a result without a version of its own, which was stored while the customer had {@code readVersion}. */
    public static boolean mayBeUndone(Slice encodedHistory, long readVersion) {
        return decodeRestores(encodedHistory).stream()
                .anyMatch(
                        restore -> getMinRestoredVersion(restore) <= readVersion && readVersion < restore.getVersion());
    }

    /** Assumes that each export has no write after its highest record version. */
    public static boolean isUndone(Slice encodedHistory, long writeVersion) {
        return isUndone(encodedHistory, writeVersion, UndoneWrites::getMinRestoredVersion);
    }

    /** Like {@link #isUndone} for a write that has a stored result, which also covers {@link #isLostInRestoredState}. */
    public static boolean isResultUndone(Slice encodedHistory, long writeVersion) {
        return isUndone(encodedHistory, writeVersion) || isLostInRestoredState(encodedHistory, writeVersion);
    }

    /** Returns whether a restore has returned to a state that follows a recovery which had lost the write of a stored result. */
    public static boolean isLostInRestoredState(Slice encodedHistory, long writeVersion) {
        long ancestorVersion = Long.MAX_VALUE;
        for (Restore restore : decodeRestores(encodedHistory).reversed()) {
            if (restore.getVersion() <= ancestorVersion) {
                ancestorVersion = restore.getRestoredVersion();
                if (restore.hasResultVersions()
                        && Floors.getIncarnation(writeVersion) < Floors.getIncarnation(ancestorVersion)
                        && restore.getResultVersions().getMaxVersionsList().stream()
                                .noneMatch(version ->
                                        version >= writeVersion && !Floors.spansRecovery(writeVersion, version))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Assumes that each export has all writes before its restore. */
    public static boolean isUndoneByBackup(Slice encodedHistory, long writeVersion) {
        return isUndone(encodedHistory, writeVersion, Restore::getRestoredVersion);
    }

    /** Returns the highest version up to {@code maxVersion} from which the state with {@code encodedHistory} descends. */
    public static long findAncestorVersion(Slice encodedHistory, long maxVersion) {
        long ancestorVersion = Long.MAX_VALUE;
        for (Restore restore : decodeRestores(encodedHistory).reversed()) {
            if (restore.getVersion() > maxVersion && restore.getVersion() <= ancestorVersion) {
                ancestorVersion = restore.getRestoredVersion();
            }
        }
        return Math.min(ancestorVersion, maxVersion);
    }

    private static long getMinRestoredVersion(Restore restore) {
        return restore.hasExportVersion() ? restore.getExportVersion() : restore.getRestoredVersion();
    }

    /** A restore to a time before an earlier restore undoes that one too, so its undone writes count again. */
    private static boolean isUndone(
            Slice encodedHistory, long writeVersion, ToLongFunction<Restore> restoredVersionReader) {
        long ancestorVersion = Long.MAX_VALUE;
        for (Restore restore : decodeRestores(encodedHistory).reversed()) {
            if (restore.getVersion() <= ancestorVersion) {
                ancestorVersion = restoredVersionReader.applyAsLong(restore);
                if (writeVersion > ancestorVersion) {
                    return writeVersion < restore.getVersion();
                }
            }
        }
        return false;
    }

    private static List<Restore> decodeRestores(Slice encodedHistory) {
        return encodedHistory.parseMessage(RestoreHistory.parser()).getRestoresList();
    }
}
