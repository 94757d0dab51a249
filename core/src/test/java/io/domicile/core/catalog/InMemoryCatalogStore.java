package io.domicile.core.catalog;

import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A catalog customer in memory. Its scan pages are short, so that paging is exercised. */
final class InMemoryCatalogStore implements CatalogStore {
    private static final int PAGE_RECORD_COUNT = 4;

    private final NavigableMap<String, StoredRecord> records = new TreeMap<>();
    private long version;
    boolean available = true;
    int requestCount;

    @Override
    public CompletableFuture<TransactionResult> execute(Transaction transaction) {
        requestCount++;
        if (!available || !transaction.getOperationsList().stream().allMatch(this::isConditionMet)) {
            return CompletableFuture.failedFuture(new IllegalStateException("unavailable, or a condition failed"));
        }
        version++;
        TransactionResult.Builder result = TransactionResult.newBuilder();
        for (Operation operation : transaction.getOperationsList()) {
            String key = operation.getKey().toStringUtf8();
            if (operation.getType() == OperationType.OPERATION_TYPE_PUT) {
                records.put(
                        key,
                        StoredRecord.newBuilder()
                                .setKey(operation.getKey())
                                .setValue(operation.getValue())
                                .setVersion(version)
                                .build());
            } else if (operation.getType() == OperationType.OPERATION_TYPE_DELETE) {
                records.remove(key);
            }
            StoredRecord stored = getRecord(operation);
            result.addResults(
                    OperationResult.newBuilder().setVersion(stored.getVersion()).setValue(stored.getValue()));
        }
        return CompletableFuture.completedFuture(result.build());
    }

    @Override
    public CompletableFuture<ScanResult> scan(Scan scan) {
        List<StoredRecord> remaining = records.tailMap(scan.getAfterKey().toStringUtf8(), false).values().stream()
                .filter(stored -> stored.getKey().startsWith(scan.getPrefix()))
                .toList();
        return CompletableFuture.completedFuture(ScanResult.newBuilder()
                .addAllRecords(remaining.subList(0, Math.min(PAGE_RECORD_COUNT, remaining.size())))
                .setHasMore(remaining.size() > PAGE_RECORD_COUNT)
                .build());
    }

    private boolean isConditionMet(Operation operation) {
        boolean isConditional = operation.hasIfVersion() || operation.getIfAbsent();
        return !isConditional || getRecord(operation).getVersion() == operation.getIfVersion();
    }

    private StoredRecord getRecord(Operation operation) {
        return records.getOrDefault(operation.getKey().toStringUtf8(), StoredRecord.getDefaultInstance());
    }
}
