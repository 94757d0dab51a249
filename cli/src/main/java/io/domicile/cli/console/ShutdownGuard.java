package io.domicile.cli.console;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Turns Ctrl-C and SIGTERM into an interrupt, so that a command's {@code finally} blocks run before the JVM exits. */
public final class ShutdownGuard {
    private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(2);

    private ShutdownGuard() {}

    /** Runs {@code action}. If the JVM shuts down meanwhile, it interrupts the action and waits for its end. */
    public static <T> T callInterruptibly(Callable<T> action) throws Exception {
        Thread actionThread = Thread.currentThread();
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!finished.isDone()) {
                actionThread.interrupt();
                finished.completeOnTimeout(false, CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .join();
            }
        }));
        try {
            return action.call();
        } finally {
            finished.complete(true);
        }
    }
}
