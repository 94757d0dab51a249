package io.domicile.testing.acceptance;

import static io.domicile.examples.transfer.TransferService.BALANCE_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.RequestOptions;
import io.domicile.client.RequestTrace;
import io.domicile.examples.transfer.CustomerRouter;
import io.domicile.examples.transfer.Transfer;
import io.domicile.examples.transfer.TransferService;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Runs {@code examples/transfer} against a cluster without faults. The fault harness runs it with them. */
class TransferIT {
    private static final long INITIAL_BALANCE = 1_000;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private List<DomicileClient> clients;
    private CustomerRouter router;
    private TransferService service;

    @BeforeEach
    void openClients() {
        clients = Stream.of("eu-2", "us-2", "br-2").map(CLUSTER::openClient).toList();
        router = new CustomerRouter(clients, Duration.ofMinutes(1));
        service = new TransferService(router);
    }

    @AfterEach
    void closeClients() {
        clients.forEach(DomicileClient::close);
    }

    @Test
    void repeatsTheFirstDecisionAndRefusesInvalidTransfers() throws InterruptedException {
        openAccount("eu:sender");
        openAccount("us:payee");
        Transfer accepted = new Transfer("accepted", "us:payee", "eu:sender", 500);
        Transfer declined = new Transfer("declined", "eu:sender", "us:payee", INITIAL_BALANCE + 1);

        assertThat(service.runTransfer(declined)).isFalse();
        assertThat(service.runTransfer(accepted)).isTrue();
        assertThat(service.runTransfer(accepted)).isTrue();
        assertThat(service.runTransfer(declined)).as("after a deposit").isFalse();
        assertThatThrownBy(() -> service.runTransfer(new Transfer("accepted", "us:payee", "eu:sender", 1)))
                .hasMessageContaining("another payee or amount");
        assertThatThrownBy(() -> service.runTransfer(new Transfer("clearing", "eu:sender", "us:clearing-0", 1)))
                .hasMessageContaining("clearing customer");
        assertThat(service.runTransfer(new Transfer("unknown", "eu:sender", "us:nobody", 1)))
                .isFalse();

        assertThat(readBalance("eu:sender")).isEqualTo(INITIAL_BALANCE + 500);
        assertThat(readBalance("us:payee")).isEqualTo(INITIAL_BALANCE - 500);
    }

    @Test
    void followsTheHintOfARetryableErrorOnlyToAJurisdictionWithAClient() throws InterruptedException {
        assertThat(listAttemptsAfterHint(router)).hasSize(2).doesNotHaveDuplicates();
        List<BlockingClient> attempts =
                listAttemptsAfterHint(new CustomerRouter(clients.subList(0, 1), Duration.ofMinutes(1)));
        assertThat(attempts).hasSize(2).containsOnly(attempts.getFirst());
    }

    @Test
    void declinesMissingPayeeWithoutClientOfEveryJurisdiction() throws InterruptedException {
        openAccount("eu:mistyping");
        TransferService partial = new TransferService(new CustomerRouter(clients.subList(0, 2), Duration.ofMinutes(1)));

        assertThat(partial.runTransfer(new Transfer("1", "eu:mistyping", "us:mistyped", 5)))
                .isFalse();

        assertThat(readBalance("eu:mistyping")).isEqualTo(INITIAL_BALANCE);
    }

    @Test
    void relayContinuesAfterTransferThatItCannotSettle() throws InterruptedException {
        openAccount("eu:relay-payer");
        openAccount("us:relay-payee");
        TransferService partial = new TransferService(new CustomerRouter(clients.subList(0, 2), Duration.ofMinutes(1)));
        // Each clearing customer gets one transfer of either kind, and the first sorts first.
        for (int index = 0; index < 4; index++) {
            partial.debitPayer(new Transfer("a" + index, "eu:relay-payer", "us:relay-missing", 100));
            partial.debitPayer(new Transfer("b" + index, "eu:relay-payer", "us:relay-payee", 1));
        }

        assertThatThrownBy(partial::relayOutboxes).hasMessageContaining("no client for jurisdiction br");
        long payeeBalance = readBalance("us:relay-payee");
        service.relayOutboxes();

        assertThat(payeeBalance).isEqualTo(INITIAL_BALANCE + 4);
        assertThat(readBalance("eu:relay-payer")).isEqualTo(INITIAL_BALANCE - 4);
    }

    @Test
    void relayContinuesAfterUnavailableJurisdiction() throws InterruptedException {
        for (String id : List.of(
                "eu:outage-payer", "us:outage-payee", "br:outage-payer", "eu:outage-payee", "eu:outage-emigrant")) {
            openAccount(id);
        }
        new Curl(CLUSTER, "eu-1", "admin").moveCustomer("eu:outage-emigrant", "us-1");
        // The outboxes of eu are read first, and this payee has the same issuer as the one who must be paid.
        service.debitPayer(new Transfer("0", "eu:outage-payer", "eu:outage-emigrant", 3));
        service.debitPayer(new Transfer("1", "eu:outage-payer", "us:outage-payee", 1));
        service.debitPayer(new Transfer("2", "br:outage-payer", "eu:outage-payee", 2));
        TransferService shortTimeoutService = new TransferService(new CustomerRouter(clients, Duration.ofSeconds(5)));
        CLUSTER.runLocal("kill", "us-1");
        CLUSTER.runLocal("kill", "us-3");

        assertThatThrownBy(shortTimeoutService::relayOutboxes).isInstanceOf(DomicileException.class);
        long payeeBalance = readBalance("eu:outage-payee");
        CLUSTER.startAllNodes();
        service.relayOutboxes();

        assertThat(payeeBalance).isEqualTo(INITIAL_BALANCE + 2);
        assertThat(readBalance("us:outage-payee")).isEqualTo(INITIAL_BALANCE + 1);
    }

    @Test
    void paysInsideAJurisdictionWithoutAnOutbox() throws InterruptedException {
        openAccount("eu:direct-payer");
        openAccount("eu:direct-payee");

        assertThat(service.debitPayer(new Transfer("main", "eu:direct-payer", "eu:direct-payee", 5)))
                .isTrue();

        assertThat(readBalance("eu:direct-payee")).isEqualTo(INITIAL_BALANCE + 5);
        new Curl(CLUSTER, "eu-1", "admin").moveCustomer("eu:direct-payee", "us-1");
        runMain("eu:direct-payer", "eu:direct-payee", 5).requireSuccess();
        assertThat(readBalance("eu:direct-payer")).isEqualTo(INITIAL_BALANCE - 5);
        assertThat(readBalance("eu:direct-payee")).isEqualTo(INITIAL_BALANCE + 5);
    }

    @Test
    void refundsAnErasedPayeeAndCompletesTheOtherTransfers() throws InterruptedException {
        for (String id : List.of("eu:outbox-payer", "us:outbox-erased", "us:outbox-payee")) {
            openAccount(id);
        }
        Transfer credited = new Transfer("0", "eu:outbox-payer", "us:outbox-erased", 5);
        service.runTransfer(credited);
        service.debitPayer(new Transfer("1", "eu:outbox-payer", "us:outbox-erased", 10));
        service.debitPayer(new Transfer("2", "eu:outbox-payer", "us:outbox-payee", 20));
        CLUSTER.runCommand("customer", "erase", "us:outbox-erased", "--wait").requireSuccess();

        assertThat(service.relayOutboxes()).isEqualTo(2);

        assertThat(service.runTransfer(credited))
                .as("a repeat after the erasure")
                .isTrue();
        assertThat(readBalance("us:outbox-payee")).isEqualTo(INITIAL_BALANCE + 20);
        assertThat(readBalance("eu:outbox-payer")).isEqualTo(INITIAL_BALANCE - 25);
        assertThat(service.relayOutboxes()).isZero();
    }

    @Test
    void paysOnceIfThePayeeMovesAfterAnAbandonedCredit() throws InterruptedException {
        openAccount("eu:abandoning-payer");
        openAccount("us:credited-payee");
        assertThat(service.creditPayee(new Transfer("1", "eu:abandoning-payer", "us:credited-payee", 5)))
                .isTrue();
        assertThat(readBalance("us:credited-payee")).isEqualTo(INITIAL_BALANCE + 5);
        new Curl(CLUSTER, "us-1", "admin").moveCustomer("us:credited-payee", "br-1");

        assertThat(service.relayOutboxes()).isOne();

        assertThat(readBalance("eu:abandoning-payer")).isEqualTo(INITIAL_BALANCE - 5);
        assertThat(readBalance("us:credited-payee")).isEqualTo(INITIAL_BALANCE + 5);
    }

    @Test
    void completesOpenTransferAfterThePayerIsErased() throws InterruptedException {
        openAccount("eu:closing");
        openAccount("br:heir");
        assertThat(runMain("--close", "eu:closing").stderr()).contains("the balance is not 0");
        assertThat(service.debitPayer(new Transfer("1", "eu:closing", "br:heir", INITIAL_BALANCE)))
                .isTrue();

        runMain("--close", "eu:closing").requireSuccess();
        assertThatThrownBy(() -> readBalance("eu:closing")).hasMessageContaining("customer_not_found");

        assertThat(service.relayOutboxes()).isOne();
        assertThat(readBalance("br:heir")).isEqualTo(2 * INITIAL_BALANCE);
    }

    @Test
    void keepsNoIdOfErasedPayerAbroad() throws InterruptedException {
        openAccount("eu:erased-payer");
        openAccount("us:paid-payee");
        assertThat(service.runTransfer(new Transfer("1", "eu:erased-payer", "us:paid-payee", INITIAL_BALANCE)))
                .isTrue();

        runMain("--close", "eu:erased-payer").requireSuccess();

        // A clearing customer exists only after its first transfer.
        String records = IntStream.range(0, 4)
                .mapToObj(index ->
                        CLUSTER.runCommand("export", "us:clearing-" + index).stdout())
                .collect(Collectors.joining());
        assertThat(records).contains("outcome/").doesNotContain("eu:erased-payer");
    }

    /** Release 0.4.0 has stored the outcome under the unhashed reference, and has not cleared the outbox. */
    @ParameterizedTest
    @ValueSource(strings = {"credited", "rejected"})
    void keepsOutcomeOfPreviousRelease(String outcome) throws InterruptedException {
        Transfer transfer = new Transfer("1", "eu:payer-" + outcome, "us:payee-" + outcome, 10);
        openAccount(transfer.payer());
        openAccount(transfer.payee());
        assertThat(service.debitPayer(transfer)).isTrue();
        String reference = "1/" + transfer.payer();
        String clearingId = "us:clearing-" + Math.floorMod(reference.hashCode(), 4);
        Throwable creationError = catchThrowable(
                () -> router.sendRequest(clearingId, client -> client.createCustomer(clearingId, "us-1")));
        assertThat(creationError)
                .matches(error -> error == null || error.getMessage().contains("customer_exists"));
        router.sendRequest(
                clearingId, client -> client.put(clearingId, "outcome/" + reference, Contents.ofUtf8(outcome)));
        boolean isCredited = outcome.equals("credited");

        assertThat(service.runTransfer(transfer)).isEqualTo(isCredited);

        assertThat(readBalance(transfer.payer())).isEqualTo(INITIAL_BALANCE - (isCredited ? 10 : 0));
        assertThat(readBalance(transfer.payee())).isEqualTo(INITIAL_BALANCE);
    }

    @Test
    void refusesToCloseClearingCustomer() {
        assertThatThrownBy(() -> service.closeAccount("br:clearing-0"))
                .hasMessageContaining("a clearing customer cannot be closed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"eu", "us"})
    void payerKeepsTheAmountIfTheCreditFails(String jurisdiction) throws InterruptedException {
        String payer = "eu:debited-" + jurisdiction;
        String payee = jurisdiction + ":malformed";
        openAccount(payer);
        openAccount(payee);
        router.sendRequest(payee, client -> client.put(payee, BALANCE_KEY, Contents.ofUtf8("100\n")));

        assertThat(runMain(payer, payee, 250).exitCode()).isOne();

        router.sendRequest(payee, client -> client.put(payee, BALANCE_KEY, Contents.ofUtf8("0")));
        assertThat(service.runTransfer(new Transfer("main", payer, payee, 250)))
                .as("after a repair")
                .isFalse();
        assertThat(List.of(readBalance(payer), readBalance(payee))).containsExactly(INITIAL_BALANCE, 0L);
    }

    @Test
    void findsMovedCustomerWhileItsIssuerIsUnavailable() throws InterruptedException {
        openAccount("eu:emigrant");
        new Curl(CLUSTER, "eu-1", "admin").moveCustomer("eu:emigrant", "us-1");
        List<BlockingClient> attempts = new ArrayList<>();

        Contents balance = router.sendRequest("eu:emigrant", client -> {
            attempts.add(client);
            if (client == attempts.getFirst()) {
                throw new DomicileException(ErrorCode.UNAVAILABLE, "the issuer is down");
            }
            return client.get("eu:emigrant", BALANCE_KEY).value();
        });

        assertThat(balance.parseLong()).isEqualTo(INITIAL_BALANCE);
    }

    private static CommandResult runMain(String payer, String payee, long amount) {
        return runMain("main", payer, payee, Long.toString(amount));
    }

    private static CommandResult runMain(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-jar",
                System.getProperty("domicile.home") + "/examples/transfer/target/transfer.jar"));
        command.addAll(List.of(arguments));
        for (String region : List.of("eu-1", "us-1", "br-1")) {
            command.add(
                    CLUSTER.getCredentialFile(region, "app", "ca").getParent().toString());
            command.add(CLUSTER.getNodeField(region, "endpoint"));
        }
        return CommandResult.runCommand(command);
    }

    /** Returns the client of each attempt, if the first fails like an isolated replica with the hint us. */
    private static List<BlockingClient> listAttemptsAfterHint(CustomerRouter router) throws InterruptedException {
        Failure failure = Failure.newBuilder()
                .setCode(FailureCode.FAILURE_CODE_UNAVAILABLE)
                .setHintJurisdiction("us")
                .build();
        RequestTrace trace = new DomicileException(ErrorCode.UNAVAILABLE, "").getTrace();
        List<BlockingClient> attempts = new ArrayList<>();
        return router.sendRequest("eu:hinted", client -> {
            attempts.add(client);
            if (attempts.size() == 1) {
                throw ReflectionSupport.newInstance(DomicileException.class, failure, trace);
            }
            return attempts;
        });
    }

    private void openAccount(String customerId) throws InterruptedException {
        String home = customerId.substring(0, 2) + "-1";
        router.sendRequest(
                customerId,
                client -> client.createCustomer(customerId, home, RequestOptions.withIdempotencyKey("create")));
        router.sendRequest(
                customerId,
                client -> client.put(customerId, BALANCE_KEY, Contents.ofUtf8(Long.toString(INITIAL_BALANCE))));
    }

    private long readBalance(String customerId) throws InterruptedException {
        return router.sendRequest(customerId, client -> client.get(customerId, BALANCE_KEY))
                .value()
                .parseLong();
    }
}
