package io.domicile.core.raft;

import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The host's view of an encoded entry. Raft copies the bytes without reading them, and keeps no reference to the view, so
 * the host may reuse it after the call.
 */
public interface LogEntry {
    long getTerm();

    /** Returns the membership that is in force from this entry on, or null if the entry has none. */
    @Nullable
    Membership getMembership();

    /** Returns an immutable list of the holders that the entry's commit merges into the holder set. */
    List<Holder> getHolders();

    /** Returns whether a follower may refuse the entry for lack of {@link DiskCapacity}. */
    boolean isRefusable();

    /** Returns the well-distributed key by which {@link RaftGroup#filterEntries} finds the entry, or 0 for a control entry. */
    long getOwnerKey();

    /** Returns whether replay replaces an entry of the same index and term by this one. See {@link RaftGroup#replaceEntry}. */
    default boolean isReplacement() {
        return false;
    }

    int getSizeBytes();

    /** Writes the {@link #getSizeBytes} bytes that {@link LogStorage#decodeEntry} accepts. */
    void copyTo(byte[] target, int targetOffset);
}
