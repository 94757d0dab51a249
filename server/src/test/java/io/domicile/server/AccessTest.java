package io.domicile.server;

import static io.domicile.server.RunningCluster.HOST;
import static io.domicile.server.RunningCluster.parseBody;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.domicile.client.DomicileClient;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.Hello;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.Welcome;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.PemFiles;
import io.domicile.server.pki.Receipts;
import io.domicile.transport.Connection;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a role may do, and what ends when a certificate expires. */
class AccessTest extends ClusterFixture {
    private static final String NODE = "eu-1-0";
    private static final String CUSTOMER = "/v1/customers/eu:1";
    private static final int READ_TIMEOUT_MILLIS = 30_000;

    @Test
    void roleMonitorGetsOnlyHealthAndMetrics() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        parseBody(201, nodes.sendRequest("eu-app", "PUT", CUSTOMER, "{\"home\": \"eu-1\"}"));

        for (String path : List.of("/healthz", "/readyz", "/metrics")) {
            nodes.pollUntil("eu-monitor", path, response -> response.statusCode() == 200);
        }
        for (String request : List.of(
                "PUT C",
                "GET C",
                "DELETE C",
                "PUT C/records/balance",
                "GET C/records/balance",
                "DELETE C/records/balance",
                "GET C/records",
                "POST C/transactions",
                "POST C/rehome",
                "POST C/moves",
                "GET C/moves/1",
                "POST C/moves/1/abort",
                "POST C/release",
                "DELETE C/duplicate",
                "GET /console/")) {
            String[] parts = request.replace(" C", " " + CUSTOMER).split(" ");
            assertThat(parseBody(403, nodes.sendRequest("eu-monitor", parts[0], parts[1], ""))
                            .get("detail")
                            .asText())
                    .endsWith("not monitor");
        }
        try (Socket socket = connect(
                nodes.createSslContext("eu-monitor").getSocketFactory(),
                nodes.getAddress(NODE).port())) {
            Welcome welcome = exchangeHello(socket);
            assertThat(welcome.getRefusal())
                    .isEqualTo(
                            "this port needs role app or admin or reader or operator or feed or backup, not monitor");
            assertThat(welcome.getClusterSecret()).isEmpty();
            assertThat(welcome.getTopologyJson()).isEmpty();
        }
    }

    @Test
    void noUserRoleAccessesTheCatalogOverHttp() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        String transaction = "{\"operations\": [{\"op\": \"put\", \"key\": \"k\", \"value\": \"v\"}]}";

        for (String user : List.of("eu-app", "eu-admin")) {
            for (String id : List.of("eu:$catalog", "us:$catalog", "eu%3A%24catalog")) {
                String path = "/v1/customers/" + id;
                parseBody(403, nodes.sendRequest(user, "PUT", path + "/records/k", "v"));
                parseBody(403, nodes.sendRequest(user, "GET", path + "/records/k", ""));
                parseBody(403, nodes.sendRequest(user, "DELETE", path + "/records/k", ""));
                parseBody(403, nodes.sendRequest(user, "GET", path + "/records", ""));
                parseBody(403, nodes.sendRequest(user, "POST", path + "/transactions", transaction));
            }
            parseBody(400, nodes.sendRequest(user, "PUT", "/v1/customers/" + Digest.MAX + "/records/k", "v"));
        }
        parseBody(
                400, nodes.sendRequest("eu-admin", "DELETE", "/v1/customers/" + Digest.MAX + "?expected_epoch=1", ""));
    }

    @Test
    void onlyRoleNodeWritesTheCatalogOnTheClientPort() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        Transaction put = Transaction.newBuilder()
                .addOperations(Operation.newBuilder()
                        .setType(OperationType.OPERATION_TYPE_PUT)
                        .setKey(ByteString.copyFromUtf8("k"))
                        .setIfAbsent(true))
                .build();

        for (String user : List.of("eu-app", "eu-admin")) {
            assertThatThrownBy(new ClientCatalogStore(nodes.openClient(user)).execute(put)::join)
                    .cause()
                    .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
        }

        assertThat(new ClientCatalogStore(nodes.openClient("eu-1-0"))
                        .execute(put)
                        .join()
                        .getVersion())
                .isPositive();
    }

    @Test
    void anExpiredCertificateWorksOnNoOpenConnectionAndNoResumedSession() throws IOException, InterruptedException {
        nodes.formatDirectory(NODE, NODE);
        nodes.markSecretVerified(NODE);
        nodes.startNode(NODE);
        int httpPort = nodes.getAddress(NODE).httpPort();
        int clientPort = nodes.getAddress(NODE).port();
        // Loads the classes of both ends before the short validity starts.
        nodes.sendRequest("eu-app", "GET", "/healthz", "");
        cluster.issueUserCertificate("eu", Role.APP, "expiring", Duration.ofSeconds(6));
        SocketFactory sessions = nodes.createSslContext("eu-expiring").getSocketFactory();

        try (Socket http = connect(sessions, httpPort);
                Socket client = connect(sessions, clientPort)) {
            assertThat(requestHealth(http)).startsWith("HTTP/1.1 200");
            assertThat(exchangeHello(client).getClusterSecret()).isNotEmpty();

            // Each read ends when the node closes the connection.
            http.getInputStream().readAllBytes();
            client.getInputStream().readAllBytes();
            assertThat(Instant.now()).isAfterOrEqualTo(readExpiry("eu-expiring"));
        }
        waitUntilExpired("eu-expiring");
        try (Socket http = connect(sessions, httpPort);
                Socket client = connect(sessions, clientPort)) {
            assertThat(requestHealth(http)).isNull();
            // Only a resumed session gets as far as a refusal; a full handshake ends with a TLS alert.
            assertThat(exchangeHello(client).getRefusal()).contains("the remote certificate is not valid");
        }
    }

    @Test
    void anErasureWaitsForTheRenewalOfAnExpiredNodeCertificate() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu", "us");
        DomicileClient admin = nodes.openClient("eu-admin");
        admin.createCustomer("eu:1", "eu-1").join();
        cluster.issueNodeCertificate("eu-3-0", Duration.ofSeconds(6));
        waitUntilExpired("eu-3-0");

        String path = CUSTOMER + "/moves/" + admin.eraseCustomer("eu:1").join().moveId();
        nodes.pollUntil("eu-admin", path, response -> response.body().contains("[\"eu-3-0 certificate expired\"]"));
        cluster.issueNodeCertificate("eu-3-0", CertificateAuthority.DEFAULT_VALIDITY);

        JsonNode move = parseBody(
                200,
                nodes.pollUntil("eu-admin", path, response -> response.body().contains("\"done\"")));
        Receipts.verifyReceipt(
                Receipts.parseJson(StrictJson.encode(move.get("receipt"))),
                PemFiles.readCertificate(cluster.getFile("eu-ca.pem")));
    }

    private Instant readExpiry(String name) throws IOException {
        return PemFiles.readCertificate(cluster.getFile(name + ".pem"))
                .getNotAfter()
                .toInstant();
    }

    private void waitUntilExpired(String name) throws IOException, InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), readExpiry(name).plusMillis(10)));
    }

    private static Socket connect(SocketFactory factory, int port) throws IOException {
        Socket socket = factory.createSocket(HOST, port);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        return socket;
    }

    /** Returns the status line, or null if the node closes the connection instead. */
    private static @Nullable String requestHealth(Socket socket) {
        try {
            socket.getOutputStream().write("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n".getBytes(US_ASCII));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)).readLine();
        } catch (IOException reset) {
            return null;
        }
    }

    /** Asks as a new client does, which gets the topology and the cluster secret. */
    private static Welcome exchangeHello(Socket socket) throws IOException {
        Hello hello = Hello.newBuilder()
                .setFormatVersion(Connection.FORMAT_VERSION)
                .setAcceptsFrameInterval(true)
                .build();
        new DataOutputStream(socket.getOutputStream()).writeInt(hello.getSerializedSize());
        hello.writeTo(socket.getOutputStream());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return Welcome.parseFrom(input.readNBytes(input.readInt()));
    }
}
