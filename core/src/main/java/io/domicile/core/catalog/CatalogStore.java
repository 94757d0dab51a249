package io.domicile.core.catalog;

import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.concurrent.CompletableFuture;

/**
 * Executes requests on the catalog customer of one jurisdiction. Every future must complete within a few seconds, and
 * completes exceptionally on any failure, a failed condition included.
 */
public interface CatalogStore {
    CompletableFuture<TransactionResult> execute(Transaction transaction);

    CompletableFuture<ScanResult> scan(Scan scan);
}
