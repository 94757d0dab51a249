package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.Part;
import io.domicile.client.Placement;
import io.domicile.client.RequestOptions;
import io.domicile.testing.harness.Marker;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code import} and {@code export} against a cluster. */
class ImportExportIT {
    /** More than two of the import's windows. */
    private static final int LINE_COUNT = 70_000;

    private static final int KEY_COUNT = 100;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    @Test
    void keepsLastValueOfEachKeyAndResumesAfterCheckpoint() throws IOException {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < LINE_COUNT; index++) {
            lines.add(formatLine("us:import", "us-2", "%02d".formatted(index % KEY_COUNT), "value " + index));
        }
        Path file = Files.write(directory.resolve("input.jsonl"), lines);
        String[] command = {"import", file.toString(), "--checkpoint", directory + "/checkpoint"};

        CLUSTER.runCommand(command).requireSuccess();

        String exported =
                CLUSTER.runCommand("export", "us:import").requireSuccess().stdout();
        assertThat(exported.replaceAll(",\"version\":\\d+", "").lines())
                .containsExactlyElementsOf(lines.subList(LINE_COUNT - KEY_COUNT, LINE_COUNT));

        Curl curl = new Curl(CLUSTER, "us-2", "app");
        curl.putRecord("us:import", "00", "changed");
        Files.writeString(file, formatLine("us:import", "us-2", "new", "appended"), StandardOpenOption.APPEND);
        assertThat(CLUSTER.runCommand(command).requireSuccess().stderr()).contains("resuming after line " + LINE_COUNT);
        assertThat(curl.getRecord("us:import", "00")).isEqualTo("changed");
        assertThat(curl.getRecord("us:import", "new")).isEqualTo("appended");
    }

    /** The keys need several lines, import requests and export pages. */
    @Test
    void exportsImportedIdempotencyKeysBeforeRecords() throws IOException {
        List<String> keys = IntStream.range(0, 5_000)
                .mapToObj(index -> "%0250d".formatted(index))
                .toList();
        Path file = Files.write(
                directory.resolve("input.jsonl"),
                List.of(
                        "{\"customer\": \"us:keys\", \"key\": \"b\", \"value\": \"overridden\", \"idempotency_keys\": [\"%s\"]}"
                                .formatted(String.join("\",\"", keys)),
                        "{\"customer\": \"us:keys\", \"key\": \"a\", \"value\": \"1\"}",
                        "{\"customer\": \"us:keys\", \"key\": \"b\", \"value\": \"2\"}"));
        CLUSTER.runCommand("import", file.toString()).requireSuccess();

        List<String> lines = CLUSTER.runCommand("export", "us:keys")
                .requireSuccess()
                .stdout()
                .lines()
                .toList();

        assertThat(lines).hasSize(4);
        assertThat(lines.subList(0, 2)).noneMatch(line -> line.contains("\"key\""));
        assertThat(lines.get(2)).contains("\"key\":\"a\"", "idempotency_keys", "digest");
        assertThat(lines.get(3)).contains("\"key\":\"b\",\"value\":\"2\"").doesNotContain("idempotency_keys");
        assertThat(Pattern.compile("\\d{250}")
                        .matcher(String.join("", lines))
                        .results()
                        .map(MatchResult::group))
                .isEqualTo(keys);
    }

    /** The first line of the export stands for the part of an import that has run when the retry arrives. */
    @ParameterizedTest
    @CsvSource({"us:early, us-1, false, 2500", "us:early-pinned, us-1, true, 1", "eu:early-foreign, us-1, false, 2500"})
    void retryBeforeImportOfItsKeyHasNoEffect(String customerId, String home, boolean isPinned, int keyCount)
            throws IOException {
        String sourceId = "us:source-of-" + customerId.substring(3);
        List<String> keys = IntStream.range(0, keyCount)
                .mapToObj(index -> "%0250d".formatted(index))
                .toList();
        Path file = Files.write(
                directory.resolve("input.jsonl"),
                keys.stream()
                        .map(key ->
                                "{\"customer\": \"%s\", \"home\": \"%s\", \"pinned\": %s, \"idempotency_keys\": [\"%s\"]}"
                                        .formatted(sourceId, home, isPinned, key))
                        .toList());
        CLUSTER.runCommand("import", file.toString()).requireSuccess();
        String exported =
                CLUSTER.runCommand("export", sourceId).requireSuccess().stdout().replace(sourceId, customerId);
        String firstLine = exported.lines().findFirst().orElseThrow();
        assertThat(firstLine).doesNotContain(keys.getLast());
        Files.writeString(file, firstLine);
        CLUSTER.runCommand("import", file.toString()).requireSuccess();

        try (DomicileClient client = CLUSTER.openClient("us-1")) {
            Consumer<String> sendAdd = key -> client.asBlocking()
                    .transact(customerId, List.of(Operation.add("balance", 1)), RequestOptions.withIdempotencyKey(key));
            assertThatThrownBy(() -> sendAdd.accept(keys.getLast()))
                    .hasMessageContaining("an import has not stored all idempotency keys");

            Files.writeString(file, exported);
            CLUSTER.runCommand("import", file.toString()).requireSuccess();

            assertThatThrownBy(() -> sendAdd.accept(keys.getLast())).hasMessageContaining("before an export");
            sendAdd.accept("new");
            assertThat(client.asBlocking().get(customerId, "balance").value().parseLong())
                    .isOne();
        }
    }

    /** The balance follows the first window of the input. */
    @Test
    void retryDuringImportTakesEffectAfterLastRecord() throws IOException {
        String format = "{\"customer\": \"us:waiting\", \"key\": \"%s\", \"value\": \"1000\"%s}";
        List<String> lines = new ArrayList<>(List.of(format.formatted("a", ", \"idempotency_keys\": [\"old\"]")));
        IntStream.range(0, 33_000).forEach(index -> lines.add(format.formatted("a" + index, "")));
        lines.add(format.formatted("balance", ""));
        Path file = Files.write(directory.resolve("input.jsonl"), lines);

        try (DomicileClient client = CLUSTER.openClient("us-1")) {
            CompletableFuture<?> importRun = CompletableFuture.runAsync(
                    () -> CLUSTER.runCommand("import", file.toString()).requireSuccess(), Thread::startVirtualThread);
            while (true) {
                boolean hasImportEnded = importRun.isDone();
                try {
                    client.asBlocking()
                            .transact(
                                    "us:waiting",
                                    List.of(Operation.add("balance", 100)),
                                    RequestOptions.withIdempotencyKey("new"));
                    break;
                } catch (DomicileException e) {
                    if (hasImportEnded) {
                        throw e;
                    }
                }
            }
            importRun.join();

            assertThat(client.asBlocking().get("us:waiting", "balance").value().parseLong())
                    .isEqualTo(1_100);
        }
    }

    /** The first run has only the lines that an interrupted one has read. */
    @Test
    void repeatedImportKeepsRetryThatFirstRunHasAdmitted() throws IOException {
        String line =
                "{\"customer\": \"%s\", \"key\": \"balance\", \"value\": \"1000\", \"idempotency_keys\": [\"old\"]}";
        List<String> lines = List.of(line.formatted("us:admitted"), line.formatted("us:remaining"));
        Path file = Files.write(directory.resolve("input.jsonl"), lines.subList(0, 1));
        CLUSTER.runCommand("import", file.toString()).requireSuccess();

        try (DomicileClient client = CLUSTER.openClient("us-1")) {
            client.asBlocking()
                    .transact(
                            "us:admitted",
                            List.of(Operation.add("balance", 100)),
                            RequestOptions.withIdempotencyKey("new"));
            CLUSTER.runCommand("import", Files.write(file, lines).toString()).requireSuccess();

            long balance =
                    client.asBlocking().get("us:admitted", "balance").value().parseLong();
            assertThat(balance).isEqualTo(1_100);
        }
    }

    /** The customer has several batches in two windows, and a key with a line in each window. */
    @Test
    void repeatedImportUndoesNoPutDeleteOrRehome() throws IOException {
        List<String> lines = new ArrayList<>(List.of(
                "{\"customer\": \"us:repeated\", \"home\": \"us-1\", \"pinned\": true}",
                formatLine("us:repeated", "us-1", "twice", "first"),
                formatLine("us:single", "us-1", "voucher", "unused")));
        IntStream.range(0, 33_000).forEach(index -> lines.add(formatLine("us:repeated", "us-1", "key" + index, "old")));
        runImport(lines.subList(0, 32_768)).requireSuccess();
        lines.add(formatLine("us:repeated", "us-1", "twice", "last"));

        try (DomicileClient connection = CLUSTER.openClient("us-1")) {
            BlockingClient client = connection.asBlocking();
            client.put("us:repeated", "key1", Contents.ofUtf8("new"));
            client.delete("us:repeated", "key2");
            client.delete("us:single", "voucher");
            client.rehome("us:repeated", "us-2", true, RequestOptions.DEFAULT);

            assertThat(runImport(lines).requireSuccess().stderr()).contains("32767 records were not written again");

            assertThat(client.getAll("us:repeated", List.of("key1", "key2", "key32999", "twice"))
                            .results())
                    .map(result -> result.value().toByteString().toStringUtf8())
                    .containsExactly("new", "", "old", "last");
            assertThat(client.getAll("us:single", List.of("voucher")).results()).noneMatch(OperationResult::exists);
            assertThat(client.locate("us:repeated").home()).isEqualTo("us-2");
        }
    }

    @Test
    void replacesRecordOfAnotherWriterOnlyWithOverwrite() throws IOException {
        Curl curl = new Curl(CLUSTER, "us-1", "app");
        curl.createCustomer("us:existing");
        Stream.of("different", "equal", "expiring").forEach(key -> curl.putRecord("us:existing", key, "stored"));
        List<String> lines = List.of(
                formatLine("us:existing", "us-1", "different", "imported"),
                formatLine("us:existing", "us-1", "equal", "stored"),
                formatLine("us:existing", "us-1", "expiring", "stored")
                        .replace("}", ",\"expires_at\":\"2999-01-01T00:00:00Z\"}"),
                formatLine("us:existing", "us-1", "missing", "imported"));

        for (int runIndex = 0; runIndex < 2; runIndex++) {
            assertThat(runImport(lines).stderr())
                    .containsSubsequence(
                            "line 1: the record exists", "--overwrite", "line 3", "2 of 4 lines were rejected");
        }
        assertThat(curl.getRecord("us:existing", "different")).isEqualTo("stored");
        assertThat(curl.getRecord("us:existing", "missing")).isEqualTo("imported");

        runImport(lines, "--overwrite").requireSuccess();
        assertThat(curl.getRecord("us:existing", "different")).isEqualTo("imported");
        assertThat(runImport(lines.subList(2, 3)).requireSuccess().stderr()).contains("1 records were not written");
    }

    @ParameterizedTest
    @ValueSource(strings = {"imported", "different"})
    void repeatCreatesNoRecordThatFirstRunHasLeftAsItWas(String storedValue) throws IOException {
        String customerId = "us:left-" + storedValue;
        Curl curl = new Curl(CLUSTER, "us-1", "app");
        curl.createCustomer(customerId);
        curl.putRecord(customerId, "key", storedValue);
        List<String> lines = List.of(formatLine(customerId, "us-1", "key", "imported"));
        int firstExitCode = runImport(lines).exitCode();
        curl.sendRequest("DELETE", customerId + "/records/key").requireStatus(204);

        assertThat(runImport(lines).exitCode()).isEqualTo(firstExitCode);

        curl.sendRequest("GET", customerId + "/records/key").requireStatus(404);
    }

    @Test
    void rejectsLineWithoutDeadlineOfStoredRecord() throws IOException {
        String line = formatLine("us:expiring", "us-1", "key", "value");
        runImport(List.of(line.replace("}", ",\"expires_at\":\"2999-01-01T00:00:00Z\"}")))
                .requireSuccess();

        assertThat(runImport(List.of(line)).stderr())
                .contains("line 1: the record exists with another value or deadline");
    }

    @Test
    void newInputPinsCustomerAgain() throws IOException {
        String pinLine = "{\"customer\": \"us:pinned-twice\", \"home\": \"us-1\", \"pinned\": true}";
        runImport(List.of(pinLine)).requireSuccess();
        try (DomicileClient client = CLUSTER.openClient("us-1")) {
            client.asBlocking().rehome("us:pinned-twice", "us-2", false, RequestOptions.DEFAULT);

            runImport(List.of(pinLine, formatLine("us:pinned-twice", "us-1", "key", "value")))
                    .requireSuccess();

            assertThat(client.asBlocking().locate("us:pinned-twice"))
                    .returns("us-1", Placement::home)
                    .returns(true, Placement::pinned);
        }
    }

    @Test
    void resumedOverwriteSkipsLinesThatItsCheckpointLacks() throws IOException {
        List<String> lines = List.of(formatLine("us:resumed", "us-1", "key", "imported"));
        Path checkpoint = directory.resolve("checkpoint");
        runImport(List.of(), "--overwrite", "--checkpoint=" + checkpoint).requireSuccess();
        String initialCheckpoint = Files.readString(checkpoint);
        runImport(lines, "--overwrite", "--checkpoint=" + checkpoint).requireSuccess();
        Curl curl = new Curl(CLUSTER, "us-1", "app");
        curl.putRecord("us:resumed", "key", "changed");

        Files.writeString(checkpoint, initialCheckpoint);
        runImport(lines, "--overwrite", "--checkpoint=" + checkpoint).requireSuccess();
        assertThat(curl.getRecord("us:resumed", "key")).isEqualTo("changed");

        runImport(lines, "--overwrite").requireSuccess();
        assertThat(curl.getRecord("us:resumed", "key")).isEqualTo("imported");
    }

    @Test
    void importedKeyRefusesOtherFirstCustomerOnlyAfterTransactionAcrossCustomers() throws IOException {
        try (DomicileClient client = CLUSTER.openClient("us-1", "admin")) {
            BlockingClient blockingClient = client.asBlocking();
            blockingClient.createCustomer("us:key-buyer", "us-1");
            blockingClient.createCustomer("us:key-shop", "us-1");
            Part buyer = Part.of("us:key-buyer", Operation.add("balance", -1));
            Part shop = Part.of("us:key-copy", Operation.add("balance", 1));
            RequestOptions invoiceKey = RequestOptions.withIdempotencyKey("invoice");
            RequestOptions transferKey = RequestOptions.withIdempotencyKey("transfer");
            blockingClient.transact("us:key-shop", List.of(Operation.add("invoices", 1)), invoiceKey);
            blockingClient.transactAcross(
                    List.of(Part.of("us:key-shop", Operation.add("balance", 1)), buyer), transferKey);
            String exported =
                    CLUSTER.runCommand("export", "us:key-shop").requireSuccess().stdout();
            Path file =
                    Files.writeString(directory.resolve("input.jsonl"), exported.replace("us:key-shop", "us:key-copy"));
            CLUSTER.runCommand("import", file.toString()).requireSuccess();

            blockingClient.transactAcross(List.of(buyer, shop), invoiceKey);

            assertThatThrownBy(() -> blockingClient.transactAcross(List.of(buyer, shop), transferKey))
                    .hasMessageContaining("before an export");
            assertThatThrownBy(() ->
                            blockingClient.transact("us:key-copy", List.of(Operation.add("invoices", 1)), invoiceKey))
                    .hasMessageContaining("before an export");
            assertThat(new Curl(CLUSTER, "us-1", "app").getRecord("us:key-buyer", "balance"))
                    .isEqualTo("-2");
        }
    }

    @Test
    void reportsBadLinesByNumberAndStoresNothingInTheWrongJurisdiction() throws IOException {
        Curl admin = new Curl(CLUSTER, "us-1", "admin");
        admin.createCustomer("us:never-moved");
        admin.createCustomer("us:moved");
        admin.moveCustomer("us:moved", "br-1");
        Marker refused = new Marker(2, Marker.Field.VALUE);
        Path file = Files.write(
                directory.resolve("input.jsonl"),
                List.of(
                        formatLine("us:moved", "us-1", "first", refused.getText()),
                        "not JSON",
                        formatLine("us:never-moved", "br-1", "first", refused.getText()),
                        formatLine("us:moved", "br-1", "second", "accepted"),
                        "{\"customer\": \"us:moved\", \"key\": \"third\", \"value\": \"followed\"}",
                        "{\"customer\": \"us:empty\", \"home\": \"us-3\"}"));

        CommandResult result = CLUSTER.runCommand("import", file.toString());

        assertThat(result.exitCode()).isOne();
        assertThat(result.stderr())
                .containsSubsequence(
                        "wrong_jurisdiction: line 1",
                        "invalid_argument: line 2",
                        "wrong_jurisdiction: line 3",
                        "3 of 6 lines were rejected")
                .doesNotContain(refused.getText());
        assertThat(CLUSTER.findMarkers("us")).doesNotContain(refused);
        assertThat(CLUSTER.findMarkers("br")).doesNotContain(refused);
        assertThat(CLUSTER.runCommand("export", "us:moved", "us:empty")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("br-1", "accepted"),
                        line -> assertThat(line).contains("br-1", "followed"),
                        line -> assertThat(line).isEqualTo("{\"customer\":\"us:empty\",\"home\":\"us-3\"}"));
    }

    @Test
    void createsMissingCustomersWhoseHomeIsAbroadFromCompressedExport() throws IOException {
        Marker marker = new Marker(91, Marker.Field.VALUE);
        List<String> customerIds =
                IntStream.range(0, 300).mapToObj(index -> "eu:abroad-" + index).toList();
        List<String> lines = customerIds.stream()
                .map(customerId -> formatLine(customerId, "br-2", "key", marker.getText()))
                .toList();
        Path file = directory.resolve("export.jsonl.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(String.join("\n", lines).getBytes(StandardCharsets.UTF_8));
        }
        // As an interrupted run leaves it.
        try (DomicileClient client = CLUSTER.openClient("eu-1")) {
            client.asBlocking()
                    .createCustomer(
                            customerIds.getFirst(), "eu-1", RequestOptions.withIdempotencyKey("import/create/br-2"));
        }

        CLUSTER.runCommand("import", file.toString()).requireSuccess();

        Path idFile = Files.write(directory.resolve("ids"), customerIds);
        String exported = CLUSTER.runCommand("export", "--customers-from", idFile.toString())
                .requireSuccess()
                .stdout();
        assertThat(exported.replaceAll(",\"version\":\\d+", "").lines()).containsExactlyElementsOf(lines);
        assertThat(CLUSTER.findMarkers("eu")).doesNotContain(marker);
    }

    @Test
    void staysInOneJurisdictionWithADirectoryOfInit() throws IOException {
        for (String customerId : List.of("eu:confined", "us:confined", "us:confined-moved")) {
            CLUSTER.runCommand("customer", "create", customerId).requireSuccess();
            CLUSTER.runCommand("put", customerId, "key", "value of " + customerId)
                    .requireSuccess();
        }
        new Curl(CLUSTER, "us-1", "admin").moveCustomer("us:confined-moved", "eu-1");
        // Such a directory differs from that of a local cluster by the launcher's settings.
        for (String name : List.of("cluster.json", "credentials")) {
            Files.createSymbolicLink(
                    directory.resolve(name), CLUSTER.getDirectory().resolve(name));
        }

        CommandResult export = runWithInitDirectory("export", "eu:confined", "us:confined", "us:confined-moved");
        assertThat(export.exitCode()).isOne();
        assertThat(export.stderr()).contains("wrong_jurisdiction: line 2", "1 of 3 lines were rejected");
        assertThat(export.stdout().lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("value of eu:confined"),
                        line -> assertThat(line).contains("value of us:confined-moved"));

        String transaction = "{\"operations\": [{\"op\": \"get\", \"key\": \"key\"}]}";
        for (String[] command : List.of(
                new String[] {"get", "us:confined-moved", "key"},
                new String[] {"put", "us:confined-moved", "key", "changed"},
                new String[] {"delete", "us:confined-moved", "key"},
                new String[] {"scan", "us:confined-moved"},
                new String[] {"txn", "us:confined-moved", transaction},
                new String[] {"get", "us:confined", "key", "--region", "eu-1"})) {
            assertThat(runWithInitDirectory(command).stderr()).startsWith("error: wrong_jurisdiction");
        }
        assertThat(runWithInitDirectory("get", "us:confined-moved", "key", "--region", "eu-2")
                        .stdout())
                .isEqualTo("value of us:confined-moved");
        assertThat(runWithInitDirectory("customer", "show", "us:confined-moved").stdout())
                .contains("home eu-1");

        Path input = Files.write(
                directory.resolve("input.jsonl"), List.of(formatLine("us:confined", "us-1", "key", "imported")));
        String[] importCommand = {"import", "--overwrite", input.toString(), "--checkpoint", directory + "/checkpoint"};
        runWithInitDirectory(importCommand).requireSuccess();
        Files.writeString(input, formatLine("eu:confined", "eu-1", "key", "imported"), StandardOpenOption.APPEND);
        assertThat(runWithInitDirectory(importCommand).stderr()).contains("wrong_jurisdiction: line 2");
        assertThat(CLUSTER.runCommand("export", "eu:confined", "us:confined")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("value of eu:confined"),
                        line -> assertThat(line).contains("imported"));
    }

    @Test
    void storesArgumentsExactlyAsTyped() {
        String root = CLUSTER.getDirectory().toString();
        CLUSTER.runCommand("customer", "create", "us:arguments").requireSuccess();

        for (String text : List.of(
                "-hello", "--help", "--", "@" + root + "/cluster.json", "${sys:user.home}", "$$", "\"quoted\"")) {
            CommandResult.runInProcess("put", "--dir", root, "--", "us:arguments", text, text)
                    .requireSuccess();
            assertThat(CommandResult.runInProcess("get", "--dir", root, "--", "us:arguments", text)
                            .stdout())
                    .isEqualTo(text);
            assertThat(new Curl(CLUSTER, "us-1", "app")
                            .getRecord("us:arguments", URLEncoder.encode(text, StandardCharsets.UTF_8)))
                    .isEqualTo(text);
        }
    }

    @Test
    void exportModifiesOnlyTheFileThatItsCheckpointDescribes() throws IOException {
        CLUSTER.runCommand("customer", "create", "us:export").requireSuccess();
        Path checkpoint = directory.resolve("checkpoint");
        Path output = directory.resolve("output");
        runExport(output, checkpoint).requireSuccess();
        String exported = Files.readString(output);

        for (String text : List.of("x".repeat(exported.length()), exported + "appended", "")) {
            Path other = Files.writeString(directory.resolve("other"), text);
            assertThat(runExport(other, checkpoint).stderr()).contains("invalid_argument", "is not the output");
            assertThat(other).hasContent(text);
        }
        Path missing = directory.resolve("missing");
        assertThat(runExport(missing, checkpoint).stderr()).contains("invalid_argument", "does not exist");
        Path alias = Files.createSymbolicLink(directory.resolve("alias"), directory);
        for (Path sameFile : List.of(missing, alias.resolve("missing"), directory.resolve("missing.partial"))) {
            assertThat(runExport(missing, sameFile).stderr()).contains("invalid_argument", "--checkpoint must differ");
        }
        assertThat(directory).isDirectoryNotContaining("glob:**/missing*");

        CommandResult repetition = runExport(output, checkpoint);
        assertThat(repetition.exitCode()).isNotZero();
        assertThat(repetition.stderr()).contains("nothing was exported", "has finished");
        assertThat(output).hasContent(exported);
        // The state after a crash between the rename and the last save.
        Files.writeString(checkpoint, Files.readString(checkpoint).replace("true", "false"));
        runExport(output, checkpoint).requireSuccess();
        assertThat(output).hasContent(exported);
        runExport(directory.resolve("second.tmp"), directory.resolve("second")).requireSuccess();
        assertThat(directory.resolve("second.tmp")).hasContent(exported);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void terminatedExportLeavesNoFileUnderTheFinalName(boolean resumable) throws Exception {
        String customerId = "us:terminated-" + resumable;
        CLUSTER.runCommand("customer", "create", customerId).requireSuccess();
        Path customerIds = Files.write(directory.resolve("ids"), Collections.nCopies(1000, customerId));
        Path output = directory.resolve("output");
        Path partial = directory.resolve("output.partial");
        List<String> arguments = new ArrayList<>(List.of("export", "--separate-states", "--file", output.toString()));
        if (resumable) {
            arguments.addAll(List.of("--checkpoint", directory + "/checkpoint"));
        }
        arguments.add("--customers-from");

        List<String> command = new ArrayList<>(arguments);
        command.addFirst(System.getProperty("domicile.home") + "/bin/domicile");
        command.addAll(List.of("-", "--dir", CLUSTER.getDirectory().toString()));
        Process process = new ProcessBuilder(command).start();
        try {
            // The input stays open, so the export cannot finish.
            Files.copy(customerIds, process.getOutputStream());
            process.getOutputStream().flush();
            assertTimeoutPreemptively(Duration.ofMinutes(5), () -> {
                while (partial.toFile().length() + output.toFile().length() == 0) {
                    assertThat(process.waitFor(Duration.ofMillis(20)))
                            .as("exited")
                            .isFalse();
                }
                // Unlike Process.destroy, this sends SIGTERM without closing the input.
                process.toHandle().destroy();
                assertThat(process.waitFor()).isNotZero();
            });
        } finally {
            process.destroyForcibly();
        }
        assertThat(output).doesNotExist();
        assertThat(Files.exists(partial)).isEqualTo(resumable);

        arguments.add(customerIds.toString());
        CLUSTER.runCommand(arguments.toArray(String[]::new)).requireSuccess();
        assertThat(Files.readAllLines(output)).hasSize(1000).allMatch(line -> line.contains(customerId));
        assertThat(partial).doesNotExist();
    }

    @Test
    void writesValidLineBeforeRejectedLineOfTheSameKey() throws IOException {
        CommandResult result = runImport(List.of(
                formatLine("us:overridden", "us-1", "balance", "500"),
                formatLine("us:overridden", "us1", "balance", "600"),
                formatLine("us:overridden", "us1", "balance", "700")));

        assertThat(new Curl(CLUSTER, "us-1", "app").getRecord("us:overridden", "balance"))
                .isEqualTo("500");
        assertThat(result.stderr()).containsSubsequence("line 2", "line 3", "2 of 3 lines were rejected");
    }

    @Test
    void createsEachCustomerInTheHomeOfItsFirstLine() throws IOException {
        int customerCount = 300;
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < customerCount; index++) {
            lines.add("{\"customer\": \"us:home-%d\", \"home\": \"us-3\"}".formatted(index));
            lines.add("{\"customer\": \"us:home-%d\", \"key\": \"name\", \"value\": \"Ada\"}".formatted(index));
        }

        runImport(lines).requireSuccess();

        try (DomicileClient client = CLUSTER.openClient("us-3")) {
            for (int index = 0; index < customerCount; index++) {
                assertThat(client.asBlocking().locate("us:home-" + index).home())
                        .isEqualTo("us-3");
            }
        }
    }

    @Test
    void importRestoresExportedPin() throws IOException {
        try (DomicileClient client = CLUSTER.openClient("us-2")) {
            runImport(List.of(formatLine("us:pin-source", "us-1", "key", "value")))
                    .requireSuccess();
            client.asBlocking().rehome("us:pin-source", "us-3", true, RequestOptions.DEFAULT);
            String exported = CLUSTER.runCommand("export", "us:pin-source")
                    .requireSuccess()
                    .stdout();

            runImport(exported.replace("pin-source", "pin-copy").lines().toList())
                    .requireSuccess();

            assertThat(client.asBlocking().locate("us:pin-copy"))
                    .returns(true, Placement::pinned)
                    .returns("us-3", Placement::home);
        }
    }

    @Test
    void emptyCheckpointDoesNotOverwriteAnotherPartialFile() throws IOException {
        CLUSTER.runCommand("customer", "create", "us:empty-checkpoint").requireSuccess();
        Path ids = Files.writeString(directory.resolve("ids"), "us:empty-checkpoint", StandardCharsets.UTF_16);
        String[] command = {
            "export",
            "--file",
            directory + "/own",
            "--checkpoint",
            directory + "/checkpoint",
            "--customers-from",
            ids.toString()
        };
        assertThat(CLUSTER.runCommand(command).stderr()).contains("UTF-16");
        Files.writeString(ids, "us:empty-checkpoint");
        Files.writeString(directory.resolve("own.partial"), "bytes before the first checkpoint");
        Path otherFile = Files.writeString(directory.resolve("other.partial"), "another export");

        command[2] = directory + "/other";
        assertThat(CLUSTER.runCommand(command).stderr()).contains("is not the output");
        assertThat(otherFile).hasContent("another export");

        command[2] = directory + "/own";
        CLUSTER.runCommand(command).requireSuccess();
        assertThat(Files.readAllLines(directory.resolve("own")))
                .singleElement()
                .asString()
                .startsWith("{\"customer\"");
    }

    @Test
    void refusesCheckpointThatAnotherProcessUses() throws Exception {
        Path output = directory.resolve("output");
        Path checkpoint = directory.resolve("checkpoint");
        // The input stays open, so the export cannot finish.
        Process process = new ProcessBuilder(
                        System.getProperty("domicile.home") + "/bin/domicile",
                        "export",
                        "--customers-from=-",
                        "--separate-states",
                        "--file=" + output,
                        "--checkpoint=" + checkpoint,
                        "--dir=" + CLUSTER.getDirectory())
                .start();
        try {
            ClusterExtension.waitUntil("the partial file", () -> Files.exists(directory.resolve("output.partial")));

            assertThat(runExport(output, checkpoint).stderr()).contains("is in use by another command");
            assertThat(output).doesNotExist();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1048576", "10000, 1"})
    void exportsMoreDocumentsThanItsHeapHolds(int recordCount, int valueBytes) throws IOException {
        int lineCount = 300;
        String customerId = "us:documents-" + recordCount;
        runImport(IntStream.range(0, recordCount)
                        .mapToObj(index -> formatLine(customerId, "us-1", "document/" + index, "x".repeat(valueBytes)))
                        .toList())
                .requireSuccess();
        Path ids = Files.write(directory.resolve("ids"), Collections.nCopies(lineCount, customerId));
        Path output = directory.resolve("output");

        CommandResult.runCommand(List.of(
                        "env",
                        "DOMICILE_JAVA_OPTIONS=-Xmx192m",
                        System.getProperty("domicile.home") + "/bin/domicile",
                        "export",
                        "--customers-from=" + ids,
                        "--file=" + output,
                        "--dir=" + CLUSTER.getDirectory()))
                .requireSuccess();

        try (Stream<String> lines = Files.lines(output)) {
            assertThat(lines.filter(line -> line.length() > valueBytes).count())
                    .isEqualTo((long) lineCount * recordCount);
        }
    }

    @Test
    void outlastsShortLossOfQuorum() throws IOException {
        CLUSTER.runCommand("customer", "create", "br:outage-export").requireSuccess();
        CLUSTER.runLocal("pause", "br-2");
        CLUSTER.runLocal("pause", "br-3");
        Curl curl = new Curl(CLUSTER, "br-1", "app");
        ClusterExtension.waitUntil(
                "a refusal",
                () -> curl.sendOnce("GET", "br:outage-export/records/key").status() == 503);
        CompletableFuture<?> resumption = CompletableFuture.runAsync(
                () -> List.of("br-2", "br-3").forEach(region -> CLUSTER.runLocal("resume", region)),
                CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS, Thread::startVirtualThread));
        CompletableFuture<CommandResult> export = CompletableFuture.supplyAsync(
                () -> CLUSTER.runCommand("export", "br:outage-export"), Thread::startVirtualThread);

        CommandResult importResult = runImport(List.of(formatLine("br:outage-import", "br-1", "key", "value")));

        resumption.join();
        assertThat(export.join().requireSuccess().stdout()).contains("br:outage-export");
        importResult.requireSuccess();
        assertThat(curl.getRecord("br:outage-import", "key")).isEqualTo("value");
    }

    private CommandResult runImport(List<String> lines, String... options) throws IOException {
        Path file = Files.write(directory.resolve("input.jsonl"), lines);
        return CLUSTER.runCommand(Stream.concat(Stream.of("import", file.toString()), Stream.of(options))
                .toArray(String[]::new));
    }

    private static CommandResult runExport(Path output, Path checkpoint) {
        return CLUSTER.runCommand(
                "export", "us:export", "--file", output.toString(), "--checkpoint", checkpoint.toString());
    }

    private CommandResult runWithInitDirectory(String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of("--dir", directory.toString()));
        return CommandResult.runInProcess(command.toArray(String[]::new));
    }

    private static String formatLine(String customerId, String home, String key, String value) {
        return "{\"customer\":\"%s\",\"home\":\"%s\",\"key\":\"%s\",\"value\":\"%s\"}"
                .formatted(customerId, home, key, value);
    }
}
