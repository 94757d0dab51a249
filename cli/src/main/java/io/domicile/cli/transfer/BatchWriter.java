package io.domicile.cli.transfer;

import io.domicile.cli.connection.Router;
import io.domicile.cli.transfer.ImportWindow.Batch;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ScanQuery;

/** Writes one batch of an import, and creates its customer if that is missing. Thread-safe. */
final class BatchWriter {
    private final Router router;

    BatchWriter(Router router) {
        this.router = router;
    }

    /** Throws the {@link DomicileException} of a batch that failed. */
    void writeBatch(Batch batch) {
        String customerId = batch.target().customerId();
        String home = batch.target().home();
        if (home == null) {
            router.routeClient(customerId, client -> writeOrCreate(client, batch, client.getRegion()));
        } else {
            // No hint is followed: the line says in which jurisdiction its contents belong.
            writeOrCreate(router.getClient(router.getJurisdictionOfRegion(home)), batch, home);
        }
    }

    private static Batch writeOrCreate(DomicileClient client, Batch batch, String home) {
        try {
            writeToExisting(client, batch);
        } catch (DomicileException e) {
            // Any jurisdiction but the issuer says customer_not_found only of a customer that it erased.
            if (e.getCode() != ErrorCode.CUSTOMER_NOT_FOUND
                    || !client.getJurisdiction()
                            .equals(Router.getIssuer(batch.target().customerId()))) {
                throw e;
            }
            createCustomer(client.asBlocking(), batch.target().customerId(), home);
            writeToExisting(client, batch);
        }
        return batch;
    }

    private static void writeToExisting(DomicileClient client, Batch batch) {
        String customerId = batch.target().customerId();
        if (batch.operations().isEmpty()) {
            // The cheapest request that fails unless the customer resides in the client's jurisdiction.
            client.asBlocking()
                    .scan(customerId, ScanQuery.ofPrefix("").withLimit(1).withKeysOnly(true));
        } else {
            client.asBlocking().transact(customerId, batch.operations());
        }
    }

    private static void createCustomer(BlockingClient client, String customerId, String home) {
        try {
            client.createCustomer(customerId, home);
        } catch (DomicileException e) {
            // Another batch of the same customer may have been first.
            if (e.getCode() != ErrorCode.CUSTOMER_EXISTS) {
                throw e;
            }
        }
    }
}
