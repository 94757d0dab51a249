package io.domicile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.Console;
import io.domicile.protocol.Json;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "demo",
                "local start",
                "local wipe",
                "init",
                "server",
                "cert issue",
                "customer create",
                "customer move",
                "get",
                "put",
                "delete",
                "scan",
                "txn",
                "import",
                "export",
                "status",
                "node list",
                "disk retire",
                "move show",
                "receipt verify",
                "bench"
            })
    void printsHelpWithOutputOption(String command) {
        CommandResult result = CommandResult.runCommand((Object[]) (command + " --help").split(" "));

        assertThat(result.assertSuccess().output()).contains("Usage: domicile " + command, "--output");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--output json local status", "local --output json status", "local status -o json"})
    void printsErrorAsJsonForAnyOptionPosition(String command) throws IOException {
        CommandResult result = CommandResult.runCommand((Object[]) (command + " --dir " + directory).split(" "));

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).isEmpty();
        JsonNode error = Json.createMapper().readTree(result.errorOutput());
        assertThat(error.get("code").asText()).isEqualTo("invalid_argument");
        assertThat(error.get("detail").asText()).contains("holds no cluster");
        assertThat(error.get("retryable").asBoolean()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--if-absent=", "--if-absent=false", "--if-present=false"})
    void refusesAValueThatWouldTurnAConditionOff(String option) {
        assertThat(CommandResult.runCommand("put", "eu:1", "key", "value", option, "--dir", directory)
                        .exitCode())
                .isEqualTo(2);
    }

    @Test
    void exitsWithTwoOnSyntaxError() {
        CommandResult result = CommandResult.runCommand("get", "eu:1");

        assertThat(result.exitCode()).isEqualTo(2);
        result.assertFailure("invalid_argument", "KEY");
        assertThat(CommandResult.runCommand("local").exitCode()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put eu:1 key -hello",
                "put eu:1 key -Value",
                "put eu:1 key -h",
                "put eu:1 key --version",
                "delete eu:1 -hidden",
                "delete eu:1 --help",
                "get eu:1 -V",
                "scan eu:1 -hx",
                "customer erase eu:1 -h",
                "-h customer erase eu:1",
                "disk retire -host 1"
            })
    void refusesAValueThatResemblesAnOption(String command) {
        CommandResult result = CommandResult.runCommand((Object[]) command.split(" "));

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).isEmpty();
        result.assertFailure("invalid_argument", "then '--', then the other arguments");
    }

    @ParameterizedTest
    @CsvSource({
        "customer erase eu:1 --timeout 5, needs --wait",
        "customer move eu:1 --home us-1 --wait --timeout -1, must not be negative",
        "move show id --timeout 5, needs --wait",
        "customer erase eu:1 --receipt missing/receipt.json, writable directory",
        "customer move eu:1 --home us-1 --receipt ., must be a file",
        "audit --config node.json --dir cluster, cannot be combined",
        "customer rehome eu:1 --home eu-1 --pinned --no-pinned, only once",
        "status extra --help, no other argument",
        "--help --version, no other argument"
    })
    void refusesAnArgumentThatWouldHaveNoEffect(String command, String expectedDetail) {
        CommandResult result = CommandResult.runCommand((Object[]) command.split(" "));

        assertThat(result.exitCode()).isEqualTo(2);
        result.assertFailure("invalid_argument", expectedDetail);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "eu:1\neu:2"})
    void refusesAnExportArgumentThatIsNotOneCustomerId(String customerId) {
        CommandResult.runCommand("export", customerId).assertFailure("invalid_argument", "blank or has a line break");
    }

    @Test
    void refusesArgumentWithReplacementCharacter() {
        CommandResult.runCommand("put", "eu:1", "key", Character.toString(0xFFFD), "--dir", directory)
                .assertFailure("invalid_argument", "not valid text");
    }

    @Test
    void refusesIncompleteOrConflictingConnectionOptions() {
        CommandResult.runCommand("get", "eu:1", "key").assertFailure("invalid_argument", "--dir, or with all of");
        CommandResult.runCommand("get", "eu:1", "key", "--dir", directory, "--cert", "app.pem")
                .assertFailure("invalid_argument", "--cert cannot be combined with --dir");
    }

    @Test
    void refusesOversizedValueBeforeConnecting() throws IOException {
        Path file = Files.write(directory.resolve("value"), new byte[Limits.MAX_VALUE_BYTES + 1]);

        CommandResult.runCommand("put", "eu:1", "key", "--file", file).assertFailure("too_large", "4194304");
    }

    @Test
    void namesMalformedOperationBeforeConnecting() {
        CommandResult.runCommand("txn", "eu:1", "{\"operations\": [{\"op\": \"add\", \"key\": \"balance\"}]}")
                .assertFailure("invalid_argument", "operation 0: add needs amount");
    }

    @Test
    void refusesMoveWithoutReceipt() throws IOException {
        Path file = Files.writeString(directory.resolve("move.json"), "{\"state\": \"erasing\", \"receipt\": null}");

        CommandResult.runCommand("receipt", "verify", file).assertFailure("invalid_receipt", "has no receipt");
    }

    @Test
    void escapesControlCharactersInStoredText() {
        assertThat(Console.escapeControlCharacters("a\n\033[2Jé")).isEqualTo("a\\x0a\\x1b[2Jé");
    }
}
