package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A region grows by one node and loses its original one, while a client keeps writing. */
class MembershipIT {
    private static final List<String> CUSTOMER_IDS =
            IntStream.range(0, 24).mapToObj(index -> "eu:member-" + index).toList();

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void replacesNodeWithoutFailingRequest() {
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            BlockingClient blocking = client.asBlocking();
            CUSTOMER_IDS.forEach(customerId -> blocking.createCustomer(customerId, "eu-1"));
            AtomicBoolean isStopped = new AtomicBoolean();
            CompletableFuture<Long> roundCount = CompletableFuture.supplyAsync(
                    () -> incrementCounters(blocking, isStopped),
                    task -> Thread.ofPlatform().start(task));
            try {
                replaceOriginalNode();
            } finally {
                isStopped.set(true);
            }
            long expectedCount = roundCount.join();

            // The new node is now half of the only quorum.
            CLUSTER.runLocal("kill", "eu-2");
            for (String customerId : CUSTOMER_IDS) {
                assertThat(new Curl(CLUSTER, "eu-3", "app").getRecord(customerId, "counter"))
                        .isEqualTo(Long.toString(expectedCount));
            }
        }
    }

    private static void replaceOriginalNode() {
        int partitionCount = readReplicaCount("eu-1-0");
        CommandResult waiting = runOperatorCommand("node", "drain", "eu-1-0", "--wait", "--timeout", "1");
        assertThat(waiting.stderr()).contains("timeout", "active node in region eu-1");
        assertThat(runOperatorCommand("node", "remove", "eu-1-0").stderr()).contains("last node of region eu-1");
        runOperatorCommand("node", "drain", "eu-1-0", "--cancel").requireSuccess();

        CLUSTER.runLocal("add-node", "eu-1");
        ClusterExtension.waitUntil(
                "eu-1-1 votes in some partitions", () -> readReplicaCount("eu-1-1") >= partitionCount / 3);
        assertThat(runOperatorCommand("node", "remove", "eu-1-0").stderr()).contains("drain it first");

        runOperatorCommand("node", "drain", "eu-1-0", "--wait").requireSuccess();
        assertThat(readReplicaCount("eu-1-1")).isEqualTo(partitionCount);
        runOperatorCommand("node", "remove", "eu-1-0").requireSuccess();
        // Until it learns of its removal, the node still answers with its disk.
        ClusterExtension.waitUntil(
                "eu-1-0 stops", () -> !readStatus().findValuesAsText("name").contains("eu-1-0"));
        assertThat(runOperatorCommand("disk", "list").requireSuccess().stdout())
                .as("the disks that may hold data")
                .contains("eu-1-1")
                .doesNotContain("eu-1-0");
    }

    /** Returns how often it incremented each counter. Any failed request fails the test. */
    private static long incrementCounters(BlockingClient client, AtomicBoolean isStopped) {
        long roundCount = 0;
        while (!isStopped.get()) {
            roundCount++;
            for (String customerId : CUSTOMER_IDS) {
                var result = client.transact(customerId, List.of(Operation.add("counter", 1)));
                assertThat(result.results().getFirst().value().parseLong()).isEqualTo(roundCount);
            }
        }
        return roundCount;
    }

    private static int readReplicaCount(String nodeName) {
        for (JsonNode node : readStatus().required("nodes")) {
            if (node.required("name").asText().equals(nodeName)) {
                return node.required("replica_count").asInt();
            }
        }
        throw new AssertionError("local status does not list node " + nodeName);
    }

    private static CommandResult runOperatorCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of("--region", "eu-3"));
        return CLUSTER.runCommand(command.toArray(String[]::new));
    }

    private static JsonNode readStatus() {
        try {
            return CLUSTER.readStatus();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
