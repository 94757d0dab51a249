package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.Polling;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code export} for a customer of many pages while transactions change it. */
class ConcurrentExportIT {
    /** Of 1 MiB each. Together they exceed what the command sorts in memory. */
    private static final int DOCUMENT_COUNT = 24;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private final String customerId = "us:" + UUID.randomUUID();
    private final AtomicBoolean isStopped = new AtomicBoolean();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportsWholeTransactions(boolean rehomes) throws IOException {
        try (DomicileClient connection = CLUSTER.openClient("us-1")) {
            BlockingClient client = connection.asBlocking();
            client.createCustomer(customerId, "us-1");
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                client.put(customerId, "document-" + index, Contents.ofUtf8("x".repeat(1 << 20)));
            }
            replacePair(client, 0);
            List<CompletableFuture<?>> loops = new ArrayList<>(List.of(startLoop(index -> replacePair(client, index))));
            if (rehomes) {
                loops.add(startLoop(index -> {
                    client.rehome(customerId, "us-" + (index % 3 + 1));
                    Polling.sleep(Duration.ofMillis(700));
                }));
            }
            try {
                for (int count = 0; count < 5; count++) {
                    assertOnePair(exportKeys());
                }
            } finally {
                isStopped.set(true);
                loops.forEach(CompletableFuture::join);
            }
        }
    }

    /** The keys of a pair are the first and the last of the customer. */
    private void replacePair(BlockingClient client, int index) {
        client.transact(
                customerId,
                List.of(
                        Operation.delete("a" + (index - 1)),
                        Operation.delete("z" + (index - 1)),
                        Operation.put("a" + index, Contents.EMPTY),
                        Operation.put("z" + index, Contents.EMPTY)));
    }

    private static void assertOnePair(List<String> keys) {
        assertThat(keys).isSorted().doesNotHaveDuplicates().hasSize(DOCUMENT_COUNT + 2);
        assertThat(keys.getLast()).isEqualTo(keys.getFirst().replace('a', 'z'));
    }

    private List<String> exportKeys() throws IOException {
        String output =
                CLUSTER.runCommand("export", customerId).requireSuccess().stdout();
        return ClusterExtension.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(output).readAll().stream()
                .map(line -> line.get("key").asText())
                .toList();
    }

    private CompletableFuture<?> startLoop(IntConsumer step) {
        return CompletableFuture.runAsync(
                () -> {
                    for (int index = 1; !isStopped.get(); index++) {
                        step.accept(index);
                    }
                },
                Thread::startVirtualThread);
    }
}
