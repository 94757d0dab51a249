package io.domicile.core.raft;

import io.domicile.protocol.wire.TermEnd;
import java.util.ArrayList;
import java.util.List;

/** Where the terms of a log's dropped entries ended. From that, an absent replica learns which of its entries were committed. */
final class TermHistory {
    /** The number of terms kept at each end: a long absence begins among the oldest, and a short one among the newest. */
    private static final int RETAINED_TERM_COUNT = 1_024;

    private final List<TermEnd> termEnds = new ArrayList<>();

    /** The terms of the dropped entries from this index on are known. */
    private long firstKnownIndex;

    long getFirstKnownIndex() {
        return firstKnownIndex;
    }

    /** Returns the term at {@code index}, or {@code lastTerm} if that follows all term ends. */
    long findTerm(long index, long lastTerm) {
        for (int position = 0; position < termEnds.size(); position++) {
            if (termEnds.get(position).getIndex() >= index) {
                return termEnds.get(position).getTerm();
            }
        }
        return lastTerm;
    }

    List<TermEnd> listTermEnds() {
        return List.copyOf(termEnds);
    }

    void addTermEnd(TermEnd termEnd) {
        termEnds.add(termEnd);
        if (termEnds.size() > 2 * RETAINED_TERM_COUNT) {
            removeTermEnd(RETAINED_TERM_COUNT);
        }
    }

    void removeBefore(long index) {
        while (!termEnds.isEmpty() && termEnds.getFirst().getIndex() < index) {
            removeTermEnd(0);
        }
    }

    private void removeTermEnd(int position) {
        firstKnownIndex = Math.max(firstKnownIndex, termEnds.remove(position).getIndex() + 1);
    }
}
