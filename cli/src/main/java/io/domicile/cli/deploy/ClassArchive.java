package io.domicile.cli.deploy;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The class data sharing archive of nodes, which saves a start the parsing and verification of 8,000 classes. A node that starts
 * without one lists the classes that it loads, and another JVM builds the archive from their names. So it holds no contents.
 */
public final class ClassArchive {
    /** The launcher sets it to a path that is specific to the jars. Without it, nodes use no archive. */
    private static final String PATH_PROPERTY = "domicile.nodeArchive";

    /** After the start, the first requests load further classes. */
    private static final Duration RECORDING_TIME = Duration.ofSeconds(5);

    /** The options that an archive must share with the JVMs that use it. */
    private static final String SHARED_OPTION_PATTERN = "--.*|-Xmx.*|-XX:(MaxRAM|ObjectAlignment|[+-]Use).*";

    private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);

    private ClassArchive() {}

    /** Returns the options with which a node uses or creates the archive. {@code bin/domicile server} selects the same. */
    public static List<String> listJavaOptions() {
        String path = System.getProperty(PATH_PROPERTY);
        if (path == null) {
            return List.of();
        }
        Path archive = Path.of(path).toAbsolutePath();
        String property = "-D" + PATH_PROPERTY + "=" + archive;
        if (Files.exists(archive)) {
            return List.of(property, "-XX:SharedArchiveFile=" + archive);
        }
        Path directory = archive.resolveSibling("");
        return directory.toFile().mkdirs() || Files.isWritable(directory)
                ? List.of(property, "-XX:DumpLoadedClassList=" + archive + ".%p.list")
                : List.of();
    }

    /** After {@code startup}, creates a missing archive, or deletes one that this JVM has rejected, as after its update. */
    static void startMaintenance(CompletableFuture<?> startup) {
        String path = System.getProperty(PATH_PROPERTY);
        if (path != null) {
            Thread.ofPlatform().name("class-archive").daemon().start(() -> {
                startup.join();
                try {
                    Thread.sleep(RECORDING_TIME);
                    maintainArchive(Path.of(path));
                } catch (IOException | InterruptedException e) {
                    LOG.warn("Cannot update the class archive {}, so starts take longer: {}", path, e.toString());
                }
            });
        }
    }

    private static void maintainArchive(Path archive) throws IOException, InterruptedException {
        Path classList = getScratchFile(archive, "list");
        if (Files.exists(classList)) {
            try (FileChannel lockFile =
                    FileChannel.open(Path.of(archive + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                if (lockFile.tryLock() != null && !Files.exists(archive)) {
                    createArchive(archive, classList);
                }
            } finally {
                Files.deleteIfExists(classList);
            }
        } else if (isRejected(archive)) {
            Files.deleteIfExists(archive);
        }
    }

    private static boolean isRejected(Path archive) {
        return !System.getProperty("java.vm.info").contains("sharing")
                && ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("SharedArchiveFile")
                        .getValue()
                        .equals(archive.toString());
    }

    private static void createArchive(Path archive, Path classList) throws IOException, InterruptedException {
        Path completeList = getScratchFile(archive, "classes");
        Path output = getScratchFile(archive, "tmp");
        try {
            String classes = Files.readString(classList);
            deleteScratchFiles(archive);
            // The JVM may be writing the last line.
            Files.writeString(completeList, classes.substring(0, classes.lastIndexOf('\n') + 1));
            int exitCode = new ProcessBuilder(createDumpCommand(completeList, output))
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .waitFor();
            if (exitCode != 0) {
                throw new IOException("java -Xshare:dump exited with code " + exitCode);
            }
            // The JVM does not verify an archive's checksum, so a power cut must not leave a partial one.
            try (FileChannel channel = FileChannel.open(output)) {
                channel.force(true);
            }
            Files.move(output, archive, StandardCopyOption.ATOMIC_MOVE);
            LOG.info("Created the class archive {}, which shortens each later start", archive);
        } finally {
            deleteScratchFiles(archive);
        }
    }

    private static List<String> createDumpCommand(Path classList, Path output) {
        // A lower priority counts only within the node's session, so the JVM stays in that.
        List<String> command = new ArrayList<>(List.of(
                "nice",
                "-n",
                "19",
                Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.matches(SHARED_OPTION_PATTERN))
                .forEach(command::add);
        command.addAll(List.of(
                "-Xms32m",
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + classList,
                "-XX:SharedArchiveFile=" + output,
                "-cp",
                System.getProperty("java.class.path")));
        return command;
    }

    /** Has the form to which the JVM expands {@code %p}. */
    private static Path getScratchFile(Path archive, String extension) {
        return Path.of(archive + ".pid" + ProcessHandle.current().pid() + "." + extension);
    }

    /** Includes those of nodes that were killed. */
    private static void deleteScratchFiles(Path archive) throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(archive.toAbsolutePath().resolveSibling(""), archive.getFileName() + ".*.*")) {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        }
    }
}
