package io.domicile.cli.operator;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.client.DomicileException;
import io.domicile.client.Move;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/** Follows a move at its source. */
public final class MoveWaiter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Function<String, Move> moveReader;
    private final ProgressThrottle throttle;
    private Move move;

    private MoveWaiter(Function<String, Move> moveReader, Move move, Consumer<String> progress) {
        this.moveReader = moveReader;
        this.move = move;
        this.throttle = new ProgressThrottle(progress);
    }

    /** Returns the move in state done or aborted. It waits through outages, until {@code timeout}. */
    public static Move waitUntilFinished(
            Function<String, Move> moveReader, Move move, Duration timeout, Consumer<String> progress) {
        return waitUntilFinished(moveReader, move, timeout, POLL_INTERVAL, progress);
    }

    public static Move waitUntilFinished(
            Function<String, Move> moveReader,
            Move move,
            Duration timeout,
            Duration pollInterval,
            Consumer<String> progress) {
        MoveWaiter waiter = new MoveWaiter(moveReader, move, progress);
        if (!move.state().isFinished() && !Polling.waitUntil(timeout, pollInterval, waiter::pollMove)) {
            throw new CommandException(
                    "timeout",
                    "stopped waiting after %d s; %s".formatted(timeout.toSeconds(), describeMove(waiter.move)));
        }
        return waiter.move;
    }

    static String describeMove(Move move) {
        return "%s %s%s: %s%s"
                .formatted(
                        move.isPurge()
                                ? "purge"
                                : move.destinationJurisdiction().isPresent() ? "move" : "erasure",
                        move.moveId(),
                        move.destinationHome()
                                .or(move::destinationJurisdiction)
                                .map(destination -> (move.isPurge() ? " in " : " to ") + destination)
                                .orElse(""),
                        move.state().getStateName(),
                        move.waitingFor().isEmpty() ? "" : ", waiting for " + String.join(", ", move.waitingFor()));
    }

    private boolean pollMove() {
        try {
            move = moveReader.apply(move.moveId());
            throttle.reportProgress(() -> describeMove(move));
        } catch (DomicileException e) {
            if (!e.isRetryable()) {
                throw e;
            }
            throttle.reportProgress(() -> "move " + move.moveId() + ": retrying after " + e.getMessage());
        }
        return move.state().isFinished();
    }
}
