package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Json;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.domicile.server.NodeConfig.AddressOverride;
import io.domicile.server.json.StrictJson;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.Disk;
import io.domicile.transport.Connection;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Runs the nodes of a {@link TestCluster} in this process, on free loopback ports. */
final class RunningCluster {
    static final String HOST = "127.0.0.1";

    private final TestCluster cluster;
    private final Topology topology;
    private final Map<String, AddressOverride> addresses = new HashMap<>();
    private final Map<Integer, Socket> reservedPorts = new HashMap<>();
    private final Map<String, HttpClient> clients = new HashMap<>();
    private final List<DomicileClient> javaClients = new ArrayList<>();
    private final Map<String, DomicileServer> servers = new HashMap<>();
    private final Map<String, Path> secretFiles = new HashMap<>();
    private BiFunction<String, Disk, Disk> diskDecorator = (_, disk) -> disk;

    RunningCluster(TestCluster cluster) throws IOException {
        this.cluster = cluster;
        for (Topology.Node node : cluster.getTopology().listNodes()) {
            reserveAddress(node.name());
        }
        topology = Addresses.applyOverrides(cluster.getTopology(), addresses);
        for (String node : addresses.keySet()) {
            writeTopologyFile(node, topology);
        }
    }

    /** {@code decorator} receives the name of a starting node, and the directory of one of its logs or stores. */
    void setDiskDecorator(BiFunction<String, Disk, Disk> decorator) {
        diskDecorator = decorator;
    }

    Topology getTopology() {
        return topology;
    }

    AddressOverride getAddress(String node) {
        return addresses.get(node);
    }

    AddressOverride reserveAddress(String node) throws IOException {
        addresses.put(node, new AddressOverride(HOST, reservePort(), reservePort(), reservePort()));
        return addresses.get(node);
    }

    void writeTopologyFile(String node, Topology contents) throws IOException {
        Files.write(cluster.getFile(node + "-topology.json"), StrictJson.encode(contents));
    }

    void setSecretFile(String node, Path file) {
        secretFiles.put(node, file);
    }

    /** Formats and starts the initial nodes, and waits until they are ready, caught up and lead their home groups. */
    void startJurisdictions(String... names) throws IOException, InterruptedException {
        List<String> nodes = Stream.of(names)
                .flatMap(name -> Stream.of(name + "-1-0", name + "-2-0", name + "-3-0"))
                .toList();
        // The first start of eu needs the answers of these witnesses.
        List<String> temporaryNodes = nodes.contains("us-1-0") ? List.of() : List.of("us-1-0", "us-2-0", "us-3-0");
        for (String node :
                Stream.concat(temporaryNodes.stream(), nodes.stream()).toList()) {
            if (Files.notExists(cluster.getFile(node))) {
                formatDirectory(node, node);
            }
            startNode(node);
        }
        for (String node : nodes) {
            pollUntil(node.substring(0, 2) + "-app@" + node, "/readyz", response -> response.statusCode() == 200);
        }
        for (String name : names) {
            pollUntil(name + "-admin", "/v1/status", response -> response.body().contains("\"problems\":[]"));
        }
        temporaryNodes.forEach(this::stopNode);
    }

    DomicileServer getServer(String node) {
        return servers.get(node);
    }

    void stopNode(String node) {
        servers.remove(node).close();
    }

    void stopAll() throws IOException, InterruptedException {
        javaClients.forEach(DomicileClient::close);
        clients.values().forEach(HttpClient::shutdownNow);
        for (Thread thread : servers.values().stream()
                .map(server -> Thread.ofPlatform().start(server::close))
                .toList()) {
            thread.join();
        }
        for (Socket socket : reservedPorts.values()) {
            socket.close();
        }
    }

    DomicileClient openClient(String user) {
        String jurisdiction = user.substring(0, 2);
        javaClients.add(DomicileClient.builder()
                .setCredentials(
                        cluster.getFile(jurisdiction + "-ca.pem"),
                        cluster.getFile(user + ".pem"),
                        cluster.getFile(user + ".key"))
                .setEndpoints(List.of(
                        HOST + ":" + addresses.get(jurisdiction + "-1-0").port()))
                .build());
        return javaClients.getLast();
    }

    List<String> readAuditLines(String... nodes) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String node : nodes) {
            try (Stream<Path> files = Files.list(cluster.getFile(node).resolve("audit"))) {
                for (Path file : files.toList()) {
                    lines.addAll(Files.readAllLines(file));
                }
            }
        }
        return lines;
    }

    void formatDirectory(String node, String stampedNode) {
        DataDirectory.format(
                cluster.getFile(node),
                new DataDirectory.Stamp("test", node.substring(0, 2), stampedNode, topology.shardCount()));
    }

    /** Lets a node with a formatted directory accept clients before it has reached a peer. */
    void markSecretVerified(String node) throws IOException {
        new SettingsFile(new NodeSetup(createConfig(node))).writeIfMissing();
    }

    DomicileServer startNode(String node) throws IOException {
        AddressOverride address = addresses.get(node);
        for (int port : List.of(address.port(), address.borderPort(), address.httpPort())) {
            reservedPorts.get(port).setReuseAddress(true);
        }
        DomicileServer server =
                DomicileServer.start(createConfig(node), false, disk -> diskDecorator.apply(node, disk));
        servers.put(node, server);
        return server;
    }

    /** Returns the first frame of a node at feature level 0. */
    Hello.Builder createHello(ConnectionKind kind) throws IOException {
        return Hello.newBuilder()
                .setFormatVersion(Connection.getFormatVersion(kind))
                .setKind(kind)
                .setAcceptsFrameInterval(true)
                .setFeatures(FeatureState.NONE.encode(FeatureSet.HIGHEST))
                .setPartitionCount(topology.partitionCount())
                .setShardCount(topology.shardCount())
                .setSecretFingerprint(new NodeSetup(createConfig("eu-1-0")).secretFingerprint)
                .addAllJurisdictions(topology.listJurisdictionNames());
    }

    NodeConfig createConfig(String node) {
        String jurisdiction = node.substring(0, 2);
        String other = jurisdiction.equals("eu") ? "us" : "eu";
        return new NodeConfig(
                NodeConfig.FORMAT_VERSION,
                node,
                cluster.getFile(node + "-topology.json"),
                secretFiles.getOrDefault(node, cluster.getFile("cluster.secret")),
                cluster.getFile(node),
                cluster.getFile("server.log"),
                "trace",
                cluster.getFile(jurisdiction + "-ca.pem"),
                cluster.getFile(node + ".pem"),
                cluster.getFile(node + ".key"),
                Map.of(other, cluster.getFile(other + "-ca.pem")),
                32,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    /**
     * The socket stays bound until the test ends, so that the kernel assigns its port to no other process. A node can
     * listen on the port once the socket has {@code SO_REUSEADDR}.
     */
    private int reservePort() throws IOException {
        Socket socket = new Socket();
        socket.bind(new InetSocketAddress(HOST, 0));
        reservedPorts.put(socket.getLocalPort(), socket);
        return socket.getLocalPort();
    }

    HttpResponse<String> pollUntil(String user, String path, Predicate<HttpResponse<String>> condition)
            throws IOException, InterruptedException {
        while (true) {
            HttpResponse<String> response = sendRequest(user, "GET", path, "");
            if (condition.test(response)) {
                return response;
            }
            // Limits the polling rate, so that the log queue drops nothing.
            Thread.sleep(20);
        }
    }

    /** The context's later connections to a port resume the session of its first. */
    SSLContext createSslContext(String user) throws IOException {
        return createSslContext(user, user.substring(0, 2));
    }

    SSLContext createSslContext(String user, String serverJurisdiction) throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(cluster.getFile(serverJurisdiction + "-ca.pem").toFile())
                .keyManager(
                        cluster.getFile(user + ".pem").toFile(),
                        cluster.getFile(user + ".key").toFile())
                .build();
        return tls.context();
    }

    /** {@code target} is {@code user@node}, or a user alone for the first node of its jurisdiction. */
    HttpResponse<String> sendRequest(String target, String method, String path, String body, String... headers)
            throws IOException, InterruptedException {
        String user = target.split("@")[0];
        String jurisdiction = user.substring(0, 2);
        if (!clients.containsKey(user)) {
            clients.put(
                    user,
                    HttpClient.newBuilder().sslContext(createSslContext(user)).build());
        }
        int port = addresses
                .get(target.contains("@") ? target.split("@")[1] : jurisdiction + "-1-0")
                .httpPort();
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("https://" + HOST + ":" + port + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        return clients.get(user).send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    static JsonNode parseBody(int expectedStatus, HttpResponse<String> response) throws IOException {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        return Json.createMapper().readTree(response.body());
    }
}
