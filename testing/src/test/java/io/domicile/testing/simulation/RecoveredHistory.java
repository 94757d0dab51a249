package io.domicile.testing.simulation;

import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Starts a new history for a customer whose earlier one a recovery has cut short. */
final class RecoveredHistory {
    private RecoveredHistory() {}

    /** Replaces the customer's recorded calls by a creation and the writes that would have made {@code records}. */
    static void beginHistory(Recorder recorder, Customer customer, List<StoredRecord> records) {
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
