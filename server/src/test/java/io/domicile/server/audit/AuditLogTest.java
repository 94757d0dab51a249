package io.domicile.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
    @TempDir
    Path directory;

    /** A child process that appends like another node, and is slow between reading the size and writing. */
    static void main(String[] arguments) throws IOException, InterruptedException {
        try (FileChannel channel =
                FileChannel.open(Path.of(arguments[0]), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            long size = channel.size();
            System.out.println();
            Thread.sleep(1_500);
            channel.write(StandardCharsets.UTF_8.encode("{}\n"), size);
        }
    }

    @Test
    void waitsForAnotherNodeThatAppendsToTheSameFile() throws IOException, InterruptedException {
        Process otherNode = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--class-path=" + System.getProperty("java.class.path"),
                        AuditLogTest.class.getName(),
                        directory
                                .resolve(LocalDate.now(ZoneOffset.UTC) + ".jsonl")
                                .toString())
                .start();
        assertThat(otherNode.inputReader().lines().anyMatch(String::isEmpty)).isTrue();
        try (AuditLog log = new AuditLog(directory, "eu-1-0")) {
            recordErasure(log, "alice").join();
        }
        assertThat(otherNode.waitFor()).isZero();

        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.sorted().toList()) {
                lines.addAll(Files.readAllLines(file));
            }
        }
        assertThat(lines).hasSize(2).startsWith("{}");
        assertThat(lines.getLast()).startsWith("{\"format_version\":1,");
    }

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
