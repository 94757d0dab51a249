package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiveWindowTest {
    private static final int TICK_MILLIS = 10;
    private static final int CAPACITY_PER_TICK = 1_000;

    private final ReceiveWindow window = new ReceiveWindow();
    private ArrayDeque<Long> limitsInTransit = new ArrayDeque<>();
    private long nowMillis;
    private long offeredCount;
    private long receivedCount;
    private long startedCount;
    private boolean wasEmpty;
    private int updateCount;

    @Test
    void sendsNothingBelowTheCapacity() {
        runTicks(100, CAPACITY_PER_TICK);

        assertThat(updateCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4})
    void keepsTheShardBusyWithAShortQueueAndThenLiftsTheLimit(int roundTripTicks) {
        limitsInTransit = new ArrayDeque<>(Collections.nCopies(roundTripTicks, ReceiveWindow.UNLIMITED));
        runTicks(100, 3 * CAPACITY_PER_TICK);
        assertThat(startedCount).isEqualTo(100 * CAPACITY_PER_TICK);
        assertThat(getDelayMillis()).isLessThanOrEqualTo(ReceiveWindow.WINDOW_MILLIS);

        runTicks(220, 0);
        assertThat(startedCount).isEqualTo(offeredCount);
        assertThat(window.getMaxCallId()).isEqualTo(ReceiveWindow.UNLIMITED);
    }

    private void runTicks(int tickCount, int offeredPerTick) {
        for (int index = 0; index < tickCount; index++) {
            nowMillis += TICK_MILLIS;
            offeredCount += offeredPerTick;
            limitsInTransit.add(window.getMaxCallId());
            receivedCount = Math.max(receivedCount, Math.min(offeredCount, limitsInTransit.remove()));
            startedCount = Math.min(receivedCount, startedCount + CAPACITY_PER_TICK);
            boolean isEmpty = startedCount == receivedCount;
            updateCount += window.updateWindow(nowMillis, startedCount, getDelayMillis(), isEmpty && wasEmpty) ? 1 : 0;
            wasEmpty = isEmpty;
        }
    }

    private long getDelayMillis() {
        return (receivedCount - startedCount) * TICK_MILLIS / CAPACITY_PER_TICK;
    }
}
