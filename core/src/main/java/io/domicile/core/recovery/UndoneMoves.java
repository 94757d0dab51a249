package io.domicile.core.recovery;

import io.domicile.core.customer.Moves;
import io.domicile.core.partition.Customers;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FinishedMove;
import io.domicile.protocol.wire.MoveSummary;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the moves that a receipt or a granted claim proves, and that their destination has lost. The restored records here
 * are then the customer's only copy, so the recovery keeps them, and the operator must repeat the move.
 */
final class UndoneMoves {
    private static final Logger LOG = LoggerFactory.getLogger(UndoneMoves.class);

    private final LocalShard localShard;
    private final Map<Digest, Integer> finishedAttempts = new HashMap<>();
    private final Set<String> moveIds = new LinkedHashSet<>();

    UndoneMoves(LocalShard localShard) {
        this.localShard = localShard;
    }

    void addFinishedMoves(List<FinishedMove> moves, Predicate<Digest> belongsToShard) {
        for (FinishedMove move : moves) {
            Digest digest = new Digest(move.getDigestHigh(), move.getDigestLow());
            if (belongsToShard.test(digest)) {
                finishedAttempts.put(digest, move.getAttempt());
            }
        }
    }

    void checkReconciledHeader(Digest digest, CustomerHeader header, List<ForeignRecord> records) {
        int attempt = finishedAttempts.getOrDefault(digest, 0);
        int arrivalAttempt = Moves.getArrivalAttempt(header.getGeneration(), header.getPlacement());
        MoveSummary grant = findGrant(arrivalAttempt, records);
        if (grant != null) {
            attempt = Math.max(attempt, grant.getArrivalAttempt());
            arrivalAttempt = header.getGeneration();
        }
        if (Customers.isResident(header) && arrivalAttempt < attempt) {
            MoveId moveId = new MoveId(digest, attempt);
            LOG.warn("{}: the destination has lost move {}; move its customer again", localShard, moveId);
            if (moveIds.size() < Limits.MAX_LISTED_MOVES) {
                moveIds.add(moveId.toString());
            }
        }
    }

    private static @Nullable MoveSummary findGrant(int attempt, List<ForeignRecord> records) {
        return records.stream()
                .flatMap(record -> record.listDepartures().stream())
                .filter(move -> move.getGrantsClaim() && move.getAttempt() == attempt)
                .findFirst()
                .orElse(null);
    }

    Set<String> getMoveIds() {
        return moveIds;
    }

    void clearMoves() {
        finishedAttempts.clear();
        moveIds.clear();
    }
}
