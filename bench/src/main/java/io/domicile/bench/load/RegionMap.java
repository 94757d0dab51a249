package io.domicile.bench.load;

import io.domicile.client.RequestTrace;
import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The regions' distances and which of them are live. A region is an index: 3 times the index of its jurisdiction plus
 * its home index. One thread at a time updates it, and any thread reads it without a lock.
 */
final class RegionMap {
    private final List<String> regionNames = new ArrayList<>();
    private final List<String> jurisdictionNames;
    private final Map<String, Integer> regionIndexes = new HashMap<>();
    private final long[][] roundTripNanos;

    /** The regions that are not live: from a fault until they lead their groups again. Replaced on each change. */
    private volatile BitSet downRegions = new BitSet();

    /** Those of them that have a stopped node. Replaced on each change. */
    private volatile BitSet stoppedRegions = new BitSet();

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
        return downRegions.get(region) ? findNearestPeer(region, downRegions) : region;
    }

    int findLiveRegion(int jurisdiction, int home) {
        return findLiveRegion(getRegion(jurisdiction, home));
    }

    /**
     * Returns the round trip from the client to the home, plus for a write that from there to the nearest live region.
     * The route in {@code trace} is the product's cost. It counts only to name the stand-in of a home that is not live.
     */
    long computeFloorNanos(int clientRegion, int homeRegion, RequestTrace trace, boolean isWrite) {
        int server = downRegions.get(homeRegion) ? findServedRegion(trace, findLiveRegion(homeRegion)) : homeRegion;
        return roundTripNanos[clientRegion][server] + (isWrite ? roundTripNanos[server][findReplica(server)] : 0);
    }

    /** Returns the round trip of a refusal to a request that entered abroad. */
    long computeRefusalNanos(int clientRegion, RequestTrace trace) {
        return roundTripNanos[clientRegion][findServedRegion(trace, clientRegion)];
    }

    /** {@code stopped} is a subset of {@code down}. */
    void setDownRegions(Collection<Integer> down, Collection<Integer> stopped) {
        stoppedRegions = createBitSet(stopped);
        downRegions = createBitSet(down);
    }

    private static BitSet createBitSet(Collection<Integer> regions) {
        BitSet bits = new BitSet();
        regions.forEach(bits::set);
        return bits;
    }

    private int findServedRegion(RequestTrace trace, int defaultRegion) {
        @Nullable String servedRegion = trace.servedRegion();
        return servedRegion == null ? defaultRegion : findRegion(servedRegion);
    }

    /** Returns the nearest live peer. Just after a quorum has returned there is none, so a running one counts. */
    private int findReplica(int region) {
        int peer = findNearestPeer(region, downRegions);
        return peer != region ? peer : findNearestPeer(region, stoppedRegions);
    }

    /** Returns {@code region} itself if both other regions of its jurisdiction are in {@code excludedRegions}. */
    private int findNearestPeer(int region, BitSet excludedRegions) {
        int nearest = region;
        for (int home = 0; home < Topology.REGION_COUNT; home++) {
            int peer = getRegion(getJurisdiction(region), home);
            if (peer != region
                    && !excludedRegions.get(peer)
                    && (nearest == region || roundTripNanos[region][peer] < roundTripNanos[region][nearest])) {
                nearest = peer;
            }
        }
        return nearest;
    }
}
