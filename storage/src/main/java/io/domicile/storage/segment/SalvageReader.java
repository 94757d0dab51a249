package io.domicile.storage.segment;

import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.UnreadableRangeException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Reads footers and raw ranges of segments, and returns whatever is left of damaged ones. Any thread may call it. */
final class SalvageReader {
    /** The bytes of a range. Unless it {@code isReadable}, zeros replace its unreadable blocks. */
    // Ranges are never compared.
    @SuppressWarnings("ArrayRecordComponent")
    record Range(byte[] bytes, boolean isReadable) {}

    /** Where a read gets its bytes. */
    enum Source {
        PAGE_CACHE,
        DEVICE
    }

    private final SegmentFiles files;
    private final int blockBytes;

    SalvageReader(SegmentFiles files, int blockBytes) {
        this.files = files;
        this.blockBytes = blockBytes;
    }

    Range readRange(int slot, int offset, int lengthBytes, Source source) {
        return readRange(files.getFile(slot), blockBytes, offset, lengthBytes, source);
    }

    static Range readRange(DiskFile file, int blockBytes, long offset, int lengthBytes, Source source) {
        byte[] bytes = new byte[lengthBytes];
        boolean readable = tryRead(file, offset, ByteBuffer.wrap(bytes), source);
        for (int fromIndex = 0; !readable && fromIndex < lengthBytes; ) {
            int toIndex = Math.min(lengthBytes, fromIndex + blockBytes - Math.floorMod(offset + fromIndex, blockBytes));
            if (!tryRead(file, offset + fromIndex, ByteBuffer.wrap(bytes, fromIndex, toIndex - fromIndex), source)) {
                Arrays.fill(bytes, fromIndex, toIndex, (byte) 0);
            }
            fromIndex = toIndex;
        }
        return new Range(bytes, readable);
    }

    Range readAddress(long address) {
        return readRange(
                Address.getSlot(address), Address.getOffset(address), Address.getLength(address), Source.PAGE_CACHE);
    }

    /** Passes the intact and the corrected entries to {@code consumer}, newest first. */
    FooterEntry.Integrity readFooter(Segment segment, Source source, Consumer<FooterEntry> consumer) {
        Range footer = readRange(segment.slot, segment.footerStart, segment.sizeBytes - segment.footerStart, source);
        FooterEntry.Integrity integrity = FooterEntry.parseFooter(footer.bytes, segment.id, consumer);
        return integrity == FooterEntry.Integrity.INTACT && !footer.isReadable
                ? FooterEntry.Integrity.CORRECTED
                : integrity;
    }

    Descriptor readDescriptor(long address) {
        FooterEntry entry = FooterEntry.parseOrCorrectAt(
                readAddress(address).bytes, 0, files.getSegmentId(Address.getSlot(address)));
        if (entry == null) {
            throw new CorruptDataException("footer entry", address);
        }
        return Descriptor.decode(entry);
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
