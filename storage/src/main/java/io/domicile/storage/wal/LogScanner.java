package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Accounts for every sector of every file in a log's directory, truncated and preallocated space included. It recognizes
 * frames by their checksums, and does not rely on the manifest to find them. It writes nothing.
 *
 * <p>The log must not be open. After a crash, torn frames are unattributed until the log has been opened again.
 */
public final class LogScanner {
    /** Receives the results of a scan. */
    public interface Visitor {
        /** {@code isLive} says that the manifest covers the record, so the node would replay it. */
        void visitRecord(ByteString record, boolean isLive);

        /** Receives a sector that is not zero and belongs to no intact frame or manifest, or partly erased contents. */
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
        List<String> scannedNames = scanSegments();
        long totalBytes = 0;
        for (String name : disk.listFiles()) {
            try (DiskFile file = disk.openFile(name)) {
                long sizeBytes = file.getSizeBytes();
                totalBytes += sizeBytes;
                if (!new ManifestFiles(disk, settings).isIntactCopy(name, sizeBytes)) {
                    requireZeros(name, file, scannedNames.contains(name) ? settings.segmentBytes() : 0);
                }
            }
        }
        return totalBytes;
    }

    /** Scans each sequence of adjacent segments as one range, since a frame may span them. Returns their names. */
    private List<String> scanSegments() {
        try (SegmentFiles files = new SegmentFiles(disk, settings)) {
            List<Long> offsets = files.listSegments().stream()
                    .filter(offset -> offset == settings.getSegmentStart(offset) && files.hasFullSize(offset))
                    .toList();
            List<String> names = new ArrayList<>();
            int firstIndex = 0;
            for (int index = 0; index < offsets.size(); index++) {
                files.openSegment(offsets.get(index));
                names.add(SegmentFiles.getFileName(offsets.get(index)));
                long endOffset = offsets.get(index) + settings.segmentBytes();
                if (index + 1 == offsets.size() || offsets.get(index + 1) != endOffset) {
                    scanRange(files, offsets.get(firstIndex), endOffset);
                    firstIndex = index + 1;
                }
            }
            return names;
        }
    }

    private void scanRange(SegmentFiles files, long startOffset, long endOffset) {
        FrameReader reader = new FrameReader(files, settings, new Manifest(startOffset, 1, endOffset, false));
        Manifest manifest = new ManifestFiles(disk, settings).readManifest();
        long frameEndOffset = startOffset;
        for (long offset = startOffset; offset < endOffset; offset += settings.sectorBytes()) {
            if (reader.isZeroSector(offset)) {
                continue;
            }
            Frame frame =
                    offset >= frameEndOffset && offset % settings.blockBytes() == 0 ? reader.readFrameAt(offset) : null;
            if (frame != null) {
                boolean isLive = manifest != null && offset >= manifest.startOffset() && offset < manifest.endOffset();
                frame.records().forEach(record -> visitor.visitRecord(record.bytes(), isLive));
                if (reader.getPartlyErasedBytes() > 0) {
                    reportUnattributed(offset, reader.getPartlyErasedBytes());
                }
                frameEndOffset = frame.endOffset();
            } else if (offset >= frameEndOffset || !reader.isValidSector(offset)) {
                reportUnattributed(offset, settings.sectorBytes());
            }
        }
    }

    private void reportUnattributed(long offset, int lengthBytes) {
        long segmentOffset = settings.getSegmentStart(offset);
        visitor.visitUnattributed(SegmentFiles.getFileName(segmentOffset), offset - segmentOffset, lengthBytes);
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
