package io.domicile.comparison.rheakv;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rhea.options.MemoryDBOptions;
import com.alipay.sofa.jraft.rhea.options.RegionEngineOptions;
import com.alipay.sofa.jraft.rhea.options.RheaKVStoreOptions;
import com.alipay.sofa.jraft.rhea.options.RocksDBOptions;
import com.alipay.sofa.jraft.rhea.options.StoreEngineOptions;
import com.alipay.sofa.jraft.rhea.storage.StorageType;
import io.domicile.comparison.driver.Driver;
import java.util.ArrayList;
import java.util.List;

/** One RheaKV node. It listens on the wildcard address, so run it in a network namespace that has only loopback. */
public final class RheaServer {
    private RheaServer() {}

    /** Takes the node's {@code host:port} and its data directory, and runs until the process is killed. */
    public static void main(String[] arguments) throws InterruptedException {
        String dataDirectory = arguments[1];
        // The Raft log is synced, so the state machine needs no log of its own.
        RocksDBOptions rocksDb = new RocksDBOptions();
        rocksDb.setDbPath(dataDirectory + "/db");
        rocksDb.setSync(false);
        rocksDb.setDisableWAL(true);
        rocksDb.setOpenStatisticsCollector(false);

        StoreEngineOptions engine = new StoreEngineOptions();
        engine.setServerAddress(JRaftUtils.getEndPoint(arguments[0]));
        engine.setStorageType(StorageType.valueOf(Driver.getOption("storage")));
        engine.setRocksDBOptions(rocksDb);
        engine.setMemoryDBOptions(new MemoryDBOptions());
        engine.setRaftDataPath(dataDirectory + "/raft");
        engine.setKvRpcCoreThreads(Driver.getIntegerOption("rpc_threads"));
        engine.setReadIndexCoreThreads(Driver.getIntegerOption("rpc_threads"));
        engine.setRegionEngineOptionsList(createRegions());

        RheaKVStoreOptions options = RheaCluster.createOptions();
        options.setStoreEngineOptions(engine);
        RheaCluster.startStore(options);
        Thread.currentThread().join();
    }

    private static List<RegionEngineOptions> createRegions() {
        List<RegionEngineOptions> regions = new ArrayList<>();
        for (RheaCluster.KeyRange range : RheaCluster.listKeyRanges()) {
            NodeOptions node = new NodeOptions();
            node.getRaftOptions().setSync(true);
            node.getRaftOptions().setOpenStatistics(false);
            node.getRaftOptions().setReadOnlyOptions(ReadOnlyOption.ReadOnlyLeaseBased);
            RegionEngineOptions region = new RegionEngineOptions();
            region.setRegionId(range.regionId());
            region.setStartKey(range.startKey());
            region.setEndKey(range.endKey());
            region.setNodeOptions(node);
            regions.add(region);
        }
        return regions;
    }
}
