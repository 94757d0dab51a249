package io.domicile.client.internal;

import static io.domicile.client.internal.ScriptedCluster.createRead;
import static io.domicile.client.internal.ScriptedCluster.createRequest;
import static io.domicile.client.internal.ScriptedCluster.createWrite;
import static io.domicile.client.internal.ScriptedCluster.fail;
import static io.domicile.client.internal.ScriptedCluster.redirect;
import static io.domicile.client.internal.ScriptedCluster.serve;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_MOVING;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_WRONG_JURISDICTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.ScriptedCluster.Attempt;
import io.domicile.client.internal.ScriptedCluster.RecordedCall;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.CreateCustomer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResidenceTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientSettings.DEFAULT);

    @Test
    void concurrentCallsShareOneLocalProbeAndOneFrame() {
        cluster.script = attempt -> serve(attempt, 2);
        List<RecordedCall> calls = List.of(cluster.submitCall(createRead(1)), cluster.submitCall(createWrite(1)));
        cluster.deliverEvents();

        assertThat(calls).allMatch(RecordedCall::hasSucceeded).allMatch(call -> call.getServedRegion() == 2);
        assertThat(cluster.attempts).extracting(Attempt::region).containsExactly(0, 2, 2);
        assertThat(cluster.frameSizes).containsExactly(1, 2);
    }

    @Test
    void sendsNoContentsForACustomerAbroad() {
        cluster.script = attempt -> fail(FAILURE_CODE_WRONG_JURISDICTION);

        RecordedCall call = cluster.runCall(createWrite(1).setIdempotencyKey(ByteString.copyFromUtf8("secret")));

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_WRONG_JURISDICTION);
        assertThat(cluster.attempts)
                .singleElement()
                .matches(attempt -> attempt.isProbe()
                        && attempt.request().getIdempotencyKey().isEmpty());
    }

    @Test
    void everyResponseRenewsTheConfirmation() {
        for (int round = 0; round < 5; round++) {
            assertThat(cluster.runCall(createRead(1)).getProbeCount()).isEqualTo(round == 0 ? 1 : 0);
            cluster.advanceMillis(1_500);
        }
    }

    @Test
    void countsTheWindowFromTheSendTimeOfTheProbe() {
        cluster.script = attempt -> null;
        cluster.runCall(createRead(1));
        cluster.advanceMillis(Limits.RESIDENCE_WINDOW_MILLIS);

        cluster.sendResponse(cluster.attempts.get(0), serve(cluster.attempts.get(0), 0));

        assertThat(cluster.attempts).hasSize(2).allMatch(Attempt::isProbe);
    }

    @Test
    void checksAgainWhenTheSocketBecomesWritable() {
        cluster.runCall(createRead(1));
        cluster.attempts.clear();
        cluster.isWritable = false;
        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(Limits.RESIDENCE_WINDOW_MILLIS);
        cluster.script = attempt -> fail(FAILURE_CODE_WRONG_JURISDICTION);

        cluster.isWritable = true;
        cluster.deliverEvents();

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_WRONG_JURISDICTION);
        assertThat(cluster.listRequestAttempts()).isEmpty();
    }

    @Test
    void retriesStopCarryingContentsWhenTheWindowEnds() {
        cluster.runCall(createRead(1));
        cluster.script = attempt -> fail(FAILURE_CODE_MOVING);

        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(4_500);

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_MOVING);
        assertThat(cluster.listRequestAttempts())
                .hasSizeGreaterThan(10)
                .allMatch(attempt -> attempt.sentMillis() < Limits.RESIDENCE_WINDOW_MILLIS);
    }

    @Test
    void aDenialEndsTheConfirmation() {
        cluster.runCall(createRead(1));
        cluster.script = attempt -> fail(FAILURE_CODE_WRONG_JURISDICTION);
        cluster.runCall(createWrite(1));

        assertThat(cluster.runCall(createWrite(1)).getAttemptCount()).isZero();
    }

    @Test
    void aDenialDoesNotApplyToACallThatBeganAfterTheProbeWasSent() {
        cluster.script = attempt -> null;
        RecordedCall early = cluster.runCall(createRead(1));
        RecordedCall late = cluster.runCall(createRead(1));
        cluster.script = attempt -> serve(attempt, 0);

        cluster.sendResponse(cluster.attempts.get(0), fail(FAILURE_CODE_CUSTOMER_NOT_FOUND));
        cluster.deliverEvents();

        assertThat(early.getFailureCode()).isEqualTo(FAILURE_CODE_CUSTOMER_NOT_FOUND);
        assertThat(late.hasSucceeded()).isTrue();
    }

    @Test
    void aDenialUnderTheLeaseEndsOnlyReads() {
        cluster.script = attempt -> null;
        cluster.runCall(createRead(1));
        RecordedCall read = cluster.runCall(createRead(1));
        RecordedCall write = cluster.runCall(createWrite(1));
        // The second attempt of the probe follows the start of all calls.
        cluster.sendResponse(cluster.attempts.get(0), redirect(0, 1));
        cluster.deliverEvents();
        assertThat(cluster.attempts.get(1).request().getAcceptsLeaseDenial()).isTrue();

        cluster.sendResponse(cluster.attempts.get(1), fail(FAILURE_CODE_WRONG_JURISDICTION));
        cluster.deliverEvents();

        assertThat(read.getFailureCode()).isEqualTo(FAILURE_CODE_WRONG_JURISDICTION);
        assertThat(write.response).isNull();
        assertThat(cluster.attempts.get(2).isProbe()).isTrue();
        assertThat(cluster.attempts.get(2).request().getAcceptsLeaseDenial()).isFalse();
    }

    @Test
    void refusesACreateForAnotherIssuerLocally() {
        RecordedCall call = cluster.runCall(createRequest(1)
                .setIssuer("us")
                .setCreateCustomer(CreateCustomer.newBuilder().setCustomerId("us:1")));

        assertThat(call.getFailureCode()).isEqualTo(FAILURE_CODE_WRONG_JURISDICTION);
        assertThat(call.response.getFailure().getHintJurisdiction()).isEqualTo("us");
        assertThat(cluster.attempts).isEmpty();
    }

    @Test
    void servesMoreCustomersThanTheCacheHolds() {
        ScriptedCluster small = new ScriptedCluster(new ClientSettings(4_500, 1_000, 1 << 20, 8));
        List<RecordedCall> calls = IntStream.range(0, 100)
                .mapToObj(customer -> small.submitCall(createRead(customer)))
                .toList();
        small.deliverEvents();

        assertThat(calls).allMatch(call -> call.hasSucceeded() && call.getProbeCount() == 1);
    }
}
