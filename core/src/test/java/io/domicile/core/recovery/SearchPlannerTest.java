package io.domicile.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.wire.RecoveryStatus;
import io.domicile.protocol.wire.SearchState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchPlannerTest {
    private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    private static final long NEWEST_MILLIS = 1_000 * HOUR_MILLIS;

    @Test
    void startsOneMinuteBeforeOldestPartition() {
        assertThat(planStartMillis(NEWEST_MILLIS - HOUR_MILLIS, SearchState.getDefaultInstance(), false))
                .isEqualTo(NEWEST_MILLIS - HOUR_MILLIS - MINUTE_MILLIS);
    }

    @Test
    void coversEarlierSearchUnlessItEndedBeforeLoss() {
        long earlierStartMillis = NEWEST_MILLIS - 5 * HOUR_MILLIS;
        SearchState.Builder earlier =
                SearchState.newBuilder().setIncarnation(1).setStartTime(1_000 * earlierStartMillis);
        long lossMillis = NEWEST_MILLIS - HOUR_MILLIS;

        assertThat(planStartMillis(lossMillis, earlier.build(), false)).isEqualTo(earlierStartMillis);
        assertThat(planStartMillis(
                        lossMillis, earlier.setEndMillis(lossMillis + 1).build(), false))
                .isEqualTo(earlierStartMillis);
        assertThat(planStartMillis(
                        lossMillis,
                        earlier.setEndMillis(lossMillis - HOUR_MILLIS).build(),
                        false))
                .isEqualTo(lossMillis - MINUTE_MILLIS);
    }

    @Test
    void needsAcceptanceIfLinksMayHaveExpired() {
        long lossMillis = NEWEST_MILLIS - 30 * HOUR_MILLIS;

        assertThatThrownBy(() -> planStartMillis(lossMillis, SearchState.getDefaultInstance(), false))
                .isInstanceOf(AttestationCheck.RefusedException.class)
                .hasMessageContaining("--accept-partial-transactions");
        assertThat(planStartMillis(lossMillis, SearchState.getDefaultInstance(), true))
                .isEqualTo(NEWEST_MILLIS - 20 * HOUR_MILLIS);
    }

    @Test
    void searchesLongestDurationForPartitionWithoutTime() {
        assertThat(planStartMillis(0, SearchState.getDefaultInstance(), false))
                .isEqualTo(NEWEST_MILLIS - 20 * HOUR_MILLIS);
    }

    private static long planStartMillis(long lossMillis, SearchState earlier, boolean acceptsPartialTransactions) {
        RecoveryStatus status = RecoveryStatus.newBuilder()
                .setNewestWriteMillis(NEWEST_MILLIS)
                .setSearch(earlier)
                .build();
        return SearchPlanner.planSearch(
                                List.of(lossMillis, NEWEST_MILLIS),
                                List.of(status),
                                2 * NEWEST_MILLIS,
                                acceptsPartialTransactions)
                        .getStartTime()
                / 1_000;
    }
}
