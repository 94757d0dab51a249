package io.domicile.storage.segment.index;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.segment.format.Bytes;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses each of the few placements that most customers share only once during an open. */
public final class PlacementDecoder implements Function<Slice, Placement> {
    private static final int SLOT_COUNT = 1_024;

    private record Entry(Slice encoded, Placement placement) {}

    private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

    @Override
    public Placement apply(Slice encoded) {
        int slot = Bytes.computeChecksum(encoded.getArray(), encoded.getOffset(), encoded.getEndOffset())
                & (SLOT_COUNT - 1);
        Entry entry = entries[slot];
        if (entry == null || !entry.encoded.hasSameBytes(encoded)) {
            entry = new Entry(new Slice().wrap(encoded.toByteArray()), encoded.parseMessage(Placement.parser()));
            entries[slot] = entry;
        }
        return entry.placement;
    }
}
