package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * The jars of this version without feature level 1: they support only level 0, and refuse the JSON fields of level 1 as
 * unknown. No earlier release has levels, so they stand for the release before this one.
 */
record PreviousLevel(Path libDirectory) {
    private static final String UNKNOWN_NAME = "@com.fasterxml.jackson.annotation.JsonProperty(\"unused\") ";

    /** By class of {@code io.domicile.protocol}: each text and its replacement. */
    private static final Map<String, Map<String, String>> EDITS = Map.of(
            "FeatureSet",
            Map.of(
                    "new FeatureSet(ADDED_JURISDICTIONS_LEVEL,",
                    "new FeatureSet(0,",
                    "List<String> jurisdictions) {",
                    UNKNOWN_NAME + "List<String> jurisdictions) {"),
            "Topology",
            Map.of("List<String> addedJurisdictions) {", UNKNOWN_NAME + "List<String> addedJurisdictions) {"));

    static PreviousLevel buildJars(Path directory) throws IOException {
        Path home = Path.of(System.getProperty("domicile.home"));
        Path libDirectory = Files.createDirectory(directory.resolve("lib"));
        try (Stream<Path> files = Files.list(home.resolve("cli/target/lib"))) {
            for (Path file : files.toList()) {
                Files.copy(file, libDirectory.resolve(file.getFileName()));
            }
        }
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", directory.toString()));
        for (Map.Entry<String, Map<String, String>> edits : EDITS.entrySet()) {
            String fileName = edits.getKey() + ".java";
            String source = Files.readString(
                    home.resolve("protocol/src/main/java/io/domicile/protocol").resolve(fileName));
            for (Map.Entry<String, String> edit : edits.getValue().entrySet()) {
                assertThat(source).containsOnlyOnce(edit.getKey());
                source = source.replace(edit.getKey(), edit.getValue());
            }
            arguments.add(Files.writeString(directory.resolve(fileName), source).toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();
        Path jar = libDirectory.resolve("domicile-protocol-" + System.getProperty("domicile.version") + ".jar");
        try (FileSystem entries = FileSystems.newFileSystem(jar);
                Stream<Path> classFiles = Files.list(directory.resolve("io/domicile/protocol"))) {
            for (Path file : classFiles.toList()) {
                Files.copy(
                        file,
                        entries.getPath(directory.relativize(file).toString()),
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
        return new PreviousLevel(libDirectory);
    }

    /** The nodes that the command starts run these jars too. */
    CommandResult runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "DOMICILE_LIB_DIRECTORY=" + libDirectory,
                System.getProperty("domicile.home") + "/bin/domicile"));
        command.addAll(List.of(arguments));
        return CommandResult.runCommand(command);
    }
}
