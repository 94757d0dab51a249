package io.domicile.server.warmup;

import java.util.function.LongSupplier;

/** Tells whether the JVM still compiles so much that the code of frequent paths is probably slow. */
final class CompilerMonitor {
    /** The JVM counts a compilation when it ends, and a large one takes some hundred milliseconds. */
    static final long SAMPLE_MILLIS = 500;

    private static final int MIN_BUSY_PERCENT = 50;

    private final LongSupplier compilationClock;
    private long sampleStartMillis;
    private long sampledCompilationMillis;
    private boolean isBusy = true;

    /** {@code compilationClock} returns the total milliseconds of all compiler threads. */
    CompilerMonitor(LongSupplier compilationClock, long nowMillis) {
        this.compilationClock = compilationClock;
        sampleStartMillis = nowMillis;
        sampledCompilationMillis = compilationClock.getAsLong();
    }

    /** Returns whether the compilers used half a core in the last complete sample. */
    boolean checkBusy(long nowMillis) {
        if (nowMillis - sampleStartMillis >= SAMPLE_MILLIS) {
            long compilationMillis = compilationClock.getAsLong();
            isBusy = 100 * (compilationMillis - sampledCompilationMillis)
                    >= MIN_BUSY_PERCENT * (nowMillis - sampleStartMillis);
            sampleStartMillis = nowMillis;
            sampledCompilationMillis = compilationMillis;
        }
        return isBusy;
    }
}
