package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.protocol.Limits;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Makes wall clocks wrong by up to days, and lets enough time pass for request ids and idempotency keys to expire. */
final class ClockFaultInjector {
    private static final int MAX_SMALL_STEP_MILLIS = 600_000;
    private static final long MAX_STEP_MILLIS = TimeUnit.DAYS.toMillis(4);
    private static final long MAX_SHORT_JUMP_MILLIS = 2 * Limits.REQUEST_ID_RETENTION_MILLIS;
    private static final long MAX_JUMP_MILLIS = TimeUnit.HOURS.toMillis(30);

    private final Cluster cluster;
    private final ActiveFaults active;
    private final SplittableRandom random;

    ClockFaultInjector(Cluster cluster, ActiveFaults active) {
        this.cluster = cluster;
        this.active = active;
        random = cluster.environment.createRandom("clock faults");
    }

    /** Steps the wall clock of one node or client, or all clocks of the jurisdiction, and corrects them later. */
    void stepWallClocks(int jurisdiction, int durationMillis) {
        List<Machine> candidates = cluster.listMachines(jurisdiction);
        List<Machine> machines = drawChance(random, 0.3) ? candidates : List.of(drawElement(random, candidates));
        long stepMillis = (random.nextBoolean() ? 1 : -1)
                * (random.nextBoolean()
                        ? drawLogUniform(random, 50, MAX_SMALL_STEP_MILLIS)
                        : random.nextLong(MAX_STEP_MILLIS));
        machines.forEach(machine -> machine.clock.stepWallClock(stepMillis));
        active.addFault(
                ActiveFaults.NO_JURISDICTION,
                "wall clock step of " + stepMillis + " ms on " + machines,
                durationMillis,
                () -> machines.forEach(machine -> machine.clock.stepWallClock(-stepMillis)));
    }

    /** Lets minutes or hours pass at once, for which every client message in flight is delayed. */
    void skipTime() {
        // A paused client would start a repeat that the workload chose while its key was still retained.
        boolean isShort = random.nextBoolean()
                || cluster.machines.stream().anyMatch(machine -> machine.hostsClient && machine.isPaused());
        skipMillis(random.nextLong(isShort ? MAX_SHORT_JUMP_MILLIS : MAX_JUMP_MILLIS));
    }

    /** Lets the retention of request ids pass, and in half of the calls that of idempotency keys. */
    void skipRequestRetention() {
        skipMillis(random.nextBoolean() ? MAX_SHORT_JUMP_MILLIS : MAX_JUMP_MILLIS);
    }

    private void skipMillis(long jumpMillis) {
        cluster.environment.trace(TraceLevel.EVENTS, () -> "FAULT: " + jumpMillis + " ms pass at once");
        cluster.machines.forEach(machine -> machine.clock.skipTime(jumpMillis));
        cluster.network.timeSkipCount++;
    }
}
