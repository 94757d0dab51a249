package io.domicile.storage.segment;

import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.storage.segment.file.DamageMarker;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.Segment;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.PlacementDecoder;
import io.domicile.storage.segment.job.Storage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds the entries of footers to the index, newest first. So the first descriptor of a customer is its state, and precedes its
 * extents. It loads only the few customers that are removed, damaged or await an erasure, since a load would double the time of an open.
 */
final class IndexLoader {
    private static final int PREFETCH_COUNT = 128;

    private final StoreRecovery.Result store;
    private final Storage storage;
    private final SegmentLog log;
    private final CustomerIndex index;
    private final DamageMarker damageMarker;
    private final long purgedSegmentId;
    private final @Nullable Segment[] segmentsBySlot;
    private final PlacementDecoder placementDecoder = new PlacementDecoder();
    private final HeaderView header = new HeaderView();
    private final ProtoReader headerReader = new ProtoReader();
    private final LongArrayList prefetchedDigestHighs = new LongArrayList();

    /** The live extents of the last descriptor, whose entries usually follow it. */
    private long[] lastExtents = Runs.EMPTY;

    IndexLoader(StoreRecovery.Result store, DamageMarker damageMarker, long purgedSegmentId) {
        this.store = store;
        this.damageMarker = damageMarker;
        this.purgedSegmentId = purgedSegmentId;
        storage = store.storage();
        log = storage.log();
        index = storage.index();
        segmentsBySlot = new Segment
                [log.getSegments().stream()
                        .mapToInt(segment -> segment.slot + 1)
                        .max()
                        .orElse(0)];
        log.getSegments().forEach(segment -> segmentsBySlot[segment.slot] = segment);
    }

    FooterEntry.Integrity loadFooter(FooterReadAhead.Footer footer) {
        Segment segment = footer.segment();
        int offset = segment.footerStart;
        while (offset < footer.intactEndOffset()) {
            offset = loadEntries(footer, offset, prefetchEntries(footer, offset));
        }
        return offset == segment.sizeBytes ? FooterEntry.Integrity.INTACT : salvageEntries(segment, offset);
    }

    private FooterEntry.Integrity salvageEntries(Segment segment, int startOffset) {
        return storage.salvageReader().readFooter(segment, SalvageReader.Source.PAGE_CACHE, entry -> {
            int fileOffset = segment.footerStart + entry.getOffset();
            if (fileOffset >= startOffset) {
                loadEntry(segment, entry, fileOffset);
            }
        });
    }

    /** Prefetches the customers of a batch of intact entries, and returns the offset of its end. */
    private int prefetchEntries(FooterReadAhead.Footer footer, int startOffset) {
        prefetchedDigestHighs.clear();
        int offset = startOffset;
        while (offset < footer.intactEndOffset() && prefetchedDigestHighs.size() < PREFETCH_COUNT) {
            FooterEntry entry = FooterEntry.wrapIntactEntry(footer.bytes(), offset);
            if (prefetchedDigestHighs.isEmpty() || prefetchedDigestHighs.topLong() != entry.getDigestHigh()) {
                prefetchedDigestHighs.add(entry.getDigestHigh());
            }
            offset += entry.getLengthBytes();
        }
        index.prefetchEntries(prefetchedDigestHighs);
        return offset;
    }

    private int loadEntries(FooterReadAhead.Footer footer, int startOffset, int endOffset) {
        int offset = startOffset;
        while (offset < endOffset) {
            FooterEntry entry = FooterEntry.wrapIntactEntry(footer.bytes(), offset);
            loadEntry(footer.segment(), entry, offset);
            offset += entry.getLengthBytes();
        }
        return offset;
    }

    private void loadEntry(Segment segment, FooterEntry entry, int fileOffset) {
        segment.entryCount++;
        long digestHigh = entry.getDigestHigh();
        long digestLow = entry.getDigestLow();
        if (entry.getKind() != FooterEntry.KIND_DESCRIPTOR) {
            long address = entry.getExtentAddress();
            if (!Runs.containsAddress(lastExtents, address)
                    && !index.tryAddSavedExtent(digestHigh, digestLow, address)) {
                loadExtent(index.findOrAdd(digestHigh, digestLow), address);
            }
        } else if (!index.hasDescriptor(digestHigh, digestLow)) {
            loadDescriptor(
                    segment,
                    Descriptor.decode(entry),
                    Address.pack(false, segment.slot, fileOffset, entry.getLengthBytes()));
        }
    }

    private void loadExtent(Customer customer, long address) {
        if (!Runs.containsAddress(customer.extents, address)) {
            customer.deadExtents = Runs.concatenate(customer.deadExtents, new long[] {address});
            if (mayAwaitErasure(customer)) {
                storage.erasures().addCustomer(customer);
            }
        }
    }

    private boolean mayAwaitErasure(Customer customer) {
        if (customer.descriptor == Address.NONE) {
            // The extent is newer than any descriptor, so it is of an import or merge that never finished.
            return true;
        }
        // A purge zeroes dead extents of the present generation too, and a crash may have left those torn.
        return customer.isFenced() && log.getSegment(customer.descriptor).id >= purgedSegmentId;
    }

    private void loadDescriptor(Segment segment, Descriptor descriptor, long address) {
        segment.countDescriptor(address, 1);
        long digestHigh = descriptor.digest().high();
        long digestLow = descriptor.digest().low();
        boolean hasAllSegments = hasAllSegments(descriptor.extents(), segment);
        boolean isOrdinary = descriptor.encodedHeader() != null && hasAllSegments && !descriptor.damaged();
        Customer draft = isOrdinary ? index.createDraft(digestHigh, digestLow, descriptor.extents().length) : null;
        Customer customer = draft != null ? draft : index.findOrAdd(digestHigh, digestLow);
        customer.descriptor = address;
        customer.setEverRemoved(descriptor.everRemoved());
        if (descriptor.encodedHeader() == null) {
            return;
        }
        header.clear().mergeFields(headerReader.wrap(descriptor.encodedHeader()), placementDecoder);
        if (hasAllSegments) {
            loadExtents(customer, descriptor);
        } else {
            dropRecords(customer);
        }
        if (draft != null) {
            store.headerCache().addSavedCustomer(draft, header);
        } else {
            store.headerCache().putHeader(customer, header);
        }
        store.mergeCandidates().considerCustomer(customer);
    }

    private void loadExtents(Customer customer, Descriptor descriptor) {
        lastExtents = descriptor.extents();
        customer.extents = lastExtents;
        customer.setShadowedBytes(descriptor.shadowedBytes());
        log.addShadowedBytes(customer.getShadowedBytes());
        customer.setDeltaFloorSequence(descriptor.deltaFloorSequence());
        for (long extent : customer.extents) {
            Objects.requireNonNull(findSegment(extent)).countExtent(extent, 1);
        }
        if (descriptor.damaged()) {
            store.damage().setDamaged(customer, descriptor.mayLackChanges());
        }
    }

    private void dropRecords(Customer customer) {
        damageMarker.create();
        ChangeBuffer buffer = store.buffer();
        buffer.setPending(buffer.createChanges(customer, header.getGeneration(), true));
        buffer.queueCustomer(customer);
        storage.erasures().addCustomer(customer);
        store.damage().setDamaged(customer, /* mayLackChanges= */ true);
    }

    /** A segment that is newer than the descriptor's has reused the slot of the one that the descriptor names. */
    private boolean hasAllSegments(long[] extents, Segment descriptorSegment) {
        for (long extent : extents) {
            Segment extentSegment = findSegment(extent);
            if (extentSegment == null || extentSegment.id > descriptorSegment.id) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Segment findSegment(long address) {
        int slot = Address.getSlot(address);
        return slot < segmentsBySlot.length ? segmentsBySlot[slot] : null;
    }
}
