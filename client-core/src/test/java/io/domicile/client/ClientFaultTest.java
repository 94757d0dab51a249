package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import io.domicile.transport.EventLoops;
import io.domicile.transport.TlsContexts;
import io.netty.channel.EventLoopGroup;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the client against faulty callbacks, changing credentials and slow nodes. */
@Timeout(120)
class ClientFaultTest {
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

    private LoopbackCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = new LoopbackCluster(directory);
        cluster.script = request -> {
            Response.Builder response = Response.newBuilder();
            response.getTransactionBuilder().addResultsBuilder().setVersion(1);
            return response;
        };
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"100, 85", "1, 50", "100, 1500", "1000, 6000"})
    void completesCallsThatCallbacksRetryAtTheLimit(int maxOutstandingCount, int callCount) throws Exception {
        EventLoopGroup loops = EventLoops.createGroup("application", 1);
        List<CompletableFuture<Void>> results =
                Stream.generate(CompletableFuture<Void>::new).limit(callCount).toList();
        try (DomicileClient client = cluster.createBuilder()
                .setEventLoopGroup(loops)
                .setMaxOutstandingRequests(maxOutstandingCount)
                .build()) {
            try {
                loops.execute(() -> results.forEach(result -> readUntilSuccess(client, result)));

                assertThat(CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)))
                        .succeedsWithin(Duration.ofSeconds(30));
            } finally {
                results.forEach(result -> result.cancel(false));
            }
        } finally {
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    @Test
    void timesOutCallsAfterAListenerAndTheIsolationCheckThrow() throws Exception {
        cluster.script = request ->
                Response.newBuilder().setFailure(Failure.newBuilder().setCode(FailureCode.FAILURE_CODE_MOVING));
        AtomicBoolean failsCheck = new AtomicBoolean();
        CompletableFuture<Void> listenerCalled = new CompletableFuture<>();
        try (DomicileClient client = cluster.createBuilder()
                .setRequestTimeout(Duration.ofMillis(100))
                .setIsolationCheck(() -> {
                    assertThat(failsCheck.getAndSet(false)).isFalse();
                    return false;
                })
                .build()) {
            client.transact("eu:1", List.of(Operation.get("key")), RequestOptions.DEFAULT, new ResultListener() {
                @Override
                public void handleResult(ResultView result) {}

                @Override
                public void handleError(DomicileException error) {
                    failsCheck.set(true);
                    listenerCalled.complete(null);
                    throw new AssertionError();
                }
            });
            listenerCalled.get();

            assertThat(client.get("eu:1", "key").handle((result, error) -> error))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isNotNull();
        }
    }

    @Test
    void reconnectsAfterItsFilesAreRotatedToAnotherAuthority() throws Exception {
        try (DomicileClient client =
                cluster.createBuilder().setRequestTimeout(LONG_TIMEOUT).build()) {
            client.get("eu:1", "key").get();
            cluster.rotateAuthority();

            CompletableFuture<Void> result = new CompletableFuture<Void>().orTimeout(30, TimeUnit.SECONDS);
            readUntilSuccess(client, result);
            assertThat(result).succeedsWithin(LONG_TIMEOUT);
        }
    }

    @Test
    void refusesAKeyOfAnotherCertificate() throws Exception {
        ClientBuilder builder = cluster.createBuilder()
                .setCredentials(
                        cluster.getFile("ca.pem"), cluster.getFile("operator.pem"), cluster.getFile("eu-1-0.key"));

        assertThatThrownBy(builder::build).hasMessageContainingAll("invalid_argument", "eu-1-0.key", "does not belong");
    }

    @Test
    void refusesAnExpiredCertificate() throws Exception {
        ClientBuilder builder = cluster.createBuilder();
        cluster.issueExpiredCredentials();

        assertThatThrownBy(builder::build)
                .hasMessageContainingAll("invalid_argument", "operator.pem", "expired at 2020-01-01");
    }

    @Test
    void namesTheExpiryOfARunningClientsCertificate() throws Exception {
        try (DomicileClient client = DomicileClient.builder()
                .setTlsContexts(TlsContexts.createLocal(cluster.issueExpiredCredentials()))
                .setTopology(cluster.topology, new byte[] {1})
                .build()) {
            assertThatThrownBy(() -> client.asBlocking().get("eu:1", "key"))
                    .hasMessageContaining("the certificate of operator expired at 2020-01-01");
        }
    }

    @ParameterizedTest
    @CsvSource({"operator.pem, operator.key", "operator.key, operator.pem"})
    void acceptsOneFileWithCertificateAndKey(String firstName, String secondName) throws Exception {
        ClientBuilder builder = cluster.createBuilder().setRequestTimeout(LONG_TIMEOUT);
        Path file = Files.writeString(
                cluster.getFile("combined.pem"),
                Files.readString(cluster.getFile(firstName)) + Files.readString(cluster.getFile(secondName)));

        try (DomicileClient client =
                builder.setCredentials(cluster.getFile("ca.pem"), file, file).build()) {
            assertThat(client.asBlocking().get("eu:1", "key").version()).isEqualTo(1);
        }
    }

    @Test
    void readsItsKeyFromAPipe() throws Exception {
        ClientBuilder builder = cluster.createBuilder().setRequestTimeout(LONG_TIMEOUT);
        // The process only holds the read end of the pipe, whose path is like that of a shell's process substitution.
        Process holder = new ProcessBuilder("sleep", "600").start();
        try {
            try (OutputStream pipe = holder.getOutputStream()) {
                Files.copy(cluster.getFile("operator.key"), pipe);
            }
            builder.setCredentials(
                    cluster.getFile("ca.pem"),
                    cluster.getFile("operator.pem"),
                    Path.of("/proc/" + holder.pid() + "/fd/0"));

            try (DomicileClient client = builder.build()) {
                assertThat(client.asBlocking().get("eu:1", "key").version()).isEqualTo(1);
            }
        } finally {
            holder.destroy();
        }
    }

    @Test
    void stopsASlowUploadWhenTheCustomerIsErased() throws Exception {
        cluster.frameListener = byteCount -> {
            if (byteCount >= Limits.MAX_VALUE_BYTES) {
                cluster.isResident = false;
            }
        };

        // The scripted node would accept the write if its frame arrived completely.
        assertThatThrownBy(this::uploadSlowly).isInstanceOf(DomicileException.class);
        assertThat(cluster.isResident).isFalse();
    }

    @Test
    void finishesAnUploadThatOutlastsOneConfirmation() {
        assertThatCode(this::uploadSlowly).doesNotThrowAnyException();
    }

    /** Takes at least 5 s. */
    private void uploadSlowly() throws Exception {
        try (DomicileClient client =
                cluster.createBuilder().setRequestTimeout(LONG_TIMEOUT).build()) {
            client.get("eu:1", "key").get();
            cluster.readNanosPerByte = 1_250;
            client.asBlocking().put("eu:1", "key", Contents.copyOf(new byte[Limits.MAX_VALUE_BYTES]));
        }
    }

    private static void readUntilSuccess(DomicileClient client, CompletableFuture<Void> completion) {
        client.get("eu:1", "key").whenComplete((result, error) -> {
            if (error == null) {
                completion.complete(null);
            } else if (!completion.isDone()) {
                readUntilSuccess(client, completion);
            }
        });
    }
}
