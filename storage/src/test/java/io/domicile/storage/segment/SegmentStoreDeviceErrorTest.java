package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure and durability hold on the device, whatever the page cache shows. */
class SegmentStoreDeviceErrorTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void restartsWithoutRebootAfterFailureOfEverySync(long seed) {
        int syncCount = 0;
        while (failSyncAndCheck(seed, syncCount)) {
            syncCount++;
        }
        assertThat(syncCount).isGreaterThan(100);
    }

    @Test
    void erasureOverwritesAnyUnreadableSectorOfTheData() {
        Digest digest = createDigest(1);
        for (int offset = 0; offset < 1024; offset += 64) {
            SimulatedStore simulation = new SimulatedStore(offset, SimulatedStore.TINY_SETTINGS);
            RecordStore store = simulation.openStore();
            for (int sequence = 1; sequence <= 3; sequence++) {
                store.apply(digest, createHeader(sequence, 0), true, List.of(createRecord("key", "<old>".repeat(20))));
                simulation.awaitCallback(store::checkpoint);
            }
            simulation.disk.makeSectorUnreadable("store/segment-0", offset);

            store.apply(digest, createHeader(4, 1), true, List.of());
            simulation.awaitCallback(store::purge);

            assertThat(simulation.disk.containsBytes("<old>".getBytes(UTF_8))).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transientReadErrorsDuringOpenLoseNothing(boolean reportsEio) {
        SimulatedStore simulation = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
        new RecordedWorkload(simulation, 1).run(simulation.openStore());
        List<RecordedWorkload.State> expected = readStates(simulation.reopenAfterCrash());
        for (int allowedCount = 0; allowedCount < 30; allowedCount++) {
            for (int failureCount = 1; failureCount < 60; failureCount++) {
                simulation.disk.failReadsAfter(allowedCount, failureCount, reportsEio);
                try {
                    assertThat(readStates(simulation.reopenAfterCrash())).isEqualTo(expected);
                } catch (UncheckedIOException e) {
                    assertThat(failureCount).as(e.getMessage()).isGreaterThan(8);
                }
                simulation.disk.cancelReadFailures();

                assertThat(readStates(simulation.reopenAfterCrash())).isEqualTo(expected);
            }
        }
    }

    private static List<RecordedWorkload.State> readStates(RecordStore store) {
        assertThat(store.isDamaged()).isFalse();
        return RecordedWorkload.DIGESTS.stream()
                .map(digest -> RecordedWorkload.State.read(store, digest))
                .toList();
    }

    /** Returns false if the workload ends before the failure. */
    private static boolean failSyncAndCheck(long seed, int syncCount) {
        SimulatedStore simulation = new SimulatedStore(seed + 1000L * syncCount, SimulatedStore.TINY_SETTINGS);
        RecordedWorkload workload = new RecordedWorkload(simulation, seed);
        RecordStore store = simulation.openStore();
        simulation.disk.failSyncAfter(syncCount);
        try {
            workload.run(store);
            return false;
        } catch (UncheckedIOException _) {
            simulation.disk.killProcess();
        }
        // The power may fail while recovery relies on what it has read.
        simulation.disk.armCrashPointIncludingForeground(seed % 2 == 0 ? syncCount % 17 : Long.MAX_VALUE, () -> {});
        try {
            store = simulation.openStore();
        } catch (SimulatedDisk.CrashPoint _) {
            store = simulation.reopenAfterCrash();
        }
        simulation.disk.disarmCrashPoint();

        workload.purgeAndCheckErasure(store);
        simulation.disk.evictCleanPages();
        assertThat(SegmentScanner.scanDirectory(simulation.openDirectory()).unattributedRanges())
                .as("unattributed ranges after failure of sync %d", syncCount)
                .isEmpty();
        store = simulation.reopenAfterCrash();
        assertThat(store.isDamaged())
                .as("damaged after failure of sync %d", syncCount)
                .isFalse();
        for (Digest digest : RecordedWorkload.DIGESTS) {
            assertThat(RecordedWorkload.State.read(store, digest)).isIn(workload.getRecoverableStates(digest));
        }
        return true;
    }
}
