package io.domicile.core.recovery;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.merge.CatchUp;
import io.domicile.core.move.Border;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The components of a shard that a recovery uses. */
public record RecoveryContext(
        LocalShard localShard,
        ShardSettings settings,
        LocalClock clock,
        HybridClock hybridClock,
        RandomGenerator random,
        Counters counters,
        ShardHealth health,
        Incarnations incarnations,
        Partitions partitions,
        Customers customers,
        CatchUp catchUp,
        Border border) {
    /** Returns the commit time of the next entry in milliseconds. Unlike the local wall clock, one wrong clock cannot move it. */
    long readHybridMillis() {
        return TimeUnit.MICROSECONDS.toMillis(hybridClock.computeNextTime(0));
    }
}
