package io.domicile.server.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.domicile.client.CustomerPage;
import io.domicile.client.CustomerQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of one page of a listing.
 *
 * @param cursor null on the last page
 */
public record CustomerPageJson(
        List<CustomerJson> customers,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String cursor) {
    /** A customer. It has {@code digest} only if it is quarantined or has no id. */
    public record CustomerJson(
            @Nullable String id,
            long version,
            String home,
            @Nullable String digest,
            @Nullable List<String> quarantineReasons) {
        public static CustomerJson of(CustomerPage.Entry entry) {
            boolean needsDigest =
                    entry.id().isEmpty() || !entry.quarantineReasons().isEmpty();
            return new CustomerJson(
                    entry.id().orElse(null),
                    entry.version(),
                    entry.home(),
                    needsDigest ? entry.digest().toString() : null,
                    entry.quarantineReasons().isEmpty() ? null : entry.quarantineReasons());
        }

        /** Omits the id. */
        @Override
        public String toString() {
            return "CustomerJson[version=" + version + "]";
        }
    }

    public static CustomerPageJson of(CustomerPage page) {
        return new CustomerPageJson(
                page.customers().stream().map(CustomerJson::of).toList(),
                page.nextQuery().map(CustomerQuery::cursor).orElse(null));
    }
}
