package io.domicile.core.raft;

import io.domicile.protocol.wire.Holder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The disks that may hold a partition's data. A disk is only ever added or retired, so merging is idempotent and
 * commutative, and replaying an old entry cannot undo a newer one.
 */
public final class HolderSet {
    private final List<Holder> holders = new ArrayList<>();

    public void merge(Holder holder) {
        Holder existing = find(holder.getNodeId(), holder.getDiskId());
        if (existing == null) {
            holders.add(holder);
        } else if (holder.getRetired()) {
            holders.set(holders.indexOf(existing), holder);
        }
    }

    public @Nullable Holder find(int nodeId, long diskId) {
        for (Holder holder : holders) {
            if (holder.getNodeId() == nodeId && holder.getDiskId() == diskId) {
                return holder;
            }
        }
        return null;
    }

    public List<Holder> getHolders() {
        return Collections.unmodifiableList(holders);
    }
}
