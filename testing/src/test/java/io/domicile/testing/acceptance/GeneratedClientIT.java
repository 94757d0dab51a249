package io.domicile.testing.acceptance;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Generates the Python client from docs/openapi.yaml, and runs it against the cluster. */
@EnabledIfEnvironmentVariable(
        named = GeneratedClientIT.PYTHON_VARIABLE,
        matches = ".+",
        disabledReason = "DOMICILE_PYTHON names no Python with pydantic 2, urllib3 2 and python-dateutil")
class GeneratedClientIT {
    static final String PYTHON_VARIABLE = "DOMICILE_PYTHON";

    private static final Path HOME = Path.of(System.getProperty("domicile.home"));

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void sendsAndReceivesValues(@TempDir Path clientDirectory) {
        CommandResult.runCommand(List.of(
                        System.getProperty("java.home") + "/bin/java",
                        "-XX:TieredStopAtLevel=1",
                        "-jar",
                        HOME.resolve("testing/target/openapi-generator-cli.jar").toString(),
                        "generate",
                        "--generator-name=python",
                        "--input-spec=" + HOME.resolve("docs/openapi.yaml"),
                        "--output=" + clientDirectory))
                .requireSuccess();

        CommandResult.runCommand(List.of(
                        System.getenv(PYTHON_VARIABLE),
                        HOME.resolve("testing/src/test/python/use_generated_client.py")
                                .toString(),
                        clientDirectory.toString(),
                        CLUSTER.getNodeField("eu-1", "http_url"),
                        CLUSTER.getCredentialFile("eu-1", "admin", "ca").toString(),
                        CLUSTER.getCredentialFile("eu-1", "admin", "cert").toString(),
                        CLUSTER.getCredentialFile("eu-1", "admin", "key").toString()))
                .requireSuccess();
    }
}
