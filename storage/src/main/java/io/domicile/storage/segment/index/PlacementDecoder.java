package io.domicile.storage.segment.index;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.segment.format.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses each of the few placements that most customers share only once during an open. */
public final class PlacementDecoder implements Function<Slice, Placement> {
    private static final int SLOT_COUNT = 1_024;

    /** The two words hold the encoding and, in their last byte, its length. */
    private record Entry(long firstWord, long secondWord, Placement placement) {}

    private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

    @Override
    public Placement apply(Slice encoded) {
        int length = encoded.getLength();
        if (length >= 2 * Long.BYTES || encoded.getOffset() > encoded.getArray().length - 2 * Long.BYTES) {
            return encoded.parseMessage(Placement.parser());
        }
        long firstWord = readWord(encoded, 0);
        long secondWord = readWord(encoded, Long.BYTES) | length;
        int slot = (int) HashCommon.mix(firstWord ^ Long.reverseBytes(secondWord)) & (SLOT_COUNT - 1);
        Entry entry = entries[slot];
        if (entry == null || entry.firstWord != firstWord || entry.secondWord != secondWord) {
            entry = new Entry(firstWord, secondWord, encoded.parseMessage(Placement.parser()));
            entries[slot] = entry;
        }
        return entry.placement;
    }

    /** Zeros replace the bytes behind the end of {@code encoded}. */
    private static long readWord(Slice encoded, int offset) {
        int byteCount = Math.max(0, encoded.getLength() - offset);
        long word = Bytes.getLong(encoded.getArray(), encoded.getOffset() + offset);
        return byteCount >= Long.BYTES ? word : word & ~(-1L >>> (byteCount * Byte.SIZE));
    }
}
