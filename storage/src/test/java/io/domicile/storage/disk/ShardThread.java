package io.domicile.storage.disk;

import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Lets a test's thread act as the shard's thread of a {@link FileDisk}. A fatal error fails the test. */
public final class ShardThread {
    private static final long TIMEOUT_SECONDS = 60;

    private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();

    public FileDisk openDisk(Path directory) {
        return new FileDisk(
                directory,
                completions::add,
                failure -> completions.add(() -> {
                    throw new AssertionError("A background task failed", failure);
                }));
    }

    /** Runs completions until {@code condition} holds. */
    public void runUntil(BooleanSupplier condition) {
        try {
            while (!condition.getAsBoolean()) {
                Runnable completion = completions.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
                if (completion == null) {
                    throw new AssertionError("No completion arrived in " + TIMEOUT_SECONDS + " s");
                }
                completion.run();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new AssertionError(e);
        }
    }
}
