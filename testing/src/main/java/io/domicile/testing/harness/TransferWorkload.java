package io.domicile.testing.harness;

import static io.domicile.examples.transfer.TransferService.BALANCE_KEY;

import io.domicile.cli.connection.Router;
import io.domicile.client.Move;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.examples.transfer.CustomerRouter;
import io.domicile.examples.transfer.Transfer;
import io.domicile.examples.transfer.TransferService;
import io.domicile.testing.harness.RunLog.Check;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs {@code examples/transfer} between customers who keep moving, and checks that it neither loses nor doubles money.
 * Its calls are not part of the history.
 */
final class TransferWorkload {
    private static final long INITIAL_BALANCE = 1_000;
    private static final int MAX_AMOUNT = 50;
    private static final int WORKER_COUNT = 4;
    private static final int MAX_THINK_MILLIS = 1_000;
    private static final Duration MOVE_POLL_INTERVAL = Duration.ofMillis(500);

    /** Outlasts every fault. */
    private static final Duration STEP_TIMEOUT = FaultTest.RECOVERY_TIMEOUT.multipliedBy(5);

    private final RecordingClients clients;
    private final RunLog log;
    private final TaskGroup tasks;
    private final SplittableRandom random;
    private final CustomerRouter router;
    private final TransferService service;
    private final List<String> customerIds;
    private final Map<String, Long> expectedBalances = new ConcurrentHashMap<>();
    private volatile boolean isStopping;

    TransferWorkload(RecordingClients clients, RunLog log, SplittableRandom random) {
        this.clients = clients;
        this.log = log;
        this.random = random;
        tasks = new TaskGroup(log);
        router = new CustomerRouter(
                clients.listJurisdictions().stream()
                        .map(jurisdiction -> clients.chooseAdminClient(jurisdiction, random))
                        .toList(),
                STEP_TIMEOUT);
        service = new TransferService(router);
        customerIds = clients.listJurisdictions().stream()
                .map(jurisdiction -> jurisdiction + ":transfer")
                .toList();
    }

    /** Opens one account per jurisdiction, and starts the transfers and the moves of the first customer. */
    void startTransfers() throws InterruptedException {
        for (String customerId : customerIds) {
            router.sendRequest(
                    customerId,
                    client -> client.createCustomer(
                            customerId,
                            Router.getIssuer(customerId) + "-1",
                            RequestOptions.withIdempotencyKey("create")));
            router.sendRequest(
                    customerId,
                    client -> client.transact(
                            customerId,
                            List.of(Operation.add(BALANCE_KEY, INITIAL_BALANCE)),
                            RequestOptions.withIdempotencyKey("deposit")));
            expectedBalances.put(customerId, INITIAL_BALANCE);
        }
        for (int index = 0; index < WORKER_COUNT; index++) {
            String workerName = "transfers-" + index;
            SplittableRandom workerRandom = random.split();
            tasks.startTask(workerName, () -> runTransfers(workerName, workerRandom));
        }
        SplittableRandom moverRandom = random.split();
        tasks.startTask("moves of the transferring customer", () -> runMoves(customerIds.getFirst(), moverRandom));
    }

    /** Ends the transfers, completes the abandoned ones, and compares the balances. */
    void finishTransfers(Duration timeout) throws InterruptedException {
        isStopping = true;
        tasks.joinAll(timeout);
        tasks.startTask("final check of the transfers", this::checkBalances);
        tasks.joinAll(timeout);
    }

    /** Abandons half of the transfers after the debit or the credit, as a crash of the application would. */
    private void runTransfers(String workerName, SplittableRandom random) throws InterruptedException {
        for (int index = 0; !isStopping; index++) {
            int payerIndex = random.nextInt(customerIds.size());
            Transfer transfer = new Transfer(
                    workerName + "-" + index,
                    customerIds.get(payerIndex),
                    customerIds.get((payerIndex + random.nextInt(1, customerIds.size())) % customerIds.size()),
                    random.nextLong(1, MAX_AMOUNT));
            boolean accepted = switch (index % 4) {
                case 0 -> service.debitPayer(transfer);
                case 1 -> service.creditPayee(transfer);
                default -> service.runTransfer(transfer);
            };
            if (index % 4 == 2 && service.runTransfer(transfer) != accepted) {
                log.reportViolation(Check.TRANSFER, "the repeat of transfer " + transfer.id() + " had another result");
            } else if (index % 4 == 3) {
                // Races with the other workers.
                service.relayOutboxes();
            }
            if (accepted) {
                expectedBalances.merge(transfer.payer(), -transfer.amount(), Long::sum);
                expectedBalances.merge(transfer.payee(), transfer.amount(), Long::sum);
                log.incrementCounter("transfers_accepted");
            }
            Thread.sleep(random.nextInt(MAX_THINK_MILLIS));
        }
    }

    private void runMoves(String customerId, SplittableRandom random) throws InterruptedException {
        String residence = Router.getIssuer(customerId);
        while (!isStopping) {
            String destination = clients.chooseJurisdiction(random);
            if (destination.equals(residence)) {
                continue;
            }
            // Only the source knows the move, also after the cutover.
            CustomerRouter source =
                    new CustomerRouter(List.of(clients.chooseAdminClient(residence, random)), STEP_TIMEOUT);
            String home = clients.chooseRegion(destination, random);
            Move move = source.sendRequest(customerId, client -> client.startMove(customerId, home));
            String moveId = move.moveId();
            while (move.state() != Move.State.DONE && move.state() != Move.State.ABORTED) {
                Thread.sleep(MOVE_POLL_INTERVAL);
                move = source.sendRequest(customerId, client -> client.getMove(moveId));
            }
            if (move.state() == Move.State.DONE) {
                residence = destination;
                log.incrementCounter("transfer_moves_done");
            }
        }
    }

    private void checkBalances() throws InterruptedException {
        service.relayOutboxes();
        if (service.relayOutboxes() != 0) {
            log.reportViolation(Check.TRANSFER, "a relay left transfers in an outbox");
        }
        for (String customerId : customerIds) {
            long expected = Objects.requireNonNull(expectedBalances.get(customerId));
            long actual = router.sendRequest(customerId, client -> client.get(customerId, BALANCE_KEY))
                    .value()
                    .parseLong();
            if (actual != expected || actual < 0) {
                log.reportViolation(
                        Check.TRANSFER,
                        "%s has balance %d; the accepted transfers give %d".formatted(customerId, actual, expected));
            }
        }
    }
}
