package io.domicile.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.customer.Moves;
import io.domicile.core.partition.HeldChanges.Held;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GapRepairTest {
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
