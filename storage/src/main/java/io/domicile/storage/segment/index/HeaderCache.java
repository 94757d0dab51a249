package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.Work;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps headers in the index entries, so neither a read nor a write of one allocates. An entry's <em>attributes</em> are three
 * flags and the id of its placement. The few customers with a rare property are also listed in the heap.
 */
public final class HeaderCache {
    private static final int UNFINISHED_MOVES = 1;
    private static final int WORK = 1 << 1;
    private static final int RESIDENT = 1 << 2;
    private static final int PLACEMENT_SHIFT = 3;

    private final CustomerIndex index;
    private final PlacementCache placements;
    private final HeaderView emptyHeader = new HeaderView();
    private final HeaderView scratchHeader = new HeaderView();
    private final NavigableMap<Digest, QuarantinedCustomer> quarantinedCustomers = new TreeMap<>();
    private final DigestTreeMap<Work> workByDigest = new DigestTreeMap<>();
    private final NavigableSet<Digest> unfinishedMoves = new TreeSet<>();

    /** Placements may take {@link SegmentStoreSettings#cacheBytes}, in addition to extents. */
    public HeaderCache(SegmentStoreSettings settings, CustomerIndex index) {
        this.index = index;
        placements = new PlacementCache(settings.cacheBytes(), index);
    }

    /** Returns the header of a customer that is present, or null if only its descriptor has it. */
    public @Nullable HeaderView findHeader(Customer customer) {
        HeaderView header = new HeaderView();
        index.readHeader(customer, header);
        return tryCopyAttributes(customer.digestHigh, customer.digestLow, customer.attributes, header) ? header : null;
    }

    /** Returns the header of a customer that is present, from its descriptor if the placement was evicted. */
    public HeaderView readHeader(Customer customer, SalvageReader reader) {
        HeaderView header = findHeader(customer);
        if (header == null) {
            header = new HeaderView()
                    .copyFrom(Objects.requireNonNull(
                            reader.readDescriptor(customer.descriptor).header()));
            putHeader(customer, header);
        }
        return header;
    }

    /** Copies the header of a visible customer, or returns false. */
    public boolean readHeader(long digestHigh, long digestLow, SalvageReader reader, HeaderView target) {
        int attributes = index.readVisibleHeader(digestHigh, digestLow, target);
        if (attributes >= 0 && !tryCopyAttributes(digestHigh, digestLow, attributes, target)) {
            target.copyFrom(readHeader(index.findOrAdd(digestHigh, digestLow), reader));
        }
        return attributes >= 0;
    }

    public boolean isResident(Digest digest) {
        int attributes = index.readVisibleHeader(digest.high(), digest.low(), scratchHeader);
        return attributes >= 0 && (attributes & RESIDENT) != 0;
    }

    public NavigableMap<Digest, QuarantinedCustomer> getQuarantinedCustomers() {
        return Collections.unmodifiableNavigableMap(quarantinedCustomers);
    }

    public List<Digest> listCustomersWithWork(Digest first, Digest last) {
        return workByDigest.listDigests(first, last);
    }

    public NavigableSet<Digest> getCustomersWithUnfinishedMoves() {
        return Collections.unmodifiableNavigableSet(unfinishedMoves);
    }

    /** Lists the customers in {@code range} that are quarantined, or have work or unfinished moves. */
    public List<Digest> listFlaggedCustomers(DigestRange range) {
        return Stream.of(
                        quarantinedCustomers
                                .subMap(range.first(), true, range.last(), true)
                                .keySet(),
                        listCustomersWithWork(range.first(), range.last()),
                        unfinishedMoves.subSet(range.first(), true, range.last(), true))
                .flatMap(Collection::stream)
                .toList();
    }

    /** Removes the header of a customer that is present, and no longer visible. */
    public void removeHeader(Customer customer) {
        putHeader(customer, emptyHeader);
        customer.setPresent(false);
    }

    /** Sets the customer's header. It is not evicted while the customer has unsaved changes. Its placement shares no array. */
    public void putHeader(Customer customer, HeaderView header) {
        if (!customer.isPresent()) {
            index.addCustomer(customer);
        }
        putAttributes(customer, header);
        index.writeHeader(customer, header);
    }

    /** Returns the attributes of a header that needs no object of its own in the heap, or else -1. */
    public int findSharedAttributes(HeaderView header) {
        Placement placement = header.getPlacement();
        if (header.hasUnfinishedMoves() || header.getWork() != null || Quarantine.isQuarantined(placement)) {
            return -1;
        } else if (!header.hasPlacement()) {
            return encodePlacement(placement, PlacementCache.NO_ID);
        }
        int placementId = placements.findSharedId(placement);
        return placementId == PlacementCache.NO_ID ? -1 : encodePlacement(placement, placementId);
    }

    private static int encodePlacement(Placement placement, int placementId) {
        return (HeaderView.isResident(placement) ? RESIDENT : 0) | (placementId << PLACEMENT_SHIFT);
    }

    private void putAttributes(Customer customer, HeaderView header) {
        customer.attributes = putUnfinishedMoves(customer, header.hasUnfinishedMoves())
                | putWork(customer, header.getWork())
                | encodePlacement(header.getPlacement(), putPlacement(customer, header));
    }

    /** Returns false if the placement was evicted. */
    private boolean tryCopyAttributes(long digestHigh, long digestLow, int attributes, HeaderView target) {
        int placementId = attributes >>> PLACEMENT_SHIFT;
        target.setHasUnfinishedMoves((attributes & UNFINISHED_MOVES) != 0)
                .setWork((attributes & WORK) == 0 ? null : workByDigest.get(new Digest(digestHigh, digestLow)))
                .setPlacement(placements.findPlacement(placementId, digestHigh, digestLow));
        return placementId == PlacementCache.NO_ID || target.hasPlacement();
    }

    private int putUnfinishedMoves(Customer customer, boolean hasUnfinishedMoves) {
        boolean isListed = (customer.attributes & UNFINISHED_MOVES) != 0;
        if (hasUnfinishedMoves && !isListed) {
            unfinishedMoves.add(customer.getDigest());
        } else if (!hasUnfinishedMoves && isListed) {
            unfinishedMoves.remove(customer.getDigest());
        }
        return hasUnfinishedMoves ? UNFINISHED_MOVES : 0;
    }

    private int putWork(Customer customer, @Nullable Work work) {
        if (work != null) {
            workByDigest.put(customer.getDigest(), work);
        } else if ((customer.attributes & WORK) != 0) {
            workByDigest.remove(customer.getDigest());
        }
        return work != null ? WORK : 0;
    }

    /** Returns the id of the header's placement. */
    private int putPlacement(Customer customer, HeaderView header) {
        int oldId = customer.attributes >>> PLACEMENT_SHIFT;
        Placement placement = header.getPlacement();
        if (header.hasPlacement()
                ? Objects.equals(placement, placements.findPlacement(oldId, customer.digestHigh, customer.digestLow))
                : oldId == PlacementCache.NO_ID) {
            return oldId;
        }
        Digest digest = customer.getDigest();
        if (Quarantine.isQuarantined(placement)) {
            quarantinedCustomers.put(digest, Quarantine.describeCustomer(digest, placement));
        } else {
            quarantinedCustomers.remove(digest);
        }
        placements.removePlacement(oldId, digest);
        return header.hasPlacement() ? placements.addPlacement(digest, placement) : PlacementCache.NO_ID;
    }
}
