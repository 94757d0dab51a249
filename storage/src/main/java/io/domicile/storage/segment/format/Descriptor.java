package io.domicile.storage.segment.format;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A footer entry that names one complete state of a customer: its header and all its extents. The newest committed
 * descriptor of a customer supersedes all others.
 *
 * <p>Body: shadowed bytes (8), extent count (4), header length (4; -1 for none), flags (4), extent addresses, header.
 *
 * @param header null for a customer that was removed
 * @param everRemoved the customer was removed once, so its generations have restarted
 * @param damaged the extents do not hold the records that belong to the header
 */
// The array is immutable by convention, and descriptors are never compared.
@SuppressWarnings("ArrayRecordComponent")
public record Descriptor(
        Digest digest,
        @Nullable CustomerHeader header,
        long[] extents,
        long shadowedBytes,
        boolean everRemoved,
        boolean damaged) {
    private static final int FIXED_BODY_BYTES = 20;
    private static final int EVER_REMOVED = 1;
    private static final int DAMAGED = 2;
    private static final int NO_HEADER = -1;

    public static Descriptor decode(FooterEntry entry) {
        ByteBuffer body = entry.getBody();
        long shadowedBytes = body.getLong();
        int extentCount = body.getInt();
        int headerBytes = body.getInt();
        int flags = body.getInt();
        long[] extents = extentCount == 0 ? Runs.EMPTY : new long[extentCount];
        for (int index = 0; index < extentCount; index++) {
            extents[index] = body.getLong();
        }
        try {
            CustomerHeader header = headerBytes == NO_HEADER
                    ? null
                    : CustomerHeader.parser().parseFrom(body.array(), body.position(), headerBytes);
            return new Descriptor(
                    entry.getDigest(),
                    header,
                    extents,
                    shadowedBytes,
                    (flags & EVER_REMOVED) != 0,
                    (flags & DAMAGED) != 0);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A descriptor with a valid checksum has an undecodable header", e);
        }
    }

    /** Returns the entry without its checksum. */
    public byte[] encode() {
        byte[] headerBytes = header == null ? new byte[0] : header.toByteArray();
        ByteBuffer entry = FooterEntry.allocateEntry(
                FooterEntry.KIND_DESCRIPTOR,
                digest,
                header == null ? 0 : header.getGeneration(),
                FIXED_BODY_BYTES + Long.BYTES * extents.length + headerBytes.length);
        entry.putLong(shadowedBytes).putInt(extents.length).putInt(header == null ? NO_HEADER : headerBytes.length);
        entry.putInt((everRemoved ? EVER_REMOVED : 0) | (damaged ? DAMAGED : 0));
        for (long extent : extents) {
            entry.putLong(extent);
        }
        return entry.put(headerBytes).array();
    }
}
