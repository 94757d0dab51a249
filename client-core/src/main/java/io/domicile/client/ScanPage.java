package io.domicile.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One consistent read of consecutive records.
 *
 * @param nextQuery the query for the next page; empty after the last page
 */
public record ScanPage(List<Entry> records, Optional<ScanQuery> nextQuery, String jurisdiction, RequestTrace trace) {
    /** A record. Its value is empty if the query asked for keys only. It is deleted at its {@code deadline}. */
    public record Entry(Contents key, long version, Contents value, Optional<Instant> deadline) {
        public Entry(Contents key, long version, Contents value) {
            this(key, version, value, Optional.empty());
        }
    }
}
