package io.domicile.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Voter;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuorumsTest {
    private static final Membership STABLE = Membership.newBuilder()
            .addVoters(createVoter(1, 0))
            .addVoters(createVoter(2, 1))
            .addVoters(createVoter(3, 2))
            .build();

    /** Replica 4 replaces replica 1. */
    private static final Membership JOINT =
            STABLE.toBuilder().setIncoming(createVoter(4, 0)).build();

    @Test
    void learnerDoesNotCount() {
        assertThat(isQuorum(STABLE, Set.of(2, 4))).isFalse();
        assertThat(isQuorum(STABLE, Set.of(2, 1))).isTrue();
    }

    @Test
    void twoReplicasOfOneRegionAreNoQuorum() {
        assertThat(isQuorum(JOINT, Set.of(1, 4))).isFalse();
    }

    @Test
    void jointQuorumNeedsBothMemberships() {
        assertThat(isQuorum(JOINT, Set.of(1, 2))).isFalse();
        assertThat(isQuorum(JOINT, Set.of(4, 2))).isFalse();
    }

    @Test
    void jointMembershipSurvivesTheLossOfAnyRegion() {
        assertThat(isQuorum(JOINT, Set.of(2, 3))).isTrue();
        assertThat(isQuorum(JOINT, Set.of(1, 4, 3))).isTrue();
        assertThat(isQuorum(JOINT, Set.of(1, 4, 2))).isTrue();
    }

    @Test
    void completedChangeDropsTheOldVoter() {
        assertThat(Quorums.listVoters(Quorums.complete(JOINT)))
                .extracting(Voter::getReplicaId)
                .containsExactly(4, 2, 3);
    }

    private static boolean isQuorum(Membership membership, Set<Integer> replicaIds) {
        return Quorums.computeQuorumValue(membership, id -> replicaIds.contains(id) ? 1 : 0) == 1;
    }

    private static Voter createVoter(int replicaId, int region) {
        return Voter.newBuilder().setReplicaId(replicaId).setRegion(region).build();
    }
}
