package io.domicile.testing.simulation;

import io.domicile.core.state.Customers;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.GapCause;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Requires that a gap precedes each event that replaces unread writes of one customer, and that a following reader gets no other. */
final class FeedGapChecker {
    /** The other causes can report a gap without a write. */
    private static final Set<GapCause> EXACT_CAUSES =
            Set.of(GapCause.GAP_CAUSE_MOVED, GapCause.GAP_CAUSE_ERASED, GapCause.GAP_CAUSE_PURGED);

    private final Environment environment;
    private final AppliedHistory history;
    private final Customer customer;
    private final List<ChangeEvent> gaps = new ArrayList<>();

    /** A departure before the first snapshot replaces the writes after it, unless the feed has said that the customer cannot be read. */
    private long openingTime;

    /** The writes up to it were delivered or reported. It is 0 until the first snapshot of a feed that starts with one. */
    private long checkedTime;

    /** Like {@link #checkedTime}, without departures and unfinished snapshots, after which a gap can repeat. */
    private long readTime;

    FeedGapChecker(
            Environment environment, AppliedHistory history, Customer customer, long startTime, long openingTime) {
        this.environment = environment;
        this.history = history;
        this.customer = customer;
        this.openingTime = openingTime;
        checkedTime = startTime;
        readTime = startTime;
    }

    /** {@link FeedCopy} checks that no write lies between a change and the preceding event. */
    void checkEvent(ChangeEvent event) {
        if (event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_GAP) {
            checkGap(event);
            gaps.add(event);
            return;
        } else if (event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_DEPARTED) {
            requireGaps(checkedTime == 0 ? openingTime : checkedTime, event.getTime());
        } else if (event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT && checkedTime != 0) {
            requireGaps(checkedTime, event.getTime());
        } else if (event.getCustomerId().isEmpty()) {
            openingTime = Long.MAX_VALUE;
        }
        checkedTime = Math.max(checkedTime, event.getTime());
        if (event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_CHANGE || event.getLast()) {
            readTime = Math.max(readTime, event.getTime());
        }
    }

    private void checkGap(ChangeEvent gap) {
        environment.addCount("feed_" + gap.getGapCause().name().toLowerCase(Locale.ROOT), 1);
        AppliedHistory.State last = history.getState(customer.digest(), gap.getTime());
        boolean mayBeWrite = isWrite(last)
                || last.header().getWriteAgeMicros() == 0
                        && (last.retentionSeconds() == 0 || (last.isClear() && Customers.isResident(last.header())));
        requireFeed(
                !EXACT_CAUSES.contains(gap.getGapCause())
                        || (mayBeWrite && last.header().getCommitTime() == gap.getTime() && gap.getTime() > readTime),
                "has a gap that does not end with an unread write, at " + gap.getTime());
    }

    private void requireGaps(long afterTime, long endTime) {
        history.getStates(customer.digest())
                .subMap(afterTime, false, Math.max(afterTime, endTime), true)
                .forEach((time, state) -> {
                    if (isWrite(state)) {
                        environment.addCount("feed_writes_in_gaps", 1);
                        requireFeed(
                                gaps.stream().anyMatch(gap -> gap.getAfterTime() < time && time <= gap.getTime()),
                                "skips the write of " + time + " without a gap");
                    }
                });
    }

    private static boolean isWrite(AppliedHistory.State state) {
        return Customers.isResident(state.header()) && !state.mutations().isEmpty();
    }

    private void requireFeed(boolean condition, String problem) {
        Environment.require(
                condition || history.hasLostChanges(), Invariant.FEED, () -> "the feed of " + customer + " " + problem);
    }
}
