package io.domicile.storage.segment;

import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStoreContract;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Runs the contract on a simulated disk, with sizes drawn from the seed. */
class SegmentStoreContractTest extends RecordStoreContract {
    private SimulatedStore simulation;
    private SplittableRandom random;

    @Override
    protected RecordStore createStore(long seed) {
        simulation = new SimulatedStore(seed, SimulatedStore.drawSettings(seed));
        random = new SplittableRandom(~seed);
        return simulation.openStore();
    }

    @Override
    protected RecordStore reopenAfterCrash(RecordStore oldStore) {
        if (random.nextBoolean()) {
            simulation.disk.armCrashPoint(random.nextInt(12), simulation.disk::killProcess);
            simulation.scheduler.runUntilIdle();
        }
        if (random.nextInt(3) == 0) {
            simulation.disk.killProcess();
        } else {
            simulation.disk.crash();
        }
        return simulation.openStore();
    }

    @Override
    protected void runUntil(BooleanSupplier condition) {
        simulation.scheduler.runUntil(condition);
    }

    @Override
    protected boolean containsBytes(byte[] pattern) {
        return simulation.disk.containsBytes(pattern);
    }

    @Override
    protected void runSomeEvents() {
        for (int eventCount = random.nextInt(8); eventCount > 0; eventCount--) {
            simulation.scheduler.runNextEvent();
        }
    }

    @Override
    protected int getSeedCount() {
        return Integer.getInteger("domicile.seedCount", 200);
    }
}
