package io.domicile.core.raft;

import io.domicile.protocol.wire.HeartbeatReply;

/**
 * The last exchanges of claims with one node, in both directions. A suspended group processes neither: its claim or answer
 * was repeated in them, so it derives its support or its lease from here.
 */
public final class Renewals {
    private final long maxDelayMillis;
    private long heartbeatRound;
    private long heartbeatMillis;
    private HeartbeatReply reply = HeartbeatReply.getDefaultInstance();
    private long replyMillis;
    private boolean heartbeatLate;
    private boolean replyLate;

    /** An exchange is late after half of {@code supportMillis}, which is before any timer of a group depends on it. */
    public Renewals(long supportMillis) {
        maxDelayMillis = supportMillis / 2;
    }

    /** Notes that the node's claims of {@code round} are answered. The groups whose claims have changed are resumed. */
    public void recordHeartbeat(long round, long nowMillis) {
        heartbeatRound = round;
        heartbeatMillis = nowMillis;
    }

    /** Notes that the node has answered the local claims. The groups whose answers have changed are resumed. */
    public void recordReply(HeartbeatReply newReply, long nowMillis) {
        reply = newReply;
        replyMillis = nowMillis;
    }

    /** Updates {@link #isHeartbeatLate} and {@link #isReplyLate}. The host resumes all groups when either changes. */
    public void sampleDelays(long nowMillis) {
        heartbeatLate = nowMillis - heartbeatMillis > maxDelayMillis;
        replyLate = nowMillis - replyMillis > maxDelayMillis;
    }

    public boolean isHeartbeatLate() {
        return heartbeatLate;
    }

    public boolean isReplyLate() {
        return replyLate;
    }

    long getHeartbeatRound() {
        return heartbeatRound;
    }

    public long getHeartbeatMillis() {
        return heartbeatMillis;
    }

    public HeartbeatReply getReply() {
        return reply;
    }

    long getReplyMillis() {
        return replyMillis;
    }
}
