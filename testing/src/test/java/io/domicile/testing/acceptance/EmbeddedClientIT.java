package io.domicile.testing.acceptance;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Builds the applications in {@code src/it} against the jar and pom of {@code domicile-client}, and runs them. */
class EmbeddedClientIT {
    private static final Path HOME = Path.of(System.getProperty("domicile.home"));
    private static final String VERSION = System.getProperty("domicile.version");
    private static final Path CLIENT_JAR = HOME.resolve("client/target/domicile-client-" + VERSION + ".jar");

    /** The applications' local Maven repository, so that the test installs nothing in the user's. */
    private static final Path REPOSITORY = HOME.resolve("testing/target/application-repository");

    private static final String NATIVE_RESPONSE = "balance 750, native libraries [transport_native_epoll, tcnative]";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private static Path directory;

    @BeforeAll
    static void buildApplications() throws IOException {
        installFile(HOME.resolve("pom.xml"), "domicile-parent", "pom");
        installFile(HOME.resolve("client/pom.xml"), "domicile-client", "pom");
        installFile(CLIENT_JAR, "domicile-client", "jar");
        CommandResult.runCommand(List.of("cp", "-R", HOME + "/testing/src/it/.", directory.toString()))
                .requireSuccess();
        Files.createSymbolicLink(directory.resolve(".mvn"), HOME.resolve(".mvn"));
        CommandResult build = CommandResult.runCommand(List.of(
                "bash",
                "-c",
                "source \"$0\" && run_maven \"$@\"",
                HOME + "/bin/common.sh",
                "--quiet",
                "--file",
                directory + "/pom.xml",
                "-Dmaven.repo.local=" + REPOSITORY,
                "-Dcache.url="
                        + Path.of(System.getProperty("domicile.localRepository"))
                                .toUri(),
                "-Ddomicile.version=" + VERSION,
                "package"));
        assertThat(build.exitCode()).as("exit code of Maven: %s", build).isZero();
    }

    @Test
    void runsInSpringBootExecutableJar() throws IOException {
        Path jar = directory.resolve("spring-boot/target/application.jar");

        assertThat(listJarFiles(jar)).anyMatch(name -> name.startsWith("BOOT-INF/lib/netty-transport-4.1."));
        assertThat(runApplication("-jar", jar.toString())).contains(NATIVE_RESPONSE);
    }

    @Test
    void runsBesideGrpc() throws IOException {
        assertThat(listDependencies("grpc"))
                .anyMatch(name -> name.startsWith("netty-transport-4.1."))
                .anyMatch(name -> name.startsWith("protobuf-java-3."));
        assertThat(runApplication("-cp", getClassPath("grpc"), "io.domicile.applications.GrpcApplication"))
                .containsExactly(NATIVE_RESPONSE);
    }

    @ParameterizedTest
    @CsvSource({
        "-Dos.name=FreeBSD, []",
        "-Dos.arch=ppc64le, []",
        "-Dio.domicile.shaded.io.netty.transport.noNative=true, [tcnative]",
        "-Dio.domicile.shaded.io.netty.handler.ssl.noOpenSsl=true, [transport_native_epoll]"
    })
    void runsWithoutNativeLibraries(String jvmOption, String expectedLibraries) {
        assertThat(runApplication(jvmOption, "-cp", getClassPath("payment"), "io.domicile.applications.Payments"))
                .containsExactly("balance 750, native libraries " + expectedLibraries);
    }

    @Test
    void addsNoUnrelocatedLibraryExceptSlf4jAndJspecify() throws IOException {
        assertThat(listDependencies("payment"))
                .map(name -> name.replaceFirst("-\\d.*", ""))
                .containsExactlyInAnyOrder("domicile-client", "slf4j-api", "jspecify");
        assertThat(listJarFiles(CLIENT_JAR))
                .filteredOn(name -> !name.matches("(META-INF/(native/lib|services/))?io[/._]domicile[/._].*"))
                .allMatch(
                        name -> name.matches(
                                "META-INF/(MANIFEST.MF|(maven|license)/.*|[^/]*(LICENSE|NOTICE)[^/]*|.*BlockHoundIntegration)"));
    }

    /** Runs a JVM that pays 250, and returns the lines of its standard output. */
    private static List<String> runApplication(String... javaArguments) {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-Dendpoint=" + CLUSTER.getNodeField("eu-1", "endpoint")));
        for (String field : List.of("ca", "cert", "key")) {
            command.add("-D" + field + "=" + CLUSTER.getCredentialFile("eu-1", "app", field));
        }
        command.addAll(List.of(javaArguments));
        command.add("250");
        CommandResult result = CommandResult.runCommand(command);
        assertThat(result.exitCode())
                .as("exit code of the application: %s", result)
                .isZero();
        return result.stdout().lines().toList();
    }

    private static void installFile(Path file, String artifactId, String extension) throws IOException {
        Path versionDirectory = Files.createDirectories(REPOSITORY.resolve("io/domicile", artifactId, VERSION));
        Files.copy(file, versionDirectory.resolve(artifactId + "-" + VERSION + "." + extension), REPLACE_EXISTING);
    }

    private static String getClassPath(String module) {
        Path targetDirectory = directory.resolve(module, "target");
        return targetDirectory + "/application.jar:" + targetDirectory + "/dependency/*";
    }

    private static List<String> listDependencies(String module) throws IOException {
        try (Stream<Path> jars = Files.list(directory.resolve(module, "target/dependency"))) {
            return jars.map(jar -> jar.getFileName().toString()).toList();
        }
    }

    private static List<String> listJarFiles(Path jar) throws IOException {
        try (ZipFile archive = new ZipFile(jar.toFile())) {
            return archive.stream()
                    .filter(entry -> !entry.isDirectory())
                    .map(ZipEntry::getName)
                    .toList();
        }
    }
}
