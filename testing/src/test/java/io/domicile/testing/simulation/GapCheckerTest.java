package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.LoggedWritesTest.DIGEST;
import static io.domicile.testing.simulation.LoggedWritesTest.createWrite;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Three writes are committed, and a surviving store has the first. */
class GapCheckerTest {
    private static final List<LoggedChange> WRITES =
            List.of(createWrite(1, "first"), createWrite(2, "second"), createWrite(3, "third"));

    @Test
    void acceptsGapIfWriteSurvivesAfterLostOne() {
        assertThatCode(() -> observeGap(WRITES.get(2))).doesNotThrowAnyException();
        assertThatCode(() -> observeGap(createWrite(2, "discarded"), WRITES.get(2)))
                .doesNotThrowAnyException();
    }

    @Test
    void rejectsGapIfNothingIsLost() {
        assertThatThrownBy(() -> observeGap(WRITES.get(1), WRITES.get(2)))
                .hasMessageContaining("every committed change has survived");
    }

    @Test
    void rejectsGapIfOnlyLastWriteIsLost() {
        assertThatThrownBy(() -> observeGap(WRITES.get(1))).hasMessageContaining("no write after the lost sequence 3");
    }

    private static void observeGap(LoggedChange... survivingChanges) {
        GapChecker checker = new GapChecker();
        WRITES.forEach(write -> checker.observeHeader(EU, DIGEST, write.change().getHeader()));
        checker.beginLoss(EU, Map.of(DIGEST, 1L), List.of(survivingChanges));
        checker.observeHeader(
                EU,
                DIGEST,
                CustomerHeader.newBuilder()
                        .setSequence(3)
                        .setPlacement(Placement.newBuilder().setHasGap(true))
                        .build());
    }
}
