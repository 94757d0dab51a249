package io.domicile.core.catalog;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Location;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.protocol.Topology.Region;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's changes to a map, as pure functions. Each returns the next version of the map, or the same version if
 * the change is already in effect. A refusal is an {@link IllegalArgumentException} that names the reason. No edit
 * moves a replica: the {@link Balancer} does that.
 */
public final class MapEdits {
    /** Each jurisdiction allocates from its own range, so ids are unique without coordination. */
    private static final int NODE_ID_RANGE = 1_000_000;

    private static final int MAX_PORT = 65_535;

    private MapEdits() {}

    public static Jurisdiction addNode(Topology topology, String regionName, NodeAddress address) {
        Location location = locateRegion(topology, regionName);
        List<Node> nodes = new ArrayList<>(location.getRegion().nodes());
        if (hasActiveNode(location, address)) {
            return location.jurisdiction();
        }
        requireUsableAddress(topology, address);
        require(
                !location.jurisdiction().revokedUsers().contains(new Topology.User(regionName, address.name())),
                "the certificates named '" + address.name() + "' were revoked; names are never reused");
        require(
                location.jurisdiction().regions().stream()
                                .mapToInt(region -> region.nodes().size())
                                .sum()
                        < Limits.MAX_NODES,
                "a jurisdiction can list at most " + Limits.MAX_NODES + " nodes, including removed ones");
        requireOwnName(topology, location.jurisdiction(), address.name());
        nodes.add(address.createNode(allocateNodeId(topology, location.jurisdiction())));
        return setRegion(topology, location, location.getRegion().withNodes(nodes));
    }

    /** Gives the node that {@code address} names another host or other ports. */
    public static Jurisdiction setAddress(Topology topology, NodeAddress address) {
        Node node = requireMember(topology, address.name());
        requireUnusedPorts(topology, address);
        return replaceNode(topology, copyWithState(address.createNode(node.id()), node.state()));
    }

    /**
     * Returns {@code topology} with a further jurisdiction, which starts with the cluster's active features.
     *
     * @param regions their nodes get new ids
     */
    public static Topology addJurisdiction(Topology topology, String name, List<Region> regions) {
        topology.jurisdictions().forEach(FeatureRollout::requireAddableJurisdiction);
        require(
                topology.jurisdictions().size() < Limits.MAX_JURISDICTIONS,
                "a cluster has at most " + Limits.MAX_JURISDICTIONS + " jurisdictions");
        FeatureSet active = topology.mergeActiveFeatures();
        FeatureSet listed = new FeatureSet(0, topology.addedJurisdictions());
        require(active.includes(listed), active.describeLack(listed) + " must be enabled first");
        int nextNodeId = NODE_ID_RANGE * (topology.jurisdictions().size() + 1);
        List<Region> numbered = new ArrayList<>();
        for (Region region : regions) {
            List<Node> nodes = new ArrayList<>();
            for (Node node : region.nodes()) {
                nodes.add(NodeAddress.fromNode(node).createNode(nextNodeId++));
            }
            numbered.add(region.withNodes(nodes));
        }
        Jurisdiction map = new Jurisdiction(name, numbered).withFeatures(FeatureState.createActive(active));
        // Release 0.5.0 omits listed replicas from the checksum by which nodes compare initial maps.
        Topology longer = topology.withAddedJurisdiction(
                active.level() >= FeatureSet.RELEASE_0_6_LEVEL ? InitialPlacement.placeReplicas(topology, map) : map);
        requireDisjointPrefixes(topology, map);
        return longer;
    }

    /** Accepted even without a legal target. The drain then waits, and {@link Obstacles} says why. */
    public static Jurisdiction drainNode(Topology topology, String nodeName) {
        return setState(topology, requireMember(topology, nodeName), NodeState.DRAINING);
    }

    /** Undoes a drain. Moves that have started still finish. */
    public static Jurisdiction resumeNode(Topology topology, String nodeName) {
        return setState(topology, requireMember(topology, nodeName), NodeState.ACTIVE);
    }

    /**
     * Removes a node for good.
     *
     * @param dead the operator accepts that the node is gone with data on its disk
     */
    public static Jurisdiction removeNode(Topology topology, String nodeName, ClusterView view, boolean dead) {
        Node node = requireNode(topology, nodeName);
        Location location = topology.locateNode(node.id());
        if (node.state() == NodeState.REMOVED) {
            return location.jurisdiction();
        }
        require(
                location.getRegion().nodes().stream()
                        .anyMatch(other -> other.id() != node.id() && other.state() != NodeState.REMOVED),
                "node " + nodeName + " is the last node of region "
                        + location.getRegion().name() + "; add another node there first, or replace the region");
        int replicaCount = topology.listPartitions(node.id()).size();
        if (replicaCount > 0 || view.isHolder(node.id())) {
            requireCurrentReports(view);
            String holding = replicaCount > 0
                    ? "still holds " + replicaCount + " replicas"
                    : "has not confirmed the erasure of its former replicas";
            require(!view.isLive(node.id()), "node " + nodeName + " is running and " + holding + "; drain it first");
            require(
                    dead,
                    "node " + nodeName + " is not reporting and " + holding
                            + "; restart and drain it, or remove it as dead");
            requireOtherRegionsLive(topology, location, Set.of(node.id()), view);
        }
        return setState(topology, node, NodeState.REMOVED);
    }

    /** Removes a node without the checks of {@link #removeNode}. */
    public static Jurisdiction markRemoved(Topology topology, String nodeName) {
        return setState(topology, requireNode(topology, nodeName), NodeState.REMOVED);
    }

    /** Removes all nodes of a lost region, and gives its index to a new region. */
    public static Jurisdiction replaceRegion(
            Topology topology, String oldName, String newName, List<NodeAddress> addresses, ClusterView view) {
        require(!addresses.isEmpty(), "region " + newName + " has no node");
        Location replacement = topology.findRegion(newName).orElse(null);
        if (replacement != null && addresses.stream().allMatch(address -> hasActiveNode(replacement, address))) {
            return replacement.jurisdiction();
        }
        Location location = locateRegion(topology, oldName);
        require(
                topology.listRegions().stream()
                        .map(Location::getRegion)
                        .noneMatch(region -> region.name().equals(newName)
                                || region.formerNames().contains(newName)),
                "a region named '" + newName
                        + "' exists or existed; choose a new name, so that the certificates of a replaced region stay invalid");
        requireOwnName(topology, location.jurisdiction(), newName);
        for (Topology.Backup backup : location.jurisdiction().listActiveBackups()) {
            require(
                    !backup.region().equals(oldName),
                    "backup agent %s has a certificate of region %s, which the nodes would refuse; add an agent in another region, destroy this one's repository, and run 'backup remove %s'"
                            .formatted(backup.name(), oldName, backup.name()));
        }
        requireCurrentReports(view);
        List<Node> oldNodes = location.getRegion().nodes();
        for (Node node : oldNodes) {
            require(
                    node.state() == NodeState.REMOVED || !view.isLive(node.id()),
                    "region " + oldName + " is not lost: node " + node.name() + " is running");
        }
        requireOtherRegionsLive(
                topology, location, oldNodes.stream().map(Node::id).collect(Collectors.toSet()), view);
        List<Node> removedNodes = oldNodes.stream()
                .map(node -> copyWithState(node, NodeState.REMOVED))
                .toList();
        List<String> formerNames = Stream.concat(location.getRegion().formerNames().stream(), Stream.of(oldName))
                .toList();
        Topology edited = topology.withJurisdiction(
                setRegion(topology, location, new Region(newName, removedNodes, formerNames)));
        for (NodeAddress address : addresses) {
            edited = edited.withJurisdiction(addNode(edited, newName, address));
        }
        return locateRegion(edited, newName).jurisdiction();
    }

    /**
     * Refuses every certificate of {@code user} for good. A repeat raises the version too, because after an abandoned recovery
     * only this node may have the revocation.
     */
    public static Jurisdiction revokeUser(Topology topology, Topology.User user) {
        require(
                user.hasValidAttributes(),
                "a user's region and name have at most " + Limits.MAX_SUBJECT_ATTRIBUTE_LENGTH
                        + " printable characters each");
        Jurisdiction original = locateRegion(topology, user.region()).jurisdiction();
        MapDraft draft = new MapDraft(topology, original);
        draft.revokeUser(user);
        Jurisdiction map = draft.build(original.version() + 1);
        requireRevocationLimit(map);
        return map;
    }

    /** Sets how long the feed keeps a change. 0 disables it, and null enables it with its previous or the default retention. */
    public static Jurisdiction configureFeed(
            Topology topology, String jurisdiction, @Nullable Integer retentionSeconds) {
        Jurisdiction map = topology.findJurisdiction(jurisdiction).orElseThrow();
        int defaultSeconds =
                map.feedRetentionSeconds() > 0 ? map.feedRetentionSeconds() : Limits.DEFAULT_FEED_RETENTION_SECONDS;
        int seconds = Objects.requireNonNullElse(retentionSeconds, defaultSeconds);
        require(
                seconds >= 0 && seconds <= Limits.MAX_FEED_RETENTION_SECONDS,
                "retention_seconds must be from 0 to " + Limits.MAX_FEED_RETENTION_SECONDS + ", not " + seconds);
        require(
                seconds > 0 || map.listActiveBackups().isEmpty(),
                "the backup agents of " + jurisdiction + " read the feed; run 'backup remove' first");
        MapDraft draft = new MapDraft(topology, map);
        draft.setFeedRetention(seconds);
        return draft.build();
    }

    public static void requireRevocationLimit(Jurisdiction map) {
        require(
                map.revokedUsers().size() <= Limits.MAX_REVOKED_USERS,
                "jurisdiction " + map.name() + " can revoke at most " + Limits.MAX_REVOKED_USERS
                        + " users; replace its authority instead");
    }

    public static Node requireNode(Topology topology, String nodeName) {
        return topology.findNode(nodeName)
                .orElseThrow(() -> new IllegalArgumentException("the cluster has no node named '" + nodeName + "'"));
    }

    public static Location locateRegion(Topology topology, String regionName) {
        return topology.findRegion(regionName)
                .orElseThrow(
                        () -> new IllegalArgumentException("the cluster has no region named '" + regionName + "'"));
    }

    private static boolean hasActiveNode(Location location, NodeAddress address) {
        return location.getRegion().nodes().stream()
                .anyMatch(node -> node.state() == NodeState.ACTIVE
                        && NodeAddress.fromNode(node).equals(address));
    }

    private static Node requireMember(Topology topology, String nodeName) {
        Node node = requireNode(topology, nodeName);
        require(node.state() != NodeState.REMOVED, "node " + nodeName + " has been removed");
        return node;
    }

    private static void requireCurrentReports(ClusterView view) {
        require(
                view.hasCurrentReports(),
                "it is unknown which nodes run, because the catalog stores no reports; that needs free disk space in two"
                        + " running regions, so see 'status', enlarge a full volume, and repeat the command");
    }

    /** A removal cannot be undone, so it must leave every affected partition a running quorum. */
    private static void requireOtherRegionsLive(
            Topology topology, Location location, Set<Integer> removedIds, ClusterView view) {
        MapDraft draft = new MapDraft(topology, location.jurisdiction());
        for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
            List<Topology.Replica> replicas = draft.getReplicas(partition);
            if (replicas.stream().noneMatch(replica -> removedIds.contains(replica.nodeId()))
                    && !view.hasVoter(removedIds, partition)) {
                continue;
            }
            for (int region = 0; region < Topology.REGION_COUNT; region++) {
                if (region != location.regionIndex()) {
                    requireVoter(topology, location.jurisdiction(), partition, region, view);
                }
            }
            require(
                    view.isServing(partition),
                    "partition " + partition
                            + " could lose its quorum for good, because no replica reports that it serves; see 'status', then repeat the command");
        }
    }

    /** Only the reports show which of a region's listed replicas votes, and whether its disk is trusted. */
    private static void requireVoter(Topology topology, Jurisdiction map, int partition, int region, ClusterView view) {
        List<Node> nodes = topology.listReplicas(map, partition).stream()
                .filter(replica -> replica.region() == region)
                .map(replica -> topology.getNode(replica.nodeId()))
                .toList();
        require(
                nodes.stream().anyMatch(node -> view.isVoting(node.id(), partition)),
                "partition " + partition + " would lose its quorum for good, because "
                        + nodes.stream()
                                .map(node -> "its replica on node " + node.name()
                                        + (view.isLive(node.id()) ? " does not vote yet" : " is down too"))
                                .collect(Collectors.joining(" and "))
                        + "; restart a node that is down, if necessary with an empty disk");
    }

    /**
     * Names are unique in the cluster, but jurisdictions add them without coordination. So a new name belongs to the
     * jurisdiction that has its longest prefix among the names of all jurisdictions and regions.
     */
    private static void requireOwnName(Topology topology, Jurisdiction map, String name) {
        boolean owned = topology.jurisdictions().stream()
                .flatMap(each -> streamPrefixes(topology, each))
                .filter(name::startsWith)
                .max(Comparator.comparingInt(String::length))
                .filter(longest -> streamPrefixes(topology, map).anyMatch(longest::equals))
                .isPresent();
        require(
                owned,
                "name '" + name + "' could also be chosen outside jurisdiction " + map.name()
                        + "; start it with one of "
                        + streamPrefixes(topology, map).toList()
                        + ", and not with the name of a foreign jurisdiction or region");
    }

    /** The other jurisdictions go on adding names with their prefixes, also before they know of {@code added}. */
    private static void requireDisjointPrefixes(Topology topology, Jurisdiction added) {
        List<String> addedPrefixes = Stream.concat(streamRegionPrefixes(added), streamNodePrefixes(added))
                .toList();
        for (Jurisdiction map : topology.jurisdictions()) {
            Stream<String> formerPrefixes = map.regions().stream()
                    .flatMap(region -> region.formerNames().stream())
                    .map(name -> name + "-");
            for (String prefix :
                    Stream.concat(streamPrefixes(topology, map), formerPrefixes).toList()) {
                for (String addedPrefix : addedPrefixes) {
                    require(
                            !addedPrefix.startsWith(prefix) && !prefix.startsWith(addedPrefix),
                            "the new names that start with '" + addedPrefix + "' overlap those of jurisdiction "
                                    + map.name() + " that start with '" + prefix + "'");
                }
            }
        }
    }

    /** Includes each node's name without its number, so that {@code iad-db02} can follow {@code iad-db01}. */
    private static Stream<String> streamPrefixes(Topology topology, Jurisdiction map) {
        Set<String> foreignPrefixes = topology.jurisdictions().stream()
                .filter(other -> !other.name().equals(map.name()))
                .flatMap(other -> Stream.concat(streamRegionPrefixes(other), streamNodePrefixes(other)))
                .collect(Collectors.toSet());
        return Stream.concat(
                        streamRegionPrefixes(map),
                        streamNodePrefixes(map).filter(prefix -> !foreignPrefixes.contains(prefix)))
                .distinct();
    }

    private static Stream<String> streamRegionPrefixes(Jurisdiction map) {
        return Stream.concat(Stream.of(map.name()), map.regions().stream().map(Region::name))
                .map(name -> name + "-");
    }

    private static Stream<String> streamNodePrefixes(Jurisdiction map) {
        return map.regions().stream()
                .flatMap(region -> region.nodes().stream())
                .map(node -> node.name().replaceFirst("(?<=.)[0-9]+$", ""));
    }

    private static void requireUsableAddress(Topology topology, NodeAddress address) {
        require(
                topology.findNode(address.name()).isEmpty(),
                "a node named '" + address.name() + "' exists or existed; names are never reused");
        requireUnusedPorts(topology, address);
    }

    private static void requireUnusedPorts(Topology topology, NodeAddress address) {
        require(!address.host().isBlank(), "the host of node " + address.name() + " is empty");
        List<Integer> ports = address.listPorts();
        require(
                ports.stream().allMatch(port -> port >= 1 && port <= MAX_PORT)
                        && Set.copyOf(ports).size() == ports.size(),
                "node " + address.name() + " needs three different ports from 1 to " + MAX_PORT + ", not " + ports);
        for (Node node : topology.listNodes()) {
            require(
                    node.state() == NodeState.REMOVED
                            || node.name().equals(address.name())
                            || !node.host().equals(address.host())
                            || Collections.disjoint(NodeAddress.fromNode(node).listPorts(), ports),
                    "node " + node.name() + " already uses one of the ports " + ports + " on host " + address.host());
        }
    }

    private static int allocateNodeId(Topology topology, Jurisdiction map) {
        int firstId = NODE_ID_RANGE * (topology.jurisdictions().indexOf(map) + 1) + MapRanges.getFirstNodeOffset(map);
        return MapRanges.findNextNodeId(map, firstId);
    }

    private static Jurisdiction setState(Topology topology, Node node, NodeState state) {
        return replaceNode(topology, copyWithState(node, state));
    }

    private static Jurisdiction replaceNode(Topology topology, Node node) {
        Location location = topology.locateNode(node.id());
        List<Node> nodes = location.getRegion().nodes().stream()
                .map(each -> each.id() == node.id() ? node : each)
                .toList();
        return setRegion(topology, location, location.getRegion().withNodes(nodes));
    }

    private static Node copyWithState(Node node, NodeState state) {
        return new Node(node.id(), node.name(), node.host(), node.port(), node.borderPort(), node.httpPort(), state);
    }

    private static Jurisdiction setRegion(Topology topology, Location location, Region region) {
        MapDraft draft = new MapDraft(topology, location.jurisdiction());
        draft.setRegion(location.regionIndex(), region);
        // Topology's constructor validates the names.
        return topology.withJurisdiction(draft.build())
                .findJurisdiction(location.jurisdiction().name())
                .orElseThrow();
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
