package io.domicile.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferAdmissionTest {
    private static final Digest FIRST = new Digest(3, 3);
    private static final Digest SECOND = new Digest(2, 2);
    private static final Digest THIRD = new Digest(1, 1);

    private final TransferLimit limit = new TransferLimit(64);
    private long nowMillis;

    @Test
    void newMoveDoesNotOvertakeQueuedOnes() {
        TransferSlots slots = new TransferSlots();
        assertThat(slots.tryAdmit(FIRST, 0)).isFalse();
        assertThat(slots.tryAdmit(SECOND, 0)).isFalse();
        assertThat(slots.tryAdmit(THIRD, 2)).isFalse();

        List<Digest> admissible = new ArrayList<>();
        slots.visitAdmissible(2, admissible::add);
        assertThat(admissible).containsExactly(FIRST, SECOND);
        assertThat(slots.tryAdmit(FIRST, 2)).isTrue();
        assertThat(slots.getQueuedCount()).isEqualTo(2);
    }

    @Test
    void limitFallsWhileTicksAreLateAndRecoversAfterwards() {
        recordTicks(400, 40);
        assertThat(limit.getLimit()).isEqualTo(8);
        recordTicks(600, 10);
        assertThat(limit.getLimit()).isEqualTo(64);
    }

    @Test
    void singlePauseKeepsLimit() {
        recordTicks(1, 5_000);
        recordTicks(19, 10);
        assertThat(limit.getLimit()).isEqualTo(64);
    }

    private void recordTicks(int tickCount, long gapMillis) {
        for (int count = 0; count < tickCount; count++) {
            nowMillis += gapMillis;
            limit.recordTick(nowMillis);
        }
    }
}
