package io.domicile.server;

import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.json.StrictJson;
import io.domicile.server.net.NodeTls;
import io.domicile.server.net.UnlistedJurisdictions;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.transport.Credentials;
import io.domicile.transport.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The files of a cluster with jurisdictions eu (node ids 0 to 2) and us (3 to 5), and a user per role in each. */
public final class TestCluster {
    private final Path directory;
    private final Topology topology;
    private final Map<String, CertificateAuthority> authorities = new HashMap<>();

    public TestCluster(Path directory) throws IOException {
        this(directory, 1);
    }

    /** Each shard has one partition. */
    TestCluster(Path directory, int shardCount) throws IOException {
        this.directory = directory;
        List<Topology.Jurisdiction> jurisdictions = new ArrayList<>();
        int nodeId = 0;
        for (String name : List.of("eu", "us")) {
            CertificateAuthority authority = CertificateAuthority.create("test", name);
            authorities.put(name, authority);
            authority.write(getFile(name + "-ca.pem"), getFile(name + "-ca.key"));
            for (Role role : Role.listUserRoles()) {
                issueUserCertificate(name, role, role.getRoleName(), CertificateAuthority.DEFAULT_VALIDITY);
            }
            List<Topology.Region> regions = new ArrayList<>();
            for (int index = 1; index <= Topology.REGION_COUNT; index++) {
                String region = name + "-" + index;
                String node = region + "-0";
                issueNodeCertificate(node, CertificateAuthority.DEFAULT_VALIDITY);
                // Port 0 cannot be dialled. Tests that connect substitute the port of their own listener.
                regions.add(
                        new Topology.Region(region, List.of(new Topology.Node(nodeId++, node, "127.0.0.1", 0, 0, 0))));
            }
            jurisdictions.add(new Topology.Jurisdiction(name, regions));
        }
        topology = new Topology("test", shardCount, shardCount, jurisdictions, List.of());
        Files.write(getFile("topology.json"), StrictJson.encode(topology));
        Files.writeString(getFile("cluster.secret"), "ab".repeat(32) + "\n");
    }

    public Topology getTopology() {
        return topology;
    }

    /** Writes a new key and certificate for a node whose name starts with its region, such as {@code eu-1-7}. */
    public void issueNodeCertificate(String node, Duration validity) throws IOException {
        authorities
                .get(node.substring(0, 2))
                .issueNodeCredential(node.substring(0, 4), node, List.of("127.0.0.1"), validity)
                .write(getFile(node + ".pem"), getFile(node + ".key"));
    }

    /** Writes the key and certificate of user {@code <jurisdiction>-<name>}. */
    public void issueUserCertificate(String jurisdiction, Role role, String name, Duration validity)
            throws IOException {
        authorities
                .get(jurisdiction)
                .issueUserCredential(jurisdiction + "-1", role, name, validity)
                .write(getFile(jurisdiction + "-" + name + ".pem"), getFile(jurisdiction + "-" + name + ".key"));
    }

    /** Returns the next version of the map of {@code node}'s jurisdiction, in which the node is added or replaced. */
    public static Topology.Jurisdiction putNode(Topology topology, Topology.Node node) {
        Topology.Location location =
                topology.findRegion(node.name().substring(0, 4)).orElseThrow();
        Topology.Jurisdiction map = location.jurisdiction();
        List<Topology.Node> nodes = new ArrayList<>(location.getRegion().nodes());
        nodes.removeIf(listed -> listed.id() == node.id());
        nodes.add(node);
        List<Topology.Region> regions = new ArrayList<>(map.regions());
        regions.set(
                location.regionIndex(), new Topology.Region(location.getRegion().name(), nodes));
        return new Topology.Jurisdiction(
                map.name(),
                regions,
                map.version() + 1,
                IntStream.rangeClosed(0, topology.partitionCount())
                        .mapToObj(partition -> topology.listReplicas(map, partition))
                        .toList());
    }

    public static Topology.Jurisdiction removeNode(Topology topology, String name) {
        Topology.Node node = topology.findNode(name).orElseThrow();
        return putNode(
                topology,
                new Topology.Node(
                        node.id(),
                        name,
                        node.host(),
                        node.port(),
                        node.borderPort(),
                        node.httpPort(),
                        Topology.NodeState.REMOVED));
    }

    public Path getFile(String name) {
        return directory.resolve(name);
    }

    /** Returns the TLS contexts of a node, or of user {@code eu-app} or {@code us-app}. */
    public NodeTls createTls(String name) {
        Credentials credentials = Credentials.load(
                getFile(name.substring(0, 2) + "-ca.pem"), getFile(name + ".pem"), getFile(name + ".key"));
        return new NodeTls(
                TlsContexts.createLocal(credentials),
                TlsContexts.createBorder(credentials, Map.of("eu", getFile("eu-ca.pem"), "us", getFile("us-ca.pem"))),
                new UnlistedJurisdictions(credentials.identity()));
    }

    /** Returns the topology in which {@code nodeName} has {@code port} as both its port and its border port. */
    public Topology createTopologyWithPort(String nodeName, int port) {
        return Addresses.applyOverrides(
                topology, Map.of(nodeName, new NodeConfig.AddressOverride(null, port, port, null)));
    }

    /** Returns {@code topology} with an added jurisdiction of three nodes, which has no certificates. */
    static Topology addJurisdiction(Topology topology, String name) {
        return topology.withAddedJurisdiction(new Topology.Jurisdiction(
                name,
                IntStream.rangeClosed(1, Topology.REGION_COUNT)
                        .mapToObj(index -> new Topology.Region(
                                name + "-" + index,
                                List.of(new Topology.Node(
                                        100 + index, name + "-" + index + "-0", "127.0.0.1", 0, 0, 0))))
                        .toList()));
    }
}
