package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.PeerMessage;

/**
 * The links to the other replicas of one group. A message may be lost, but never crosses from one session into another.
 * The host calls {@link RaftGroup#resetSession} when a node's session ends.
 */
public interface Transport {
    void send(Replica to, PeerMessage.Builder message);

    /** Sends once all records of the {@link LogStorage} so far are durable, unless the session ends first. */
    void sendWhenDurable(Replica to, PeerMessage.Builder message);

    /**
     * Sends the {@code entries} after the previous index of {@code header}, up to {@code throughIndex}. The caller reuses
     * {@code header}.
     *
     * @param maxDelayMillis how long the append may wait for other messages to the same node
     */
    void sendAppend(Replica to, Append.Builder header, EntryReader entries, long throughIndex, int maxDelayMillis);

    /** Like {@link #sendAppend}, but later messages of the other methods may overtake it. */
    default void sendBulkAppend(Replica to, Append.Builder header, EntryReader entries, long throughIndex) {
        sendAppend(to, header, entries, throughIndex, 0);
    }

    /** Like {@link #sendWhenDurable}, for a {@code reply} that the caller reuses. */
    void acknowledgeWhenDurable(Replica to, AppendReply.Builder reply);

    /** Returns the id of the established session with the node of {@code replica}, or 0. */
    long getSession(Replica replica);

    Renewals getRenewals(Replica replica);

    /** Returns whether messages have recently passed in both directions. */
    boolean isReachable(Replica replica);

    /** Returns whether {@code replica} is reachable, and last reported {@link LocalNode#isHealthy}. */
    boolean isHealthy(Replica replica);

    /** Returns whether {@code replica} is reachable, and last reported that a stall keeps it from acknowledging writes. */
    boolean hasStalledWrites(Replica replica);

    /** Returns the age of the oldest message, in either direction, that a slow link has not delivered yet, or 0. */
    long getBacklogMillis(Replica replica);

    /** Returns by how much slow syncs may delay a message of {@link #sendWhenDurable} and its reply together. */
    long getSlowSyncMillis(Replica replica);

    /** Returns whether a backlog for {@code replica} must leave a slow link to the messages of other groups. */
    boolean mustPauseCatchUp(Replica replica, Membership membership);
}
