package io.domicile.storage.segment.memtable;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Block;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.Extent;
import java.util.Objects;

/**
 * All extents of one customer in memory, as another store has written them. They are in the order of a descriptor, each after a
 * prefix of 4 bytes: its length, with the highest bit set if it starts a run. The bytes never change, so any thread may read them.
 */
public final class ExtentImage {
    public static final int PREFIX_BYTES = Integer.BYTES;

    /** Receives one extent. */
    public interface ExtentVisitor {
        void visitExtent(byte[] bytes, int offset, int lengthBytes, boolean startsRun);
    }

    private final byte[] bytes;
    private final int maxPageBytes;

    /** Copies an image for which {@link #isIntact} is true. */
    public ExtentImage(Slice encoded, int maxPageBytes) {
        bytes = encoded.toByteArray();
        this.maxPageBytes = maxPageBytes;
    }

    public static void writePrefix(long address, byte[] target, int offset) {
        Bytes.putInt(target, offset, Address.getLength(address) | (Address.startsRun(address) ? Integer.MIN_VALUE : 0));
    }

    /** Returns whether {@code encoded} has only extents of {@code digest} that match their checksums. */
    public static boolean isIntact(Slice encoded, Digest digest) {
        byte[] array = encoded.getArray();
        int offset = encoded.getOffset();
        while (encoded.getEndOffset() - offset > PREFIX_BYTES) {
            int prefix = Bytes.getInt(array, offset);
            int lengthBytes = prefix & Integer.MAX_VALUE;
            boolean belongsToRun = prefix < 0 || offset > encoded.getOffset();
            offset += PREFIX_BYTES;
            if (!belongsToRun
                    || lengthBytes > encoded.getEndOffset() - offset
                    || !Extent.isIntact(array, offset, lengthBytes, /* checksBlocks= */ true)
                    || !new Extent(array, offset, lengthBytes).getDigest().equals(digest)) {
                return false;
            }
            offset += lengthBytes;
        }
        return offset == encoded.getEndOffset();
    }

    public int getLengthBytes() {
        return bytes.length;
    }

    public void visitExtents(ExtentVisitor visitor) {
        for (int offset = 0; offset < bytes.length; ) {
            int prefix = Bytes.getInt(bytes, offset);
            visitor.visitExtent(bytes, offset + PREFIX_BYTES, prefix & Integer.MAX_VALUE, prefix < 0);
            offset += PREFIX_BYTES + (prefix & Integer.MAX_VALUE);
        }
    }

    /** Returns the newest record or deletion of each key. */
    public Memtable decodeRecords() {
        Memtable memtable = new Memtable(maxPageBytes);
        RecordView mutation = new RecordView();
        visitExtents((array, offset, lengthBytes, _) -> {
            Extent extent = new Extent(array, offset, lengthBytes);
            for (int blockIndex = 0; blockIndex < extent.getBlockCount(); blockIndex++) {
                Block block = Objects.requireNonNull(extent.findLoadedBlock(blockIndex));
                for (int index = 0; index < block.getRecordCount(); index++) {
                    memtable.putRecord(block.getRecord(index).decodeMutation(mutation));
                }
            }
        });
        return memtable;
    }
}
