package io.domicile.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a real disk in a child process that has a restriction of some hosts. */
class RestrictedHostTest {
    private static final Path STRACE = Path.of("/usr/bin/strace");
    private static final int FILE_BYTES = 8192;

    private static final List<FileChannel> HELD_FILES = new ArrayList<>();

    @TempDir
    Path directory;

    /** The child process. It opens up to a number of files, each extended and then reserved again, until the disk is full. */
    static void main(String[] arguments) throws InterruptedException, IOException {
        FileDisk disk = new FileDisk(Path.of(arguments[0]), Runnable::run, _ -> {});
        List<DiskFile> files = new ArrayList<>();
        while (files.size() < Integer.parseInt(arguments[1])) {
            String name = "segment-" + files.size();
            if (!disk.reserveFile(name, FILE_BYTES / 2)
                    || !disk.reserveFile(name, FILE_BYTES)
                    || !disk.reserveFile(name, FILE_BYTES)) {
                break;
            }
            files.add(disk.openFile(name));
            Thread.sleep(1);
            if (files.size() == Integer.getInteger("fileCountAtLowerLimit", 0)) {
                lowerLimit();
            }
        }
        if (Boolean.getBoolean("losesFreeDescriptors")) {
            ReservedDescriptors.fillReserve();
            useFiles(disk, "before");
            holdDescriptorsAndLowerLimit();
            useFiles(disk, "after");
        }
        disk.syncDirectory();
        System.out.print("opened " + files.size());
    }

    private static void lowerLimit() throws InterruptedException, IOException {
        new ProcessBuilder(
                        "prlimit",
                        "--nofile=256",
                        "--pid=" + ProcessHandle.current().pid())
                .start()
                .waitFor();
    }

    /** The descriptors stand for connections. They also take those that starting the process has freed. */
    private static void holdDescriptorsAndLowerLimit() throws InterruptedException, IOException {
        while (HELD_FILES.size() < 900) {
            HELD_FILES.add(FileChannel.open(Path.of("/dev/null")));
        }
        lowerLimit();
        try {
            while (true) {
                HELD_FILES.add(FileChannel.open(Path.of("/dev/null")));
            }
        } catch (FileSystemException _) {
            System.out.print("exhausted, ");
        }
    }

    private static void useFiles(FileDisk disk, String name) {
        disk.renameFile(disk.listFiles().getFirst(), name);
        try (DiskFile file = disk.openFile(name)) {
            file.startWriteback();
            file.readFromDevice(0, ByteBuffer.allocate(1));
            disk.syncDirectory();
        }
    }

    @Test
    void usesFilesWhileConnectionsHoldAllOtherDescriptors() throws Exception {
        assertThat(runChild(1, "env", "JAVA_TOOL_OPTIONS=-DlosesFreeDescriptors=true"))
                .endsWith("exhausted, opened 1");
    }

    @Test
    void reservesAFileTwiceWithoutFallocate() throws Exception {
        assertThat(runWithFallocateError("EOPNOTSUPP")).endsWith("opened 1");
    }

    /** A full XFS volume refuses fallocate even for a range that is allocated. */
    @Test
    void usesAReservedFileWhenTheVolumeRefusesFallocate() throws Exception {
        assertThat(runWithFallocateError("ENOSPC:when=3+")).endsWith("opened 1");
    }

    @Test
    void isFullBeforeTheFileDescriptorsAreExhausted() throws Exception {
        assertThat(runChild(1_000, "sh", "-c", "ulimit -n 256 && exec \"$@\"", "sh"))
                .containsPattern("opened [12]\\d\\d$");
    }

    @Test
    void isFullBeforeALimitThatWasLoweredAfterTheStart() throws Exception {
        assertThat(runChild(1_000, "env", "JAVA_TOOL_OPTIONS=-DfileCountAtLowerLimit=50"))
                .containsPattern("opened [12]\\d\\d$");
    }

    private String runWithFallocateError(String error) throws Exception {
        assumeTrue(Files.isExecutable(STRACE), "strace is not installed");
        return runChild(
                1,
                STRACE.toString(),
                "--follow-forks",
                "--seccomp-bpf",
                "--output=/dev/null",
                "--trace=fallocate",
                "--inject=fallocate:error=" + error);
    }

    private String runChild(int maxFileCount, String... commandPrefix) throws Exception {
        List<String> command = new ArrayList<>(List.of(commandPrefix));
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path=" + System.getProperty("java.class.path"),
                RestrictedHostTest.class.getName(),
                directory.toString(),
                Integer.toString(maxFileCount)));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return output;
    }
}
