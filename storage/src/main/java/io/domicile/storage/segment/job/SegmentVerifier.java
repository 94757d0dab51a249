package io.domicile.storage.segment.job;

import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore.VerifiedSlice;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.Segment;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.DamageTracker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the segments from the device, oldest first and one slice per request: a segment's footer, then the extents that
 * it lists. It reads dead extents too, because an erasure will have to overwrite their blocks. The cleaner rewrites
 * a segment without an intact parity, which also upgrades those of format version 1.
 */
public final class SegmentVerifier implements Job {
    private record Request(int maxBytes, Consumer<VerifiedSlice> onVerified) {}

    private record ListedExtent(Digest digest, long address) {
        int getOffset() {
            return Address.getOffset(address);
        }

        int getEndOffset() {
            return getOffset() + Address.getLength(address);
        }
    }

    private final Storage storage;
    private final CustomerIndex index;
    private final DamageTracker damage;
    /** The segments of this pass. The first is in progress unless {@link #extents} is empty. */
    private final Deque<Segment> segments = new ArrayDeque<>();
    /** The unverified extents of the first segment, by ascending offset. */
    private final Deque<ListedExtent> extents = new ArrayDeque<>();

    private @Nullable Request request;

    public SegmentVerifier(Storage storage, CustomerIndex index, DamageTracker damage) {
        this.storage = storage;
        this.index = index;
        this.damage = damage;
    }

    public void startRequest(int maxBytes, Consumer<VerifiedSlice> onVerified) {
        if (request != null) {
            throw new IllegalStateException("A verification is already in progress");
        }
        request = new Request(maxBytes, onVerified);
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.SCRUB;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        Request current = request;
        if (current == null) {
            return null;
        }
        if (segments.isEmpty()) {
            segments.addAll(storage.log().getSegments());
        }
        while (!segments.isEmpty() && !storage.log().containsSegment(segments.getFirst())) {
            segments.removeFirst();
            extents.clear();
        }
        Segment segment = segments.peekFirst();
        if (segment == null) {
            return () -> () -> finishRequest(current, 0);
        }
        return extents.isEmpty() ? () -> verifyFooter(segment, current) : () -> verifyExtents(segment, current);
    }

    private Runnable verifyFooter(Segment segment, Request current) {
        FooterEntry.Integrity integrity = storage.salvageReader()
                .readFooter(segment, SalvageReader.Source.DEVICE, entry -> {
                    if (entry.getKind() == FooterEntry.KIND_EXTENT) {
                        extents.addFirst(new ListedExtent(entry.getDigest(), entry.getExtentAddress()));
                    }
                });
        boolean hasParity = storage.salvageReader().readParity(segment, SalvageReader.Source.DEVICE) != null;
        boolean lacksParity = !hasParity && segment.committedBounds.dataEnd() > 0;
        return () -> {
            if (integrity != FooterEntry.Integrity.INTACT) {
                damage.markSegment(segment);
            } else if (lacksParity) {
                damage.markMissingParity(segment);
            }
            finishRequest(current, segment.sizeBytes - segment.footerStart);
        };
    }

    private Runnable verifyExtents(Segment segment, Request current) {
        int startOffset = extents.getFirst().getOffset();
        List<ListedExtent> slice = new ArrayList<>();
        do {
            slice.add(extents.removeFirst());
        } while (!extents.isEmpty() && extents.getFirst().getEndOffset() - startOffset <= current.maxBytes);
        int lengthBytes = slice.getLast().getEndOffset() - startOffset;
        SalvageReader.Range range =
                storage.salvageReader().readRange(segment.slot, startOffset, lengthBytes, SalvageReader.Source.DEVICE);
        slice.removeIf(extent -> Extent.isIntact(
                range.bytes(), extent.getOffset() - startOffset, Address.getLength(extent.address), true));
        boolean readable = range.isReadable();
        return () -> {
            for (ListedExtent extent : slice) {
                Customer customer = index.find(extent.digest);
                if (customer != null && Runs.containsAddress(customer.extents, extent.address)) {
                    damage.markExtents(customer);
                }
            }
            if (!readable) {
                damage.markSegment(segment);
            }
            finishRequest(current, lengthBytes);
        };
    }

    private void finishRequest(Request current, int byteCount) {
        if (extents.isEmpty()) {
            segments.pollFirst();
        }
        request = null;
        current.onVerified.accept(new VerifiedSlice(byteCount, segments.isEmpty()));
    }
}
