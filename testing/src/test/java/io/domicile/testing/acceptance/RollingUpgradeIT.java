package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.protocol.FeatureSet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Processes of the previous release and of this version serve together, are rolled back, and are finalized. */
class RollingUpgradeIT {
    static final Function<String[], CommandResult> PREVIOUS = Release.ALL.getLast()::runCommand;
    private static final Function<String[], CommandResult> CURRENT = CommandResult::runInProcess;
    private static final String AGENT = "eu-backup-0";
    private static final int CURRENT_LEVEL = FeatureSet.HIGHEST.level();
    private static final int PREVIOUS_LEVEL = CURRENT_LEVEL - 1;

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    Path directory;

    private final List<Long> walletsInFeed = new ArrayList<>();
    private final List<RestorePoint> restorePoints = new ArrayList<>();

    private boolean isFinalized;

    private record RestorePoint(String time, long minTransferCount) {}

    @BeforeAll
    static void selectPreviousRelease() {
        CLUSTER.setCommandLine(PREVIOUS);
    }

    /** Returns the active level before {@code upgrade finalize}. */
    int getInitialLevel() {
        return PREVIOUS_LEVEL;
    }

    /** Checks the commands that are refused at the initial level. Both releases are running. */
    void assertGatedCommandsAreRefused() throws IOException {}

    @Test
    void upgradesAndRollsBackWithoutFailedRequest() throws Exception {
        CLUSTER.runLocal("add-backup", "eu");
        CLUSTER.runLocal("add-backup", "us");
        CLUSTER.setCommandLine(CURRENT);
        String ukFile = NewJurisdictionIT.writeTopologyFile(directory, "uk").toString();
        JsonNode oldAgentStatus = CLUSTER.readStatus().at("/backups/1");
        ProcessHandle oldAgent =
                ProcessHandle.of(oldAgentStatus.required("pid").asLong()).orElseThrow();
        readFeed(PREVIOUS);
        try (DepositLoad _ = new DepositLoad(CLUSTER, "load-");
                TransferLoad transfers = new TransferLoad(CLUSTER)) {
            checkFeatures(PREVIOUS, transfers);
            upgradeRegions(1);
            assertLevels(CURRENT_LEVEL, PREVIOUS_LEVEL, PREVIOUS_LEVEL);
            assertGatedCommandsAreRefused();
            assertThat(CLUSTER.runCommand("upgrade", "finalize").stderr())
                    .contains("check_failed", "us-2-0 runs without feature level " + CURRENT_LEVEL);
            runCommand(CURRENT, "local", "restart", AGENT).requireSuccess();
            checkFeatures(CURRENT, transfers);
            upgradeRegions(2);
            upgradeRegions(3);
            assertThat(CLUSTER.runForJson("upgrade", "status").required("obstacles"))
                    .isEmpty();
            assertThat(FeatureProbe.listUsedFeatures(CLUSTER, "eu:before-"))
                    .isEqualTo(FeatureProbe.listFeaturesUpTo(getInitialLevel()));
            // The previous release must read a map, a move, a purge and a repository that this one has written.
            CLUSTER.runCommand("cert", "revoke", "eu-1", "former-user", "--unlisted")
                    .requireSuccess();
            moveCustomer("eu:moved-before", "us-2");
            checkFeatures(CURRENT, transfers);

            RollingRestart.restartRegions(CLUSTER, 1, PREVIOUS);
            runCommand(PREVIOUS, "local", "restart", AGENT).requireSuccess();

            assertLevels(PREVIOUS_LEVEL, CURRENT_LEVEL, CURRENT_LEVEL);
            moveCustomer("eu:moved-between", "br-1");
            assertThat(runCommand(PREVIOUS, "get", "eu:moved-before", "key")
                            .requireSuccess()
                            .stdout())
                    .startsWith("value");
            checkFeatures(PREVIOUS, transfers);
            upgradeRegions(1);
            runCommand(CURRENT, "local", "restart", AGENT).requireSuccess();
            assertThat(runCommand(PREVIOUS, "upgrade", "finalize").stderr()).contains("use that of the new release");

            JsonNode status = CLUSTER.runForJson("upgrade", "finalize");

            assertThat(status.required("finalized").asBoolean()).isTrue();
            assertThat(status.findValuesAsText("active_level")).hasSize(10).containsOnly(String.valueOf(CURRENT_LEVEL));
            ClusterExtension.waitUntil("the exit of the agent of the previous release", () -> !oldAgent.isAlive());
            assertThat(Path.of(oldAgentStatus.required("directory").asText(), "output.log"))
                    .content()
                    .contains("requires feature level " + CURRENT_LEVEL);
            CLUSTER.runCommand("node", "check-restart", "eu-1-0", "--wait").requireSuccess();
            assertThat(runCommand(PREVIOUS, "local", "restart", "eu-1").stderr())
                    .contains("format_version " + (2 + CURRENT_LEVEL), "no way back");
            CLUSTER.startAllNodes();
            isFinalized = true;
            checkFeatures(CURRENT, transfers);
            assertThat(FeatureProbe.listUsedFeatures(CLUSTER, "eu:after-"))
                    .containsExactly(FeatureProbe.Feature.values());
            CLUSTER.runCommand("jurisdiction", "add", "--topology", ukFile).requireSuccess();
        }
    }

    /** Checks a purge, the feed, and all restore points so far. */
    private void checkFeatures(Function<String[], CommandResult> commandLine, TransferLoad transfers)
            throws IOException {
        String purgedId = "eu:purged-" + restorePoints.size();
        CLUSTER.runCommand("customer", "create", purgedId).requireSuccess();
        CLUSTER.runCommand("put", purgedId, "key", "kept").requireSuccess();
        runCommand(commandLine, "customer", "purge", purgedId, "--wait", "--yes")
                .requireSuccess();
        assertThat(CLUSTER.runCommand("get", purgedId, "key").stdout()).startsWith("kept");

        long transferCount = transfers.getTransferCount();
        readFeed(commandLine);
        assertThat(walletsInFeed)
                .hasSizeGreaterThanOrEqualTo((int) transferCount)
                .isEqualTo(
                        LongStream.rangeClosed(1, walletsInFeed.size()).boxed().toList());

        String time = runCommand(commandLine, "backup", "create", "--region=eu-1")
                .requireSuccess()
                .stdout()
                .strip();
        restorePoints.add(new RestorePoint(time, transferCount));
        assertThat(runCommand(commandLine, "backup", "export", purgedId, "--at", time)
                        .requireSuccess()
                        .stdout())
                .contains("kept");
        for (RestorePoint point : restorePoints) {
            CommandResult export = runCommand(
                    commandLine, "backup", "export", TransferLoad.PAYER, TransferLoad.PAYEE, "--at", point.time());
            List<Long> wallets = parseLines(export).stream()
                    .filter(line -> line.has("key"))
                    .map(line -> line.required("value").asLong())
                    .toList();
            assertThat(wallets).as("%s", point).containsExactly(-wallets.getLast(), wallets.getLast());
            assertThat(wallets.getLast()).isGreaterThanOrEqualTo(point.minTransferCount());
        }
    }

    private void readFeed(Function<String[], CommandResult> commandLine) throws IOException {
        Path checkpoint = directory.resolve("feed.json");
        List<String> read = new ArrayList<>(List.of("feed", "read", "--region=eu-1", "--checkpoint=" + checkpoint));
        if (isFinalized) {
            // The last purge has removed an unread write.
            Path copy = Files.copy(checkpoint, directory.resolve("feed-copy.json"));
            assertThat(runCommand(PREVIOUS, "feed", "read", "--region=eu-1", "--checkpoint=" + copy)
                            .stderr())
                    .contains("condition_failed", "it was purged");
            read.add("--accept-gaps");
        }
        for (JsonNode event : parseLines(runCommand(commandLine, read.toArray(String[]::new)))) {
            if (event.path("customer").asText().equals(TransferLoad.PAYEE)) {
                for (JsonNode value : event.findValues("value_base64")) {
                    walletsInFeed.add(Long.valueOf(new String(value.binaryValue(), StandardCharsets.UTF_8)));
                }
            }
        }
    }

    private static List<JsonNode> parseLines(CommandResult result) throws IOException {
        return ClusterExtension.MAPPER
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(result.requireSuccess().stdout())
                .readAll();
    }

    private static CommandResult runCommand(Function<String[], CommandResult> commandLine, String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add("--dir=" + CLUSTER.getDirectory());
        return commandLine.apply(command.toArray(String[]::new));
    }

    private static void upgradeRegions(int regionNumber) {
        RollingRestart.restartRegions(CLUSTER, regionNumber, CURRENT);
    }

    private static void moveCustomer(String customerId, String home) {
        CLUSTER.runCommand("customer", "create", customerId).requireSuccess();
        CLUSTER.runCommand("put", customerId, "key", "value").requireSuccess();
        CLUSTER.runCommand("customer", "move", customerId, "--home", home, "--wait")
                .requireSuccess();
    }

    /** Checks the supported level of each jurisdiction's three regions, and that nothing is finalized. */
    private void assertLevels(Integer... levelsByRegion) throws IOException {
        CLUSTER.runCommand("node", "check-restart", "eu-2-0", "us-2-0", "br-2-0", "--wait")
                .requireSuccess();
        JsonNode status = CLUSTER.runForJson("upgrade", "status");
        List<Integer> levels = status.required("nodes").findValues("supported_level").stream()
                .map(JsonNode::asInt)
                .toList();
        for (int index = 0; index < 9; index += 3) {
            assertThat(levels.subList(index, index + 3)).containsExactly(levelsByRegion);
        }
        assertThat(status.findValuesAsText("required_level")).containsOnly(String.valueOf(getInitialLevel()));
    }
}
