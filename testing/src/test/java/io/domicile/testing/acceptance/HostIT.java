package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalOptions;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deploys one jurisdiction from {@code init} with the mounts, names, certificates and files that real sites have. */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HostIT {
    /** Runs a command while directory $1 is read-only, and the JVM's temporary directory $2 is mounted noexec. */
    private static final String MOUNT_SCRIPT =
            "mount --bind -o ro $1 $1 && mount -t tmpfs -o noexec none $2 && shift 2 && exec \"$@\"";

    private static final List<String> NODES = List.of("iad-db01", "ord-db01", "pdx-db01");

    private final List<Process> processes = new ArrayList<>();
    private final int basePort = LocalOptions.createOnFreePorts(1, false).basePort();
    private Path directory;
    private Path root;

    @BeforeAll
    void startNodes(@TempDir Path temporaryDirectory) throws IOException {
        assumeTrue(
                CommandResult.runCommand(List.of("unshare", "--mount", "true")).exitCode() == 0,
                "This user cannot mount");
        directory = temporaryDirectory;
        root = directory.resolve("bank");
        Files.createDirectory(directory.resolve("tmp"));
        // Nothing listens on the first address. The test's own JVM resolves the name to the second only.
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n127.0.0.1 localhost\n");
        runInit("1", root).requireSuccess();
        for (String node : NODES) {
            editConfig(
                    node,
                    config -> config.put(
                                    "data_directory", directory.resolve(node).toString())
                            .put("audit_directory", directory.resolve("audit").toString())
                            .put("health_port", basePort + 9 + NODES.indexOf(node)));
            processes.add(new ProcessBuilder(createServerCommand(node))
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve(node + ".log").toFile())
                    .start());
        }
        waitUntilReady();
    }

    @AfterAll
    void stopNodes() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void healthPortServesNothingButProbes() {
        assertThat(runShell("curl -s --noproxy '*' http://127.0.0.1:%d/metrics".formatted(basePort + 9)))
                .contains("permission_denied");
        assertThat(runShell("curl -s --noproxy '*' http://127.0.0.1:%d/v1/customers/us:1".formatted(basePort + 9)))
                .contains("permission_denied");
    }

    @Test
    void addsNodeWithNextNumberAndNamesUnwritableAuditDirectory() throws IOException {
        runCommand("node", "add", "iad-db02", "--region=us-0", "--host=localhost", "--port=" + (basePort + 12))
                .requireSuccess();
        Files.createDirectory(root.resolve("nodes/iad-db02/audit"));
        editConfig(
                "iad-db02",
                config -> config.put(
                        "data_directory", directory.resolve("iad-db02").toString()));

        assertThat(CommandResult.runCommand(createServerCommand("iad-db02")).stderr())
                .hasLineCount(1)
                .contains("audit_directory", "ReadWritePaths");
    }

    /** The first nodes' files do not list an added node, so it could not be the witness of their bootstrap. */
    @Test
    void additionOfNodeEndsBootstrapFromTheClusterDirectory() throws IOException {
        Topology.Node first = ClusterDirectory.open(root)
                .locateRegion("us-1")
                .getRegion()
                .nodes()
                .getFirst();
        // The marker remains if the node has started from a copy of its directory.
        Path marker =
                Files.writeString(root.resolve("nodes").resolve(first.name()).resolve("first-start"), "");

        runCommand("node", "add", "us-1-added", "--region=us-1", "--host=localhost", "--port=" + (basePort + 15))
                .requireSuccess();

        assertThat(marker).doesNotExist();
    }

    @Test
    void refusesNullInTopologyFileAndRevocationOfUnknownUser() throws IOException {
        assertThat(runInit("null", directory.resolve("other")).stderr()).contains("'shard_count' is null");
        assertThat(runCommand("cert", "revoke", "us-0", "alicee").stderr())
                .contains("lists no certificate for user alicee");
        assertThat(runCommand("cert", "list-revoked").requireSuccess().stdout()).doesNotContain("alicee");
    }

    @Test
    void revocationWithoutListOfUsersNeedsUnlisted() throws IOException {
        Path movedList = Files.move(root.resolve("users.txt"), directory.resolve("users.txt"));
        CommandResult mistyped = runCommand("cert", "revoke", "us-0", "bobb");
        CommandResult unlisted = runCommand("cert", "revoke", "us-0", "carol", "--unlisted");
        Files.move(movedList, root.resolve("users.txt"));

        assertThat(mistyped.exitCode()).isNotZero();
        assertThat(mistyped.stderr()).contains("users.txt", "--unlisted");
        unlisted.requireSuccess();
        assertThat(runCommand("cert", "list-revoked").requireSuccess().stdout())
                .contains("carol")
                .doesNotContain("bobb");
    }

    @Test
    void exportsEveryIdThatImportCreates() throws IOException {
        String line = "{\"customer\":\"us:a\\nb\",\"home\":\"us-0\",\"key\":\"name\",\"value\":\"Ada\"";
        Path file = Files.writeString(
                directory.resolve("import.jsonl"),
                line + "}\n{\"customer\":\"us:a \"}\nus:b,name,Ada\n{\"customer\":\"us:João\"}\n",
                StandardCharsets.ISO_8859_1);

        assertThat(runCommand("import", file.toString()).stderr())
                .containsSubsequence("line 2", "whitespace", "line 3", "not CSV", "line 4", "WINDOWS-1252");
        assertThat(runCommand("export", "\"us:a\\nb\"").requireSuccess().stdout())
                .startsWith(line);
        assertThat(fetchMetrics("bank/credentials/us-0"))
                .containsPattern("domicile_customers.shard=.0.. [2-9]")
                .containsPattern("domicile_version.version=.\\d")
                .containsPattern("domicile_memory_bytes.kind=.resident.. [1-9]");
    }

    @Test
    void importsZstandardFileWhileTemporaryDirectoryIsNoexec() throws IOException {
        Path file = directory.resolve("import.jsonl.zst");
        try (OutputStream output = new ZstdCompressorOutputStream(Files.newOutputStream(file))) {
            output.write("{\"customer\": \"us:zstd\", \"key\": \"key\", \"value\": \"value\"}"
                    .getBytes(StandardCharsets.UTF_8));
        }
        List<String> command = new ArrayList<>(createServerCommand(NODES.getFirst()));
        command.subList(command.indexOf("server"), command.size()).clear();
        command.addAll(List.of("import", file.toString(), "--dir=" + root));

        assertThat(CommandResult.runCommand(command).requireSuccess().stdout()).contains("imported 1 records");
    }

    @ParameterizedTest
    @CsvSource({
        "ulimit -n 64, LimitNOFILE",
        "ulimit -f 1000, LimitFSIZE",
        "mount -t proc -o subset=pid proc /proc, ProcSubset"
    })
    void namesRestrictionThatPreventsStart(String restriction, String expectedSetting) {
        List<String> command =
                new ArrayList<>(List.of("unshare", "--mount", "sh", "-c", restriction + " && exec \"$@\"", "sh"));
        command.addAll(createServerCommand(NODES.getFirst()));

        assertThat(CommandResult.runCommand(command).stderr().lines())
                .first()
                .asString()
                .contains(expectedSetting);
    }

    @Test
    void restoreRefusesIntactCustomer() throws IOException {
        Path file = Files.writeString(
                directory.resolve("export.jsonl"), "{\"customer\":\"us:1\",\"key\":\"k\",\"value\":\"v\"}");
        runCommand("customer", "create", "us:1").requireSuccess();

        assertThat(runCommand("customer", "restore", "us:1", file.toString()).stderr())
                .contains("not known to be damaged");
        assertThat(runCommand("customer", "restore", "us:2", file.toString()).stderr())
                .contains("no line of the customer");
    }

    @Test
    void rotatesToIntermediateAuthorityWithoutRestart() {
        String receipt = directory.resolve("receipt.json").toString();
        runCommand("customer", "create", "us:before").requireSuccess();
        runCommand("customer", "erase", "us:before", "--receipt", receipt).requireSuccess();
        runShell("""
        cp -r bank/credentials/us-0 old
        openssl req -x509 -newkey rsa:2048 -nodes -keyout root.key -subj /CN=root -out root.pem
        openssl ecparam -genkey -name prime256v1 -out us.key
        openssl req -x509 -CA root.pem -CAkey root.key -key us.key -subj /O=%s/ST=us/CN=next -out us.pem \\
            -addext subjectKeyIdentifier=0123456789 -addext keyUsage=keyCertSign
        for key in bank/nodes/iad-db01/node.key bank/credentials/us-0/admin.key; do
            openssl ec -in $key -out sec1.key && mv sec1.key $key
        done
        """.formatted(ClusterDirectory.open(root).topology().clusterId()));

        runCommand("cert", "add-authority", "us", directory + "/us.pem", directory + "/us.key")
                .requireSuccess();
        assertThat(runCommand("cert", "drop-authorities", "us").stderr()).contains("run 'cert renew'");
        runCommand("cert", "renew").requireSuccess();
        runShell("cp bank/credentials/us-0/ca.pem old");
        assertThat(fetchMetrics("old")).isNotEmpty();
        runCommand("cert", "drop-authorities", "us").requireSuccess();

        ClusterExtension.waitUntil(
                "the old certificate is refused", () -> fetchMetrics("old").isEmpty());
        assertThat(fetchMetrics("bank/credentials/us-0")).contains("domicile_certificate_files_rejected 0");
        runCommand("receipt", "verify", receipt).requireSuccess();
        runCommand("customer", "create", "us:after").requireSuccess();
        runCommand("customer", "erase", "us:after", "--receipt", receipt + "2").requireSuccess();
        runCommand("receipt", "verify", receipt + "2").requireSuccess();
    }

    private void waitUntilReady() {
        String script =
                "for port in %d %d %d; do curl -fso /dev/null --noproxy '*' http://127.0.0.1:$port/readyz || echo $port; done"
                        .formatted(basePort + 9, basePort + 10, basePort + 11);
        ClusterExtension.waitUntil(
                "every health port reports readiness", () -> runShell(script).isEmpty());
    }

    /** Returns the empty string if the node refuses the certificate. */
    private String fetchMetrics(String credentials) {
        return runShell(
                "cd %s; curl -s --noproxy '*' --cacert ca.pem --cert app.pem --key app.key https://127.0.0.1:%d/metrics || true"
                        .formatted(credentials, basePort + 1));
    }

    private CommandResult runInit(String shardCount, Path target) throws IOException {
        String regions = IntStream.range(0, NODES.size())
                .mapToObj(index -> """
        {"name": "us-%d", "nodes": [{"name": "%s", "host": "localhost", "port": %d}]}
        """.formatted(index, NODES.get(index), basePort + 3 * index))
                .collect(Collectors.joining(","));
        Path file = Files.writeString(directory.resolve("topology.json"), """
        {"shard_count": %s, "jurisdictions": [{"name": "us", "regions": [%s]}]}
        """.formatted(shardCount, regions));
        return CommandResult.runInProcess("init", "--topology=" + file, "--dir=" + target, "--memory-mib=32");
    }

    private List<String> createServerCommand(String node) {
        Path nodeDirectory = root.resolve("nodes", node);
        return List.of(
                "unshare",
                "--mount",
                "sh",
                "-c",
                MOUNT_SCRIPT,
                "sh",
                nodeDirectory.toString(),
                directory + "/tmp",
                "env",
                "DOMICILE_JAVA_OPTIONS=-Xmx512m -Djava.io.tmpdir=%1$s/tmp -Djdk.net.hosts.file=%1$s/hosts"
                        .formatted(directory),
                System.getProperty("domicile.home") + "/bin/domicile",
                "server",
                "--config=" + nodeDirectory.resolve("node.json"));
    }

    private void editConfig(String node, UnaryOperator<ObjectNode> edit) throws IOException {
        Path file = root.resolve("nodes", node, "node.json");
        Files.writeString(
                file,
                edit.apply((ObjectNode) ClusterExtension.MAPPER.readTree(file.toFile()))
                        .toString());
    }

    private CommandResult runCommand(String... arguments) {
        return CommandResult.runInProcess(
                Stream.concat(Stream.of(arguments), Stream.of("--dir=" + root)).toArray(String[]::new));
    }

    private String runShell(String script) {
        return CommandResult.runCommand(List.of("sh", "-ec", "cd $0\n" + script, directory.toString()))
                .requireSuccess()
                .stdout();
    }
}
