package io.domicile.testing.harness;

import java.util.Locale;

/** Fixed-length ASCII text that the workload embeds in contents, so that a byte search can name their customer. */
public record Marker(int customerIndex, Field field) {
    static final String PREFIX = "qzmk";
    static final int INDEX_DIGITS = 6;
    static final int LENGTH = PREFIX.length() + INDEX_DIGITS + 1;

    /** The kind of contents that holds the marker. */
    public enum Field {
        CUSTOMER_ID,
        RECORD_KEY,
        VALUE,
        IDEMPOTENCY_KEY
    }

    /** Returns the prefix, the zero-padded customer index and the field's ordinal. */
    public String getText() {
        return String.format(Locale.ROOT, "%s%0" + INDEX_DIGITS + "d%d", PREFIX, customerIndex, field.ordinal());
    }
}
