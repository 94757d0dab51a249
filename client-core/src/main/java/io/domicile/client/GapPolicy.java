package io.domicile.client;

/** What a reader of the change feed gets where the feed lacks changes that it has not read. */
public enum GapPolicy {
    /** The read fails with {@link ErrorCode#FEED_GAP}, after all earlier events. The cursor stays valid. */
    FAIL,
    /** The page has a {@link FeedEvent.Gap}. */
    ACCEPT
}
