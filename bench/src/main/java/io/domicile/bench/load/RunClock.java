package io.domicile.bench.load;

import java.time.Duration;

/** The monotonic time of a run. It is negative during the warm-up and 0 when the measurement starts. */
interface RunClock {
    /** The clock that is 0 when {@link System#nanoTime} is {@code originNanos}. */
    record SystemClock(long originNanos) implements RunClock {
        @Override
        public long getNanos() {
            return System.nanoTime() - originNanos;
        }

        @Override
        public void sleepUntil(long nanos) throws InterruptedException {
            Thread.sleep(Duration.ofNanos(nanos - getNanos()));
        }
    }

    static long toNanos(double seconds) {
        return (long) (seconds * 1e9);
    }

    long getNanos();

    void sleepUntil(long nanos) throws InterruptedException;
}
