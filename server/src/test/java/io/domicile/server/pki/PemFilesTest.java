package io.domicile.server.pki;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.server.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PemFilesTest {
    @Test
    void keepsTheKeyAndPermissionsOfACombinedFile(@TempDir Path directory) throws IOException {
        TestCluster cluster = new TestCluster(directory);
        Path file = cluster.getFile("eu-1-0.key");
        Path certificateFile = cluster.getFile("eu-1-0.pem");
        String keyText = Files.readString(file);
        Files.writeString(file, keyText + Files.readString(cluster.getFile("eu-2-0.pem")));
        assertThat(PemFiles.readCertificate(file)).isEqualTo(PemFiles.readCertificate(cluster.getFile("eu-2-0.pem")));

        PemFiles.replaceCertificate(file, PemFiles.readCertificate(certificateFile));

        assertThat(file).hasContent(Files.readString(certificateFile) + keyText);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
}
