package io.domicile.cli.deploy;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.client.DomicileClient;
import io.domicile.core.catalog.ClusterView;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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
        try (DomicileClient client = openClient(region)) {
            CatalogSession session = new CatalogSession(client);
            NodeAddress address = chooseAddress.apply(
                    directory.withTopology(session.readTopology()).topology());
            return installNodes(session, List.of(address), topology -> MapEdits.addNode(topology, region, address))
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
        try (DomicileClient client = openClient(survivor.name())) {
            CatalogSession session = new CatalogSession(client);
            ClusterView view = session.waitForLiveness();
            return installNodes(
                    session,
                    addresses,
                    topology -> MapEdits.replaceRegion(topology, oldName, newName, addresses, view));
        }
    }

    private DomicileClient openClient(String region) throws IOException {
        new ClusterProvisioner(directory, memoryMib, logFile)
                .requireAuthority(directory.locateRegion(region).jurisdiction().name());
        return directory.createClientBuilder(region, Role.ADMIN).build();
    }

    private List<Topology.Node> installNodes(
            CatalogSession session, List<NodeAddress> addresses, Function<Topology, Topology.Jurisdiction> edit)
            throws IOException {
        Topology updated = session.updateMap(stored -> {
            // The directory may know nodes of other jurisdictions that the cluster has not passed on yet.
            Topology current = directory.withTopology(stored).topology();
            Topology.Jurisdiction edited = edit.apply(current);
            TopologyRules.validateAddresses(current.withJurisdiction(edited));
            return edited;
        });
        ClusterProvisioner provisioner = new ClusterProvisioner(directory.saveTopology(updated), memoryMib, logFile);
        List<Topology.Node> nodes = new ArrayList<>();
        for (NodeAddress address : addresses) {
            Topology.Node node = MapEdits.requireNode(updated, address.name());
            provisioner.provisionAddedNode(node);
            nodes.add(node);
        }
        return nodes;
    }
}
