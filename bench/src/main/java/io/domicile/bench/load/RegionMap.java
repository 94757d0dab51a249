package io.domicile.bench.load;

import io.domicile.client.RequestTrace;
import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The regions' distances and which of them are live. A region is an index: 3 times the index of its jurisdiction plus
 * its home index. One thread at a time updates it, and any thread reads it without a lock.
 */
final class RegionMap {
    private static final long LOSS_GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<String> regionNames = new ArrayList<>();
    private final List<String> jurisdictionNames;
    private final Map<String, Integer> regionIndexes = new HashMap<>();
    private final long[][] roundTripNanos;
    private final AtomicLongArray graceStartNanos;
    private final AtomicLongArray graceEndNanos;
    private final AtomicLongArray healthySinceNanos;

    /** Replaced on each change, and never modified. */
    private volatile BitSet downRegions = new BitSet();

    RegionMap(Topology topology) {
        jurisdictionNames = topology.jurisdictions().stream()
                .map(Topology.Jurisdiction::name)
                .toList();
        if (jurisdictionNames.size() > Long.SIZE) {
            throw new IllegalArgumentException("bench supports at most " + Long.SIZE + " jurisdictions");
        }
        for (Topology.Location location : topology.listRegions()) {
            regionIndexes.put(location.getRegion().name(), regionNames.size());
            regionNames.add(location.getRegion().name());
        }
        roundTripNanos = regionNames.stream()
                .map(from -> regionNames.stream()
                        .mapToLong(to -> TimeUnit.MILLISECONDS.toNanos(topology.getEmulatedRoundTripMillis(from, to)))
                        .toArray())
                .toArray(long[][]::new);
        long[] never = new long[jurisdictionNames.size()];
        Arrays.fill(never, Long.MIN_VALUE);
        graceStartNanos = new AtomicLongArray(never);
        graceEndNanos = new AtomicLongArray(never);
        healthySinceNanos = new AtomicLongArray(never);
    }

    static int getRegion(int jurisdiction, int home) {
        return jurisdiction * Topology.REGION_COUNT + home;
    }

    static int getJurisdiction(int region) {
        return region / Topology.REGION_COUNT;
    }

    List<String> getRegionNames() {
        return regionNames;
    }

    List<String> getJurisdictionNames() {
        return jurisdictionNames;
    }

    int findRegion(String name) {
        return Objects.requireNonNull(regionIndexes.get(name));
    }

    /** Returns the region in which the clients of {@code region} run: itself, or the nearest live one. */
    int findLiveRegion(int region) {
        return downRegions.get(region) ? findNearestLivePeer(region) : region;
    }

    /** Returns the network time of an attempt: its redirects, its final round trip, and a write's replication. */
    long computeFloorNanos(int clientRegion, RequestTrace trace, boolean isReplicated) {
        long floorNanos = 0;
        for (int index = 0; index < trace.redirectRegions().size(); index++) {
            floorNanos += roundTripNanos[clientRegion][
                    findRegion(trace.redirectRegions().get(index))];
        }
        @Nullable String servedRegion = trace.servedRegion();
        if (servedRegion != null) {
            int server = findRegion(servedRegion);
            floorNanos += roundTripNanos[clientRegion][server];
            floorNanos += isReplicated ? roundTripNanos[server][findNearestLivePeer(server)] : 0;
        }
        return floorNanos;
    }

    /** Returns whether a time span overlaps the first seconds after the latest loss in a jurisdiction. */
    boolean overlapsLoss(int jurisdiction, long startNanos, long endNanos) {
        return startNanos <= graceEndNanos.get(jurisdiction) && endNanos >= graceStartNanos.get(jurisdiction);
    }

    /** Returns whether all regions of the jurisdiction have been live since {@code nanos}. */
    boolean isHealthySince(int jurisdiction, long nanos) {
        return healthySinceNanos.get(jurisdiction) <= nanos;
    }

    boolean hasQuorum(int jurisdiction) {
        int firstRegion = getRegion(jurisdiction, 0);
        return downRegions.get(firstRegion, firstRegion + Topology.REGION_COUNT).cardinality() <= 1;
    }

    void noteLoss(int jurisdiction, long nowNanos) {
        graceStartNanos.set(jurisdiction, nowNanos);
        graceEndNanos.set(jurisdiction, nowNanos + LOSS_GRACE_NANOS);
        healthySinceNanos.set(jurisdiction, Long.MAX_VALUE);
    }

    void noteRecovery(int jurisdiction, long nowNanos) {
        healthySinceNanos.set(jurisdiction, nowNanos);
    }

    void setDownRegions(Set<Integer> regions) {
        BitSet bits = new BitSet();
        regions.forEach(bits::set);
        downRegions = bits;
    }

    /** Returns {@code region} itself if both other regions of its jurisdiction are down. */
    private int findNearestLivePeer(int region) {
        int nearest = region;
        for (int home = 0; home < Topology.REGION_COUNT; home++) {
            int peer = getRegion(getJurisdiction(region), home);
            if (peer != region
                    && !downRegions.get(peer)
                    && (nearest == region || roundTripNanos[region][peer] < roundTripNanos[region][nearest])) {
                nearest = peer;
            }
        }
        return nearest;
    }
}
