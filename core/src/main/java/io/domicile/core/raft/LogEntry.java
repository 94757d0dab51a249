package io.domicile.core.raft;

import io.domicile.protocol.wire.Membership;
import org.jspecify.annotations.Nullable;

/** An entry of the log. The host implements it, and keeps in it a payload that Raft neither reads nor copies. */
public interface LogEntry {
    long getTerm();

    /** Returns the membership that is in force from this entry on, or null if the entry has none. */
    @Nullable
    Membership getMembership();

    /** Returns the size that counts against replication windows and the retained log. */
    int getSizeBytes();

    /** Returns whether a follower may refuse the entry for lack of {@link DiskCapacity}. */
    boolean hasContents();
}
