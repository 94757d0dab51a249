package io.domicile.testing.simulation;

import io.domicile.protocol.wire.CustomerHeader;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One customer's headers that were committed before a disaster, and that only one surviving process has applied since.
 * A follower applies a committed entry before its own log is synced, so its power loss can destroy the last copy.
 */
final class SurvivorHeaders {
    private final Set<CustomerHeader> lostHeaders;
    private final Map<Long, String> shardNamesBySequence = new TreeMap<>();
    private final Set<String> restartedShardNames = new HashSet<>();

    SurvivorHeaders(Collection<CustomerHeader> lostHeaders) {
        this.lostHeaders = new HashSet<>(lostHeaders);
    }

    void observeHeader(String shardName, CustomerHeader header) {
        if (lostHeaders.remove(header) && !restartedShardNames.contains(shardName)) {
            shardNamesBySequence.put(header.getSequence(), shardName);
        } else {
            shardNamesBySequence.remove(header.getSequence());
        }
    }

    /** Returns the sequence numbers that only the previous process of {@code shardName} had applied. */
    List<Long> observeRestart(String shardName) {
        restartedShardNames.add(shardName);
        List<Long> sequences = shardNamesBySequence.entrySet().stream()
                .filter(entry -> entry.getValue().equals(shardName))
                .map(Map.Entry::getKey)
                .toList();
        sequences.forEach(shardNamesBySequence::remove);
        return sequences;
    }
}
