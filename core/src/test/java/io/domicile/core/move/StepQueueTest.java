package io.domicile.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepQueueTest {
    private final StepQueue queue = new StepQueue();
    private final List<Digest> drained = new ArrayList<>();

    @Test
    void reachesEveryCustomerWhenMoreAreDueThanOneTickTakes() {
        for (int index = 0; index < 100; index++) {
            queue.scheduleStep(new Digest(0, index), 0);
        }
        for (long nowMillis = 0; nowMillis < 10; nowMillis++) {
            long nextMillis = nowMillis + 1;
            queue.drainDueSteps(nowMillis, 10, digest -> {
                drained.add(digest);
                queue.scheduleStep(digest, nextMillis);
            });
        }
        assertThat(drained).hasSize(100).doesNotHaveDuplicates();
    }

    @Test
    void omitsReplacedAndCanceledSteps() {
        queue.scheduleStep(Digest.MIN, 1);
        queue.scheduleStep(Digest.MIN, 3);
        queue.scheduleStep(Digest.MAX, 1);
        queue.cancelStep(Digest.MAX);

        queue.drainDueSteps(2, 10, drained::add);
        assertThat(drained).isEmpty();
        queue.drainDueSteps(3, 10, drained::add);
        assertThat(drained).containsExactly(Digest.MIN);
    }
}
