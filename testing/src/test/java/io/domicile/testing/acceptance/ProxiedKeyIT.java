package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.domicile.testing.KnownBugException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends deposits through a proxy that parses and forwards their {@code Idempotency-Key}. */
class ProxiedKeyIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final String DEPOSIT = "{\"operations\": [{\"op\": \"add\", \"key\": \"balance\", \"amount\": 1}]}";

    @Test
    void separatesQuotedKeysThatDifferInOuterSpace() throws IOException {
        assertThat(countLostDeposits("\"pay-1\"", "\"pay-1 \"")).isZero();
    }

    @Test
    @ExpectedToFail(value = "The node receives the same header for both keys", withExceptions = KnownBugException.class)
    void separatesUnquotedKeysThatDifferInOuterSpace() throws IOException {
        long lostCount = countLostDeposits("pay-1", "pay-1 ");

        KnownBugException.checkPromise(() -> assertThat(lostCount).isZero());
    }

    /** Sends a deposit of 1 with each key, and returns how many of the acknowledged ones the balance lacks. */
    private static long countLostDeposits(String... keys) throws IOException {
        String customerId = "us:" + UUID.randomUUID();
        Curl curl = new Curl(CLUSTER, "us-1", "app");
        curl.createCustomer(customerId);
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            String header = "Idempotency-Key: " + exchange.getRequestHeaders().getFirst("Idempotency-Key");
            try (exchange) {
                exchange.sendResponseHeaders(
                        curl.sendRequest("POST", customerId + "/transactions", "--header", header, "--data", DEPOSIT)
                                .status(),
                        -1);
            }
        });
        proxy.start();
        long acknowledgedCount = 0;
        try {
            for (String key : keys) {
                try (Socket socket = new Socket(
                        InetAddress.getLoopbackAddress(), proxy.getAddress().getPort())) {
                    socket.getOutputStream()
                            .write(("POST / HTTP/1.1\r\nHost: proxy\r\nConnection: close\r\nIdempotency-Key: " + key
                                            + "\r\n\r\n")
                                    .getBytes(UTF_8));
                    acknowledgedCount +=
                            new String(socket.getInputStream().readAllBytes(), UTF_8).startsWith("HTTP/1.1 200")
                                    ? 1
                                    : 0;
                }
            }
        } finally {
            proxy.stop(0);
        }
        return acknowledgedCount - Long.parseLong(curl.getRecord(customerId, "balance"));
    }
}
