package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.Main;
import io.domicile.cli.console.Console;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code export} during transfers between its customers. Only jurisdiction eu has a backup agent. */
class ExportCutIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1,us=1");

    private static final AtomicBoolean HAS_AGENT = new AtomicBoolean();

    /** The transfer runs at the first output, when the command has read the payer, but not the payee. */
    @ParameterizedTest
    @CsvSource({"eu, '', 0, 0 0", "us, '', 1, 0", "us, --separate-states, 0, 0 10"})
    void exportsHalfOfTransferOnlyWithSeparateStates(
            String jurisdiction, String option, int expectedExitCode, String expectedBalances) throws IOException {
        addAgent();
        List<String> customerIds = List.of(jurisdiction + ":payer" + option, jurisdiction + ":payee" + option);
        try (DomicileClient connection = CLUSTER.openClient(jurisdiction + "-1")) {
            BlockingClient client = connection.asBlocking();
            for (String customerId : customerIds) {
                createAccount(client, customerId);
                for (int index = 0; index < 4; index++) {
                    client.put(customerId, "document-" + index, Contents.ofUtf8("x".repeat(1 << 20)));
                }
            }
            ByteArrayOutputStream output = new ByteArrayOutputStream() {
                @Override
                public synchronized void write(byte[] bytes, int offset, int length) {
                    if (size() == 0) {
                        sendTransfer(client, customerIds.getFirst(), customerIds.getLast());
                    }
                    super.write(bytes, offset, length);
                }
            };
            ByteArrayOutputStream errors = new ByteArrayOutputStream();
            List<String> arguments = new ArrayList<>(List.of("export", "--dir=" + CLUSTER.getDirectory(), option));
            arguments.remove("");
            arguments.addAll(customerIds);

            int exitCode = Main.runCommand(
                    new Console(
                            InputStream.nullInputStream(),
                            new PrintStream(output, true, UTF_8),
                            new PrintStream(errors, true, UTF_8)),
                    arguments.toArray(String[]::new));

            assertThat(exitCode).as("%s", errors).isEqualTo(expectedExitCode);
            assertThat(parseBalances(output.toString(UTF_8)).mapToObj(Long::toString))
                    .containsExactly(expectedBalances.split(" "));
            assertThat(errors.toString(UTF_8).contains("line 2: the customer has changed during the export"))
                    .isEqualTo(expectedExitCode != 0);
        }
    }

    /** Every tenth transfer goes to a new customer. */
    @Test
    void balancesOfAllResidentsAddUpUnderLoad() throws IOException {
        addAgent();
        AtomicBoolean isStopped = new AtomicBoolean();
        AtomicInteger transferCount = new AtomicInteger();
        try (DomicileClient connection = CLUSTER.openClient("eu-1")) {
            BlockingClient client = connection.asBlocking();
            IntStream.range(0, 200).forEach(index -> createAccount(client, "eu:account-" + index));
            CompletableFuture<?> load = CompletableFuture.runAsync(
                    () -> {
                        for (Random random = new Random(1); !isStopped.get(); transferCount.incrementAndGet()) {
                            String payeeId = "eu:account-" + random.nextInt(100, 200);
                            if (transferCount.get() % 10 == 0) {
                                payeeId = "eu:new-" + transferCount.get();
                                createAccount(client, payeeId);
                            }
                            sendTransfer(client, "eu:account-" + random.nextInt(100), payeeId);
                        }
                    },
                    Thread::startVirtualThread);
            try {
                for (int round = 0; round < 5; round++) {
                    int initialCount = transferCount.get();

                    String exported = CLUSTER.runCommand("export", "--all", "--region=eu-1")
                            .requireSuccess()
                            .stdout();

                    assertThat(transferCount.get()).isGreaterThan(initialCount);
                    assertThat(parseBalances(exported).count()).isGreaterThanOrEqualTo(200);
                    assertThat(parseBalances(exported).sum()).isZero();
                }
            } finally {
                isStopped.set(true);
                load.join();
            }
        }
    }

    private static void addAgent() {
        if (!HAS_AGENT.getAndSet(true)) {
            CLUSTER.runLocal("add-backup", "eu");
        }
    }

    private static void createAccount(BlockingClient client, String customerId) {
        client.createCustomer(customerId, client.getRegion());
        client.put(customerId, "balance", Contents.ofUtf8("0"));
    }

    private static void sendTransfer(BlockingClient client, String payerId, String payeeId) {
        client.transactAcross(List.of(
                Part.of(payerId, Operation.add("balance", -10)), Part.of(payeeId, Operation.add("balance", 10))));
    }

    private static LongStream parseBalances(String lines) throws IOException {
        return ClusterExtension.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll().stream()
                .filter(line -> line.path("key").asText().equals("balance"))
                .mapToLong(line -> line.required("value").asLong());
    }
}
