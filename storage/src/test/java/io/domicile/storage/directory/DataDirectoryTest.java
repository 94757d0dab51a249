package io.domicile.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.storage.directory.DataDirectory.Stamp;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ShardThread;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.wal.CommitCycle;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SharedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    private static final Stamp STAMP = new Stamp("cluster-1", "eu", "eu-1-a", 2);

    @TempDir
    Path root;

    private Path path;

    @BeforeEach
    void formatDirectory() {
        path = root.resolve("data");
        DataDirectory.format(path, STAMP);
    }

    @Test
    void newAndReplacementDisksHaveUndamagedLogs() throws IOException {
        DataDirectory.formatReplacement(root.resolve("replacement"), STAMP, List.of(7L));

        for (String name : List.of("new", "replacement")) {
            try (DataDirectory directory = DataDirectory.open(root.resolve(name), STAMP, false)) {
                assertThat(directory.isUntrusted()).isTrue();
                assertLogIsUndamaged(directory);
            }
        }
    }

    @Test
    void formattedDirectoryStaysTrustedAndHasUndamagedLogs() throws IOException {
        assertThat(isUntrusted(path)).isFalse();
        Path renamedPath = Files.move(path, root.resolve("renamed"));

        try (DataDirectory directory = DataDirectory.open(renamedPath, STAMP, false)) {
            assertThat(directory.isUntrusted()).isFalse();
            assertThat(directory.getStoreDirectory(1)).isDirectory();
            assertLogIsUndamaged(directory);
        }
    }

    @Test
    void fourShardsShareEachLogUnlessTheLabelHasVersionOne() throws IOException {
        Stamp stamp = new Stamp("cluster-1", "eu", "eu-1-a", 5);
        try (DataDirectory directory = DataDirectory.open(root.resolve("new"), stamp, false)) {
            assertThat(directory.listLogDirectories())
                    .containsExactly(
                            new LogDirectory(root.toRealPath().resolve("new/shard-0/log"), 0, 4),
                            new LogDirectory(root.toRealPath().resolve("new/shard-4/log"), 4, 1));
        }

        String body = Files.readString(path.resolve("label")).replaceAll("(shards_per_log|checksum)=.*\n", "");
        Files.writeString(path.resolve("label"), DiskLabel.appendChecksum(body.replace("version=2", "version=1")));
        try (DataDirectory directory = DataDirectory.open(path, STAMP, false)) {
            assertThat(directory.listLogDirectories())
                    .extracting(LogDirectory::shardCount)
                    .containsExactly(1, 1);
        }
    }

    @Test
    void missingDirectoryGetsStableRandomIdAndIsUntrustedUntilMarked() {
        Path newPath = root.resolve("new");
        assertThat(DataDirectory.readDiskId(newPath)).isEmpty();
        assertThat(isUntrusted(newPath)).isTrue();
        long diskId = DataDirectory.readDiskId(newPath).orElseThrow();

        try (DataDirectory directory = DataDirectory.open(newPath, STAMP, false)) {
            assertThat(directory.getDiskId()).isEqualTo(diskId).isGreaterThan(1);
            assertThat(directory.isUntrusted()).isTrue();
            directory.markTrusted();
        }
        assertThat(isUntrusted(newPath)).isFalse();
    }

    @Test
    void secondFormatForTheSameNodeGetsAnotherId() {
        DataDirectory.format(root.resolve("second"), STAMP);

        assertThat(DataDirectory.readDiskId(root.resolve("second")).orElseThrow())
                .isNotIn(1L, DataDirectory.readDiskId(path).orElseThrow());
    }

    @Test
    void copyIsUntrusted() throws IOException {
        copyTree(path, root.resolve("copy"));

        assertThat(isUntrusted(root.resolve("copy"))).isTrue();
        assertThat(isUntrusted(root.resolve("copy"))).isTrue();
        assertThat(isUntrusted(path)).isFalse();
    }

    @Test
    void oldCopyWrittenOverTheDirectoryIsUntrusted() throws IOException {
        copyTree(path, root.resolve("backup"));
        assertThat(isUntrusted(path)).isFalse();

        copyTree(root.resolve("backup"), path);

        assertThat(isUntrusted(path)).isTrue();
    }

    @Test
    void restoredFlagLastsUntilMarked() {
        try (DataDirectory directory = DataDirectory.open(path, STAMP, true)) {
            assertThat(directory.isUntrusted()).isTrue();
        }
        assertThat(isUntrusted(path)).isTrue();
    }

    @Test
    void emptiedStoreIsUntrusted() throws IOException {
        Files.delete(path.resolve("shard-1/store/present"));

        assertThat(isUntrusted(path)).isTrue();
        assertThat(isUntrusted(path)).isTrue();
    }

    @Test
    void replacementRecordsRetiredDisks() {
        Path newPath = root.resolve("replacement");
        DataDirectory.formatReplacement(newPath, STAMP, List.of(1L, -7L));

        assertThat(DataDirectory.readRetiredDiskIds(newPath)).containsExactly(1L, -7L);
        try (DataDirectory directory = DataDirectory.open(newPath, STAMP, false)) {
            assertThat(directory.isUntrusted()).isTrue();
            assertThat(directory.getRetiredDiskIds()).containsExactly(1L, -7L);
            assertThat(directory.getDiskId()).isNotIn(1L, -7L);
        }
    }

    @Test
    void secondOpenIsRefusedUntilClose() {
        try (DataDirectory _ = DataDirectory.open(path, STAMP, false)) {
            assertThatThrownBy(() -> DataDirectory.open(path, STAMP, true)).hasMessageContaining("is locked");
        }
        assertThat(isUntrusted(path)).isFalse();
    }

    /** Only the kernel knows that the renamed directory is the locked one, as it would for another process. */
    @Test
    void secondOpenIsRefusedAfterTheLockFileIsDeleted() throws IOException {
        Path renamedPath = root.resolve("renamed");
        try (DataDirectory _ = DataDirectory.open(path, STAMP, false)) {
            Files.delete(path.resolve(DataDirectory.LOCK_NAME));
            Files.move(path, renamedPath);

            assertThatThrownBy(() -> DataDirectory.open(renamedPath, STAMP, true))
                    .hasMessageContaining("is locked");

            Files.move(renamedPath, path);
        }
        assertThat(isUntrusted(path)).isFalse();
    }

    @Test
    void otherStampIsRefusedWithoutChanges() throws IOException {
        List<Path> files = listTree(path);
        for (Stamp otherStamp : List.of(
                new Stamp("cluster-2", "eu", "eu-1-a", 2),
                new Stamp("cluster-1", "us", "eu-1-a", 2),
                new Stamp("cluster-1", "eu", "eu-2-a", 2),
                new Stamp("cluster-1", "eu", "eu-1-a", 3))) {
            assertThatThrownBy(() -> DataDirectory.open(path, otherStamp, true))
                    .isInstanceOf(DataDirectoryException.class)
                    .hasMessageContaining("belongs to " + STAMP + ", not to " + otherStamp);
        }
        assertThatThrownBy(() -> DataDirectory.format(path, STAMP)).hasMessageContaining("not empty");
        assertThat(listTree(path)).isEqualTo(files);
        assertThat(isUntrusted(path)).isFalse();
    }

    @Test
    void newerOrCorruptLabelIsRefused() throws IOException {
        Path label = path.resolve("label");
        Files.writeString(label, Files.readString(label).replace("disk_id=", "disk_id=1"));
        assertThatThrownBy(() -> isUntrusted(path)).hasMessageContaining("checksum does not match");

        Files.writeString(label, DiskLabel.appendChecksum("format_version=4\n"));
        assertThatThrownBy(() -> isUntrusted(path)).hasMessageContaining("has format version 4");
    }

    @Test
    void unrelatedDirectoryIsRefusedWithoutChanges() throws IOException {
        List<Path> files = listTree(root);

        assertThatThrownBy(() -> isUntrusted(root)).hasMessageContaining("has no label file and is not empty");
        assertThat(listTree(root)).isEqualTo(files);
    }

    private static boolean isUntrusted(Path directoryPath) {
        try (DataDirectory directory = DataDirectory.open(directoryPath, STAMP, false)) {
            return directory.isUntrusted();
        }
    }

    private static void copyTree(Path source, Path target) throws IOException {
        for (Path file : listTree(source)) {
            Path copy = target.resolve(source.relativize(file));
            if (Files.isDirectory(file)) {
                Files.createDirectories(copy);
            } else {
                Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private static List<Path> listTree(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.sorted().toList();
        }
    }

    private static void assertLogIsUndamaged(DataDirectory directory) {
        Disk disk = new ShardThread()
                .openDisk(directory.listLogDirectories().getFirst().path());
        try (SharedLog log =
                SharedLog.open(disk, LogSettings.DEFAULT, STAMP.shardCount(), CommitCycle.SINGLE_COMMITS)) {
            assertThat(log.openStream(1, Runnable::run, Scheduler.createUnpaced())
                            .isDamaged())
                    .isFalse();
        }
    }
}
