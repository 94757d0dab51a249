package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.wal.CommitCycle;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SharedLog;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.List;
import java.util.function.BiConsumer;

/** Checks that a process has recovered only what is on the device, whatever the page cache showed it. */
final class DeviceChecker {
    private DeviceChecker() {}

    /** Compares a shard that has just been opened with a recovery from what is certain to survive a power loss. */
    static void checkRecoveredState(
            Cluster cluster, Device device, int shardIndex, WriteAheadLog recoveredLog, RecordStore recoveredStore) {
        require(
                !device.hasTransientReadErrors
                        || device.corrupted
                        || !(recoveredLog.isDamaged()
                                || (recoveredStore.isDamaged() && !device.incompleteStores.get(shardIndex))),
                Invariant.DURABILITY,
                () -> "shard " + shardIndex + " reports damage after transient read errors on " + device);
        // A store may notice more latent damage at a second recovery.
        if (!device.hasFailedSync || device.corrupted) {
            return;
        }
        readDurableState(
                cluster,
                device,
                shardIndex,
                (log, store) -> require(
                        log.getDurablePosition() == recoveredLog.getDurablePosition()
                                && listCustomers(store).equals(listCustomers(recoveredStore)),
                        Invariant.DURABILITY,
                        () -> "shard " + shardIndex + " recovered a state that is not on " + device));
        cluster.environment.addCount("recoveries_verified_on_device", 1);
    }

    /** Opens a shard on a copy of what is certain to survive a power loss of {@code device}. */
    static void readDurableState(
            Cluster cluster, Device device, int shardIndex, BiConsumer<WriteAheadLog, RecordStore> reader) {
        SimulatedDisk copy = device.disk.copyDurableState((_, _) -> {});
        try (SharedLog log = SharedLog.open(
                        openDirectory(copy, SimulatedNode.LOG_DIRECTORY),
                        LogSettings.SIMULATION,
                        cluster.scenario.topology().shardCount(),
                        CommitCycle.SINGLE_COMMITS);
                SegmentStore store = SegmentStore.open(
                        openDirectory(copy, SimulatedShard.getStoreDirectory(shardIndex)),
                        cluster.scenario.storeSettings())) {
            reader.accept(log.openStream(shardIndex, Runnable::run, Scheduler.createUnpaced()), store);
        }
    }

    static List<RecordStore.IndexEntry> listCustomers(RecordStore store) {
        return store.listCustomers(Digest.MIN, Digest.MAX, Integer.MAX_VALUE);
    }

    private static Disk openDirectory(SimulatedDisk disk, String name) {
        return disk.openDirectory(name, Runnable::run, _ -> {});
    }
}
