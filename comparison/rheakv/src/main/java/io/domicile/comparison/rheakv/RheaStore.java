package io.domicile.comparison.rheakv;

import com.alipay.sofa.jraft.rhea.client.RheaKVStore;
import com.alipay.sofa.jraft.rhea.options.BatchingOptions;
import com.alipay.sofa.jraft.rhea.options.RegionRouteTableOptions;
import com.alipay.sofa.jraft.rhea.options.RheaKVStoreOptions;
import com.alipay.sofa.jraft.rhea.options.RpcOptions;
import io.domicile.comparison.driver.Driver;
import io.domicile.comparison.driver.KeyValueStore;
import java.util.concurrent.CompletableFuture;

/** Accesses RheaKV through its own client, which merges concurrent requests into multi-key requests. */
public final class RheaStore implements KeyValueStore {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final int QUEUE_CAPACITY = 65_536;

    private final RheaKVStore store;

    private RheaStore(int batchSize) {
        BatchingOptions batching = new BatchingOptions();
        batching.setBatchSize(batchSize);
        batching.setBufSize(QUEUE_CAPACITY);
        // Only batchSize limits a batch.
        batching.setMaxReadBytes(Integer.MAX_VALUE);
        batching.setMaxWriteBytes(Integer.MAX_VALUE);

        RpcOptions rpc = new RpcOptions();
        rpc.setCallbackExecutorCorePoolSize(2);
        rpc.setCallbackExecutorQueueCapacity(QUEUE_CAPACITY);
        rpc.setRpcTimeoutMillis(TIMEOUT_MILLIS);

        RheaKVStoreOptions options = RheaCluster.createOptions();
        options.setBatchingOptions(batching);
        options.setRpcOptions(rpc);
        options.setFutureTimeoutMillis(TIMEOUT_MILLIS);
        options.setFailoverRetries(2);
        options.getPlacementDriverOptions()
                .setRegionRouteTableOptionsList(RheaCluster.listKeyRanges().stream()
                        .map(RheaStore::createRoute)
                        .toList());
        store = RheaCluster.startStore(options);
    }

    public static void main(String[] arguments) throws InterruptedException {
        Driver.measureStore(new RheaStore(Driver.getIntegerOption("batch_size")));
    }

    @Override
    public CompletableFuture<?> putValue(String key, byte[] value) {
        return store.put(key, value).thenAccept(isStored -> {
            if (!isStored) {
                throw new IllegalStateException("RheaKV refused a put");
            }
        });
    }

    @Override
    public CompletableFuture<byte[]> getValue(String key) {
        return store.get(key, /* readOnlySafe= */ true);
    }

    @Override
    public void close() {
        store.shutdown();
    }

    private static RegionRouteTableOptions createRoute(RheaCluster.KeyRange range) {
        RegionRouteTableOptions route = new RegionRouteTableOptions();
        route.setRegionId(range.regionId());
        route.setStartKey(range.startKey());
        route.setEndKey(range.endKey());
        return route;
    }
}
