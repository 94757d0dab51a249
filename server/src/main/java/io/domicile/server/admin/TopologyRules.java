package io.domicile.server.admin;

import io.domicile.core.catalog.MapEdits;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.transport.Hosts;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the addresses of a topology. It resolves no name, because {@code init} may run on an offline machine. */
public final class TopologyRules {
    private static final int MAX_PORT = 65_535;

    private TopologyRules() {}

    /** {@code currentNodes} are those before an edit. */
    public static void validateAddresses(List<Topology.Node> currentNodes, Topology topology) {
        validateNewHosts(currentNodes, topology.listNodes());
        validatePorts(topology);
        if (!isLoopbackOnly(topology)) {
            validateFailureDomains(topology);
        }
    }

    /** Checks a whole map from an operator. */
    static void validateMap(Topology current, Topology.Jurisdiction map) {
        validateLimits(current, map);
        map.regions().forEach(region -> validateNewHosts(current.listNodes(), region.nodes()));
    }

    /** Checks a whole map against the limits of single edits, which bound its size. */
    public static void validateLimits(Topology current, Topology.Jurisdiction map) {
        List<Topology.Node> nodes = map.regions().stream()
                .flatMap(region -> region.nodes().stream())
                .toList();
        List<String> formerNames = map.regions().stream()
                .flatMap(region -> region.formerNames().stream())
                .toList();
        requireArgument(
                nodes.size() <= Limits.MAX_NODES && formerNames.size() <= Limits.MAX_NODES,
                "a map can list at most " + Limits.MAX_NODES + " nodes, and as many former region names");
        long versionLimit = MapRanges.getFirstVersion(Limits.MAX_INCARNATION + 1);
        requireArgument(map.version() < versionLimit, "the version of a map must be below " + versionLimit);
        formerNames.forEach(Topology::requireValidName);
        for (Topology.Node node : nodes) {
            Topology.requireValidName(node.name());
            requireArgument(
                    node.host().length() <= Hosts.MAX_LENGTH,
                    "the host of node " + node.name() + " exceeds " + Hosts.MAX_LENGTH + " characters");
        }
        MapEdits.requireRevocationLimit(map);
        current.withJurisdiction(map).findJurisdiction(map.name()).ifPresent(MapEdits::requireRevocationLimit);
    }

    public static void validateDelays(Topology topology) {
        for (Topology.Delay delay : topology.emulatedDelays()) {
            requireArgument(
                    topology.findRegion(delay.firstRegion()).isPresent()
                            && topology.findRegion(delay.secondRegion()).isPresent()
                            && delay.roundTripMillis() >= 0,
                    "emulated_delays entry (%s, %s, %d) needs two known regions and round_trip_millis of at least 0"
                            .formatted(delay.firstRegion(), delay.secondRegion(), delay.roundTripMillis()));
        }
    }

    /** Returns whether the topology describes a trial on one machine. */
    public static boolean isLoopbackOnly(Topology topology) {
        return topology.listNodes().stream().allMatch(TopologyRules::isLoopback);
    }

    /** The address of a removed node may be used again. */
    private static List<Topology.Node> listMembers(List<Topology.Node> nodes) {
        return nodes.stream()
                .filter(node -> node.state() != Topology.NodeState.REMOVED)
                .toList();
    }

    /** {@code owner} names a node or an agent in the error. */
    public static void validateHost(String host, String owner) {
        requireArgument(Hosts.isValid(host), "host '%s' of %s must be %s".formatted(host, owner, Hosts.SYNTAX));
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        requireArgument(
                address == null || !address.isAnyLocalAddress(),
                "host '%s' of %s must be the DNS name or IP address at which others reach it".formatted(host, owner));
    }

    /** A mistyped host that release 0.5.0 has stored must not prevent its own correction, or a recovery. */
    private static void validateNewHosts(List<Topology.Node> currentNodes, List<Topology.Node> nodes) {
        Set<String> currentHosts =
                currentNodes.stream().map(Topology.Node::host).collect(Collectors.toSet());
        listMembers(nodes).stream()
                .filter(node -> !currentHosts.contains(node.host()))
                .forEach(node -> validateHost(node.host(), "node " + node.name()));
    }

    private static void validatePorts(Topology topology) {
        Map<String, String> nodeByEndpoint = new HashMap<>();
        for (Topology.Node node : listMembers(topology.listNodes())) {
            for (int port : List.of(node.port(), node.httpPort(), node.borderPort())) {
                requireArgument(
                        port >= 1 && port <= MAX_PORT,
                        "port %d of node %s must be from 1 to %d".formatted(port, node.name(), MAX_PORT));
                String endpoint = normalizeHost(node) + ":" + port;
                String otherNode = nodeByEndpoint.put(endpoint, node.name());
                requireArgument(
                        otherNode == null,
                        "%s is used twice, by nodes %s and %s".formatted(endpoint, otherNode, node.name()));
            }
        }
    }

    private static void validateFailureDomains(Topology topology) {
        Map<String, String> regionByHost = new HashMap<>();
        for (Topology.Location location : topology.listRegions()) {
            String region = location.getRegion().name();
            for (Topology.Node node : listMembers(location.getRegion().nodes())) {
                requireArgument(
                        !isLoopback(node),
                        "nodes on other hosts cannot reach node %s at loopback host %s"
                                .formatted(node.name(), node.host()));
                String firstRegion = regionByHost.computeIfAbsent(normalizeHost(node), host -> region);
                requireArgument(
                        firstRegion.equals(region),
                        ("host %s is in regions %s and %s; regions must fail independently, and jurisdictions must not"
                                        + " share a machine")
                                .formatted(node.host(), firstRegion, region));
            }
        }
    }

    private static boolean isLoopback(Topology.Node node) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(normalizeHost(node));
        return address != null && address.isLoopbackAddress();
    }

    private static String normalizeHost(Topology.Node node) {
        String host = node.host().toLowerCase(Locale.ROOT);
        return host.equals("localhost") ? "127.0.0.1" : host;
    }

    static void requireArgument(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
