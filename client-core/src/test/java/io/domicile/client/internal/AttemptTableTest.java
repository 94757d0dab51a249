package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AttemptTableTest {
    @Test
    void agreesWithAnInsertionOrderedMap() {
        AttemptTable table = new AttemptTable();
        Map<Long, Call> expected = new LinkedHashMap<>();
        SplittableRandom random = new SplittableRandom(1);
        long lastCallId = 0;
        for (int step = 1; step <= 20_000; step++) {
            if (random.nextInt(4) == 0) {
                Call call = createCall();
                assertThat(table.addCall(call)).isEqualTo(++lastCallId);
                expected.put(lastCallId, call);
            } else {
                // The range includes ids that were answered, and ids that were never sent.
                long callId = lastCallId + random.nextLong(-70, 70);
                assertThat(table.removeCall(callId)).isSameAs(expected.remove(callId));
            }
            assertThat(table.isEmpty()).isEqualTo(expected.isEmpty());
            assertThat(table.getOldestCall())
                    .isSameAs(expected.values().stream().findFirst().orElse(null));
            if (step % 2_000 == 0) {
                assertThat(table.removeAllCalls()).containsExactlyElementsOf(expected.values());
                expected.clear();
            }
        }
    }

    private static Call createCall() {
        return new Call(Request.getDefaultInstance()) {
            @Override
            protected void complete(ResponseView response) {}
        };
    }
}
