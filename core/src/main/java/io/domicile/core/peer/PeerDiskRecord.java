package io.domicile.core.peer;

import io.domicile.core.runtime.Durability;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.Lineage;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.PeerDisk;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What this shard durably knows about the disks of one {@link Peer}. It alone decides whether a session is stale. */
public final class PeerDiskRecord {
    /** A crash forgets the positions of at most this time. The first change after an idle period is stored at once. */
    private static final long PERSISTENCE_INTERVAL_MILLIS = 100;

    private final Durability durability;
    private final int nodeId;

    /** The other disks that the node used before its last known session. */
    private final Set<Long> supersededDiskIds = new LinkedHashSet<>();

    /** The last session that was established, or 0. */
    private long session;

    private long diskId;
    private Lineage lineage = Lineage.getDefaultInstance();
    private List<Long> endedLineageIds = List.of();
    private long durablePosition;
    private long persistedPosition;
    private long nextPersistenceMillis;
    private boolean outdated;
    private boolean listsSupersededDisks;

    PeerDiskRecord(Durability durability, int nodeId) {
        this.durability = durability;
        this.nodeId = nodeId;
    }

    long getDiskId() {
        return diskId;
    }

    public boolean hasSupersededDisks() {
        return !supersededDiskIds.isEmpty();
    }

    /** Lists the lineages of the previous disk, if the last session began by distrusting an earlier disk. */
    public List<Long> getEndedLineageIds() {
        return endedLineageIds;
    }

    /**
     * Returns whether a new session trusts a disk that lacks something that the peer once reported durable. An unknown
     * disk is a later one: it recovers with the voters alone, so a learner or a former peer can first meet it trusted.
     *
     * @param earlierDiskIds the disks that precede the known one in a local holder set
     * @param usedDiskIds all disks of the node in the local holder sets
     */
    public boolean isStale(long newSession, HeartbeatReply reply, List<Long> earlierDiskIds, List<Long> usedDiskIds) {
        if (session == 0 || newSession == session || reply.getUntrusted()) {
            return false;
        }
        if (reply.getDiskId() != diskId) {
            return !outdated
                    && !reply.getLineage().getEndedLineageIdsList().contains(lineage.getId())
                    && (supersededDiskIds.contains(reply.getDiskId())
                            || earlierDiskIds.contains(reply.getDiskId())
                            || (mayOmitSupersededDisks(reply)
                                    && usedDiskIds.containsAll(List.of(diskId, reply.getDiskId()))));
        }
        Lineage reported = reply.getLineage();
        if (reported.getId() == lineage.getId()) {
            return reply.getStartPosition() < durablePosition;
        }
        boolean isAncestor = reported.getRecoveryCount() == 0 || reported.getId() == lineage.getParentId();
        // Any other lineage is an old one too, unless it comes from a recovery that this shard missed or forgot.
        return isAncestor || (!outdated && reported.getRecoveryCount() <= lineage.getRecoveryCount());
    }

    /**
     * A record of an older format may be that of a return to the disk, unless the disk has never recovered. Nor can the node
     * have returned to a disk whose retirement the sender of {@code reply} has stored.
     */
    private boolean mayOmitSupersededDisks(HeartbeatReply reply) {
        return !listsSupersededDisks
                && lineage.getRecoveryCount() > 0
                && !reply.getRetiredDiskIdsList().contains(diskId);
    }

    /** Notes that this shard may have forgotten later disks and lineages of the peer. */
    void markOutdated() {
        if (session != 0) {
            outdated = true;
            persistRecord();
        }
    }

    /** Notes an established session, which supersedes every other disk that the node is known to have used. */
    void recordSession(long newSession, HeartbeatReply reply, Collection<Long> usedDiskIds) {
        if (newSession == session && !outdated) {
            return;
        }
        // Id 0 is not unique: it precedes the first recovery of every disk.
        endedLineageIds = reply.getUntrusted() && supersededDiskIds.contains(reply.getDiskId())
                ? Stream.of(lineage.getId(), lineage.getParentId())
                        .filter(id -> id != 0)
                        .toList()
                : List.of();
        if (session != 0) {
            supersededDiskIds.add(diskId);
        }
        supersededDiskIds.addAll(usedDiskIds);
        supersededDiskIds.remove(reply.getDiskId());
        durablePosition = newSession == session ? durablePosition : reply.getStartPosition();
        outdated = false;
        listsSupersededDisks = true;
        session = newSession;
        int recoveryCount = Math.max(
                reply.getLineage().getRecoveryCount(), reply.getDiskId() == diskId ? lineage.getRecoveryCount() : 0);
        lineage = reply.getLineage().toBuilder().setRecoveryCount(recoveryCount).build();
        diskId = reply.getDiskId();
        persistRecord();
    }

    /** Notes disks that the established session names as superseded. */
    void recordSupersededDisks(List<Long> diskIds) {
        if (supersededDiskIds.addAll(diskIds)) {
            persistRecord();
        }
    }

    void recordPosition(long position) {
        durablePosition = Math.max(durablePosition, position);
    }

    void persistPositionIfDue(long nowMillis) {
        if (durablePosition != persistedPosition && nowMillis >= nextPersistenceMillis) {
            nextPersistenceMillis = nowMillis + PERSISTENCE_INTERVAL_MILLIS;
            persistRecord();
        }
    }

    void persistRecord() {
        persistedPosition = durablePosition;
        PeerDisk.Builder disk = PeerDisk.newBuilder()
                .setNodeId(nodeId)
                .setDiskId(diskId)
                .setSession(session)
                .setLineage(lineage)
                .setOutdated(outdated)
                .setListsSupersededDisks(listsSupersededDisks)
                .setDurablePosition(durablePosition)
                .addAllSupersededDiskIds(supersededDiskIds);
        durability.appendUnreported(LogRecord.newBuilder().setPeerDisk(disk).build());
    }

    public void restoreRecord(PeerDisk disk) {
        // In an older format, only the sequence of records shows the earlier disks.
        if (session != 0) {
            supersededDiskIds.add(diskId);
        }
        listsSupersededDisks = disk.getListsSupersededDisks();
        session = disk.getSession();
        diskId = disk.getDiskId();
        lineage = disk.getLineage();
        outdated = disk.getOutdated();
        durablePosition = disk.getDurablePosition();
        persistedPosition = durablePosition;
        supersededDiskIds.addAll(disk.getSupersededDiskIdsList());
        supersededDiskIds.remove(diskId);
    }
}
