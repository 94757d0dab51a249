package io.domicile.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogPacerTest {
    @ParameterizedTest
    @CsvSource({"0, 40000", "4000, 40000", "14000, 30000", "60000, 20000"})
    void sendsABacklogSoonerAfterASlowStart(long startupMillis, long expectedMillis) {
        BacklogPacer pacer = new BacklogPacer(new RaftSettings(400, 512 << 10, 0, 1, 12));
        pacer.setStartupMillis(startupMillis);

        long backlogBytes = 100_000_000;
        long nowMillis = 0;
        for (; backlogBytes > 0; nowMillis++) {
            long grantedBytes = pacer.grantBytes(nowMillis, 0, backlogBytes);
            pacer.consumeBytes(grantedBytes);
            backlogBytes -= grantedBytes;
        }

        assertThat(nowMillis).isBetween(expectedMillis - 100, expectedMillis + 100);
    }
}
