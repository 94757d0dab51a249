package io.domicile.core.raft;

import static io.domicile.core.raft.Invariants.checkInvariant;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Trust;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The state of one group that survives a restart. Every change is appended to the {@link LogStorage}. */
final class PersistentState implements LogReplayer {
    static final int NO_VOTE = 0;

    /** In a log of format 2 or 3, entries are replayed before the record that gives their base's term. */
    private static final long UNKNOWN_TERM = -1;

    private final GroupIdentity identity;
    private final LogStorage storage;
    private final RaftLog log;

    private long term;
    private int votedReplicaId = NO_VOTE;
    private Trust trust = Trust.TRUST_FULL;

    /** The replica that this process has seen leading {@link #term}, or 0. It only serves an invariant check. */
    private int termLeaderId;

    /** The commit index of the last hard state. */
    private long savedCommitIndex;

    private int unsyncedReplacementCount;

    PersistentState(GroupIdentity identity, LogStorage storage) {
        this.identity = identity;
        this.storage = storage;
        log = new RaftLog(identity);
    }

    RaftLog getLog() {
        return log;
    }

    List<Holder> getHolders() {
        return log.getHolders().getHolders();
    }

    /** Returns the membership in force, which is the last one in the log even if it is not committed. */
    Membership getMembership() {
        return log.getLastMembership();
    }

    long getTerm() {
        return term;
    }

    int getVotedReplicaId() {
        return votedReplicaId;
    }

    Trust getTrust() {
        return trust;
    }

    boolean isRecovering() {
        return trust != Trust.TRUST_FULL;
    }

    boolean isUnverified() {
        return trust == Trust.TRUST_UNVERIFIED;
    }

    /** Returns the trust that remains if this replica has forgotten votes and entries. */
    Trust getTrustAfterRollback() {
        return trust == Trust.TRUST_EMPTY ? trust : Trust.TRUST_OLD;
    }

    boolean isElectable() {
        return trust != Trust.TRUST_EMPTY || log.getLastIndex() > 0;
    }

    /** Returns an index up to which the log is known to be committed, also after a restart. */
    long getSavedCommitIndex() {
        return isRecovering() ? 0 : Math.min(savedCommitIndex, log.getLastIndex());
    }

    /** Saves the commit index if it has risen by more than {@code entryCount}. */
    void saveCommitIndex(int entryCount) {
        if (log.getCommitIndex() - savedCommitIndex > entryCount) {
            persistHardState();
        }
    }

    boolean isStorageStalled() {
        return storage.isStalled();
    }

    void setSyncDelayMillis(int delayMillis) {
        storage.setSyncDelayMillis(delayMillis);
    }

    /** Passes the present last index to {@code action} once it is durable. */
    void awaitDurability(LongConsumer action) {
        storage.runWhenDurable(action, log.getLastIndex());
    }

    void setTermAndVote(long newTerm, int candidateId) {
        checkInvariant(newTerm >= term, identity, "term %d decreases to %d", term, newTerm);
        checkInvariant(
                newTerm > term || votedReplicaId == NO_VOTE,
                identity,
                "replica %d gets a second vote of term %d",
                candidateId,
                term);
        termLeaderId = newTerm > term ? 0 : termLeaderId;
        term = newTerm;
        votedReplicaId = candidateId;
        persistHardState();
    }

    /** Makes this replica refuse every candidate of the present term. */
    void forfeitVote() {
        votedReplicaId = identity.getReplicaId();
        persistHardState();
    }

    /** Checks that {@code leaderId} is the only leader of the present term. */
    void recordLeader(int leaderId) {
        checkInvariant(
                termLeaderId == 0 || termLeaderId == leaderId,
                identity,
                "replicas %d and %d lead the same term",
                termLeaderId,
                leaderId);
        termLeaderId = leaderId;
    }

    void setTrust(Trust newTrust) {
        trust = newTrust;
        persistHardState();
    }

    LogEntry createControlEntry(@Nullable Membership membership, List<Holder> changedHolders) {
        return storage.createControlEntry(term, membership, changedHolders);
    }

    LogEntry decodeEntry(long index) {
        return storage.decodeEntry(log.readEntry(index, new Slice()));
    }

    /** Writes {@code entry} at {@code index}, replacing the entries from there on. */
    void writeEntry(long index, LogEntry entry) {
        long entryTerm = entry.getTerm();
        checkInvariant(entryTerm <= term, identity, "entry term %d is above current term %d", entryTerm, term);
        log.truncateFrom(index);
        long lastTerm = log.getLastTerm();
        checkInvariant(entryTerm >= lastTerm, identity, "entry term %d follows entry term %d", entryTerm, lastTerm);
        log.append(entry);
        storage.appendEntry(index, entry);
    }

    void replaceEntry(long index, LogEntry replacement) {
        checkInvariant(
                replacement.isReplacement(),
                identity,
                "replay would ignore the new entry %d of term %d",
                index,
                replacement.getTerm());
        log.replaceFiltered(index, replacement);
        log.markDiscontinuity(index);
        storage.appendEntry(index, replacement);
        unsyncedReplacementCount++;
        awaitDurability(_ -> unsyncedReplacementCount--);
    }

    boolean hasUnsyncedReplacement() {
        return unsyncedReplacementCount > 0;
    }

    /** Returns the base that the log can have once the store has saved the entries up to {@code index}. */
    LogBase describeBase(long index) {
        return LogBase.newBuilder()
                .setIndex(index)
                .setTerm(log.getTerm(index))
                .setMembership(log.getMembership(index))
                .addAllHolders(getHolders())
                .addAllTermEnds(log.listTermEnds(index))
                .build();
    }

    /** Appends everything that a restart needs from {@code base} on, so that older records can be truncated. */
    void rewriteAfter(LogBase base) {
        persistHardState();
        storage.appendBase(base.toBuilder().setInitial(true).build());
        for (long index = base.getIndex() + 1; index <= log.getLastIndex(); index++) {
            storage.appendEntry(index, decodeEntry(index));
        }
    }

    /** Passes the hard state, and the log from {@code baseIndex} on, to {@code successor}, which is untrusted. */
    void replayInto(LogReplayer successor, long baseIndex) {
        successor.replayHardState(HardState.newBuilder()
                .setTerm(term)
                .setVotedReplicaId(votedReplicaId)
                .setTrust(getTrustAfterRollback())
                .build());
        successor.replayBase(describeBase(baseIndex).toBuilder().setReset(true).build());
        for (long index = baseIndex + 1; index <= log.getLastIndex(); index++) {
            successor.replayEntry(index, decodeEntry(index));
        }
    }

    /** Replaces the log by one that starts after {@code base}. */
    void resetLog(LogBase base) {
        base.getHoldersList().forEach(log.getHolders()::merge);
        adoptBase(base);
        storage.appendBase(base.toBuilder().setReset(true).build());
    }

    /** Returns false if replay ended before it reached the base of the entries, which only damage causes. */
    boolean hasBase() {
        return log.getTerm(log.getBaseIndex()) != UNKNOWN_TERM;
    }

    @Override
    public void replayHardState(HardState hardState) {
        term = hardState.getTerm();
        votedReplicaId = hardState.getVotedReplicaId();
        trust = hardState.getTrust();
        savedCommitIndex = hardState.getCommitIndex();
    }

    @Override
    public void replayEntry(long index, LogEntry entry) {
        if (index <= log.getBaseIndex()) {
            return;
        }
        if (log.contains(index, entry.getTerm())) {
            if (entry.isReplacement()) {
                log.replaceFiltered(index, entry);
                log.markDiscontinuity(index);
            }
            return;
        }
        if (index > log.getLastIndex() + 1) {
            log.reset(index - 1, UNKNOWN_TERM, Membership.getDefaultInstance());
        }
        log.truncateFrom(index);
        log.append(entry);
    }

    @Override
    public void replayBase(LogBase base) {
        base.getHoldersList().forEach(log.getHolders()::merge);
        if (base.getInitial() && log.getLastIndex() > 0) {
            return;
        }
        if (base.getReset() || base.getInitial()) {
            adoptBase(base);
        } else if (base.getIndex() == log.getBaseIndex()) {
            log.setBaseState(base.getTerm(), base.getMembership());
        } else if (log.contains(base.getIndex(), base.getTerm())) {
            log.compactThrough(base.getIndex());
            log.setBaseState(base.getTerm(), base.getMembership());
        } else if (base.getIndex() > log.getBaseIndex()) {
            adoptBase(base);
        }
    }

    private void adoptBase(LogBase base) {
        log.reset(base.getIndex(), base.getTerm(), base.getMembership());
        base.getTermEndsList().forEach(log.getTermHistory()::addTermEnd);
    }

    void persistHardState() {
        savedCommitIndex = isRecovering() ? 0 : Math.max(savedCommitIndex, log.getCommitIndex());
        storage.appendHardState(HardState.newBuilder()
                .setTerm(term)
                .setVotedReplicaId(votedReplicaId)
                .setTrust(trust)
                .setCommitIndex(savedCommitIndex)
                .build());
    }
}
