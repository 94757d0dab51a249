package io.domicile.cli.deploy;

import io.domicile.cli.connection.AdminClient;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.PemFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Changes a node's address in the catalog, and then in its topology file and certificate. A repeat completes an interrupted call. */
public record AddressChanger(ClusterDirectory directory) {
    /** The new address, and the changed files of the node's directory. */
    public record Result(String name, String host, int port, int httpPort, int borderPort, List<Path> files) {}

    /** {@code chooseAddress} receives the node with its present address. */
    public Result changeAddress(String name, Function<Topology.Node, NodeAddress> chooseAddress) throws IOException {
        try (Router router = Router.connectDirectory(directory, null, Role.ADMIN, UnaryOperator.identity())) {
            AdminClient admin = router.getAdminClientOfNode(name);
            Topology.Node present =
                    MapEdits.requireNode(admin.executeRequest(new AdminRequest.ReadMap(), Topology.class), name);
            NodeAddress address = chooseAddress.apply(present);
            NodeConfig config = NodeConfig.read(directory.getConfigFile(present));
            // Before the change, so that a missing authority changes nothing.
            X509Certificate certificate = new CertificateRenewer(directory)
                    .renewCertificate(
                            config.certFile(),
                            CertificateAuthority.DEFAULT_VALIDITY,
                            ClusterProvisioner.listHostNames(address.createNode(present.id())));
            Topology updated = admin.executeRequest(new AdminRequest.SetAddress(address), Topology.class);
            CommandFiles.writeAfterChange(
                    "the catalog has the new address, and repeating the command writes the files", () -> {
                        CommandFiles.writeJson(
                                config.topologyFile(),
                                directory.saveTopology(updated).topology());
                        PemFiles.replaceCertificate(config.certFile(), certificate);
                    });
            return new Result(
                    name,
                    address.host(),
                    address.port(),
                    address.httpPort(),
                    address.borderPort(),
                    List.of(config.topologyFile(), config.certFile()));
        }
    }
}
