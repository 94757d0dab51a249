package io.domicile.testing.simulation;

import io.domicile.core.catalog.CatalogStore;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.concurrent.CompletableFuture;

/** Reaches the catalog of a client's jurisdiction through that client. */
record SimulatedCatalogStore(MapTracker maps, SimulatedClient client) implements CatalogStore {
    /** A failed request, as opposed to an exception of the code under test. */
    static final class RequestException extends RuntimeException {
        private static final long serialVersionUID = 1;

        RequestException(String message) {
            super(message, null, false, false);
        }
    }

    @Override
    public CompletableFuture<TransactionResult> execute(Transaction transaction) {
        return sendRequest(Request.newBuilder().setTransaction(transaction)).thenApply(Response::getTransaction);
    }

    @Override
    public CompletableFuture<ScanResult> scan(Scan scan) {
        return sendRequest(Request.newBuilder().setScan(scan)).thenApply(Response::getScan);
    }

    private CompletableFuture<Response> sendRequest(Request.Builder request) {
        int jurisdiction = client.machine.jurisdiction;
        if (!maps.isCatalogAvailable(jurisdiction)) {
            return CompletableFuture.failedFuture(new RequestException("the catalog is unavailable"));
        }
        request.setDigestHigh(Digest.MAX.high())
                .setDigestLow(Digest.MAX.low())
                .setIssuer(Scenario.JURISDICTIONS.get(jurisdiction));
        CompletableFuture<Response> future = new CompletableFuture<>();
        client.submit(
                request.build(),
                null,
                response -> client.machine.runTask(() -> {
                    if (response.hasFailure()) {
                        future.completeExceptionally(new RequestException(
                                response.getFailure().getCode().name()));
                    } else if (!client.isStopped()) {
                        future.complete(response);
                    }
                }));
        return future;
    }
}
