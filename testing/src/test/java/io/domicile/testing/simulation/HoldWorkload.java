package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.history.Call;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Operators who add, list and remove legal holds. A hold is <em>active</em> from the acknowledgement of its addition to the first
 * attempt to remove it. Meanwhile it must be listed, and nothing that it forbids may commit.
 */
final class HoldWorkload implements PlacementTracker.MoveListener {
    private static final int WORKER_COUNT = 2;
    private static final int MAX_THINK_MILLIS = 800;

    private record Hold(Customer customer, LegalHold message) {}

    private final Cluster cluster;
    private final Recorder recorder;
    private final SplittableRandom random;
    private final List<Hold> activeHolds = new ArrayList<>();
    private int holdCount;
    private boolean stopped;

    HoldWorkload(Cluster cluster, Recorder recorder) {
        this.cluster = cluster;
        this.recorder = recorder;
        random = cluster.environment.createRandom("holds");
        cluster.monitor.addMoveListener(this);
    }

    void start() {
        IntStream.range(0, WORKER_COUNT).forEach(_ -> scheduleStep(this::addHold));
    }

    /** The active holds remain. */
    void stop() {
        stopped = true;
    }

    @Override
    public void observeMove(TrackedMove move, Move record, Machine machine) {
        boolean erasesRecords = record.getPurge() || move.destination == TrackedMove.NOWHERE;
        for (Hold hold : activeHolds) {
            require(
                    move.state != MoveState.MOVE_STATE_ERASING
                            || !hold.customer().equals(move.customer)
                            || !(erasesRecords || hold.message().getBlocksMove()),
                    Invariant.HOLD,
                    () -> machine + " commits " + move + " during an active hold");
        }
    }

    /** Requires that the placements enforce the active holds. Damage and restores may have lost their names. */
    void checkPlacements() {
        for (Hold hold : activeHolds) {
            PlacementTracker tracker = cluster.monitor.getTracker(hold.customer());
            Placement placement = tracker.getLatestHeader(tracker.getOwner()).getPlacement();
            require(
                    placement.getHasHolds()
                            && (placement.getBlocksMove() || !hold.message().getBlocksMove()),
                    Invariant.HOLD,
                    () -> "the placement of " + hold.customer() + " lacks an active hold");
        }
    }

    /** Ends the checks of the active holds, so that others may remove them. */
    void forgetHolds() {
        activeHolds.clear();
    }

    private void addHold() {
        Customer customer = drawElement(random, cluster.monitor.customers);
        Hold hold = new Hold(
                customer,
                LegalHold.newBuilder()
                        .setName("case " + holdCount++ + Markers.createContentsMarker(customer.index()))
                        .setBlocksMove(drawChance(random, 0.3))
                        .build());
        makeCall(hold, customer.createRequest().setPutHold(hold.message()), call -> {
            switch (call.getOutcome()) {
                case SUCCEEDED -> {
                    activeHolds.add(hold);
                    scheduleStep(() -> checkListing(hold, /* isExpected= */ true, () -> removeHold(hold)));
                }
                case UNKNOWN -> scheduleStep(() -> removeHold(hold));
                case FAILED -> scheduleStep(() -> checkListing(hold, /* isExpected= */ false, this::addHold));
            }
        });
    }

    private void removeHold(Hold hold) {
        boolean wasActive = activeHolds.remove(hold);
        makeCall(hold, hold.customer().createRequest().setRemoveHold(hold.message()), call -> {
            boolean isAbsent = call.hasFailure(FailureCode.FAILURE_CODE_RECORD_NOT_FOUND)
                    || call.hasFailure(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
            require(
                    !wasActive || !isAbsent,
                    Invariant.HOLD,
                    () -> "the removal of an active hold of " + hold.customer() + " finds none");
            if (call.getOutcome() == Call.Outcome.SUCCEEDED) {
                scheduleStep(() -> checkListing(hold, /* isExpected= */ false, this::addHold));
            } else {
                scheduleStep(isAbsent ? this::addHold : () -> removeHold(hold));
            }
        });
    }

    private void checkListing(Hold hold, boolean isExpected, Runnable nextStep) {
        makeCall(hold, hold.customer().createRequest().setListHolds(Empty.getDefaultInstance()), call -> {
            if (call.response().hasHoldList()) {
                cluster.environment.addCount("hold_listings_verified", 1);
                require(
                        call.response().getHoldList().getHoldsList().contains(hold.message()) == isExpected,
                        Invariant.HOLD,
                        () -> "the holds of " + hold.customer()
                                + (isExpected ? " lack an active one" : " include a refused or removed one"));
            }
            scheduleStep(nextStep);
        });
    }

    private void makeCall(Hold hold, Request.Builder request, Consumer<Call> callback) {
        int jurisdiction =
                Math.max(0, cluster.monitor.getTracker(hold.customer()).getOwner());
        recorder.makeCall(
                drawElement(random, cluster.listClients(jurisdiction)), hold.customer(), request.build(), callback);
    }

    private void scheduleStep(Runnable step) {
        cluster.environment.events.scheduleMillis(random.nextInt(MAX_THINK_MILLIS), () -> {
            if (!stopped) {
                step.run();
            }
        });
    }
}
