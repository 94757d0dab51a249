package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.SplittableRandom;

/** Repeats the trials of one store's loads, each with another half of the keys missing from memory, and bounds their reads. */
final class ExtraTrials {
    private static final int MAX_READ_COUNT = 1_000;

    int trialsPerLoad;

    /** 0 outside of a trial. */
    private long seed;

    private int readCount;

    void runTrials(Runnable reads) {
        for (seed = trialsPerLoad; seed > 0; seed--) {
            readCount = 0;
            reads.run();
        }
    }

    /** Returns whether a lookup of {@code key}, or a slice that starts there, must find nothing. */
    boolean isMissing(ByteString key) {
        if (seed == 0) {
            return false;
        }
        assertThat(++readCount).as("reads of one trial").isLessThan(MAX_READ_COUNT);
        return new SplittableRandom((seed << 32) + key.hashCode()).nextBoolean();
    }
}
