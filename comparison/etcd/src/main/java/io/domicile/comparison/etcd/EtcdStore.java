package io.domicile.comparison.etcd;

import io.domicile.comparison.driver.Driver;
import io.domicile.comparison.driver.KeyValueStore;
import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.KV;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;

/** Accesses etcd through jetcd, whose reads are linearizable by default. */
public final class EtcdStore implements KeyValueStore {
    private final Client client;
    private final KV keyValueClient;

    private EtcdStore(String[] endpoints) {
        client = Client.builder()
                .endpoints(endpoints)
                .loadBalancerPolicy("round_robin")
                .build();
        keyValueClient = client.getKVClient();
    }

    public static void main(String[] arguments) throws InterruptedException {
        Driver.measureStore(new EtcdStore(Driver.getOption("endpoints").split(",")));
        // The client leaves non-daemon threads running.
        System.exit(0);
    }

    @Override
    public CompletableFuture<?> putValue(String key, byte[] value) {
        return keyValueClient.put(ByteSequence.from(key, StandardCharsets.UTF_8), ByteSequence.from(value));
    }

    @Override
    public CompletableFuture<byte[]> getValue(String key) {
        return keyValueClient
                .get(ByteSequence.from(key, StandardCharsets.UTF_8))
                .thenApply(response -> response.getKvs().getFirst().getValue().getBytes());
    }

    @Override
    public void close() {
        client.close();
    }
}
