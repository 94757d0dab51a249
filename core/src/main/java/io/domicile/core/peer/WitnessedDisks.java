package io.domicile.core.peer;

import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.protocol.wire.DiskReport;
import io.domicile.protocol.wire.DiskReportReply;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.WitnessedDisk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable positions that shards of other jurisdictions have reported to this one, their witness.
 *
 * <p>A {@link Peer} takes part in every recovery, so it can order the disks and lineages of a node. A witness may miss
 * any of them, so it compares positions only within one lineage of one disk, where only a rollback lowers them. A lineage
 * ends when a report names it as its parent, or the peers have accepted another one.
 *
 * <p>A node whose disk has had state does not belong to a new cluster, so its bootstrap on another disk is stale too.
 * Releases before 0.3.0 also recorded empty disks and allowed a second bootstrap, so their records prove neither.
 */
public final class WitnessedDisks {
    private static final int MAX_LINEAGES_PER_NODE = 64;

    /** The position of a lineage that has a successor: every later start in it is a rollback. */
    private static final long ENDED_POSITION = Long.MAX_VALUE;

    private record Key(int nodeId, long diskId, long lineageId) {
        Key(WitnessedDisk disk) {
            this(disk.getNodeId(), disk.getDiskId(), disk.getLineageId());
        }
    }

    private final Counters counters;
    private final Durability durability;
    private final Map<Integer, SequencedMap<Key, WitnessedDisk>> disksByNodeId = new LinkedHashMap<>();
    private final Map<Key, WitnessedDisk> unsavedDisks = new LinkedHashMap<>();

    WitnessedDisks(Counters counters, Durability durability) {
        this.counters = counters;
        this.durability = durability;
    }

    /** Returns the verdict on {@code report}, and remembers its position unless it is stale. */
    DiskReportReply.Builder checkReport(int nodeId, DiskReport report) {
        DiskReportReply.Builder reply = DiskReportReply.newBuilder()
                .setSession(report.getSession())
                .setDurablePosition(report.getDurablePosition())
                .addAllDiskIds(
                        listKeys(nodeId).stream().map(Key::diskId).distinct().toList());
        WitnessedDisk reported = WitnessedDisk.newBuilder()
                .setNodeId(nodeId)
                .setDiskId(report.getDiskId())
                .setLineageId(report.getLineageId())
                .setSession(report.getSession())
                .setDurablePosition(report.getDurablePosition())
                .setHadState(!report.getEmpty())
                .build();
        WitnessedDisk known = findDisk(new Key(reported));
        boolean isRolledBack = known != null
                && known.getSession() != report.getSession()
                && report.getStartPosition() < known.getDurablePosition();
        List<Key> knownKeys = listKeys(nodeId);
        List<Key> otherKeys = knownKeys.stream()
                .filter(key -> !key.equals(new Key(reported)) && isReported(key))
                .toList();
        reply.setKnowsOtherLineage(!otherKeys.isEmpty());
        reply.setKnowsOtherState(otherKeys.stream().anyMatch(this::hasDiskHadState));
        // Only a node's first disk has a lineage without a parent. Any other is from a repeated bootstrap.
        boolean precedesKnownLineages = known == null
                && !report.hasParentLineageId()
                && knownKeys.stream().anyMatch(key -> key.diskId() == report.getDiskId() || hasDiskHadState(key));
        if (isRolledBack || precedesKnownLineages) {
            counters.count(Counter.STALE_DISKS_DETECTED);
            return reply.setStale(true);
        }
        // A disk that has never had state has nothing to lose, and is no reason to refuse a later bootstrap.
        if (report.getEmpty() && knownKeys.stream().noneMatch(key -> key.diskId() == report.getDiskId())) {
            return reply;
        }
        if (report.hasParentLineageId()) {
            endLineage(new Key(nodeId, report.getDiskId(), report.getParentLineageId()));
        }
        // If another lineage has reported more recently, this report may be a delayed one.
        if (report.getAccepted() && (known == null || isLatest(knownKeys, new Key(reported)))) {
            knownKeys.stream().filter(key -> !key.equals(new Key(reported))).forEach(this::endLineage);
        }
        raisePosition(reported);
        return reply;
    }

    public void restoreDisk(WitnessedDisk disk) {
        SequencedMap<Key, WitnessedDisk> disks =
                disksByNodeId.computeIfAbsent(disk.getNodeId(), _ -> new LinkedHashMap<>());
        disks.putLast(new Key(disk), disk);
        if (disks.size() > MAX_LINEAGES_PER_NODE) {
            unsavedDisks.remove(disks.pollFirstEntry().getKey());
        }
    }

    void persistChanges() {
        unsavedDisks.values().forEach(this::persistDisk);
        unsavedDisks.clear();
    }

    void persistAll() {
        disksByNodeId.values().forEach(disks -> disks.values().forEach(this::persistDisk));
        unsavedDisks.clear();
    }

    private void raisePosition(WitnessedDisk disk) {
        Key key = new Key(disk);
        WitnessedDisk known = findDisk(key);
        WitnessedDisk latest = known == null || known.getDurablePosition() < disk.getDurablePosition() ? disk : known;
        WitnessedDisk merged = latest.toBuilder()
                .setHadState(disk.getHadState() || (known != null && known.getHadState()))
                .build();
        if (known == null || !merged.equals(known)) {
            unsavedDisks.put(key, merged);
            restoreDisk(merged);
        }
    }

    /** Returns whether any lineage of the disk of {@code key} has reported replicated state. */
    private boolean hasDiskHadState(Key key) {
        return listKeys(key.nodeId()).stream()
                .filter(other -> other.diskId() == key.diskId())
                .map(this::findDisk)
                .anyMatch(disk -> disk != null && disk.getHadState());
    }

    /** Returns whether every lineage that follows {@code key} in {@code keys} has ended. */
    private boolean isLatest(List<Key> keys, Key key) {
        return keys.stream()
                .skip(keys.indexOf(key) + 1L)
                .map(this::findDisk)
                .allMatch(disk -> disk == null || disk.getDurablePosition() == ENDED_POSITION);
    }

    private void endLineage(Key key) {
        raisePosition(WitnessedDisk.newBuilder()
                .setNodeId(key.nodeId())
                .setDiskId(key.diskId())
                .setLineageId(key.lineageId())
                .setDurablePosition(ENDED_POSITION)
                .setUnreported(!isReported(key))
                .build());
    }

    private boolean isReported(Key key) {
        WitnessedDisk disk = findDisk(key);
        return disk != null && !disk.getUnreported();
    }

    private List<Key> listKeys(int nodeId) {
        Map<Key, WitnessedDisk> disks = disksByNodeId.get(nodeId);
        return disks == null ? List.of() : List.copyOf(disks.keySet());
    }

    private @Nullable WitnessedDisk findDisk(Key key) {
        Map<Key, WitnessedDisk> disks = disksByNodeId.get(key.nodeId());
        return disks == null ? null : disks.get(key);
    }

    private void persistDisk(WitnessedDisk disk) {
        durability.appendUnreported(
                LogRecord.newBuilder().setWitnessedDisk(disk).build());
    }
}
