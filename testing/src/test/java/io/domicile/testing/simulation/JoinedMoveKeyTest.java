package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.StartMove;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request with a new idempotency key asks for a move or an erasure that has already started. */
class JoinedMoveKeyTest {
    private final KeyedRequests keys = new KeyedRequests("key ", () -> 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceReplaysEveryKeyAfterCutover(boolean startsWithoutKey) {
        FaultScript.run(script -> {
            blockCopy(script);
            if (startsWithoutKey) {
                script.startMove(EU, US);
            }
            SequencedMap<Request, MoveStatus> results = requestMoves(script, 3);

            finishMoveAndCheckReplays(script, results);

            Request.Builder otherMove = results.firstEntry().getKey().toBuilder();
            otherMove.getStartMoveBuilder().setDestinationJurisdiction("br");
            assertThat(script.call(EU, otherMove.build()).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH);
        });
    }

    @Test
    void keyAboveLimitIsRefused() {
        FaultScript.run(script -> {
            blockCopy(script);
            SequencedMap<Request, MoveStatus> results = requestMoves(script, Limits.MAX_KEYS_PER_MOVE);

            assertThat(script.call(EU, createKeyedMove(script, "us"))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS);
            assertThat(script.startMove(EU, US)).isEqualTo(1);
            finishMoveAndCheckReplays(script, results);
        });
    }

    @Test
    void joinedErasureIsAnsweredAfterItIsDone() {
        FaultScript.run(script -> {
            String moveId =
                    script.call(EU, createKeyedMove(script, "")).getMove().getMoveId();
            Request joining = createKeyedMove(script, "");
            assertThat(script.call(EU, joining).getMove().getMoveId())
                    .isNotEmpty()
                    .isEqualTo(moveId);

            script.waitForMove(1, MoveState.MOVE_STATE_DONE);

            assertThat(script.call(EU, joining).getMove().getMoveId()).isEqualTo(moveId);
        });
    }

    private static void blockCopy(FaultScript script) {
        script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction == US);
    }

    private SequencedMap<Request, MoveStatus> requestMoves(FaultScript script, int requestCount) {
        SequencedMap<Request, MoveStatus> results = new LinkedHashMap<>();
        for (int index = 0; index < requestCount; index++) {
            Request request = createKeyedMove(script, "us");
            MoveStatus result = script.call(EU, request).getMove();
            assertThat(result.getState()).isEqualTo(MoveState.MOVE_STATE_COPYING);
            results.put(request, result);
        }
        return results;
    }

    private static void finishMoveAndCheckReplays(FaultScript script, SequencedMap<Request, MoveStatus> results) {
        script.healLinks();
        script.waitForMove(1, MoveState.MOVE_STATE_DONE);
        results.forEach((request, expected) ->
                assertThat(script.call(EU, request).getMove()).isEqualTo(expected));
    }

    private Request createKeyedMove(FaultScript script, String destination) {
        StartMove.Builder move =
                StartMove.newBuilder().setDestinationJurisdiction(destination).setExpectedEpoch(1);
        return keys.addKey(script.customer.createRequest().setStartMove(move).build());
    }
}
