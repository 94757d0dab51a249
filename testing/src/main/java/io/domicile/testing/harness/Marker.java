package io.domicile.testing.harness;

import java.util.Locale;

/** Fixed-length ASCII text that the workload embeds in contents, so that a byte search can name their customer. */
public record Marker(int customerIndex, Field field) {
    static final String PREFIX = "qzmk";
    static final int INDEX_DIGITS = 6;

    /** A log sector's header can cut a marker. Without a suffix, its checksum could pass for another index's digits. */
    static final String SUFFIX = "kmzq";

    static final int LENGTH = PREFIX.length() + INDEX_DIGITS + 1 + SUFFIX.length();

    /** The kind of contents that holds the marker. */
    public enum Field {
        CUSTOMER_ID,
        RECORD_KEY,
        VALUE,
        IDEMPOTENCY_KEY,
        /** A key or value of one round of {@link RetentionWorkload}. The index is that of the round. */
        PURGED_CONTENTS
    }

    /** Returns the prefix, the zero-padded customer index, the field's ordinal and the suffix. */
    public String getText() {
        return String.format(
                Locale.ROOT, "%s%0" + INDEX_DIGITS + "d%d%s", PREFIX, customerIndex, field.ordinal(), SUFFIX);
    }
}
