package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Limits;
import io.domicile.server.NodeConfig.AddressOverride;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The links from {@code eu-1} have 10 Mbit/s and a queue of 1,000 packets of 1,500 bytes. */
class DeepQueueTest extends ClusterFixture {
    private static final Duration ROUND_TRIP = Duration.ofMillis(20);
    private static final Duration QUEUE_DEPTH = Duration.ofMillis(1_200);

    @Test
    @ExpectedToFail(value = "Heartbeats wait behind large values in the network", withExceptions = AssertionError.class)
    void largeWritesCauseNoElection() throws IOException, InterruptedException {
        try (ThrottlingProxy firstLink = new ThrottlingProxy(10, ROUND_TRIP, QUEUE_DEPTH);
                ThrottlingProxy secondLink = new ThrottlingProxy(10, ROUND_TRIP, QUEUE_DEPTH)) {
            nodes.writeTopologyFile(
                    "eu-1-0",
                    Addresses.applyOverrides(
                            nodes.getTopology(),
                            Map.of("eu-2-0", addRoute(firstLink, "eu-2-0"), "eu-3-0", addRoute(secondLink, "eu-3-0"))));
            nodes.startJurisdictions("eu");
            DomicileClient client = nodes.openClient("eu-admin");
            client.createCustomer("eu:1", "eu-1").join();
            long initialCount = countElections(client);

            for (int count = 0; count < 10; count++) {
                boolean hasSucceeded = client.put("eu:1", "key", Contents.copyOf(new byte[Limits.MAX_VALUE_BYTES]))
                        .handle((_, error) -> error == null)
                        .join();

                assertThat(countElections(client)).as("elections").isEqualTo(initialCount);
                assertThat(hasSucceeded).as("the write succeeded").isTrue();
            }
        }
    }

    private AddressOverride addRoute(ThrottlingProxy link, String node) throws IOException {
        return new AddressOverride(null, link.addRoute(nodes.getAddress(node).port()), null, null);
    }

    private static long countElections(DomicileClient client) {
        return client.getShardReports().join().stream()
                .flatMap(report -> report.status().stream())
                .mapToLong(status -> status.getCountersOrThrow("elections_won"))
                .sum();
    }
}
