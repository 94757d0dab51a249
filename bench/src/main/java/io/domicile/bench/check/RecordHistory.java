package io.domicile.bench.check;

import io.domicile.bench.check.Violation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one record that an answer may still reflect.
 *
 * <p>Writes form a list in the order of issue. A snapshot points into the list, so it sees every write that was pending
 * then or was issued later, and the garbage collector frees the writes that no snapshot can reach.
 */
@SuppressWarnings("ReferenceEquality")
public final class RecordHistory {
    /** The id of the write that loaded the record. */
    public static final int INITIAL_WRITE_ID = 0;

    private Write oldestPending;
    private Write newestIssued;

    // The write with the highest known version. Its fields are copied, so that a read loads no Write.
    private long latestVersion;
    private int latestWriteId = INITIAL_WRITE_ID;
    private boolean isAbsent;

    /** Writes with an unknown outcome, which may take effect at any later time. */
    private List<Write> unknownWrites = List.of();

    /** The state of the history before a request is sent. */
    public record Snapshot(Write oldestPending, long version, int writeId, boolean isAbsent) {}

    /** One put or delete. */
    public static final class Write {
        private final int id;
        private final boolean isDelete;
        private final boolean ifAbsent;
        private final long ifVersion;
        private boolean isPending = true;
        private boolean isRejected;

        /** 0 until an acknowledgement or a read shows that the write took effect. */
        private long version;

        private @Nullable Write next;

        private Write(int id, boolean isDelete, boolean ifAbsent, long ifVersion) {
            this.id = id;
            this.isDelete = isDelete;
            this.ifAbsent = ifAbsent;
            this.ifVersion = ifVersion;
        }

        public int getId() {
            return id;
        }

        public boolean isDelete() {
            return isDelete;
        }

        public boolean isIfAbsent() {
            return ifAbsent;
        }

        /** Returns the version that the record must have, or 0. */
        public long getIfVersion() {
            return ifVersion;
        }

        /** Returns whether the write took effect, or may yet take effect, with a version above {@code floor}. */
        private boolean canFollow(long floor) {
            return version == 0 ? !isRejected && (ifVersion == 0 || ifVersion >= floor) : version > floor;
        }

        /** Returns whether {@code other} took effect between this write's condition and this write. */
        private boolean hasSkipped(Write other) {
            return ifVersion != 0 && ifVersion < other.version && other.version < version;
        }
    }

    public RecordHistory(long initialVersion) {
        Write initial = new Write(INITIAL_WRITE_ID, false, false, 0);
        initial.isPending = false;
        initial.version = initialVersion;
        oldestPending = initial;
        newestIssued = initial;
        latestVersion = initialVersion;
    }

    long getLatestVersion() {
        return latestVersion;
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(oldestPending, latestVersion, latestWriteId, isAbsent);
    }

    /**
     * Issues a write. A condition requires the latest known state. A delete of a record that is known to be absent
     * becomes a put, so that the number of records stays steady.
     */
    public Write beginWrite(boolean isDelete, boolean isConditional) {
        Write write = new Write(
                newestIssued.id + 1,
                isDelete && !isAbsent,
                isConditional && isAbsent,
                isConditional && !isAbsent ? latestVersion : 0);
        newestIssued.next = write;
        newestIssued = write;
        return write;
    }

    /** Checks a write that succeeded with {@code version}. */
    public @Nullable Violation acknowledgeWrite(Snapshot snapshot, Write write, long version) {
        long floor = snapshot.version;
        Violation violation = version <= floor
                ? new Violation(Kind.VERSION_REGRESSION, "a write got version " + version + " after version " + floor)
                : assignVersion(write, version);
        settleWrite(write);
        return violation != null ? violation : checkConflicts(snapshot, write);
    }

    /** Checks a {@code condition_failed}, which is right only if another write can have changed the record. */
    public @Nullable Violation checkFailedCondition(Snapshot snapshot, Write write) {
        long floor = snapshot.version;
        boolean isConditional = write.ifAbsent || write.ifVersion != 0;
        return isConditional && findWrite(snapshot, other -> other != write && other.canFollow(floor)) != null
                ? null
                : new Violation(Kind.WRONG_CONDITION, "condition_failed although no write follows version " + floor);
    }

    /** Records that the write definitely has no effect. */
    public @Nullable Violation rejectWrite(Write write) {
        write.isRejected = true;
        settleWrite(write);
        return write.version == 0
                ? null
                : new Violation(
                        Kind.UNCOMMITTED_READ, "a write failed after a read saw it at version " + write.version);
    }

    /** Records that the outcome of the write will stay unknown. */
    public void abandonWrite(Write write) {
        if (unknownWrites.isEmpty()) {
            unknownWrites = new ArrayList<>();
        }
        unknownWrites.add(write);
        settleWrite(write);
    }

    /** Checks a read that found no record. */
    public @Nullable Violation checkAbsent(Snapshot snapshot) {
        long floor = snapshot.version;
        return snapshot.isAbsent || findWrite(snapshot, write -> write.isDelete && write.canFollow(floor)) != null
                ? null
                : new Violation(Kind.LOST_WRITE, "a record is absent although no delete follows version " + floor);
    }

    /** Checks a read that found the value of write {@code writeId} at {@code version}. */
    public @Nullable Violation checkPresent(Snapshot snapshot, int writeId, long version) {
        if (version < snapshot.version || (version == snapshot.version) != (writeId == snapshot.writeId)) {
            return new Violation(
                    version > snapshot.version ? Kind.REPEATED_WRITE : Kind.STALE_READ,
                    "a read returned write " + writeId + " at version " + version + " after write " + snapshot.writeId
                            + " had version " + snapshot.version);
        }
        if (writeId == snapshot.writeId && !snapshot.isAbsent) {
            return null;
        }
        Write write = findWrite(snapshot, other -> other.id == writeId);
        if (write == null || write.isRejected || write.isDelete) {
            return new Violation(
                    Kind.UNCOMMITTED_READ,
                    "a read returned write " + writeId + " at version " + version
                            + ", but that write was overwritten, rejected or never sent");
        }
        return assignVersion(write, version);
    }

    private @Nullable Violation assignVersion(Write write, long version) {
        if (write.version != 0 && write.version != version) {
            return new Violation(Kind.REPEATED_WRITE, "one write has versions " + write.version + " and " + version);
        }
        write.version = version;
        if (version > latestVersion) {
            latestVersion = version;
            latestWriteId = write.id;
            isAbsent = write.isDelete;
        }
        return null;
    }

    /** Of two concurrent writes, the one that is acknowledged second finds a conflict between them. */
    private @Nullable Violation checkConflicts(Snapshot snapshot, Write write) {
        long floor = snapshot.version;
        boolean needsAbsence =
                write.ifAbsent && findWrite(snapshot, other -> other.isDelete && other.canFollow(floor)) == null;
        Write conflict = findWrite(
                snapshot,
                other -> other != write
                        && other.version > floor
                        && (other.version == write.version
                                || write.hasSkipped(other)
                                || other.hasSkipped(write)
                                || (needsAbsence && (other.ifAbsent || other.version < write.version))));
        return conflict == null
                ? null
                : new Violation(
                        Kind.WRONG_CONDITION,
                        "conflicting writes both succeeded, with versions " + conflict.version + " and "
                                + write.version);
    }

    private void settleWrite(Write write) {
        write.isPending = false;
        while (!oldestPending.isPending && oldestPending.next != null) {
            oldestPending = oldestPending.next;
        }
    }

    private @Nullable Write findWrite(Snapshot snapshot, Predicate<Write> predicate) {
        for (Write write = snapshot.oldestPending; write != null; write = write.next) {
            if (predicate.test(write)) {
                return write;
            }
        }
        for (Write write : unknownWrites) {
            if (predicate.test(write)) {
                return write;
            }
        }
        return null;
    }
}
