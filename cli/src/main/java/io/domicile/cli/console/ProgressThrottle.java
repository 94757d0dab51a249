package io.domicile.cli.console;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes on at most one progress line per interval, and none for work that ends within the first. Not thread-safe. */
public final class ProgressThrottle {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final Consumer<String> progress;
    private long lastReportNanos = System.nanoTime();

    public ProgressThrottle(Consumer<String> progress) {
        this.progress = progress;
    }

    public void reportProgress(Supplier<String> line) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastReportNanos >= INTERVAL.toNanos()) {
            lastReportNanos = nowNanos;
            progress.accept(line.get());
        }
    }
}
