package io.domicile.server;

import io.domicile.core.catalog.CatalogHost;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.server.metrics.NodeMonitor;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The node as its catalog agent sees it. A node with a stalled shard writes no report. */
record NodeCatalogHost(TopologyHolder holder, NodeMonitor monitor, Path dataDirectory, List<ShardRunner> shards)
        implements CatalogHost {
    @Override
    public Topology getTopology() {
        return holder.getTopology();
    }

    @Override
    public CompletableFuture<List<ShardStatus>> getShardStatuses() {
        return monitor.collectStatuses()
                .thenApply(
                        statuses -> statuses.stream().map(Optional::orElseThrow).toList());
    }

    @Override
    public void confirmMap() {
        shards.forEach(ShardRunner::confirmMap);
    }

    @Override
    public long getUsableDiskBytes() {
        return dataDirectory.toFile().getUsableSpace();
    }

    @Override
    public CompletableFuture<Void> installMap(Topology.Jurisdiction map) {
        return holder.installMap(map);
    }
}
