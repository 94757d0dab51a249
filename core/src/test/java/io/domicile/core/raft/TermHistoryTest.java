package io.domicile.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.LogBase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TermHistoryTest {
    private static final int TERM_COUNT = 5_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000, TERM_COUNT - 1_000, TERM_COUNT - 1})
    void absentReplicaLearnsItsCommittedEntriesAfterManyTerms(int lastReceivedTerm) {
        RaftLog peerLog = createLog(TERM_COUNT);
        peerLog.compactThrough(TERM_COUNT);
        LogBase base = LogBase.newBuilder()
                .setIndex(TERM_COUNT)
                .setTerm(TERM_COUNT)
                .addAllTermEnds(peerLog.listTermEnds(TERM_COUNT))
                .build();

        assertThat(createLog(lastReceivedTerm).findCommittedIndex(base)).isEqualTo(lastReceivedTerm);
        assertThat(base.getTermEndsCount()).isLessThanOrEqualTo(2_048);
    }

    /** Returns a log with one entry per term. */
    private static RaftLog createLog(int lastTerm) {
        // Only the message of a violated invariant uses the identity.
        RaftLog log = new RaftLog(null);
        for (int term = 1; term <= lastTerm; term++) {
            log.append(new TestEntry(term, "a", null));
        }
        return log;
    }
}
