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
import java.util.stream.IntStream;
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

    private volatile Routes routes;

    /** Tables by region, for one set of regions that are down. With branches instead, a fault would discard compiled code. */
    private final class Routes {
        private final int[] liveRegions = new int[regionNames.size()];
        private final long[] replicationNanos = new long[regionNames.size()];

        /** The region that counts as the server, by the home and then by the region that served. */
        private final int[][] servers = new int[regionNames.size()][regionNames.size()];

        Routes(BitSet downRegions, BitSet stoppedRegions, BitSet slowRegions) {
            BitSet impairedRegions = (BitSet) downRegions.clone();
            impairedRegions.or(slowRegions);
            for (int region = 0; region < liveRegions.length; region++) {
                liveRegions[region] = downRegions.get(region) ? findNearestPeer(region, downRegions) : region;
                int peer = findNearestPeer(region, impairedRegions);
                // Just after a quorum has returned there is no live peer, so a running one counts.
                replicationNanos[region] =
                        roundTripNanos[region][peer != region ? peer : findNearestPeer(region, stoppedRegions)];
                for (int served = 0; served < liveRegions.length; served++) {
                    servers[region][served] = impairedRegions.get(region) ? served : region;
                }
            }
        }
    }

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
        routes = new Routes(new BitSet(), new BitSet(), new BitSet());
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
        return routes.liveRegions[region];
    }

    /** Returns, by region, where the clients run while all of {@code down} are. A jurisdiction without any other uses its first. */
    int[] findStandIns(Collection<Integer> down) {
        BitSet downRegions = createBitSet(down);
        return IntStream.of(new Routes(downRegions, downRegions, new BitSet()).liveRegions)
                .map(region -> downRegions.get(region) ? getRegion(getJurisdiction(region), 0) : region)
                .toArray();
    }

    int findLiveRegion(int jurisdiction, int home) {
        return findLiveRegion(getRegion(jurisdiction, home));
    }

    /**
     * Returns the round trip from the client to the home, plus for a write that from there to the nearest live region.
     * The route in {@code trace} is the product's cost. It counts only to name the stand-in of a home that is not live.
     */
    long computeFloorNanos(int clientRegion, int homeRegion, RequestTrace trace, boolean isWrite) {
        Routes current = routes;
        int server = current.servers[homeRegion][findServedRegion(trace, current.liveRegions[homeRegion])];
        return roundTripNanos[clientRegion][server] + (isWrite ? current.replicationNanos[server] : 0);
    }

    /** Returns the round trip of a refusal to a request that entered abroad. */
    long computeRefusalNanos(int clientRegion, RequestTrace trace) {
        return roundTripNanos[clientRegion][findServedRegion(trace, clientRegion)];
    }

    /**
     * A region is {@code down} from a fault until it leads its groups again. {@code stopped} are those with a stopped node.
     * A {@code slow} region counts as down in the floor, but its clients stay.
     */
    void setDownRegions(Collection<Integer> down, Collection<Integer> stopped, Collection<Integer> slow) {
        routes = new Routes(createBitSet(down), createBitSet(stopped), createBitSet(slow));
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
