package io.domicile.core.backup;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupDisk;

/**
 * What a shard of an agent is, and its sizes.
 *
 * @param windowMillis how often it reads the changes of a partition
 * @param checkpointMillis how often it makes them durable
 * @param checkpointBytes the changes that start a checkpoint at once. At twice as many, it stops reading.
 * @param pageBytes the size of a page that it serves, and of a step of its cleaner
 */
public record AgentSettings(
        String jurisdiction,
        Topology.Backup backup,
        int shardIndex,
        long windowMillis,
        long checkpointMillis,
        long checkpointBytes,
        int pageBytes) {
    private static final long WINDOW_MILLIS = 500;
    private static final long CHECKPOINT_MILLIS = 1_500;
    private static final int PAGE_BYTES = 1 << 20;

    public AgentSettings(String jurisdiction, Topology.Backup backup, int shardIndex, long checkpointBytes) {
        this(jurisdiction, backup, shardIndex, WINDOW_MILLIS, CHECKPOINT_MILLIS, checkpointBytes, PAGE_BYTES);
    }

    BackupDisk describeDisk() {
        return BackupDisk.newBuilder()
                .setName(backup.name())
                .setDiskId(backup.parseDiskId())
                .build();
    }
}
