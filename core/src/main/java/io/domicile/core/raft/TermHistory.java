package io.domicile.core.raft;

import io.domicile.protocol.wire.TermEnd;
import java.util.ArrayDeque;
import java.util.List;

/** Where the terms of a log's dropped entries ended. From that, an absent replica learns which of its entries were committed. */
final class TermHistory {
    private static final int MAX_TERM_COUNT = 1_024;

    private final ArrayDeque<TermEnd> termEnds = new ArrayDeque<>();

    List<TermEnd> listTermEnds() {
        return List.copyOf(termEnds);
    }

    void addTermEnd(TermEnd termEnd) {
        termEnds.add(termEnd);
        if (termEnds.size() > MAX_TERM_COUNT) {
            termEnds.remove();
        }
    }

    void removeBefore(long index) {
        while (!termEnds.isEmpty() && termEnds.element().getIndex() < index) {
            termEnds.remove();
        }
    }
}
