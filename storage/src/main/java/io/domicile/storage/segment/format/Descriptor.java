package io.domicile.storage.segment.format;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A footer entry that names one complete state of a customer: its header and all its extents. The newest committed
 * descriptor of a customer supersedes all others.
 *
 * <p>Body: shadowed bytes (8), extent count (4), header length (4; -1 for none), flags (4), delta floor (8, if
 * flagged), extent addresses, header.
 *
 * @param generation that of the header, or 0
 * @param encodedHeader a {@link CustomerHeader}; null for a customer that was removed
 * @param shadowedBytes an estimate of what a merge of all extents would drop
 * @param deltaFloorSequence the extents show, by their versions, every key that has changed after this sequence number
 * @param everRemoved the customer was removed once, so its generations have restarted
 * @param damaged the extents do not hold the records that belong to the header
 * @param mayLackChanges with {@code damaged}: the intact blocks may be outdated too. Its flag has the opposite meaning,
 *     because stores before version 5 did not record the cause of the damage.
 */
// The array is immutable by convention, and descriptors are never compared.
@SuppressWarnings("ArrayRecordComponent")
public record Descriptor(
        Digest digest,
        int generation,
        @Nullable Slice encodedHeader,
        long[] extents,
        long shadowedBytes,
        long deltaFloorSequence,
        boolean everRemoved,
        boolean damaged,
        boolean mayLackChanges) {
    static final int FIXED_BODY_BYTES = 28;

    /** The length for a customer that was removed. */
    public static final int REMOVAL_BYTES = Address.alignUp(FooterEntry.HEADER_BYTES + FIXED_BODY_BYTES);

    static final int EVER_REMOVED = 1;
    static final int DAMAGED = 2;
    static final int HAS_DELTA_FLOOR = 4;
    static final int HAS_ALL_CHANGES = 8;
    static final int NO_HEADER = -1;

    public static Descriptor decode(FooterEntry entry) {
        DescriptorView view = new DescriptorView().wrap(entry);
        return new Descriptor(
                entry.getDigest(),
                entry.getGeneration(),
                view.findEncodedHeader(),
                view.readExtents(view.getExtentCount() == 0 ? Runs.EMPTY : new long[view.getExtentCount()]),
                view.getShadowedBytes(),
                view.getDeltaFloorSequence(),
                view.wasEverRemoved(),
                view.isDamaged(),
                view.mayLackChanges());
    }

    public @Nullable CustomerHeader header() {
        return encodedHeader == null ? null : encodedHeader.parseMessage(CustomerHeader.parser());
    }

    public int computeLengthBytes() {
        int headerBytes = encodedHeader == null ? 0 : encodedHeader.getLength();
        return Address.alignUp(FooterEntry.HEADER_BYTES + FIXED_BODY_BYTES + Long.BYTES * extents.length + headerBytes);
    }

    /** Writes the entry, without its checksum, into a range of zeros. */
    public void writeTo(byte[] target, int offset) {
        int bodyOffset = FooterEntry.writeHeader(
                target, offset, FooterEntry.KIND_DESCRIPTOR, digest, generation, computeLengthBytes());
        ByteBuffer body = ByteBuffer.wrap(target).position(bodyOffset);
        body.putLong(shadowedBytes)
                .putInt(extents.length)
                .putInt(encodedHeader == null ? NO_HEADER : encodedHeader.getLength());
        int damageFlags = mayLackChanges ? DAMAGED : DAMAGED | HAS_ALL_CHANGES;
        body.putInt((everRemoved ? EVER_REMOVED : 0) | (damaged ? damageFlags : 0) | HAS_DELTA_FLOOR)
                .putLong(deltaFloorSequence);
        for (long extent : extents) {
            body.putLong(extent);
        }
        if (encodedHeader != null) {
            encodedHeader.copyTo(target, body.position());
        }
    }
}
