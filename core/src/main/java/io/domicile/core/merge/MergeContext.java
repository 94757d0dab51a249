package io.domicile.core.merge;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import java.util.random.RandomGenerator;

/** The parts of a shard that its merges use. */
public record MergeContext(
        LocalShard localShard,
        ShardSettings settings,
        LocalClock clock,
        RandomGenerator random,
        Counters counters,
        ShardHealth health,
        LoopScheduler scheduler,
        Customers customers) {}
