package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.domicile.cli.Main;
import io.domicile.cli.console.Console;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What a finished command printed. */
record CommandResult(int exitCode, String stdout, String stderr) {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** Runs the command line without the cost of a new JVM. Nodes that it starts are still separate processes. */
    static CommandResult runInProcess(String... arguments) {
        return runInProcess(new ByteArrayOutputStream(), arguments);
    }

    /** Like {@link #runInProcess(String...)}; another thread can read the progress in {@code stderr}. */
    static CommandResult runInProcess(ByteArrayOutputStream stderr, String... arguments) {
        ByteArrayOutputStream stdout = new ByteArrayOutputStream();
        Console console = new Console(
                InputStream.nullInputStream(),
                new PrintStream(stdout, true, UTF_8),
                new PrintStream(stderr, true, UTF_8));
        int exitCode = assertTimeoutPreemptively(TIMEOUT, () -> Main.runCommand(console, arguments));
        return new CommandResult(exitCode, stdout.toString(UTF_8), stderr.toString(UTF_8));
    }

    static CommandResult runDomicile(String... arguments) {
        List<String> command = new ArrayList<>(List.of(System.getProperty("domicile.home") + "/bin/domicile"));
        command.addAll(List.of(arguments));
        return runCommand(command);
    }

    static CommandResult runCommand(List<String> command) {
        try {
            Path stdoutFile = Files.createTempFile("domicile-", ".stdout");
            Path stderrFile = Files.createTempFile("domicile-", ".stderr");
            Process process = new ProcessBuilder(command)
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(stdoutFile.toFile())
                    .redirectError(stderrFile.toFile())
                    .start();
            try {
                assertThat(process.waitFor(TIMEOUT))
                        .as("%s exits within %s", command, TIMEOUT)
                        .isTrue();
                return new CommandResult(
                        process.exitValue(), Files.readString(stdoutFile), Files.readString(stderrFile));
            } finally {
                process.destroyForcibly();
                Files.delete(stdoutFile);
                Files.delete(stderrFile);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while running " + command, e);
        }
    }

    CommandResult requireSuccess() {
        assertThat(exitCode).as("exit code; stderr: %s", stderr).isZero();
        return this;
    }
}
