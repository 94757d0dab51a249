package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.segment.file.ManifestFiles;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.FooterParity;
import io.domicile.storage.segment.format.Manifest;
import io.domicile.storage.segment.format.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Accounts for every byte of every file in a store's directory, dead space included. It recognizes structures by their
 * checksums, and relies on neither the manifest nor the footers to find them. It writes nothing.
 *
 * <p>The store must not be open. After a crash, torn writes are unattributed until the store has been opened again.
 */
public final class SegmentScanner {
    /**
     * A generation of a customer that the files mention.
     *
     * @param hasRecordData keys or values were found, not just footer entries, which hold no contents
     */
    public record Finding(Digest digest, int generation, boolean hasRecordData) {}

    /** Consecutive 8-byte words that are not zero and belong to no intact structure. */
    public record UnattributedRange(String fileName, long offset, long lengthBytes) {}

    /**
     * The result of a scan.
     *
     * @param findings ordered by digest and generation
     * @param headers the newest header of each customer, from the segments that the manifest lists. So a file that was
     *     copied into the directory cannot justify its own data.
     * @param unattributedRanges the first {@link #MAX_LISTED_RANGES}
     * @param unattributedBytes the size of all unattributed ranges, listed or not
     */
    public record Report(
            List<Finding> findings,
            Map<Digest, CustomerHeader> headers,
            List<UnattributedRange> unattributedRanges,
            long unattributedBytes,
            long scannedBytes) {}

    public static final int MAX_LISTED_RANGES = 1000;

    private static final Comparator<Finding> FINDING_ORDER =
            Comparator.comparing(Finding::digest).thenComparing(Finding::generation, Integer::compareUnsigned);

    private static final Comparator<CustomerHeader> HEADER_ORDER =
            Comparator.comparingLong(CustomerHeader::getSequence);

    private final Map<Finding, Finding> findings = new TreeMap<>(FINDING_ORDER);
    private final Map<Digest, CustomerHeader> headers = new HashMap<>();
    private final Map<String, Segment> committedSegments = new HashMap<>();
    private final List<UnattributedRange> ranges = new ArrayList<>();
    private long unattributedBytes;
    private long scannedBytes;

    /** A part of a file, large enough for any segment. */
    // Windows are never compared.
    @SuppressWarnings("ArrayRecordComponent")
    private record Window(String fileName, long fileOffset, byte[] bytes) {}

    private SegmentScanner() {}

    public static Report scanDirectory(Disk disk) {
        SegmentScanner scanner = new SegmentScanner();
        Manifest manifest = new ManifestFiles(disk).readManifest(disk.listFiles());
        for (Segment segment : manifest == null ? List.<Segment>of() : manifest.segments()) {
            scanner.committedSegments.put(SegmentFiles.getFileName(segment.slot), segment);
        }
        for (String fileName : disk.listFiles()) {
            try (DiskFile file = disk.openFile(fileName)) {
                scanner.scanFile(fileName, file, disk.getBlockBytes());
            }
        }
        return new Report(
                List.copyOf(scanner.findings.values()),
                Collections.unmodifiableMap(scanner.headers),
                List.copyOf(scanner.ranges),
                scanner.unattributedBytes,
                scanner.scannedBytes);
    }

    private void scanFile(String fileName, DiskFile file, int blockBytes) {
        long sizeBytes = file.getSizeBytes();
        for (long offset = 0; offset < sizeBytes; offset += Address.MAX_SEGMENT_BYTES) {
            int lengthBytes = (int) Math.min(Address.MAX_SEGMENT_BYTES, sizeBytes - offset);
            SalvageReader.Range range =
                    SalvageReader.readRange(file, blockBytes, offset, lengthBytes, SalvageReader.Source.PAGE_CACHE);
            if (!range.isReadable()) {
                // An unreadable block may hold anything.
                addRange(new UnattributedRange(fileName, offset, lengthBytes));
            }
            scanWindow(new Window(fileName, offset, range.bytes()));
        }
        scannedBytes += sizeBytes;
    }

    private void scanWindow(Window window) {
        byte[] bytes = window.bytes;
        long segmentId = Segment.parseId(bytes);
        Manifest manifest = Manifest.decode(bytes);
        int offset = segmentId != 0 ? Segment.HEADER_BYTES : 0;
        Segment segment = committedSegments.get(window.fileName);
        if (segment != null
                && window.fileOffset == 0
                && bytes.length >= segment.sizeBytes
                && readHeaders(segment, bytes)) {
            segmentId = segment.id;
        }
        if (manifest != null) {
            offset = Manifest.computeSizeBytes(manifest.segments().size());
        }
        while (offset < bytes.length) {
            FooterEntry ownEntry = FooterEntry.parseAt(bytes, offset, segmentId);
            FooterEntry entry = ownEntry != null ? ownEntry : FooterEntry.parseStaleAt(bytes, offset, segmentId);
            if (entry != null) {
                if (entry.getKind() != FooterEntry.KIND_PARITY) {
                    addFinding(new Finding(entry.getDigest(), entry.getGeneration(), false));
                }

                offset += entry.getLengthBytes();
            } else if (Extent.hasValidMetadata(bytes, offset)) {
                offset = scanExtent(window, offset);
            } else {
                offset = scanWord(window, offset);
            }
        }
    }

    /** Reads the committed footer as an open does, so that damage loses no header. Returns whether it has an entry. */
    private boolean readHeaders(Segment segment, byte[] bytes) {
        byte[] footer = Arrays.copyOfRange(bytes, segment.footerStart, segment.sizeBytes);
        int parityOffset = Math.max(0, segment.dataEnd - FooterParity.getEntryBytes(segment.sizeBytes));
        FooterParity parity = FooterParity.decode(Arrays.copyOfRange(bytes, parityOffset, segment.dataEnd), segment);
        if (parity != null) {
            parity.repairFooter(footer, segment.footerStart);
        }
        List<FooterEntry> entries = new ArrayList<>();
        FooterEntry.parseFooter(footer, segment.id, entries::add);
        entries.stream()
                .filter(entry -> entry.getKind() == FooterEntry.KIND_DESCRIPTOR)
                .forEach(entry -> addHeader(Descriptor.decode(entry)));
        return !entries.isEmpty();
    }

    /** Attributes the metadata and the blocks up to the first that is not intact, and returns their end offset. */
    private int scanExtent(Window window, int offset) {
        byte[] bytes = window.bytes;
        Extent extent =
                new Extent(Arrays.copyOfRange(bytes, offset, offset + Extent.peekMetadataLength(bytes, offset)));
        addFinding(new Finding(extent.getDigest(), extent.getGeneration(), true));
        int blockIndex = 0;
        while (blockIndex < extent.getBlockCount()
                && extent.getBlockEnd(blockIndex) <= bytes.length - offset
                && extent.isBlockIntact(blockIndex, bytes, offset + extent.getBlockStart(blockIndex))) {
            blockIndex++;
        }
        return scanPadding(window, offset + extent.getBlockStart(blockIndex));
    }

    private int scanPadding(Window window, int offset) {
        return offset == Address.alignUp(offset) ? offset : scanWord(window, offset);
    }

    /** Requires zeros up to the next aligned offset, and returns that. */
    private int scanWord(Window window, int offset) {
        int endOffset = Math.min(window.bytes.length, Address.alignUp(offset + 1));
        if (!Bytes.isZero(window.bytes, offset, endOffset)) {
            addRange(new UnattributedRange(window.fileName, window.fileOffset + offset, endOffset - offset));
        }
        return endOffset;
    }

    private void addHeader(Descriptor descriptor) {
        CustomerHeader header = descriptor.header();
        if (header != null) {
            headers.merge(descriptor.digest(), header, BinaryOperator.maxBy(HEADER_ORDER));
        }
    }

    private void addFinding(Finding finding) {
        findings.merge(finding, finding, (first, second) -> first.hasRecordData ? first : second);
    }

    private void addRange(UnattributedRange range) {
        unattributedBytes += range.lengthBytes;
        UnattributedRange last = ranges.isEmpty() ? null : ranges.getLast();
        if (last != null && last.fileName.equals(range.fileName) && last.offset + last.lengthBytes == range.offset) {
            ranges.set(
                    ranges.size() - 1,
                    new UnattributedRange(last.fileName, last.offset, last.lengthBytes + range.lengthBytes));
        } else if (ranges.size() < MAX_LISTED_RANGES) {
            ranges.add(range);
        }
    }
}
