package io.domicile.server.pki;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.slf4j.Logger;

/** Logs the certificates that expire within 30 days, at most every six hours. Thread-safe. */
public final class ExpiryWarner {
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);
    private static final Duration WARNING_INTERVAL = Duration.ofHours(6);

    private final Logger log;
    private Instant nextWarning = Instant.MIN;

    public ExpiryWarner(Logger log) {
        this.log = log;
    }

    /** Call it when the certificates have changed. */
    public synchronized void resetInterval() {
        nextWarning = Instant.MIN;
    }

    public synchronized void warnBeforeExpiry(Map<String, Instant> expiriesByName, Instant now) {
        if (now.isBefore(nextWarning)) {
            return;
        }
        nextWarning = now.plus(WARNING_INTERVAL);
        expiriesByName.forEach((name, expiry) -> {
            if (now.plus(WARNING_PERIOD).isAfter(expiry)) {
                log.warn("Certificate '{}' expires at {}; replace its file, which needs no restart", name, expiry);
            }
        });
    }
}
