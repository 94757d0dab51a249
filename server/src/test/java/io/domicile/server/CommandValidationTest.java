package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.RevokedUser;
import io.domicile.protocol.wire.StartMove;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node checks each command itself, whatever the Java client and the command line check before. */
class CommandValidationTest extends ClusterFixture {
    @BeforeEach
    void startNodes() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
    }

    @Test
    void refusesAnOversizedKeyDigest() throws IOException {
        try (ProtocolConnection admin = new ProtocolConnection(nodes, "eu-admin")) {
            for (Request.Builder request : List.of(
                    admin.createRequest("eu:1")
                            .setCreateCustomer(CreateCustomer.newBuilder().setCustomerId("eu:1")),
                    admin.createRequest("eu:1").setStartMove(StartMove.getDefaultInstance()))) {
                for (int digestBytes : List.of(17, 20 << 20)) {
                    request.setIdempotencyKey(ByteString.copyFromUtf8("key"))
                            .setIdempotencyKeyDigest(ByteString.copyFrom(new byte[digestBytes]));

                    assertThat(admin.sendRequest(request).getFailure().getCode())
                            .isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
                }
            }
        }
    }

    @Test
    void refusesAnOversizedRequestWhicheverFieldHasTheBytes() throws IOException {
        try (ProtocolConnection admin = new ProtocolConnection(nodes, "eu-admin")) {
            Request.Builder request = admin.createRequest("eu:1")
                    .setIssuer("a".repeat(10 << 20))
                    .setGetMove(MoveReference.getDefaultInstance());

            assertThat(admin.sendRequest(request).getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
        }
    }

    @Test
    void refusesACustomerIdWithAnotherDigestOrIssuer() throws IOException {
        CreateCustomer creation =
                CreateCustomer.newBuilder().setCustomerId("eu:other").build();
        try (ProtocolConnection admin = new ProtocolConnection(nodes, "eu-admin")) {
            for (Request.Builder request : List.of(
                    admin.createRequest("us:ada").setCreateCustomer(creation),
                    admin.createRequest("us:ada").setIssuer("eu").setCreateCustomer(creation),
                    admin.createRequest("eu:other").setIssuer("us").setCreateCustomer(creation),
                    admin.createRequest("eu:1")
                            .setRestoreRecords(RestoreRecords.newBuilder().setCustomerId("eu:other")))) {
                assertThat(admin.sendRequest(request).getFailure().getDetail())
                        .contains("does not belong to customer_id");
            }
        }
    }

    @Test
    void refusesAnAdminBodyWithTooManyTokensAndARecoveryThatNeverRan() throws IOException, InterruptedException {
        String template = "{\"action\":\"RecordRecovery\",\"incarnation\":1,\"result\":{\"list\":[%s0]}}";

        for (int count = 0; count < 3; count++) {
            parseBody(
                    413, nodes.sendRequest("eu-admin", "POST", "/v1/admin", template.formatted("{},".repeat(600_000))));
        }
        parseBody(
                413,
                nodes.sendRequest(
                        "eu-admin", "POST", "/v1/admin", template.formatted("[".repeat(990) + "]".repeat(990) + ",")));
        parseBody(400, nodes.sendRequest("eu-admin", "POST", "/v1/admin", template.formatted("")));
    }

    @Test
    void refusesARecoveryOfAServingJurisdiction() throws IOException, InterruptedException {
        try (ProtocolConnection admin = new ProtocolConnection(nodes, "eu-admin")) {
            for (int incarnation : List.of(1, 900)) {
                for (boolean start : List.of(false, true)) {
                    Request.Builder order = Request.newBuilder()
                            .setForceRebuild(ForcedRebuild.newBuilder()
                                    .setIncarnation(incarnation)
                                    .setStart(start)
                                    .addRevokedUsers(RevokedUser.newBuilder()
                                            .setRegion("eu-1")
                                            .setName("app")));

                    assertThat(admin.sendRequest(order).getFailure().getDetail())
                            .contains("needs no recovery");
                }
            }
        }
        parseBody(200, nodes.sendRequest("eu-app", "GET", "/healthz", ""));
    }

    @Test
    void refusesTheRevocationOfAnOversizedName() throws IOException, InterruptedException {
        String body = "{\"action\":\"RevokeUser\",\"user\":{\"region\":\"eu-1\",\"name\":\"%s\"}}";

        parseBody(400, nodes.sendRequest("eu-admin", "POST", "/v1/admin", body.formatted("a".repeat(129))));
        parseBody(200, nodes.sendRequest("eu-admin", "POST", "/v1/admin", body.formatted("a".repeat(128))));
    }

    @Test
    void refusesAValueWithoutALength() throws IOException, InterruptedException {
        String path = "/v1/customers/eu:1/records/balance";
        nodes.openClient("eu-app").asBlocking().createCustomer("eu:1", "eu-1");

        assertThat(sendHttpText("PUT " + path + " HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n100"))
                .startsWith("HTTP/1.1 400")
                .contains("needs Content-Length");
        parseBody(404, nodes.sendRequest("eu-app", "GET", path, ""));
        parseBody(200, nodes.sendRequest("eu-app", "PUT", path, ""));
    }

    @Test
    void refusesAConditionInAFoldedHeaderLine() throws IOException {
        nodes.openClient("eu-app").asBlocking().createCustomer("eu:1", "eu-1");

        for (String whitespace : List.of(" ", "\t")) {
            assertThat(sendHttpText("PUT /v1/customers/eu:1/records/k HTTP/1.1\r\nHost: node\r\n" + whitespace
                            + "If-Match: *\r\nConnection: close\r\nContent-Length: 1\r\n\r\nv"))
                    .startsWith("HTTP/1.1 400");
        }
        assertThat(
                        sendHttpText(
                                "PUT /v1/customers/eu:1/records/k HTTP/1.1\r\nHost: node\r\nConnection: close\r\nContent-Length: 3\r\n\r\n \n "))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void aRefusedCreationLeavesNoCustomer() throws IOException {
        try (ProtocolConnection app = new ProtocolConnection(nodes, "eu-app")) {
            for (int count = 0; count < 2; count++) {
                Request.Builder request = app.createRequest("eu:1 ")
                        .setAfterUnknownOutcome(true)
                        .setCreateCustomer(CreateCustomer.newBuilder().setCustomerId("eu:1 "));

                Failure failure = app.sendRequest(request).getFailure();

                assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_INVALID_ARGUMENT);
                assertThat(failure.getFenced()).isTrue();
            }
        }
    }

    private String sendHttpText(String request) throws IOException {
        try (Socket socket = nodes.createSslContext("eu-app")
                .getSocketFactory()
                .createSocket(RunningCluster.HOST, nodes.getAddress("eu-1-0").httpPort())) {
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        }
    }
}
