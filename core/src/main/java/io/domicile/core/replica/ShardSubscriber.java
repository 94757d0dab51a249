package io.domicile.core.replica;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.state.ApplySubscriber;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Residence;
import java.util.List;

/** Passes a partition's erasures to its logs, and its erasures and placements to the rest of the shard. */
public final class ShardSubscriber implements ApplySubscriber {
    /** The parts of the shard that follow erasures and placements. */
    public interface Listener {
        /** The customer's generation has risen, so any contents of a lower one must be erased. */
        void notifyGeneration(Digest digest, int generation);

        /** A tombstone has covered contents that this replica stored. */
        void requestPurge();

        /** The replica has replaced {@code previous} by {@code header}, whose placement may differ. */
        void notifyPlacementChange(Digest digest, CustomerHeader previous, CustomerHeader header);

        /** The placement of a customer with unfinished moves has changed. */
        void notifyMoveChange(Digest digest);
    }

    private final List<RaftGroup> groups;
    private final Listener listener;

    ShardSubscriber(List<RaftGroup> groups, Listener listener) {
        this.groups = groups;
        this.listener = listener;
    }

    @Override
    public void notifyErasure(Digest digest, CustomerHeader header, boolean mayHaveStoredContents) {
        // The destination of a first move has no older contents, and the search of a long log takes time.
        if (header.getGeneration() > 1 || header.getPlacement().getResidence() != Residence.RESIDENCE_STAGING) {
            groups.forEach(group -> group.filterEntries(digest.low()));
        }
        listener.notifyGeneration(digest, header.getGeneration());
        if (mayHaveStoredContents) {
            listener.requestPurge();
        }
    }

    @Override
    public void notifyPlacementChange(Digest digest, CustomerHeader previous, CustomerHeader header) {
        listener.notifyPlacementChange(digest, previous, header);
        if (header.getHasUnfinishedMoves()) {
            listener.notifyMoveChange(digest);
        }
    }
}
