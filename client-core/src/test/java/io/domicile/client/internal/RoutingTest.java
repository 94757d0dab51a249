package io.domicile.client.internal;

import static io.domicile.client.internal.ScriptedCluster.createRead;
import static io.domicile.client.internal.ScriptedCluster.createRequest;
import static io.domicile.client.internal.ScriptedCluster.createTransaction;
import static io.domicile.client.internal.ScriptedCluster.createWrite;
import static io.domicile.client.internal.ScriptedCluster.fail;
import static io.domicile.client.internal.ScriptedCluster.redirect;
import static io.domicile.client.internal.ScriptedCluster.serve;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_OVERLOADED;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.ScriptedCluster.NodeState;
import io.domicile.client.internal.ScriptedCluster.RecordedCall;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardStatusQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientSettings.DEFAULT);

    @Test
    void idleClientReconnectsToANodeThatReturnsAfterAMinute() {
        cluster.runCall(createRead(1));
        cluster.nodeStates[0] = ScriptedCluster.NodeState.REFUSING;
        cluster.connectedNodeIds.remove(0);
        cluster.core.handleDisconnect(new ShardAddress(0, 0));
        cluster.advanceMillis(60_000);

        cluster.nodeStates[0] = ScriptedCluster.NodeState.UP;
        cluster.advanceMillis(2_500);

        assertThat(cluster.connectedNodeIds).contains(0);
    }

    @Test
    void followsARedirectWithItsSequenceAndRemembersHomeAndLeader() {
        Response.Builder redirect = redirect(1, 2);
        redirect.getRedirectBuilder().setSequence(7);
        cluster.answerRequests(attempt -> attempt.region() == 2 ? serve(attempt, 1) : redirect);

        RecordedCall first = cluster.runCall(createWrite(1));
        RecordedCall second = cluster.runCall(createWrite(1));

        assertThat(first.getRedirectRegions()).containsExactly(0);
        assertThat(cluster.listRequestAttempts().get(1).request().getMinSequence())
                .isEqualTo(7);
        assertThat(second.getServedRegion()).isEqualTo(2);
        assertThat(second.getAttemptCount()).isEqualTo(1);
    }

    @Test
    void backsOffWhenReplicasRedirectToEachOther() {
        cluster.answerRequests(attempt -> redirect(0, 1 - attempt.region()));

        RecordedCall call = cluster.runCall(createRead(1));
        cluster.advanceMillis(1_000);

        assertThat(call.getAttemptCount()).isBetween(10, 80);
    }

    @Test
    void bypassesALocalReplicaThatKnowsNoLeaderWithoutDelay() {
        cluster.script = attempt -> attempt.region() == 0 ? redirect(0, null) : serve(attempt, 0);

        assertThat(cluster.runCall(createRead(1)).hasSucceeded()).isTrue();
        assertThat(cluster.runCall(createRead(1)).getAttemptCount()).isEqualTo(1);
    }

    @Test
    void retryTrafficDoesNotGrowWithTheLoadAndResumesSoonAfterATakeover() {
        cluster.answerRequests(attempt -> redirect(0, null));
        List<RecordedCall> calls = new ArrayList<>();
        for (int index = 0; index < 5_000; index++) {
            calls.add(cluster.runCall(createWrite(index % 10)));
            cluster.advanceMillis(index % 50 == 0 ? 10 : 0);
        }
        assertThat(cluster.listRequestAttempts()).hasSizeLessThan(300);

        cluster.answerRequests(attempt -> attempt.region() == 1 ? serve(attempt, 0) : redirect(0, 1));
        cluster.advanceMillis(20);

        assertThat(calls).allMatch(RecordedCall::hasSucceeded);
    }

    @Test
    void sendsOnlyTrialsForTheBacklogOfASilentLeader() {
        cluster.runCall(createRead(1));
        cluster.nodeStates[0] = NodeState.SILENT;
        cluster.answerRequests(attempt -> redirect(0, null));
        List<RecordedCall> calls = IntStream.range(0, 5_000)
                .mapToObj(index -> cluster.runCall(createRead(1)))
                .toList();

        cluster.advanceMillis(500);
        assertThat(cluster.attempts.stream()
                        .filter(attempt -> attempt.region() != 0)
                        .count())
                .isBetween(2L, 30L);

        cluster.answerRequests(attempt -> attempt.region() == 1 ? serve(attempt, 0) : redirect(0, 1));
        cluster.advanceMillis(20);
        assertThat(calls).allMatch(RecordedCall::hasSucceeded);
    }

    @Test
    void leavesASilentNodeAndReturnsOnceItAnswers() {
        cluster.runCall(createRead(1));
        cluster.nodeStates[0] = NodeState.SILENT;
        RecordedCall call = cluster.runCall(createWrite(1));

        cluster.advanceMillis(390);
        assertThat(call.response).isNull();
        cluster.advanceMillis(10);
        assertThat(call.hasSucceeded()).isTrue();
        assertThat(cluster.runCall(createRead(2)).hasSucceeded()).isTrue();

        cluster.nodeStates[0] = NodeState.UP;
        cluster.advanceMillis(1_600);
        cluster.answerRequests(attempt -> attempt.region() == 0 ? serve(attempt, 0) : redirect(0, 0));
        RecordedCall later = cluster.runCall(createRead(1));
        assertThat(later.getServedRegion()).isZero();
    }

    @Test
    void doesNotSuspectANodeBecauseTheClientWasPaused() {
        cluster.runCall(createRead(1));
        cluster.nodeStates[0] = NodeState.SILENT;
        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(100);

        cluster.nowMillis += 1_000;
        cluster.advanceMillis(10);

        assertThat(call.getAttemptCount()).isEqualTo(1);
    }

    @Test
    void startsWhileTheLocalNodeIsSilent() {
        cluster.nodeStates[0] = NodeState.SILENT;

        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(400);

        assertThat(call.hasSucceeded()).isTrue();
    }

    @Test
    void relaysWhenTheLeaderStaysUnreachable() {
        cluster.nodeStates[0] = NodeState.REFUSING;
        cluster.answerRequests(attempt -> attempt.request().getRelay() ? serve(attempt, 0) : redirect(0, 0));

        RecordedCall first = cluster.runCall(createWrite(1));
        cluster.advanceMillis(700);
        assertThat(first.response).isNull();
        cluster.advanceMillis(120);

        assertThat(first.hasSucceeded()).isTrue();
        assertThat(cluster.runCall(createWrite(1)).hasSucceeded()).isTrue();
    }

    @Test
    void failsFastWhenEveryReplicaIsDownAndRecovers() {
        Arrays.fill(cluster.nodeStates, NodeState.REFUSING);
        List<RecordedCall> calls = IntStream.range(0, 100)
                .mapToObj(customer -> cluster.runCall(createWrite(customer)))
                .toList();
        cluster.advanceMillis(350);
        assertThat(calls).allMatch(call -> call.getFailureCode() == FAILURE_CODE_UNAVAILABLE);

        cluster.advanceMillis(5_000);
        Arrays.fill(cluster.nodeStates, NodeState.UP);
        RecordedCall later = cluster.runCall(createWrite(1));
        cluster.advanceMillis(250);
        assertThat(later.hasSucceeded()).isTrue();
    }

    @Test
    void failsFastWhenTheOnlyReachableReplicaIsIsolated() {
        cluster.nodeStates[1] = NodeState.SILENT;
        cluster.nodeStates[2] = NodeState.REFUSING;
        Response.Builder isolated = redirect(0, null);
        isolated.getRedirectBuilder().setIsolated(true);
        cluster.script = attempt -> isolated;

        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(500);

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_UNAVAILABLE);
    }

    @Test
    void isolatedHostFailsAtOnceAndSendsNoWriteIntoASilentConnection() {
        cluster.script = attempt -> serve(attempt, (int) attempt.request().getDigestLow());
        cluster.runCall(createWrite(1));
        cluster.runCall(createWrite(2));
        cluster.advanceMillis(5_000);
        cluster.nodeStates[1] = NodeState.SILENT;
        cluster.nodeStates[2] = NodeState.SILENT;
        cluster.script = attempt -> attempt.isProbe() || attempt.region() != 0
                ? serve(attempt, (int) attempt.request().getDigestLow())
                : redirect((int) attempt.request().getDigestLow(), null);
        RecordedCall sentCall = cluster.runCall(createWrite(1));
        cluster.advanceMillis(200);

        cluster.core.setHostIsolated(true);
        RecordedCall laterCall = cluster.runCall(createWrite(2));
        cluster.advanceMillis(30);

        assertThat(sentCall.getFailureCode()).isEqualTo(FAILURE_CODE_OUTCOME_UNKNOWN);
        assertThat(laterCall.getFailureCode()).isEqualTo(FAILURE_CODE_UNAVAILABLE);

        cluster.nodeStates[2] = NodeState.UP;
        cluster.advanceMillis(2_000);
        assertThat(cluster.runCall(createWrite(2)).hasSucceeded()).isTrue();
    }

    @Test
    void sendsTheBacklogsOfSeveralGroupsOldestFirst() {
        blockTwoGroups();

        for (int index = 0; index < cluster.attempts.size(); index++) {
            ScriptedCluster.Attempt attempt = cluster.attempts.get(index);
            cluster.sendResponse(attempt, serve(attempt, (int) attempt.request().getDigestLow() % 2));
        }

        assertThat(cluster.attempts).hasSize(8_000);
        assertThat(cluster.attempts.subList(2_000, 8_000))
                .allMatch(attempt -> attempt.request().getDigestLow() > 1_000);
    }

    @Test
    void sendsTheBacklogAtTwiceItsRateWhileReadsQueue() {
        blockTwoGroups();

        int answeredCount = 0;
        for (int elapsedMillis = 0; elapsedMillis <= 400; elapsedMillis += 20) {
            int sentCount = cluster.attempts.size();
            cluster.advanceMillis(20);
            while (answeredCount < sentCount) {
                ScriptedCluster.Attempt attempt = cluster.attempts.get(answeredCount++);
                cluster.sendResponse(
                        attempt, serve(attempt, (int) attempt.request().getDigestLow() % 2));
            }
            // The calls started at 20 per millisecond.
            assertThat(cluster.attempts.size()).isLessThan(40 * elapsedMillis + 1_000);
        }

        assertThat(cluster.attempts).hasSize(8_000);
    }

    /** Leaves 8,000 calls of 400 ms waiting, and a trial of each group in flight. */
    private void blockTwoGroups() {
        cluster.script = attempt -> attempt.isProbe()
                ? serve(attempt, (int) attempt.request().getDigestLow() % 2)
                : redirect((int) attempt.request().getDigestLow() % 2, null);
        for (int index = 0; index < 8_000; index++) {
            cluster.runCall(createRead(index));
            cluster.advanceMillis(index % 200 == 0 ? 10 : 0);
        }
        cluster.script = attempt -> null;
        cluster.attempts.clear();
        cluster.advanceMillis(20);
    }

    @Test
    void passesOnTheHintOfTheNewestIsolatedReplicaWithoutADefiniteRefusal() {
        cluster.nodeStates[2] = NodeState.REFUSING;
        cluster.script = attempt -> {
            Response.Builder isolated = redirect(0, null);
            isolated.getRedirectBuilder()
                    .setIsolated(true)
                    .setSequence(attempt.region() == 0 ? 9 : 4)
                    .setHintJurisdiction(attempt.region() == 0 ? "us" : "br")
                    .setHintEpoch(attempt.region() == 0 ? 5 : 2);
            return isolated;
        };

        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(350);

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_UNAVAILABLE);
        assertThat(call.response.getFailure().getHintJurisdiction()).isEqualTo("us");
        assertThat(call.response.getFailure().getHintEpoch()).isEqualTo(5);
    }

    @Test
    void waitsForAResponseWhoseBytesKeepArriving() {
        cluster.answerRequests(attempt -> null);
        RecordedCall call = cluster.runCall(createRead(1));
        cluster.nodeStates[0] = NodeState.SILENT;
        for (int count = 0; count < 40; count++) {
            cluster.core.handleReceivedBytes(new ShardAddress(0, 0));
            cluster.advanceMillis(100);
        }
        ScriptedCluster.Attempt first = cluster.listRequestAttempts().get(0);
        cluster.sendResponse(first, serve(first, 0));

        assertThat(call.hasSucceeded()).isTrue();
        assertThat(cluster.listRequestAttempts()).hasSize(1);
    }

    @Test
    void doesNotRepeatALargeRequestWhileTheNodeAnswersPings() {
        cluster.answerRequests(attempt -> null);
        cluster.runCall(createTransaction(1, OperationType.OPERATION_TYPE_PUT, Link.LARGE_REQUEST_BYTES));
        cluster.advanceMillis(4_000);

        assertThat(cluster.listRequestAttempts()).hasSize(1);
    }

    @Test
    void retriesAnOverloadedShardRarely() {
        cluster.answerRequests(attempt -> fail(FAILURE_CODE_OVERLOADED));

        RecordedCall call = cluster.runCall(createRead(1));
        cluster.advanceMillis(4_500);

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_OVERLOADED);
        assertThat(call.getAttemptCount()).isBetween(3, 14);
    }

    @Test
    void sendsSmallRequestsBeforeQueuedLargeOnes() {
        cluster.runCall(createRead(1));
        cluster.frameSizes.clear();
        cluster.submitCall(createTransaction(1, OperationType.OPERATION_TYPE_PUT, Link.LARGE_REQUEST_BYTES));
        cluster.submitCall(createTransaction(1, OperationType.OPERATION_TYPE_PUT, Link.LARGE_REQUEST_BYTES));
        cluster.submitCall(createRead(1));
        cluster.runCall(createRead(1));

        assertThat(cluster.frameSizes).containsExactly(2, 1, 1);
    }

    @Test
    void smallRequestsOvertakeALargeOneByAtMostItsSize() {
        cluster.runCall(createRead(1));
        cluster.frameSizes.clear();
        cluster.submitCall(createTransaction(1, OperationType.OPERATION_TYPE_PUT, 100_000));
        for (int index = 0; index < 8; index++) {
            cluster.submitCall(createTransaction(1, OperationType.OPERATION_TYPE_PUT, 40_000));
        }
        cluster.deliverEvents();

        assertThat(cluster.frameSizes).containsExactly(2, 2, 1, 2, 2);
    }

    @Test
    void reconnectsAtOnceToARestartedNodeThatLeadsAgain() {
        cluster.nodeStates[0] = NodeState.REFUSING;
        cluster.runCall(createWrite(1));
        cluster.advanceMillis(1_000);
        cluster.nodeStates[0] = NodeState.UP;
        cluster.answerRequests(attempt -> attempt.region() == 0 ? serve(attempt, 0) : redirect(0, 0));

        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(10);

        assertThat(call.hasSucceeded()).isTrue();
    }

    @Test
    void sendsAnOperatorRequestOnlyToItsShard() {
        cluster.nodeStates[2] = NodeState.REFUSING;
        RecordedCall call = new RecordedCall(
                createRequest(0)
                        .setGetShardStatus(ShardStatusQuery.getDefaultInstance())
                        .build(),
                new ShardAddress(2, 0));
        cluster.core.submit(call);
        cluster.advanceMillis(400);

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_UNAVAILABLE);
        assertThat(cluster.attempts).isEmpty();
    }
}
