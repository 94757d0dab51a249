package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Role;
import io.domicile.server.metrics.Logging;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class NodeCertificatesTest extends ClusterFixture {
    @Test
    void signsWithTheLastValidFiles() throws IOException, CertificateEncodingException {
        NodeCertificates certificates = new NodeSetup(nodes.createConfig("eu-1-0")).certificates;
        ByteString original = readCertificateBytes();

        Files.copy(cluster.getFile("eu-2-0.pem"), cluster.getFile("eu-1-0.pem"), StandardCopyOption.REPLACE_EXISTING);
        certificates.reloadChangedFiles(Instant.now());
        assertThat(certificates.hasRejectedFiles()).isTrue();
        Files.delete(cluster.getFile("eu-1-0.key"));
        certificates.reloadChangedFiles(Instant.now());
        assertThat(certificates.sign(ByteString.EMPTY).getCertificate()).isEqualTo(original);

        cluster.issueNodeCertificate("eu-1-0", Duration.ofDays(90));
        certificates.reloadChangedFiles(Instant.now());
        assertThat(certificates.hasRejectedFiles()).isFalse();
        assertThat(certificates.sign(ByteString.EMPTY).getCertificate())
                .isEqualTo(readCertificateBytes())
                .isNotEqualTo(original);
    }

    @Test
    void adoptsARejectedCertificateOnceItIsValid() throws IOException, CertificateEncodingException {
        NodeCertificates certificates = new NodeSetup(nodes.createConfig("eu-1-0")).certificates;
        cluster.issueNodeCertificate("eu-1-0", Duration.ofDays(90));
        Instant notBefore = PemFiles.readCertificate(cluster.getFile("eu-1-0.pem"))
                .getNotBefore()
                .toInstant();
        certificates.reloadChangedFiles(notBefore.minusSeconds(1));
        assertThat(certificates.hasRejectedFiles()).isTrue();

        certificates.reloadChangedFiles(notBefore);

        assertThat(certificates.hasRejectedFiles()).isFalse();
        assertThat(certificates.sign(ByteString.EMPTY).getCertificate()).isEqualTo(readCertificateBytes());
    }

    @Test
    void warnsThirtyDaysBeforeExpiryWithoutRepeatingItself() throws IOException {
        cluster.issueNodeCertificate("eu-1-0", Duration.ofDays(40));
        NodeCertificates certificates = new NodeSetup(nodes.createConfig("eu-1-0")).certificates;
        Logging.configureLog(cluster.getFile("expiry.log"), "warn");
        Instant now = Instant.now();

        certificates.warnBeforeExpiry(now.plus(Duration.ofDays(9)));
        certificates.warnBeforeExpiry(now.plus(Duration.ofDays(11)));
        certificates.warnBeforeExpiry(now.plus(Duration.ofDays(11)).plusSeconds(1));

        Logging.closeLog();
        assertThat(Files.readString(cluster.getFile("expiry.log"))).containsOnlyOnce("Certificate 'node' expires at");
    }

    @Test
    void aRunningNodePresentsARenewedCertificateAndTrustsAnAddedAuthority() throws IOException, InterruptedException {
        nodes.formatDirectory("eu-1-0", "eu-1-0");
        nodes.markSecretVerified("eu-1-0");
        nodes.startNode("eu-1-0");
        CertificateAuthority successor = CertificateAuthority.create("test", "eu");
        successor.write(cluster.getFile("next-ca.pem"), cluster.getFile("next-ca.key"));
        successor
                .issueUserCredential("eu-1", Role.APP, "next", CertificateAuthority.DEFAULT_VALIDITY)
                .write(cluster.getFile("eu-next.pem"), cluster.getFile("eu-next.key"));
        assertThatThrownBy(() -> nodes.openClient("eu-next")).hasMessageContaining("no endpoint accepted");

        Files.write(
                cluster.getFile("eu-ca.pem"),
                Files.readAllBytes(cluster.getFile("next-ca.pem")),
                StandardOpenOption.APPEND);
        cluster.issueNodeCertificate("eu-1-0", Duration.ofDays(90));
        X509Certificate renewed = PemFiles.readCertificate(cluster.getFile("eu-1-0.pem"));
        String expiry = "{certificate=\"node\"} "
                + (double) renewed.getNotAfter().toInstant().getEpochSecond();
        nodes.pollUntil("eu-app", "/metrics", response -> response.body().contains(expiry));

        assertThat(nodes.openClient("eu-next").getJurisdiction()).isEqualTo("eu");
        assertThat(nodes.sendRequest("eu-next", "GET", "/healthz", "")
                        .sslSession()
                        .orElseThrow()
                        .getPeerCertificates())
                .startsWith(renewed);
    }

    private ByteString readCertificateBytes() throws IOException, CertificateEncodingException {
        return ByteString.copyFrom(
                PemFiles.readCertificate(cluster.getFile("eu-1-0.pem")).getEncoded());
    }
}
