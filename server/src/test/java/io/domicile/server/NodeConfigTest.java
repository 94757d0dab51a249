package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    private static final String JSON = """
            {"format_version": 1, "node": "eu-1-0", "topology_file": "topology.json",
             "cluster_secret_file": "cluster.secret", "data_directory": "/var/a:b", "log_level": "info",
             "ca_file": "eu-ca.pem", "cert_file": "eu-1-0.pem", "key_file": "eu-1-0.key",
             "foreign_ca_files": {"us": "us-ca.pem"}, "memory_mib": 64,
             "listen": {"port": 7000}, "dial_overrides": {"us-1-0": {"border_port": 7001}}}
            """;

    @TempDir
    static Path directory;

    @BeforeAll
    static void createCluster() throws IOException {
        new TestCluster(directory);
    }

    @Test
    void resolvesRelativePathsAgainstTheFile() throws IOException {
        NodeConfig config = readConfig(JSON);

        assertThat(config.topologyFile()).isEqualTo(directory.resolve("topology.json"));
        assertThat(config.foreignCaFiles()).containsEntry("us", directory.resolve("us-ca.pem"));
        assertThat(config.dataDirectory()).isEqualTo(Path.of("/var/a:b"));
        assertThat(config.logFile()).isNull();
    }

    @Test
    void readsWhatItWrote() throws IOException {
        NodeConfig config = readConfig(JSON);
        config.write(directory.resolve("copy.json"));

        assertThat(NodeConfig.read(directory.resolve("copy.json"))).isEqualTo(config);
    }

    @Test
    void appliesListenAndDialOverridesSeparately() throws IOException {
        NodeSetup setup = new NodeSetup(readConfig(JSON));

        assertThat(setup.getListenAddress(setup.topology).port()).isEqualTo(7000);
        assertThat(setup.applyDialOverrides(setup.topology).getNode(0).port()).isZero();
        assertThat(setup.applyDialOverrides(setup.topology).getNode(3).borderPort())
                .isEqualTo(7001);
        assertThat(setup.topology.getNode(3).borderPort()).isZero();
    }

    @Test
    void restrictsKeyFilesToTheirOwner() throws IOException {
        assertThat(Files.getPosixFilePermissions(directory.resolve("eu-1-0.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "format_version": 1   | "format_version": 2          | format_version must be 1, not 2
            "memory_mib": 64      | "memory_mib": 64, "heap": 1  | unknown field 'heap'
            "log_level": "info",  | ` `                          | field 'log_level' is missing
            , "memory_mib": 64    | ` `                          | field 'memory_mib' is missing
            "memory_mib": 64      | "memory_mib": "64"           | field 'memory_mib' must be a signed 32-bit integer
            "info"                | "loud"                       | log_level must be one of
            7000                  | 70000                        | field 'listen': port must be from 1 to 65535
            "node": "eu-1-0"      | "node": "eu-9-0"             | 'eu-9-0', which is not a node
            "us-1-0"              | "us-9-0"                     | dial_overrides names 'us-9-0'
            "node": "eu-1-0"      | "node": "eu-2-0"             | eu-1-0.pem is for
            eu-1-0.               | eu-app.                      | eu-app.pem is for
            eu-1-0.key            | eu-2-0.key                   | is not the ECDSA key of certificate
            eu-1-0.key            | eu-1-0.pem                   | does not hold an unencrypted PKCS#8 key
            eu-ca.pem             | us-ca.pem                    | was not issued by
            us-ca.pem             | eu-ca.pem                    | not the authority of jurisdiction us
            {"us": "us-ca.pem"}   | {}                           | foreign_ca_files must name the jurisdictions [us]
            "cluster.secret"      | "eu-ca.pem"                  | must hold a secret
            "topology.json"       | "eu-ca.pem"                  | malformed JSON
            """)
    void namesTheCauseOfAnInvalidConfiguration(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> new NodeSetup(readConfig(JSON.replace(original, replacement))))
                .isInstanceOfAny(IllegalArgumentException.class, IOException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static NodeConfig readConfig(String json) throws IOException {
        return NodeConfig.read(Files.writeString(directory.resolve("node.json"), json));
    }
}
