package io.domicile.core.recovery;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.FinishedMove;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.HoldState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The moves, purges and legal holds that the operator's files show for the customers of one shard. */
final class CustomerEvidence {
    private final Map<Digest, Integer> moveAttempts = new HashMap<>();
    private final Map<Digest, Integer> purgeAttempts = new HashMap<>();
    private final Map<Digest, HoldState> holdStates = new HashMap<>();

    /** Adds the entries of {@code order} whose digest satisfies {@code isHosted}. */
    void addOrder(ForcedRebuild order, Predicate<Digest> isHosted) {
        addAttempts(order.getMovesAbroadList(), isHosted, moveAttempts);
        addAttempts(order.getPurgesList(), isHosted, purgeAttempts);
        order.getHoldsList().forEach(hold -> {
            Digest digest = new Digest(hold.getDigestHigh(), hold.getDigestLow());
            if (isHosted.test(digest)) {
                holdStates.put(digest, hold.getState());
            }
        });
    }

    void clearEntries() {
        moveAttempts.clear();
        purgeAttempts.clear();
        holdStates.clear();
    }

    /** Returns the attempt of the customer's newest move, if it led abroad, or 0. */
    int getMoveAttempt(Digest digest) {
        return moveAttempts.getOrDefault(digest, 0);
    }

    /** Returns the attempt of the customer's newest purge, or 0. */
    int getPurgeAttempt(Digest digest) {
        return purgeAttempts.getOrDefault(digest, 0);
    }

    @Nullable
    HoldState findHoldState(Digest digest) {
        return holdStates.get(digest);
    }

    private static void addAttempts(
            List<FinishedMove> moves, Predicate<Digest> isHosted, Map<Digest, Integer> attempts) {
        for (FinishedMove move : moves) {
            Digest digest = new Digest(move.getDigestHigh(), move.getDigestLow());
            if (isHosted.test(digest)) {
                attempts.put(digest, move.getAttempt());
            }
        }
    }
}
