package io.domicile.cli.deploy;

import io.domicile.cli.connection.AdminClient;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lists new nodes in the catalog, and then writes their directories. Repeating an interrupted call completes it.
 *
 * @param memoryMib the store memory of each new node
 * @param logFile relative to a node's directory; null to log to standard error
 */
public record NodeInstaller(
        ClusterDirectory directory, int memoryMib, @Nullable Path logFile) {
    public NodeInstaller {
        CommandException.requireArgument(
                memoryMib >= NodeConfig.MIN_MEMORY_MIB,
                "--memory-mib must be at least %d, not %d".formatted(NodeConfig.MIN_MEMORY_MIB, memoryMib));
    }

    /** Adds one node, whose address {@code chooseAddress} derives from the current topology. */
    public Topology.Node addNode(String region, Function<Topology, NodeAddress> chooseAddress) throws IOException {
        try (Router router = openRouter(region)) {
            AdminClient admin = router.getAdminClient(router.getJurisdictionOfRegion(region));
            Topology known = directory
                    .withTopology(admin.executeRequest(new AdminRequest.ReadMap(), Topology.class))
                    .topology();
            NodeAddress address = chooseAddress.apply(known);
            return installNodes(
                            admin.executeRequest(
                                    new AdminRequest.AddNode(region, address, known.withoutReplicas()), Topology.class),
                            List.of(address))
                    .getFirst();
        }
    }

    /** Replaces a lost region by one with the given nodes, and issues client credentials for it. */
    public List<Topology.Node> replaceRegion(String oldName, String newName, List<NodeAddress> addresses)
            throws IOException {
        boolean isRepeated = directory.topology().findRegion(oldName).isEmpty()
                && directory.topology().findRegion(newName).isPresent();
        Topology.Location lost = directory.locateRegion(isRepeated ? newName : oldName);
        Topology.Region survivor = lost.jurisdiction().regions().get((lost.regionIndex() + 1) % Topology.REGION_COUNT);
        try (Router router = openRouter(survivor.name())) {
            AdminRequest request = new AdminRequest.ReplaceRegion(
                    oldName, newName, addresses, directory.topology().withoutReplicas());
            return installNodes(
                    router.getAdminClient(lost.jurisdiction().name()).executeRequest(request, Topology.class),
                    addresses);
        }
    }

    private Router openRouter(String region) throws IOException {
        new ClusterProvisioner(directory, memoryMib, logFile)
                .requireAuthority(directory.locateRegion(region).jurisdiction().name());
        return Router.connectDirectory(directory, region, Role.ADMIN, UnaryOperator.identity());
    }

    private List<Topology.Node> installNodes(Topology updated, List<NodeAddress> addresses) {
        List<Topology.Node> nodes = addresses.stream()
                .map(address -> MapEdits.requireNode(updated, address.name()))
                .toList();
        CommandFiles.writeAfterChange(
                "the catalog lists the new nodes, and repeating the command writes their files", () -> {
                    ClusterProvisioner provisioner =
                            new ClusterProvisioner(directory.saveTopology(updated), memoryMib, logFile);
                    for (Topology.Node node : nodes) {
                        provisioner.provisionAddedNode(node);
                    }
                    // The jurisdiction is founded, and the first nodes' files lack the nodes that could witness that.
                    for (Topology.Node member : updated.locateNode(
                                    nodes.getFirst().id())
                            .jurisdiction()
                            .listMembers()) {
                        new FirstStart(directory.getConfigFile(member)).deleteMarker();
                    }
                });
        return nodes;
    }
}
