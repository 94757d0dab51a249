package io.domicile.cli.console;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a state of another process, which offers no notification. */
public final class Polling {
    private Polling() {}

    /** Evaluates {@code condition} every {@code interval}, and returns whether it held within {@code timeout}. */
    public static boolean waitUntil(Duration timeout, Duration interval, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
                return false;
            }
            sleep(interval);
        }
        return true;
    }

    /** Sleeps, and turns an interrupt into a failure of the command. */
    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException(CommandException.INTERRUPTED, "the command was interrupted", e);
        }
    }
}
