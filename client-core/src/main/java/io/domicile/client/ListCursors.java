package io.domicile.client;

import io.domicile.protocol.Digest;
import java.nio.ByteBuffer;

/**
 * Encodes the position of a listing as URL-safe text: format version (1 byte), whether it lists quarantined customers (1),
 * slice index (4) and count (4), and the next digest (16).
 */
record ListCursors(CursorCodec codec) {
    private static final byte FORMAT_VERSION = 1;
    private static final int POSITION_BYTES = 26;

    record Position(ListSlice slice, Digest next) {}

    String encodeCursor(Position position, boolean quarantinedOnly) {
        ByteBuffer cursor = ByteBuffer.allocate(POSITION_BYTES)
                .put(FORMAT_VERSION)
                .put((byte) (quarantinedOnly ? 1 : 0))
                .putInt(position.slice().index())
                .putInt(position.slice().count())
                .putLong(position.next().high())
                .putLong(position.next().low());
        return codec.encodeCursor(cursor.array());
    }

    /** Returns where the page of {@code query} starts, or fails with {@code invalid_argument}. */
    Position decodePosition(CustomerQuery query) {
        if (query.cursor().isEmpty()) {
            return new Position(query.slice(), query.slice().getFirstDigest());
        }
        ByteBuffer cursor = codec.decodeCursor(query.cursor());
        if (cursor == null || cursor.remaining() != POSITION_BYTES || cursor.get() != FORMAT_VERSION) {
            throw codec.reportMalformed("a listing of the customers");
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
}
