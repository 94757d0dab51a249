package io.domicile.server.limits;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one warning in 10 s, so that clients cannot fill the log. The caller synchronizes. */
final class ThrottledWarning {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Logger LOG = LoggerFactory.getLogger(ThrottledWarning.class);

    private long nextWarningNanos = System.nanoTime();

    void logWarning(String format, Object... arguments) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextWarningNanos >= 0) {
            nextWarningNanos = nowNanos + INTERVAL_NANOS;
            LOG.warn(format, arguments);
        }
    }
}
