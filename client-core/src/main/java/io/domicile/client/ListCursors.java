package io.domicile.client;

import io.domicile.protocol.Digest;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * Encodes the position of a listing as URL-safe text: format version (1 byte), whether it lists quarantined customers (1),
 * slice index (4) and count (4), the next digest (16), and a checksum (4) that also covers the cluster and the jurisdiction.
 */
record ListCursors(String clusterId, String jurisdiction) {
    private static final byte FORMAT_VERSION = 1;
    private static final int CHECKSUM_OFFSET = 26;
    private static final int CURSOR_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

    record Position(ListSlice slice, Digest next) {}

    String encodeCursor(Position position, boolean quarantinedOnly) {
        ByteBuffer cursor = ByteBuffer.allocate(CURSOR_BYTES)
                .put(FORMAT_VERSION)
                .put((byte) (quarantinedOnly ? 1 : 0))
                .putInt(position.slice().index())
                .putInt(position.slice().count())
                .putLong(position.next().high())
                .putLong(position.next().low());
        return Base64.getUrlEncoder()
                .encodeToString(cursor.putInt(computeChecksum(cursor)).array());
    }

    /** Returns where the page of {@code query} starts, or fails with {@code invalid_argument}. */
    Position decodePosition(CustomerQuery query) {
        if (query.cursor().isEmpty()) {
            return new Position(query.slice(), query.slice().getFirstDigest());
        }
        ByteBuffer cursor;
        try {
            cursor = ByteBuffer.wrap(Base64.getUrlDecoder().decode(query.cursor()));
        } catch (IllegalArgumentException quotesInput) {
            throw reportMalformed();
        }
        if (cursor.remaining() != CURSOR_BYTES
                || cursor.getInt(CHECKSUM_OFFSET) != computeChecksum(cursor)
                || cursor.get() != FORMAT_VERSION) {
            throw reportMalformed();
        }
        boolean quarantinedOnly = cursor.get() != 0;
        ListSlice slice = new ListSlice(cursor.getInt(), cursor.getInt());
        if (quarantinedOnly != query.quarantinedOnly()
                || !(query.slice().equals(slice) || query.slice().equals(ListSlice.ALL))) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT,
                    "cursor belongs to a listing with slice " + slice + " and quarantined " + quarantinedOnly);
        }
        return new Position(slice, new Digest(cursor.getLong(), cursor.getLong()));
    }

    private int computeChecksum(ByteBuffer cursor) {
        CRC32C checksum = new CRC32C();
        checksum.update((clusterId + "/" + jurisdiction).getBytes(StandardCharsets.UTF_8));
        checksum.update(cursor.array(), 0, CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }

    private DomicileException reportMalformed() {
        return new DomicileException(
                ErrorCode.INVALID_ARGUMENT,
                "cursor does not come from a listing of the customers of jurisdiction " + jurisdiction
                        + " in this cluster");
    }
}
