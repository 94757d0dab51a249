package io.domicile.client;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Turns a position into URL-safe text, with a checksum that also covers the cluster and the jurisdiction. */
record CursorCodec(String clusterId, String jurisdiction) {
    String encodeCursor(byte[] position) {
        ByteBuffer cursor = ByteBuffer.allocate(position.length + Integer.BYTES)
                .put(position)
                .putInt(computeChecksum(position, position.length));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.array());
    }

    /** Returns null unless {@code cursor} comes from {@link #encodeCursor} of an equal codec, for a position that is not empty. */
    @Nullable
    ByteBuffer decodeCursor(String cursor) {
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(cursor);
        } catch (IllegalArgumentException quotesInput) {
            return null;
        }
        int length = bytes.length - Integer.BYTES;
        return length > 0 && ByteBuffer.wrap(bytes).getInt(length) == computeChecksum(bytes, length)
                ? ByteBuffer.wrap(bytes, 0, length)
                : null;
    }

    /** Returns the error for a cursor that does not come from {@code source}, such as "the change feed". */
    DomicileException reportMalformed(String source) {
        return new DomicileException(
                ErrorCode.INVALID_ARGUMENT,
                "cursor does not come from " + source + " of jurisdiction " + jurisdiction + " in this cluster");
    }

    private int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update((clusterId + "/" + jurisdiction).getBytes(StandardCharsets.UTF_8));
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
