package io.domicile.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.SimulatedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes a workload at every write, sync and directory operation, and then crashes the recovery too. */
class SegmentStoreCrashTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 12})
    void recoversFromCrashAtEveryMutation(long seed) {
        int mutationCount = 0;
        while (crashAndCheck(seed, mutationCount)) {
            mutationCount++;
        }
        assertThat(mutationCount).isGreaterThan(200);
    }

    /** Returns false if the workload ends before the crash point. */
    private static boolean crashAndCheck(long seed, int mutationCount) {
        SimulatedStore simulation = new SimulatedStore(seed, SimulatedStore.TINY_SETTINGS);
        RecordedWorkload workload = new RecordedWorkload(simulation, seed);
        SimulatedDisk disk = simulation.disk;
        RecordStore store = simulation.openStore();
        disk.armCrashPoint(mutationCount, () -> {
            workload.stop();
            // With only the process killed, recovery sees writes that the power loss below may take back.
            if ((mutationCount + seed) % 2 == 0) {
                disk.crash();
            } else {
                disk.killProcess();
            }
        });
        workload.run(store);
        if (!workload.isStopped()) {
            return false;
        }
        crashRecovery(simulation, mutationCount % 17);

        store = simulation.reopenAfterCrash();

        assertThat(store.isDamaged())
                .as("damaged at mutation %d", mutationCount)
                .isFalse();
        for (Digest digest : RecordedWorkload.DIGESTS) {
            assertThat(RecordedWorkload.State.read(store, digest))
                    .as("state at mutation %d", mutationCount)
                    .isIn(workload.getRecoverableStates(digest));
        }
        workload.purgeAndCheckErasure(store);
        assertThat(SegmentScanner.scanDirectory(simulation.openDirectory()).unattributedRanges())
                .as("unattributed ranges at mutation %d", mutationCount)
                .isEmpty();
        return true;
    }

    private static void crashRecovery(SimulatedStore simulation, int mutationCount) {
        simulation.disk.armCrashPointIncludingForeground(mutationCount, () -> {});
        try {
            simulation.openStore();
        } catch (SimulatedDisk.CrashPoint _) {
            simulation.disk.crash();
        }
    }
}
