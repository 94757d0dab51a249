package io.domicile.server.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.domicile.client.ScanPage;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of one page of a scan.
 *
 * @param cursor null on the last page
 */
public record ScanPageJson(
        List<RecordJson> records,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String cursor,
        String jurisdiction) {
    /** A record. {@code valueBase64} is null if the scan asked for keys only. */
    public record RecordJson(
            String key,
            long version,
            @Nullable String valueBase64,
            @Nullable String expiresAt) {
        public static RecordJson of(ScanPage.Entry entry, boolean keysOnly) {
            return new RecordJson(
                    entry.key().decodeUtf8(),
                    entry.version(),
                    keysOnly
                            ? null
                            : Base64.getEncoder().encodeToString(entry.value().toByteArray()),
                    entry.deadline().map(Instant::toString).orElse(null));
        }

        /** Omits the contents. */
        @Override
        public String toString() {
            return "RecordJson[version=" + version + "]";
        }
    }

    public static ScanPageJson of(ScanPage page, boolean keysOnly) {
        return new ScanPageJson(
                page.records().stream()
                        .map(entry -> RecordJson.of(entry, keysOnly))
                        .toList(),
                page.nextQuery().map(ScanCursors::encodeCursor).orElse(null),
                page.jurisdiction());
    }

    /** Omits the cursor, which holds a record key. */
    @Override
    public String toString() {
        return "ScanPageJson[" + records.size() + " records]";
    }
}
