package io.domicile.core.raft;

import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Quorum arithmetic. A membership has one voter per region, so every quorum spans two regions. */
public final class Quorums {
    private Quorums() {}

    /** Returns the highest value that two regions have reached, both before and after a change in progress. */
    public static long computeQuorumValue(Membership membership, IntToLongFunction valueByReplicaId) {
        long quorumValue = computeMedian(membership, valueByReplicaId);
        return membership.hasIncoming()
                ? Math.min(quorumValue, computeMedian(complete(membership), valueByReplicaId))
                : quorumValue;
    }

    /** Lists the voters, including the incoming one. */
    public static List<Voter> listVoters(Membership membership) {
        List<Voter> voters = new ArrayList<>(membership.getVotersList());
        if (membership.hasIncoming()) {
            voters.add(membership.getIncoming());
        }
        return voters;
    }

    public static boolean isVoter(Membership membership, int replicaId) {
        for (int index = 0; index < membership.getVotersCount(); index++) {
            if (membership.getVoters(index).getReplicaId() == replicaId) {
                return true;
            }
        }
        return membership.hasIncoming() && membership.getIncoming().getReplicaId() == replicaId;
    }

    /** Returns the membership that a change in progress leads to. */
    static Membership complete(Membership membership) {
        if (!membership.hasIncoming()) {
            return membership;
        }
        return membership.toBuilder()
                .setVersion(membership.getVersion() + 1)
                .setVoters(membership.getIncoming().getRegion(), membership.getIncoming())
                .clearIncoming()
                .build();
    }

    private static long computeMedian(Membership membership, IntToLongFunction valueByReplicaId) {
        long first = valueByReplicaId.applyAsLong(membership.getVoters(0).getReplicaId());
        long second = valueByReplicaId.applyAsLong(membership.getVoters(1).getReplicaId());
        long third = valueByReplicaId.applyAsLong(membership.getVoters(2).getReplicaId());
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }
}
