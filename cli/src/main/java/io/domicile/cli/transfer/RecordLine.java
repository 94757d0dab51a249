package io.domicile.cli.transfer;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.domicile.server.json.RefusesNull;
import org.jspecify.annotations.Nullable;

/**
 * One line of an import or export file. Without {@code key}, it only creates the customer.
 *
 * @param home where a missing customer is created; the line is never sent to another jurisdiction than this region's
 * @param value UTF-8 text
 * @param version written by an export; only a restore reads it, because the cluster assigns versions
 * @param expiresAt the deadline of the record, in RFC 3339 format
 * @param pinned if true, the customer is pinned to {@code home}
 */
@RefusesNull(except = {"value", "value_base64", "version", "expires_at", "pinned", "_id"})
@JsonIgnoreProperties("_id") // mongoexport writes it in every line.
record RecordLine(
        String customer,
        @Nullable String home,
        @Nullable String key,
        @Nullable String value,
        @Nullable String valueBase64,
        @Nullable Long version,
        @Nullable String expiresAt,
        @Nullable Boolean pinned) {
    /** Omits the contents. */
    @Override
    public String toString() {
        return "RecordLine";
    }
}
