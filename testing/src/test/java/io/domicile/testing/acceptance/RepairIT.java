package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.client.ShardReport;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.server.TopologyHolder;
import io.domicile.server.admin.JurisdictionHealth;
import io.domicile.testing.harness.DataFiles;
import io.domicile.testing.harness.Marker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The commands that bring nodes and regions back. */
class RepairIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void recoversTwoLostRegionsOnlyOnExplicitOrder() throws IOException {
        Curl survivor = new Curl(CLUSTER, "eu-3", "app");
        survivor.createCustomer("eu:survivor");
        survivor.putRecord("eu:survivor", "key", "kept");
        assertThat(runRecover("eu-3").requireSuccess().stdout()).contains("nothing was changed");
        CLUSTER.runLocal("wipe", "eu-1");
        CLUSTER.runLocal("wipe", "eu-2");
        CLUSTER.runLocal("restart", "eu-1");
        assertThat(runRecover("eu-3", "--accept-data-loss").stderr()).contains("no answer from eu-2-0");
        CLUSTER.runLocal("restart", "eu-2");

        assertThat(runRecover("eu-1", "--accept-data-loss").stderr()).contains("eu-1 has no intact replica");
        assertThat(runRecover("eu-3").requireSuccess().stdout())
                .contains(
                        "waits until each of them answers",
                        "loses every acknowledged change that eu-3",
                        "--accept-data-loss");
        assertThat(survivor.sendOnce("GET", "eu:survivor/records/key").status()).isEqualTo(503);

        runRecover("eu-3", "--accept-data-loss").requireSuccess();
        CLUSTER.startAllNodes();
        CLUSTER.runLocal("kill", "eu-3");

        assertThat(new Curl(CLUSTER, "eu-1", "app").getRecord("eu:survivor", "key"))
                .isEqualTo("kept");
        try (Stream<Path> files = Files.list(getAuditDirectory("eu-3"))) {
            assertThat(files).anySatisfy(file -> assertThat(file).content().contains("\"action\":\"force_rebuild\""));
        }
    }

    @Test
    void keepsRevocationsThatOnlyAnotherCopyKnows(@TempDir Path files) throws IOException {
        Path topologyFile = CLUSTER.getDirectory().resolve(ClusterDirectory.TOPOLOGY_FILE);
        Topology original = ClusterDirectory.open(CLUSTER.getDirectory()).topology();
        for (String name : List.of("abroad", "listed", "audited", "valid")) {
            CLUSTER.runCommand(
                            "cert",
                            "issue",
                            "--role",
                            "app",
                            "--region",
                            "us-3",
                            "--name",
                            name,
                            "--out",
                            files.toString())
                    .requireSuccess();
        }
        CLUSTER.runLocal("kill", "us-3");
        CLUSTER.runCommand("cert", "revoke", "us-3", "abroad").requireSuccess();
        List<String> auditLines = new ArrayList<>();
        for (String region : List.of("us-1", "us-2")) {
            try (Stream<Path> logs = Files.list(getAuditDirectory(region))) {
                for (Path log : logs.toList()) {
                    auditLines.addAll(Files.readAllLines(log));
                }
            }
        }
        for (String region : List.of("eu-1", "eu-2", "eu-3")) {
            File storedMap =
                    getDataDirectory(region).resolve(TopologyHolder.FILE_NAME).toFile();
            ClusterExtension.waitUntil(
                    "the map in " + region, () -> contentOf(storedMap).contains("abroad"));
        }
        // Each of the three revocations remains in exactly one kind of copy.
        Path auditLog = Files.writeString(
                files.resolve("audit.jsonl"), String.join("\n", auditLines).replace("abroad", "audited"));
        CommandFiles.writeJson(
                topologyFile,
                original.withJurisdiction(MapEdits.revokeUser(original, new Topology.User("us-3", "listed"))));
        List.of("us-1", "us-2").forEach(region -> CLUSTER.runLocal("wipe", region));
        List.of("us-1", "us-2", "us-3").forEach(region -> CLUSTER.runLocal("restart", region));

        runRecover("us-3", "--accept-data-loss", "--audit-logs", auditLog.toString())
                .requireSuccess();

        for (String region : List.of("us-1", "us-2", "us-3")) {
            List<String> endpoints = List.of(CLUSTER.getNodeField(region, "endpoint"));
            CredentialFiles.resolve(files, "valid")
                    .createClientBuilder(endpoints)
                    .build()
                    .close();
            for (String name : List.of("abroad", "listed", "audited")) {
                assertThatThrownBy(() -> CredentialFiles.resolve(files, name)
                                .createClientBuilder(endpoints)
                                .build()
                                .close())
                        .hasMessageContaining(name + " of region us-3 was revoked");
            }
        }
        assertThat(CLUSTER.runCommand("cert", "list-revoked", "--region", "us-1")
                        .requireSuccess()
                        .stdout())
                .contains("abroad", "listed", "audited")
                .doesNotContain("valid");
        assertThat(auditLines)
                .anySatisfy(line -> assertThat(line)
                        .contains("\"user\":\"admin-us-1\"", "\"action\":\"revoke\"", "\"name\":\"abroad\""));
    }

    @Test
    void reconcilesThreeRestoredRegionsBeforeTheyServe(@TempDir Path backup) throws IOException {
        List<String> regions = List.of("br-1", "br-2", "br-3");
        Curl brazil = new Curl(CLUSTER, "br-1", "admin");
        Curl europe = new Curl(CLUSTER, "eu-1", "admin");
        Marker departed = new Marker(3, Marker.Field.VALUE);
        Marker erased = new Marker(4, Marker.Field.VALUE);
        for (String name : List.of("left", "receipt", "audited", "witnessed", "stayed")) {
            brazil.createCustomer("br:" + name);
        }
        brazil.putRecord("br:left", "balance", departed.getText());
        brazil.putRecord("br:receipt", "balance", erased.getText());
        brazil.putRecord("br:audited", "balance", erased.getText());
        brazil.putRecord("br:witnessed", "balance", erased.getText());
        brazil.putRecord("br:stayed", "balance", "kept");
        europe.createCustomer("eu:arrived");
        regions.forEach(region -> CLUSTER.runLocal("kill", region));
        for (String region : regions) {
            // Earlier tests of the shared cluster have erased customers too.
            DataFiles.replaceDirectory(Files.createDirectories(backup.resolve("empty")), getAuditDirectory(region));
            DataFiles.replaceDirectory(getDataDirectory(region), Files.createDirectory(backup.resolve(region)));
        }
        CLUSTER.startAllNodes();
        brazil.moveCustomer("br:left", "eu-1");
        europe.putRecord("br:left", "balance", "spent");
        String arrival = europe.moveCustomer("eu:arrived", "br-1").getField("move_id");
        eraseCustomer("br:audited");
        Path auditLogs = Files.createDirectory(backup.resolve("audit"));
        for (String region : regions) {
            DataFiles.replaceDirectory(getAuditDirectory(region), Files.createDirectory(auditLogs.resolve(region)));
        }
        eraseCustomer("br:witnessed");
        Path receipt = Files.writeString(backup.resolve("receipt.json"), eraseCustomer("br:receipt"));
        regions.forEach(region -> CLUSTER.runLocal("kill", region));
        for (String region : regions) {
            DataFiles.replaceDirectory(backup.resolve(region), getDataDirectory(region));
        }
        assertThat(CLUSTER.findMarkers("br")).contains(departed, erased);

        assertThat(CLUSTER.runCommand("local", "start").stderr()).contains("see 'region recover'");
        assertThat(CLUSTER.runCommand("status").stdout()).contains("service needs 'region recover'");
        assertThat(brazil.sendOnce("GET", "br:left/records/balance").status()).isEqualTo(503);
        JsonNode result = ClusterExtension.MAPPER.readTree(recoverWithQuarantine(
                "br-1",
                "--accept-data-loss",
                "--receipts",
                receipt.toString(),
                "--audit-logs",
                auditLogs.toString(),
                "--output",
                "json"));

        assertThat(result.required("repeated_erasures").asInt()).isEqualTo(2);
        assertThat(result.required("reerased_customers").asInt()).isEqualTo(3);
        assertThat(CLUSTER.runCommand("history", "--region", "br-2")
                        .requireSuccess()
                        .stdout())
                .containsSubsequence("admin-br-1", "recover", arrival);
        assertThat(result.required("lost_customers")).map(JsonNode::asText).containsExactly(arrival);
        assertThat(brazil.getRecord("br:stayed", "balance")).isEqualTo("kept");
        assertThat(brazil.sendRequest("GET", "br:left/records/balance").getField("code"))
                .isEqualTo("wrong_jurisdiction");
        assertThat(europe.getRecord("br:left", "balance")).isEqualTo("spent");
        for (String customer : List.of("br:receipt", "br:audited", "br:witnessed", "eu:arrived")) {
            assertThat(brazil.sendRequest("GET", customer + "/records/balance").getField("code"))
                    .isEqualTo("customer_not_found");
        }
        assertThat(result.required("disks_to_retire").findValuesAsText("node")).contains("br-1-0", "br-2-0", "br-3-0");
        assertThat(recoverWithQuarantine("br-1", "--accept-data-loss"))
                .contains("nothing was changed", "domicile disk retire br-1-0");
        for (JsonNode disk : result.required("disks_to_retire")) {
            CLUSTER.runCommand(
                            "disk",
                            "retire",
                            disk.required("node").asText(),
                            disk.required("disk_id").asText())
                    .requireSuccess();
        }
        assertThat(eraseCustomer("eu:arrived")).contains("\"done\"");
        assertThat(CLUSTER.findMarkers("br")).doesNotContain(departed, erased);
    }

    @Test
    void reportsAndRecordsRecoveryWhoseCommandWasInterrupted(@TempDir Path files) throws IOException {
        Curl brazil = new Curl(CLUSTER, "br-1", "admin");
        brazil.createCustomer("br:late");
        CLUSTER.runLocal("kill", "us-3");
        String arrival = brazil.moveCustomer("br:late", "us-1").getField("move_id");
        List.of("us-1", "us-2").forEach(region -> CLUSTER.runLocal("wipe", region));
        List.of("us-1", "us-2", "us-3").forEach(region -> CLUSTER.runLocal("restart", region));
        recoverWithoutCommand("us-3", List.of("eu", "br"));
        String digest = "a".repeat(32);
        Path auditLog = Files.writeString(files.resolve("audit.jsonl"), """
                {"format_version": 1, "id": "1", "node": "us-1-0", "order": {"action": "erase", "customer_digest": "%s"}}
                """.formatted(digest));

        assertThat(recoverWithQuarantine("us-3", "--accept-data-loss", "--audit-logs", auditLog.toString()))
                .contains("Lost: " + arrival, digest + " has an unknown outcome");

        assertThat(CLUSTER.runCommand("history", "--region", "us-1")
                        .requireSuccess()
                        .stdout())
                .containsSubsequence("recover", arrival);
        assertThat(MapRanges.getIncarnation(ClusterDirectory.open(CLUSTER.getDirectory())
                        .topology()
                        .findJurisdiction("us")
                        .orElseThrow()
                        .version()))
                .isPositive();
        assertThat(recoverWithQuarantine("us-3", "--accept-data-loss")).contains("nothing was changed");
        CLUSTER.runCommand("customer", "erase", "br:late").requireSuccess();
        runRecover("us-3", "--accept-data-loss").requireSuccess();
    }

    @Test
    void restartsRunningNodeGracefullyAndPausedNodeToo() throws IOException {
        CLUSTER.runLocal("restart", "us-1");
        assertThat(Path.of(CLUSTER.getNodeField("us-1", "directory"), "server.log"))
                .content()
                .contains("Stopping: handing leadership over");

        CLUSTER.runLocal("pause", "us-2");
        CLUSTER.runLocal("restart", "us-2");
        assertThat(CLUSTER.readStatus().required("nodes").findValuesAsText("state"))
                .containsOnly("running");
        assertThat(CLUSTER.readStatus().findValuesAsText("pid")).doesNotContain(CLUSTER.getNodeField("us-2", "pid"));
    }

    /** Sends the orders of {@code region recover}, and omits all that the command does afterwards. */
    private static void recoverWithoutCommand(String region, List<String> otherJurisdictions) {
        RecoveryProcedure procedure = new RecoveryProcedure(otherJurisdictions, System.currentTimeMillis());
        try (DomicileClient client = CLUSTER.openClient(region, "admin")) {
            ClusterExtension.waitUntil("the recovery", () -> {
                List<ShardReport> answers = client.asBlocking().getShardReports();
                Topology topology = client.getTopology();
                List<RecoveryProcedure.Report> reports = JurisdictionHealth.listAnswers(topology, answers);
                if (reports.size() < answers.size()) {
                    return false;
                }
                ForcedRebuild order = procedure.planOrder(topology, reports);
                if (order != null) {
                    OperatorCalls.forceRebuild(client, order).join();
                }
                JurisdictionHealth health = JurisdictionHealth.create(topology, client.getJurisdiction(), answers);
                return order == null
                        && health.hasAllLeaders()
                        && reports.stream()
                                .allMatch(
                                        report -> report.status().getRecovery().getMapVersion()
                                                >= MapRanges.getFirstVersion(procedure.getIncarnation()));
            });
        }
    }

    private static Path getAuditDirectory(String region) {
        return getDataDirectory(region).resolveSibling("audit");
    }

    private static Path getDataDirectory(String region) {
        return Path.of(CLUSTER.getNodeField(region, "data_directory"));
    }

    /** Returns the finished move as JSON. */
    private static String eraseCustomer(String customerId) {
        return CLUSTER.runCommand("customer", "erase", customerId, "--wait", "--output", "json")
                .requireSuccess()
                .stdout();
    }

    /** Returns the output of a run that must fail because of a quarantined customer. */
    private static String recoverWithQuarantine(String... arguments) {
        CommandResult result = runRecover(arguments);
        assertThat(result.exitCode()).isOne();
        assertThat(result.stderr()).contains("1 quarantined customers");
        return result.stdout();
    }

    private static CommandResult runRecover(String... arguments) {
        List<String> command = new ArrayList<>(List.of("region", "recover"));
        command.addAll(List.of(arguments));
        return CLUSTER.runCommand(command.toArray(String[]::new));
    }
}
