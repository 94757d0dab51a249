package io.domicile.core.raft;

/** Decides how much of its backlog a lagging follower gets from a busy leader, while no commit waits for it. */
final class BacklogPacer {
    /**
     * The follower gets this multiple of each new entry's size. That spreads the work as evenly as the writes, and all logs
     * of a partition replay the missed time at one speed, so few re-homed customers meet a gap.
     */
    private static final double CATCH_UP_SPEED = 2.5;

    /** The follower has its backlog after this time, however few new entries there are. */
    private static final long MAX_DURATION_MILLIS = 40_000;

    /** It also has it this long after the start of its process, unless that leaves less than {@link #MIN_DURATION_MILLIS}. */
    private static final long MAX_RETURN_MILLIS = 44_000;

    private static final long MIN_DURATION_MILLIS = 20_000;

    /** An append has this fraction of a chunk: each also costs a reply and two frames, and a larger one delays requests. */
    private static final int APPEND_DIVISOR = 12;

    private static final long NOT_STARTED = -1;

    private final RaftSettings settings;
    private boolean deferred;
    private long deferredSinceMillis = NOT_STARTED;
    private long deadlineMillis = NOT_STARTED;
    private long durationMillis = MAX_DURATION_MILLIS;
    private double bytesPerMilli;
    private double creditBytes;

    BacklogPacer(RaftSettings settings) {
        this.settings = settings;
    }

    /** While this is set, the follower gets nothing, for up to {@link #MAX_DURATION_MILLIS}. */
    void setDeferred(boolean newDeferred) {
        deferred = newDeferred;
        deferredSinceMillis = deferred ? deferredSinceMillis : NOT_STARTED;
    }

    /** Shortens the next schedule by the time that the follower's process took to start. */
    void setStartupMillis(long startupMillis) {
        durationMillis = Math.clamp(MAX_RETURN_MILLIS - startupMillis, MIN_DURATION_MILLIS, MAX_DURATION_MILLIS);
    }

    /**
     * Returns the size of the entries that may be sent now.
     *
     * @param appendedBytes the size of the entries that the leader has appended since the last call
     */
    long grantBytes(long nowMillis, long appendedBytes, long backlogBytes) {
        if (checkDeferral(nowMillis)) {
            return 0;
        }

        if (deadlineMillis == NOT_STARTED) {
            bytesPerMilli = Math.max(
                    (double) backlogBytes / durationMillis, (double) settings.minCatchUpBytesPerSecond() / 1_000);
            deadlineMillis = nowMillis + (long) ((double) backlogBytes / bytesPerMilli);
            creditBytes = 0;
        }
        double overdueBytes = computeOverdueBytes(nowMillis, backlogBytes);
        creditBytes = Math.max(creditBytes + CATCH_UP_SPEED * (double) appendedBytes, overdueBytes);
        long grantedBytes = (long) Math.ceil(creditBytes);
        long appendBytes = Math.ceilDiv(settings.chunkBytes(), APPEND_DIVISOR);
        return grantedBytes >= Math.min(appendBytes, backlogBytes) ? Math.min(appendBytes, grantedBytes) : 0;
    }

    /** Records sent entries, which may exceed the grant. Credit that a full window left unused expires above one window. */
    void consumeBytes(long byteCount) {
        creditBytes =
                Math.min(creditBytes - (double) byteCount, (double) Replicator.WINDOW_CHUNKS * settings.chunkBytes());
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
        return deferred && nowMillis - deferredSinceMillis < MAX_DURATION_MILLIS;
    }

    boolean isOverdue(long nowMillis, long backlogBytes) {
        return deadlineMillis == NOT_STARTED || computeOverdueBytes(nowMillis, backlogBytes) > 0;
    }

    /** The schedule falls evenly from the first backlog to 0 at the deadline. */
    private double computeOverdueBytes(long nowMillis, long backlogBytes) {
        return (double) backlogBytes - bytesPerMilli * (double) Math.max(0, deadlineMillis - nowMillis);
    }
}
