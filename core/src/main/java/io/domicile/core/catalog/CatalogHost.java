package io.domicile.core.catalog;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The node on which a {@link CatalogAgent} runs. Any thread may call, and no method may block. */
public interface CatalogHost {
    Topology getTopology();

    CompletableFuture<List<ShardStatus>> getShardStatuses();

    /** Returns the free space of the data volume. */
    long getUsableDiskBytes();

    /** Makes a newer map durable and passes it to every shard. On completion, {@link #getTopology} includes it. */
    CompletableFuture<Void> installMap(Topology.Jurisdiction map);

    /** Tells every shard, after the installed maps, that the catalog has had no newer map at some time since the start. */
    void confirmMap();
}
