package io.domicile.server.json;

import com.google.protobuf.ByteString;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ScanQuery;
import java.util.Base64;

/** Encodes the position of a scan as URL-safe text: a format version, the direction and the last key. */
public final class ScanCursors {
    private static final byte FORMAT_VERSION = 1;

    private ScanCursors() {}

    public static String encodeCursor(ScanQuery nextQuery) {
        ByteString cursor = createHeader(nextQuery).concat(nextQuery.afterKey().toByteString());
        return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray());
    }

    /**
     * Returns {@code query}, continued at {@code cursor}.
     *
     * @throws DomicileException {@code invalid_argument} if a scan with this prefix and direction cannot yield it
     */
    public static ScanQuery applyCursor(ScanQuery query, String cursor) {
        ByteString decoded;
        try {
            decoded = ByteString.copyFrom(Base64.getUrlDecoder().decode(cursor));
        } catch (IllegalArgumentException quotesContents) {
            throw reportInvalidCursor();
        }
        ByteString header = createHeader(query);
        if (decoded.size() == header.size()
                || !decoded.startsWith(header.concat(query.prefix().toByteString()))) {
            throw reportInvalidCursor();
        }
        return query.withAfterKey(Contents.wrap(decoded.substring(header.size())));
    }

    private static ByteString createHeader(ScanQuery query) {
        return ByteString.copyFrom(new byte[] {FORMAT_VERSION, (byte) (query.reverse() ? 1 : 0)});
    }

    private static DomicileException reportInvalidCursor() {
        return new DomicileException(
                ErrorCode.INVALID_ARGUMENT, "cursor does not come from a scan with the same prefix and reverse");
    }
}
