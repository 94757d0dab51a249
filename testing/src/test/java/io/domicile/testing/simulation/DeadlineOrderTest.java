package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that waits sees the deadlines and the writes of one point in time. */
class DeadlineOrderTest {
    /** Below the timeouts of an election and of an intent. */
    private static final int DELAY_MILLIS = 280;

    /** Longer than a request waits in a shard. */
    private static final int EXPIRY_MILLIS = 1_500;

    @Test
    void refusesTransactionWhosePreparedRecordExpiresBeforeDecision() {
        FaultScript.runWithOnlyNeighbors(2, ShardSettings.DEFAULT, script -> {
            Customer payer = script.neighbors.get(0);
            Customer shop = script.neighbors.get(1);
            long deadlineMillis = synchronizeClocks(script) + 1_000;
            putRecord(script, payer, "authorization", deadlineMillis);
            putRecord(script, shop, "block", deadlineMillis + 50);
            runUntil(script, deadlineMillis - 50);
            Cluster cluster = script.cluster;
            SimulatedCoordinator coordinator = new SimulatedCoordinator(
                    cluster,
                    new Recorder(cluster.environment),
                    cluster.listClients(EU).getFirst().machine,
                    cluster.environment.createRandom("coordinator"),
                    (request, sender) -> cluster.environment.events.scheduleNanos(
                            request.getPart().hasDecide() ? TimeUnit.MILLISECONDS.toNanos(DELAY_MILLIS) : 1, sender));
            List<Request> parts = List.of(
                    createRequest(payer, createPut("authorization").setIfPresent(true)),
                    createRequest(shop, createPut("block").setIfAbsent(true)));

            CompletableFuture<Outcome<TransactionResult>> outcome = new CompletableFuture<>();
            coordinator.transactAcross(script.neighbors, parts, outcome::complete);
            script.waitUntil(outcome::isDone);

            assertThat(outcome.join().failure()).isNotNull().satisfies(failure -> {
                assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
                assertThat(failure.getPartIndex()).isZero();
            });
        });
    }

    /** The followers pause, so that the commit spans the deadline on which the write depends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readAfterDeadlineSeesWriteThatRequiredTheRecord(boolean isAcrossCustomers) {
        FaultScript.runWithOnlyNeighbors(2, ShardSettings.DEFAULT, script -> {
            Customer payer = script.neighbors.get(0);
            Customer shop = script.neighbors.get(1);
            long deadlineMillis = synchronizeClocks(script) + 1_000;
            putRecord(script, isAcrossCustomers ? payer : shop, "authorization", deadlineMillis);
            runUntil(script, deadlineMillis - 150);
            Cluster cluster = script.cluster;
            List<Machine> followers = List.of(script.getNode(EU, 1).machine, script.getNode(EU, 2).machine);
            Operation.Builder condition = createPut("authorization").setIfPresent(true);
            Request.Builder capture = createRequest(shop, createPut("captured")).toBuilder();
            if (isAcrossCustomers) {
                SimulatedCoordinator coordinator = new SimulatedCoordinator(
                        cluster,
                        new Recorder(cluster.environment),
                        cluster.listClients(EU).getFirst().machine,
                        cluster.environment.createRandom("coordinator"),
                        (request, sender) -> {
                            if (request.getPart().hasDecide()) {
                                followers.forEach(Machine::pause);
                            }
                            sender.run();
                        });
                coordinator.transactAcross(
                        script.neighbors, List.of(createRequest(payer, condition), capture.build()), _ -> {});
            } else {
                followers.forEach(Machine::pause);
                capture.getTransactionBuilder().addOperations(condition);
                script.startUnrecordedCall(capture.build());
            }
            runUntil(script, deadlineMillis + 50);

            CompletableFuture<Response> read = script.askNode(
                    script.getNode(EU, 0),
                    createRequest(shop, Operation.newBuilder().setKey(ByteString.copyFromUtf8("captured"))));
            script.runForMillis(50);
            followers.forEach(Machine::resume);

            assertThat(script.await(read)
                            .getTransaction()
                            .getResults(0)
                            .getValue()
                            .toStringUtf8())
                    .isEqualTo("value");
        });
    }

    @Test
    void readsNoExpiredRecordTogetherWithLaterWrite() {
        FaultScript.run(script -> {
            List<String> keys = List.of("key/first", "key/second", "key/later");
            Request.Builder read = script.customer.createRequest();
            keys.forEach(key -> read.getTransactionBuilder()
                    .addOperationsBuilder()
                    .setType(OperationType.OPERATION_TYPE_GET)
                    .setKey(ByteString.copyFromUtf8(key)));

            Response response = sendDelayedRead(script, read.build());

            assertThat(response.getTransaction().getResultsList())
                    .extracting(OperationResult::getValue)
                    .containsExactly(ByteString.EMPTY, ByteString.EMPTY, ByteString.copyFromUtf8("value"));
        });
    }

    @Test
    void scansNoExpiredRecordTogetherWithLaterWrite() {
        FaultScript.run(script -> {
            Response response = sendDelayedRead(script, ExpirySteps.createScan(script, "key/"));

            assertThat(response.getScan().getRecordsList())
                    .extracting(StoredRecord::getKey)
                    .containsExactly(ByteString.copyFromUtf8("key/later"));
        });
    }

    @Test
    void scansBesideContinuousExpiryAndWrites() {
        FaultScript.run(script -> assertThat(countFailedScans(script, 4, ExpirySteps.createScan(script, "key/")))
                .isZero());
    }

    @Test
    void exportsBesideContinuousExpiryAndWrites() {
        FaultScript.run(script -> assertThat(
                        countFailedScans(script, 7, ExportScenario.createPageRequest(script, ByteString.EMPTY)))
                .isZero());
    }

    /** Records expire in the order of their keys, the customer is written every millisecond, and a commit takes about 20 ms. */
    private static int countFailedScans(FaultScript script, int recordsPerMillisecond, Request request) {
        long deadlineMillis = synchronizeClocks(script) + 10_000;
        int recordCount = EXPIRY_MILLIS * recordsPerMillisecond;
        for (int start = 0; start < recordCount; start += 100) {
            Request.Builder puts = script.customer.createRequest();
            for (int index = start; index < start + 100; index++) {
                puts.getTransactionBuilder()
                        .addOperations(createPut("key/%05d".formatted(index))
                                .setDeadlineMillis(deadlineMillis + index / recordsPerMillisecond));
            }
            assertThat(ExpirySteps.sendRequest(script, puts.build())).matches(Response::hasTransaction);
        }
        script.cluster.network.addNoise(EU, new SimulatedNetwork.Noise(0, 0, 1, 20));
        runUntil(script, deadlineMillis + 20);
        int failedCount = 0;
        while (getWallMillis(script) < deadlineMillis + EXPIRY_MILLIS) {
            CompletableFuture<Response> scan = script.askNode(script.getNode(EU, 0), request);
            do {
                script.startUnrecordedCall(createRequest(script.customer, createPut("other")));
                script.runForMillis(1);
            } while (!scan.isDone());
            failedCount += scan.join().hasScan() ? 0 : 1;
        }
        return failedCount;
    }

    /** The read waits for the deletion of {@code key/first}. Meanwhile {@code key/second} expires, and then {@code key/later} is written. */
    private static Response sendDelayedRead(FaultScript script, Request read) {
        long deadlineMillis = synchronizeClocks(script) + 1_000;
        putRecord(script, script.customer, "key/first", deadlineMillis);
        putRecord(script, script.customer, "key/second", deadlineMillis + 100);
        runUntil(script, deadlineMillis - 10);
        List<Machine> followers = List.of(script.getNode(EU, 1).machine, script.getNode(EU, 2).machine);
        followers.forEach(Machine::pause);
        runUntil(script, deadlineMillis + 40);
        CompletableFuture<Response> response = script.askNode(script.getNode(EU, 0), read);
        runUntil(script, deadlineMillis + 200);
        CompletableFuture<Response> write =
                script.startUnrecordedCall(createRequest(script.customer, createPut("key/later")));
        runUntil(script, deadlineMillis - 10 + DELAY_MILLIS);
        assertThat(response).isNotDone();
        followers.forEach(Machine::resume);
        assertThat(script.await(write)).matches(Response::hasTransaction);
        return script.await(response);
    }

    private static long synchronizeClocks(FaultScript script) {
        for (Machine machine : script.cluster.listMachines(EU)) {
            machine.clock.stepWallClock(getWallMillis(script) - machine.clock.getWallMillis());
        }
        script.runForMillis(5_000);
        return getWallMillis(script);
    }

    private static long getWallMillis(FaultScript script) {
        return script.getNode(EU, 0).machine.clock.getWallMillis();
    }

    private static void runUntil(FaultScript script, long wallMillis) {
        script.runForMillis(wallMillis - getWallMillis(script));
    }

    private static void putRecord(FaultScript script, Customer customer, String key, long deadlineMillis) {
        assertThat(ExpirySteps.sendRequest(
                        script, createRequest(customer, createPut(key).setDeadlineMillis(deadlineMillis))))
                .matches(Response::hasTransaction);
    }

    private static Operation.Builder createPut(String key) {
        return Operation.newBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFromUtf8("value"));
    }

    private static Request createRequest(Customer customer, Operation.Builder operation) {
        Request.Builder request = customer.createRequest();
        request.getTransactionBuilder().addOperations(operation);
        return request.build();
    }
}
