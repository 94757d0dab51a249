package io.domicile.client;

import java.util.List;

/**
 * One page of a change feed. It can be empty.
 *
 * @param cursor the position after the page. It can hold a record's key, so store it like contents.
 * @param startTime the earliest cut of the range. It rises with each departure, and with each snapshot other than that of a
 *     creation, since they can replace changes. While it exceeds {@code resolvedTime}, there is no cut.
 * @param resolvedTime this and the earlier pages have every change of their range that takes effect up to this time; or 0
 */
public record FeedPage(List<FeedEvent> events, String cursor, long startTime, long resolvedTime) {
    /** Omits the cursor. */
    @Override
    public String toString() {
        return "FeedPage[eventCount=" + events.size() + ", resolvedTime=" + resolvedTime + "]";
    }
}
