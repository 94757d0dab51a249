package io.domicile.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
    @TempDir
    Path directory;

    @Test
    void startsANewLineAfterATornOneAndEscapesNames() throws IOException {
        // The date may change during the test.
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        List<Path> files =
                List.of(directory.resolve(today + ".jsonl"), directory.resolve(today.plusDays(1) + ".jsonl"));
        for (Path file : files) {
            Files.writeString(file, "{\"torn");
        }

        try (AuditLog log = new AuditLog(directory, "eu-1-0")) {
            recordErasure(log, "a\"b").join().recordResult("accepted", "id-1");
        }

        List<String> lines = new ArrayList<>();
        for (Path file : files) {
            lines.addAll(Files.readAllLines(file));
        }
        lines.removeIf("{\"torn"::equals);
        assertThat(lines).hasSize(2).allMatch(line -> line.startsWith("{\"format_version\":1,"));
        assertThat(lines.getFirst()).contains("\"user\":\"a\\\"b\"", "\"action\":\"erase\"");
        assertThat(lines.getLast()).endsWith("\"outcome\":\"accepted\",\"move_id\":\"id-1\"}");
    }

    @Test
    void failsOrdersOnlyWhileItCannotWrite() throws IOException {
        try (AuditLog log = new AuditLog(directory.resolve("audit"), "eu-1-0")) {
            Files.delete(directory.resolve("audit"));
            assertThatThrownBy(recordErasure(log, "alice")::join).hasCauseInstanceOf(IOException.class);

            Files.createDirectory(directory.resolve("audit"));
            recordErasure(log, "alice").join();
            assertThat(log.getFailureCount()).isEqualTo(1);
        }
    }

    private static CompletableFuture<AuditLog.RecordedOrder> recordErasure(AuditLog log, String userName) {
        return log.recordOrder(
                new Identity("test", "eu", "eu-1", Role.ADMIN, userName),
                AuditLog.Protocol.HTTP,
                Order.describeErasure(new Digest(1, 2)));
    }
}
