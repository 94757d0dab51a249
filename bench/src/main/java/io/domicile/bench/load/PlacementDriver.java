package io.domicile.bench.load;

import io.domicile.bench.check.Customer;
import io.domicile.bench.check.PaymentRequest;
import io.domicile.bench.check.Residence;
import io.domicile.bench.check.Violation;
import io.domicile.bench.check.Violation.Kind;
import io.domicile.bench.report.PlacementStatistics;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.client.Placement;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Re-homes and moves one worker's customers. A customer has at most one unfinished change. */
final class PlacementDriver {
    private static final int MAX_DRAWS = 16;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PAYMENT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Moves to a jurisdiction without a quorum pile up, and at the normal rate their payments would outweigh the load. */
    private static final long BLOCKED_PAYMENT_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_POLL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A move is polled after this fraction of its age, which bounds the error of its time to done. */
    private static final int POLL_AGE_DIVISOR = 20;

    /** The time of a poll is rounded down to a multiple of this, so that polls share their frames. */
    private static final long POLL_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final RunContext context;
    private final TaskQueue tasks;
    private final RequestRunner runner;
    private final MoveSampler moveSampler;
    private final RandomGenerator random;
    private final PlacementStatistics statistics = new PlacementStatistics();
    private final Set<Integer> rehomingCustomers = new HashSet<>();
    private final Map<Integer, MoveExecution> unfinishedMoves = new HashMap<>();

    /** The customers whose former jurisdiction is being searched. A move back would look like a copy that was left. */
    private final Set<Integer> sampledCustomers = new HashSet<>();

    PlacementDriver(
            RunContext context,
            TaskQueue tasks,
            RequestRunner runner,
            MoveSampler moveSampler,
            RandomGenerator random) {
        this.moveSampler = moveSampler;
        this.context = context;
        this.tasks = tasks;
        this.runner = runner;
        this.random = random;
    }

    PlacementStatistics getStatistics() {
        return statistics;
    }

    int getUnfinishedCount() {
        return rehomingCustomers.size() + unfinishedMoves.size() + sampledCustomers.size();
    }

    void startRehome(Population.Slice slice) {
        Customer customer = sampleIdleCustomer(slice);
        if (customer != null) {
            rehomingCustomers.add(customer.getIndex());
            new RehomeExecution(customer).sendAttempt();
        }
    }

    void startMove(Population.Slice slice) {
        Customer customer = sampleIdleCustomer(slice);
        if (customer != null) {
            MoveExecution move = new MoveExecution(customer);
            unfinishedMoves.put(customer.getIndex(), move);
            move.beginAttempt();
        }
    }

    /** Counts each unfinished re-home as failed, and records a violation for each move that is not {@code done}. */
    void abandonChanges() {
        rehomingCustomers.forEach(_ -> statistics.countRehome(false));
        unfinishedMoves
                .values()
                .forEach(move -> addViolation(move.customer, Kind.UNFINISHED_MOVE, move.formatStatus()));
    }

    private @Nullable Customer sampleIdleCustomer(Population.Slice slice) {
        for (int draw = 0; draw < MAX_DRAWS; draw++) {
            Customer customer = slice.sampleCustomer(random);
            int index = customer.getIndex();
            if (!customer.getResidence().isChanging()
                    && !customer.getResidence().isMoving()
                    && !rehomingCustomers.contains(index)
                    && !sampledCustomers.contains(index)
                    && !unfinishedMoves.containsKey(index)) {
                return customer;
            }
        }
        statistics.countSkippedChange();
        return null;
    }

    private void addViolation(Customer customer, Kind kind, String detail) {
        context.violations().addResult(customer.getIndex(), new Violation(kind, detail));
    }

    private String getRegionName(int jurisdiction, int home) {
        return context.regions().getRegionNames().get(RegionMap.getRegion(jurisdiction, home));
    }

    /** Sends one payment after another during a change, and one after it. The longest latency is the stall. */
    private final class StallProbe {
        private final Customer customer;
        private final int destination;
        private final boolean isMove;
        private final long startNanos = context.clock().getNanos();
        private boolean isChangeFinished;
        private long longestNanos;

        /** The move is not accepted yet or waits behind others, so it cannot stall a payment. */
        private boolean isMoveQueued;

        private boolean isPaused;

        StallProbe(Customer customer, int destination) {
            this.customer = customer;
            this.destination = destination;
            isMove = destination != customer.getResidence().getJurisdiction();
            customer.getResidence().beginChange(isMove);
            sendPayment();
        }

        private boolean isFinished() {
            return isChangeFinished || (isMove && !customer.getResidence().isMoving());
        }

        private void sendPayment() {
            long nowNanos = context.clock().getNanos();
            boolean isLast = isFinished()
                    || nowNanos > RunClock.toNanos(context.workload().durationSeconds());
            PaymentRequest payment;
            synchronized (customer) {
                payment = new PaymentRequest(customer);
            }
            runner.startRequest(
                    payment,
                    new Arrival(
                            nowNanos,
                            context.workload().streams().size(),
                            customer,
                            RequestRunner.getHomeRegion(customer),
                            customer.getIndex()),
                    nowNanos,
                    latencyNanos -> handlePayment(latencyNanos, isLast));
        }

        private void sendPaymentUnlessQueued() {
            isPaused = isMoveQueued && !isFinished();
            if (!isPaused) {
                sendPayment();
            }
        }

        void setMoveQueued(boolean isQueued) {
            isMoveQueued = isQueued;
            if (isPaused) {
                sendPaymentUnlessQueued();
            }
        }

        private void recordStall() {
            if (isMove) {
                statistics.recordMoveStall(longestNanos);
            } else {
                long nowNanos = context.clock().getNanos();
                statistics.recordRehomeStall(
                        longestNanos,
                        context.faults().regionLosses().overlapsSpan(1L << destination, startNanos, nowNanos));
            }
        }

        private void handlePayment(long latencyNanos, boolean isLast) {
            longestNanos = Math.max(longestNanos, latencyNanos);
            if (isLast) {
                customer.getResidence().endChange();
                if (startNanos >= 0) {
                    recordStall();
                }
            } else if (isFinished()) {
                sendPayment();
            } else {
                tasks.scheduleTask(
                        context.faults().possibleQuorumLosses().isOpen(destination)
                                ? BLOCKED_PAYMENT_GAP_NANOS
                                : PAYMENT_GAP_NANOS,
                        this::sendPaymentUnlessQueued);
            }
        }
    }

    private final class RehomeExecution implements TaskQueue.ResponseHandler<Placement> {
        private final Customer customer;
        private final Residence residence;
        private final int newHome;
        private final StallProbe probe;

        RehomeExecution(Customer customer) {
            this.customer = customer;
            residence = customer.getResidence();
            newHome = StreamGenerator.sampleOther(random, residence.getHome(), Topology.REGION_COUNT);
            probe = new StallProbe(customer, residence.getJurisdiction());
        }

        void sendAttempt() {
            int jurisdiction = residence.getJurisdiction();
            int region = context.regions().findLiveRegion(jurisdiction, residence.getHome());
            tasks.awaitResponse(
                    context.clients().rehomeCustomer(region, customer, getRegionName(jurisdiction, newHome)), this);
        }

        @Override
        public void handleResult(Placement placement, long receivedNanos) {
            String expectedHome = getRegionName(residence.getJurisdiction(), newHome);
            if (!placement.home().equals(expectedHome)) {
                addViolation(
                        customer,
                        Kind.WRONG_PLACEMENT,
                        "a re-home to " + expectedHome + " returned home " + placement.home());
            }
            residence.setHome(newHome);
            finishRehome(!isLate(receivedNanos), receivedNanos);
        }

        @Override
        public void handleError(DomicileException error, long receivedNanos) {
            if (!error.isRetryable()) {
                addViolation(customer, Kind.UNEXPECTED_ERROR, "re-home: " + error.getMessage());
                finishRehome(false, receivedNanos);
            } else if (isLate(receivedNanos)) {
                finishRehome(false, receivedNanos);
            } else {
                tasks.scheduleTask(RETRY_DELAY_NANOS, this::sendAttempt);
            }
        }

        private boolean isLate(long receivedNanos) {
            return receivedNanos - probe.startNanos >= RequestRunner.REQUEST_TIMEOUT_NANOS;
        }

        private void finishRehome(boolean isSuccess, long receivedNanos) {
            boolean isExempt = context.faults()
                    .possibleQuorumLosses()
                    .overlapsSpan(1L << residence.getJurisdiction(), probe.startNanos, receivedNanos);
            if (isSuccess ? probe.startNanos >= 0 : receivedNanos >= 0 && !isExempt) {
                statistics.countRehome(isSuccess);
            }
            probe.isChangeFinished = true;
            rehomingCustomers.remove(customer.getIndex());
        }
    }

    /** Follows a move until it is done. Like an operator, it requests an aborted move again. */
    private final class MoveExecution implements TaskQueue.ResponseHandler<Move> {
        private final Customer customer;
        private final Residence residence;
        private final int source;
        private final int sourceHome;
        private final int destination;
        private final int destinationHome = random.nextInt(Topology.REGION_COUNT);
        private final long startNanos = context.clock().getNanos();
        private @Nullable StallProbe probe;
        private @Nullable Move status;
        private boolean hasUnknownOutcome;
        private boolean hasAbortedAttempt;

        MoveExecution(Customer customer) {
            this.customer = customer;
            residence = customer.getResidence();
            source = residence.getJurisdiction();
            sourceHome = residence.getHome();
            destination = StreamGenerator.sampleOther(
                    random, source, context.regions().getJurisdictionNames().size());
        }

        void beginAttempt() {
            if (residence.isChanging()) {
                tasks.scheduleTask(RETRY_DELAY_NANOS, this::beginAttempt);
                return;
            }
            status = null;
            residence.beginMove(destination, destinationHome);
            probe = new StallProbe(customer, destination);
            setQueued(true);
            sendRequest();
        }

        String formatStatus() {
            return status == null
                    ? "the move request has no answer"
                    : "move " + status.moveId() + " is " + status.state().getStateName() + " and waits for "
                            + status.waitingFor();
        }

        @Override
        public void handleResult(Move move, long receivedNanos) {
            status = move;
            setQueued(move.waitingFor().contains(Limits.MOVE_QUEUE_NAME));
            switch (move.state()) {
                case COPYING, CUTTING_OVER -> schedulePoll(receivedNanos);
                case ERASING -> {
                    residence.commitMove();
                    schedulePoll(receivedNanos);
                }
                case ABORTING -> {
                    stopProbe();
                    schedulePoll(receivedNanos);
                }
                case ABORTED -> {
                    statistics.countAbortedMove();
                    hasAbortedAttempt = true;
                    stopProbe();
                    residence.finishMove();
                    tasks.scheduleTask(MIN_POLL_NANOS, this::beginAttempt);
                }
                case DONE -> finishMove(move, receivedNanos);
            }
        }

        @Override
        public void handleError(DomicileException error, long receivedNanos) {
            hasUnknownOutcome |= error.getCode() == ErrorCode.OUTCOME_UNKNOWN;
            if (error.getCode() == ErrorCode.OVERLOADED && status == null && !hasUnknownOutcome) {
                // Like an operator, it backs off. The wait counts toward the move's time to done.
                stopProbe();
                residence.finishMove();
                tasks.scheduleTask(Math.min(receivedNanos - startNanos, MAX_BACKOFF_NANOS), this::beginAttempt);
            } else if (error.isRetryable() || error.getCode() == ErrorCode.MOVE_IN_PROGRESS) {
                schedulePoll(receivedNanos);
            } else {
                addViolation(customer, Kind.UNEXPECTED_ERROR, "move: " + error.getMessage() + "; " + formatStatus());
                stopProbe();
                // The outcome is unknown, so the model keeps allowing both jurisdictions.
                unfinishedMoves.remove(customer.getIndex());
            }
        }

        private void sendRequest() {
            int region = context.regions().findLiveRegion(source, sourceHome);
            tasks.awaitResponse(
                    status == null
                            ? context.clients()
                                    .startMove(region, customer.getId(), getRegionName(destination, destinationHome))
                            : context.clients().getMove(region, status.moveId()),
                    this);
        }

        private void schedulePoll(long nowNanos) {
            long delayNanos = Math.clamp((nowNanos - startNanos) / POLL_AGE_DIVISOR, MIN_POLL_NANOS, MAX_POLL_NANOS);
            tasks.scheduleTask(
                    delayNanos - Math.floorMod(context.clock().getNanos() + delayNanos, POLL_GRID_NANOS),
                    this::sendRequest);
        }

        private void setQueued(boolean isQueued) {
            if (probe != null) {
                probe.setMoveQueued(isQueued);
            }
        }

        private void stopProbe() {
            if (probe != null) {
                probe.isChangeFinished = true;
                probe.setMoveQueued(false);
            }
        }

        private void finishMove(Move move, long doneNanos) {
            if (move.receipt().isEmpty()) {
                addViolation(customer, Kind.UNFINISHED_MOVE, "move " + move.moveId() + " is done but has no receipt");
            }
            residence.commitMove();
            residence.finishMove();
            unfinishedMoves.remove(customer.getIndex());
            if (move.receipt().isPresent()) {
                String sourceName = context.regions().getJurisdictionNames().get(source);
                moveSampler.offerDoneMove(customer.getIndex(), move, sourceName).ifPresent(this::awaitSample);
            }
            if (startNanos >= 0) {
                statistics.recordDoneMove(
                        getRegionName(source, sourceHome), doneNanos - startNanos, areHoldersUp(doneNanos));
            }
        }

        private void awaitSample(CompletableFuture<Void> check) {
            sampledCustomers.add(customer.getIndex());
            tasks.awaitCompletion(check, () -> sampledCustomers.remove(customer.getIndex()));
        }

        /** The destination needs only a quorum, unless its holders have to erase an aborted attempt. */
        private boolean areHoldersUp(long doneNanos) {
            FaultHistory faults = context.faults();
            long holderMask = 1L << source | (hasAbortedAttempt ? 1L << destination : 0);
            return !faults.missingHolders().overlapsSpan(holderMask, startNanos, doneNanos)
                    && !faults.possibleQuorumLosses().overlapsSpan(1L << destination, startNanos, doneNanos);
        }
    }
}
