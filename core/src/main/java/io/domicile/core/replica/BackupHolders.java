package io.domicile.core.replica;

import io.domicile.core.raft.HolderSet;
import io.domicile.core.raft.RaftGroup;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupDisk;
import io.domicile.protocol.wire.Holder;
import java.util.ArrayList;
import java.util.List;

/** The repositories of backup agents in holder sets. The map says which should be there, and which are retired. */
public final class BackupHolders {
    public static final int NODE_ID = -1;

    private BackupHolders() {}

    public static boolean isBackup(Holder holder) {
        return !holder.getBackupName().isEmpty();
    }

    /** Returns whether the disk is a live holder in all three groups, so that it may receive data. */
    public static boolean admitsDisk(Partition partition, BackupDisk disk) {
        return partition.getGroups().stream()
                .map(group -> group.findHolder(0, NODE_ID, disk.getDiskId()))
                .allMatch(holder -> holder != null
                        && HolderSet.isLive(holder)
                        && holder.getBackupName().equals(disk.getName()));
    }

    /** Lists the holders that {@code group} must add or retire to agree with {@code map}. */
    public static List<Holder> listChanges(Topology.Jurisdiction map, RaftGroup group) {
        List<Holder> changes = new ArrayList<>();
        for (Topology.Backup backup : map.backups()) {
            if (backup.retired()) {
                // A recovery can lose a map, and a later agent can then have the name of an earlier one.
                group.getHolders().stream()
                        .filter(holder -> holder.getBackupName().equals(backup.name()) && HolderSet.isLive(holder))
                        .forEach(holder ->
                                changes.add(holder.toBuilder().setRetired(true).build()));
            } else if (group.findHolder(0, NODE_ID, backup.parseDiskId()) == null) {
                changes.add(Holder.newBuilder()
                        .setNodeId(NODE_ID)
                        .setDiskId(backup.parseDiskId())
                        .setBackupName(backup.name())
                        .build());
            }
        }
        return changes;
    }
}
