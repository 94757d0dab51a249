package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.local.LocalOptions;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node keeps its disk and gets another host and other ports, and a client that knows the old address finds it. */
class AddressChangeIT {
    private static final String HOST = "127.0.0.2";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void nodeServesAtItsNewAddress() throws Exception {
        int port = LocalOptions.createOnFreePorts(1, true).basePort();
        String[] command = "node set-address eu-1-0 --host %s --port %d --http-port %d --border-port %d"
                .formatted(HOST, port, port + 1, port + 2)
                .split(" ");
        assertThat(CLUSTER.runCommand(command).stderr()).contains("answers at its present address");
        try (DomicileClient earlierClient = CLUSTER.openClient("eu-1")) {
            earlierClient.asBlocking().createCustomer("eu:ada", "eu-1");
            // This jurisdiction misses the change.
            CLUSTER.runLocal("kill", "us");
            CLUSTER.runLocal("kill", "eu-1");

            CLUSTER.runCommand(command).requireSuccess();
            CLUSTER.runCommand(command).requireSuccess();
            CLUSTER.startAllNodes();

            // The node is now half of the only quorum.
            CLUSTER.runLocal("kill", "eu-2");
            assertThat(earlierClient
                            .asBlocking()
                            .put("eu:ada", "key", Contents.ofUtf8("value"))
                            .trace()
                            .servedRegion())
                    .isEqualTo("eu-1");
        }
        // curl checks the certificate against the new host.
        CLUSTER.refreshStatus();
        assertThat(CLUSTER.getNodeField("eu-1", "http_url")).contains(HOST);
        assertThat(new Curl(CLUSTER, "eu-1", "app").getRecord("eu:ada", "key")).isEqualTo("value");
        CLUSTER.startAllNodes();
        CLUSTER.runCommand("customer", "move", "eu:ada", "--home", "us-1", "--wait")
                .requireSuccess();
    }
}
