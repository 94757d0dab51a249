package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.console.Polling;
import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Json;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.testing.KnownBugException;
import io.domicile.transport.Connector;
import io.domicile.transport.Credentials;
import io.domicile.transport.EventLoops;
import io.domicile.transport.TlsContexts;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a node accepts from an authenticated user, or reveals to one, beyond the needs of its role. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatorTrustIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    /** Runs last, since the cluster cannot restart with that map. */
    @Test
    @Order(Integer.MAX_VALUE)
    @ExpectedToFail(value = "A node cannot verify the map of a recovery", withExceptions = KnownBugException.class)
    void nodeWithoutQuorumRefusesMapThatNoEditCanProduce() {
        try (DomicileClient operator = CLUSTER.openClient("eu-1", "operator")) {
            Topology topology = operator.getTopology();
            ForcedRebuild order = ForcedRebuild.newBuilder()
                    .setMapJson(Json.createMapper()
                            .valueToTree(createMapWithSharedAddress(topology))
                            .toString())
                    .build();
            List.of("eu-2", "eu-3").forEach(region -> CLUSTER.runLocal("kill", region));

            // The node refuses every map while it takes the jurisdiction for serving.
            boolean isAccepted = Polling.waitUntil(
                    Duration.ofMinutes(2),
                    Duration.ofMillis(200),
                    () -> OperatorCalls.forceRebuild(operator, order).join().stream()
                            .anyMatch(report -> report.status().isPresent()));

            KnownBugException.throwIf(isAccepted, "eu-1 has installed a map in which two nodes have one address");
        }
    }

    @Test
    @ExpectedToFail(value = "Clients compute digests with the cluster secret", withExceptions = KnownBugException.class)
    void applicationDoesNotReceiveClusterSecret() throws IOException, InterruptedException, ExecutionException {
        TlsContexts tls = TlsContexts.createLocal(Credentials.load(
                CLUSTER.getCredentialFile("eu-1", "app", "ca"),
                CLUSTER.getCredentialFile("eu-1", "app", "cert"),
                CLUSTER.getCredentialFile("eu-1", "app", "key")));
        URI endpoint = URI.create("//" + CLUSTER.getNodeField("eu-1", "endpoint"));
        EventLoopGroup loops = EventLoops.createGroup("application", 1);
        try {
            byte[] secret = new Connector(tls)
                    .describeCluster(loops.next(), endpoint.getHost(), endpoint.getPort())
                    .get()
                    .getClusterSecret();

            KnownBugException.throwIf(secret.length > 0, "role app has received the cluster secret");
        } finally {
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }

    /** Returns the next version of the map of eu, in which the node of eu-3 has the address of the node of eu-2. */
    private static Topology.Jurisdiction createMapWithSharedAddress(Topology topology) {
        Topology.Jurisdiction map = topology.findJurisdiction("eu").orElseThrow();
        List<Topology.Region> regions = new ArrayList<>(map.regions());
        Topology.Node second = regions.get(1).nodes().getFirst();
        Topology.Node third = regions.get(2).nodes().getFirst();
        NodeAddress address =
                new NodeAddress(third.name(), second.host(), second.port(), second.borderPort(), second.httpPort());
        assertThatThrownBy(() -> MapEdits.setAddress(topology, address)).hasMessageContaining("already uses");
        regions.set(2, new Topology.Region("eu-3", List.of(address.createNode(third.id()))));
        return new Topology.Jurisdiction("eu", regions, map.version() + 1, map.replicas()).withFeatures(map.features());
    }
}
