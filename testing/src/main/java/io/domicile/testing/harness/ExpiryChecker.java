package io.domicile.testing.harness;

import io.domicile.testing.harness.RunLog.Check;
import java.time.Duration;
import java.time.Instant;

/** Checks the sequential reads of one record whose deadline is in a known range. All nodes share this machine's wall clock. */
final class ExpiryChecker {
    /** The regions' median clock lags by one message delay, which includes the nodes' wait for a core. */
    static final Duration MAX_CLOCK_LAG = Duration.ofSeconds(1);

    private final String description;
    private final Instant minDeadline;
    private final Instant maxDeadline;
    private final RunLog log;
    private boolean wasAbsent;

    ExpiryChecker(String description, Instant minDeadline, Instant maxDeadline, RunLog log) {
        this.description = description;
        this.minDeadline = minDeadline;
        this.maxDeadline = maxDeadline;
        this.log = log;
    }

    /** Returns the time from which no read may find the record. */
    Instant getExpiredTime() {
        return maxDeadline.plus(MAX_CLOCK_LAG);
    }

    void checkRead(Instant startTime, Instant endTime, boolean isPresent) {
        log.incrementCounter(isPresent ? "deadline_reads_present" : "deadline_reads_absent");
        if (isPresent) {
            log.recordMaximum(
                    "max_read_after_deadline_millis",
                    Math.max(0, Duration.between(maxDeadline, startTime).toMillis()));
        }
        if (!isPresent && endTime.isBefore(minDeadline)) {
            log.reportViolation(
                    Check.EARLY_EXPIRY,
                    "%s is absent at %s, before its deadline %s".formatted(description, endTime, minDeadline));
        } else if (isPresent && wasAbsent) {
            log.reportViolation(Check.LATE_EXPIRY, description + " is present after a read that found it absent");
        } else if (isPresent && startTime.isAfter(getExpiredTime())) {
            log.reportViolation(
                    Check.LATE_EXPIRY,
                    "%s is present at %s, after its deadline %s".formatted(description, startTime, maxDeadline));
        }
        wasAbsent |= !isPresent;
    }
}
