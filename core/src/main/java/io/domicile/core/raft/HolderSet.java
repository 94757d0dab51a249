package io.domicile.core.raft;

import io.domicile.protocol.wire.Holder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The disks that may hold a partition's data. A holder is only ever added, then retired or released, so merging is
 * idempotent, and replaying an old entry cannot undo a newer one. A release is final within its incarnation.
 */
public final class HolderSet {
    private final List<Holder> holders = new ArrayList<>();
    private final List<Runnable> changeListeners = new ArrayList<>();

    /** Returns whether the holder's disk is neither destroyed nor erased. */
    public static boolean isLive(Holder holder) {
        return !holder.getRetired() && !holder.hasRelease();
    }

    /** Returns whether {@code holder} is {@code existing} in a later incarnation. A retirement is never superseded. */
    public static boolean supersedes(Holder holder, Holder existing) {
        return hasIdentity(holder, existing.getReplicaId(), existing.getNodeId(), existing.getDiskId())
                && holder.getIncarnation() > existing.getIncarnation()
                && !existing.getRetired();
    }

    void addChangeListener(Runnable listener) {
        changeListeners.add(listener);
    }

    void merge(Holder holder) {
        changeListeners.forEach(Runnable::run);
        Holder existing = find(holder.getReplicaId(), holder.getNodeId(), holder.getDiskId());
        if (existing == null) {
            holders.add(holder);
        } else if (supersedes(holder, existing) || (isLive(existing) && !supersedes(existing, holder))) {
            holders.set(holders.indexOf(existing), holder);
        }
    }

    @Nullable
    Holder find(int replicaId, int nodeId, long diskId) {
        for (int index = 0; index < holders.size(); index++) {
            Holder holder = holders.get(index);
            if (hasIdentity(holder, replicaId, nodeId, diskId)) {
                return holder;
            }
        }
        return null;
    }

    List<Holder> getHolders() {
        return Collections.unmodifiableList(holders);
    }

    /** A disk id is unique only within its node, and the holders that a recovery adds share replica ids. */
    private static boolean hasIdentity(Holder holder, int replicaId, int nodeId, long diskId) {
        return holder.getReplicaId() == replicaId && holder.getNodeId() == nodeId && holder.getDiskId() == diskId;
    }
}
