package io.domicile.storage.segment.file;

import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.UnreadableRangeException;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.FooterParity;
import io.domicile.storage.segment.format.Segment;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads footers and raw ranges of segments, and returns whatever is left of damaged ones. Any thread may call it. */
public final class SalvageReader {
    /** The bytes of a range. Unless it {@code isReadable}, zeros replace its unreadable blocks. */
    // Ranges are never compared.
    @SuppressWarnings("ArrayRecordComponent")
    public record Range(byte[] bytes, boolean isReadable) {}

    /** Where a read gets its bytes. */
    public enum Source {
        PAGE_CACHE,
        DEVICE
    }

    private final SegmentFiles files;
    private final int blockBytes;

    public SalvageReader(SegmentFiles files, int blockBytes) {
        this.files = files;
        this.blockBytes = blockBytes;
    }

    public Range readRange(int slot, int offset, int lengthBytes, Source source) {
        return readRange(files.getFile(slot), blockBytes, offset, lengthBytes, source);
    }

    public static Range readRange(DiskFile file, int blockBytes, long offset, int lengthBytes, Source source) {
        byte[] bytes = new byte[lengthBytes];
        return new Range(bytes, readInto(file, blockBytes, offset, ByteBuffer.wrap(bytes), source));
    }

    /** Does the same as {@link #readAddress(long)} into a range of {@code target}, and returns whether all was readable. */
    public boolean copyAddress(long address, byte[] target, int targetOffset) {
        ByteBuffer range = ByteBuffer.wrap(target).slice(targetOffset, Address.getLength(address));
        return readInto(
                files.getFile(Address.getSlot(address)),
                blockBytes,
                Address.getOffset(address),
                range,
                Source.PAGE_CACHE);
    }

    private static boolean readInto(DiskFile file, int blockBytes, long offset, ByteBuffer target, Source source) {
        int lengthBytes = target.capacity();
        boolean readable = tryRead(file, offset, target, source);
        for (int fromIndex = 0; !readable && fromIndex < lengthBytes; ) {
            int toIndex = Math.min(lengthBytes, fromIndex + blockBytes - Math.floorMod(offset + fromIndex, blockBytes));
            if (!tryReadBlock(file, offset + fromIndex, target.slice(fromIndex, toIndex - fromIndex), source)) {
                target.put(fromIndex, new byte[toIndex - fromIndex]);
            }
            fromIndex = toIndex;
        }
        return readable;
    }

    public Range readAddress(long address) {
        return readRange(
                Address.getSlot(address), Address.getOffset(address), Address.getLength(address), Source.PAGE_CACHE);
    }

    /** Reads the footer to its own offset in {@code target}, which has the segment's size. Returns whether it was readable. */
    public boolean tryCopyFooter(Segment segment, byte[] target) {
        ByteBuffer range = ByteBuffer.wrap(target).slice(segment.footerStart, segment.sizeBytes - segment.footerStart);
        return tryRead(files.getFile(segment.slot), segment.footerStart, range, Source.PAGE_CACHE);
    }

    /** Passes the intact and the corrected entries to {@code consumer}, newest first. */
    public FooterEntry.Integrity readFooter(Segment segment, Source source, Consumer<FooterEntry> consumer) {
        Range footer = readFooterRange(segment, segment.footerStart, source);
        boolean intact =
                footer.isReadable && FooterEntry.skipIntactEntries(footer.bytes, 0, segment.id) == footer.bytes.length;
        if (!intact) {
            byte[] committed = readRepairedFooter(segment, source);
            System.arraycopy(committed, 0, footer.bytes, footer.bytes.length - committed.length, committed.length);
        }
        FooterEntry.Integrity integrity = FooterEntry.parseFooter(footer.bytes, segment.id, consumer);
        return integrity == FooterEntry.Integrity.INTACT && !intact ? FooterEntry.Integrity.CORRECTED : integrity;
    }

    /** Returns the parity of the last commit, or null if it is damaged or the segment has format version 1. */
    public @Nullable FooterParity readParity(Segment segment, Source source) {
        return readParity(segment, segment.committedBounds.dataEnd(), source);
    }

    private @Nullable FooterParity readParity(Segment segment, int endOffset, Source source) {
        int lengthBytes = Math.min(endOffset, FooterParity.getEntryBytes(segment.sizeBytes));
        return FooterParity.decode(
                readRange(segment.slot, endOffset - lengthBytes, lengthBytes, source).bytes, segment);
    }

    public Descriptor readDescriptor(long address) {
        Segment segment = files.getSegment(Address.getSlot(address));
        FooterEntry entry = FooterEntry.parseOrCorrectAt(readAddress(address).bytes, 0, segment.id);
        if (entry == null) {
            byte[] footer = readRepairedFooter(segment, Source.PAGE_CACHE);
            int offset = Address.getOffset(address) - (segment.sizeBytes - footer.length);
            entry = offset < 0 ? null : FooterEntry.parseAt(footer, offset, segment.id);
        }
        if (entry == null) {
            throw new CorruptDataException("footer entry", address);
        }
        return Descriptor.decode(entry);
    }

    /** Returns the committed part of the footer, with the repairs that its parity allows. */
    private byte[] readRepairedFooter(Segment segment, Source source) {
        Segment.Bounds bounds = segment.committedBounds;
        byte[] footer = readFooterRange(segment, bounds.footerStart(), source).bytes;
        FooterParity parity = readParity(segment, bounds.dataEnd(), source);
        if (parity != null) {
            parity.repairFooter(footer, bounds.footerStart());
        }
        return footer;
    }

    private Range readFooterRange(Segment segment, int footerStart, Source source) {
        return readRange(segment.slot, footerStart, segment.sizeBytes - footerStart, source);
    }

    /** The page cache fails every page of a folio that has one unreadable block. */
    private static boolean tryReadBlock(DiskFile file, long offset, ByteBuffer target, Source source) {
        return tryRead(file, offset, target, source)
                || (source == Source.PAGE_CACHE && tryRead(file, offset, target.clear(), Source.DEVICE));
    }

    private static boolean tryRead(DiskFile file, long offset, ByteBuffer target, Source source) {
        try {
            if (source == Source.DEVICE) {
                file.readFromDevice(offset, target);
            } else {
                file.read(offset, target);
            }
            return true;
        } catch (UnreadableRangeException _) {
            return false;
        }
    }
}
