package io.domicile.client.internal;

import static io.domicile.client.internal.ScriptedCluster.createRead;
import static io.domicile.client.internal.ScriptedCluster.createTransaction;
import static io.domicile.client.internal.ScriptedCluster.createWrite;
import static io.domicile.client.internal.ScriptedCluster.fail;
import static io.domicile.client.internal.ScriptedCluster.redirect;
import static io.domicile.client.internal.ScriptedCluster.serve;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_CONDITION_FAILED;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_MOVING;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_OVERLOADED;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_PERMISSION_DENIED;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_UNAVAILABLE;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_WRONG_JURISDICTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.internal.ScriptedCluster.Attempt;
import io.domicile.client.internal.ScriptedCluster.NodeState;
import io.domicile.client.internal.ScriptedCluster.RecordedCall;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class OutcomeTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientSettings.DEFAULT);

    @Test
    void retriesAnUnansweredWriteWithTheSameRequestId() {
        cluster.answerRequests(attempt -> null);
        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.answerRequests(attempt -> serve(attempt, 0));
        cluster.advanceMillis(2_500);

        assertThat(call.hasSucceeded()).isTrue();
        List<Attempt> attempts = cluster.listRequestAttempts();
        assertThat(attempts)
                .extracting(each -> each.request().getAfterUnknownOutcome())
                .containsExactly(false, true);
        assertThat(attempts.get(1).request().getRequestId())
                .isEqualTo(attempts.get(0).request().getRequestId());
        assertThat(attempts.get(0).request().getRequestId().getCounter()).isPositive();
    }

    @Test
    void aRefusalAfterAnUnknownOutcomeIsDefiniteOnlyIfFenced() {
        Response.Builder fenced = fail(FAILURE_CODE_CONDITION_FAILED);
        fenced.getFailureBuilder().setFenced(true);

        assertThat(runAfterUnknownOutcome(fenced).getFailureCode()).isEqualTo(FAILURE_CODE_CONDITION_FAILED);
        assertThat(runAfterUnknownOutcome(fail(FAILURE_CODE_CONDITION_FAILED)).getFailureCode())
                .isEqualTo(FAILURE_CODE_OUTCOME_UNKNOWN);
        assertThat(runAfterUnknownOutcome(fail(FAILURE_CODE_MOVING)).getFailureCode())
                .isEqualTo(FAILURE_CODE_OUTCOME_UNKNOWN);
    }

    @Test
    void anUnfencedRefusalOfAnAbortAfterAnUnknownOutcomeIsNotDefinite() {
        cluster.answerRequests(attempt -> fail(
                attempt.request().getAfterUnknownOutcome()
                        ? FAILURE_CODE_PERMISSION_DENIED
                        : FAILURE_CODE_OUTCOME_UNKNOWN));

        RecordedCall call = cluster.runCall(
                Request.newBuilder().setAbortMove(MoveReference.newBuilder().setAttempt(1)));
        cluster.advanceMillis(100);

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_OUTCOME_UNKNOWN);
    }

    @Test
    void anUnknownOutcomeKeepsTheHintOfAProbe() {
        cluster.answerRequests(attempt -> null);
        RecordedCall call = cluster.runCall(createWrite(1));
        Response.Builder denial = fail(FAILURE_CODE_WRONG_JURISDICTION);
        denial.getFailureBuilder().setHintJurisdiction("us").setFenced(true);
        cluster.script = attempt -> denial;
        cluster.advanceMillis(2_500);

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_OUTCOME_UNKNOWN);
        assertThat(call.response.getFailure().getHintJurisdiction()).isEqualTo("us");
    }

    @Test
    void onlyWritesTimeOutWithAnUnknownOutcome() {
        cluster.answerRequests(
                attempt -> attempt.request().getDigestLow() == 1 ? null : fail(FAILURE_CODE_OUTCOME_UNKNOWN));
        RecordedCall write = cluster.runCall(createWrite(1));
        List<RecordedCall> reads = List.of(cluster.runCall(createRead(1)), cluster.runCall(createRead(2)));

        cluster.advanceMillis(4_490);
        assertThat(write.response).isNull();
        cluster.advanceMillis(10);

        assertThat(write.getFailureCode()).isEqualTo(FAILURE_CODE_OUTCOME_UNKNOWN);
        assertThat(reads).allMatch(read -> read.getFailureCode() == FAILURE_CODE_UNAVAILABLE);
        assertThat(cluster.core.getOutstandingCount()).isZero();
    }

    @Test
    void closingDistinguishesSentFromUnsentWrites() {
        cluster.answerRequests(attempt -> null);
        RecordedCall sent = cluster.runCall(createWrite(1));
        RecordedCall unsent = cluster.submitCall(createWrite(1));

        cluster.core.close();

        assertThat(sent.getFailureCode()).isEqualTo(FAILURE_CODE_OUTCOME_UNKNOWN);
        assertThat(unsent.getFailureCode()).isEqualTo(FAILURE_CODE_UNAVAILABLE);
    }

    @Test
    void aMalformedResponseLeavesTheOutcomeUnknown() {
        cluster.answerRequests(attempt -> null);
        RecordedCall call = cluster.runCall(createWrite(1));
        Attempt attempt = cluster.listRequestAttempts().get(0);

        assertThatThrownBy(() -> cluster.sendResponse(attempt, serve(attempt, 3)))
                .isInstanceOf(MalformedMessageException.class);
        cluster.core.close();

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_OUTCOME_UNKNOWN);
    }

    @Test
    void boundsTheCountAndSizeOfUnfinishedCalls() {
        ScriptedCluster small = new ScriptedCluster(new ClientSettings(4_500, 2, 1_000, 8));
        RecordedCall tooLarge = small.submitCall(createTransaction(1, OperationType.OPERATION_TYPE_PUT, 1_000));
        List<RecordedCall> admitted = List.of(small.submitCall(createRead(1)), small.submitCall(createRead(2)));
        RecordedCall third = small.runCall(createRead(3));

        assertThat(tooLarge.getFailureCode()).isEqualTo(FAILURE_CODE_OVERLOADED);
        assertThat(third.getFailureCode()).isEqualTo(FAILURE_CODE_OVERLOADED);
        assertThat(admitted).allMatch(RecordedCall::hasSucceeded);
        assertThat(small.runCall(createRead(3)).hasSucceeded()).isTrue();
    }

    @Test
    void stalledPartitionLeavesSlotsForOthers() {
        Topology.Jurisdiction initialMap = new Topology.Jurisdiction(
                "eu",
                ScriptedCluster.createTopology(0, 3, 0, 1, 2)
                        .jurisdictions()
                        .get(0)
                        .regions());
        ScriptedCluster small = new ScriptedCluster(
                new ClientSettings(4_500, 100, 1 << 20, 8), new Topology("bank", 2, 1, List.of(initialMap), List.of()));
        small.answerRequests(attempt -> attempt.request().getDigestHigh() == 0 ? null : serve(attempt, 0));

        List<RecordedCall> stalled = IntStream.range(0, 200)
                .mapToObj(customer -> small.runCall(createRead(customer)))
                .toList();

        assertThat(small.core.getOutstandingCount()).isEqualTo(80);
        assertThat(stalled.get(80).getFailureCode()).isEqualTo(FAILURE_CODE_OVERLOADED);
        assertThat(small.runCall(createRead(1).setDigestHigh(Long.MIN_VALUE)).hasSucceeded())
                .isTrue();
    }

    /** Checks the invariants against replicas that answer at random, go silent and drop connections. */
    @Property(tries = 200, seed = "1")
    void everyCallEndsAndDefiniteFailuresHadNoEffect(@ForAll long seed) {
        Random random = new Random(seed);
        ScriptedCluster faulty = new ScriptedCluster(ClientSettings.DEFAULT);
        List<Integer> possiblyAppliedWrites = new ArrayList<>();
        long[] confirmedMillis = new long[4];
        Arrays.fill(confirmedMillis, -Limits.RESIDENCE_WINDOW_MILLIS);
        faulty.script = attempt -> {
            int customer = (int) attempt.request().getDigestLow();
            int choice = random.nextInt(9);
            if (!attempt.isProbe()) {
                assertThat(attempt.sentMillis() - confirmedMillis[customer]).isLessThan(Limits.RESIDENCE_WINDOW_MILLIS);
                if (choice <= 2) {
                    possiblyAppliedWrites.add(attempt.request()
                            .getTransaction()
                            .getOperations(0)
                            .getValue()
                            .size());
                }
            }
            if (choice == 0) {
                confirmedMillis[customer] = attempt.sentMillis();
            }
            return switch (choice) {
                case 0 -> serve(attempt, random.nextInt(3));
                case 1 -> null;
                case 2 -> fail(FAILURE_CODE_OUTCOME_UNKNOWN);
                case 3 -> fail(FAILURE_CODE_MOVING);
                case 4 -> fail(FAILURE_CODE_UNAVAILABLE);
                case 5 -> fail(FAILURE_CODE_WRONG_JURISDICTION);
                case 6 -> redirect(random.nextInt(3), null);
                default -> redirect(random.nextInt(3), random.nextInt(3));
            };
        };
        List<RecordedCall> calls = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            // The size of the value identifies the write.
            calls.add(faulty.runCall(createTransaction(random.nextInt(4), OperationType.OPERATION_TYPE_PUT, index)));
            faulty.advanceMillis(random.nextInt(200));
            if (random.nextInt(10) == 0) {
                faulty.nodeStates[random.nextInt(3)] = NodeState.values()[Math.max(0, random.nextInt(5) - 2)];
            }
        }
        faulty.advanceMillis(4_500);

        assertThat(calls).allMatch(call -> call.response != null);
        for (int index : possiblyAppliedWrites) {
            assertThat(calls.get(index).getFailureCode()).isIn(null, FAILURE_CODE_OUTCOME_UNKNOWN);
        }
        faulty.attempts.clear();
        Arrays.fill(faulty.nodeStates, NodeState.UP);
        faulty.script = attempt -> serve(attempt, 0);
        faulty.advanceMillis(3_000);
        assertThat(faulty.attempts).isEmpty();
        List<RecordedCall> laterCalls = IntStream.range(0, 4)
                .mapToObj(customer -> faulty.runCall(createWrite(customer)))
                .toList();
        assertThat(laterCalls).allMatch(RecordedCall::hasSucceeded);
    }

    private RecordedCall runAfterUnknownOutcome(Response.Builder laterResponse) {
        cluster.answerRequests(attempt ->
                attempt.request().getAfterUnknownOutcome() ? laterResponse : fail(FAILURE_CODE_OUTCOME_UNKNOWN));
        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(4_500);
        return call;
    }
}
