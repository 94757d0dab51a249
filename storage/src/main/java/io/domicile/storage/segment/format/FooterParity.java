package io.domicile.storage.segment.format;

import io.domicile.protocol.Digest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The XOR of a footer's bytes, by their file offset modulo two stripes. It restores any damage within two adjacent
 * stripes. A commit appends it to the data of each changed segment, as a {@link FooterEntry} without a customer.
 */
public final class FooterParity {
    /** The block size of a device. Only segments below the default size have smaller stripes. */
    private static final int MAX_STRIPE_BYTES = 4096;

    private static final int MIN_STRIPE_BYTES = 64;
    private static final int STRIPES_PER_SEGMENT = 4096;

    private final long segmentId;
    private final byte[] columns;
    private int indexDepth;

    /** Creates the parity of an empty footer. */
    public FooterParity(Segment segment) {
        segmentId = segment.id;
        columns = new byte[2 * getStripeBytes(segment.sizeBytes)];
    }

    public static int getEntryBytes(int segmentBytes) {
        return FooterEntry.HEADER_BYTES + 2 * getStripeBytes(segmentBytes);
    }

    /** Includes a gap, so that the entry shares no stripe with the footer. */
    public static int getReservedBytes(int segmentBytes) {
        return getEntryBytes(segmentBytes) + getStripeBytes(segmentBytes);
    }

    private static int getStripeBytes(int segmentBytes) {
        return Math.clamp(
                Integer.highestOneBit(segmentBytes) / STRIPES_PER_SEGMENT, MIN_STRIPE_BYTES, MAX_STRIPE_BYTES);
    }

    /** Returns null unless {@code bytes} is an intact parity entry of {@code segment}. */
    public static @Nullable FooterParity decode(byte[] bytes, Segment segment) {
        FooterEntry entry = FooterEntry.parseAt(bytes, 0, segment.id);
        if (entry == null
                || entry.getKind() != FooterEntry.KIND_PARITY
                || entry.getLengthBytes() != getEntryBytes(segment.sizeBytes)) {
            return null;
        }
        FooterParity parity = new FooterParity(segment);
        entry.getBody().get(parity.columns);
        parity.indexDepth = entry.getGeneration();
        return parity;
    }

    /** Returns the argument of the {@link #encode} that wrote this entry, or 0 before format version 5. */
    public int getIndexDepth() {
        return indexDepth;
    }

    /** {@code newIndexDepth} takes the place of the generation, and lets an open create the index at its final size. */
    public byte[] encode(int newIndexDepth) {
        byte[] entry = new byte[FooterEntry.HEADER_BYTES + columns.length];
        int bodyOffset =
                FooterEntry.writeHeader(entry, 0, FooterEntry.KIND_PARITY, Digest.MIN, newIndexDepth, entry.length);
        System.arraycopy(columns, 0, entry, bodyOffset, columns.length);
        FooterEntry.setChecksum(entry, 0, segmentId);
        return entry;
    }

    /** Adds {@code bytes} from {@code fromIndex} on, which belong at {@code fileOffset}, or removes them if they were added. */
    public void xorBytes(byte[] bytes, int fromIndex, int fileOffset) {
        for (int index = fromIndex; index < bytes.length; ) {
            int column = getColumn(fileOffset + index - fromIndex);
            if (column % Long.BYTES == 0 && index + Long.BYTES <= bytes.length) {
                Bytes.putLong(columns, column, Bytes.getLong(columns, column) ^ Bytes.getLong(bytes, index));
                index += Long.BYTES;
            } else {
                columns[column] ^= bytes[index];
                index++;
            }
        }
    }

    /**
     * Restores the damaged entries of the whole {@code footer} that this parity covers, up to the first that it cannot.
     * It keeps a change only if the entry's checksum confirms it. Afterwards the parity is invalid.
     */
    public void repairFooter(byte[] footer, int footerStart) {
        // What remains is the syndrome: the XOR of the damaged bytes and their original values.
        xorBytes(footer, 0, footerStart);
        int offset = FooterEntry.skipIntactEntries(footer, 0, segmentId);
        while (offset < footer.length && tryRepairEntry(footer, footerStart, offset)) {
            offset = FooterEntry.skipIntactEntries(footer, offset, segmentId);
        }
    }

    /** The checksum does not locate the damage in an entry, so this tries each of the entry's stripes as its start. */
    private boolean tryRepairEntry(byte[] footer, int footerStart, int entryOffset) {
        int stripeBytes = columns.length / 2;
        // If the length itself is damaged, the first stripe is the start.
        int lengthBytes = Math.clamp(FooterEntry.peekLength(footer, entryOffset), 1, footer.length - entryOffset);
        for (int start = entryOffset;
                start < entryOffset + lengthBytes;
                start += stripeBytes - (footerStart + start) % stripeBytes) {
            byte[] correction = new byte[Math.min(columns.length, footer.length - start)];
            for (int index = 0; index < correction.length; index++) {
                correction[index] = columns[getColumn(footerStart + start + index)];
            }
            xorInto(footer, start, correction);
            FooterEntry entry = FooterEntry.parseAt(footer, entryOffset, segmentId);
            int endOffset = entry == null ? start : entryOffset + entry.getLengthBytes();
            xorInto(footer, start, correction);
            if (endOffset > start) {
                byte[] entryCorrection = Arrays.copyOf(correction, Math.min(correction.length, endOffset - start));
                xorInto(footer, start, entryCorrection);
                xorBytes(entryCorrection, 0, footerStart + start);
                return true;
            }
        }
        return false;
    }

    private int getColumn(int fileOffset) {
        return fileOffset & (columns.length - 1);
    }

    private static void xorInto(byte[] target, int offset, byte[] bytes) {
        for (int index = 0; index < bytes.length; index++) {
            target[offset + index] ^= bytes[index];
        }
    }
}
