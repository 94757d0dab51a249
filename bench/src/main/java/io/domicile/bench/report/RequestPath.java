package io.domicile.bench.report;

import java.util.concurrent.TimeUnit;

/** How a request reached its answer. The first constant that applies counts. */
public enum RequestPath {
    ABROAD,
    REDIRECTED,
    RETRIED,
    PROBED,
    /** The generator's lag exceeded {@link #MAX_LAG_NANOS}. */
    SENT_LATE,
    /** The client was not in the home region. */
    REMOTE,
    LOCAL;

    public static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
}
