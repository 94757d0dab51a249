package io.domicile.testing.simulation;

import io.domicile.core.backup.SeedAudit;
import io.domicile.core.backup.ShardSeeder;
import io.domicile.protocol.Topology;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.wal.CommitCycle;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SharedLog;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code backup seed} on the disk of a node that is down. */
final class SimulatedSeeder {
    private static final long CHECKPOINT_BYTES = 2_000;

    private SimulatedSeeder() {}

    /** Returns false if it has cut the power after {@code maxMillis}, before the seed was complete. */
    static boolean seedNode(
            FaultScript script, SimulatedNode node, SimulatedBackupAgent agent, long time, int maxMillis) {
        return seedNode(script, node, agent.backup, agent.createPageSource(), time, maxMillis);
    }

    static boolean seedNode(
            FaultScript script,
            SimulatedNode node,
            Topology.Backup agent,
            ShardSeeder.PageSource backup,
            long time,
            int maxMillis) {
        Topology topology = node.getDevice().topology;
        node.getDevice().isSeeded = true;
        SharedLog log = SharedLog.open(
                node.openDirectory(SimulatedNode.LOG_DIRECTORY, Runnable::run),
                LogSettings.SIMULATION,
                topology.shardCount(),
                CommitCycle.SINGLE_COMMITS);
        SeedAudit audit = SeedAudit.auditBackup(topology, agent, backup, time);
        List<ShardSeeder> seeders = new ArrayList<>();
        for (int index = 0; index < topology.shardCount(); index++) {
            Disk storeDisk = node.openDirectory(SimulatedShard.getStoreDirectory(index), Runnable::run);
            seeders.add(new ShardSeeder(
                    topology,
                    node.nodeId,
                    index,
                    audit,
                    CHECKPOINT_BYTES,
                    log.openStream(index, Runnable::run, Scheduler.createUnpaced()),
                    SegmentStore.open(storeDisk, script.cluster.storeSettings),
                    backup));
        }
        for (int millis = 0; millis < maxMillis && !seeders.isEmpty(); millis++) {
            seeders.removeIf(seeder -> seeder.runStep() == ShardSeeder.Progress.FINISHED);
            script.runForMillis(1);
        }
        // A finished seed must survive this too.
        node.getDevice().disk.crash();
        return seeders.isEmpty();
    }
}
