package io.domicile.core.transaction;

import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.Work;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Reads and edits the {@link Work} of a header. */
final class Works {
    /**
     * A header also fences every ballot that is this much below its commit time, which never falls. So a stored fence can
     * be removed after this time, and no clock affects safety.
     */
    static final long FENCE_HORIZON_MICROS = TimeUnit.MILLISECONDS.toMicros(2L * Limits.MAX_INTENT_TIMEOUT_MILLIS);

    /** How long a node leaves a decision to its client. */
    static final long CLEANUP_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(Limits.MIN_INTENT_TIMEOUT_MILLIS);

    private Works() {}

    static Work getWork(HeaderView header) {
        return Objects.requireNonNullElse(header.getWork(), Work.getDefaultInstance());
    }

    /** Returns the highest ballot that the customer of {@code header} refuses to decide. */
    static long computeFence(HeaderView header) {
        return Math.max(getWork(header).getFenceBallot(), header.getCommitTime() - FENCE_HORIZON_MICROS);
    }

    /** Makes the commit time of {@code header} exceed {@code time}. */
    static void raiseCommitTime(HeaderView header, long time) {
        header.setCommitTime(Math.max(header.getCommitTime(), time + 1));
    }

    /** Stores {@code work} in {@code header}, with its due times as of {@code medianTime}. Finished work is removed. */
    static void setWork(HeaderView header, Work.Builder work, long medianTime) {
        if (work.getFenceBallot() <= header.getCommitTime() - FENCE_HORIZON_MICROS) {
            work.clearFenceBallot();
        }
        if (work.getOpenDecisionCount() > 0) {
            work.setCleanupTime(Deadlines.selectEarlier(work.getCleanupTime(), medianTime + CLEANUP_DELAY_MICROS));
        } else if (work.getFenceBallot() != 0) {
            work.setCleanupTime(Deadlines.selectEarlier(work.getCleanupTime(), medianTime + FENCE_HORIZON_MICROS));
        } else {
            work.clearCleanupTime();
        }
        work.setDueTime(
                Deadlines.selectEarlier(work.getCleanupTime(), work.getIntent().getDueTime()));
        header.setWork(work.getDueTime() == 0 ? null : work.build());
    }
}
