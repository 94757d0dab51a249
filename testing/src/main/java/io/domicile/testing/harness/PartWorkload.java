package io.domicile.testing.harness;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.harness.RunLog.Check;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Records transactions across the wallets of each jurisdiction, whose sum is 0, beside scans and re-homes of their customers. */
final class PartWorkload {
    private static final int CUSTOMERS_PER_JURISDICTION = 4;
    private static final int WORKERS_PER_JURISDICTION = 2;
    private static final int MAX_THINK_MILLIS = 200;
    private static final int MIN_BALANCE = -200;
    private static final ByteString WALLET_KEY = ByteString.copyFromUtf8("wallet");

    private final RecordingClients clients;
    private final RunLog log;
    private final TaskGroup tasks;
    private volatile boolean isStopping;

    PartWorkload(RecordingClients clients, RunLog log) {
        this.clients = clients;
        this.log = log;
        tasks = new TaskGroup(log);
    }

    void startWorkers(SplittableRandom random) throws InterruptedException {
        for (String jurisdiction : clients.listJurisdictions()) {
            for (String customerId : listCustomers(jurisdiction)) {
                Request.Builder creation = Request.newBuilder().setIdempotencyKey(WALLET_KEY);
                creation.getCreateCustomerBuilder()
                        .setCustomerId(customerId)
                        .setHome(random.nextInt(Topology.REGION_COUNT));
                executeUntilSuccess(jurisdiction, customerId, creation.build(), random);
            }
            for (int index = 0; index < WORKERS_PER_JURISDICTION; index++) {
                SplittableRandom workerRandom = random.split();
                tasks.startTask(
                        "transactions across the customers of " + jurisdiction,
                        () -> runWorker(jurisdiction, workerRandom));
            }
        }
    }

    void finishWorkers(Duration timeout) throws InterruptedException {
        isStopping = true;
        tasks.joinAll(timeout);
    }

    private void runWorker(String jurisdiction, SplittableRandom random) throws InterruptedException {
        List<String> customerIds = new ArrayList<>(listCustomers(jurisdiction));
        while (!isStopping) {
            Thread.sleep(random.nextInt(MAX_THINK_MILLIS));
            Collections.shuffle(customerIds, random);
            switch (random.nextInt(10)) {
                case 0 ->
                    clients.executeRequest(
                            jurisdiction,
                            customerIds.getFirst(),
                            Request.newBuilder()
                                    .setRehome(Rehome.newBuilder().setHome(random.nextInt(Topology.REGION_COUNT)))
                                    .build(),
                            random);
                case 1, 2 -> readWallet(jurisdiction, customerIds.getFirst(), random);
                case 3, 4 -> tryCheckSum(jurisdiction, customerIds, random);
                default -> transferMoney(jurisdiction, customerIds.subList(0, random.nextInt(2, 4)), random);
            }
        }
        while (!tryCheckSum(jurisdiction, customerIds, random)) {
            Thread.sleep(MAX_THINK_MILLIS);
        }
        for (String customerId : customerIds) {
            executeUntilSuccess(
                    jurisdiction,
                    customerId,
                    Request.newBuilder()
                            .setScan(Scan.newBuilder().setLimit(Limits.MAX_SCAN_RECORDS))
                            .build(),
                    random);
        }
    }

    /** The first customer pays each of the others. */
    private void transferMoney(String jurisdiction, List<String> customerIds, SplittableRandom random)
            throws InterruptedException {
        int amount = random.nextInt(1, 100);
        ByteString name = ByteString.copyFromUtf8("ledger/" + random.nextLong());
        List<Request> parts = new ArrayList<>(
                Collections.nCopies(customerIds.size(), createPart(amount, name).build()));
        parts.set(
                0,
                createPart(-amount * (parts.size() - 1), name)
                        .setIdempotencyKey(name)
                        .build());
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            boolean isCommitted = clients.executeParts(jurisdiction, customerIds, parts, random)
                            .size()
                    == parts.size();
            log.incrementCounter(
                    isCommitted ? "transactions_across_committed" : "transactions_across_replayed_or_failed");
            // This read races with the resolve of the payer's intent.
            readWallet(jurisdiction, customerIds.getFirst(), random);
        }
    }

    private void readWallet(String jurisdiction, String customerId, SplittableRandom random)
            throws InterruptedException {
        clients.executeRequest(
                jurisdiction, customerId, createPart(0, ByteString.EMPTY).build(), random);
    }

    private boolean tryCheckSum(String jurisdiction, List<String> customerIds, SplittableRandom random) {
        List<TransactionResult> results = clients.executeParts(
                jurisdiction,
                customerIds,
                Collections.nCopies(
                        customerIds.size(), createPart(0, ByteString.EMPTY).build()),
                random);
        long sum = results.stream()
                .map(result -> result.getResults(0).getValue())
                .mapToLong(value -> value.isEmpty() ? 0 : Long.parseLong(value.toStringUtf8()))
                .sum();
        if (sum != 0) {
            log.reportViolation(
                    Check.TRANSFER, "the sum of the wallets in " + jurisdiction + " is " + sum + ", expected 0");
        }
        return !results.isEmpty();
    }

    private void executeUntilSuccess(String jurisdiction, String customerId, Request request, SplittableRandom random)
            throws InterruptedException {
        for (Response response = clients.executeRequest(jurisdiction, customerId, request, random);
                response.hasFailure();
                response = clients.executeRequest(jurisdiction, customerId, request, random)) {
            if (!CallChecker.isRetryable(response.getFailure().getCode())) {
                throw new IllegalStateException(request.getCommandCase() + " of " + customerId + " failed: "
                        + response.getFailure().getDetail());
            }
            Thread.sleep(MAX_THINK_MILLIS);
        }
    }

    /** An {@code amount} of 0 reads the wallet. */
    private static Request.Builder createPart(int amount, ByteString ledgerKey) {
        Request.Builder request = Request.newBuilder();
        Operation.Builder access =
                request.getTransactionBuilder().addOperationsBuilder().setKey(WALLET_KEY);
        if (amount != 0) {
            access.setType(OperationType.OPERATION_TYPE_ADD).setAmount(amount).setMin(MIN_BALANCE);
            request.getTransactionBuilder()
                    .addOperationsBuilder()
                    .setType(OperationType.OPERATION_TYPE_PUT)
                    .setKey(ledgerKey);
        }
        return request;
    }

    private static List<String> listCustomers(String jurisdiction) {
        return IntStream.range(0, CUSTOMERS_PER_JURISDICTION)
                .mapToObj(index -> jurisdiction + ":wallet-" + index)
                .toList();
    }
}
