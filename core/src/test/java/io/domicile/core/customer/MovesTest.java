package io.domicile.core.customer;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MovesTest {
    @Test
    void historyDropsOnlyItsOldestFinishedMoves() {
        CustomerHeader header = putMove(Placement.getDefaultInstance(), 1, MoveState.MOVE_STATE_ABORTING);
        int lastAttempt = Limits.MAX_RETAINED_MOVES + 3;
        for (int attempt = 2; attempt <= lastAttempt; attempt++) {
            header = putMove(header.getPlacement(), attempt, MoveState.MOVE_STATE_ABORTED);
        }

        assertThat(header.getHasUnfinishedMoves()).isTrue();
        assertThat(header.getPlacement().getMovesList())
                .hasSize(Limits.MAX_RETAINED_MOVES + 1)
                .extracting(Move::getAttempt)
                .startsWith(1, 4)
                .endsWith(lastAttempt);

        header = putMove(header.getPlacement(), 1, MoveState.MOVE_STATE_ABORTED);

        assertThat(header.getHasUnfinishedMoves()).isFalse();
        assertThat(header.getPlacement().getMovesList())
                .extracting(Move::getAttempt)
                .startsWith(1, 5);
    }

    @Test
    void moveWithoutStoredStartEpochStartedOneEpochBeforeItsCommit() {
        Placement placement = Placement.newBuilder().setEpoch(3).build();
        Move begun = Move.newBuilder()
                .setAttempt(1)
                .setDestinationJurisdiction("us")
                .setEpoch(3)
                .build();

        Move committed = Moves.commit(Change.newBuilder(), placement, begun)
                .getHeader()
                .getPlacement()
                .getMoves(0);

        assertThat(LongStream.rangeClosed(0, 5).filter(epoch -> Moves.hasStartEpoch(committed, epoch)))
                .containsExactly(3L);
    }

    private static CustomerHeader putMove(Placement placement, int attempt, MoveState state) {
        Move.Builder move = Move.newBuilder().setAttempt(attempt).setState(state);
        return Moves.putMove(Change.newBuilder(), placement.toBuilder(), move).getHeader();
    }
}
