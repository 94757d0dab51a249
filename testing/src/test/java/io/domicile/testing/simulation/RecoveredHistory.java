package io.domicile.testing.simulation;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks the records of a customer whose history a recovery has cut short, and starts a new history from them. */
final class RecoveredHistory {
    private final Map<Digest, LoggedWrites> writesByDigest = new HashMap<>();

    void observeLoggedChange(Machine machine, LoggedChange change) {
        getWrites(change.digest()).addChange(machine.id, change);
    }

    void observeHeader(Machine machine, Digest digest, CustomerHeader header) {
        getWrites(digest).observeHeader(machine.id, header);
    }

    /** Requires that {@code records} are the result of the customer's writes, less the last ones before each recovery. */
    void checkRecords(Customer customer, List<StoredRecord> records) {
        Environment.require(
                getWrites(customer.digest()).canProduce(records),
                Invariant.RECOVERY,
                () -> customer + " has records that no prefix of its writes produces, with versions "
                        + records.stream()
                                .map(StoredRecord::getVersion)
                                .sorted()
                                .toList());
    }

    static Request createRestore(Customer customer, List<StoredRecord> records) {
        RestoreRecords.Builder restore = RestoreRecords.newBuilder().setCustomerId(customer.id());
        records.forEach(record -> restore.addOperationsBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(record.getKey())
                .setValue(record.getValue()));
        return customer.createRequest().setRestoreRecords(restore).build();
    }

    private LoggedWrites getWrites(Digest digest) {
        return writesByDigest.computeIfAbsent(digest, _ -> new LoggedWrites());
    }

    /** Replaces the customer's recorded calls by a creation and the writes that would have made {@code records}. */
    void beginHistory(Recorder recorder, Customer customer, List<StoredRecord> records) {
        checkRecords(customer, records);
        recorder.getHistory().removeIf(call -> call.customerId().equals(customer.id()));
        recorder.recordAssumedCall(
                customer,
                Request.newBuilder().setCreateCustomer(CreateCustomer.getDefaultInstance()),
                Response.newBuilder().setPlacement(PlacementResult.getDefaultInstance()));
        records.stream()
                .collect(Collectors.groupingBy(StoredRecord::getVersion, TreeMap::new, Collectors.toList()))
                .forEach((version, writtenRecords) -> {
                    Transaction.Builder transaction = Transaction.newBuilder();
                    TransactionResult.Builder result =
                            TransactionResult.newBuilder().setVersion(version);
                    writtenRecords.forEach(record -> addWrite(record, transaction, result));
                    recorder.recordAssumedCall(
                            customer,
                            Request.newBuilder().setTransaction(transaction),
                            Response.newBuilder().setTransaction(result));
                });
    }

    /** A balance is written by {@code add}, because the check of money ignores a record that was overwritten. */
    private static void addWrite(
            StoredRecord record, Transaction.Builder transaction, TransactionResult.Builder results) {
        Operation.Builder operation = transaction.addOperationsBuilder().setKey(record.getKey());
        OperationResult.Builder result = results.addResultsBuilder().setVersion(record.getVersion());
        if (record.getKey().toStringUtf8().startsWith("account/")) {
            operation
                    .setType(OperationType.OPERATION_TYPE_ADD)
                    .setAmount(Long.parseLong(record.getValue().toStringUtf8()));
            result.setValue(record.getValue());
        } else {
            operation.setType(OperationType.OPERATION_TYPE_PUT).setValue(record.getValue());
        }
    }
}
