package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

class HalfCloseTest extends ClusterFixture {
    private static final int VALUE_BYTES = 7_000;
    private static final String REQUEST = "PUT /v1/customers/eu:1/records/k HTTP/1.1\r\nHost: node\r\nContent-Length: "
            + VALUE_BYTES + "\r\n\r\n" + "v".repeat(VALUE_BYTES);

    @Test
    void answersEveryCompleteRequestAndThenCloses() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        nodes.openClient("eu-app").createCustomer("eu:1", "eu-1").join();

        for (boolean sendsCloseNotify : List.of(false, true)) {
            for (int requestCount : List.of(0, 1, 30)) {
                for (String incompleteRequest : List.of("", REQUEST.substring(0, 100))) {
                    String responses =
                            sendAndHalfClose(REQUEST.repeat(requestCount) + incompleteRequest, sendsCloseNotify);

                    assertThat(responses.split("HTTP/1.1 200", -1))
                            .as("sendsCloseNotify %s", sendsCloseNotify)
                            .hasSize(requestCount + 1);
                }
            }
        }
    }

    @Test
    void writesResponsesThatExceedTheSocketBuffer() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        BlockingClient client = nodes.openClient("eu-app").asBlocking();
        client.createCustomer("eu:1", "eu-1");
        client.put("eu:1", "k", Contents.ofUtf8("~".repeat(Limits.MAX_VALUE_BYTES)));

        String responses =
                sendAndHalfClose("GET /v1/customers/eu:1/records/k HTTP/1.1\r\nHost: node\r\n\r\n".repeat(3), false);

        assertThat(responses.chars().filter(character -> character == '~').count())
                .isEqualTo(3L * Limits.MAX_VALUE_BYTES);
    }

    private String sendAndHalfClose(String text, boolean sendsCloseNotify) throws IOException {
        int port = nodes.getAddress("eu-1-0").httpPort();
        try (Socket tcpSocket = new Socket(RunningCluster.HOST, port);
                SSLSocket tlsSocket = (SSLSocket) nodes.createSslContext("eu-app")
                        .getSocketFactory()
                        .createSocket(tcpSocket, RunningCluster.HOST, port, true)) {
            tlsSocket.setSoTimeout(60_000);
            tlsSocket.startHandshake();
            tlsSocket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
            (sendsCloseNotify ? tlsSocket : tcpSocket).shutdownOutput();
            return new String(tlsSocket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        }
    }
}
