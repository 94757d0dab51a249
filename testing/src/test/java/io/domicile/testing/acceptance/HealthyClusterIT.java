package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.testing.harness.Marker;
import io.domicile.transport.Connection;
import io.domicile.transport.Connector;
import io.domicile.transport.Credentials;
import io.domicile.transport.EventLoops;
import io.domicile.transport.TlsContexts;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Payments, residency and bad input, on a cluster without faults. */
class HealthyClusterIT {
    private static final String PAYMENT = """
            {"operations": [
              {"op": "add", "key": "account/main/balance", "amount": -500, "min": 0},
              {"op": "put", "key": "ledger/0001", "value": "coffee", "if_absent": true}]}""";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private final Curl euApp = new Curl(CLUSTER, "eu-1", "app");
    private final Curl euAdmin = new Curl(CLUSTER, "eu-1", "admin");

    @Test
    void loadsNativeLibrariesFromTheInstallation() throws IOException {
        Path libDirectory = Path.of(System.getenv("DOMICILE_LIB_DIRECTORY")).toRealPath();

        assertThat(Files.readAllLines(Path.of("/proc", CLUSTER.getNodeField("eu-1", "pid"), "maps")))
                .filteredOn(line -> line.contains("libnetty_"))
                .anyMatch(line -> line.contains(libDirectory + "/libnetty_tcnative"))
                .anyMatch(line -> line.contains(libDirectory + "/libnetty_transport_native_epoll"));
        assertThat(CommandResult.runCommand(List.of(
                                "env",
                                "DOMICILE_JAVA_OPTIONS=-Xlog:library:stderr",
                                System.getProperty("domicile.home") + "/bin/domicile",
                                "status",
                                "--dir",
                                CLUSTER.getDirectory().toString()))
                        .requireSuccess()
                        .stderr())
                .contains("Loaded library " + libDirectory + "/libnetty_tcnative");
    }

    @Test
    void tiesADigestAndAReceiptToTheirCustomer(@TempDir Path directory) {
        // The first jurisdiction has no record of this customer.
        Curl usAdmin = new Curl(CLUSTER, "us-1", "admin");
        usAdmin.createCustomer("us:by-digest");
        String moveId = usAdmin.moveCustomer("us:by-digest", "br-1").getField("move_id");
        String digest = moveId.substring(0, 32);
        String receipt = directory.resolve("receipt.json").toString();

        assertThat(CLUSTER.runCommand("customer", "show", digest)
                        .requireSuccess()
                        .stdout())
                .contains("br-1");
        assertThat(usAdmin.sendRequest("GET", digest).requireStatus(200).getField("home"))
                .isEqualTo("br-1");
        usAdmin.sendRequest("GET", digest + "/moves/" + moveId).requireStatus(200);
        assertThat(CLUSTER.runCommand("get", digest, "key").stderr()).contains("invalid_argument");
        assertThat(CLUSTER.runCommand("customer", "erase", "f".repeat(32)).stderr())
                .contains("invalid_argument");
        assertThat(CLUSTER.runCommand("customer", "erase", "1".repeat(32)).stderr())
                .contains("customer_not_found");
        CLUSTER.runCommand("customer", "erase", digest, "--receipt", receipt).requireSuccess();

        assertThat(CLUSTER.runCommand("customer", "show", "us:by-digest").stderr())
                .contains("customer_not_found");
        CLUSTER.runCommand("receipt", "verify", receipt, "--customer", "us:by-digest")
                .requireSuccess();
        assertThat(CLUSTER.runCommand("receipt", "verify", receipt, "--customer", "us:other")
                        .stderr())
                .contains("another customer");
    }

    @Test
    void appliesRepeatedPaymentOnceAcrossRehomeAndMove() {
        String customerId = "eu:payer";
        Curl brApp = new Curl(CLUSTER, "br-1", "app");
        euApp.createCustomer(customerId);
        euApp.putRecord(customerId, "account/main/balance", "2000");
        Curl.Response first = sendPayment(euApp, customerId).requireStatus(200);
        assertReplay(euApp, customerId, first);
        assertWrongJurisdiction(brApp, customerId, "eu");

        Curl.Response placement = euApp.sendRequest("POST", customerId + "/rehome", "--data", Curl.formatHome("eu-2"));
        assertThat(placement.requireStatus(200).getField("home")).isEqualTo("eu-2");
        assertReplay(euApp, customerId, first);
        assertReplay(new Curl(CLUSTER, "eu-2", "app"), customerId, first);

        euAdmin.moveCustomer(customerId, "br-1");
        assertReplay(brApp, customerId, first);
        assertWrongJurisdiction(euApp, customerId, "br");
        // The third jurisdiction knows nothing, so its hint is the issuer.
        assertWrongJurisdiction(new Curl(CLUSTER, "us-1", "app"), customerId, "eu");
    }

    @Test
    void erasesMarkersInSourceAtDone(@TempDir Path directory) throws IOException {
        Marker idMarker = new Marker(1, Marker.Field.CUSTOMER_ID);
        Marker keyMarker = new Marker(1, Marker.Field.RECORD_KEY);
        Marker valueMarker = new Marker(1, Marker.Field.VALUE);
        String customerId = "eu:" + idMarker.getText();
        String recordPath = customerId + "/records/" + keyMarker.getText();
        String[] options = {
            "--data-binary",
            valueMarker.getText(),
            "--header",
            "Idempotency-Key: " + new Marker(1, Marker.Field.IDEMPOTENCY_KEY).getText()
        };
        euApp.createCustomer(customerId);
        euApp.sendRequest("PUT", recordPath, options).requireStatus(200);
        new Curl(CLUSTER, "us-1", "app").sendRequest("PUT", recordPath, options).requireStatus(421);
        assertThat(CLUSTER.findMarkers("eu")).contains(idMarker, keyMarker, valueMarker);
        assertThat(CLUSTER.findMarkers("br")).isEmpty();
        assertThat(CLUSTER.findMarkers("us")).isEmpty();

        Curl.Response done = euAdmin.moveCustomer(customerId, "br-2");
        assertThat(CLUSTER.findMarkers("eu")).isEmpty();
        assertThat(CLUSTER.findMarkers("br")).contains(idMarker, keyMarker, valueMarker);
        assertThat(CLUSTER.findMarkers("us")).isEmpty();
        assertThat(new Curl(CLUSTER, "br-2", "app").getRecord(customerId, keyMarker.getText()))
                .isEqualTo(valueMarker.getText());

        Path receiptFile = Files.writeString(
                directory.resolve("receipt.json"),
                done.parseBody().required("receipt").toString());
        assertThat(verifyReceipt(receiptFile, "eu-1").exitCode()).isZero();
        assertThat(verifyReceipt(receiptFile, "br-1").exitCode()).isNotZero();
    }

    @Test
    void refusesBadRequestsAndChangesNothing(@TempDir Path directory) throws IOException {
        String customerId = "eu:bad-requests";
        euApp.createCustomer(customerId);
        euApp.putRecord(customerId, "key", "original");
        String expectedState = readState(customerId);
        Path oversizedValue = Files.write(directory.resolve("value"), new byte[(4 << 20) + 1]);

        String truncatedJson = "{\"operations\": [{\"op\": \"delete\", \"key\": \"key\"}, ";
        assertError(euApp.sendOnce("POST", customerId + "/transactions", "--data", truncatedJson), "invalid_argument");
        for (String home : List.of("eu-9", "us-1")) {
            assertError(
                    euApp.sendOnce("POST", customerId + "/rehome", "--data", Curl.formatHome(home)),
                    "invalid_argument");
        }
        assertError(
                euApp.sendOnce("PUT", customerId + "/records/key", "--data-binary", "@" + oversizedValue), "too_large");
        assertError(
                euApp.sendRequest("POST", customerId + "/moves", "--data", Curl.formatHome("us-1")),
                "permission_denied");
        assertThat(readState(customerId)).isEqualTo(expectedState);
    }

    @Test
    void refusesCertificateOfAnotherJurisdiction() {
        String customerId = "eu:wrong-certificate";
        euApp.createCustomer(customerId);
        euApp.putRecord(customerId, "key", "original");
        Path certFile = CLUSTER.getCredentialFile("us-1", "admin", "cert");
        Path keyFile = CLUSTER.getCredentialFile("us-1", "admin", "key");

        CommandResult result = euApp.runCurl(
                "DELETE", customerId + "/records/key", "--cert", certFile.toString(), "--key", keyFile.toString());
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.stdout()).as("HTTP status").isEqualTo("000");
        assertThatThrownBy(() -> DomicileClient.builder()
                        .setEndpoints(List.of(CLUSTER.getNodeField("eu-1", "endpoint")))
                        .setCredentials(CLUSTER.getCredentialFile("eu-1", "app", "ca"), certFile, keyFile)
                        .build())
                .isInstanceOf(DomicileException.class)
                .hasMessageContaining("no endpoint accepted the client");
        assertThat(euApp.getRecord(customerId, "key")).isEqualTo("original");
    }

    @Test
    void closesConnectionAfterMalformedFrameAndKeepsRunning() throws Exception {
        String customerId = "eu:malformed-frame";
        euApp.createCustomer(customerId);
        euApp.putRecord(customerId, "key", "original");
        String expectedState = readState(customerId);
        var expectedNodes = CLUSTER.readStatus().required("nodes");

        assertConnectionCloses(connection -> connection.send(Slice.copyOf(ByteString.fromHex("0aff"))));
        assertConnectionCloses(connection -> connection.getChannel().write(Unpooled.copyInt(Integer.MAX_VALUE)));

        assertThat(readState(customerId)).isEqualTo(expectedState);
        assertThat(CLUSTER.readStatus().required("nodes")).isEqualTo(expectedNodes);
    }

    private static Curl.Response sendPayment(Curl curl, String customerId) {
        return curl.sendRequest(
                "POST", customerId + "/transactions", "--header", "Idempotency-Key: payment-1", "--data", PAYMENT);
    }

    private static void assertReplay(Curl curl, String customerId, Curl.Response first) {
        Curl.Response replay = sendPayment(curl, customerId).requireStatus(200);
        for (String field : List.of("version", "results")) {
            assertThat(replay.parseBody().required(field))
                    .isEqualTo(first.parseBody().required(field));
        }
        assertThat(curl.getRecord(customerId, "account/main/balance")).isEqualTo("1500");
    }

    private static void assertWrongJurisdiction(Curl curl, String customerId, String expectedHint) {
        for (Curl.Response response :
                List.of(sendPayment(curl, customerId), curl.sendRequest("GET", customerId + "/records/ledger/0001"))) {
            assertError(response.requireStatus(421), "wrong_jurisdiction");
            assertThat(response.getField("jurisdiction")).isEqualTo(expectedHint);
            assertThat(response.body()).doesNotContain("coffee", "ledger", "balance", "payer");
        }
    }

    private static void assertError(Curl.Response response, String expectedCode) {
        assertThat(response.getField("code")).isEqualTo(expectedCode);
        assertThat(response.getField("detail")).isNotBlank();
        assertThat(response.isRetryable()).isFalse();
    }

    private String readState(String customerId) {
        return euApp.sendRequest("GET", customerId).requireStatus(200).body()
                + euApp.sendRequest("GET", customerId + "/records")
                        .requireStatus(200)
                        .body();
    }

    private static CommandResult verifyReceipt(Path receiptFile, String authorityRegion) {
        String caFile =
                CLUSTER.getCredentialFile(authorityRegion, "admin", "ca").toString();
        return CommandResult.runInProcess("receipt", "verify", receiptFile.toString(), "--ca", caFile);
    }

    /** Opens an application's connection to eu-1, lets {@code writer} write, and expects the node to close it. */
    private static void assertConnectionCloses(Consumer<Connection> writer) throws Exception {
        Topology topology;
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            topology = client.getTopology();
        }
        Connector connector = new Connector(TlsContexts.createLocal(Credentials.load(
                CLUSTER.getCredentialFile("eu-1", "app", "ca"),
                CLUSTER.getCredentialFile("eu-1", "app", "cert"),
                CLUSTER.getCredentialFile("eu-1", "app", "key"))));
        EventLoopGroup group = EventLoops.createGroup("malformed-frame", 1);
        try {
            Topology.Node node = topology.findNode("eu-1-0").orElseThrow();
            Connection connection = connector
                    .connectNode(
                            group.next(),
                            topology,
                            node,
                            ConnectionKind.CONNECTION_KIND_CLIENT,
                            0,
                            0,
                            _ -> new StalledConnections.IgnoringListener())
                    .get();
            group.execute(() -> {
                writer.accept(connection);
                connection.flush();
                connection.getChannel().flush();
            });
            assertThat(connection.getChannel().closeFuture().await(30, TimeUnit.SECONDS))
                    .isTrue();
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }
}
