package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.client.OperatorCalls;
import io.domicile.core.customer.Moves;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The mutations that turn a customer's present records into those of a backup. Its memory does not depend on the customer's size. */
final class RestorePlan implements Closeable {
    private static final long MAX_SORT_BUFFER_BYTES = 8 << 20;

    /**
     * What a restore does or did.
     *
     * @param version the customer's version before the restore; null if its records cannot be read, so all are replaced
     * @param restoredTime that of the backup's state
     * @param undoneWriteCount also of writes whose effects on the records cancel out, or that only stored an idempotency key
     */
    record Effect(@Nullable Long version, String restoredTime, long undoneWriteCount, long putCount, long deleteCount) {
        boolean changesNothing() {
            return version != null && putCount == 0 && deleteCount == 0;
        }
    }

    private final DomicileClient client;
    private final String customerId;
    private final MutationSorter present = createSorter();
    private final MutationSorter resultBuffer = createSorter();
    private final RestoreRecords.Builder part = RestoreRecords.newBuilder();
    private @Nullable Long version;
    private @Nullable StoredRecord nextRestored;
    private boolean resumesRestore;
    private boolean hasLaterVersion;
    private long partBytes;
    private long putCount;
    private long deleteCount;

    RestorePlan(DomicileClient client, String customerId) {
        this.client = client;
        this.customerId = customerId;
    }

    /** Returns the customer's version, or null if it is damaged, lost, or quarantined for another reason than an unfinished restore. */
    @Nullable
    Long readPresentRecords() throws IOException {
        try {
            version = ExportPages.readPages(readExportPage(ByteString.EMPTY), this::readExportPage, present);
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.RECORDS_DAMAGED && e.getCode() != ErrorCode.CUSTOMER_NOT_FOUND) {
                throw e;
            }
            present.discardMutations();
            if (e.getCode() == ErrorCode.RECORDS_DAMAGED && !resumesRestore) {
                resumesRestore = true;
                return readPresentRecords();
            }
        }
        return version;
    }

    /** Makes the nodes refuse the restore after any write since {@code previewedVersion}, which precedes that of the present records. */
    void setExpectedVersion(long previewedVersion) {
        version = previewedVersion;
        hasLaterVersion = true;
    }

    /** Returns whether the nodes refuse the customer, as of {@link #readPresentRecords}. */
    boolean isRefused() {
        return version == null || resumesRestore;
    }

    Effect previewRestore(BackupReader.State backup) throws IOException {
        Effect effect = visitDifferences(backup, _ -> {});
        if (!effect.changesNothing() || effect.undoneWriteCount() > 0) {
            requireNoMove(backup.summary());
        }
        return effect;
    }

    /** The nodes refuse too, but only after other customers of the command may have been restored. */
    private void requireNoMove(BackupCustomer summary) {
        Digest digest = client.computeDigest(customerId);
        var move = Moves.findUndecided(summary.getHeader().getPlacement());
        if (move != null && isUndecided(new MoveId(digest, move.getAttempt()))) {
            throw new DomicileException(ErrorCode.MOVE_IN_PROGRESS, Moves.describeRestoreRefusal(digest, move));
        }
    }

    /** The header of an agent can be outdated, and a recovery can have lost its move. */
    private boolean isUndecided(MoveId moveId) {
        try {
            Move.State state = client.asBlocking().getMove(moveId.toString()).state();
            return state == Move.State.COPYING || state == Move.State.CUTTING_OVER;
        } catch (DomicileException e) {
            if (e.isRetryable()) {
                throw e;
            }
            return false;
        }
    }

    /**
     * Up to one part's size, the restore is one change. Beyond that, the customer is refused from the first part to the last. For a member of
     * {@code group}, that sends the last part.
     */
    Effect applyRestore(BackupReader.State backup, boolean acceptsLostKeys, RestoreGroup group) throws IOException {
        part.setCustomerId(customerId)
                .setRestoredVersion(backup.summary().getVersion())
                .setAcceptsLostKeys(acceptsLostKeys);
        group.addCommandFields(part);
        if (version != null) {
            part.setExpectedVersion(version).setResumesRestore(resumesRestore);
        }
        // Only damage, a recovery or a restore after those makes a customer lack idempotency keys that its backup has.
        BackupResults results = new BackupResults(
                isRefused()
                                || backup.summary().getPrecedesRecovery()
                                || backup.summary().getPrecedesRestore()
                        ? backup.allRecordsReader().get()
                        : Collections.emptyIterator(),
                resultBuffer);
        if (backup.summary().getPrecedesRecovery()) {
            part.setResultVersions(results.getVersions());
        }
        StoredRecord restores = results.getRestores();
        part.setRestoreHistory(restores == null ? ByteString.EMPTY : restores.getValue());
        Effect effect = visitDifferences(backup, this::addOperation);
        results.visitResults(this::addResult);
        // Equal records can hide later writes, whose idempotency keys must be undone. The agent may lack the latest
        // ones.
        if (group.isMember(customerId)) {
            sendPart(/* hasMore= */ true);
            group.addLastPart(part.clearRestoreHistory().build());
        } else if (!effect.changesNothing()
                || resumesRestore
                || hasLaterVersion
                || effect.undoneWriteCount() > 0
                || part.getResultsCount() > 0
                || part.getExpectedVersion() != part.getRestoredVersion()) {
            sendPart(/* hasMore= */ false);
        }
        return effect;
    }

    /** Returns whether a part has taken effect. */
    boolean hasStarted() {
        return part.getPreviousEpoch() != 0;
    }

    @Override
    public void close() throws IOException {
        try (resultBuffer) {
            present.close();
        }
    }

    private Effect visitDifferences(BackupReader.State backup, Consumer<Operation> visitor) throws IOException {
        Iterator<StoredRecord> restored = backup.records();
        nextRestored = restored.hasNext() ? restored.next() : null;
        present.visitRecords(record -> {
            while (nextRestored != null && isBefore(nextRestored.getKey(), record.getKey())) {
                visitor.accept(createPut(takeRestored(restored)));
            }
            if (nextRestored == null || !nextRestored.getKey().equals(record.getKey())) {
                deleteCount++;
                visitor.accept(Operation.newBuilder()
                        .setType(OperationType.OPERATION_TYPE_DELETE)
                        .setKey(record.getKey())
                        .build());
            } else {
                StoredRecord earlier = takeRestored(restored);
                if (!earlier.getValue().equals(record.getValue())
                        || earlier.getExpiresAtMillis() != record.getExpiresAtMillis()) {
                    visitor.accept(createPut(earlier));
                }
            }
        });
        while (nextRestored != null) {
            visitor.accept(createPut(takeRestored(restored)));
        }
        BackupCustomer summary = backup.summary();
        return new Effect(
                version,
                HybridTimes.formatTime(summary.getTime()),
                summary.getLaterWriteCount(),
                putCount,
                deleteCount);
    }

    private StoredRecord takeRestored(Iterator<StoredRecord> restored) {
        StoredRecord record = Objects.requireNonNull(nextRestored);
        nextRestored = restored.hasNext() ? restored.next() : null;
        return record;
    }

    private Operation createPut(StoredRecord record) {
        putCount++;
        return Operation.newBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(record.getKey())
                .setValue(record.getValue())
                .setDeadlineMillis(Deadlines.decodeDeadline(record.getExpiresAtMillis()))
                .build();
    }

    private void addOperation(Operation operation) {
        reserveBytes(operation.getSerializedSize());
        part.addOperations(operation);
    }

    private void addResult(StoredRecord result) {
        reserveBytes(result.getSerializedSize());
        part.addResults(result);
    }

    /** Sends the part if it has no space for another record of {@code byteCount}. */
    private void reserveBytes(int byteCount) {
        if (part.getOperationsCount() + part.getResultsCount() == Limits.MAX_RESTORED_RECORDS
                || partBytes + byteCount > Limits.MAX_TRANSACTION_BYTES) {
            sendPart(/* hasMore= */ true);
        }
        partBytes += byteCount;
    }

    private void sendPart(boolean hasMore) {
        RestoreRecords message = part.setHasMore(hasMore).build();
        long epoch = Retries.sendRequest(() -> OperatorCalls.restoreRecords(client.asBlocking(), message))
                .epoch();
        part.clearOperations().clearResults().clearExpectedVersion().setPreviousEpoch(epoch);

        partBytes = 0;
    }

    private ExportPage readExportPage(ByteString cursor) {
        Scan scan = Scan.newBuilder()
                .setExportCursor(cursor)
                .setReadsUnfinishedRestore(resumesRestore)
                .build();
        return Retries.sendRequest(() -> OperatorCalls.readExportPage(client.asBlocking(), customerId, scan));
    }

    private static MutationSorter createSorter() {
        return new MutationSorter(Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp")), MAX_SORT_BUFFER_BYTES);
    }

    private static boolean isBefore(ByteString key, ByteString otherKey) {
        return ByteString.unsignedLexicographicalComparator().compare(key, otherKey) < 0;
    }
}
