package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Restores a resident to a time of its backup, twice, while a writer sends keyed puts. Each restore must produce the records of that time
 * from exactly the version that it has read. Each key must then replay its result if its record exists, and else fail as undone.
 */
final class BackupRestoreChecker {
    private static final int RESTORE_COUNT = 2;
    private static final int WRITE_COUNT = 12;

    private final Cluster cluster;
    private final Customer customer;
    private final BackupChecker backup;
    private final AppliedHistory history;
    private final SplittableRandom random;
    private final Set<Request> unrepeatedWrites = new LinkedHashSet<>();
    private int writeCount;
    private int restoreCount;

    BackupRestoreChecker(Cluster cluster, Customer customer, BackupChecker backup) {
        this.cluster = cluster;
        this.customer = customer;
        this.backup = backup;
        history = cluster.monitor.recordHistory(backup.agent.jurisdiction);
        random = cluster.environment.createRandom("backup restore of " + customer);
    }

    void start() {
        sendWrite();
        scheduleStep(1_000, this::startRestore);
    }

    /** Returns null once all restores and repeats have been checked. */
    String findObstacle() {
        return restoreCount == RESTORE_COUNT && writeCount == WRITE_COUNT && unrepeatedWrites.isEmpty()
                ? null
                : customer + " is not restored from its backup";
    }

    private void sendWrite() {
        ByteString key =
                ByteString.copyFromUtf8("undoable" + writeCount + Markers.createContentsMarker(customer.index()));
        Request write = customer.createRequest()
                .setIdempotencyKey(key)
                .setTransaction(Transaction.newBuilder()
                        .addOperations(Operation.newBuilder()
                                .setType(OperationType.OPERATION_TYPE_PUT)
                                .setKey(key)))
                .build();
        sendRequest(write, response -> {
            if (response.hasTransaction() || response.getFailure().getWriteUndone()) {
                unrepeatedWrites.add(write);
                writeCount++;
            }
            scheduleStep(500, writeCount < WRITE_COUNT ? this::sendWrite : this::repeatNextWrite);
        });
    }

    private void repeatNextWrite() {
        if (restoreCount < RESTORE_COUNT) {
            scheduleStep(500, this::repeatNextWrite);
        } else if (!unrepeatedWrites.isEmpty()) {
            Request write = unrepeatedWrites.iterator().next();
            sendRequest(write, response -> {
                boolean isUndone = response.getFailure().getWriteUndone();
                if (isUndone || response.hasTransaction()) {
                    cluster.environment.addCount(isUndone ? "backup_keys_undone" : "backup_keys_replayed", 1);
                    requireRestore(
                            isUndone
                                    != history.getState(customer.digest(), Long.MAX_VALUE)
                                            .records()
                                            .containsKey(write.getIdempotencyKey()),
                            "answers a repeated key as if its write " + (isUndone ? "were" : "were not") + " undone");
                    unrepeatedWrites.remove(write);
                }
                repeatNextWrite();
            });
        }
    }

    private void startRestore() {
        BackupReport report = backup.agent.getShard(customer.digest()).createReport();
        long time = Math.max(report.getEarliestTime(), report.getRestorePoint() - drawLogUniform(random, 1, 5_000_000));
        BackupCustomer copy = backup.findCopy(customer, time);
        if (copy == null || copy.getMatch() != BackupMatch.BACKUP_MATCH_EXACT) {
            scheduleStep(500, this::startRestore);
        } else {
            readPresentKeys(copy, ByteString.EMPTY, Map.of());
        }
    }

    private void readPresentKeys(BackupCustomer copy, ByteString cursor, Map<ByteString, StoredRecord> records) {
        sendRequest(
                customer.createRequest()
                        .setScan(Scan.newBuilder().setExportCursor(cursor))
                        .build(),
                response -> {
                    ExportPage page = response.getScan().getExportPage();
                    Map<ByteString, StoredRecord> present = AppliedHistory.applyMutations(
                            page.getRestarted() ? Map.of() : records,
                            Slice.copyOf(page.getMutations())
                                    .parseMessage(Change.parser())
                                    .getMutationsList());
                    if (!response.hasScan()) {
                        scheduleStep(500, this::startRestore);
                    } else if (!page.getCursor().isEmpty()) {
                        readPresentKeys(copy, page.getCursor(), present);
                    } else {
                        scheduleStep(300, () -> sendRestore(copy, present.keySet(), page.getVersion()));
                    }
                });
    }

    private void sendRestore(BackupCustomer copy, Set<ByteString> presentKeys, long version) {
        RestoreRecords.Builder restore = RestoreRecords.newBuilder()
                .setCustomerId(customer.id())
                .setExpectedVersion(version)
                .setRestoredVersion(copy.getVersion());
        Map<ByteString, StoredRecord> restored =
                AppliedHistory.applyMutations(Map.of(), BackupChecker.listUserRecords(copy));
        presentKeys.stream()
                .filter(key -> !restored.containsKey(key))
                .sorted(ByteString.unsignedLexicographicalComparator())
                .forEach(key -> restore.addOperationsBuilder()
                        .setType(OperationType.OPERATION_TYPE_DELETE)
                        .setKey(key));
        BackupChecker.listUserRecords(copy)
                .forEach(record -> restore.addOperationsBuilder()
                        .setType(OperationType.OPERATION_TYPE_PUT)
                        .setKey(record.getKey())
                        .setValue(record.getValue())
                        .setDeadlineMillis(Deadlines.decodeDeadline(record.getExpiresAtMillis())));
        sendRequest(customer.createRequest().setRestoreRecords(restore).build(), response -> {
            cluster.environment.addCount(response.hasPlacement() ? "backup_restores" : "backup_restores_refused", 1);
            if (response.hasPlacement()) {
                checkRestore(copy.getTime(), response.getPlacement().getEpoch());
                restoreCount++;
            }
            if (restoreCount < RESTORE_COUNT) {
                scheduleStep(2_000, this::startRestore);
            }
        });
    }

    private void checkRestore(long time, long epoch) {
        AppliedHistory.State result = history.getStates(customer.digest()).values().stream()
                .filter(state -> state.header().getPlacement().getEpoch() == epoch)
                .findFirst()
                .orElseThrow();
        requireRestore(
                listValues(result).equals(listValues(history.getStateAtCut(customer.digest(), time))),
                "is restored with other records than those of time " + time);
    }

    private static Map<ByteString, ByteString> listValues(AppliedHistory.State state) {
        return state.records().values().stream()
                .collect(Collectors.toMap(StoredRecord::getKey, StoredRecord::getValue));
    }

    private void sendRequest(Request request, Consumer<Response> callback) {
        drawElement(random, cluster.listClients(backup.agent.jurisdiction)).submit(request, null, callback);
    }

    private void scheduleStep(int maxDelayMillis, Runnable step) {
        cluster.environment.events.scheduleMillis(drawLogUniform(random, 10, maxDelayMillis), step);
    }

    private void requireRestore(boolean condition, String problem) {
        Environment.require(condition, Invariant.RESTORE, () -> customer + " " + problem);
    }
}
