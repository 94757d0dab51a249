package io.domicile.storage.segment.format;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import org.jspecify.annotations.Nullable;

/** A reusable reader of an encoded {@link Descriptor}, so that an open allocates nothing for most customers. */
public final class DescriptorView {
    private static final int EXTENT_COUNT_OFFSET = 8;
    private static final int HEADER_LENGTH_OFFSET = 12;
    private static final int FLAGS_OFFSET = 16;
    private static final int DELTA_FLOOR_OFFSET = 20;

    private final Slice encodedHeader = new Slice();
    private byte[] bytes = {};
    private int bodyOffset;
    private int extentCount;
    private int extentsOffset;
    private int flags;

    public DescriptorView wrap(FooterEntry entry) {
        bytes = entry.getArray();
        bodyOffset = entry.getOffset() + FooterEntry.HEADER_BYTES;
        extentCount = Bytes.getInt(bytes, bodyOffset + EXTENT_COUNT_OFFSET);
        flags = Bytes.getInt(bytes, bodyOffset + FLAGS_OFFSET);
        extentsOffset =
                bodyOffset + (hasFlag(Descriptor.HAS_DELTA_FLOOR) ? Descriptor.FIXED_BODY_BYTES : DELTA_FLOOR_OFFSET);
        return this;
    }

    public int getExtentCount() {
        return extentCount;
    }

    /** Fills and returns {@code target}, whose length is {@link #getExtentCount}. */
    public long[] readExtents(long[] target) {
        for (int index = 0; index < target.length; index++) {
            target[index] = Bytes.getLong(bytes, extentsOffset + Long.BYTES * index);
        }
        return target;
    }

    /** Returns null for a customer that was removed. The slice is valid until the next {@link #wrap}. */
    public @Nullable Slice findEncodedHeader() {
        int headerBytes = Bytes.getInt(bytes, bodyOffset + HEADER_LENGTH_OFFSET);
        return headerBytes == Descriptor.NO_HEADER
                ? null
                : encodedHeader.wrap(bytes, extentsOffset + Long.BYTES * extentCount, headerBytes);
    }

    public long getShadowedBytes() {
        return Bytes.getLong(bytes, bodyOffset);
    }

    public long getDeltaFloorSequence() {
        if (hasFlag(Descriptor.HAS_DELTA_FLOOR)) {
            return Bytes.getLong(bytes, bodyOffset + DELTA_FLOOR_OFFSET);
        }
        Slice header = findEncodedHeader();
        return header == null ? 0 : header.parseMessage(CustomerHeader.parser()).getSequence();
    }

    public boolean wasEverRemoved() {
        return hasFlag(Descriptor.EVER_REMOVED);
    }

    public boolean isDamaged() {
        return hasFlag(Descriptor.DAMAGED);
    }

    boolean mayLackChanges() {
        return isDamaged() && !hasFlag(Descriptor.HAS_ALL_CHANGES);
    }

    private boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }
}
