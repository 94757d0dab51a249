package io.domicile.bench.load;

import java.time.Duration;

/** The monotonic time of a run. It is negative during the warm-up and 0 when the measurement starts. */
record RunClock(long originNanos) {
    static long toNanos(double seconds) {
        return (long) (seconds * 1e9);
    }

    long getNanos() {
        return System.nanoTime() - originNanos;
    }

    void sleepUntil(long nanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(nanos - getNanos()));
    }
}
