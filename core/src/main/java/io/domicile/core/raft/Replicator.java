package io.domicile.core.raft;

import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReplyOrBuilder;
import io.domicile.protocol.wire.ClaimReply;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.TimeoutNow;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of one follower in one session. It probes with empty appends until the logs match, then streams
 * entries up to a window.
 */
final class Replicator {
    private static final long PROBE_INTERVAL_MILLIS = 100;
    private static final long ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 300;
    static final int WINDOW_CHUNKS = 8;

    /** The windows of all lagging groups together. A link drops frames at twice that, and votes queue behind them. */
    private static final int SHARED_WINDOW_CHUNKS = 32;

    /** A larger entry is sent as bulk traffic, so that the appends of other groups do not wait behind it. */
    private static final int LARGE_ENTRY_CHUNKS = 2;

    /** A follower handles an append in one step of its loop, and takes about 2 microseconds for each small entry. */
    private static final int MAX_APPEND_ENTRY_COUNT = 512;

    private static final long NOT_READY = Long.MAX_VALUE;

    /** A follower that has acknowledged what the leader held this long ago counts as caught up. */
    private static final long LAG_SAMPLE_MILLIS = 200;

    /** A follower that has made progress within this time gets the entries that it lacks, instead of a merge. */
    private static final long RETENTION_MILLIS = 1_000;

    private static final long MIN_RETENTION_BYTES = 1 << 20;

    /** For this long after a link was slow, a backlog has one chunk in flight, so that a pause frees the link soon. */
    private static final long SLOW_LINK_MILLIS = 5_000;

    private final Replica replica;
    private final long term;
    private final RaftSettings settings;
    private final LocalClock clock;
    private final RaftLog log;
    private final RetainedLog retainedLog;
    private final Transport transport;
    private final HolderAdmission admission;
    private final LocalNode node;
    private final BacklogPacer pacer;
    private final Append.Builder appendHeader = Append.newBuilder();
    private final RoundTripEstimator roundTrip = new RoundTripEstimator();
    private long nextIndex;
    private long matchIndex;

    /** The highest index that the follower acknowledged while it was trusted. */
    private long quorumIndex;

    /** The entries after this index count against the window. */
    private long windowBaseIndex;

    /** The last entry that was sent as bulk traffic. */
    private long largeEntryIndex;

    private long lastHintIndex = -1;
    private long appliedIndex;
    private boolean needsRedundantIndex;

    /** The node is busy, and no commit waits for a lagging follower. */
    private boolean pacesBacklog;

    /** Entries are sent by {@link #flush}, not by {@link #sendBacklogSlice} or after a probe. */
    private boolean streaming;

    private boolean probing;

    /** When to send the next probe, or when streaming, when to give up waiting for an acknowledgement. */
    private final ReplyTimer replyTimer = new ReplyTimer();

    private HeartbeatReply lastSupport = HeartbeatReply.getDefaultInstance();
    private boolean caughtUp;
    private long sampledLastIndex;
    private long nextSampleMillis;
    private long retainUntilMillis;
    private long slowLinkUntilMillis;

    /** The follower is merging, or reading the entries that were appended during its merge. */
    private boolean merging;

    private long readySinceMillis = NOT_READY;
    private long healthySinceMillis = NOT_READY;
    private boolean warmingUp;
    private boolean returning;
    private boolean needsLeaderForQuorum;
    private boolean recovering;

    /** By how much the follower's appends, and again its syncs, may be late without delaying a commit. */
    private int slackMillis;

    private boolean batchesAppends;

    /** Is open while the follower lacks entries that have left memory. */
    private RetainedLog.@Nullable Buffer backlog;

    Replicator(
            Replica replica,
            long term,
            RaftSettings settings,
            LocalClock clock,
            RaftLog log,
            RetainedLog retainedLog,
            Transport transport,
            HolderAdmission admission,
            LocalNode node,
            boolean probing) {
        this.replica = replica;
        this.term = term;
        this.settings = settings;
        this.clock = clock;
        this.log = log;
        this.retainedLog = retainedLog;
        this.transport = transport;
        this.admission = admission;
        this.node = node;
        this.probing = probing;
        pacer = new BacklogPacer(settings);
        nextIndex = log.getLastIndex() + 1;
        windowBaseIndex = nextIndex - 1;
        sampledLastIndex = nextIndex;
        streaming = !probing;
        replyTimer.start(clock.getNowMillis(), probing ? 0 : ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
    }

    /**
     * Makes the first append start after {@code replicatedIndex}, which all followers of the previous leader had, if that adds
     * at most a chunk. A follower that lacks the last few entries would otherwise cost two round trips of probes.
     */
    void rewindToReplicatedIndex(long replicatedIndex) {
        if (replicatedIndex >= Math.max(1, log.getBaseIndex())
                && replicatedIndex < log.getLastIndex()
                && log.countBytes(replicatedIndex, log.getLastIndex()) <= settings.chunkBytes()) {
            nextIndex = replicatedIndex + 1;
            windowBaseIndex = replicatedIndex;
        }
    }

    Replica getReplica() {
        return replica;
    }

    long getMatchIndex() {
        return matchIndex;
    }

    long getQuorumIndex() {
        return quorumIndex;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    boolean needsRedundantIndex() {
        return needsRedundantIndex;
    }

    long getBacklogMillis() {
        return transport.getBacklogMillis(replica);
    }

    long getSlowSyncMillis() {
        return transport.getSlowSyncMillis(replica);
    }

    long getRoundTripMillis() {
        return roundTrip.getMillis();
    }

    void setSlackMillis(int newSlackMillis) {
        slackMillis = newSlackMillis;
    }

    /** Sets whether the next appends may use the slack, so that several cycles share a frame. */
    void setBatchesAppends(boolean batches) {
        batchesAppends = batches;
    }

    boolean isReachable() {
        return transport.isReachable(replica);
    }

    boolean hasUnsentEntries() {
        return streaming && nextIndex <= log.getLastIndex();
    }

    /** Returns whether entries were committed before they could be sent to the follower. */
    boolean isLagging() {
        return !probing && nextIndex <= log.getCommitIndex();
    }

    boolean isStreaming() {
        return streaming;
    }

    private boolean isPaced() {
        return !streaming && !probing;
    }

    /** Returns whether {@link #sendBacklogSlice} may send anything. */
    boolean updatePacing(boolean newPacesBacklog) {
        pacesBacklog = newPacesBacklog;
        setProbing(probing);
        if (isPaced() && pacer.checkDeferral(clock.getNowMillis())) {
            return nextIndex <= retainedLog.getBaseIndex();
        }
        return isPaced();
    }

    /** Returns whether the follower took part in the latest commit, and will probably take part in the next. */
    boolean isCurrent() {
        return !probing && quorumIndex >= log.getCommitIndex() && transport.isHealthy(replica);
    }

    boolean isMerging() {
        return merging && clock.getNowMillis() < retainUntilMillis;
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    /** Returns how many bytes of applied entries this follower justifies, apart from the group's own share. */
    long getRetentionBytes() {
        if (clock.getNowMillis() >= retainUntilMillis) {
            return 0;
        }
        // A merge that outlasts the retained entries must be repeated, and under steady writes it would never end.
        return Math.max(MIN_RETENTION_BYTES, merging ? settings.retainedLogBytes() : 0);
    }

    /** Returns whether the follower has been able to take over for at least {@code durationMillis}. */
    boolean isReadyFor(long durationMillis) {
        return caughtUp && transport.isHealthy(replica) && readySinceMillis <= clock.getNowMillis() - durationMillis;
    }

    /** Returns whether the follower has answered claims, and been healthy, for at least {@code durationMillis}. */
    boolean isHealthyFor(long durationMillis) {
        return healthySinceMillis <= clock.getNowMillis() - durationMillis;
    }

    /** Returns whether the follower is reachable, and has not reported that it lacks a quorum without this leader. */
    boolean mayReplaceLeader() {
        return transport.isReachable(replica) && !needsLeaderForQuorum;
    }

    /** Returns whether the follower is reachable, but has not shown by supporting a claim that its disk is trusted. */
    boolean mayBeRecovering() {
        return recovering && transport.isReachable(replica);
    }

    boolean isHealthy() {
        return transport.isHealthy(replica);
    }

    boolean hasStalledWrites() {
        return transport.hasStalledWrites(replica);
    }

    /** Returns whether the follower should take over only if no other can. */
    boolean isWarmingUp() {
        return warmingUp;
    }

    /** Returns whether the follower's node is slow, or still catches up in this group or another. */
    boolean isReturning() {
        return returning;
    }

    /** Returns the latest heartbeat reply in which the follower supported this leadership. */
    HeartbeatReply getLastSupport() {
        return lastSupport;
    }

    /** Returns whether the follower has the whole log and renews its support, or else is known to be unreachable. */
    boolean isIdle() {
        if (isMerging() || isHealthy() != (healthySinceMillis != NOT_READY)) {
            return false;
        }
        if (!isReachable()) {
            return recovering && !caughtUp;
        }
        return isSupporting()
                && streaming
                && caughtUp
                && quorumIndex == log.getLastIndex()
                && sampledLastIndex == log.getLastIndex()
                && lastSupport.getRound() == getRenewals().getReply().getRound()
                && !getRenewals().isReplyLate();
    }

    /** Returns whether the follower's last answer supported this leadership, and it has been reachable since. */
    boolean isSupporting() {
        return !recovering && lastSupport.getRound() > 0;
    }

    Renewals getRenewals() {
        return transport.getRenewals(replica);
    }

    /** Adopts the support that the follower has repeated while the leader was suspended. */
    void applyRenewals() {
        if (isSupporting()) {
            lastSupport = getRenewals().getReply();
        }
    }

    void receiveClaimReply(ClaimReply reply, HeartbeatReply heartbeat) {
        if (reply.getSupported() && heartbeat.getRound() > lastSupport.getRound()) {
            lastSupport = heartbeat;
        }
        roundTrip.addSample(clock.getNowMillis() - heartbeat.getSentAtMillis());
        pacer.setDeferred(reply.getBacklogDeferred());
        returning = heartbeat.getReceivesBacklog() || heartbeat.getSlow();
        warmingUp = reply.getWarmingUp();
        needsLeaderForQuorum = reply.getNeedsLeaderForQuorum();
        recovering = !reply.getSupported();
        appliedIndex = reply.getAppliedIndex();
        needsRedundantIndex = reply.getNeedsRedundantIndex();
        healthySinceMillis =
                transport.isHealthy(replica) ? Math.min(healthySinceMillis, clock.getNowMillis()) : NOT_READY;
        boolean ready = reply.getReady() && transport.isHealthy(replica);
        readySinceMillis = ready ? Math.min(readySinceMillis, clock.getNowMillis()) : NOT_READY;
        if (reply.getHolder()) {
            admission.confirmHolder(replica);
        }
    }

    void receiveAppendReply(AppendReplyOrBuilder reply) {
        if (reply.getMerging() || (reply.getAccepted() && reply.getIndex() > matchIndex)) {
            retainUntilMillis = clock.getRecentMillis() + RETENTION_MILLIS;
            merging = reply.getMerging() || (merging && !caughtUp);
        }
        if (reply.getAccepted()) {
            if (!reply.getRecovering()) {
                // A new leader need not wait for its first sample of the lag.
                caughtUp |= quorumIndex == 0 && reply.getIndex() >= sampledLastIndex;
                quorumIndex = Math.max(quorumIndex, reply.getIndex());
            }
            if (reply.getIndex() > matchIndex || (probing && reply.getIndex() == matchIndex)) {
                matchIndex = reply.getIndex();
                windowBaseIndex = matchIndex;
                releaseAcknowledgedEntries();
                nextIndex = probing ? matchIndex + 1 : Math.max(nextIndex, matchIndex + 1);
                if (probing) {
                    setProbing(false);
                }
                replyTimer.start(clock.getRecentMillis(), ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
            }
        } else if (reply.getIndex() > matchIndex && (!probing || reply.getIndex() == nextIndex - 1)) {
            setProbing(true);
            nextIndex = Math.max(matchIndex, Math.min(reply.getIndex() - 1, reply.getHintIndex())) + 1;
            // A follower that is merging, or that makes no progress, is asked again at the normal interval.
            if (reply.getIndex() > retainedLog.getBaseIndex() && reply.getHintIndex() != lastHintIndex) {
                sendProbe();
            }
            lastHintIndex = reply.getHintIndex();
        }
    }

    void tick() {
        // A returning follower may have lost its disk, and answers no claim until its session is settled.
        recovering |= !transport.isReachable(replica);
        long nowMillis = clock.getNowMillis();
        if (nowMillis >= nextSampleMillis) {
            caughtUp = transport.isReachable(replica) && quorumIndex >= sampledLastIndex;
            sampledLastIndex = log.getLastIndex();
            nextSampleMillis = nowMillis + LAG_SAMPLE_MILLIS;
            readySinceMillis = caughtUp ? readySinceMillis : NOT_READY;
            healthySinceMillis = transport.isHealthy(replica) ? healthySinceMillis : NOT_READY;
            if (!transport.isReachable(replica)) {
                pacer.resetSchedule();
                closeBacklog();
            }
        }
        if ((probing || isLagging()) && getBacklogMillis() > 0) {
            slowLinkUntilMillis = nowMillis + SLOW_LINK_MILLIS;
        }
        if ((probing || quorumIndex < nextIndex - 1) && replyTimer.isExpired(nowMillis, getBacklogMillis())) {
            setProbing(true);
            sendProbe();
        }
    }

    /** Sends the entries that fit the window, or with {@code announceCommit} at least the commit index. */
    void flush(boolean announceCommit) {
        if (!streaming || (nextIndex > log.getLastIndex() && !announceCommit) || !mayReceive()) {
            return;
        }
        if (sendEntries(Long.MAX_VALUE) == 0 && announceCommit && streaming) {
            sendEmptyAppend();
        }
    }

    /** Sends one append if the pacer allows that, and returns whether it did. */
    boolean sendBacklogSlice() {
        if (!isPaced() || !mayReceive()) {
            return false;
        }
        long sentBytes = sendEntries(
                pacer.grantBytes(clock.getNowMillis(), Math.max(1, retainedLog.estimateBytesAfter(nextIndex - 1))));
        setProbing(probing);
        return sentBytes > 0;
    }

    /** Tells the follower to campaign at once. The leader has stepped down. */
    void sendTimeoutNow() {
        transport.send(
                replica,
                PeerMessage.newBuilder().setTimeoutNow(TimeoutNow.newBuilder().setTerm(term)));
    }

    void closeBacklog() {
        if (backlog != null) {
            backlog.close();
            backlog = null;
        }
    }

    private void releaseAcknowledgedEntries() {
        if (backlog != null && matchIndex < log.getBaseIndex()) {
            backlog.removeThrough(matchIndex);
        } else {
            closeBacklog();
        }
    }

    /** Returns the entries from which the next append is taken, or null if the follower must merge. */
    private @Nullable EntryRange selectEntries() {
        if (backlog != null
                && (backlog.isClosed()
                        || nextIndex <= backlog.getBaseIndex()
                        || nextIndex > backlog.getLastIndex() + 1)) {
            closeBacklog();
        }
        if (backlog == null) {
            if (nextIndex > log.getBaseIndex()) {
                return log;
            }
            if (nextIndex <= retainedLog.getBaseIndex()) {
                return null;
            }
            backlog = retainedLog.openBuffer(replica.nodeId(), nextIndex - 1);
        }
        backlog.setPaced(!streaming);
        return backlog;
    }

    /** Also updates {@link #streaming}. */
    private void setProbing(boolean newProbing) {
        probing = newProbing;
        streaming = !probing && !(pacesBacklog && isLagging());
        if (!probing && !isLagging()) {
            pacer.resetSchedule();
        }
    }

    /** Sends entries until the window is full or they reach {@code limitBytes}, and returns their size. */
    private long sendEntries(long limitBytes) {
        EntryRange entries = selectEntries();
        if (entries == null) {
            setProbing(true);
            sendProbe();
            return 0;
        }
        if (windowBaseIndex == nextIndex - 1) {
            replyTimer.start(clock.getRecentMillis(), ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
        }
        long sentBytes = 0;
        long windowBytes = getWindowBytes();
        while (nextIndex <= entries.getLastIndex()
                && sentBytes < limitBytes
                && entries.countBytes(windowBaseIndex, nextIndex - 1) < windowBytes) {
            boolean isLarge = isNextAppendBulk(entries);
            if (!isLarge && isLargeEntryInFlight()) {
                break;
            }
            if (isLarge && isLagging() && transport.mustPauseCatchUp(replica, log.getLastMembership())) {
                retainUntilMillis = clock.getRecentMillis() + RETENTION_MILLIS;
                break;
            }
            long chunkBytes = Math.min(Math.min(settings.chunkBytes(), windowBytes), limitBytes - sentBytes);
            Append.Builder append = prepareAppend();
            do {
                nextIndex++;
            } while (nextIndex <= entries.getLastIndex()
                    && nextIndex - append.getPreviousIndex() <= MAX_APPEND_ENTRY_COUNT
                    && entries.countBytes(append.getPreviousIndex(), nextIndex) <= chunkBytes);
            if (isLarge) {
                largeEntryIndex = nextIndex - 1;
                transport.sendBulkAppend(replica, append, entries, nextIndex - 1);
            } else {
                transport.sendAppend(replica, append, entries, nextIndex - 1, batchesAppends ? slackMillis : 0);
            }
            sentBytes += entries.countBytes(append.getPreviousIndex(), nextIndex - 1);
        }
        return sentBytes;
    }

    /** A large backlog that no pacer limits would delay the other groups' messages, as a large entry would. */
    private boolean isNextAppendBulk(EntryRange entries) {
        boolean isBacklog = streaming && isLagging();
        long sizeBytes = isBacklog
                ? retainedLog.estimateBytesAfter(nextIndex - 1)
                        - log.countBytes(log.getCommitIndex(), log.getLastIndex())
                : 0;
        return (isBacklog && isLargeEntryInFlight())
                || Math.max(sizeBytes, entries.countBytes(nextIndex - 1, nextIndex))
                        > (long) LARGE_ENTRY_CHUNKS * settings.chunkBytes();
    }

    private long getWindowBytes() {
        boolean isSlowBacklog = isLagging() && clock.getRecentMillis() < slowLinkUntilMillis;
        long windowBytes = (isSlowBacklog ? 1L : WINDOW_CHUNKS) * settings.chunkBytes();
        return isLagging()
                ? Math.min(
                        windowBytes,
                        Math.ceilDiv(
                                (long) SHARED_WINDOW_CHUNKS * settings.chunkBytes(),
                                Math.max(1, node.getLaggingGroupCount())))
                : windowBytes;
    }

    /** Until the follower has acknowledged a large entry, an ordinary append could overtake it, and would be rejected. */
    private boolean isLargeEntryInFlight() {
        return matchIndex < largeEntryIndex && largeEntryIndex < nextIndex;
    }

    private void sendEmptyAppend() {
        if (isLargeEntryInFlight()) {
            transport.sendBulkAppend(replica, prepareAppend(), log, nextIndex - 1);
            return;
        }
        transport.sendAppend(replica, prepareAppend(), log, nextIndex - 1, 0);
    }

    private void sendProbe() {
        replyTimer.start(clock.getNowMillis(), PROBE_INTERVAL_MILLIS);
        nextIndex = Math.max(nextIndex, retainedLog.getBaseIndex() + 1);
        if (mayReceive()) {
            sendEmptyAppend();
        }
    }

    private boolean mayReceive() {
        return transport.isReachable(replica) && admission.isHolder(replica);
    }

    private Append.Builder prepareAppend() {
        return appendHeader
                .setTerm(term)
                .setPreviousIndex(nextIndex - 1)
                .setPreviousTerm(retainedLog.getTerm(nextIndex - 1))
                .setTruncated(nextIndex - 1 <= log.getBaseIndex() && nextIndex - 1 <= retainedLog.getBaseIndex())
                .setCommitIndex(log.getCommitIndex())
                .setLastIndex(log.getLastIndex());
    }
}
