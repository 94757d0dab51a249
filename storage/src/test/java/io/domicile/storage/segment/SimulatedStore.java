package io.domicile.storage.segment;

import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A simulated disk with its scheduler, on which tests open stores. */
final class SimulatedStore {
    static final String DIRECTORY = "store";
    static final SegmentStoreSettings TINY_SETTINGS = new SegmentStoreSettings(2048, 512, 128, 1024, 3, 2048, 2048);

    final ManualScheduler scheduler = new ManualScheduler();
    final SimulatedDisk disk;
    final SegmentStoreSettings settings;

    SimulatedStore(long seed, SegmentStoreSettings settings) {
        this.disk = new SimulatedDisk(seed, scheduler, SimulatedDisk.Settings.DEFAULT);
        this.settings = settings;
    }

    static SegmentStoreSettings drawSettings(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int blockBytes = 1 << random.nextInt(4, 10);
        return new SegmentStoreSettings(
                1 << random.nextInt(8, 14),
                blockBytes << random.nextInt(4),
                blockBytes,
                1 << random.nextInt(6, 14),
                1 << random.nextInt(4),
                random.nextInt(4) * 2000L,
                1 << random.nextInt(9, 18));
    }

    Disk openDirectory() {
        return disk.openDirectory(DIRECTORY, Runnable::run, failure -> {
            throw (RuntimeException) failure;
        });
    }

    SegmentStore openStore() {
        return SegmentStore.open(openDirectory(), settings);
    }

    SegmentStore reopenAfterCrash() {
        disk.crash();
        return openStore();
    }

    /** Starts both at once, and runs {@code onCompleted} after the later one. */
    void startCheckpointAndPurge(RecordStore store, Runnable onCompleted) {
        AtomicBoolean oneCompleted = new AtomicBoolean();
        Runnable callback = () -> {
            if (oneCompleted.getAndSet(true)) {
                onCompleted.run();
            }
        };
        store.checkpoint(callback);
        store.purge(callback);
    }

    void awaitCallback(Consumer<Runnable> operation) {
        AtomicBoolean completed = new AtomicBoolean();
        operation.accept(() -> completed.set(true));
        scheduler.runUntil(completed::get);
    }
}
