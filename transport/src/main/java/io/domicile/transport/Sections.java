package io.domicile.transport;

import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.Slice;

/**
 * The frames of a connection that all shards of a node share. Each is a section: a 64-bit big-endian header, and then a frame
 * of one shard. The header's low 16 bits are the shard index, and the others a value. For a client, that is the
 * {@linkplain Connection#getNumber number} of its own connection to the shard.
 * An empty frame is a ping, which the node answers with another.
 */
public final class Sections {
    static final int HEADER_BYTES = Long.BYTES;

    /** A client and a shard send a larger frame on the shard's own connection. */
    public static final int MAX_CLIENT_BODY_BYTES = 16 << 10;

    public static final int MAX_BODY_BYTES = ConnectionListener.MAX_SHARED_FRAME_BYTES - HEADER_BYTES;
    private static final int SHARD_BITS = 16;

    private Sections() {}

    public static long encodeHeader(int shardIndex, long value) {
        return value << SHARD_BITS | shardIndex;
    }

    public static int getShardIndex(long header) {
        return (int) (header & ((1 << SHARD_BITS) - 1));
    }

    public static long getValue(long header) {
        return header >> SHARD_BITS;
    }

    /** Refuses a frame before it is buffered. */
    public static void checkFrameLength(int byteCount) {
        if (byteCount != 0 && (byteCount < HEADER_BYTES || byteCount > HEADER_BYTES + MAX_BODY_BYTES)) {
            throw new MalformedMessageException("a section has an invalid length of " + byteCount + " bytes");
        }
    }

    /** Returns the header of {@code frame}, which is not empty, and points {@code body} at the rest. */
    public static long splitSection(Slice frame, int shardCount, Slice body) {
        checkFrameLength(frame.getLength());
        long header = 0;
        for (int index = 0; index < HEADER_BYTES; index++) {
            header = header << Byte.SIZE | Byte.toUnsignedLong(frame.getByte(index));
        }
        if (getShardIndex(header) >= shardCount) {
            throw new MalformedMessageException("a section names shard " + getShardIndex(header) + " of " + shardCount);
        }
        body.wrap(frame.getArray(), frame.getOffset() + HEADER_BYTES, frame.getLength() - HEADER_BYTES);
        return header;
    }
}
