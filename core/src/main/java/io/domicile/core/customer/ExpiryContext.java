package io.domicile.core.customer;

import io.domicile.core.time.UndecidedClockException;

/** What the evaluation of a transaction must know about deadlines. All times are in milliseconds since the epoch. */
public interface ExpiryContext {
    /** Returns the {@code first_deadline_millis} of the customer's last proposal. */
    long getFirstDeadlineMillis();

    /** Returns the time up to which the request must not see a deadline. */
    long getExpiryCutoffMillis();

    /** Returns the time from which a time to live counts, or throws {@link UndecidedClockException}. */
    long getTtlStartMillis();
}
