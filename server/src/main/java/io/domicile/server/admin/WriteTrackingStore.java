package io.domicile.server.admin;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.core.catalog.CatalogStore;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Notes whether a request through it may have changed the catalog. */
final class WriteTrackingStore implements CatalogStore {
    private final CatalogStore delegate;
    private volatile boolean mayHaveWritten;

    WriteTrackingStore(CatalogStore delegate) {
        this.delegate = delegate;
    }

    boolean mayHaveWritten() {
        return mayHaveWritten;
    }

    @Override
    public CompletableFuture<TransactionResult> execute(Transaction transaction) {
        boolean isWrite = transaction.getOperationsList().stream()
                .anyMatch(operation -> operation.getType() != OperationType.OPERATION_TYPE_GET);
        return delegate.execute(transaction).whenComplete((_, error) -> {
            Throwable cause = error instanceof CompletionException ? error.getCause() : error;
            boolean isRefused =
                    cause instanceof DomicileException failure && failure.getCode() != ErrorCode.OUTCOME_UNKNOWN;
            if (isWrite && !isRefused) {
                mayHaveWritten = true;
            }
        });
    }

    @Override
    public CompletableFuture<ScanResult> scan(Scan scan) {
        return delegate.scan(scan);
    }
}
