package io.domicile.client.internal;

import io.domicile.protocol.Topology;
import java.util.concurrent.atomic.AtomicBoolean;

/** The newest map of each jurisdiction that any thread of a client has seen. Thread-safe. */
public final class SharedTopology {
    private final AtomicBoolean hasAnswer = new AtomicBoolean();
    private volatile Topology topology;

    public SharedTopology(Topology topology) {
        this.topology = topology;
    }

    /** Returns the same instance until a map changes. */
    public Topology getTopology() {
        return topology;
    }

    /** Notes that a node of the map has answered a request for a newer one. */
    void recordAnswer() {
        hasAnswer.set(true);
    }

    /** Returns whether a node of the map has answered since the last call. */
    public boolean takeAnswer() {
        return hasAnswer.getAndSet(false);
    }

    /**
     * Adopts the maps in {@code update} that are newer than the known ones.
     *
     * @throws IllegalArgumentException if {@code update} describes another cluster; nothing changes then
     */
    public synchronized void mergeTopology(Topology update) {
        Topology merged = topology;
        if (!update.clusterId().equals(merged.clusterId())) {
            throw new IllegalArgumentException(
                    "the topology has cluster_id " + update.clusterId() + ", not " + merged.clusterId());
        }
        for (Topology.Jurisdiction map : update.jurisdictions()) {
            if (merged.findJurisdiction(map.name()).isEmpty()) {
                // Results can name its regions.
                merged = merged.withAddedJurisdiction(map);
            } else if (merged.findJurisdiction(map.name())
                    .filter(known -> known.version() < map.version())
                    .isPresent()) {
                merged = merged.withJurisdiction(map);
            }
        }
        topology = merged;
    }
}
