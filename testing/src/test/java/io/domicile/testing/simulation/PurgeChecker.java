package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Searches all disks, when a purge is done, for the values that were logged before its commit and that no record had then. */
final class PurgeChecker implements PlacementTracker.MoveListener {
    /** The newest values are the most likely to remain, and each search reads a whole disk. */
    private static final int MAX_SEARCHED_VALUE_COUNT = 8;

    private final Environment environment;
    private final List<Device> devices;
    private final List<AppliedHistory> histories;

    /** By customer and write number: the highest generation in which a replica has logged the value. */
    private final Map<Digest, NavigableMap<Integer, Integer>> generationsByCustomer = new HashMap<>();

    private final Map<TrackedMove, Set<Integer>> liveWritesByPurge = new HashMap<>();

    PurgeChecker(Environment environment, Monitor monitor, List<Device> devices) {
        this.environment = environment;
        this.devices = devices;
        histories = IntStream.range(0, Scenario.JURISDICTIONS.size())
                .mapToObj(monitor::recordHistory)
                .toList();
    }

    void observeLoggedChange(LoggedChange logged) {
        visitWriteNumbers(
                logged.change().getMutationsList(),
                number -> getGenerations(logged.digest())
                        .merge(number, logged.change().getHeader().getGeneration(), Math::max));
    }

    @Override
    public void observeMove(TrackedMove move, Move record, Machine machine) {
        AppliedHistory history = histories.get(move.source);
        Customer customer = move.customer;
        if (!record.getPurge() || history.hasLostChanges()) {
            return;
        } else if (move.state == MoveState.MOVE_STATE_ERASING) {
            Set<Integer> liveWrites = new HashSet<>();
            visitWriteNumbers(
                    history.getState(customer.digest(), Long.MAX_VALUE)
                            .records()
                            .values(),
                    liveWrites::add);
            liveWritesByPurge.put(move, liveWrites);
        } else if (move.state == MoveState.MOVE_STATE_DONE) {
            getGenerations(customer.digest()).descendingMap().entrySet().stream()
                    .filter(write -> write.getValue() < move.attempt
                            && !liveWritesByPurge.get(move).contains(write.getKey()))
                    .limit(MAX_SEARCHED_VALUE_COUNT)
                    .forEach(write -> requireErased(move, write.getKey()));
        }
    }

    private void requireErased(TrackedMove purge, int writeNumber) {
        int mask = purge.customer.getMask();
        byte[] marker =
                Markers.createWriteMarker(purge.customer.index(), writeNumber).getBytes(StandardCharsets.ISO_8859_1);
        for (Device device : devices) {
            require(
                    device.retired
                            || (device.writtenCustomerMask & ~device.restoredCustomerMask & mask) == 0
                            || !device.disk.containsBytes(marker),
                    Invariant.ERASURE,
                    () -> device + " holds the value of write " + writeNumber + " at the end of purge " + purge);
        }
        environment.addCount("purged_values_verified", 1);
    }

    private NavigableMap<Integer, Integer> getGenerations(Digest digest) {
        return generationsByCustomer.computeIfAbsent(digest, _ -> new TreeMap<>());
    }

    private static void visitWriteNumbers(Collection<StoredRecord> records, IntConsumer visitor) {
        records.forEach(
                record -> Markers.visitWriteNumbers(record.getValue().toString(StandardCharsets.ISO_8859_1), visitor));
    }
}
