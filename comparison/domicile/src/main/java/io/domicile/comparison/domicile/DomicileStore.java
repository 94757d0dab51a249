package io.domicile.comparison.domicile;

import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import io.domicile.comparison.driver.Driver;
import io.domicile.comparison.driver.KeyValueStore;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Stores each key as a customer with one record. A customer is accessed through the client of its home region. */
public final class DomicileStore implements KeyValueStore {
    private static final String RECORD_KEY = "value";
    private static final List<Operation> GET_VALUE = List.of(Operation.get(RECORD_KEY));

    private final EventLoopGroup eventLoops;
    private final List<DomicileClient> clients;

    private DomicileStore(Path clusterDirectory, List<String> endpoints, int ioThreadCount) {
        eventLoops = EventLoops.createGroup("kv-client", ioThreadCount);
        clients = Stream.of("eu-1", "eu-2", "eu-3")
                .map(region -> clusterDirectory.resolve("credentials").resolve(region))
                .map(directory -> DomicileClient.builder()
                        .setEndpoints(endpoints)
                        .setCredentials(
                                directory.resolve("ca.pem"), directory.resolve("app.pem"), directory.resolve("app.key"))
                        .setEventLoopGroup(eventLoops)
                        .setRequestTimeout(Duration.ofSeconds(30))
                        .build())
                .toList();
    }

    public static void main(String[] arguments) throws InterruptedException {
        Driver.measureStore(new DomicileStore(
                Path.of(Driver.getOption("directory")),
                List.of(Driver.getOption("endpoints").split(",")),
                Driver.getIntegerOption("io_threads")));
    }

    @Override
    public CompletableFuture<?> insertValue(String key, byte[] value) {
        DomicileClient client = selectClient(key);
        return client.createCustomer(getCustomerId(key), client.getRegion()).thenCompose(_ -> putValue(key, value));
    }

    @Override
    public CompletableFuture<?> putValue(String key, byte[] value) {
        return selectClient(key).put(getCustomerId(key), RECORD_KEY, Contents.copyOf(value));
    }

    @Override
    public CompletableFuture<byte[]> getValue(String key) {
        ValueFuture future = new ValueFuture();
        selectClient(key).transact(getCustomerId(key), GET_VALUE, RequestOptions.DEFAULT, future);
        return future;
    }

    @Override
    public void close() {
        clients.forEach(DomicileClient::close);
        eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private DomicileClient selectClient(String key) {
        return clients.get(Math.floorMod(key.hashCode(), clients.size()));
    }

    private static String getCustomerId(String key) {
        return "eu:" + key;
    }

    private static final class ValueFuture extends CompletableFuture<byte[]> implements ResultListener {
        @Override
        public void handleResult(ResultView result) {
            ByteBuffer buffer = result.getValue(0);
            byte[] value = new byte[buffer.remaining()];
            buffer.get(value);
            complete(value);
        }

        @Override
        public void handleError(DomicileException error) {
            completeExceptionally(error);
        }
    }
}
