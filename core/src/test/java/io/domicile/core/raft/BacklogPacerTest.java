package io.domicile.core.raft;

import static io.domicile.core.raft.BacklogPacer.DURATION_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogPacerTest {
    @ParameterizedTest
    @CsvSource({"10000000, 0", "100000000, 0", "100000000, 5000"})
    void backlogFallsEvenlyWhateverItsSizeAndTheNewEntries(long initialBytes, long appendedBytesPerMilli) {
        BacklogPacer pacer = new BacklogPacer(new RaftSettings(400, 512 << 10, 0, 1, 12));
        long backlogBytes = initialBytes;
        long nowMillis = 0;
        for (; backlogBytes > 0; nowMillis++) {
            backlogBytes += appendedBytesPerMilli;
            backlogBytes -= pacer.grantBytes(nowMillis, backlogBytes);
            if (nowMillis == DURATION_MILLIS / 2) {
                assertThat(backlogBytes).isCloseTo(initialBytes / 2, withinPercentage(2));
            }
        }

        assertThat(nowMillis).isCloseTo(DURATION_MILLIS, withinPercentage(1));
    }
}
