package io.domicile.core.state;

import io.domicile.core.raft.Leader;
import org.jspecify.annotations.Nullable;

/**
 * Selects how many sequence numbers and versions the leader of one group leaves unused before a change.
 *
 * <p>A recovery can commit the entries of a deposed leader that its successor had discarded, while another log or a store
 * has later changes of the same customer. So each leader's first change of a customer skips a number that rises with its
 * term. Every committed change then has a higher sequence number than the discarded ones, and follows none of them.
 */
public final class SequenceOffsets {
    /** Exceeds the number of uncommitted changes of one group. */
    private static final long OFFSET_PER_TERM = 1 << 16;

    /** The maximum number of a customer's proposals from an uncommitted version offset on. */
    static final int VERSIONS_PER_TERM = 64;

    private @Nullable Leader leader;

    /** From this {@link SteadyClock} reading on, only {@link #leader} has changed the group's customers on this shard. */
    private long firstReading;

    /** Returns whether an offset lies between the two numbers. Logs from before version 0.3.0 have none. */
    static boolean followsOffset(long sequence, long earlierSequence) {
        return sequence - earlierSequence > OFFSET_PER_TERM / 2;
    }

    /** Returns the offset of the first change of a customer by {@code leader}. */
    public static long computeOffset(Leader leader) {
        return leader.getTerm() * OFFSET_PER_TERM;
    }

    /**
     * Returns how many versions a change with {@code sequenceOffset} skips. The constant exceeds the uncommitted
     * versions of an earlier leader whose own offset was committed. The term separates it from an uncommitted offset.
     */
    public static long computeVersionOffset(long sequenceOffset) {
        return OFFSET_PER_TERM + sequenceOffset / OFFSET_PER_TERM * VERSIONS_PER_TERM;
    }

    /** Notes that another group's leader on this shard releases a customer to this group, in a header with {@code reading}. */
    public void observeRelease(long reading) {
        firstReading = Math.max(firstReading, reading + 1);
    }

    /** Returns the offset of a change that directly follows an applied header with {@code appliedReading}. */
    public long selectOffset(Leader currentLeader, long appliedReading, long currentReading) {
        if (!currentLeader.equals(leader)) {
            leader = currentLeader;
            firstReading = currentReading;
        }
        boolean isFromCurrentTerm = appliedReading >= firstReading && appliedReading <= currentReading;
        return isFromCurrentTerm ? 0 : computeOffset(currentLeader);
    }
}
