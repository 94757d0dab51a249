package io.domicile.server;

import static java.util.Objects.requireNonNullElse;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.host.SpaceReservations;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Volume;
import io.domicile.server.NodeConfig.AddressOverride;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.schedule.DeviceSchedule;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** The files that a {@link NodeConfig} names, read and checked against each other before any port is opened. */
final class NodeSetup {

    final NodeConfig config;
    final CpuPinner cpuPinner;

    /** The topology file, whose maps may be outdated. */
    final Topology topology;

    /** This node, with the address in the topology file. */
    final Topology.Node node;

    final Topology.Location location;
    final byte[] clusterSecret;
    final String secretFingerprint;
    final NodeCertificates certificates;
    final Volume volume;

    /** The background writes of all shards to {@link #volume}. */
    final DeviceSchedule deviceSchedule = new DeviceSchedule(System::nanoTime);

    final SpaceReservations spaceReservations = new SpaceReservations();

    /** Applied to the directory of each log and store. A test uses it to track unsynced writes. */
    final UnaryOperator<Disk> diskDecorator;

    /** Reads the files. A mismatch is an {@link IllegalArgumentException} whose message is for the operator. */
    NodeSetup(NodeConfig config) throws IOException {
        this(config, UnaryOperator.identity());
    }

    NodeSetup(NodeConfig config, UnaryOperator<Disk> diskDecorator) throws IOException {
        this.diskDecorator = diskDecorator;
        this.config = config;
        cpuPinner = new CpuPinner(config.cpus());
        topology = readTopology(config.topologyFile());
        node = findNode("node", config.node());
        TopologyHolder.requireNotRemoved(topology, node.id());
        location = topology.locateNode(node.id());
        getDialOverrides().keySet().forEach(name -> findNode("dial_overrides", name));
        clusterSecret = NodeConfig.readClusterSecret(config.clusterSecretFile());
        secretFingerprint = Digester.computeFingerprint(clusterSecret);
        volume = VolumeInspector.inspectVolumes(config.createDiskPaths()).createVolume();
        checkForeignAuthorities();
        certificates = new NodeCertificates(
                config,
                new Identity(
                        topology.clusterId(),
                        location.jurisdiction().name(),
                        location.getRegion().name(),
                        Role.NODE,
                        node.name()));
    }

    long getShardMemoryBytes() {
        return ((long) config.memoryMib() << 20) / topology.shardCount();
    }

    ShardSettings createShardSettings() {
        return ShardSettings.fitToMemory(
                getShardMemoryBytes(), Runtime.getRuntime().maxMemory() / topology.shardCount());
    }

    /** Returns this node with the address to bind. */
    Topology.Node getListenAddress(Topology current) {
        return Addresses.applyOverride(current.getNode(node.id()), config.listen());
    }

    /** Returns {@code current} with the addresses at which this node reaches the others. */
    Topology applyDialOverrides(Topology current) {
        return Addresses.applyOverrides(current, getDialOverrides());
    }

    DataDirectory.Stamp createStamp() {
        return new DataDirectory.Stamp(
                topology.clusterId(), location.jurisdiction().name(), node.name(), topology.shardCount());
    }

    String describeWrongSecret(String evidence) {
        return "cluster_secret_file " + config.clusterSecretFile() + " is not this cluster's secret: " + evidence
                + "; replace it with authorities/cluster.secret of the cluster directory, and start again";
    }

    private Map<String, AddressOverride> getDialOverrides() {
        return requireNonNullElse(config.dialOverrides(), Map.of());
    }

    private void checkForeignAuthorities() {
        Set<String> expected = new TreeSet<>();
        topology.jurisdictions().forEach(jurisdiction -> expected.add(jurisdiction.name()));
        expected.remove(location.jurisdiction().name());
        if (!expected.equals(config.foreignCaFiles().keySet())) {
            throw new IllegalArgumentException("foreign_ca_files must name the jurisdictions " + expected + ", not "
                    + config.foreignCaFiles().keySet());
        }
    }

    private Topology.Node findNode(String field, String name) {
        return topology.findNode(name)
                .orElseThrow(() -> new IllegalArgumentException(
                        field + " names '" + name + "', which is not a node of " + config.topologyFile()));
    }

    private static Topology readTopology(Path file) throws IOException {
        try {
            return StrictJson.parseFile(file, Topology.class);
        } catch (InvalidJsonException e) {
            throw new IllegalArgumentException("topology " + file + ": " + e.getMessage(), e);
        }
    }
}
