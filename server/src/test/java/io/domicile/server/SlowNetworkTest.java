package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig.AddressOverride;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Values of 4 MiB between whole nodes, over sockets of 10 Mbit/s. */
class SlowNetworkTest extends ClusterFixture {
    private static final String CUSTOMER = "/v1/customers/eu:large";
    private static final int VALUE_BYTES = 4 << 20;
    private static final String VALUE = IntStream.range(0, VALUE_BYTES / 8)
            .mapToObj(HexFormat.of()::toHexDigits)
            .collect(Collectors.joining());

    @Test
    void movesLargeValueAcrossSlowBorder() throws IOException, InterruptedException {
        try (ThrottlingProxy border = new ThrottlingProxy(10, Duration.ofMillis(150))) {
            Map<String, AddressOverride> proxiedAddresses = new HashMap<>();
            for (String node : List.of("us-1-0", "us-2-0", "us-3-0")) {
                int port = border.addRoute(nodes.getAddress(node).borderPort());
                proxiedAddresses.put(node, new AddressOverride(null, null, port, null));
            }
            for (String node : List.of("eu-1-0", "eu-2-0", "eu-3-0")) {
                nodes.writeTopologyFile(node, Addresses.applyOverrides(nodes.getTopology(), proxiedAddresses));
            }
            nodes.startJurisdictions("eu", "us");
            parseBody(201, nodes.sendRequest("eu-app", "PUT", CUSTOMER, "{\"home\": \"eu-1\"}"));
            parseBody(200, nodes.sendRequest("eu-app", "PUT", CUSTOMER + "/records/key", VALUE));

            String moveId = parseBody(
                            202,
                            nodes.sendRequest(
                                    "eu-admin", "POST", CUSTOMER + "/moves?expected_epoch=1", "{\"home\": \"us-1\"}"))
                    .get("move_id")
                    .asText();
            nodes.pollUntil(
                    "eu-admin",
                    CUSTOMER + "/moves/" + moveId,
                    response -> response.body().contains("\"done\""));

            assertThat(nodes.sendRequest("us-app", "GET", CUSTOMER + "/records/key", "")
                            .body()
                            .equals(VALUE))
                    .isTrue();
            assertThat(border.getForwardedByteCount()).isBetween((long) VALUE_BYTES, 2L * VALUE_BYTES);
        }
    }

    @Test
    void clientWritesAndReadsLargeValueOverSlowLink() throws IOException, InterruptedException {
        try (ThrottlingProxy link = new ThrottlingProxy(10, Duration.ofMillis(20))) {
            nodes.startJurisdictions("eu");
            Map<String, AddressOverride> proxiedAddresses = new HashMap<>();
            for (String node : List.of("eu-1-0", "eu-2-0", "eu-3-0")) {
                proxiedAddresses.put(
                        node,
                        new AddressOverride(
                                null, link.addRoute(nodes.getAddress(node).port()), null, null));
            }
            Topology topology = Addresses.applyOverrides(nodes.getTopology(), proxiedAddresses);
            try (DomicileClient client = DomicileClient.builder()
                    .setCredentials(
                            cluster.getFile("eu-ca.pem"), cluster.getFile("eu-app.pem"), cluster.getFile("eu-app.key"))
                    .setTopology(topology, HexFormat.of().parseHex("ab".repeat(32)))
                    .setRequestTimeout(Duration.ofSeconds(20))
                    .build()) {
                BlockingClient blocking = client.asBlocking();
                blocking.createCustomer("eu:large", "eu-1");
                blocking.put("eu:large", "key", Contents.ofUtf8(VALUE));

                assertThat(blocking.get("eu:large", "key").value().equals(Contents.ofUtf8(VALUE)))
                        .isTrue();
                assertThat(link.getForwardedByteCount()).isGreaterThan(2L * VALUE_BYTES);
            }
        }
    }
}
