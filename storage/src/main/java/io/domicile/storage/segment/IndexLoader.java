package io.domicile.storage.segment;

import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.file.DamageMarker;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.DescriptorView;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the entries of footers to the index, newest first. So the first descriptor of a customer is its state, and precedes its
 * extents. It loads only the few customers that have a rare property or await an erasure, since a load would triple the time of an open.
 */
final class IndexLoader {
    private static final int PREFETCH_COUNT = 128;

    /** About the entries of that many small customers. */
    private static final int PREFETCH_BYTES = 24 << 10;

    private static final int LINE_BYTES = 64;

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

    private final DescriptorView descriptorView = new DescriptorView();

    /** By length: the reused arrays for the extents of {@link #descriptorView}. */
    private final long[][] extentArrays = IntStream.rangeClosed(0, CustomerIndex.MAX_UNLOADED_EXTENTS)
            .mapToObj(long[]::new)
            .toArray(long[][]::new);

    /** The live extents of the last descriptor, whose entries usually follow it. */
    private long[] lastExtents = Runs.EMPTY;

    /** Keeps the compiler from removing the loads of {@link #prefetchBytes}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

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
        prefetchBytes(footer.bytes(), startOffset, Math.min(startOffset + PREFETCH_BYTES, footer.intactEndOffset()));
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

    /** Another core has read the footer. Following the entries' lengths would wait for one cache miss after another. */
    private void prefetchBytes(byte[] bytes, int fromOffset, int toOffset) {
        int sum = 0;
        for (int offset = fromOffset; offset < toOffset; offset += LINE_BYTES) {
            sum += bytes[offset];
        }
        prefetchSink = sum;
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
            return;
        }
        long address = Address.pack(false, segment.slot, fileOffset, entry.getLengthBytes());
        if (index.hasEntry(digestHigh, digestLow)
                ? !index.hasDescriptor(digestHigh, digestLow)
                : !tryAddOrdinaryCustomer(segment, entry, address)) {
            loadDescriptor(segment, Descriptor.decode(entry), address);
        }
    }

    /** Writes the index entry of a new customer. Returns false, without a change, if the customer must be loaded. */
    private boolean tryAddOrdinaryCustomer(Segment segment, FooterEntry entry, long address) {
        lastExtents = Runs.EMPTY;
        Slice encodedHeader = descriptorView.wrap(entry).findEncodedHeader();
        if (encodedHeader == null
                || descriptorView.isDamaged()
                || !index.canStoreExtents(descriptorView.getExtentCount())) {
            return false;
        }
        long[] extents = descriptorView.readExtents(extentArrays[descriptorView.getExtentCount()]);
        long shadowedBytes = Customer.roundShadowedBytes(descriptorView.getShadowedBytes());
        if (!hasAllSegments(extents, segment)) {
            return false;
        }
        header.clear().mergeFields(headerReader.wrap(encodedHeader), placementDecoder);
        int attributes = store.headerCache().findSharedAttributes(header);
        if (attributes < 0) {
            return false;
        }
        index.addSavedCustomer(
                entry.getDigestHigh(), entry.getDigestLow(), address, descriptorView, extents, header, attributes);
        segment.countDescriptor(address, 1);
        countExtents(extents, shadowedBytes);
        store.mergeCandidates().considerCustomer(entry.getDigestHigh(), entry.getDigestLow(), extents, shadowedBytes);
        return true;
    }

    private void loadExtent(Customer customer, long address) {
        if (!Runs.containsAddress(customer.extents, address)) {
            customer.deadExtents = Runs.concatenate(customer.deadExtents, new long[] {address});
            if (!mayAwaitErasure(customer)) {
                return;
            }
            if (customer.wasEverRemoved() && !customer.isPresent()) {
                storage.erasures().addRemovedCustomer(customer);
            } else {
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
        Customer customer =
                index.findOrAdd(descriptor.digest().high(), descriptor.digest().low());
        customer.descriptor = address;
        customer.setEverRemoved(descriptor.everRemoved());
        if (descriptor.encodedHeader() == null) {
            return;
        }
        header.clear().mergeFields(headerReader.wrap(descriptor.encodedHeader()), placementDecoder);
        if (hasAllSegments(descriptor.extents(), segment)) {
            loadExtents(customer, descriptor);
        } else {
            dropRecords(customer);
        }
        store.headerCache().putHeader(customer, header);
        store.mergeCandidates().considerCustomer(customer);
    }

    private void loadExtents(Customer customer, Descriptor descriptor) {
        customer.extents = descriptor.extents();
        customer.setShadowedBytes(descriptor.shadowedBytes());
        customer.setDeltaFloorSequence(descriptor.deltaFloorSequence());
        countExtents(customer.extents, customer.getShadowedBytes());
        if (descriptor.damaged()) {
            store.damage().setDamaged(customer, descriptor.mayLackChanges());
        }
    }

    private void countExtents(long[] extents, long shadowedBytes) {
        lastExtents = extents;
        log.addShadowedBytes(shadowedBytes);
        for (long extent : extents) {
            Objects.requireNonNull(findSegment(extent)).countExtent(extent, 1);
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
