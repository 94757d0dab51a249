package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Residence;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where one customer is, judged by the headers that replicas apply. It checks that there is one accepting home: each
 * sequence number of a jurisdiction has one header, only the owner is resident, and versions never go back.
 */
final class PlacementTracker {
    /** Is told when a move reaches a further state. */
    interface MoveListener {
        void observeMove(TrackedMove move, Move record, Machine machine);
    }

    private final Environment environment;
    private final Customer customer;
    private final List<MoveListener> listeners;
    private final List<Map<Long, CustomerHeader>> headersBySequence = new ArrayList<>();
    private final CustomerHeader[] latestHeaders = new CustomerHeader[Scenario.JURISDICTIONS.size()];
    private final NavigableMap<Integer, TrackedMove> movesByAttempt = new TreeMap<>();
    private int owner;
    private int allowedMask;
    private long latestVersion;

    PlacementTracker(Environment environment, Customer customer, List<MoveListener> listeners) {
        this.environment = environment;
        this.customer = customer;
        this.listeners = listeners;
        Scenario.JURISDICTIONS.forEach(_ -> headersBySequence.add(new HashMap<>()));
        owner = customer.issuer();
        allowedMask = TrackedMove.getJurisdictionMask(owner);
    }

    /** Returns the destination of the last committed move, or the issuer. */
    int getOwner() {
        return owner;
    }

    /** Returns the jurisdictions that may hold contents: the owner, and both ends of every unfinished move. */
    int getAllowedMask() {
        return allowedMask;
    }

    Collection<TrackedMove> getMoves() {
        return movesByAttempt.values();
    }

    TrackedMove findMove(int attempt) {
        return movesByAttempt.get(attempt);
    }

    CustomerHeader getLatestHeader(int jurisdiction) {
        return latestHeaders[jurisdiction];
    }

    void forgetHeaders() {
        headersBySequence.forEach(Map::clear);
        Arrays.fill(latestHeaders, null);
        latestVersion = 0;
    }

    void observeHeader(Machine machine, CustomerHeader header) {
        int jurisdiction = machine.jurisdiction;
        environment.trace(
                TraceLevel.REQUESTS, () -> machine + " applies sequence " + header.getSequence() + " of " + customer);
        CustomerHeader other = headersBySequence.get(jurisdiction).putIfAbsent(header.getSequence(), header);
        require(
                other == null || other.equals(header),
                Invariant.ONE_HOME,
                () -> machine + " applies " + describeHeader(header) + ", and another replica "
                        + describeHeader(other));
        CustomerHeader previous = latestHeaders[jurisdiction];
        if (previous != null && header.getSequence() <= previous.getSequence()) {
            return;
        }
        latestHeaders[jurisdiction] = header;
        if (previous == null || !previous.getPlacement().equals(header.getPlacement())) {
            environment.trace(TraceLevel.EVENTS, () -> machine + " commits " + describeHeader(header));
            for (Move record : header.getPlacement().getMovesList()) {
                if (!record.getInbound()) {
                    observeMove(machine, record);
                }
            }
        }
        Residence residence = header.getPlacement().getResidence();
        if (residence == Residence.RESIDENCE_RESIDENT || residence == Residence.RESIDENCE_FROZEN) {
            require(
                    jurisdiction == owner && header.getVersion() >= latestVersion,
                    Invariant.ONE_HOME,
                    () -> machine + " applies " + describeHeader(header) + " after version " + latestVersion + " and "
                            + getMoves());
            latestVersion = header.getVersion();
        }
    }

    private void observeMove(Machine machine, Move record) {
        int destination = Scenario.JURISDICTIONS.indexOf(record.getDestinationJurisdiction());
        boolean isNew = !movesByAttempt.containsKey(record.getAttempt());
        if (isNew) {
            require(
                    machine.jurisdiction == owner
                            && movesByAttempt.ceilingKey(record.getAttempt()) == null
                            && getMoves().stream().allMatch(move -> isDecided(move.state)),
                    Invariant.ONE_HOME,
                    () -> machine + " begins attempt " + record.getAttempt() + " after " + getMoves());
            movesByAttempt.put(record.getAttempt(), new TrackedMove(customer, record.getAttempt(), owner, destination));
        }
        TrackedMove move = movesByAttempt.get(record.getAttempt());
        MoveState state = record.getState();
        require(
                move.source == machine.jurisdiction && move.destination == destination && isLegal(move.state, state),
                Invariant.ONE_HOME,
                () -> machine + " applies " + state + " to " + move);
        if (!isNew && state == move.state) {
            return;
        }
        if (TrackedMove.isCommitted(state) && !TrackedMove.isCommitted(move.state)) {
            owner = destination;
        }
        move.state = state;
        allowedMask = TrackedMove.getJurisdictionMask(owner);
        for (TrackedMove each : getMoves()) {
            allowedMask |= TrackedMove.isFinished(each.state) ? 0 : each.getParticipantMask();
        }
        listeners.forEach(listener -> listener.observeMove(move, record, machine));
    }

    private static boolean isDecided(MoveState state) {
        return TrackedMove.isCommitted(state) || TrackedMove.isAborted(state);
    }

    private static boolean isLegal(MoveState from, MoveState to) {
        return switch (from) {
            case MOVE_STATE_ERASING -> TrackedMove.isCommitted(to);
            case MOVE_STATE_ABORTING -> TrackedMove.isAborted(to);
            case MOVE_STATE_DONE, MOVE_STATE_ABORTED -> to == from;
            default -> true;
        };
    }

    private String describeHeader(CustomerHeader header) {
        CustomerHeader.Builder summary =
                header.toBuilder().clearWatermarkMillis().clearLatestRequestMillis();
        summary.getPlacementBuilder()
                .getMovesBuilderList()
                .forEach(move -> move.clearReceipt().clearStartedAtMillis().clearFinishedAtMillis());
        return customer + " {" + TraceText.describeMessage(summary) + "}";
    }
}
