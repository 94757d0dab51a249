package io.domicile.testing.acceptance;

import static io.domicile.examples.transfer.TransferService.BALANCE_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.RequestOptions;
import io.domicile.examples.transfer.CustomerRouter;
import io.domicile.examples.transfer.Transfer;
import io.domicile.examples.transfer.TransferService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs {@code examples/transfer} against a cluster. */
class TransferIT {
    private static final List<String> CUSTOMER_IDS = List.of("eu:alice", "eu:carol", "us:bob", "br:davi");
    private static final long INITIAL_BALANCE = 1_000;
    private static final int WORKER_COUNT = 4;
    private static final int TRANSFERS_PER_PHASE = 12;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private final Map<Transfer, Boolean> acceptedByTransfer = new ConcurrentHashMap<>();
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final List<Future<?>> workers = new ArrayList<>();
    private List<DomicileClient> clients;
    private CustomerRouter router;
    private TransferService service;

    @BeforeEach
    void openClients() {
        clients = Stream.of("eu-2", "us-2", "br-2").map(CLUSTER::openClient).toList();
        router = new CustomerRouter(clients, Duration.ofMinutes(1));
        service = new TransferService(router);
    }

    @AfterEach
    void closeClients() {
        clients.forEach(DomicileClient::close);
    }

    @Test
    void conservesMoneyWhileNodesFailAndCustomersMove() throws Exception {
        Map<String, Long> expectedBalances = new HashMap<>();
        for (String customerId : CUSTOMER_IDS) {
            openAccount(customerId);
            expectedBalances.put(customerId, INITIAL_BALANCE);
        }
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < WORKER_COUNT; index++) {
                int seed = index;
                workers.add(executor.submit(() -> runTransfers(seed)));
            }
            try {
                injectFaults();
            } finally {
                isStopped.set(true);
            }
        }
        for (Future<?> worker : workers) {
            worker.get();
        }

        int recoveredCount = 0;
        for (String customerId : CUSTOMER_IDS) {
            recoveredCount += service.recoverOutbox(customerId);
            assertThat(service.recoverOutbox(customerId)).isZero();
        }
        assertThat(recoveredCount).isPositive();
        acceptedByTransfer.forEach((transfer, accepted) -> {
            long amount = accepted ? transfer.amount() : 0;
            expectedBalances.merge(transfer.payer(), -amount, Long::sum);
            expectedBalances.merge(transfer.payee(), amount, Long::sum);
        });
        for (String customerId : CUSTOMER_IDS) {
            assertThat(readBalance(customerId))
                    .as(customerId)
                    .isNotNegative()
                    .isEqualTo(expectedBalances.get(customerId));
        }
    }

    @Test
    void repeatsTheFirstDecisionAndRefusesInvalidTransfers() throws InterruptedException {
        openAccount("eu:payer");
        openAccount("us:payee");
        Transfer accepted = new Transfer("accepted", "us:payee", "eu:payer", 500);
        Transfer declined = new Transfer("declined", "eu:payer", "us:payee", INITIAL_BALANCE + 1);

        assertThat(service.runTransfer(declined)).isFalse();
        assertThat(service.runTransfer(accepted)).isTrue();
        assertThat(service.runTransfer(accepted)).isTrue();
        assertThat(service.runTransfer(declined)).as("after a deposit").isFalse();
        assertThatThrownBy(() -> service.runTransfer(new Transfer("accepted", "us:payee", "eu:payer", 1)))
                .hasMessageContaining("another payee or amount");
        assertThatThrownBy(() -> service.runTransfer(new Transfer("unknown", "eu:payer", "us:nobody", 1)))
                .hasMessageContaining("customer_not_found");

        assertThat(readBalance("eu:payer")).isEqualTo(INITIAL_BALANCE + 500);
        assertThat(readBalance("us:payee")).isEqualTo(INITIAL_BALANCE - 500);
    }

    private void injectFaults() {
        waitForTransfers();
        CLUSTER.runLocal("kill", "eu-1");
        waitForTransfers();
        // The erasure in eu waits for eu-1, but the cutover does not.
        new Curl(CLUSTER, "eu-2", "admin")
                .sendRequest("POST", "eu:alice/moves", "--data", Curl.formatHome("us-1"))
                .requireStatus(202);
        CLUSTER.runLocal("pause", "us-1");
        new Curl(CLUSTER, "br-2", "admin").moveCustomer("br:davi", "eu-3");
        Curl us = new Curl(CLUSTER, "us-2", "app");
        ClusterExtension.waitUntil(
                "eu:alice resides in us",
                () -> us.sendOnce("GET", "eu:alice/records/" + BALANCE_KEY).status() == 200);
        waitForTransfers();
        CLUSTER.startAllNodes();
        waitForTransfers();
    }

    /** Also returns if a worker has failed, so that the test reports its exception. */
    private void waitForTransfers() {
        int expectedCount = acceptedByTransfer.size() + TRANSFERS_PER_PHASE;
        ClusterExtension.waitUntil(
                "transfers continue",
                () -> acceptedByTransfer.size() >= expectedCount
                        || workers.stream().anyMatch(Future::isDone));
    }

    /** Abandons some transfers after the debit or the credit, as a crash of the application would. */
    private Void runTransfers(int seed) throws InterruptedException {
        Random random = new Random(seed);
        for (int index = 0; !isStopped.get(); index++) {
            Transfer transfer = new Transfer(
                    seed + "-" + index,
                    CUSTOMER_IDS.get(random.nextInt(CUSTOMER_IDS.size())),
                    CUSTOMER_IDS.get(random.nextInt(CUSTOMER_IDS.size())),
                    random.nextLong(1, 50));
            boolean accepted = index % 4 < 2 ? service.debitPayer(transfer) : service.runTransfer(transfer);
            if (index % 4 == 1 && accepted) {
                service.creditPayee(transfer);
            } else if (index % 4 == 2) {
                assertThat(service.runTransfer(transfer)).isEqualTo(accepted);
            } else if (index % 4 == 3 && !transfer.payer().equals(CUSTOMER_IDS.getFirst())) {
                // Races with the other workers. The first customer's outbox accumulates, and moves with it.
                service.recoverOutbox(transfer.payer());
            }
            acceptedByTransfer.put(transfer, accepted);
        }
        return null;
    }

    private void openAccount(String customerId) throws InterruptedException {
        String home = customerId.substring(0, 2) + "-1";
        router.sendRequest(
                customerId,
                client -> client.createCustomer(customerId, home, RequestOptions.withIdempotencyKey("create")));
        router.sendRequest(
                customerId,
                client -> client.put(customerId, BALANCE_KEY, Contents.ofUtf8(Long.toString(INITIAL_BALANCE))));
    }

    private long readBalance(String customerId) throws InterruptedException {
        return router.sendRequest(customerId, client -> client.get(customerId, BALANCE_KEY))
                .value()
                .parseLong();
    }
}
