package io.domicile.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each file in {@code src/test/resources/raft}. A line is a comment, or a command of {@link ScriptedGroup}. A command
 * that ends with a colon is followed by its exact trace, indented, which may be empty.
 *
 * <p>{@code -Ddomicile.rewriteTraces=true} replaces the traces in the files by the actual ones. It never changes an
 * {@code expect} command.
 */
class RaftScriptTest {
    private static final Path SCRIPT_DIRECTORY = Path.of("src/test/resources/raft");
    private static final String TRACE_INDENT = "    ";

    static List<Path> listScripts() throws IOException {
        try (Stream<Path> files = Files.list(SCRIPT_DIRECTORY)) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listScripts")
    void behavesAsScripted(Path script) throws IOException {
        List<String> expectedLines = Files.readAllLines(script);
        List<String> actualLines = new ArrayList<>();
        ScriptedGroup group = new ScriptedGroup();
        for (int index = 0; index < expectedLines.size(); index++) {
            try {
                actualLines.addAll(executeLine(group, expectedLines.get(index)));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(script + ":" + (index + 1) + ": " + e.getMessage(), e);
            }
        }
        if (Boolean.getBoolean("domicile.rewriteTraces")) {
            Files.write(script, actualLines);
        }
        assertThat(script).hasContent(String.join("\n", actualLines) + "\n");
    }

    /** Returns the lines that a correct script has in place of {@code line}. */
    private static List<String> executeLine(ScriptedGroup group, String line) {
        if (line.startsWith(TRACE_INDENT)) {
            return List.of();
        }
        List<String> lines = new ArrayList<>(List.of(line));
        if (!line.isEmpty() && !line.startsWith("#")) {
            List<String> trace = group.executeCommand(line.replaceFirst(":$", ""));
            if (line.endsWith(":")) {
                trace.forEach(event -> lines.add(TRACE_INDENT + event));
            }
        }
        return lines;
    }
}
