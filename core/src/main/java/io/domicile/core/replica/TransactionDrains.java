package io.domicile.core.replica;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The customers of a partition that refuse new transactions across customers, so that a freeze or an erasure finds no open
 * one. It affects only progress, so it is not replicated.
 */
public final class TransactionDrains {
    private static final long DRAIN_MILLIS = 2_000;

    /** For the rest of this period, a customer whose drain has failed accepts transactions. */
    private static final long PERIOD_MILLIS = 3_000;

    private final LocalClock clock;
    private final SequencedMap<Digest, Long> startMillisByDigest = new LinkedHashMap<>();

    TransactionDrains(LocalClock clock) {
        this.clock = clock;
    }

    /** Starts a drain, unless the customer's last one has started within the period. */
    public void startDrain(Digest digest) {
        long nowMillis = clock.getNowMillis();
        while (!startMillisByDigest.isEmpty()
                && nowMillis - startMillisByDigest.firstEntry().getValue() >= PERIOD_MILLIS) {
            startMillisByDigest.pollFirstEntry();
        }
        startMillisByDigest.putIfAbsent(digest, nowMillis);
    }

    public void endDrain(Digest digest) {
        startMillisByDigest.remove(digest);
    }

    public boolean isDraining(Digest digest) {
        Long startMillis = startMillisByDigest.get(digest);
        return startMillis != null && clock.getNowMillis() - startMillis < DRAIN_MILLIS;
    }
}
