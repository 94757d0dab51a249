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

    /** An incarnation's further blocks of node ids are this far apart. {@link Limits#MAX_NODES} ids stay below 2^31. */
    private static final int NODE_ID_BLOCK_STRIDE = 400_000_000;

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

    /** Returns the id after the highest that {@code map} lists in the blocks whose first starts at {@code firstId}. */
    public static int findNextNodeId(Topology.Jurisdiction map, int firstId) {
        int offset = map.regions().stream()
                .flatMap(region -> region.nodes().stream())
                .mapToInt(node -> node.id() - firstId)
                .filter(each -> each >= 0 && each % NODE_ID_BLOCK_STRIDE < NODE_IDS_PER_INCARNATION)
                .map(each -> each + 1)
                .reduce(0, Math::max);
        boolean isBlockFull = offset % NODE_ID_BLOCK_STRIDE == NODE_IDS_PER_INCARNATION;
        return firstId + offset + (isBlockFull ? NODE_ID_BLOCK_STRIDE - NODE_IDS_PER_INCARNATION : 0);
    }

    /** Returns whether {@code map} is at most {@link #MAX_LOST_INCARNATIONS} above the disks' {@code highestIncarnation}. */
    public static boolean hasPlausibleVersion(Topology.Jurisdiction map, int highestIncarnation) {
        return map.version() < getFirstVersion(highestIncarnation + MAX_LOST_INCARNATIONS + 1);
    }

    public static int getIncarnation(long mapVersion) {
        return (int) (mapVersion / VERSIONS_PER_INCARNATION);
    }
}
