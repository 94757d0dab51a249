package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.server.VolumeInspector.Inspection;
import io.domicile.server.VolumeInspector.Overwrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolumeInspectorTest {
    @TempDir
    Path systemRoot;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ext4 /dev/sdb rw,data=ordered      | ext4                      | IN_PLACE
            xfs /dev/sdb rw,inode64            | xfs                       | IN_PLACE
            ext4 /dev/sdb rw,data=journal      | ext4 with data=journal    | OUT_OF_PLACE
            xfs /dev/sdb rw,max_open_zones=128 | xfs with max_open_zones=128 | OUT_OF_PLACE
            btrfs /dev/sdb rw,nodatacow        | btrfs                     | OUT_OF_PLACE
            zfs tank/data rw                   | zfs                       | OUT_OF_PLACE
            f2fs /dev/sdb rw                   | f2fs                      | OUT_OF_PLACE
            overlay overlay rw,upperdir=/upper | overlay                   | UNKNOWN
            nfs4 filer:/data rw                | nfs4                      | UNKNOWN
            """)
    void classifiesTheMountOfTheDevice(String mount, String expectedName, Overwrite expected) throws IOException {
        writeMountTable(mount);

        assertThat(VolumeInspector.inspectDevice("8:16", systemRoot)).contains(new Inspection(expectedName, expected));
    }

    @Test
    void findsDataJournallingThatIsADefaultOfTheSuperblock() throws IOException {
        writeMountTable("ext4 /dev/sdb rw");
        Files.createSymbolicLink(
                Files.createDirectories(systemRoot.resolve("sys/dev/block")).resolve("8:16"),
                Files.createDirectories(systemRoot.resolve("sys/devices/sdb")));
        Files.writeString(
                Files.createDirectories(systemRoot.resolve("proc/fs/ext4/sdb")).resolve("options"),
                "rw\nbarrier\ndata=journal\n");

        assertThat(VolumeInspector.inspectDevice("8:16", systemRoot))
                .contains(new Inspection("ext4 with data=journal", Overwrite.OUT_OF_PLACE));
    }

    private void writeMountTable(String mount) throws IOException {
        Files.writeString(
                Files.createDirectories(systemRoot.resolve("proc/self")).resolve("mountinfo"),
                "20 1 8:1 / / rw - ext4 /dev/sda1 rw\n21 20 8:16 / /var/lib/domicile rw shared:1 - " + mount + "\n");
    }
}
