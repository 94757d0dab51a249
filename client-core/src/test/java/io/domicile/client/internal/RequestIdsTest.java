package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Request;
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
        assertThat(calls.stream().map(call -> call.requestId.slot()))
                .containsExactlyElementsOf(IntStream.rangeClosed(1, 64).boxed().toList());
        Call overflow = startCall(1, 10);
        assertThat(overflow.requestId.slot()).isZero();
        assertThat(startCall(2, 10).requestId.slot()).isEqualTo(1);

        ids.releaseSlot(overflow);
        ids.releaseSlot(calls.get(4));

        assertThat(startCall(1, 10).requestId.slot()).isEqualTo(5);
        assertThat(startCall(1, 10).requestId.slot()).isZero();
    }

    @Test
    void changesTheClientIdWhenTheClockStepsBack() {
        RequestIds.Id first = startCall(1, 10).requestId;

        assertThat(startCall(1, 10).requestId.clientId()).isEqualTo(first.clientId());
        assertThat(startCall(1, 9).requestId.clientId()).isNotEqualTo(first.clientId());
    }

    private Call startCall(long digestLow, long wallMillis) {
        Call call = new Call(Request.newBuilder().setDigestLow(digestLow).build()) {
            @Override
            protected void complete(ResponseView response) {}
        };
        call.requestId = ids.createId(call, wallMillis);
        return call;
    }
}
