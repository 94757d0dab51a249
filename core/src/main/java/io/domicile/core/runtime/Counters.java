package io.domicile.core.runtime;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A shard's count of each {@link Counter}. */
public final class Counters {
    private static final Map<String, Counter> COUNTERS_BY_NAME = new TreeMap<>(Arrays.stream(Counter.values())
            .collect(Collectors.toMap(counter -> counter.name().toLowerCase(Locale.ROOT), counter -> counter)));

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
        Map<String, Long> countsByName = LinkedHashMap.newLinkedHashMap(counts.length);
        COUNTERS_BY_NAME.forEach((name, counter) -> countsByName.put(name, getCount(counter)));
        return countsByName;
    }
}
