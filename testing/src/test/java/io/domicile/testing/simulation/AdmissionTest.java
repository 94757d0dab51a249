package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which requests a shard runs, and in which order. */
class AdmissionTest {
    private static final int VALUE_BYTES = 100_000;

    @Test
    void refusesARequestAtItsDeadlineAlsoWhileItWaits() {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            assertThat(sendBatch(script, List.of(script.createGet("key")), 0))
                    .map(response -> response.getFailure().getCode())
                    .containsExactly(FailureCode.FAILURE_CODE_OVERLOADED);

            script.cutLinks((from, _) -> from == leader.machine);
            List<Response> responses = sendBatch(
                    script,
                    List.of(script.createGet("key").toBuilder()
                            .setQuorumRead(true)
                            .build()),
                    30);
            script.runForMillis(100);

            assertThat(responses).singleElement().matches(Response::hasFailure);
            script.healLinks();
        });
    }

    @Test
    void answersOthersBeforeAHotCustomerAndThenServesItsQueue() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            Request read = script.createGet("large");
            List<Request> requests = new ArrayList<>(Collections.nCopies(100, read));
            requests.add(read.toBuilder()
                    .setDigestLow(read.getDigestLow() + Long.SIZE)
                    .setCallId(1)
                    .build());

            List<Response> responses = sendBatch(script, requests, Long.MAX_VALUE);
            script.runForMillis(50);

            assertThat(responses.subList(0, 50)).anyMatch(response -> response.getCallId() == 1);
            assertThat(responses).filteredOn(Response::hasTransaction).hasSize(100);
        });
    }

    @Test
    void failsARequestBeyondItsReadLimitWithoutEffect() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            Request.Builder write = script.createPut("key", "new").toBuilder()
                    .mergeTransaction(script.createGet("large").getTransaction());
            Request.Builder scan =
                    script.customer.createRequest().setScan(Scan.newBuilder().setLimit(10));

            for (Request.Builder request : List.of(write, scan)) {
                assertThat(script.call(
                                        EU,
                                        request.setMaxReadBytes(VALUE_BYTES / 2).build())
                                .getFailure()
                                .getCode())
                        .isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
            }
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(script.call(EU, write.setMaxReadBytes(2 * VALUE_BYTES).build())
                            .hasTransaction())
                    .isTrue();
        });
    }

    @Test
    void replaysAResultThatExceedsTheReadLimit() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            Request write = new KeyedRequests(Markers.createContentsMarker(0), () -> 0)
                    .addKey(script.createPut("key", "new").toBuilder()
                            .mergeTransaction(script.createGet("large").getTransaction())
                            .setMaxReadBytes(VALUE_BYTES)
                            .build());
            Response first = script.call(EU, write);

            assertThat(first.hasTransaction()).isTrue();
            assertThat(script.call(EU, write).getTransaction()).isEqualTo(first.getTransaction());
            assertThat(script.call(EU, write.toBuilder().setLimitsReplay(true).build())
                            .getFailure()
                            .getCode())
                    .as("for the HTTP API, which repeats the request without a limit")
                    .isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
        });
    }

    @Test
    void readLimitIgnoresResultOfPreviousRequestInSlot() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            SimulatedNode leader = script.getNode(EU, 0);
            RequestId.Builder id = RequestId.newBuilder()
                    .setClientId(1)
                    .setSlot(1)
                    .setCreatedAtMillis(
                            leader.machine.clock.getWallMillis() + SteadyClock.MAX_ATTEMPT_DELAY_MILLIS / 2);
            Response first = script.await(script.askNode(
                    leader,
                    script.createPut("key", "new").toBuilder()
                            .mergeTransaction(script.createGet("large").getTransaction())
                            .setRequestId(id.setCounter(1))
                            .build()));
            assertThat(first.hasTransaction()).isTrue();

            Response second = script.await(script.askNode(
                    leader,
                    script.createPut("key", "newer").toBuilder()
                            .setRequestId(id.setCounter(2))
                            .setClockReading(first.getClockReading())
                            .setMaxReadBytes(VALUE_BYTES / 2)
                            .setLimitsReplay(true)
                            .build()));

            assertThat(second.hasTransaction()).as("%s", second.getFailure()).isTrue();
        });
    }

    @Test
    void keepsTheReadLimitOfTheHttpApiAfterAnUnknownOutcome() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            Request retry = script.createPut("key", "new").toBuilder()
                    .mergeTransaction(script.createGet("large").getTransaction())
                    .setMaxReadBytes(VALUE_BYTES / 2)
                    .setLimitsReplay(true)
                    .setAfterUnknownOutcome(true)
                    .build();

            assertThat(script.call(EU, retry).getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void countsAReadOfTheTransactionsOwnPutTowardTheReadLimit() {
        FaultScript.run(script -> {
            Request write = script.createPut("key", "v".repeat(VALUE_BYTES)).toBuilder()
                    .mergeTransaction(script.createGet("key").getTransaction())
                    .setMaxReadBytes(VALUE_BYTES - 1)
                    .build();

            assertThat(script.call(EU, write).getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void refusesWritesWhoseResultsExceedTheMemoryButAcceptsSmallOnes() {
        ShardSettings settings = ShardSettings.fitToMemory(128 << 20, 128 << 20);
        FaultScript.run(settings, script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            RequestId.Builder id = RequestId.newBuilder()
                    .setCreatedAtMillis(script.getNode(EU, 0).machine.clock.getWallMillis() + 1_000);
            Request write = script.createPut("other", "new").toBuilder()
                    .mergeTransaction(script.createGet("large").getTransaction())
                    .setRequestId(id)
                    .build();
            script.cutLinks((from, _) -> from == script.getNode(EU, 0).machine);

            // Each repeated attempt retains a copy of the result until the commit, but adds nothing to the log.
            List<Response> responses = sendBatch(script, Collections.nCopies(200, write), Long.MAX_VALUE);
            script.runForMillis(50);
            List<Response> small = sendBatch(
                    script,
                    List.of(script.createPut("small", "new").toBuilder()
                            .setRequestId(id.setCreatedAtMillis(id.getCreatedAtMillis() + 1))
                            .build()),
                    Long.MAX_VALUE);
            script.runForMillis(20);

            // A heap of 128 MiB allows 4 MiB of pending results, which the 42nd one exceeds.
            assertThat(responses)
                    .hasSize(200 - 42)
                    .allMatch(response -> response.getFailure().getCode() == FailureCode.FAILURE_CODE_OVERLOADED);
            assertThat(small).isEmpty();
            script.healLinks();
            script.waitUntil(() -> responses.size() == 200);
            script.waitUntilSettled();
            assertThat(script.await(script.askNode(script.getNode(EU, 0), write))
                            .hasTransaction())
                    .isTrue();
        });
    }

    @Test
    void quorumReadsRunInStepsAndMakeTheirCustomerHot() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            Request read =
                    script.createGet("large").toBuilder().setQuorumRead(true).build();
            SimulatedShard shard = script.getNode(EU, 0).findShard(0);
            List<Long> responseMillis = new ArrayList<>();

            shard.execute(() -> shard.receiveRequests(Collections.nCopies(600, read), _ -> {}, response -> {
                if (response.hasTransaction()) {
                    responseMillis.add(script.getNowMillis());
                }
            }));
            script.waitUntil(() -> responseMillis.size() == 600);
            sendBatch(script, List.of(read), Long.MAX_VALUE);

            assertThat(responseMillis.getLast()).isGreaterThan(responseMillis.getFirst());
            assertThat(script.sumCounters(EU, "hot_customer_requests_queued")).isPositive();
        });
    }

    @Test
    void conditionsOnLargeValuesMakeTheirCustomerHot() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            Request check = script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_CHECK, "large")
                    .setIfPresent(true));

            List<Response> responses = sendBatch(script, Collections.nCopies(100, check), Long.MAX_VALUE);
            script.runForMillis(50);

            assertThat(responses).hasSize(100).allMatch(Response::hasTransaction);
            assertThat(script.sumCounters(EU, "hot_customer_requests_queued")).isPositive();
        });
    }

    @Test
    void scansThatEndBeforeALargeValueMakeTheirCustomerHot() {
        FaultScript.run(FaultScript.createSettings(ShardSettings.DEFAULT.chunkBytes(), 1 << 20), script -> {
            for (int index = 0; index < 8; index++) {
                script.write(EU, "large" + index, "v".repeat(3 * VALUE_BYTES));
            }
            script.runForMillis(5_000);
            Request scan = script.customer
                    .createRequest()
                    .setScan(Scan.newBuilder()
                            .setPrefix(ByteString.copyFromUtf8("key"))
                            .setLimit(10))
                    .build();
            long initialCount = script.sumCounters(EU, "hot_customer_requests_queued");

            List<Response> responses = sendBatch(script, Collections.nCopies(100, scan), Long.MAX_VALUE);
            script.waitUntil(() -> responses.size() == 100);
            sendBatch(script, List.of(scan), Long.MAX_VALUE);

            assertThat(responses).allMatch(response -> response.getScan().getRecordsCount() == 1);
            assertThat(script.sumCounters(EU, "hot_customer_requests_queued")).isGreaterThan(initialCount);
        });
    }

    private static List<Response> sendBatch(FaultScript script, List<Request> requests, long remainingMillis) {
        SimulatedShard shard = script.getNode(EU, 0).findShard(0);
        List<Response> responses = new ArrayList<>();
        shard.execute(() ->
                shard.receiveRequests(requests, view -> view.setRemainingMillis(remainingMillis), responses::add));
        return responses;
    }
}
