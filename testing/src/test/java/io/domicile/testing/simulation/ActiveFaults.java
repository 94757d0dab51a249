package io.domicile.testing.simulation;

import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.List;

/** The faults in force, each of which ends after its duration or when all faults heal. */
final class ActiveFaults {
    /** The jurisdiction of a fault that disturbs no traffic inside one. */
    static final int NO_JURISDICTION = -1;

    private record Fault(int jurisdiction, boolean isExclusive, String description, Runnable ending) {}

    private final Environment environment;
    private final List<Fault> faults = new ArrayList<>();
    private boolean healed;

    ActiveFaults(Environment environment) {
        this.environment = environment;
    }

    void addFault(int jurisdiction, String description, long durationMillis, Runnable ending) {
        addFault(new Fault(jurisdiction, false, description, ending), durationMillis);
    }

    /** Keeps new faults out of a jurisdiction. */
    void reserveJurisdiction(int jurisdiction, long durationMillis) {
        addFault(new Fault(jurisdiction, true, "exclusion of other faults", () -> {}), durationMillis);
    }

    boolean acceptsFault(int jurisdiction) {
        return !healed && faults.stream().noneMatch(fault -> fault.isExclusive && fault.jurisdiction == jurisdiction);
    }

    long countFaults(int jurisdiction) {
        return faults.stream()
                .filter(fault -> fault.jurisdiction == jurisdiction)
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
