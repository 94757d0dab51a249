package io.domicile.server.limits;

/** The moving average of the sizes of one user's read results. Thread-safe. */
public final class ResultSizeEstimate {
    /** Applies until the first result, so that a first burst of reads has a limit too. */
    private static final int INITIAL_BYTES = 32 << 10;

    private static final int SMOOTHING_DIVISOR = 8;

    /** Concurrent updates may overwrite each other, which only drops a sample. */
    private volatile int averageBytes = -1;

    public int getBytes() {
        int bytes = averageBytes;
        return bytes < 0 ? INITIAL_BYTES : bytes;
    }

    public void recordResult(int resultBytes) {
        int bytes = averageBytes;
        averageBytes = bytes < 0 ? resultBytes : bytes + (resultBytes - bytes) / SMOOTHING_DIVISOR;
    }
}
