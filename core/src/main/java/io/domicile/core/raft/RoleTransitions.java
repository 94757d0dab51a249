package io.domicile.core.raft;

/** The role changes that a role can request. Each may reset the calling role before it returns. */
interface RoleTransitions {
    /** Adopts {@code term} as a follower if it is higher than this replica's. */
    void observeTerm(long term);

    /** Becomes a follower that knows no leader. */
    void stepDown();

    /** Steps down, and does not campaign for at least {@code delayMillis}. */
    void stepDownAndPostponeCampaign(long delayMillis);

    /** With {@code forced}, the log or the state machine may lack committed entries, so the group must reconcile. */
    void becomeLeader(boolean forced, boolean isTransfer);
}
