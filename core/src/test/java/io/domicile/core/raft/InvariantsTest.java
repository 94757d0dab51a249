package io.domicile.core.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.LogBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test plays a faulty peer, host or role, and expects the replica to stop. */
class InvariantsTest {
    private final ScriptedGroup group = new ScriptedGroup();
    private final RaftGroup leaderReplica = group.getReplica(1).getGroup();
    private final RaftGroup followerReplica = group.getReplica(2).getGroup();
    private final PersistentState followerState = followerReplica.getState();

    @BeforeEach
    void commitTwoEntries() {
        List.of("run 50", "propose 1 a", "run 50", "expect term=1 vote=1 log=1:-,1:a commit=2")
                .forEach(group::executeCommand);
    }

    @Test
    void refusesToReplaceCommittedEntry() {
        assertViolation(
                "truncation from index 2 reaches commit index 2", () -> receiveAppend(followerReplica, 2, 1, 2));
        group.executeCommand("expect 2 log=1:-,1:a");
    }

    @Test
    void leaderAndFollowerDetectSecondLeaderOfTerm() {
        assertViolation("replicas 1 and 3 lead the same term", () -> receiveAppend(followerReplica, 1, 2, 1));
        assertViolation("replicas 1 and 3 lead the same term", () -> receiveAppend(leaderReplica, 1, 2, 1));
    }

    @Test
    void refusesEntryOfFutureTerm() {
        assertViolation("entry term 3 is above current term 2", () -> receiveAppend(followerReplica, 2, 2, 3));
    }

    @Test
    void refusesDecreasingEntryTerms() {
        assertViolation("entry term 0 follows entry term 1", () -> receiveAppend(followerReplica, 2, 2, 0));
    }

    @Test
    void keepsCommitIndexMonotonicAndWithinLog() {
        assertViolation(
                "commit index 2 decreases to 1", () -> followerState.getLog().setCommitIndex(1));
        assertViolation(
                "commit index 3 is above last index 2",
                () -> followerState.getLog().setCommitIndex(3));
    }

    @Test
    void keepsTermMonotonicAndVotesOnce() {
        assertViolation("term 1 decreases to 0", () -> followerState.setTermAndVote(0, 3));
        assertViolation("replica 3 gets a second vote of term 1", () -> followerState.setTermAndVote(1, 3));
    }

    @Test
    void refusesToDiscardCommittedLog() {
        assertViolation(
                "new base index 0 is below commit index 2", () -> followerState.resetLog(LogBase.getDefaultInstance()));
        assertViolation(
                "bootstrap would discard last index 2", () -> followerReplica.bootstrap(LogBase.getDefaultInstance()));
    }

    @Test
    void refusesFilterThatChangesTerm() {
        assertViolation(
                "a filter changes term 1 to 2",
                () -> followerState.getLog().replaceFiltered(2, new TestEntry(2, "b", null)));
    }

    @Test
    void refusesToCompactUncommittedEntry() {
        group.executeCommand("propose 1 b");
        group.getReplica(1).getAppliedEntries().add(new TestEntry(1, "b", null));
        assertViolation(
                "applied index 3 is above commit index 2",
                () -> leaderReplica.getCompactor().compactLog(0));
    }

    @Test
    void refusesProposalOutsideLeadership() {
        Leader leader = leaderReplica.getLeader();
        assertViolation("an entry of term 0 is proposed in term 1", () -> leader.propose(new TestEntry(0, "b", null)));
        leaderReplica.stepDown();
        assertThat(leader.hasLease()).isFalse();
        assertViolation("after the leader of term 1 stepped down", () -> leader.propose(new TestEntry(1, "b", null)));
    }

    @Test
    void refusesSecondUncommittedMembership() {
        leaderReplica.getLeader().finishReconciliation();
        assertViolation("that of index 3 is above commit index 2", leaderReplica.getLeader()::finishReconciliation);
    }

    @Test
    void refusesQuorumBeyondLog() {
        AppendReply reply = AppendReply.newBuilder()
                .setTerm(1)
                .setAccepted(true)
                .setIndex(9)
                .build();
        leaderReplica.receiveAppendReply(group.getReplica(2).getAddress(), reply);
        assertViolation(
                "quorum index 9 is no entry of term 1",
                () -> leaderReplica.receiveAppendReply(group.getReplica(3).getAddress(), reply));
    }

    /** Delivers an append from replica 3, with one entry of {@code entryTerm} after {@code previousIndex}. */
    private void receiveAppend(RaftGroup receiver, long term, long previousIndex, long entryTerm) {
        Append.Builder append = Append.newBuilder()
                .setTerm(term)
                .setPreviousIndex(previousIndex)
                .setPreviousTerm(1);
        receiver.receiveAppend(
                group.getReplica(3).getAddress(),
                append,
                List.of(new TestEntry(entryTerm, "b", null)).iterator());
    }

    private static void assertViolation(String expectedMessage, Runnable action) {
        assertThatIllegalStateException()
                .isThrownBy(action::run)
                .withMessageContainingAll("violates a Raft invariant", expectedMessage);
    }
}
