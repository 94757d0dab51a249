package io.domicile.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.customer.Moves;
import io.domicile.core.state.HeldChanges.Held;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GapRepairTest {
    @ParameterizedTest
    @CsvSource({"0, true", "65536, false"})
    void deferredCutoverIsNoLostChange(long sequenceOffset, boolean isDetached) {
        Move move =
                Move.newBuilder().setAttempt(1).setDestinationJurisdiction("us").build();
        CustomerHeader frozen = CustomerHeader.newBuilder()
                .setSequence(10)
                .setPlacement(Placement.newBuilder()
                        .setResidence(Residence.RESIDENCE_FROZEN)
                        .addMoves(move))
                .build();
        Change.Builder next = Change.newBuilder()
                .setSequenceOffset(sequenceOffset)
                .setHeader(CustomerHeader.newBuilder().setSequence(11 + sequenceOffset));
        Change cutover = Moves.commit(next, frozen.getPlacement(), move)
                .clearClear()
                .setScrubbed(true)
                .build();
        List<Held> held = List.of(new Held(cutover, 0, 1, 0));

        Change repair =
                isDetached ? GapRepair.createDetachedRepair(frozen, held) : GapRepair.createRepair(frozen, held);

        assertThat(repair.getLostChangeCount()).isZero();
        assertThat(repair.getSequenceOffset()).isEqualTo(sequenceOffset);
        assertThat(repair.getHeader().getPlacement().hasIntactSequence()).isFalse();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "write of a later leader, 200000, 0, 5, true",
        "write without a sequence offset, 20, 0, 5, false",
        "marker, 200000, 0, 0, false",
        "change after the erasure, 200000, 1, 5, false"
    })
    void replacesErasureByLossOnlyIfHeldChangeDisprovesIt(
            String description, long sequence, int generation, long version, boolean isDisproved) {
        CustomerHeader erased = Moves.commit(
                        Change.newBuilder()
                                .setHeader(CustomerHeader.newBuilder().setSequence(10)),
                        Placement.getDefaultInstance(),
                        Move.newBuilder().setAttempt(1).build())
                .getHeader();
        Change held = Change.newBuilder()
                .setScrubbed(true)
                .setHeader(CustomerHeader.newBuilder()
                        .setSequence(sequence)
                        .setGeneration(generation)
                        .setVersion(version))
                .build();

        CustomerHeader repaired =
                GapRepair.createRepair(erased, List.of(new Held(held, 1, 1, 0))).getHeader();

        assertThat(repaired.getPlacement().getLost()).as(description).isEqualTo(isDisproved);
        assertThat(repaired.getPlacement().getErased()).isEqualTo(!isDisproved);
        assertThat(repaired.getHasUnfinishedMoves()).isEqualTo(!isDisproved);
    }
}
