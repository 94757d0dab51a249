package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Response;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SharedConnectionsTest {
    private static final int CONCURRENT_PUT_COUNT = 200;

    @TempDir
    private Path directory;

    private LoopbackCluster cluster;
    private DomicileClient client;

    @AfterEach
    void closeCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void sendsToAllShardsOfABusyNodeOverOneConnection() throws Exception {
        startCluster(/* acceptsSharedConnections= */ true, 1_000);

        while (cluster.sectionCount.get() < 20) {
            runPuts(CONCURRENT_PUT_COUNT);
        }

        assertThat(cluster.sharedConnectionCount).hasValue(1);
    }

    @Test
    void sendsALoneRequestOnTheConnectionOfItsShard() throws Exception {
        startCluster(/* acceptsSharedConnections= */ true, 1_000);

        IntStream.range(0, 50).forEach(round -> runPuts(1));

        assertThat(cluster.sharedConnectionCount).hasValue(0);
    }

    @Test
    void sharesNothingUnlessAShardRequestsAnInterval() throws Exception {
        startCluster(/* acceptsSharedConnections= */ true, 0);

        IntStream.range(0, 20).forEach(round -> runPuts(CONCURRENT_PUT_COUNT));

        assertThat(cluster.sharedConnectionCount).hasValue(0);
    }

    @Test
    void usesTheConnectionsOfTheShardsIfTheNodeRefusesASharedOne() throws Exception {
        startCluster(/* acceptsSharedConnections= */ false, 1_000);

        IntStream.range(0, 20).forEach(round -> runPuts(CONCURRENT_PUT_COUNT));

        assertThat(cluster.sectionCount).hasValue(0);
    }

    @Test
    void repeatsTheRequestsThatASilentSharedConnectionHasLost() throws Exception {
        startCluster(/* acceptsSharedConnections= */ true, 1_000);
        cluster.ignoresSharedFrames = true;

        while (cluster.sharedConnectionCount.get() < 2) {
            runPuts(CONCURRENT_PUT_COUNT);
        }

        assertThat(cluster.sectionCount).hasPositiveValue();
    }

    private void startCluster(boolean acceptsSharedConnections, int sharedIntervalMicros) throws Exception {
        cluster = new LoopbackCluster(directory, acceptsSharedConnections);
        cluster.sharedIntervalMicros = sharedIntervalMicros;
        cluster.script = request -> {
            Response.Builder response = Response.newBuilder();
            long version = Long.parseLong(
                    request.getTransaction().getOperations(0).getKey().toStringUtf8());
            response.getTransactionBuilder().setVersion(version).addResultsBuilder();
            return response;
        };
        client = cluster.createBuilder()
                .setIoThreadCount(1)
                .setRequestTimeout(Duration.ofSeconds(30))
                .build();
    }

    /** Each put has its own customer, and the node answers with its key as the version. */
    private void runPuts(int putCount) {
        List<CompletableFuture<WriteResult>> puts = IntStream.rangeClosed(1, putCount)
                .mapToObj(number -> client.put("eu:" + number, String.valueOf(number), Contents.copyOf(new byte[1])))
                .toList();
        for (int index = 0; index < putCount; index++) {
            assertThat(puts.get(index).join().version()).isEqualTo(index + 1);
        }
    }
}
