package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Request;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.audit.AuditLog;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another process locks the audit files of node eu-1-0, which blocks its writes as a hung disk does. */
class AuditTimeoutTest extends ClusterFixture {
    private Process lockHolder;

    /** Locks the files in directory {@code arguments[0]} until its input ends. The date may change meanwhile. */
    static void main(String[] arguments) throws IOException {
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        try (FileChannel _ = lockFile(arguments[0], today);
                FileChannel _ = lockFile(arguments[0], today.plusDays(1))) {
            System.out.println();
            System.in.readAllBytes();
        }
    }

    @BeforeEach
    void blockAuditLog() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        lockHolder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--class-path=" + System.getProperty("java.class.path"),
                        AuditTimeoutTest.class.getName(),
                        cluster.getFile("eu-1-0").resolve("audit").toString())
                .start();
        assertThat(lockHolder.inputReader().lines().anyMatch(String::isEmpty)).isTrue();
    }

    @AfterEach
    void unblockAuditLog() throws IOException, InterruptedException {
        lockHolder.getOutputStream().close();
        assertThat(lockHolder.waitFor()).isZero();
    }

    @Test
    void adminRequestIsRefusedAndDoesNotRunLater() throws IOException, InterruptedException {
        assertThat(parseBody(503, revokeUser("abandoned")).toString()).contains(AuditLog.FAILURE_DETAIL);

        unblockAuditLog();

        assertThat(parseBody(200, revokeUser("later")).toString())
                .contains("later")
                .doesNotContain("abandoned");
    }

    @Test
    void orderOnTheClientPortIsRefused() throws IOException {
        try (ProtocolConnection admin = new ProtocolConnection(nodes, "eu-admin")) {
            Request.Builder order = Request.newBuilder()
                    .setRetireDisk(Holder.newBuilder().setNodeId(2).setDiskId(7));

            assertThat(admin.sendRequest(order).getFailure().getDetail()).isEqualTo(AuditLog.FAILURE_DETAIL);
        }
    }

    private HttpResponse<String> revokeUser(String name) throws IOException, InterruptedException {
        byte[] body = StrictJson.encode(new AdminRequest.RevokeUser(new Topology.User("eu-1", name)));
        return nodes.sendRequest("eu-admin", "POST", "/v1/admin", new String(body, UTF_8));
    }

    private static FileChannel lockFile(String directory, LocalDate date) throws IOException {
        FileChannel channel = FileChannel.open(
                Path.of(directory, date + ".jsonl"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }
}
