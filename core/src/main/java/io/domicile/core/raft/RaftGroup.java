package io.domicile.core.raft;

import io.domicile.core.host.ShardIdentity;
import io.domicile.core.peer.Peer;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Trust;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one Raft group. It holds the state that the roles share, and makes the transitions between them:
 *
 * <pre>
 * follower -> pre-candidate    support for the leader lapsed                       {@link Election}
 * pre-candidate -> candidate   a quorum would vote for it
 * follower -> candidate        the leader handed over
 * candidate -> leader          a quorum voted for it                               {@link Leader}
 * any -> follower              a higher term, a leader, or a leader steps down     {@link Follower}
 * </pre>
 *
 * A replica leads at most once per term, so one that steps down never holds a lease in that term again.
 */
public final class RaftGroup {
    private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

    final ShardContext context;
    final StateMachine stateMachine;
    final PersistentState state;
    final RaftLog log;
    final List<Peer> peers;
    final Follower follower;
    final Election election;
    final Recovery recovery;
    private final int partition;
    private final int home;
    private @Nullable Leader leader;
    private long commitIndex;

    public RaftGroup(ShardContext context, int partition, int home, List<Peer> peers, StateMachine stateMachine) {
        this.context = context;
        this.partition = partition;
        this.home = home;
        this.peers = peers;
        this.stateMachine = stateMachine;
        state = new PersistentState(context.getDurability(), partition, home);
        log = state.getLog();
        follower = new Follower(this);
        election = new Election(this);
        recovery = new Recovery(this);
        addInitialHolder(context.getIdentity().nodeId());
        peers.forEach(peer -> addInitialHolder(peer.getNodeId()));
    }

    public int getPartition() {
        return partition;
    }

    public int getHome() {
        return home;
    }

    public PersistentState getState() {
        return state;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns this replica's leadership, or null if it does not lead. */
    public @Nullable Leader getLeader() {
        return leader;
    }

    public Follower getFollower() {
        return follower;
    }

    public boolean isRecovering() {
        return state.getTrust() != Trust.TRUST_FULL;
    }

    /**
     * Ends replay.
     *
     * @param storeDamaged the store lacks applied entries, so the log must start again from nothing
     */
    public void start(boolean untrusted, boolean storeDamaged) {
        boolean replacementDisk = context.getIdentity().diskId() != ShardIdentity.INITIAL_DISK_ID;
        if (storeDamaged || !state.hasBase()) {
            state.setTrust(Trust.TRUST_EMPTY);
            state.resetLog(LogBase.getDefaultInstance());
        } else if (log.getLastIndex() == 0
                && (replacementDisk || context.getHost().log().isDamaged())) {
            state.setTrust(Trust.TRUST_EMPTY);
        } else if (untrusted) {
            distrust();
        } else {
            // Every start advances the durable position, by which peers recognize an old disk.
            state.persistHardState();
        }
        // The store may have saved a tombstone before the log was truncated. Applying it again scrubs nothing.
        log.filterEntries(stateMachine::filterErased);
        commitIndex = log.getBaseIndex();
    }

    /** Stops voting until this replica has recovered with both peers. */
    public void distrust() {
        stepDown();
        state.setTrust(isRecovering() ? state.getTrust() : Trust.TRUST_OLD);
        recovery.reset();
    }

    public void receive(Peer from, PeerMessage message, List<LogEntry> appendedEntries) {
        switch (message.getBodyCase()) {
            case APPEND -> follower.receiveAppend(from, message.getAppend(), appendedEntries);
            case APPEND_REPLY -> {
                observeTerm(message.getAppendReply().getTerm());
                if (leader != null && message.getAppendReply().getTerm() == state.getTerm()) {
                    leader.receiveAppendReply(from, message.getAppendReply());
                }
            }
            case VOTE_REQUEST -> election.receiveVoteRequest(from, message.getVoteRequest());
            case VOTE_REPLY -> election.receiveVoteReply(from, message.getVoteReply());
            case HANDOVER -> election.receiveHandover(message.getHandover());
            case TERM_QUERY -> recovery.receiveTermQuery(from);
            case TERM_REPLY -> recovery.receiveTermReply(from, message.getTermReply());
            default -> throw new IllegalArgumentException(message.getBodyCase() + " is not a Raft message");
        }
    }

    public void tick() {
        if (leader != null) {
            leader.tick();
        } else {
            recovery.tick();
            follower.tick();
            election.tick();
        }
    }

    public void flush() {
        if (leader != null) {
            leader.flush();
        } else {
            follower.flush();
        }
    }

    /** Forgets what {@code peer} acknowledged, because its new session may have lost it. */
    public void resetPeer(Peer peer) {
        if (leader != null) {
            leader.resetPeer(peer);
        }
        election.resetPeer(peer);
    }

    /** Adopts {@code term} if it is higher than this replica's. */
    public void observeTerm(long term) {
        if (term > state.getTerm()) {
            stepDown();
            state.setTermAndVote(term, PersistentState.NO_REGION);
        }
    }

    /** Adopts a peer's applied index, once the store durably holds everything that the peer had applied. */
    public void raiseBase(LogBase base) {
        if (base.getIndex() > commitIndex && !log.contains(base.getIndex(), base.getTerm())) {
            stepDown();
            state.resetLog(base);
        }
        advanceCommitIndex(base.getIndex());
    }

    /** Drops applied entries from memory, except up to {@code retainedBytes} that a peer may still need. */
    public void compactLog(long retainedBytes) {
        long appliedIndex = stateMachine.getAppliedIndex(this);
        long replicatedIndex = leader != null ? leader.getReplicatedIndex() : follower.getReplicatedIndex();
        long index = Math.max(log.getBaseIndex(), Math.min(appliedIndex, replicatedIndex));
        while (index < appliedIndex && log.countBytes(index, appliedIndex) > retainedBytes) {
            index++;
        }
        log.compactThrough(index);
    }

    void advanceCommitIndex(long index) {
        if (index > commitIndex) {
            commitIndex = index;
            stateMachine.applyCommitted(this);
        }
    }

    void becomeLeader() {
        LOG.info("{}: leads group {} in term {}", context, this, state.getTerm());
        follower.forgetLeader();
        leader = new Leader(this);
        leader.start();
    }

    /** Becomes a follower that knows no leader. Support that this replica has promised stays in force. */
    void stepDown() {
        election.cancel();
        follower.forgetLeader();
        if (leader != null) {
            LOG.info("{}: stops leading group {} in term {}", context, this, state.getTerm());
            leader = null;
            follower.restartLeaderlessTime();
            stateMachine.notifyStepDown(this);
        }
    }

    PeerMessage.Builder createMessage() {
        return PeerMessage.newBuilder().setPartition(partition).setHome(home);
    }

    private void addInitialHolder(int nodeId) {
        state.getHolders()
                .merge(Holder.newBuilder()
                        .setNodeId(nodeId)
                        .setDiskId(ShardIdentity.INITIAL_DISK_ID)
                        .build());
    }

    @Override
    public String toString() {
        return partition + "/" + context.getJurisdiction().regions().get(home).name();
    }
}
