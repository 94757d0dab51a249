package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestIdsTest {
    private final RequestIds ids = new RequestIds(new SplittableRandom(1));

    @Test
    void reusesOnlyTheSlotsOfFinishedCalls() {
        List<Call> calls =
                IntStream.range(0, 64).mapToObj(index -> startCall(1, 10)).toList();
        assertThat(calls.stream().map(call -> call.requestId.getSlot()))
                .containsExactlyElementsOf(IntStream.rangeClosed(1, 64).boxed().toList());
        Call overflow = startCall(1, 10);
        assertThat(overflow.requestId.getSlot()).isZero();
        assertThat(startCall(2, 10).requestId.getSlot()).isEqualTo(1);

        ids.releaseSlot(overflow);
        ids.releaseSlot(calls.get(4));

        assertThat(startCall(1, 10).requestId.getSlot()).isEqualTo(5);
        assertThat(startCall(1, 10).requestId.getSlot()).isZero();
    }

    @Test
    void changesTheClientIdWhenTheClockStepsBack() {
        RequestId first = startCall(1, 10).requestId;

        assertThat(startCall(1, 10).requestId.getClientId()).isEqualTo(first.getClientId());
        assertThat(startCall(1, 9).requestId.getClientId()).isNotEqualTo(first.getClientId());
    }

    private Call startCall(long digestLow, long wallMillis) {
        Call call = new Call(Request.newBuilder().setDigestLow(digestLow).build()) {
            @Override
            protected void complete(Response response) {}
        };
        call.requestId = ids.createId(call, wallMillis);
        return call;
    }
}
