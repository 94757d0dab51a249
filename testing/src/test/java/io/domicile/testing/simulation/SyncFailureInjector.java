package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.storage.disk.SimulatedDisk.Overwrite;
import java.util.List;
import java.util.SplittableRandom;

/** Fails syncs, which leaves clean pages that differ from the device until they are evicted or the power fails. */
final class SyncFailureInjector {
    private static final int MAX_ERASURE_WAIT_MILLIS = 60_000;
    private static final int MAX_EVICTION_DELAY_MILLIS = 30_000;

    private final EventQueue events;
    private final SplittableRandom random;
    private final ActiveFaults active;

    SyncFailureInjector(Environment environment, ActiveFaults active) {
        this.active = active;
        events = environment.events;
        random = environment.createRandom("sync failures");
    }

    void failSync(Device device) {
        device.syncFailurePending = true;
        device.disk.failNextSync();
        // Nearly all syncs are commits of the log, so the next one is hardly ever that of an overwrite.
        device.disk.setFailingOverwrite(drawElement(random, List.of(Overwrite.values())));
        active.addFault(ActiveFaults.NO_JURISDICTION, "failing overwrite on " + device, MAX_ERASURE_WAIT_MILLIS, () -> {
            device.disk.setFailingOverwrite(null);
            device.syncFailurePending = device.disk.hasPendingSyncFailure();
        });
        events.scheduleMillis(drawLogUniform(random, 100, MAX_EVICTION_DELAY_MILLIS), device.disk::evictCleanPages);
    }
}
