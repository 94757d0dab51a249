package io.domicile.core.raft;

/**
 * Decides how much of its backlog a lagging follower may get from a busy leader, while no commit waits for it. The backlog falls
 * evenly to 0, so all logs of a partition replay the missed time at one speed, and few re-homed customers meet a gap. The spare
 * time of both shards limits that speed further.
 */
final class BacklogPacer {
    /** A returning region relieves the survivors only after its catch-up. */
    static final long DURATION_MILLIS = 6_000;

    private static final long MAX_DEFERRAL_MILLIS = 40_000;

    /** An append has this fraction of a chunk: each also costs a reply and two frames, and a larger one delays requests. */
    private static final int APPEND_DIVISOR = 12;

    private static final long NOT_STARTED = -1;

    private final RaftSettings settings;
    private boolean deferred;
    private long deferredSinceMillis = NOT_STARTED;
    private long deadlineMillis = NOT_STARTED;
    private double bytesPerMilli;

    BacklogPacer(RaftSettings settings) {
        this.settings = settings;
    }

    /** While this is set, the follower gets nothing, for up to {@link #MAX_DEFERRAL_MILLIS}. */
    void setDeferred(boolean newDeferred) {
        deferred = newDeferred;
        deferredSinceMillis = deferred ? deferredSinceMillis : NOT_STARTED;
    }

    /** Returns the size of the entries that may be sent now, if the follower lacks {@code backlogBytes}. */
    long grantBytes(long nowMillis, long backlogBytes) {
        if (checkDeferral(nowMillis)) {
            return 0;
        }
        if (deadlineMillis == NOT_STARTED) {
            bytesPerMilli = Math.max(
                    (double) backlogBytes / DURATION_MILLIS, (double) settings.minCatchUpBytesPerSecond() / 1_000);
            deadlineMillis = nowMillis + (long) ((double) backlogBytes / bytesPerMilli);
        }
        long dueBytes = backlogBytes - (long) (bytesPerMilli * (double) Math.max(0, deadlineMillis - nowMillis));
        long appendBytes = Math.min(Math.ceilDiv(settings.chunkBytes(), APPEND_DIVISOR), backlogBytes);
        return dueBytes >= appendBytes ? appendBytes : 0;
    }

    /** Makes the next grant start a new schedule. */
    void resetSchedule() {
        deferredSinceMillis = NOT_STARTED;
        deadlineMillis = NOT_STARTED;
    }

    /** Returns whether the follower gets nothing at present. The first such call starts the time limit for that. */
    boolean checkDeferral(long nowMillis) {
        if (deferred && deferredSinceMillis == NOT_STARTED) {
            deferredSinceMillis = nowMillis;
        }
        return deferred && nowMillis - deferredSinceMillis < MAX_DEFERRAL_MILLIS;
    }
}
