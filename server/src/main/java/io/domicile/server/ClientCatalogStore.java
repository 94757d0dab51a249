package io.domicile.server;

import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.core.catalog.CatalogStore;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.concurrent.CompletableFuture;

/** The catalog of the jurisdiction of {@code client}, whose role must be node to write it. */
public record ClientCatalogStore(DomicileClient client) implements CatalogStore {
    @Override
    public CompletableFuture<TransactionResult> execute(Transaction transaction) {
        return OperatorCalls.transactOnCatalog(client, transaction);
    }

    @Override
    public CompletableFuture<ScanResult> scan(Scan scan) {
        return OperatorCalls.scanCatalog(client, scan);
    }
}
