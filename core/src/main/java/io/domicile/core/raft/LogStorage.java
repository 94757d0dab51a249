package io.domicile.core.raft;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.Membership;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The durable log of one replica. Records become durable in order, and a crash loses any suffix that is not. */
public interface LogStorage {
    /** Encodes an entry that Raft itself proposes. */
    LogEntry createControlEntry(long term, @Nullable Membership membership, List<Holder> holders);

    /** Returns a view of the bytes that {@link LogEntry#copyTo} wrote. */
    LogEntry decodeEntry(Slice encoded);

    /** Appends a record that a restart passes to {@link LogReplayer#replayHardState}. */
    void appendHardState(HardState hardState);

    /** Appends a record that a restart passes to {@link LogReplayer#replayEntry}. */
    void appendEntry(long index, LogEntry entry);

    /** Appends a record that a restart passes to {@link LogReplayer#replayBase}. */
    void appendBase(LogBase base);

    /** Returns the lowest position of {@link LogCompactor#beginCheckpoint} from which entries can still be read back. */
    long getRetainedPosition();

    /** Offers stored entries to {@code buffer}, after this call has returned and until that is closed. */
    void fillBuffer(BacklogBuffer buffer);

    /** Allows the sync of each later entry to start {@code delayMillis} late. It is 0 at first. */
    void setSyncDelayMillis(int delayMillis);

    /** Passes {@code argument} to {@code action} after this call has returned, once all earlier records are durable. */
    void runWhenDurable(LongConsumer action, long argument);

    /** Returns whether records have waited so long for a sync that the replica should neither lead nor campaign. */
    boolean isStalled();

    /** Returns whether replay ended at damage, so that durable records may be missing. */
    boolean isDamaged();
}
