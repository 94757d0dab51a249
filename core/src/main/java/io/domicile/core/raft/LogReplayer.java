package io.domicile.core.raft;

import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.LogBase;

/** Receives the records of a {@link LogStorage} after a restart, in order. */
public interface LogReplayer {
    void replayHardState(HardState hardState);

    void replayEntry(long index, LogEntry entry);

    void replayBase(LogBase base);
}
