package io.domicile.storage.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.disk.ShardThread;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SegmentedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens a real data directory in a child process, in which strace changes the results of system calls. */
class SystemCallFailureTest {
    private static final Path STRACE = Path.of("/usr/bin/strace");
    private static final DataDirectory.Stamp STAMP = new DataDirectory.Stamp("cluster", "eu", "eu-1a", 1);
    private static final ByteString RECORD = ByteString.copyFromUtf8("record");
    private static final String SUCCESS_OUTPUT = "intact";

    /** The offset of {@code f_frsize} in {@code struct statfs}. */
    private static final int BLOCK_SIZE_OFFSET = 72;

    private interface ShardTask {
        void run(ShardThread thread, SegmentedLog log, SegmentStore store);
    }

    @TempDir
    Path temporaryDirectory;

    private Path dataDirectory;

    /** The child process. */
    static void main(String[] arguments) {
        checkShard(Path.of(arguments[0]));
        System.out.print(SUCCESS_OUTPUT);
    }

    @BeforeEach
    void writeShard() {
        assumeTrue(Files.isExecutable(STRACE), "strace is not installed");
        dataDirectory = temporaryDirectory.resolve("data");
        DataDirectory.format(dataDirectory, STAMP);
        openShard(dataDirectory, (thread, log, store) -> {
            log.append(Slice.copyOf(RECORD));
            store.apply(
                    new Digest(1, 1), CustomerHeader.newBuilder().setSequence(1).build(), false, List.of());
            AtomicBoolean saved = new AtomicBoolean();
            store.checkpoint(() -> saved.set(true));
            thread.runUntil(() -> {
                log.flush();
                return saved.get() && log.getDurablePosition() == 1;
            });
        });
    }

    @ParameterizedTest
    @CsvSource({"log/manifest, ENOLINK", "store/manifest, ENOLINK", "log/segment, EIO", "store/segment, EIO"})
    void twoFailedReadsAreRetried(String pathPart, String errno) throws Exception {
        assertThat(runChild(pathPart, "pread64", "error=" + errno + ":when=1..2"))
                .endsWith(SUCCESS_OUTPUT);
        checkShard(dataDirectory);
    }

    @ParameterizedTest
    @CsvSource({
        "log/manifest, pread64",
        "store/manifest, pread64",
        "log/segment, pread64",
        "store/segment, pread64",
        "log/segment, access",
        "store/present, access",
        "anchor, statx",
        "label, fsync",
        "store/segment, fsync"
    })
    void persistentErrorStopsTheOpenAndKeepsTheData(String pathPart, String systemCall) throws Exception {
        String output = runChild(pathPart, systemCall, "error=EIO");

        checkShard(dataDirectory);
        assertThat(output).contains(pathPart, "Input/output error");
    }

    /** A restore with {@code cp} leaves all of these in the page cache only, also the files that a node never writes again. */
    @Test
    void openSyncsEveryFileAndDirectoryBeforeItsFirstChange() throws Exception {
        Files.writeString(dataDirectory.resolve("topology.json"), "{}");
        Files.writeString(Files.createDirectory(dataDirectory.resolve("audit")).resolve("audit.jsonl"), "{}");
        List<Path> expectedPaths = new ArrayList<>(List.of(temporaryDirectory, temporaryDirectory.getParent()));
        expectedPaths.addAll(listPaths());
        Path lockFile = dataDirectory.resolve(DataDirectory.LOCK_NAME);
        expectedPaths.remove(lockFile);

        assertThat(traceChild(List.of("--trace=fsync,rename", "--decode-fds=path")))
                .endsWith(SUCCESS_OUTPUT);

        // The renewal of the trust marker is the first change.
        String trace = Files.readString(temporaryDirectory.resolve("trace"));
        assertThat(trace.substring(0, trace.indexOf("rename(")))
                .contains(expectedPaths.stream().map(path -> "<" + path + ">").toList())
                .doesNotContain("<" + lockFile + ">");
    }

    @Test
    void openIgnoresPipesAndBrokenLinks() throws Exception {
        assertThat(new ProcessBuilder("mkfifo", dataDirectory.resolve("pipe").toString())
                        .start()
                        .waitFor())
                .isZero();
        Files.createSymbolicLink(dataDirectory.resolve("dangling"), Path.of("missing"));
        Files.createSymbolicLink(dataDirectory.resolve("loop"), dataDirectory);

        checkShard(dataDirectory);
    }

    @Test
    void failedReadOfInodeGenerationStopsTheOpenAndKeepsTrust() throws Exception {
        // Equal times are how the JDK reports a file system without birth times.
        Path anchor = findAnchor();
        Files.setLastModifiedTime(anchor, (FileTime) Files.getAttribute(anchor, "creationTime"));
        Path record = anchor.getParent();
        Files.move(record, record.resolveSibling("inode-" + Files.getAttribute(anchor, "unix:ino") + "-generation0-0"));

        String output = runChild("anchor", "ioctl", "error=EIO");

        // The skipped call leaves the generation 0.
        assertThat(runChild("anchor", "ioctl", "retval=0")).endsWith(SUCCESS_OUTPUT);
        assertThat(findAnchor().toString()).contains("-generation0-");
        assertThat(output).contains("inode generation", "Input/output error");
    }

    @Test
    void unsupportedBlockSizeIsRefusedBeforeAnyWrite() throws Exception {
        ByteBuffer statistics =
                ByteBuffer.allocate(BLOCK_SIZE_OFFSET + Long.BYTES).order(ByteOrder.nativeOrder());
        while (statistics.hasRemaining()) {
            statistics.putLong(128 << 10);
        }
        List<Path> paths = listPaths();

        String output =
                runChild("", "statfs", "poke_exit=@arg2=" + HexFormat.of().formatHex(statistics.array()));

        assertThat(output).contains("block size of 131072 bytes");
        // An open renames the trust marker before any other change.
        assertThat(listPaths()).isEqualTo(paths);
        checkShard(dataDirectory);
    }

    /** Applies {@code injection} to the calls on the files whose path contains {@code pathPart}. Returns the output. */
    private String runChild(String pathPart, String systemCall, String injection) throws Exception {
        List<String> options =
                new ArrayList<>(List.of("--trace=" + systemCall, "--inject=" + systemCall + ":" + injection));
        listPaths().stream()
                .filter(path -> path.toString().contains(pathPart))
                .forEach(path -> options.add("--trace-path=" + path));
        return traceChild(options);
    }

    /** Runs the child under strace with {@code options}. Returns the output. */
    private String traceChild(List<String> options) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                STRACE.toString(),
                "--follow-forks",
                "--seccomp-bpf",
                "--output=" + temporaryDirectory.resolve("trace")));
        command.addAll(options);
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--class-path=" + System.getProperty("java.class.path"),
                SystemCallFailureTest.class.getName(),
                dataDirectory.toString()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("LC_ALL", "C");
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }

    private Path findAnchor() throws IOException {
        return listPaths().stream()
                .filter(path -> path.endsWith("anchor"))
                .findFirst()
                .orElseThrow();
    }

    private List<Path> listPaths() throws IOException {
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            return paths.sorted().toList();
        }
    }

    private static void checkShard(Path path) {
        openShard(path, (_, log, store) -> {
            List<ByteString> records = new ArrayList<>();
            log.replay(records::add);
            assertThat(records).containsExactly(RECORD);
            assertThat(store.listCustomers(Digest.MIN, Digest.MAX, 2)).hasSize(1);
            assertThat(log.isDamaged() || store.isDamaged()).as("damaged").isFalse();
        });
    }

    private static void openShard(Path path, ShardTask task) {
        ShardThread thread = new ShardThread();
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false);
                SegmentedLog log = SegmentedLog.open(
                        thread.openDisk(
                                directory.listLogDirectories().getFirst().path()),
                        LogSettings.DEFAULT);
                SegmentStore store = SegmentStore.open(
                        thread.openDisk(directory.getStoreDirectory(0)), SegmentStoreSettings.DEFAULT)) {
            assertThat(directory.isUntrusted()).as("untrusted").isFalse();
            task.run(thread, log, store);
        }
    }
}
