package io.domicile.cli.audit;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Data that may not be in a data directory. It holds no contents.
 *
 * @param path relative to the data directory
 * @param digest the customer, if the data has one; a move id starts with it
 */
record Finding(Kind kind, String path, @Nullable String digest, String detail) {
    enum Kind {
        /** The customer's data is of a generation below its tombstone's. */
        ERASED_GENERATION,
        /** The customer is neither resident nor staged here in the data's generation. */
        NOT_RESIDENT,
        /** The shard has no replica of the customer's partition. */
        FOREIGN_PARTITION,
        /** The directory is stamped with another cluster, jurisdiction or node. */
        FOREIGN_DIRECTORY,
        /** Nonzero bytes of a log or store that belong to no intact structure. */
        UNATTRIBUTED_BYTES,
        /** A file with data, or a link, that is not part of the layout. */
        UNEXPECTED_FILE;

        @JsonValue
        String getKindName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
