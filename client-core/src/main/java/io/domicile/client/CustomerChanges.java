package io.domicile.client;

import java.util.List;

/**
 * Consecutive changes of one customer.
 *
 * @param hasGap changes between the requested version and this page are missing, because they have expired, were made in
 *     another jurisdiction or while the feed was disabled, or precede a restore
 * @param version the version after which the next page starts
 * @param hasMore the customer has a higher version
 */
public record CustomerChanges(List<FeedEvent.Change> changes, boolean hasGap, long version, boolean hasMore) {}
