package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples in the documentation. Only the cluster's directory, its ports and the customer ids are replaced. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DocumentationIT {
    private static final Path HOME = Path.of(System.getProperty("domicile.home"));

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    private String testName;

    @BeforeEach
    void prepareDirectory(TestInfo test) throws IOException {
        testName = test.getTestMethod().orElseThrow().getName();
        for (String name : List.of("bin", "examples")) {
            Files.createSymbolicLink(directory.resolve(name), HOME.resolve(name));
        }
        for (String field : List.of("ca", "cert", "key")) {
            Path file = CLUSTER.getCredentialFile("eu-1", "app", field);
            Files.copy(file, directory.resolve(file.getFileName()));
        }
    }

    /** Last, because the example stops the cluster. */
    @Test
    @Order(Integer.MAX_VALUE)
    void runsReadme() throws IOException {
        assertThat(runScript(readBlock("README.md", "make a payment", "sh"))).contains("br-1: done\n500");
    }

    @Test
    void runsCommandLineExamples() throws IOException {
        Files.write(directory.resolve("passport.jpg"), new byte[] {-1, 0, '\n'});

        String output = runScript(readBlock("docs/command-line.md", "## Customers and records", "sh"));

        assertThat(output).contains("documents/passport", "The receipt is valid", "jurisdiction br, home br-1");
        assertThat(directory.resolve("copy.jpg")).hasSameBinaryContentAs(directory.resolve("passport.jpg"));
    }

    @Test
    void runsImportAndExportExamples() throws IOException {
        String line = readBlock("docs/command-line.md", "## Import and export", "json");
        Path file = Files.writeString(
                directory.resolve("seed.jsonl"), replaceLocalValues(line + line.replace("eu:ada", "eu:grace")));
        CLUSTER.runCommand("import", file.toString()).requireSuccess();

        assertThat(runScript(readBlock("docs/command-line.md", "## Import and export", "sh")))
                .contains("exported 2 records", "imported 2 records");
    }

    @Test
    void runsHttpExample() throws IOException {
        assertThat(runScript(readBlock("docs/http-api.md", "# HTTP API", "sh")))
                .doesNotContain("\"code\"")
                .endsWith("500");
    }

    @Test
    void compilesJavaExampleForJava17WithOnlyTheClientAndRunsIt() throws IOException {
        Files.writeString(directory.resolve("Example.java"), """
                import io.domicile.client.*;
                import java.nio.file.Path;
                import java.util.List;
                class Example { public static void main(String[] arguments) { %s } }
                """.formatted(
                        replaceLocalValues(readBlock("docs/java-client.md", "# Java client", "java"))));

        assertThat(runScript("java --source 17 -cp 'examples/transfer/target/lib/*' Example.java"))
                .isEqualTo("balance 500, newest entries 1\n");
    }

    @Test
    void runsTransferExample() throws IOException {
        assertThat(runScript(readBlock("examples/transfer/README.md", "## Run it", "sh")))
                .endsWith("Transferred.\n250");
    }

    /** Returns the first code block in {@code language} after {@code precedingText}. */
    private static String readBlock(String page, String precedingText, String language) throws IOException {
        Matcher matcher = Pattern.compile(
                        Pattern.quote(precedingText) + ".*?```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(HOME.resolve(page)));
        assertThat(matcher.find())
                .as("%s has a block after '%s'", page, precedingText)
                .isTrue();
        return matcher.group(1);
    }

    private String replaceLocalValues(String text) {
        return text.replaceAll("export DOMICILE_DIR=.*\n", "")
                .replaceAll("\\b((eu|us):\\w+)", "$1-" + testName)
                .replaceAll("(127\\.0\\.0\\.1|eu-1-0\\.example\\.com):7100", CLUSTER.getNodeField("eu-1", "endpoint"))
                .replace("eu-2-0.example.com:7100", CLUSTER.getNodeField("eu-2", "endpoint"))
                .replace("127.0.0.1:7109", CLUSTER.getNodeField("us-1", "endpoint"))
                .replace("127.0.0.1:7118", CLUSTER.getNodeField("br-1", "endpoint"))
                .replace("https://127.0.0.1:7101", CLUSTER.getNodeField("eu-1", "http_url"));
    }

    /** Returns the standard output of a script in which every command succeeded. */
    private String runScript(String script) {
        return CommandResult.runCommand(List.of(
                        "env",
                        "--chdir=" + directory,
                        "DOMICILE_DIR=" + CLUSTER.getDirectory(),
                        "DOMICILE_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
                        "PATH=" + System.getProperty("java.home") + "/bin:" + System.getenv("PATH"),
                        "no_proxy=127.0.0.1",
                        "bash",
                        "-euc",
                        replaceLocalValues(script)))
                .requireSuccess()
                .stdout();
    }
}
