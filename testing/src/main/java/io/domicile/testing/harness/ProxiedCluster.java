package io.domicile.testing.harness;

import io.domicile.cli.deploy.ClusterDirectory;
import io.domicile.cli.deploy.CredentialFiles;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalOptions;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.transport.Credentials;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A local cluster that logs at the most verbose level, and whose topology addresses all belong to a proxy. */
record ProxiedCluster(LocalCluster processes, FaultProxy proxy) implements AutoCloseable {
    /** Writes the cluster's files and binds the proxy. No node runs yet. */
    static ProxiedCluster create(
            Path root, int nodesPerRegion, FaultProxy.MarkerListener listener, Consumer<String> progress)
            throws IOException {
        LocalOptions options = LocalOptions.createOnFreePorts(nodesPerRegion, true);
        LocalCluster processes = LocalCluster.create(root, options, progress);
        ClusterDirectory directory = processes.getDirectory();
        List<Topology.Node> nodes = directory.topology().listNodes();
        int portOffset;
        do {
            portOffset = LocalOptions.createOnFreePorts(nodesPerRegion, true).basePort() - options.basePort();
        } while (Math.abs(portOffset) < 3 * nodes.size());

        FaultProxy proxy = new FaultProxy(listCredentials(directory), listener);
        for (Topology.Node node : nodes) {
            Path configFile = directory.getConfigFile(node);
            NodeConfig config = NodeConfig.read(configFile);
            Identity identity = loadCredentials(config).identity();
            for (int port : List.of(node.port(), node.borderPort(), node.httpPort())) {
                proxy.addRoute(identity, port, port + portOffset);
            }
            NodeConfig.AddressOverride listen = new NodeConfig.AddressOverride(
                    null, node.port() + portOffset, node.borderPort() + portOffset, node.httpPort() + portOffset);
            overrideConfig(config, listen).write(configFile);
        }
        return new ProxiedCluster(processes, proxy);
    }

    Topology getTopology() {
        return processes.getDirectory().topology();
    }

    @Override
    public void close() {
        processes.killAll();
        proxy.close();
    }

    private static List<Credentials> listCredentials(ClusterDirectory directory) throws IOException {
        List<Credentials> allCredentials = new ArrayList<>();
        for (Topology.Location location : directory.topology().listRegions()) {
            for (Topology.Node node : location.getRegion().nodes()) {
                allCredentials.add(loadCredentials(NodeConfig.read(directory.getConfigFile(node))));
            }
            for (Role role : List.of(Role.APP, Role.ADMIN)) {
                CredentialFiles files =
                        directory.getCredentialFiles(location.getRegion().name(), role);
                allCredentials.add(Credentials.load(files.ca(), files.cert(), files.key()));
            }
        }
        return allCredentials;
    }

    private static Credentials loadCredentials(NodeConfig config) {
        return Credentials.load(config.caFile(), config.certFile(), config.keyFile());
    }

    private static NodeConfig overrideConfig(NodeConfig config, NodeConfig.AddressOverride listen) {
        return new NodeConfig(
                config.formatVersion(),
                config.node(),
                config.topologyFile(),
                config.clusterSecretFile(),
                config.dataDirectory(),
                config.logFile(),
                NodeConfig.LOG_LEVELS.getLast(),
                config.caFile(),
                config.certFile(),
                config.keyFile(),
                config.foreignCaFiles(),
                config.memoryMib(),
                listen,
                config.dialOverrides(),
                config.deadNodeDelaySeconds(),
                config.auditDirectory());
    }
}
