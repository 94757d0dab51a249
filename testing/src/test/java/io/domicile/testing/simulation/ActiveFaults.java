package io.domicile.testing.simulation;

import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.List;

/** The faults in force, each of which ends after its duration or when all faults heal. */
final class ActiveFaults {
    /** The jurisdiction of a fault that disturbs no traffic inside one. */
    static final int NO_JURISDICTION = -1;

    private enum Effect {
        DISTURBANCE,
        OUTAGE,
        EXCLUSION
    }

    private record Fault(int jurisdiction, Effect effect, String description, Runnable ending) {}

    private final Environment environment;
    private final List<Fault> faults = new ArrayList<>();
    private boolean healed;

    ActiveFaults(Environment environment) {
        this.environment = environment;
    }

    void addFault(int jurisdiction, String description, long durationMillis, Runnable ending) {
        addFault(new Fault(jurisdiction, Effect.DISTURBANCE, description, ending), durationMillis);
    }

    /** Adds a fault that keeps a node down, and leaves the running ones undisturbed. */
    void addOutage(int jurisdiction, String description, long durationMillis, Runnable ending) {
        addFault(new Fault(jurisdiction, Effect.OUTAGE, description, ending), durationMillis);
    }

    /** Keeps new faults out of a jurisdiction. */
    void reserveJurisdiction(int jurisdiction, long durationMillis) {
        addFault(new Fault(jurisdiction, Effect.EXCLUSION, "exclusion of other faults", () -> {}), durationMillis);
    }

    boolean acceptsFault(int jurisdiction) {
        return !healed
                && faults.stream()
                        .noneMatch(fault -> fault.effect == Effect.EXCLUSION && fault.jurisdiction == jurisdiction);
    }

    /** Counts the faults other than outages. */
    long countFaults(int jurisdiction) {
        return faults.stream()
                .filter(fault -> fault.jurisdiction == jurisdiction && fault.effect != Effect.OUTAGE)
                .count();
    }

    /** Ends every fault. Until {@link #resumeFaults}, {@link #acceptsFault} is false. */
    void healAll() {
        healed = true;
        while (!faults.isEmpty()) {
            endFault(faults.getFirst());
        }
    }

    void resumeFaults() {
        healed = false;
    }

    private void addFault(Fault fault, long durationMillis) {
        environment.trace(TraceLevel.EVENTS, () -> "FAULT for " + durationMillis + " ms: " + fault.description);
        faults.add(fault);
        environment.events.scheduleMillis(durationMillis, () -> endFault(fault));
    }

    private void endFault(Fault fault) {
        if (faults.removeIf(each -> each == fault)) {
            environment.trace(TraceLevel.EVENTS, () -> "END of " + fault.description);
            fault.ending.run();
        }
    }
}
