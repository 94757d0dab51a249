package io.domicile.client;

import java.util.List;

/**
 * One page of a change feed. It can be empty.
 *
 * @param cursor the position after the page. It can hold a record's key, so store it like contents.
 * @param startTime the earliest cut of the range; it rises until {@code resolvedTime} is above 0
 * @param resolvedTime this and the earlier pages have every change of their range that takes effect up to this time; or 0
 */
public record FeedPage(List<FeedEvent> events, String cursor, long startTime, long resolvedTime) {
    /** Omits the cursor. */
    @Override
    public String toString() {
        return "FeedPage[eventCount=" + events.size() + ", resolvedTime=" + resolvedTime + "]";
    }
}
