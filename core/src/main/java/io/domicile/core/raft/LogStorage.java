package io.domicile.core.raft;

import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The durable log of one replica. Records become durable in order, and a crash loses any suffix that is not. */
public interface LogStorage {
    /** Encodes an entry that Raft itself proposes. The state machine merges {@code holders} when it applies the entry. */
    LogEntry createControlEntry(long term, @Nullable Membership membership, List<Holder> holders);

    /** Appends a record that a restart passes to {@link PersistentState#replayHardState}. */
    void appendHardState(HardState hardState);

    /** Appends a record that a restart passes to {@link PersistentState#replayEntry}. */
    void appendEntry(long index, LogEntry entry);

    /** Appends a record that a restart passes to {@link PersistentState#replayBase}. */
    void appendBase(LogBase base);

    /** Runs {@code action} after this call has returned, once all records that were appended before it are durable. */
    void runWhenDurable(Runnable action);

    /** Returns whether records have waited so long for a sync that the replica should neither lead nor campaign. */
    boolean isStalled();

    /** Returns whether replay ended at damage, so that durable records may be missing. */
    boolean isDamaged();
}
