package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.protocol.Json;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig.AddressOverride;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.PemFiles;
import io.domicile.server.pki.Receipts;
import io.domicile.storage.DataDirectory;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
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
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs whole nodes in this process, on loopback. */
@Timeout(120)
class DomicileServerTest {
    private static final String HOST = "127.0.0.1";
    private static final String CUSTOMER = "/v1/customers/eu:SECRET";
    private static final String PAYMENT = """
            {"operations": [{"op": "add", "key": "SECRET/balance", "amount": -300, "min": 0}]}""";

    private final Map<String, AddressOverride> addresses = new HashMap<>();
    private final Map<Integer, ServerSocket> reservedPorts = new HashMap<>();
    private final Map<String, HttpClient> clients = new HashMap<>();
    private final List<DomicileServer> servers = new ArrayList<>();
    private TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        for (Topology.Node node : cluster.getTopology().listNodes()) {
            addresses.put(node.name(), new AddressOverride(HOST, reservePort(), reservePort(), reservePort()));
        }
    }

    @AfterEach
    void stopCluster() throws IOException, InterruptedException {
        clients.values().forEach(HttpClient::shutdownNow);
        for (Thread thread : servers.stream()
                .map(server -> Thread.ofPlatform().start(server::close))
                .toList()) {
            thread.join();
        }
        for (ServerSocket socket : reservedPorts.values()) {
            socket.close();
        }
    }

    @Test
    void refusesTheDataDirectoryOfAnotherNodeBeforeBinding() {
        formatDirectory("eu-1-0", "eu-2-0");

        // The ports are still reserved, so binding first would yield another error.
        assertThatThrownBy(() -> DomicileServer.start(createConfig("eu-1-0"), false))
                .hasMessageContaining("eu-2-0");
    }

    @Test
    void namesThePortThatIsInUseAndReleasesTheDirectory() throws IOException {
        formatDirectory("eu-1-0", "eu-1-0");

        assertThatThrownBy(() -> DomicileServer.start(createConfig("eu-1-0"), false))
                .hasMessageContaining("cannot listen on " + HOST + ":"
                        + addresses.get("eu-1-0").port());
        startNode("eu-1-0");
    }

    @Test
    void servesACustomerFromCreationToMoveWithoutLoggingContents() throws IOException, InterruptedException {
        for (String node : addresses.keySet()) {
            formatDirectory(node, node);
            startNode(node);
        }
        pollUntil("eu-app", "/readyz", response -> response.statusCode() == 200);
        pollUntil("us-app", "/readyz", response -> response.statusCode() == 200);

        assertThat(parseBody(201, sendRequest("eu-app", "PUT", CUSTOMER, "{\"home\": \"eu-2\"}"))
                        .get("home")
                        .asText())
                .isEqualTo("eu-2");
        assertThat(sendRequest("eu-app", "PUT", CUSTOMER + "/records/SECRET/balance", "500")
                        .headers()
                        .firstValue("ETag"))
                .contains("\"1\"");
        JsonNode firstResult = parseBody(200, sendPayment("eu-app", "SECRET-1"));
        assertThat(parseBody(200, sendPayment("eu-app", "SECRET-1"))).isEqualTo(firstResult);
        assertThat(parseBody(412, sendPayment("eu-app", "SECRET-2")).get("operation_index"))
                .hasToString("0");
        assertThat(parseBody(200, sendRequest("eu-app", "GET", CUSTOMER + "/records", ""))
                        .at("/records/0/value_base64")
                        .asText())
                .isEqualTo("MjAw");
        parseBody(403, sendRequest("eu-app", "POST", CUSTOMER + "/moves", "{\"home\": \"us-1\"}"));

        String movePath = "/moves/"
                + parseBody(202, sendRequest("eu-admin", "POST", CUSTOMER + "/moves", "{\"home\": \"us-1\"}"))
                        .get("move_id")
                        .asText();
        parseBody(400, sendRequest("eu-admin", "POST", CUSTOMER + "-other" + movePath + "/abort", ""));
        JsonNode move = parseBody(
                200,
                pollUntil(
                        "eu-admin",
                        CUSTOMER + movePath,
                        response -> response.body().contains("\"done\"")));
        Receipts.verifyReceipt(
                Receipts.parseJson(StrictJson.encode(move.get("receipt"))),
                PemFiles.readCertificate(cluster.getFile("eu-ca.pem")));
        assertThat(parseBody(421, sendPayment("eu-app", "SECRET-1"))
                        .get("jurisdiction")
                        .asText())
                .isEqualTo("us");
        assertThat(parseBody(200, sendPayment("us-app", "SECRET-1")).get("results"))
                .isEqualTo(firstResult.get("results"));

        assertThat(sendRequest("eu-app", "GET", "/metrics", "").body())
                .contains("endpoint=\"transact\"")
                .doesNotContain("SECRET");
        assertThat(Files.readString(cluster.getFile("server.log")))
                .contains("HTTP put_record returned 200")
                .doesNotContain("SECRET");
    }

    private void formatDirectory(String node, String stampedNode) {
        DataDirectory.format(
                cluster.getFile(node), new DataDirectory.Stamp("test", node.substring(0, 2), stampedNode, 1));
    }

    private void startNode(String node) throws IOException {
        AddressOverride address = addresses.get(node);
        for (int port : List.of(address.port(), address.borderPort(), address.httpPort())) {
            reservedPorts.get(port).close();
        }
        servers.add(DomicileServer.start(createConfig(node), false));
    }

    private NodeConfig createConfig(String node) {
        String jurisdiction = node.substring(0, 2);
        String other = jurisdiction.equals("eu") ? "us" : "eu";
        return new NodeConfig(
                NodeConfig.FORMAT_VERSION,
                node,
                cluster.getFile("topology.json"),
                cluster.getFile("cluster.secret"),
                cluster.getFile(node),
                cluster.getFile("server.log"),
                "trace",
                cluster.getFile(jurisdiction + "-ca.pem"),
                cluster.getFile(node + ".pem"),
                cluster.getFile(node + ".key"),
                Map.of(other, cluster.getFile(other + "-ca.pem")),
                32,
                addresses.get(node),
                addresses,
                null,
                null);
    }

    private int reservePort() throws IOException {
        ServerSocket socket = new ServerSocket(0, 0, InetAddress.getByName(HOST));
        reservedPorts.put(socket.getLocalPort(), socket);
        return socket.getLocalPort();
    }

    private HttpResponse<String> pollUntil(String user, String path, Predicate<HttpResponse<String>> condition)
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

    private HttpResponse<String> sendPayment(String user, String idempotencyKey)
            throws IOException, InterruptedException {
        return sendRequest(user, "POST", CUSTOMER + "/transactions", PAYMENT, "Idempotency-Key", idempotencyKey);
    }

    /** Sends a request to the first node of the user's jurisdiction. */
    private HttpResponse<String> sendRequest(String user, String method, String path, String body, String... headers)
            throws IOException, InterruptedException {
        String jurisdiction = user.substring(0, 2);
        if (!clients.containsKey(user)) {
            JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(cluster.getFile(jurisdiction + "-ca.pem").toFile())
                    .keyManager(
                            cluster.getFile(user + ".pem").toFile(),
                            cluster.getFile(user + ".key").toFile())
                    .build();
            clients.put(user, HttpClient.newBuilder().sslContext(tls.context()).build());
        }
        int port = addresses.get(jurisdiction + "-1-0").httpPort();
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("https://" + HOST + ":" + port + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        return clients.get(user).send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private static JsonNode parseBody(int expectedStatus, HttpResponse<String> response) throws IOException {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        return Json.createMapper().readTree(response.body());
    }
}
