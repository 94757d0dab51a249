package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.RequestOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Transfers of 1 between two customers of {@code eu}, beside repeats of earlier keys. Any error fails {@link #close}. */
final class TransferLoad implements AutoCloseable {
    static final String PAYER = "eu:transfer-payer";
    static final String PAYEE = "eu:transfer-payee";

    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final List<Part> PARTS =
            List.of(Part.of(PAYER, Operation.add("wallet", -1)), Part.of(PAYEE, Operation.add("wallet", 1)));

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final DomicileClient client;
    private final Future<?> worker;
    private volatile long transferCount;
    private volatile boolean isStopped;

    TransferLoad(ClusterExtension cluster) {
        client = cluster.openClient("eu-2");
        client.asBlocking().createCustomer(PAYER, "eu-1");
        client.asBlocking().createCustomer(PAYEE, "eu-3");
        makeTransfer();
        worker = executor.submit(() -> {
            while (!isStopped) {
                makeTransfer();
                Thread.sleep(PAUSE);
            }
            return null;
        });
    }

    long getTransferCount() {
        return transferCount;
    }

    @Override
    public void close() throws Exception {
        isStopped = true;
        executor.close();
        client.close();
        worker.get();
    }

    private void makeTransfer() {
        BlockingClient app = client.asBlocking();
        long number = transferCount + 1;
        app.transactAcross(PARTS, RequestOptions.withIdempotencyKey("transfer-" + number));
        transferCount = number;
        // Another release, or another feature level, may have stored this result.
        app.transactAcross(PARTS, RequestOptions.withIdempotencyKey("transfer-" + Math.ceilDiv(number, 2)));
        assertThat(app.get(PAYER, "wallet").value().parseLong()).isEqualTo(-number);
        assertThat(app.get(PAYEE, "wallet").value().parseLong()).isEqualTo(number);
    }
}
