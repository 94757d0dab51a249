package io.domicile.core.runtime;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** A shard's count of each {@link Counter}. */
public final class Counters {
    private final long[] counts = new long[Counter.values().length];

    public void count(Counter counter) {
        counts[counter.ordinal()]++;
    }

    public void count(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    public long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    public Map<String, Long> getCounts() {
        Map<String, Long> countsByName = new TreeMap<>();
        for (Counter counter : Counter.values()) {
            countsByName.put(counter.name().toLowerCase(Locale.ROOT), counts[counter.ordinal()]);
        }
        return countsByName;
    }
}
