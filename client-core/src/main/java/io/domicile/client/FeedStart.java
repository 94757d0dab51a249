package io.domicile.client;

/** Where a new change feed starts. */
public enum FeedStart {
    /** With the changes that follow its opening. It may begin with a few earlier ones. */
    NOW,
    /** With a snapshot of each resident customer, and then its changes. */
    SNAPSHOT
}
