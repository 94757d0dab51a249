package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.Work;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps headers as fields of their index entries, so neither a read nor a write of one allocates. Customers without moves
 * share a few placements, which always stay in memory. The other placements are evicted in FIFO order.
 */
public final class HeaderCache {
    /** The objects of a placement, and of each of its moves, take about this much heap beyond their encoding. */
    private static final int CACHE_BYTES_PER_PLACEMENT = 512;

    private static final int MAX_SHARED_PLACEMENTS = 4096;

    private final Map<Placement, Placement> sharedPlacements = new HashMap<>();

    /** The charged size of each placement that is not shared, oldest first. */
    private final SequencedMap<Customer, Integer> evictionQueue = new LinkedHashMap<>();

    /** Never evicted. */
    private final NavigableMap<Digest, QuarantinedCustomer> quarantinedCustomers = new TreeMap<>();

    private final NavigableSet<Digest> customersWithWork = new TreeSet<>();

    /** Placements may take {@link SegmentStoreSettings#cacheBytes}, in addition to extents. */
    private final long capacityBytes;

    private long chargedBytes;

    private long customerCount;

    public HeaderCache(SegmentStoreSettings settings) {
        capacityBytes = settings.cacheBytes();
    }

    /** Returns the header of a customer that is present, or null if only its descriptor has it. */
    public static @Nullable HeaderView findHeader(Customer customer) {
        return customer.placement == null ? null : copyHeader(customer, new HeaderView());
    }

    /** Copies the header of a customer that is present, from its descriptor if the placement was evicted. */
    public HeaderView readHeader(Customer customer, SalvageReader reader, HeaderView target) {
        if (customer.placement != null) {
            return copyHeader(customer, target);
        }
        target.copyFrom(Objects.requireNonNull(
                reader.readDescriptor(customer.descriptor).header()));
        putHeader(customer, target);
        return target;
    }

    public long getCustomerCount() {
        return customerCount;
    }

    public NavigableMap<Digest, QuarantinedCustomer> getQuarantinedCustomers() {
        return Collections.unmodifiableNavigableMap(quarantinedCustomers);
    }

    public List<Digest> listCustomersWithWork(Digest first, Digest last) {
        return List.copyOf(customersWithWork.subSet(first, true, last, true));
    }

    public void removeHeader(Customer customer) {
        putWork(customer, null);
        quarantinedCustomers.remove(customer.getDigest());
        customer.setPresent(false);
        customerCount--;
    }

    /** Sets the customer's header. It is not evicted while the customer has unsaved changes. Its placement shares no array. */
    public void putHeader(Customer customer, HeaderView header) {
        if (!customer.isPresent()) {
            indexQuarantine(customer, header.getPlacement());
            customer.setPresent(true);
            customerCount++;
        }
        customer.generation = header.getGeneration();
        customer.sequence = header.getSequence();
        customer.version = header.getVersion();
        customer.watermarkMillis = header.getWatermarkMillis();
        customer.latestRequestMillis = header.getLatestRequestMillis();
        customer.requestOffsetMillis = header.getRequestOffsetMillis();
        customer.clockReading = header.getClockReading();
        customer.commitTime = header.getCommitTime();
        putWork(customer, header.getWork());
        customer.setHasUnfinishedMoves(header.hasUnfinishedMoves());
        customer.setHasPlacement(header.hasPlacement());
        if (!Objects.equals(header.getPlacement(), customer.placement)) {
            indexQuarantine(customer, header.getPlacement());
            putPlacement(customer, header.getPlacement());
        }
    }

    private void indexQuarantine(Customer customer, Placement placement) {
        if (Quarantine.isQuarantined(placement)) {
            quarantinedCustomers.put(
                    customer.getDigest(), Quarantine.describeCustomer(customer.getDigest(), placement));
        } else if (!quarantinedCustomers.isEmpty()) {
            quarantinedCustomers.remove(customer.getDigest());
        }
    }

    private static HeaderView copyHeader(Customer customer, HeaderView target) {
        return target.setGeneration(customer.generation)
                .setSequence(customer.sequence)
                .setVersion(customer.version)
                .setWatermarkMillis(customer.watermarkMillis)
                .setLatestRequestMillis(customer.latestRequestMillis)
                .setRequestOffsetMillis(customer.requestOffsetMillis)
                .setClockReading(customer.clockReading)
                .setCommitTime(customer.commitTime)
                .setWork(customer.work)
                .setHasUnfinishedMoves(customer.hasUnfinishedMoves())
                .setPlacement(customer.hasPlacement() ? customer.placement : null);
    }

    private void putWork(Customer customer, @Nullable Work work) {
        if (work != null) {
            if (customer.work == null) {
                customersWithWork.add(customer.getDigest());
            }
            customer.work = work;
        } else if (customer.work != null) {
            customersWithWork.remove(customer.getDigest());
            customer.work = null;
        }
    }

    private void putPlacement(Customer customer, Placement placement) {
        Placement shared = findSharedPlacement(placement);
        if (shared == null
                && isShareable(placement)
                && sharedPlacements.size()
                        < Math.min(capacityBytes / CACHE_BYTES_PER_PLACEMENT, MAX_SHARED_PLACEMENTS)) {
            sharedPlacements.put(placement, placement);
            shared = placement;
        }
        customer.placement = shared != null ? shared : placement;
        chargedBytes -= Objects.requireNonNullElse(evictionQueue.remove(customer), 0);
        if (shared == null) {
            int byteCount = placement.getSerializedSize() + CACHE_BYTES_PER_PLACEMENT * (1 + placement.getMovesCount());
            evictionQueue.put(customer, byteCount);
            chargedBytes += byteCount;
            // A second attempt makes up for the customers that could not be evicted earlier.
            evictOldest();
            evictOldest();
        }
    }

    /** Evicts placements until they fit, or until the oldest one is unsaved. That one becomes the newest. */
    private void evictOldest() {
        while (chargedBytes > capacityBytes) {
            Map.Entry<Customer, Integer> oldest = evictionQueue.pollFirstEntry();
            Customer customer = oldest.getKey();
            if (customer.hasPendingChanges() || customer.flushing != null) {
                evictionQueue.put(customer, oldest.getValue());
                return;
            }
            chargedBytes -= oldest.getValue();
            customer.placement = null;
        }
    }

    private @Nullable Placement findSharedPlacement(Placement placement) {
        return isShareable(placement) ? sharedPlacements.get(placement) : null;
    }

    private static boolean isShareable(Placement placement) {
        return placement.getMovesCount() == 0 && placement.getStream() == 0 && !placement.hasCreation();
    }
}
