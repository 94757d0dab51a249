package io.domicile.protocol;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_GAP;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_LOST;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_NONE;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuarantineTest {
    @Test
    void readsMarksOfEarlierReleases() {
        assertThat(Quarantine.getReason(Placement.newBuilder().setHasGap(true))).isEqualTo(QUARANTINE_REASON_GAP);
        assertThat(Quarantine.getReason(Placement.newBuilder().setLost(true))).isEqualTo(QUARANTINE_REASON_LOST);
        assertThat(Quarantine.getReason(Placement.newBuilder().setIntactSequence(3)))
                .isEqualTo(QUARANTINE_REASON_NONE);
    }

    @Test
    void reportsEachReasonUntilItIsRemoved() {
        Placement.Builder placement = Placement.newBuilder().setHasGap(true);
        Quarantine.addReason(placement, QUARANTINE_REASON_AMBIGUOUS_ERASURE);
        Quarantine.addReason(placement, QUARANTINE_REASON_UNDONE_MOVE);

        List<String> names = new ArrayList<>();
        while (Quarantine.isQuarantined(placement)) {
            names.add(Quarantine.getName(Quarantine.getReason(placement)));
            Quarantine.removeReason(placement, Quarantine.getReason(placement));
        }

        assertThat(names).containsExactly("ambiguous_erasure", "undone_move", "gap");
    }
}
