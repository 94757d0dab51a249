package io.domicile.core.move;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.BackupErasures;
import io.domicile.protocol.wire.DigestHeader;
import io.domicile.protocol.wire.ExchangeErasures;
import io.domicile.protocol.wire.Placement;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Asks one backup agent whether it has the history of customers of whom the nodes have no header. */
final class HistoryLookups {
    /** The caller repeats a query that is dropped. */
    private static final int MAX_QUERY_COUNT = 256;

    private static final int MAX_ANSWER_COUNT = 4_096;

    private final Set<Digest> queries = new LinkedHashSet<>();
    private final SequencedMap<Digest, Placement> answers = new LinkedHashMap<>();

    /** Returns the customer's last placement, or the default instance without a history. Returns null until the agent has answered. */
    @Nullable
    Placement pollPlacement(Digest digest) {
        Placement answer = answers.get(digest);
        if (answer == null && queries.size() < MAX_QUERY_COUNT) {
            queries.add(digest);
        }
        return answer;
    }

    void exchangeQueries(ExchangeErasures exchange, BackupErasures.Builder reply) {
        for (DigestHeader answer : exchange.getHistoryAnswersList()) {
            Digest digest = new Digest(answer.getDigestHigh(), answer.getDigestLow());
            queries.remove(digest);
            answers.putLast(digest, answer.getHeader().getPlacement());
            if (answers.size() > MAX_ANSWER_COUNT) {
                answers.pollFirstEntry();
            }
        }
        queries.forEach(digest ->
                reply.addHistoryQueriesBuilder().setDigestHigh(digest.high()).setDigestLow(digest.low()));
        queries.clear();
    }
}
