package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Polling;
import io.domicile.cli.local.LocalOptions;
import io.domicile.client.DomicileClient;
import io.domicile.testing.harness.DataFiles;
import io.domicile.testing.harness.Marker;
import io.domicile.testing.harness.MarkerScanner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * A cluster from {@code local start}, which is whole again before each test. The classes that
 * {@link SharedClusterOrderer} lists share one unless Failsafe has several forks, so their customer ids and markers
 * must differ. Any other class gets its own.
 */
final class ClusterExtension
        implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, TestExecutionExceptionHandler {
    static final ObjectMapper MAPPER = new ObjectMapper();

    /** On any machine, so that requests and moves cross shards. */
    static final int SHARD_COUNT = 2;

    static final String SHARDS_OPTION = "--shards=" + SHARD_COUNT;

    private static final int LOG_TAIL_LINES = 25;
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final List<String> startOptions;
    private Function<String[], CommandResult> commandLine = CommandResult::runInProcess;
    private Installation installation;
    private JsonNode status;

    /** The files and processes of one cluster. JUnit closes it with the context that stores it. */
    private static final class Installation implements AutoCloseable {
        private final Path directory;
        private final int basePort;
        private boolean hasFailedTest;

        Installation() {
            try {
                directory = Files.createTempDirectory("domicile-acceptance-");
                basePort = LocalOptions.createOnFreePorts(1, true).basePort();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            CommandResult.runInProcess("local", "stop", "--dir", directory.toString())
                    .requireSuccess();
            if (hasFailedTest) {
                System.err.println("The cluster's logs and data are in " + directory);
            } else {
                CommandFiles.deleteRecursively(directory);
            }
        }
    }

    ClusterExtension() {
        startOptions = List.of(SHARDS_OPTION);
    }

    /** A cluster with one shard per node and no delays. {@code jurisdictions} is as in {@code local start}, with up to nine nodes. */
    ClusterExtension(String jurisdictions) {
        startOptions = List.of("--shards=1", "--no-delay", "--jurisdictions=" + jurisdictions);
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Polling.waitUntil(WAIT_TIMEOUT, POLL_INTERVAL, condition))
                .as("%s within %s", description, WAIT_TIMEOUT)
                .isTrue();
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        ExtensionContext owner =
                SharedClusterOrderer.isSharingClass(context.getRequiredTestClass()) ? context.getRoot() : context;
        installation = owner.getStore(ExtensionContext.Namespace.GLOBAL)
                .getOrComputeIfAbsent(owner.getUniqueId(), _ -> new Installation(), Installation.class);
    }

    @Override
    public void beforeEach(ExtensionContext context) throws IOException {
        startAllNodes();
        refreshStatus();
    }

    /** Makes {@link #getNodeField} return the present values. */
    void refreshStatus() throws IOException {
        status = readStatus();
    }

    @Override
    public void afterEach(ExtensionContext context) {
        installation.hasFailedTest |= context.getExecutionException()
                .filter(failure -> !(failure instanceof TestAbortedException))
                .isPresent();
    }

    /** Adds the last log lines of each node that is down to a failure, since the cluster's files may be unavailable later. */
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        StringBuilder logTails = new StringBuilder();
        for (JsonNode node : readStatus().required("nodes")) {
            if (node.required("pid").isNull()) {
                Path directory = Path.of(node.required("directory").asText());
                logTails.append("\n").append(node.required("name").asText()).append(" is down:");
                Stream.of("server.log", "output.log")
                        .map(directory::resolve)
                        .filter(Files::exists)
                        .map(file -> contentOf(file.toFile()).lines().toList())
                        .flatMap(lines -> lines.stream().skip(Math.max(0, lines.size() - LOG_TAIL_LINES)))
                        .forEach(line -> logTails.append("\n  ").append(line));
            }
        }
        throw logTails.isEmpty() || failure instanceof TestAbortedException
                ? failure
                : new AssertionError(failure.toString() + logTails, failure);
    }

    /** Starts or resumes every node, and returns once all replicas are caught up. */
    void startAllNodes() {
        runLocal(Stream.concat(Stream.of("start", "--base-port=" + installation.basePort), startOptions.stream())
                .toArray(String[]::new));
    }

    CommandResult runLocal(String... arguments) {
        List<String> command = new ArrayList<>(List.of("local"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--output", "json"));
        return runCommand(command.toArray(String[]::new)).requireSuccess();
    }

    /** Runs a command of the command line with the cluster's directory. */
    CommandResult runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of("--dir", getDirectory().toString()));
        return commandLine.apply(command.toArray(String[]::new));
    }

    /** Repeats a command, which is split at its spaces, as an operator would on a busy machine. */
    void runUntilSuccess(String commandLine) {
        waitUntil(
                "'" + commandLine + "' succeeds",
                () -> runCommand(commandLine.split(" ")).exitCode() == 0);
    }

    JsonNode runForJson(String... arguments) throws IOException {
        String[] command =
                Stream.concat(Stream.of(arguments), Stream.of("--output=json")).toArray(String[]::new);
        return MAPPER.readTree(runCommand(command).requireSuccess().stdout());
    }

    void killAndBackUp(Path backupDirectory, List<String> regions) throws IOException {
        regions.forEach(region -> runLocal("kill", region));
        for (String region : regions) {
            DataFiles.replaceDirectory(
                    Path.of(getNodeField(region, "data_directory")),
                    Files.createDirectories(backupDirectory.resolve(region)));
        }
    }

    /** Starts the stopped nodes of {@code regions} on the files of {@link #killAndBackUp}. */
    void restoreAndStart(Path backupDirectory, List<String> regions) throws IOException {
        for (String region : regions) {
            DataFiles.replaceDirectory(
                    backupDirectory.resolve(region), Path.of(getNodeField(region, "data_directory")));
            runLocal("restart", region);
        }
    }

    String readAuditLog(String region) throws IOException {
        try (Stream<Path> paths = Files.walk(Path.of(getNodeField(region, "directory")))) {
            return paths.filter(path -> path.getParent().endsWith("audit"))
                    .map(path -> contentOf(path.toFile()))
                    .collect(Collectors.joining());
        }
    }

    /** Sets the version of the command line that runs later commands. The nodes that it starts are of that version. */
    ClusterExtension setCommandLine(Function<String[], CommandResult> commandLine) {
        this.commandLine = commandLine;
        return this;
    }

    Path getDirectory() {
        return installation.directory;
    }

    JsonNode readStatus() throws IOException {
        return MAPPER.readTree(runLocal("status").stdout());
    }

    /** Returns a field of the region's only node, as {@code local status} printed it before the test. */
    String getNodeField(String region, String field) {
        for (JsonNode node : status.required("nodes")) {
            if (node.required("region").asText().equals(region)) {
                return node.required(field).asText();
            }
        }
        throw new IllegalArgumentException("no node is in region " + region);
    }

    /** Returns the {@code ca}, {@code cert} or {@code key} of a role. */
    Path getCredentialFile(String region, String role, String field) {
        return Path.of(status.required("credentials")
                .required(region)
                .required(role)
                .required(field)
                .asText());
    }

    /** Opens an application's client that learns the topology from its own region. */
    DomicileClient openClient(String region) {
        return openClient(region, "app");
    }

    DomicileClient openClient(String region, String role) {
        return DomicileClient.builder()
                .setEndpoints(List.of(getNodeField(region, "endpoint")))
                .setCredentials(
                        getCredentialFile(region, role, "ca"),
                        getCredentialFile(region, role, "cert"),
                        getCredentialFile(region, role, "key"))
                .build();
    }

    /** Returns the markers in all files of a jurisdiction's nodes, logs included. */
    Set<Marker> findMarkers(String jurisdiction) throws IOException {
        Set<Marker> markers = new HashSet<>();
        for (JsonNode node : status.required("nodes")) {
            if (node.required("jurisdiction").asText().equals(jurisdiction)) {
                MarkerScanner.scanDirectory(Path.of(node.required("directory").asText()))
                        .values()
                        .forEach(markers::addAll);
            }
        }
        return markers;
    }
}
