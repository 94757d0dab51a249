package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Accounts for every sector of every file in a log's directory, truncated and preallocated space included. It recognizes
 * records by their checksums, and does not rely on the manifest to find them. It writes nothing.
 *
 * <p>The log must not be open. After a crash, torn blocks are unattributed until the log has been opened again.
 */
public final class LogScanner {
    /** Receives the results of a scan. */
    public interface Visitor {
        /** {@code isListed} says that the manifest lists the record's segment, so this log wrote it. */
        void visitRecord(int streamIndex, ByteString record, boolean isListed);

        /** Receives the owner of each fragment of contents, even if the rest of its record has been overwritten. */
        void visitContents(int streamIndex, Digest owner, int generation);

        /** Receives a sector that is not zero and belongs to no intact block or manifest, or partly erased contents. */
        void visitUnattributed(String fileName, long offset, int lengthBytes);
    }

    private final Disk disk;
    private final LogSettings settings;
    private final Visitor visitor;

    public LogScanner(Disk disk, LogSettings settings, Visitor visitor) {
        this.disk = disk;
        this.settings = settings;
        this.visitor = visitor;
    }

    /** Scans all files, and returns their total size. */
    public long scanDirectory() {
        Map<String, Integer> scannedBytesByName = scanSegments();
        long totalBytes = 0;
        for (String name : disk.listFiles()) {
            try (DiskFile file = disk.openFile(name)) {
                long sizeBytes = file.getSizeBytes();
                totalBytes += sizeBytes;
                if (IndexFile.isIndexName(name)) {
                    requireZeros(name, file, countIntactIndexBytes(name, file));
                } else if (!new ManifestFiles(disk, settings).isIntactCopy(name, sizeBytes)) {
                    requireZeros(name, file, scannedBytesByName.getOrDefault(name, 0));
                }
            }
        }
        return totalBytes;
    }

    /** Scans each sequence of adjacent segments as one range, since a record may span them. Returns their lengths by name. */
    private Map<String, Integer> scanSegments() {
        try (SegmentFiles files = new SegmentFiles(disk, settings)) {
            List<Long> offsets = files.listSegments().stream()
                    .filter(offset -> offset == settings.getSegmentStart(offset))
                    .toList();
            Map<String, Integer> lengthsByName = new HashMap<>();
            int firstIndex = 0;
            for (int index = 0; index < offsets.size(); index++) {
                files.openSegment(offsets.get(index));
                int lengthBytes = files.getLengthBytes(offsets.get(index));
                lengthsByName.put(SegmentFiles.getFileName(offsets.get(index)), lengthBytes);
                long endOffset = offsets.get(index) + lengthBytes;
                if (index + 1 == offsets.size() || offsets.get(index + 1) != endOffset) {
                    scanRange(files, offsets.get(firstIndex), endOffset);
                    firstIndex = index + 1;
                }
            }
            return lengthsByName;
        }
    }

    private void scanRange(SegmentFiles files, long startOffset, long endOffset) {
        Manifest manifest = new ManifestFiles(disk, settings).readManifest();
        LongPredicate isListed = offset -> manifest != null
                && offset >= settings.getSegmentStart(manifest.getStartOffset())
                && offset < manifest.endOffset();
        SectorReader reader = new SectorReader(files, settings, endOffset);
        LegacyFrameReader frames = new LegacyFrameReader(reader, settings);
        Block block = new Block(settings);
        RecordAssembler assembler = new RecordAssembler();
        long nextWrittenOffset = -1;
        long frameEndOffset = startOffset;
        for (long offset = startOffset; offset < endOffset; offset += settings.blockBytes()) {
            Sectors.State state = reader.classifyBlock(offset);
            if (state.hasFragments()) {
                if (reader.getWrittenOffset(offset) != nextWrittenOffset) {
                    assembler.discardRecord();
                }
                nextWrittenOffset = reader.getWrittenOffset(offset) + settings.blockBytes();
                reader.readBlock(offset, block);
                scanFragments(block, offset, assembler, isListed.test(offset));
            } else if (state != Sectors.State.ZERO) {
                if (offset >= frameEndOffset) {
                    frameEndOffset = scanLegacyFrame(frames, offset, isListed.test(offset));
                }
                reportNonzeroSectors(reader, offset, offset < frameEndOffset);
            }
        }
    }

    private void scanFragments(Block block, long offset, RecordAssembler assembler, boolean isListed) {
        while (block.nextFragment()) {
            if (block.hasFlag(Block.CONTENTS) && block.areContentsIntact()) {
                visitor.visitContents(
                        block.getStreamIndex(),
                        new Digest(block.getDigestHigh(), block.getDigestLow()),
                        block.getGeneration());
            } else if (block.hasFlag(Block.CONTENTS) && !block.areContentsErased()) {
                reportUnattributed(offset, block.getDataBytes());
            }
            if (assembler.addFragment(block)) {
                visitor.visitRecord(block.getStreamIndex(), assembler.copyRecord(), isListed);
            }
        }
        if (!block.isRemainderZero()) {
            reportUnattributed(offset, settings.blockBytes());
        }
    }

    /** Returns the end of the intact frame at {@code offset}, or {@code offset} if there is none. */
    private long scanLegacyFrame(LegacyFrameReader frames, long offset, boolean isListed) {
        LegacyFrameReader.Frame frame = frames.readFrame(offset);
        if (frame == null) {
            return offset;
        }
        frame.records().forEach(record -> visitor.visitRecord(0, record, isListed));
        if (frame.partlyErasedBytes() > 0) {
            reportUnattributed(offset, frame.partlyErasedBytes());
        }
        return frame.endOffset();
    }

    private void reportNonzeroSectors(SectorReader reader, long blockOffset, boolean isInLegacyFrame) {
        for (long offset = blockOffset;
                offset < blockOffset + settings.blockBytes();
                offset += settings.sectorBytes()) {
            Sectors.State state = reader.classifySector(offset);
            if (state != Sectors.State.ZERO && !(isInLegacyFrame && state == Sectors.State.LEGACY)) {
                reportUnattributed(offset, settings.sectorBytes());
            }
        }
    }

    private void reportUnattributed(long offset, int lengthBytes) {
        long segmentOffset = settings.getSegmentStart(offset);
        visitor.visitUnattributed(SegmentFiles.getFileName(segmentOffset), offset - segmentOffset, lengthBytes);
    }

    private long countIntactIndexBytes(String name, DiskFile file) {
        ByteBuffer page = ByteBuffer.allocate(settings.blockBytes());
        long offset = 0;
        for (; offset + page.capacity() <= file.getSizeBytes(); offset += page.capacity()) {
            file.read(offset, page.clear());
            if (!IndexFile.isIntactPage(name, offset, page)) {
                break;
            }
        }
        return offset;
    }

    private void requireZeros(String name, DiskFile file, long startOffset) {
        byte[] bytes = new byte[settings.sectorBytes()];
        byte[] zeros = new byte[settings.sectorBytes()];
        long sizeBytes = file.getSizeBytes();
        for (long offset = startOffset; offset < sizeBytes; offset += bytes.length) {
            int lengthBytes = (int) Math.min(bytes.length, sizeBytes - offset);
            file.read(offset, ByteBuffer.wrap(bytes, 0, lengthBytes));
            if (!Arrays.equals(bytes, 0, lengthBytes, zeros, 0, lengthBytes)) {
                visitor.visitUnattributed(name, offset, lengthBytes);
            }
        }
    }
}
