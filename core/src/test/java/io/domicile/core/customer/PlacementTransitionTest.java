package io.domicile.core.customer;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import org.junit.jupiter.api.Test;

class PlacementTransitionTest {
    @Test
    void refusesAbortThatWouldMakeAbsentCustomerResident() {
        Placement absent = Placement.newBuilder().setEpoch(7).setAttempt(2).build();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Moves.abort(Change.newBuilder(), absent, Move.getDefaultInstance()))
                .withMessageContainingAll("UNFREEZE", "epoch 7", "attempt 2", "has RESIDENCE_ABSENT");
    }

    @Test
    void refusesArrivalOfIncompleteCopy() {
        Placement.Builder staged = PlacementTransition.STAGE.applyTo(Placement.newBuilder());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PlacementTransition.ARRIVE.applyTo(staged))
                .withMessageContaining("has RESIDENCE_STAGING");
    }
}
