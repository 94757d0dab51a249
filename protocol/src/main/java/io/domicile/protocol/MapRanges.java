package io.domicile.protocol;

/**
 * The numbers that the maps of one incarnation use. A recovery can lose maps, so each incarnation has its own ranges of
 * versions, replica ids and node ids.
 */
public final class MapRanges {
    /** How many incarnations a map may claim that no disk remembers. Each one is used up for all jurisdictions. */
    public static final int MAX_LOST_INCARNATIONS = 50;

    private static final long VERSIONS_PER_INCARNATION = 1_000_000_000;
    private static final int REPLICA_IDS_PER_INCARNATION = 1_000_000;
    private static final int NODE_IDS_PER_INCARNATION = 1_000;

    private MapRanges() {}

    public static long getFirstVersion(int incarnation) {
        return incarnation * VERSIONS_PER_INCARNATION;
    }

    /** Returns the lowest id that a replica can get in {@code map} or a later version. */
    public static int getFirstReplicaId(Topology.Jurisdiction map) {
        // It rises with the version, so that the id of a reverted move is not reused.
        return getIncarnation(map.version()) * REPLICA_IDS_PER_INCARNATION
                + (int) (map.version() % VERSIONS_PER_INCARNATION)
                + Topology.REGION_COUNT
                + 1;
    }

    /** Returns a replica id that no map lists, and that has left every map of {@code incarnation}. */
    public static int getUnlistedReplicaId(int incarnation) {
        return incarnation * REPLICA_IDS_PER_INCARNATION;
    }

    /** Returns the lowest offset in the jurisdiction's range of ids that a node can get in {@code map} or a later version. */
    public static int getFirstNodeOffset(Topology.Jurisdiction map) {
        return getIncarnation(map.version()) * NODE_IDS_PER_INCARNATION;
    }

    /** Returns whether {@code map} is at most {@link #MAX_LOST_INCARNATIONS} above the disks' {@code highestIncarnation}. */
    public static boolean hasPlausibleVersion(Topology.Jurisdiction map, int highestIncarnation) {
        return map.version() < getFirstVersion(highestIncarnation + MAX_LOST_INCARNATIONS + 1);
    }

    public static int getIncarnation(long mapVersion) {
        return (int) (mapVersion / VERSIONS_PER_INCARNATION);
    }
}
