package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.CustomerHeader;
import java.util.List;
import org.junit.jupiter.api.Test;

class SurvivorHeadersTest {
    private static final CustomerHeader LOST_HEADER =
            CustomerHeader.newBuilder().setSequence(4).setVersion(6).build();

    private final SurvivorHeaders headers = new SurvivorHeaders(List.of(LOST_HEADER));

    @Test
    void reportsHeaderAtFirstRestartOfItsOnlyHolder() {
        headers.observeHeader("survivor", LOST_HEADER);

        assertThat(headers.observeRestart("other")).isEmpty();
        assertThat(headers.observeRestart("survivor")).containsExactly(4L);
        assertThat(headers.observeRestart("survivor")).isEmpty();
    }

    @Test
    void omitsHeaderThatSecondReplicaApplied() {
        headers.observeHeader("survivor", LOST_HEADER);
        headers.observeHeader("other", LOST_HEADER);

        assertThat(headers.observeRestart("survivor")).isEmpty();
        assertThat(headers.observeRestart("other")).isEmpty();
    }

    @Test
    void omitsHeaderAppliedAfterRestart() {
        assertThat(headers.observeRestart("survivor")).isEmpty();
        headers.observeHeader("survivor", LOST_HEADER);

        assertThat(headers.observeRestart("survivor")).isEmpty();
    }

    @Test
    void omitsHeaderCommittedAfterDisaster() {
        headers.observeHeader("survivor", LOST_HEADER.toBuilder().setVersion(7).build());

        assertThat(headers.observeRestart("survivor")).isEmpty();
    }
}
