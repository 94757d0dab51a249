package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * An earlier release. Its source is extracted from the git history into the user's cache directory, where its launcher
 * builds it at the first command.
 *
 * @param hasSharedLog the shards of a node share one log, and {@code local start} has {@code --shards}
 */
record Release(String commit, boolean hasSharedLog) {
    static final Release FIRST = new Release("e201a4f49d06edbed8404f6cc662d82ecab30413", false);
    static final Release SECOND = new Release("02d99ebe0300b9334e2365fcb607e504079c71a2", false);
    static final Release THIRD = new Release("e249f43ed068b7158395c5b758c5304999fa0534", true);
    static final Release FOURTH = new Release("7ccbac39c3a8b1066220c6349ababdd3320cb971", true);
    static final Release FIFTH = new Release("a02a399a87b7c586212a5e650552fe34c75775f2", true);
    static final Release SIXTH = new Release("7cd912c43680ec66a5bd2681067f46dbf9429ea7", true);
    static final List<Release> ALL = List.of(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH);

    /** In a release without {@code --shards}, each of the nine nodes gets a ninth of the cores as shards. */
    private static final String JAVA_OPTIONS =
            "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=" + 9 * ClusterExtension.SHARD_COUNT;

    private static final Path CACHE_DIRECTORY = Path.of(
            System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache"),
            "domicile/releases");

    CommandResult runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "--unset=DOMICILE_LIB_DIRECTORY",
                "DOMICILE_JAVA_OPTIONS=" + JAVA_OPTIONS,
                extractSource().resolve("bin/domicile").toString()));
        command.addAll(List.of(arguments));
        if (!hasSharedLog) {
            command.remove(ClusterExtension.SHARDS_OPTION);
        }
        return CommandResult.runCommand(command);
    }

    /** Returns a loader of the release's jars that shares no class with this version. */
    URLClassLoader createClassLoader() throws IOException {
        runCommand("--version").requireSuccess();
        List<URL> jars = new ArrayList<>();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(extractSource().resolve("cli/target/lib"))) {
            for (Path file : files) {
                jars.add(file.toUri().toURL());
            }
        }
        return new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    private Path extractSource() {
        Path repository = Path.of(System.getProperty("domicile.home"));
        Path sourceDirectory = CACHE_DIRECTORY.resolve(commit);
        if (Files.exists(sourceDirectory)) {
            return sourceDirectory;
        }
        try {
            Path stagingDirectory = Files.createTempDirectory(Files.createDirectories(CACHE_DIRECTORY), "staging-");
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
            if (Files.exists(sourceDirectory)) {
                // Another fork has extracted it meanwhile.
                return sourceDirectory;
            }
            throw new UncheckedIOException(e);
        }
    }
}
