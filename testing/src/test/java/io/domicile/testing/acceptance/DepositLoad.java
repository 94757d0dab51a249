package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.PlacementOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Deposits and reads at every home region of the three jurisdictions. It repeats no call, so any error fails {@link #close}. */
final class DepositLoad implements AutoCloseable {
    private static final int CUSTOMERS_PER_REGION = 4;
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<DomicileClient> clients = new ArrayList<>();
    private final List<Future<Long>> depositCounts = new ArrayList<>();
    private volatile boolean isStopped;

    DepositLoad(ClusterExtension cluster, String namePrefix) {
        for (String jurisdiction : List.of("eu", "us", "br")) {
            clients.add(cluster.openClient(jurisdiction + "-1"));
            BlockingClient client = clients.getLast().asBlocking();
            for (int index = 0; index < 3 * CUSTOMERS_PER_REGION; index++) {
                String customerId = jurisdiction + ":" + namePrefix + index;
                String home = jurisdiction + "-" + (1 + index % 3);
                client.createCustomer(customerId, home);
                client.rehome(customerId, home, true, PlacementOptions.DEFAULT);
                depositCounts.add(executor.submit(() -> makeDeposits(client, customerId)));
            }
        }
    }

    @Override
    public void close() throws Exception {
        isStopped = true;
        executor.close();
        clients.forEach(DomicileClient::close);
        long totalCount = 0;
        for (Future<Long> count : depositCounts) {
            assertThat(count.get()).isPositive();
            totalCount += count.get();
        }
        System.out.println(totalCount + " deposits and as many reads succeeded");
    }

    private long makeDeposits(BlockingClient client, String customerId) throws InterruptedException {
        long count = 0;
        while (!isStopped) {
            client.transact(customerId, List.of(Operation.add("balance", 1)));
            assertThat(client.get(customerId, "balance").value().parseLong())
                    .as(customerId)
                    .isEqualTo(++count);
            Thread.sleep(PAUSE);
        }
        return count;
    }
}
