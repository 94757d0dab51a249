package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Checks that commit times increase within each group's log, and that none is ahead of the wall clocks of two regions.
 * {@link ObservedStore} and {@link PlacementTracker} check their order within a customer.
 */
final class CommitTimeChecker {
    /** Covers the initial differences of the wall clocks, and the time for which a task can block. */
    private static final long MARGIN_MILLIS = 1_000;

    private record Position(int partition, int home, long index) {}

    private record EntryId(int jurisdiction, Position position, long term) {}

    private final Set<Machine> machines = new LinkedHashSet<>();

    /** The time of the last change up to an entry. A recovery can use an id again, and the lower time then counts. */
    private final Map<EntryId, Long> timesByEntry = new HashMap<>();

    private final Map<Digest, Long> highestTimesByCustomer = new HashMap<>();
    private final long[] highestTimesByJurisdiction = new long[Scenario.JURISDICTIONS.size()];

    /** Returns the observer of the records that one process of a shard replays and appends. */
    BiConsumer<LogRecord, Entry> createLogObserver(Machine machine) {
        machines.add(machine);
        return new ShardLog(machine)::observeRecord;
    }

    private final class ShardLog {
        private final Machine machine;
        private final Map<Position, Long> timesByPosition = new HashMap<>();
        private long loggedTime;

        ShardLog(Machine machine) {
            this.machine = machine;
        }

        void observeRecord(LogRecord record, Entry entry) {
            loggedTime = Math.max(loggedTime, record.getHybridTime());
            if (record.hasBase()) {
                checkBase(
                        new Position(
                                record.getPartition(),
                                record.getHome(),
                                record.getBase().getIndex()),
                        record.getBase().getTerm());
            } else if (record.getEntry().getIndex() > 0) {
                checkEntry(
                        new Position(
                                record.getPartition(),
                                record.getHome(),
                                record.getEntry().getIndex()),
                        entry);
            }
        }

        /** A restart right after the base must still know the times of the entries that it replaces. */
        private void checkBase(Position position, long term) {
            long time = timesByEntry.getOrDefault(new EntryId(machine.jurisdiction, position, term), 0L);
            require(
                    loggedTime >= time,
                    Invariant.COMMIT_TIME,
                    () -> machine + " logs a base at " + position + " with commit time " + time + " after only "
                            + loggedTime);
            timesByPosition.put(position, time);
        }

        private void checkEntry(Position position, Entry entry) {
            long previousTime = timesByPosition.getOrDefault(
                    new Position(position.partition(), position.home(), position.index() - 1), 0L);
            long time = previousTime;
            if (entry.hasChange() || entry.hasTick()) {
                long entryTime = entry.hasTick()
                        ? entry.getTick().getTime()
                        : entry.getChange().getHeader().getCommitTime();
                time = entryTime;
                require(
                        time > previousTime,
                        Invariant.COMMIT_TIME,
                        () -> machine + " logs commit time " + entryTime + " after " + previousTime + " at "
                                + position);
                checkUpperBound(machine, entry, time);
                loggedTime = Math.max(loggedTime, time);
            }
            timesByPosition.put(position, time);
            timesByEntry.merge(new EntryId(machine.jurisdiction, position, entry.getTerm()), time, Math::min);
        }
    }

    /** A time may be ahead of the clocks only to follow an earlier time of its jurisdiction or its customer. */
    private void checkUpperBound(Machine machine, Entry entry, long time) {
        Digest digest = entry.hasChange()
                ? new Digest(
                        entry.getChange().getDigestHigh(), entry.getChange().getDigestLow())
                : null;
        long highestTime = highestTimesByJurisdiction[machine.jurisdiction];
        if (time > Math.max(highestTime, highestTimesByCustomer.getOrDefault(digest, 0L)) + 1) {
            long maxTime = TimeUnit.MILLISECONDS.toMicros(computeMaxMedianMillis(machine.jurisdiction));
            require(
                    time <= maxTime,
                    Invariant.COMMIT_TIME,
                    () -> machine + " logs commit time " + time + ", but no two regions have reached " + maxTime);
        }
        highestTimesByJurisdiction[machine.jurisdiction] = Math.max(highestTime, time);
        if (digest != null && !digest.isCatalog()) {
            highestTimesByCustomer.merge(digest, time, Math::max);
        }
    }

    /** Returns the fastest correct wall clock, plus the highest error that two regions have ever had. */
    long computeMaxMedianMillis(int jurisdiction) {
        long[] errorMillisByRegion = new long[Topology.REGION_COUNT];
        long wallMillis = 0;
        for (Machine machine : machines) {
            if (machine.jurisdiction == jurisdiction) {
                wallMillis = Math.max(wallMillis, machine.clock.getUnsteppedWallMillis());
                errorMillisByRegion[machine.region] =
                        Math.max(errorMillisByRegion[machine.region], machine.clock.getMaxStepSumMillis());
            }
        }
        Arrays.sort(errorMillisByRegion);
        return wallMillis + errorMillisByRegion[1] + MARGIN_MILLIS;
    }
}
