package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An earlier release. Its source is extracted from the git history, and its launcher builds it at the first command. */
record Release(String commit) {
    static final Release FIRST = new Release("e201a4f49d06edbed8404f6cc662d82ecab30413");

    /** {@code local start} gives each of its nine nodes a ninth of the cores as shards: two, on any machine. */
    private static final String JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=18";

    CommandResult runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "--unset=DOMICILE_LIB_DIRECTORY",
                "DOMICILE_JAVA_OPTIONS=" + JAVA_OPTIONS,
                extractSource().resolve("bin/domicile").toString()));
        command.addAll(List.of(arguments));
        return CommandResult.runCommand(command);
    }

    private Path extractSource() {
        Path repository = Path.of(System.getProperty("domicile.home"));
        Path sourceDirectory = repository.resolve("target/releases").resolve(commit);
        if (Files.exists(sourceDirectory)) {
            return sourceDirectory;
        }
        try {
            Path stagingDirectory = Files.createDirectories(sourceDirectory.resolveSibling("staging"));
            CommandFiles.clearDirectory(stagingDirectory);
            Path archive = stagingDirectory.resolve("source.tar");
            CommandResult result = CommandResult.runCommand(
                    List.of("git", "-C", repository.toString(), "archive", "--output", archive.toString(), commit));
            assertThat(result.exitCode())
                    .as("the clone has commit %s; if it is shallow, run 'git fetch --unshallow': %s", commit, result)
                    .isZero();
            CommandResult.runCommand(List.of("tar", "-xf", archive.toString(), "-C", stagingDirectory.toString()))
                    .requireSuccess();
            return Files.move(stagingDirectory, sourceDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
