package io.domicile.testing.harness;

import io.domicile.client.Move;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StartMove;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs a fixed number of customers, each from creation through traffic, re-homes and moves to erasure. */
final class Workload {
    private static final int TRAFFIC_THREADS_PER_CUSTOMER = 2;
    private static final int MAX_THINK_MILLIS = 150;
    private static final int MAX_PLACEMENT_DELAY_MILLIS = 1500;
    private static final int MAX_PAYMENT_ATTEMPTS = 4;
    private static final int LARGE_CUSTOMER_DOCUMENT_COUNT = 16;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    /** The collaborators that all customers share. */
    record Services(
            RecordingClients clients, AllowedSets allowedSets, MoveChecker moveChecker, TaskGroup tasks, RunLog log) {}

    private final Services services;
    private final RecordingClients clients;
    private final AtomicInteger nextCustomerIndex = new AtomicInteger();
    private final Map<Integer, String> finalResidences = new ConcurrentHashMap<>();
    private volatile boolean isStopping;

    Workload(Services services) {
        this.services = services;
        clients = services.clients();
    }

    /** Starts {@code customerCount} customers. An erased one is replaced. */
    void startCustomers(int customerCount, SplittableRandom random) {
        for (int count = 0; count < customerCount; count++) {
            SplittableRandom customerRandom = random.split();
            services.tasks().startTask("customer lifecycle", () -> {
                while (!isStopping) {
                    runCustomer(customerRandom);
                }
            });
        }
    }

    /** Makes each customer end with a write and a full scan, and returns their jurisdictions by customer index. */
    Map<Integer, String> finishCustomers(Duration timeout) throws InterruptedException {
        isStopping = true;
        services.tasks().joinAll(timeout);
        return Map.copyOf(finalResidences);
    }

    private void runCustomer(SplittableRandom random) throws InterruptedException {
        TestCustomer customer = createCustomer(random);
        AtomicBoolean hasTraffic = new AtomicBoolean(true);
        List<Thread> trafficThreads = new ArrayList<>();
        for (int count = 0; count < TRAFFIC_THREADS_PER_CUSTOMER; count++) {
            SplittableRandom trafficRandom = random.split();
            trafficThreads.add(services.tasks()
                    .startTask(
                            "traffic of customer " + customer.getIndex(),
                            () -> runTraffic(customer, hasTraffic, trafficRandom)));
        }
        CustomerMover mover = new CustomerMover(services, customer, random);
        try {
            while (!isStopping && mover.canMove() && random.nextInt(20) != 0) {
                Thread.sleep(random.nextInt(MAX_PLACEMENT_DELAY_MILLIS));
                if (random.nextInt(3) == 0) {
                    Rehome.Builder rehome = Rehome.newBuilder().setHome(random.nextInt(Topology.REGION_COUNT));
                    clients.executeRequest(
                            mover.getResidence(),
                            customer,
                            Request.newBuilder().setRehome(rehome).build(),
                            random);
                } else {
                    mover.moveCustomer();
                }
            }
            if (!isStopping) {
                eraseCustomer(customer, mover, random);
                return;
            }
        } finally {
            hasTraffic.set(false);
        }
        for (Thread thread : trafficThreads) {
            thread.join();
        }
        // A second deposit cannot fail its conditions, so it shows that the customer accepts writes again.
        executeUntilSuccess(
                mover.getResidence(), customer, new RequestGenerator(customer, random).createDeposit(0), random);
        scanAllRecords(mover.getResidence(), customer, random);
        finalResidences.put(customer.getIndex(), mover.getResidence());
    }

    private TestCustomer createCustomer(SplittableRandom random) throws InterruptedException {
        String issuer = clients.chooseJurisdiction(random);
        TestCustomer customer = new TestCustomer(nextCustomerIndex.getAndIncrement(), issuer);
        services.allowedSets().openGrant(customer.getIndex(), issuer);
        Request creation = Request.newBuilder()
                .setIdempotencyKey(customer.createIdempotencyKey())
                .setCreateCustomer(CreateCustomer.newBuilder()
                        .setCustomerId(customer.getId())
                        .setHome(random.nextInt(Topology.REGION_COUNT)))
                .build();
        executeUntilSuccess(issuer, customer, creation, random);
        int documentCount = random.nextInt(8) == 0 ? LARGE_CUSTOMER_DOCUMENT_COUNT : 0;
        executeUntilSuccess(
                issuer, customer, new RequestGenerator(customer, random).createDeposit(documentCount), random);
        return customer;
    }

    /** Erases the customer under traffic, which continues for a while and must find it absent. */
    private void eraseCustomer(TestCustomer customer, CustomerMover mover, SplittableRandom random)
            throws InterruptedException {
        scanAllRecords(mover.getResidence(), customer, random);
        AllowedSets.Grant grant = services.allowedSets().openGrant(customer.getIndex(), AllowedSets.NO_JURISDICTION);
        Request request = Request.newBuilder()
                .setStartMove(StartMove.getDefaultInstance())
                .build();
        Response response = executeUntilSuccess(mover.getResidence(), customer, request, random);
        mover.watchMove(response.getMove().getMoveId(), Move.State.ERASING, grant);
        Thread.sleep(random.nextLong(2 * Limits.RESIDENCE_WINDOW_MILLIS));
    }

    /** Acts like an application that knows only the hints it gets, and sometimes asks a wrong jurisdiction. */
    private void runTraffic(TestCustomer customer, AtomicBoolean hasTraffic, SplittableRandom random)
            throws InterruptedException {
        RequestGenerator generator = new RequestGenerator(customer, random);
        String jurisdiction = customer.getIssuer();
        while (hasTraffic.get()) {
            Thread.sleep(random.nextInt(MAX_THINK_MILLIS));
            if (random.nextInt(20) == 0) {
                jurisdiction = clients.chooseJurisdiction(random);
            }
            Request request = generator.createRandomRequest();
            int attemptCount = request.getIdempotencyKey().isEmpty() ? 1 : MAX_PAYMENT_ATTEMPTS;
            for (int attempt = 0; attempt < attemptCount && hasTraffic.get(); attempt++) {
                Response response = clients.executeRequest(jurisdiction, customer, request, random);
                generator.observeResponse(request, response);
                if (response.getFailure().getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION) {
                    String hint = response.getFailure().getHintJurisdiction();
                    jurisdiction = hint.isEmpty() ? customer.getIssuer() : hint;
                } else if (!isRetryable(response)) {
                    break;
                }
            }
        }
    }

    private void scanAllRecords(String jurisdiction, TestCustomer customer, SplittableRandom random)
            throws InterruptedException {
        Scan.Builder scan = Scan.newBuilder().setLimit(Limits.MAX_SCAN_RECORDS);
        while (true) {
            ScanResult page = executeUntilSuccess(
                            jurisdiction,
                            customer,
                            Request.newBuilder().setScan(scan).build(),
                            random)
                    .getScan();
            if (!page.getHasMore()) {
                return;
            }
            scan.setAfterKey(page.getRecordsList().getLast().getKey());
        }
    }

    private Response executeUntilSuccess(
            String jurisdiction, TestCustomer customer, Request request, SplittableRandom random)
            throws InterruptedException {
        while (true) {
            Response response = clients.executeRequest(jurisdiction, customer, request, random);
            if (!response.hasFailure()) {
                return response;
            }
            String description = "%s of customer %d in %s failed with %s: %s"
                    .formatted(
                            request.getCommandCase(),
                            customer.getIndex(),
                            jurisdiction,
                            response.getFailure().getCode(),
                            response.getFailure().getDetail());
            if (!isRetryable(response)) {
                throw new IllegalStateException(description);
            }
            Thread.currentThread().setName(description);
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private static boolean isRetryable(Response response) {
        return response.hasFailure()
                && CallChecker.isRetryable(response.getFailure().getCode());
    }
}
