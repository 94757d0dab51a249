package io.domicile.storage.segment.file;

import io.domicile.protocol.Digest;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.FooterParity;
import io.domicile.storage.segment.format.Manifest;
import io.domicile.storage.segment.format.Segment;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sequence of segments: appends extents and descriptors to the newest, and commits them. Only steps modify it.
 *
 * <p>An append never fails. It assigns an address and buffers the bytes, which wait there while the disk is full.
 */
public final class SegmentLog {
    private static final int BATCH_BYTES = 256 << 10;

    /** Produces the bytes of one append. */
    public interface Encoder {
        /** Fills the range that starts at {@code offset}, which is zero. */
        void encodeInto(byte[] target, int offset);
    }

    private final SegmentFiles files;
    private final ManifestFiles manifestFiles;
    private final int segmentBytes;
    /** By slot, in ascending order of id. */
    private final Int2ObjectLinkedOpenHashMap<Segment> segments = new Int2ObjectLinkedOpenHashMap<>();

    private final Deque<AppendBatch> batches = new ArrayDeque<>();
    private final BitSet unsyncedSlots = new BitSet();
    /** Of the head, and of the other segments with uncommitted appends. */
    private final Map<Segment, FooterParity> parities = new LinkedHashMap<>();

    private volatile int indexDepth;

    /** Its buffers serve the next batch. */
    private @Nullable AppendBatch writtenBatch;

    /** The segment of the last batch that was written. */
    private @Nullable Segment writtenSegment;

    private @Nullable Segment head;
    private volatile long nextSegmentId;
    private volatile long liveBytes;
    private volatile int maxDescriptorBytes;
    private volatile long commitNumber;
    private volatile long minNextCommitNumber;
    private volatile long purgedSegmentId;
    private long shadowedBytes;
    private boolean changed;

    public SegmentLog(SegmentFiles files, ManifestFiles manifestFiles, Manifest manifest, int segmentBytes) {
        this.files = files;
        this.manifestFiles = manifestFiles;
        this.segmentBytes = segmentBytes;
        this.nextSegmentId = manifest.nextSegmentId();
        this.commitNumber = manifest.commitNumber();
        this.purgedSegmentId = manifest.purgedSegmentId();
        manifest.segments().forEach(segment -> segments.put(segment.slot, segment));
    }

    public Collection<Segment> getSegments() {
        return segments.values();
    }

    public @Nullable Segment findSegment(long address) {
        return segments.get(Address.getSlot(address));
    }

    public @Nullable Segment findOldestSegment() {
        return segments.isEmpty() ? null : segments.get(segments.firstIntKey());
    }

    public boolean containsSegment(Segment segment) {
        return segment.equals(segments.get(segment.slot));
    }

    /** Appends nothing more to {@code segment}. */
    public void sealSegment(Segment segment) {
        if (segment.equals(head)) {
            head = null;
        }
    }

    public Segment getSegment(long address) {
        return Objects.requireNonNull(findSegment(address), "segment");
    }

    /** Returns a lower bound of the segment id of every later append. Any thread may call it. */
    public long getHeadId() {
        return nextSegmentId - 1;
    }

    /** Returns the size of the largest descriptor that was appended since the open. Any thread may call it. */
    public int getMaxDescriptorBytes() {
        return maxDescriptorBytes;
    }

    public int getFreeHeadBytes() {
        return head == null ? 0 : Math.max(0, head.getFreeBytes());
    }

    /** Adds a spare file and its row in the manifest. Returns false if the disk is full. */
    public boolean allocateSpare() {
        return manifestFiles.reserveSpace(segments.size() + files.getSpareCount() + 1)
                && files.allocateSpare(segmentBytes);
    }

    /** Returns the result of the last {@link #measureLiveBytes}, which each commit calls. Any thread may call it. */
    public long getLiveBytes() {
        return liveBytes;
    }

    /** Returns the sum of {@link Descriptor#shadowedBytes} over the live descriptors. No step may be in progress. */
    public long getShadowedBytes() {
        return shadowedBytes;
    }

    public void addShadowedBytes(long deltaBytes) {
        shadowedBytes += deltaBytes;
    }

    /** Returns the number of the last durable commit. Any thread may call it. */
    public long getCommitNumber() {
        return commitNumber;
    }

    public void setMinNextCommitNumber(long number) {
        minNextCommitNumber = number;
    }

    public void measureLiveBytes() {
        liveBytes = segments.values().stream()
                .mapToLong(segment -> segment.liveBytes)
                .sum();
    }

    /** Continues to append to the newest segment, whose unused range must be zero. */
    public void resumeHead(Segment segment, FooterParity parity) {
        head = segment;
        parities.put(segment, parity);
    }

    /** Sets {@link Manifest#purgedSegmentId} for the next commit that has other changes. */
    public void setPurgedSegmentId(long segmentId) {
        purgedSegmentId = segmentId;
    }

    public long appendExtent(Digest digest, int generation, int lengthBytes, boolean startsRun, Encoder encoder) {
        AppendBatch batch =
                prepareBatch(Address.ALIGNMENT_BYTES + Address.alignUp(lengthBytes) + FooterEntry.EXTENT_ENTRY_BYTES);
        if (files.isStaleBoundary(batch.segment.slot, batch.segment.dataEnd)) {
            // If the device lost this write, a stale extent at the same address would pass for the new one.
            batch.addData(Address.ALIGNMENT_BYTES, (_, _) -> {});
        }
        long address = Address.pack(startsRun, batch.segment.slot, batch.segment.dataEnd, lengthBytes);
        batch.addData(lengthBytes, encoder);
        batch.addEntry(
                FooterEntry.EXTENT_ENTRY_BYTES,
                (target, offset) -> FooterEntry.writeExtentEntry(target, offset, digest, generation, address));
        batch.segment.countExtent(address, 1);
        return address;
    }

    /** Appends the descriptor that supersedes the one at {@code previousAddress}, and returns its address. */
    public long appendDescriptor(Descriptor descriptor, long previousAddress) {
        int lengthBytes = descriptor.computeLengthBytes();
        if (lengthBytes > maxDescriptorBytes) {
            maxDescriptorBytes = lengthBytes;
        }
        AppendBatch batch = prepareBatch(lengthBytes);
        batch.addEntry(lengthBytes, descriptor::writeTo);
        long address = Address.pack(false, batch.segment.slot, batch.segment.footerStart, lengthBytes);
        batch.segment.countDescriptor(address, 1);
        if (previousAddress != Address.NONE) {
            getSegment(previousAddress).countDescriptor(previousAddress, -1);
        }
        return address;
    }

    /** Pins the segments of {@code extents} if {@code delta} is 1, and unpins them if it is -1. */
    public void changePins(long[] extents, int delta) {
        for (long extent : extents) {
            getSegment(extent).pinCount += delta;
        }
    }

    /** Omits a segment from the next commit. */
    public void removeSegment(Segment segment) {
        segments.remove(segment.slot);
        parities.remove(segment);
        changed = true;
    }

    /** Returns whether the open had no space for a copy of the manifest. No commit may precede {@link #writeBatches}. */
    public boolean lacksManifestCopy() {
        return manifestFiles.lacksCopy();
    }

    /** Writes a missing copy of the manifest, and the buffered appends. Returns false if the disk is too full. */
    public boolean writeBatches() {
        if (lacksManifestCopy()) {
            if (!manifestFiles.repairCopies()) {
                return false;
            }
            // The open has skipped its commit.
            commit();
        }
        for (AppendBatch batch = batches.peekFirst(); batch != null; batch = batches.peekFirst()) {
            if (!manifestFiles.reserveSpace(segments.size()) || !files.allocateFile(batch.segment)) {
                return false;
            }
            if (writtenSegment != null
                    && !writtenSegment.equals(batch.segment)
                    && containsSegment(writtenSegment)
                    && files.clearStaleRange(writtenSegment.slot)) {
                // An open zeroes the unused range of only the newest segment.
                unsyncedSlots.set(writtenSegment.slot);
            }
            writtenSegment = batch.segment;
            if (!unsyncedSlots.get(batch.segment.slot)) {
                // Syncing each full segment at once keeps the final sync of a checkpoint short.
                syncSegments();
                unsyncedSlots.set(batch.segment.slot);
            }
            batch.writeTo(files, Objects.requireNonNull(parities.get(batch.segment)));
            writtenBatch = batches.removeFirst();
        }
        return true;
    }

    /** Returns the free space with which {@link #writeBatches} makes progress after it has returned false. */
    public long getRequiredSpaceBytes() {
        return (batches.isEmpty() ? 0 : batches.getFirst().segment.sizeBytes)
                + ManifestFiles.computeReservedBytes(segments.size());
    }

    /** Makes all appends of earlier steps durable. It needs no free space. */
    public void commit() {
        if (!batches.isEmpty()) {
            throw new IllegalStateException(batches.size() + " batches are unwritten at a commit");
        }
        if (changed) {
            parities.forEach(this::writeParity);
            parities.keySet().removeIf(segment -> !segment.equals(head));
            syncSegments();
            long nextCommitNumber = Math.max(commitNumber + 1, minNextCommitNumber);
            manifestFiles.writeManifest(
                    new Manifest(nextCommitNumber, nextSegmentId, purgedSegmentId, List.copyOf(segments.values())));
            commitNumber = nextCommitNumber;
            changed = false;
            measureLiveBytes();
        }
    }

    /** Sets what later commits pass to {@link FooterParity#encode}. Any thread may call it. */
    public void setIndexDepth(int newIndexDepth) {
        indexDepth = newIndexDepth;
    }

    /** An earlier parity is never overwritten, because the last commit needs it until this one is durable. */
    private void writeParity(Segment segment, FooterParity parity) {
        if (segment.footerStart != segment.committedBounds.footerStart()) {
            byte[] entry = parity.encode(indexDepth);
            files.getFile(segment.slot).write(segment.dataEnd, ByteBuffer.wrap(entry));
            unsyncedSlots.set(segment.slot);
            segment.dataEnd += entry.length;
            files.trimStaleRange(segment.slot, segment.dataEnd, segment.footerStart);
            segment.committedBounds = new Segment.Bounds(segment.dataEnd, segment.footerStart);
        }
    }

    private void syncSegments() {
        unsyncedSlots.stream().forEach(files::syncFile);
        unsyncedSlots.clear();
    }

    private AppendBatch prepareBatch(int requiredBytes) {
        changed = true;
        AppendBatch batch = batches.peekLast();
        Segment segment = head;
        boolean fitsHead = segment != null && segment.getFreeBytes() >= requiredBytes;
        if (fitsHead && batch != null && batch.getSizeBytes() + requiredBytes <= BATCH_BYTES) {
            return batch;
        }
        writeBatches();
        batch = segment != null && fitsHead ? createBatch(segment) : startSegment(requiredBytes);
        batches.addLast(batch);
        return batch;
    }

    private AppendBatch createBatch(Segment segment) {
        AppendBatch batch = new AppendBatch(segment, writtenBatch);
        writtenBatch = null;
        return batch;
    }

    private AppendBatch startSegment(int requiredBytes) {
        int usedBytes = Segment.HEADER_BYTES + requiredBytes;
        // The reserved bytes grow only with large segments, whose size they less than double.
        int sizeBytes = Math.max(segmentBytes, usedBytes + FooterParity.getReservedBytes(2 * usedBytes));
        Segment segment = new Segment(files.reserveSlot(sizeBytes), nextSegmentId, sizeBytes, 0, sizeBytes);
        nextSegmentId = segment.id + 1;
        segments.put(segment.slot, segment);
        head = segment;
        parities.put(segment, new FooterParity(segment));
        AppendBatch batch = createBatch(segment);
        batch.addData(Segment.HEADER_BYTES, segment::writeHeader);
        return batch;
    }
}
