package io.domicile.comparison.ycsb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.console.Polling;
import io.domicile.cli.deploy.ClusterProvisioner;
import io.domicile.cli.deploy.FirstStart;
import io.domicile.cli.deploy.TopologyFile;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalOptions;
import io.domicile.protocol.Topology;
import io.domicile.server.DomicileServer;
import io.domicile.server.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import site.ycsb.ByteIterator;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/** Runs the binding against three nodes in this process. */
class DomicileBindingTest {
    private static final String TABLE = "usertable";
    private static final List<DomicileServer> SERVERS = new ArrayList<>();
    private static final DomicileBinding BINDING = new DomicileBinding();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        int basePort = LocalOptions.createOnFreePorts(1, false).basePort();
        List<TopologyFile.RegionEntry> regions = new ArrayList<>();
        for (int index = 0; index < Topology.REGION_COUNT; index++) {
            var node = new TopologyFile.NodeEntry("node-" + index, "127.0.0.1", basePort + 3 * index, null, null);
            regions.add(new TopologyFile.RegionEntry("eu-" + index, List.of(node)));
        }
        var jurisdictions = List.of(new TopologyFile.JurisdictionEntry("eu", regions));
        Topology topology = new TopologyFile(null, null, 1, 1, null, jurisdictions, null).createTopology();
        ClusterDirectory cluster = new ClusterDirectory(directory, topology);
        new ClusterProvisioner(cluster, 64, null).provision(_ -> {});
        for (Topology.Node node : topology.listNodes()) {
            new FirstStart(cluster.getConfigFile(node)).prepareDataDirectory(true, false);
            SERVERS.add(DomicileServer.start(NodeConfig.read(cluster.getConfigFile(node)), false));
        }

        Path credentials = directory.resolve("credentials/eu-0");
        Properties properties = new Properties();
        properties.setProperty("domicile.endpoints", "127.0.0.1:" + basePort);
        properties.setProperty("domicile.ca", credentials.resolve("ca.pem").toString());
        properties.setProperty("domicile.cert", credentials.resolve("app.pem").toString());
        properties.setProperty("domicile.key", credentials.resolve("app.key").toString());
        BINDING.setProperties(properties);
        if (!Polling.waitUntil(
                Duration.ofSeconds(60), Duration.ofMillis(100), DomicileBindingTest::tryConnectBinding)) {
            // The exception of this attempt names the cause.
            BINDING.init();
        }
    }

    /** A new node refuses clients until it has verified its cluster secret with both other regions. */
    private static boolean tryConnectBinding() {
        try {
            BINDING.init();
            return true;
        } catch (DBException _) {
            return false;
        }
    }

    @AfterAll
    static void stopCluster() {
        BINDING.cleanup();
        SERVERS.forEach(DomicileServer::close);
    }

    @Test
    void updateKeepsOtherFields() {
        assertThat(BINDING.insert(TABLE, "user1", encodeFields(Map.of("a", "1", "b", "2"))))
                .isEqualTo(Status.OK);
        assertThat(BINDING.update(TABLE, "user1", encodeFields(Map.of("b", "3"))))
                .isEqualTo(Status.OK);
        assertThat(readFields("user1", null)).isEqualTo(Map.of("a", "1", "b", "3"));
        assertThat(readFields("user1", Set.of("a"))).isEqualTo(Map.of("a", "1"));
    }

    @Test
    void deletedRowCanBeInsertedAgain() {
        BINDING.insert(TABLE, "user2", encodeFields(Map.of("a", "1")));
        assertThat(BINDING.delete(TABLE, "user2")).isEqualTo(Status.OK);
        assertThat(BINDING.read(TABLE, "user2", null, new HashMap<>())).isEqualTo(Status.NOT_FOUND);
        assertThat(BINDING.insert(TABLE, "user2", encodeFields(Map.of("b", "2"))))
                .isEqualTo(Status.OK);
        assertThat(readFields("user2", null)).isEqualTo(Map.of("b", "2"));
    }

    @Test
    void reportsMissingRowAndUnsupportedScan() {
        assertThat(BINDING.read(TABLE, "absent", null, new HashMap<>())).isEqualTo(Status.NOT_FOUND);
        assertThat(BINDING.update(TABLE, "absent", encodeFields(Map.of("a", "1"))))
                .isEqualTo(Status.NOT_FOUND);
        assertThat(BINDING.scan(TABLE, "user1", 10, null, new Vector<>())).isEqualTo(Status.NOT_IMPLEMENTED);
    }

    @Test
    void namesMissingProperty() {
        assertThatThrownBy(() -> new SharedClient().acquireClient(new Properties()))
                .isInstanceOf(DBException.class)
                .hasMessageContaining("domicile.endpoints");
    }

    private static Map<String, ByteIterator> encodeFields(Map<String, String> fields) {
        return StringByteIterator.getByteIteratorMap(fields);
    }

    private static Map<String, String> readFields(String key, Set<String> fields) {
        Map<String, ByteIterator> result = new HashMap<>();
        assertThat(BINDING.read(TABLE, key, fields, result)).isEqualTo(Status.OK);
        return StringByteIterator.getStringMap(result);
    }
}
