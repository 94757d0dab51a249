package io.domicile.protocol;

import java.time.Instant;

/** The only source of time for code that also runs in the simulator. */
public interface Clock {
    /** The machine's clocks. */
    Clock SYSTEM = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return System.nanoTime();
        }

        @Override
        public long getWallMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public long getWallMicros() {
            Instant now = Instant.now();
            return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
        }
    };

    /** Never decreases. Its origin is arbitrary, and it may stop while the machine is suspended. */
    long getMonotonicNanos();

    /** Milliseconds since the Unix epoch. It may step in either direction. */
    long getWallMillis();

    /** Like {@link #getWallMillis}, in microseconds. */
    default long getWallMicros() {
        return getWallMillis() * 1_000;
    }
}
