package io.domicile.core;

import io.domicile.core.replica.Partition;
import io.domicile.protocol.Digest;

/** Gives scripted tests the parts of a shard that no request exposes. */
public final class ShardInternals {
    private ShardInternals() {}

    public static void requestTicks(Shard shard) {
        shard.getComponents().tickProposer.requestTicks();
    }

    public static Partition findPartition(Shard shard, Digest digest) {
        return shard.getComponents().partitions.find(digest);
    }
}
