package io.domicile.protocol;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.domicile.protocol.wire.RevokedUser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes of a cluster and the placement of partitions on them. Jackson maps it to and from JSON.
 *
 * <p>Every node runs {@code shardCount} shards. Each replica of partition {@code p} is on shard {@code p % shardCount}
 * of its node, so a shard exchanges messages only with the shards of the same index. Customers are in the partitions
 * below {@code partitionCount}; the partition with that index holds the jurisdiction's catalog.
 *
 * @param emulatedDelays round trips that the transport adds; empty in production
 * @param addedJurisdictions the names of the last {@code jurisdictions}, which were added to the running cluster
 */
public record Topology(
        String clusterId,
        int partitionCount,
        int shardCount,
        List<Jurisdiction> jurisdictions,
        List<Delay> emulatedDelays,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<String> addedJurisdictions) {
    public static final int REGION_COUNT = 3;
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,39}");

    /**
     * The map of one jurisdiction, which its catalog owns.
     *
     * @param regions three; the index of a region in the list is the {@code home} of wire messages
     * @param version rises with every change; 0 for the initial map
     * @param replicas by partition, each list in ascending id order; if empty, each shard's partitions take the nodes in turn
     * @param revokedUsers the applications and operators whose certificates are refused
     * @param feedRetentionSeconds how long the change feed keeps a change; 0 if the feed is disabled
     * @param backups the backup agents, retired ones included
     */
    public record Jurisdiction(
            String name,
            List<Region> regions,
            long version,
            List<List<Replica>> replicas,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<User> revokedUsers,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            int feedRetentionSeconds,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<Backup> backups,

            @JsonSetter(nulls = Nulls.SET)
            @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = NoFeaturesFilter.class)
            FeatureState features) {
        public Jurisdiction {
            features = features == null ? FeatureState.NONE : features;
            replicas = replicas == null ? List.of() : List.copyOf(replicas);
            // Release 0.2.0 stored names of any size, which made the map too large to send.
            revokedUsers =
                    revokedUsers.stream().filter(User::hasValidAttributes).toList();
        }

        public Jurisdiction(String name, List<Region> regions, long version, List<List<Replica>> replicas) {
            this(name, regions, version, replicas, List.of(), 0, List.of(), FeatureState.NONE);
        }

        public Jurisdiction(String name, List<Region> regions) {
            this(name, regions, 0, List.of());
        }

        /** Returns the same version of this map, which also revokes {@code users}. */
        public Jurisdiction withRevokedUsers(Collection<User> users) {
            Set<User> union = new LinkedHashSet<>(revokedUsers);
            return union.addAll(users)
                    ? new Jurisdiction(
                            name,
                            regions,
                            version,
                            replicas,
                            List.copyOf(union),
                            feedRetentionSeconds,
                            backups,
                            features)
                    : this;
        }

        /** Returns the same version of this map, with other {@code replicas}. */
        public Jurisdiction withReplicas(List<List<Replica>> newReplicas) {
            return new Jurisdiction(
                    name, regions, version, newReplicas, revokedUsers, feedRetentionSeconds, backups, features);
        }

        /** Returns the same version of this map, with other {@code backups}. */
        public Jurisdiction withBackups(List<Backup> newBackups) {
            return new Jurisdiction(
                    name,
                    regions,
                    version,
                    replicas,
                    revokedUsers,
                    feedRetentionSeconds,
                    List.copyOf(newBackups),
                    features);
        }

        /** Returns the same version of this map, which also has the features of {@code state}. */
        public Jurisdiction withFeatures(FeatureState state) {
            return features.includes(state)
                    ? this
                    : new Jurisdiction(
                            name,
                            regions,
                            version,
                            replicas,
                            revokedUsers,
                            feedRetentionSeconds,
                            backups,
                            features.mergeWith(state));
        }

        /** Lists the nodes that are not removed. */
        public List<Node> listMembers() {
            return regions.stream()
                    .flatMap(region -> region.nodes().stream())
                    .filter(node -> node.state() != NodeState.REMOVED)
                    .toList();
        }

        public Optional<Backup> findBackup(String backupName) {
            return backups.stream()
                    .filter(backup -> backup.name().equals(backupName))
                    .findFirst();
        }

        public List<Backup> listActiveBackups() {
            return backups.stream().filter(backup -> !backup.retired()).toList();
        }
    }

    /**
     * A backup agent and its repository, which is a holder of every partition of customers.
     *
     * @param diskId identifies the repository; 16 hexadecimal digits
     * @param retired an operator has attested that the repository is destroyed
     */
    public record Backup(
            String name, String region, String host, int port, String diskId, long retentionSeconds, boolean retired) {
        public long parseDiskId() {
            return HexFormat.fromHexDigitsToLong(diskId);
        }

        public Backup asRetired() {
            return new Backup(name, region, host, port, diskId, retentionSeconds, true);
        }
    }

    /** Jackson omits a value that the filter equals. */
    static final class NoFeaturesFilter {
        @Override
        public boolean equals(Object value) {
            return value instanceof NoFeaturesFilter || FeatureState.NONE.equals(value);
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }

    /** The subject of a client certificate. A renewed certificate has the same one. */
    public record User(String region, String name) {
        /** Returns whether a node accepts {@code value} in a certificate's subject. */
        public static boolean isValidAttribute(String value) {
            return value.length() <= Limits.MAX_SUBJECT_ATTRIBUTE_LENGTH
                    && value.chars().noneMatch(Character::isISOControl);
        }

        public boolean hasValidAttributes() {
            return isValidAttribute(region) && isValidAttribute(name);
        }

        public static List<User> decodeAll(List<RevokedUser> users) {
            return users.stream()
                    .map(user -> new User(user.getRegion(), user.getName()))
                    .toList();
        }

        public static List<RevokedUser> encodeAll(Collection<User> users) {
            return users.stream()
                    .map(user -> RevokedUser.newBuilder()
                            .setRegion(user.region)
                            .setName(user.name)
                            .build())
                    .toList();
        }
    }

    /**
     * A failure domain with at least one node. Removed nodes stay listed, so that their names are never reused.
     *
     * @param formerNames those of the replaced regions that had this index, oldest first; they are never reused either
     */
    public record Region(
            String name,
            List<Node> nodes,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<String> formerNames) {
        public Region(String name, List<Node> nodes) {
            this(name, nodes, List.of());
        }

        public Region withNodes(List<Node> newNodes) {
            return new Region(name, List.copyOf(newNodes), formerNames);
        }
    }

    /** One server process. {@code port} serves the clients and peers of its own jurisdiction. */
    public record Node(int id, String name, String host, int port, int borderPort, int httpPort, NodeState state) {
        public Node {
            state = state == null ? NodeState.ACTIVE : state;
        }

        public Node(int id, String name, String host, int port, int borderPort, int httpPort) {
            this(id, name, host, port, borderPort, httpPort, NodeState.ACTIVE);
        }
    }

    /** What the operator has decided for a node. */
    public enum NodeState {
        ACTIVE,
        /** It serves, and its replicas move to other nodes of its region. */
        DRAINING,
        /** Its certificate is refused. */
        REMOVED
    }

    /**
     * A node's copy of a partition. The replica with the highest id in a region is the one that should vote there; lower
     * ones stay listed until all three groups have replaced them.
     *
     * @param id unique within the partition and never reused; the initial replicas have ids 1 to 3
     */
    public record Replica(int id, int nodeId, int region) {}

    /** A round trip between two regions. */
    public record Delay(String firstRegion, String secondRegion, int roundTripMillis) {}

    /** The position of a region in the topology. */
    public record Location(Jurisdiction jurisdiction, int regionIndex) {
        public Region getRegion() {
            return jurisdiction.regions().get(regionIndex);
        }
    }

    public Topology {
        jurisdictions = List.copyOf(jurisdictions);
        emulatedDelays = List.copyOf(emulatedDelays);
        addedJurisdictions = addedJurisdictions == null ? List.of() : List.copyOf(addedJurisdictions);
        require(shardCount >= 1, "shard_count must be at least 1, not " + shardCount);
        require(partitionCount >= shardCount, "partition_count must be at least shard_count, not " + partitionCount);
        require(!jurisdictions.isEmpty(), "jurisdictions is empty");
        int founderCount = jurisdictions.size() - addedJurisdictions.size();
        require(
                founderCount > 0
                        && jurisdictions.stream()
                                .skip(founderCount)
                                .map(Jurisdiction::name)
                                .toList()
                                .equals(addedJurisdictions),
                "added_jurisdictions must name the last jurisdictions, in their order");
        Set<String> names = new HashSet<>();
        Set<Integer> nodeIds = new HashSet<>();
        for (Jurisdiction jurisdiction : jurisdictions) {
            requireNewName(names, jurisdiction.name());
            require(
                    jurisdiction.regions().size() == REGION_COUNT,
                    "jurisdiction " + jurisdiction.name() + " has "
                            + jurisdiction.regions().size() + " regions; surviving a region loss needs exactly 3");
            for (Region region : jurisdiction.regions()) {
                requireNewName(names, region.name());
                require(!region.nodes().isEmpty(), "region " + region.name() + " has no node");
                for (Node node : region.nodes()) {
                    requireNewName(names, node.name());
                    require(
                            node.id() >= 0 && nodeIds.add(node.id()),
                            "node id " + node.id() + " is negative or reused");
                }
            }
            requireLegalReplicas(jurisdiction, partitionCount + 1);
        }
    }

    public Topology(
            String clusterId,
            int partitionCount,
            int shardCount,
            List<Jurisdiction> jurisdictions,
            List<Delay> emulatedDelays) {
        this(clusterId, partitionCount, shardCount, jurisdictions, emulatedDelays, List.of());
    }

    /** Returns this topology with other maps of the same jurisdictions. */
    public Topology withMaps(List<Jurisdiction> maps) {
        return new Topology(clusterId, partitionCount, shardCount, maps, emulatedDelays, addedJurisdictions);
    }

    /** Returns this topology with a further jurisdiction at the end. */
    public Topology withAddedJurisdiction(Jurisdiction map) {
        return new Topology(
                clusterId,
                partitionCount,
                shardCount,
                Stream.concat(jurisdictions.stream(), Stream.of(map)).toList(),
                emulatedDelays,
                Stream.concat(addedJurisdictions.stream(), Stream.of(map.name()))
                        .toList());
    }

    /** Returns the names of the jurisdictions with which the cluster was created. */
    public List<String> listFounderNames() {
        return listJurisdictionNames().subList(0, jurisdictions.size() - addedJurisdictions.size());
    }

    /** Returns the features that any map has as active. Every node had stored them as required before. */
    public FeatureSet mergeActiveFeatures() {
        return jurisdictions.stream()
                .map(map -> map.features().active())
                .reduce(FeatureSet.NONE, FeatureSet::mergeWith);
    }

    /**
     * Returns this topology with the newer of its own map and {@code update}. The result has the revocations and features of both,
     * because a map that follows a loss of data can lack some.
     */
    public Topology withJurisdiction(Jurisdiction update) {
        List<Jurisdiction> merged = jurisdictions.stream()
                .map(known -> known.name().equals(update.name()) ? mergeMaps(known, update) : known)
                .toList();
        return withMaps(merged);
    }

    /** Returns only the names and addresses, whose size does not depend on the number of partitions. */
    public Topology withoutReplicas() {
        List<Jurisdiction> maps = jurisdictions.stream()
                .map(map -> new Jurisdiction(map.name(), map.regions(), map.version(), List.of()))
                .toList();
        return withMaps(maps);
    }

    @JsonIgnore
    public int getCatalogPartition() {
        return partitionCount;
    }

    public int getPartition(Digest digest) {
        return getPartition(digest.high(), digest.low());
    }

    public int getPartition(long digestHigh, long digestLow) {
        return Digest.isCatalog(digestHigh, digestLow)
                ? partitionCount
                : (int) (((digestHigh >>> 32) * partitionCount) >>> 32);
    }

    /** Returns the lowest digest of {@code partition}. */
    public Digest getFirstDigest(int partition) {
        return partition == partitionCount ? Digest.MAX : new Digest(getFirstPrefix(partition) << 32, 0);
    }

    /** Returns the highest digest of {@code partition}. */
    public Digest getLastDigest(int partition) {
        if (partition == partitionCount) {
            return Digest.MAX;
        }
        return new Digest((getFirstPrefix(partition + 1) << 32) - 1, partition == partitionCount - 1 ? -2 : -1);
    }

    public int getShard(int partition) {
        return partition % shardCount;
    }

    /** Returns the replicas of a partition, in ascending id order. */
    public List<Replica> listReplicas(Jurisdiction jurisdiction, int partition) {
        if (!jurisdiction.replicas().isEmpty()) {
            return jurisdiction.replicas().get(partition);
        }
        List<Replica> replicas = new ArrayList<>();
        for (int region = 0; region < REGION_COUNT; region++) {
            List<Node> nodes = jurisdiction.regions().get(region).nodes();
            replicas.add(new Replica(
                    region + 1, nodes.get(partition / shardCount % nodes.size()).id(), region));
        }
        return replicas;
    }

    /** Returns the node of the oldest listed replica of {@code partition} in a region. */
    public Node getReplica(Jurisdiction jurisdiction, int partition, int regionIndex) {
        int nodeId = listReplicas(jurisdiction, partition).stream()
                .filter(replica -> replica.region() == regionIndex)
                .findFirst()
                .orElseThrow()
                .nodeId();
        return jurisdiction.regions().get(regionIndex).nodes().stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the partitions that have a replica on the node, the catalog's included. */
    public List<Integer> listPartitions(int nodeId) {
        Jurisdiction jurisdiction = locateNode(nodeId).jurisdiction();
        return IntStream.rangeClosed(0, partitionCount)
                .filter(partition ->
                        listReplicas(jurisdiction, partition).stream().anyMatch(replica -> replica.nodeId() == nodeId))
                .boxed()
                .toList();
    }

    /** Counts the partitions in which the node has the oldest listed replica of its region, which is the voter. */
    public int countVotingReplicas(int nodeId) {
        Location location = locateNode(nodeId);
        return (int) listPartitions(nodeId).stream()
                .filter(partition -> getReplica(location.jurisdiction(), partition, location.regionIndex())
                                .id()
                        == nodeId)
                .count();
    }

    public List<String> listJurisdictionNames() {
        return jurisdictions.stream().map(Jurisdiction::name).toList();
    }

    public List<Location> listRegions() {
        List<Location> locations = new ArrayList<>();
        for (Jurisdiction jurisdiction : jurisdictions) {
            for (int index = 0; index < REGION_COUNT; index++) {
                locations.add(new Location(jurisdiction, index));
            }
        }
        return locations;
    }

    public List<Node> listNodes() {
        return listRegions().stream()
                .flatMap(location -> location.getRegion().nodes().stream())
                .toList();
    }

    public Optional<Jurisdiction> findJurisdiction(String name) {
        for (Jurisdiction jurisdiction : jurisdictions) {
            if (jurisdiction.name().equals(name)) {
                return Optional.of(jurisdiction);
            }
        }
        return Optional.empty();
    }

    public Optional<Location> findRegion(String name) {
        return listRegions().stream()
                .filter(location -> location.getRegion().name().equals(name))
                .findFirst();
    }

    public Optional<Node> findNode(String name) {
        return listNodes().stream().filter(node -> node.name().equals(name)).findFirst();
    }

    public Node getNode(int nodeId) {
        return findNode(nodeId).orElseThrow(() -> new IllegalArgumentException("no node has id " + nodeId));
    }

    public Optional<Node> findNode(int nodeId) {
        for (Jurisdiction jurisdiction : jurisdictions) {
            for (Region region : jurisdiction.regions()) {
                for (Node node : region.nodes()) {
                    if (node.id() == nodeId) {
                        return Optional.of(node);
                    }
                }
            }
        }
        return Optional.empty();
    }

    public Location locateNode(int nodeId) {
        return findLocation(nodeId).orElseThrow(() -> new IllegalArgumentException("no node has id " + nodeId));
    }

    public Optional<Location> findLocation(int nodeId) {
        return listRegions().stream()
                .filter(location -> hasNode(location.getRegion(), nodeId))
                .findFirst();
    }

    /** Returns the emulated round trip between two regions, or 0. */
    public int getEmulatedRoundTripMillis(String firstRegion, String secondRegion) {
        for (Delay delay : emulatedDelays) {
            if ((delay.firstRegion().equals(firstRegion) && delay.secondRegion().equals(secondRegion))
                    || (delay.firstRegion().equals(secondRegion)
                            && delay.secondRegion().equals(firstRegion))) {
                return delay.roundTripMillis();
            }
        }
        return 0;
    }

    private static Jurisdiction mergeMaps(Jurisdiction known, Jurisdiction update) {
        return update.version() > known.version()
                ? update.withRevokedUsers(known.revokedUsers()).withFeatures(known.features())
                : known.withRevokedUsers(update.revokedUsers()).withFeatures(update.features());
    }

    private long getFirstPrefix(int partition) {
        return (((long) partition << 32) + partitionCount - 1) / partitionCount;
    }

    private static boolean hasNode(Region region, int nodeId) {
        for (Node node : region.nodes()) {
            if (node.id() == nodeId) {
                return true;
            }
        }
        return false;
    }

    /** Every replica is on a node of its own region, so no map can place data abroad or two voters in one region. */
    private static void requireLegalReplicas(Jurisdiction jurisdiction, int expectedCount) {
        List<List<Replica>> partitions = jurisdiction.replicas();
        require(
                partitions.isEmpty() || partitions.size() == expectedCount,
                "jurisdiction " + jurisdiction.name() + " lists " + partitions.size() + " partitions, not "
                        + expectedCount);
        for (List<Replica> replicas : partitions) {
            Set<Integer> regions = new HashSet<>();
            Set<Integer> nodeIds = new HashSet<>();
            int previousId = 0;
            for (Replica replica : replicas) {
                boolean legal = replica.id() > previousId
                        && replica.region() >= 0
                        && replica.region() < REGION_COUNT
                        && hasNode(jurisdiction.regions().get(replica.region()), replica.nodeId())
                        && nodeIds.add(replica.nodeId());
                if (!legal) {
                    throw new IllegalArgumentException(replica + " is out of order, repeated, or outside its region");
                }
                regions.add(replica.region());
                previousId = replica.id();
            }
            require(regions.size() == REGION_COUNT, "a partition lacks a replica in one of the three regions");
        }
    }

    /** Throws an {@link IllegalArgumentException} unless a jurisdiction, a region or a node may have {@code name}. */
    public static void requireValidName(String name) {
        require(
                isValidName(name),
                "name '" + name + "' must be at most 40 lowercase letters, digits and '-', and start with a letter");
    }

    public static boolean isValidName(String name) {
        return NAME.matcher(name).matches();
    }

    private static void requireNewName(Set<String> names, String name) {
        requireValidName(name);
        require(names.add(name), "name '" + name + "' is used twice");
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
