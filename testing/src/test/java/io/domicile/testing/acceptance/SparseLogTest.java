package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.storage.disk.ShardThread;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SegmentedLog;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log on a full volume writes to its preallocated space, so a hole in that space stops the node. */
class SparseLogTest {
    @Test
    void openAllocatesSegmentsThatCopyHasMadeSparse(@TempDir Path directory) throws IOException, InterruptedException {
        ShardThread shardThread = new ShardThread();
        Path original = Files.createDirectory(directory.resolve("original"));
        Path copy = directory.resolve("copy");
        SegmentedLog.format(shardThread.openDisk(original), LogSettings.DEFAULT);
        try (SegmentedLog log = SegmentedLog.open(shardThread.openDisk(original), LogSettings.DEFAULT)) {
            shardThread.runUntil(() -> {
                log.flush();
                return log.hasHeadroomFor(LogSettings.DEFAULT.headroomBytes());
            });
        }
        Process copier =
                new ProcessBuilder("cp", "-r", "--sparse=always", original.toString(), copy.toString()).start();
        assertThat(copier.waitFor()).isZero();
        assertThat(readAllocatedBytes(copy)).isLessThan(LogSettings.DEFAULT.segmentBytes());

        SegmentedLog.open(shardThread.openDisk(copy), LogSettings.DEFAULT).close();

        long allocatedBytes = readAllocatedBytes(copy);
        assertThat(allocatedBytes).isGreaterThanOrEqualTo(LogSettings.DEFAULT.reserveBytes());
    }

    private static long readAllocatedBytes(Path directory) throws IOException {
        try (BufferedReader output = new ProcessBuilder("du", "-s", "--block-size=1", directory.toString())
                .start()
                .inputReader()) {
            return Long.parseLong(output.readLine().split("\t")[0]);
        }
    }
}
