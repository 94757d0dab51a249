package io.domicile.testing.harness;

import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.protocol.MoveId;
import io.domicile.testing.harness.RunLog.Check;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;

/** Moves one customer between jurisdictions, and follows each move to its end. One thread uses it. */
final class CustomerMover {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_UNFINISHED_MOVES = 3;
    private static final int MAX_ABORT_DELAY_MILLIS = 300;

    private final Workload.Services services;
    private final TestCustomer customer;
    private final SplittableRandom random;
    private final Queue<Thread> watchers = new ArrayDeque<>();
    private String residence;
    private String previousResidence;
    private int lastAttempt;
    private boolean hasUnknownStart;

    CustomerMover(Workload.Services services, TestCustomer customer, SplittableRandom random) {
        this.services = services;
        this.customer = customer;
        this.random = random;
        residence = customer.getIssuer();
        previousResidence = residence;
    }

    String getResidence() {
        return residence;
    }

    /**
     * Returns false once a start had an unknown outcome. That request may still take effect whenever the customer is at
     * its source, so the allowed set would be unknown after a move back.
     */
    boolean canMove() {
        return !hasUnknownStart;
    }

    /** Runs a move until it is decided. Often the next one starts while this one is still erasing or aborting. */
    void moveCustomer() throws InterruptedException {
        String destination = random.nextBoolean() ? previousResidence : residence;
        while (destination.equals(residence)) {
            destination = services.clients().chooseJurisdiction(random);
        }
        String home = services.clients().chooseRegion(destination, random);
        AllowedSets.Grant grant = services.allowedSets().openGrant(customer.getIndex(), destination);
        Move move;
        do {
            move = startMove(home);
            if (!hasUnknownStart && random.nextInt(4) == 0) {
                Thread.sleep(random.nextInt(MAX_ABORT_DELAY_MILLIS));
                requestAbort(move.moveId());
            }
            while (!MoveChecker.isDecided(move.state())) {
                move = pollMove(residence, move.moveId(), move.state(), random);
            }
        } while (hasUnknownStart && !MoveChecker.isCommitted(move.state()));
        if (watchers.stream().anyMatch(Thread::isAlive)) {
            services.log().incrementCounter("moves_decided_before_previous_finished");
        }
        watchMove(move.moveId(), move.state(), grant);
        if (MoveChecker.isCommitted(move.state())) {
            if (destination.equals(previousResidence)) {
                services.log().incrementCounter("moves_back");
            }
            previousResidence = residence;
            residence = destination;
        }
        int maxWatcherCount = random.nextBoolean() ? 0 : MAX_UNFINISHED_MOVES - 1;
        while (watchers.size() > maxWatcherCount) {
            watchers.remove().join();
        }
    }

    /** Starts a thread that polls a decided move from the current residence, and checks it when it has finished. */
    void watchMove(String moveId, Move.State decidedState, AllowedSets.Grant grant) {
        String source = residence;
        SplittableRandom watcherRandom = random.split();
        watchers.add(services.tasks().startTask("move " + moveId, () -> {
            Move move = pollMove(source, moveId, decidedState, watcherRandom);
            while (!move.state().isFinished()) {
                move = pollMove(source, moveId, move.state(), watcherRandom);
            }
            services.moveChecker().checkFinishedMove(move, source, grant);
        }));
    }

    private Move startMove(String home) throws InterruptedException {
        boolean isRepetition = hasUnknownStart;
        while (true) {
            try {
                Move move = chooseAdmin(residence, random).startMove(customer.getId(), home);
                int attempt = MoveId.parse(move.moveId()).attempt();
                if (attempt <= lastAttempt && !isRepetition) {
                    services.log()
                            .reportViolation(
                                    Check.MOVE_STATE, "new move " + move.moveId() + " follows attempt " + lastAttempt);
                }
                lastAttempt = attempt;
                return move;
            } catch (DomicileException e) {
                hasUnknownStart |= e.getCode() == ErrorCode.OUTCOME_UNKNOWN;
                requireRetryable(e);
                describeWait("start of a move from " + residence + ": " + e.getMessage());
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private void requestAbort(String moveId) {
        try {
            chooseAdmin(residence, random).abortMove(moveId);
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.CONDITION_FAILED) {
                requireRetryable(e);
            }
        }
    }

    private Move pollMove(String source, String moveId, Move.State previous, SplittableRandom pollRandom)
            throws InterruptedException {
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            try {
                Move move = chooseAdmin(source, pollRandom).getMove(moveId);
                services.moveChecker().checkTransition(previous, move);
                describeWait("move %s from %s is %s and waits for %s"
                        .formatted(moveId, source, move.state(), move.waitingFor()));
                return move;
            } catch (DomicileException e) {
                requireRetryable(e);
                describeWait("status of move " + moveId + " from " + source + ": " + e.getMessage());
            }
        }
    }

    private BlockingClient chooseAdmin(String jurisdiction, SplittableRandom choiceRandom) {
        return services.clients().chooseAdminClient(jurisdiction, choiceRandom).asBlocking();
    }

    private void describeWait(String description) {
        Thread.currentThread().setName("customer " + customer.getIndex() + ": " + description);
    }

    private static void requireRetryable(DomicileException error) {
        if (!error.isRetryable()) {
            throw error;
        }
    }
}
