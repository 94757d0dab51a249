package io.domicile.core.backup;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The durable restore points of the shards of one agent. A seed needs one time that all of them have. Thread-safe. */
public final class RestorePoints {
    private final AtomicLongArray timesByShard;

    public RestorePoints(int shardCount) {
        timesByShard = new AtomicLongArray(shardCount);
    }

    void setShardTime(int shardIndex, long time) {
        timesByShard.set(shardIndex, time);
    }

    /** Returns the restore point of the whole agent, which no partition may drop. It is 0 before the first backup. */
    long computeLowestTime() {
        return IntStream.range(0, timesByShard.length())
                .mapToLong(timesByShard::get)
                .min()
                .orElseThrow();
    }
}
