package io.domicile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.Console;
import io.domicile.protocol.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The exit code and the output of a command that ran in this process. */
public record CommandResult(int exitCode, String output, String errorOutput) {
    public static CommandResult runCommand(Object... arguments) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ByteArrayOutputStream errorOutput = new ByteArrayOutputStream();
        Console console = new Console(
                new ByteArrayInputStream(new byte[0]),
                new PrintStream(output, true, StandardCharsets.UTF_8),
                new PrintStream(errorOutput, true, StandardCharsets.UTF_8));
        int exitCode = Main.runCommand(
                console, Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
        return new CommandResult(
                exitCode, output.toString(StandardCharsets.UTF_8), errorOutput.toString(StandardCharsets.UTF_8));
    }

    public CommandResult assertSuccess() {
        assertThat(exitCode).as(errorOutput).isZero();
        return this;
    }

    public void assertFailure(String code, String expectedDetail) {
        assertThat(exitCode).isNotZero();
        assertThat(errorOutput).contains("error: " + code + ": ", expectedDetail);
    }

    public JsonNode parseOutput() throws IOException {
        return Json.createMapper().readTree(assertSuccess().output);
    }
}
