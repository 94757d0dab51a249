package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The second node of every region is installed again with {@code --bootstrap}, while the first nodes keep running. */
class PartialBootstrapIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=2");

    /** About a sixth of them have all replicas on the second nodes. */
    private static final int CUSTOMER_COUNT = 64;

    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(60);

    @Test
    void doesNotFoundLostPartitionsAgain() throws IOException {
        Curl curl = new Curl(CLUSTER, "eu-1", "admin");
        List<String> customerIds = IntStream.range(0, CUSTOMER_COUNT)
                .mapToObj(index -> "eu:" + index)
                .toList();
        customerIds.forEach(curl::createCustomer);
        List<String> nodeNames = List.of("eu-1-1", "eu-2-1", "eu-3-1");
        nodeNames.forEach(name -> CLUSTER.runLocal("kill", name));
        for (String name : nodeNames) {
            Path nodeDirectory =
                    Path.of(CLUSTER.getNodeField("eu-1", "directory")).resolveSibling(name);
            CommandFiles.deleteRecursively(nodeDirectory.resolve("data"));
            Files.createFile(nodeDirectory.resolve("first-start"));
        }

        nodeNames.parallelStream().forEach(name -> CLUSTER.runLocal("restart", name));

        // A partition that is not founded again delays each of its answers, so each poll asks for one customer.
        AtomicInteger pollCount = new AtomicInteger();
        boolean isCustomerMissing = Polling.waitUntil(
                OBSERVATION_TIME,
                Duration.ofMillis(50),
                () -> curl.sendOnce("GET", customerIds.get(pollCount.getAndIncrement() % CUSTOMER_COUNT))
                                .status()
                        == 404);
        assertThat(isCustomerMissing)
                .as("a customer who was created is not found")
                .isFalse();
    }
}
