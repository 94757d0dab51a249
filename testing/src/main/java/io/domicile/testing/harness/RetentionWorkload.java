package io.domicile.testing.harness;

import static io.domicile.testing.harness.ClientRetries.callUntilSuccess;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.Move;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.Part;
import io.domicile.client.PlacementOptions;
import io.domicile.client.RequestOptions;
import io.domicile.testing.harness.RunLog.Check;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Customers who pay each other, and whose records are deleted, overwritten or expire, and are then purged. The contents of each
 * such <em>round</em> have a marker of their own, which {@link AllowedSets} treats like a customer whom the purge erases.
 */
final class RetentionWorkload {
    private static final int CUSTOMERS_PER_JURISDICTION = 3;

    /** Above the index of every {@link TestCustomer}. */
    private static final int FIRST_MARKER_INDEX = 500_000;

    private static final int MAX_LIFETIME_MILLIS = 3_000;
    private static final int MAX_THINK_MILLIS = 300;
    private static final int LARGE_VALUE_PADDING_BYTES = 300 << 10;

    private final Workload.Services services;
    private final TaskGroup tasks;
    private final AtomicInteger nextMarkerIndex = new AtomicInteger(FIRST_MARKER_INDEX);
    private final AtomicInteger nextIdempotencyKey = new AtomicInteger();
    private volatile boolean isStopping;

    RetentionWorkload(Workload.Services services) {
        this.services = services;
        tasks = new TaskGroup(services.log());
    }

    void startWorkers(SplittableRandom random) throws InterruptedException {
        for (String jurisdiction : services.clients().listJurisdictions()) {
            List<String> customerIds = IntStream.range(0, CUSTOMERS_PER_JURISDICTION)
                    .mapToObj(index -> jurisdiction + ":retention-" + index)
                    .toList();
            List<Worker> workers = IntStream.range(0, customerIds.size())
                    .mapToObj(index -> new Worker(
                            jurisdiction,
                            customerIds.get(index),
                            customerIds.get((index + 1) % customerIds.size()),
                            random.split()))
                    .toList();
            for (Worker worker : workers) {
                worker.createCustomer();
            }
            workers.forEach(worker -> tasks.startTask("retention of " + worker.customerId, worker::runRounds));
        }
    }

    /** Lets each customer finish its round, so that no record with a deadline remains. */
    void finishWorkers(Duration timeout) throws InterruptedException {
        isStopping = true;
        tasks.joinAll(timeout);
    }

    private String createIdempotencyKey() {
        return "retention-" + nextIdempotencyKey.getAndIncrement();
    }

    /** The sequential client of one customer. */
    private final class Worker {
        private final String jurisdiction;
        private final String customerId;
        private final String payeeId;
        private final SplittableRandom random;

        Worker(String jurisdiction, String customerId, String payeeId, SplittableRandom random) {
            this.jurisdiction = jurisdiction;
            this.customerId = customerId;
            this.payeeId = payeeId;
            this.random = random;
        }

        void createCustomer() throws InterruptedException {
            String home = services.clients().chooseRegion(jurisdiction, random);
            RequestOptions options = RequestOptions.withIdempotencyKey(createIdempotencyKey());
            callUntilSuccess(
                    "creation of " + customerId, () -> chooseClient().createCustomer(customerId, home, options));
        }

        void runRounds() throws InterruptedException {
            while (!isStopping) {
                runRound(nextMarkerIndex.getAndIncrement());
            }
        }

        private void runRound(int markerIndex) throws InterruptedException {
            services.allowedSets().openGrant(markerIndex, jurisdiction);
            String marker = new Marker(markerIndex, Marker.Field.PURGED_CONTENTS).getText();
            Contents value = Contents.ofUtf8(
                    marker + ".".repeat(random.nextInt(8) == 0 ? LARGE_VALUE_PADDING_BYTES : 0) + marker);
            writeRecords(Operation.put("deleted/" + marker, value), Operation.put("overwritten", value));
            String expiringKey = "expiring/" + marker;
            ExpiryChecker expiry = putExpiringRecord(expiringKey, value);
            // Only the leader's sweep or the purge deletes a record that nobody reads.
            boolean readsRecord = random.nextInt(3) != 0;
            Instant startTime;
            do {
                Thread.sleep(random.nextInt(MAX_THINK_MILLIS));
                startTime = Instant.now();
                if (readsRecord) {
                    readExpiringRecord(expiringKey, value, expiry);
                }
            } while (!startTime.isAfter(expiry.getExpiredTime()));
            writeRecords(
                    Operation.delete("deleted/" + marker),
                    Operation.put("overwritten", Contents.ofUtf8("round " + markerIndex)));
            AllowedSets.Grant grant = services.allowedSets().openGrant(markerIndex, AllowedSets.NO_JURISDICTION);
            services.moveChecker().checkFinishedMove(purgeCustomer(), jurisdiction, grant);
            services.log().incrementCounter("purges_done");
        }

        private ExpiryChecker putExpiringRecord(String key, Contents value) throws InterruptedException {
            Duration lifetime = Duration.ofMillis(random.nextInt(1, MAX_LIFETIME_MILLIS));
            String description = key + " of " + customerId;
            Instant deadline = Instant.ofEpochMilli(System.currentTimeMillis()).plus(lifetime);
            if (random.nextBoolean()) {
                writeRecords(Operation.put(key, value).withDeadline(deadline));
                return new ExpiryChecker(description, deadline, deadline, services.log());
            }
            Duration timeToLive = Duration.ofSeconds(Math.ceilDiv(lifetime.toMillis(), 1_000));
            Instant minDeadline = Instant.now().plus(timeToLive).minus(ExpiryChecker.MAX_CLOCK_LAG);
            writeRecords(Operation.put(key, value).withTimeToLive(timeToLive));
            return new ExpiryChecker(description, minDeadline, Instant.now().plus(timeToLive), services.log());
        }

        private void readExpiringRecord(String key, Contents expectedValue, ExpiryChecker expiry)
                throws InterruptedException {
            OperationResult result = callUntilSuccess("read of " + customerId, () -> {
                Instant startTime = Instant.now();
                OperationResult read = chooseClient()
                        .getAll(customerId, List.of(key))
                        .results()
                        .getFirst();
                expiry.checkRead(startTime, Instant.now(), read.exists());
                return read;
            });
            if (result.exists() && !result.value().equals(expectedValue)) {
                services.log().reportViolation(Check.HISTORY, key + " of " + customerId + " has another value");
            }
        }

        /** Writes alone, or as either part of a payment. */
        private void writeRecords(Operation... operations) throws InterruptedException {
            RequestOptions options = RequestOptions.withIdempotencyKey(createIdempotencyKey());
            if (random.nextBoolean()) {
                callUntilSuccess(
                        "write of " + customerId,
                        () -> chooseClient().transact(customerId, List.of(operations), options));
                return;
            }
            List<Part> parts =
                    List.of(Part.of(customerId, operations), Part.of(payeeId, Operation.add("payment_count", 1)));
            List<Part> orderedParts = random.nextBoolean() ? parts : parts.reversed();
            callUntilSuccess("payment of " + customerId, () -> chooseClient().transactAcross(orderedParts, options));
        }

        /** Returns a purge that is done. */
        private Move purgeCustomer() throws InterruptedException {
            while (true) {
                PlacementOptions options = PlacementOptions.DEFAULT.withKey(createIdempotencyKey());
                Move purge = callUntilSuccess(
                        "start of a purge of " + customerId,
                        () -> chooseClient().purgeCustomer(customerId, options));
                String moveId = purge.moveId();
                while (!purge.state().isFinished()) {
                    Thread.currentThread()
                            .setName("purge %s is %s and waits for %s"
                                    .formatted(moveId, purge.state(), purge.waitingFor()));
                    Thread.sleep(ClientRetries.RETRY_INTERVAL);
                    Move.State previous = purge.state();
                    purge = callUntilSuccess(
                            "status of purge " + moveId, () -> chooseClient().getMove(moveId));
                    services.moveChecker().checkTransition(previous, purge);
                }
                if (purge.state() == Move.State.DONE) {
                    return purge;
                }
                services.log().incrementCounter("purges_aborted");
            }
        }

        private BlockingClient chooseClient() {
            return services.clients().chooseAdminClient(jurisdiction, random).asBlocking();
        }
    }
}
