package io.domicile.server;

import static java.util.Objects.requireNonNullElse;

import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig.AddressOverride;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces the addresses of nodes, and nothing else. */
final class Addresses {
    private static final AddressOverride BLANK = new AddressOverride("", 1, 1, 1);

    private Addresses() {}

    static Topology applyOverrides(Topology topology, Map<String, AddressOverride> overrides) {
        return topology.withMaps(topology.jurisdictions().stream()
                .map(map -> replaceNodes(map, node -> applyOverride(node, overrides.get(node.name()))))
                .toList());
    }

    static Topology.Node applyOverride(Topology.Node node, @Nullable AddressOverride override) {
        return override == null
                ? node
                : new Topology.Node(
                        node.id(),
                        node.name(),
                        requireNonNullElse(override.host(), node.host()),
                        requireNonNullElse(override.port(), node.port()),
                        requireNonNullElse(override.borderPort(), node.borderPort()),
                        requireNonNullElse(override.httpPort(), node.httpPort()),
                        node.state());
    }

    static boolean hasSameNodesAndReplicas(Topology.Jurisdiction first, Topology.Jurisdiction second) {
        UnaryOperator<Topology.Node> clearAddress = node -> applyOverride(node, BLANK);
        return first.replicas().equals(second.replicas())
                && replaceNodes(first, clearAddress)
                        .regions()
                        .equals(replaceNodes(second, clearAddress).regions());
    }

    /** Returns a warning if {@code current} has the node at another address than its topology file does. */
    static Optional<String> describeConflict(Topology.Node configured, Topology current) {
        String address = formatAddress(current.getNode(configured.id()));
        return address.equals(formatAddress(configured))
                ? Optional.empty()
                : Optional.of("topology_file has node " + configured.name() + " at " + formatAddress(configured)
                        + ", but the map has it at " + address
                        + ", which applies. Only 'domicile node set-address' changes the map");
    }

    static String formatAddress(Topology.Node node) {
        return node.host() + " (ports " + node.port() + ", " + node.httpPort() + ", " + node.borderPort() + ")";
    }

    private static Topology.Jurisdiction replaceNodes(Topology.Jurisdiction map, UnaryOperator<Topology.Node> replace) {
        List<Topology.Region> regions = map.regions().stream()
                .map(region ->
                        region.withNodes(region.nodes().stream().map(replace).toList()))
                .toList();
        return new Topology.Jurisdiction(
                map.name(),
                regions,
                map.version(),
                map.replicas(),
                map.revokedUsers(),
                map.feedRetentionSeconds(),
                map.backups(),
                map.features());
    }

    /** Returns the addresses of {@code host} that this machine has, or else the first. */
    static List<InetAddress> listLocalAddresses(String host) throws IOException {
        InetAddress[] addresses = InetAddress.getAllByName(host);
        List<InetAddress> localAddresses = new ArrayList<>();
        for (InetAddress address : addresses) {
            if (addresses.length > 1
                    && !localAddresses.contains(address)
                    && NetworkInterface.getByInetAddress(address) != null) {
                localAddresses.add(address);
            }
        }
        return localAddresses.isEmpty() ? List.of(addresses[0]) : localAddresses;
    }
}
