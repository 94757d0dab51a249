package io.domicile.core.raft;

/** The events that a replica reports for metrics. */
public enum RaftEvent {
    LOG_CONFLICT,
    VOTE_MESSAGE_SENT,
    ELECTION_WON,
    UNANIMOUS_ELECTION_WON,
    TRANSFER_WON,
    TRANSFER_CANCELLED,
    QUORUM_LOSS,
    COMMIT_TIMEOUT,
    DISK_STALL,
    TRUST_RECOVERED,
    MEMBERSHIP_CHANGE
}
