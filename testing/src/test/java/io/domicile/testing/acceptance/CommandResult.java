package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What a finished process printed. */
record CommandResult(int exitCode, String stdout, String stderr) {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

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
