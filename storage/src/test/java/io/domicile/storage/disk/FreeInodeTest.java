package io.domicile.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeInodeTest {
    @Test
    void reportsNoSpaceWithoutFreeInode(@TempDir Path directory) throws IOException, InterruptedException {
        // The root directory takes the other inode.
        assumeTrue(
                runCommand("mount", "-t", "tmpfs", "-o", "size=1m,nr_inodes=2", "tmpfs", directory.toString()) == 0,
                "This machine cannot mount a tmpfs");
        try {
            Disk disk = FileDisk.openReadOnly(directory);
            assertThat(disk.getUsableBytes()).isPositive();

            Files.createFile(directory.resolve("empty"));

            assertThat(disk.getUsableBytes()).isZero();
        } finally {
            runCommand("umount", "--lazy", directory.toString());
        }
    }

    private static int runCommand(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor();
    }
}
