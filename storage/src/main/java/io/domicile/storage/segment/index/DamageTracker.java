package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.Segment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds, on the shard's thread, the damaged customers, and the segments that the cleaner must reclaim because their
 * footer or its parity is not intact, or a block is unreadable. A damaged customer keeps its extents: the fault may be
 * transient, and another replica may be damaged too.
 */
public final class DamageTracker {
    private final CustomerIndex index;
    private final SalvageReader salvageReader;
    private final HeaderCache headerCache;
    private final ChangeBuffer buffer;
    private final NavigableSet<Digest> damagedDigests = new TreeSet<>();

    /** The damaged customers whose intact blocks may be outdated. */
    private final Set<Digest> outdatedDigests = new TreeSet<>();

    private final Set<Segment> damagedSegments = new LinkedHashSet<>();

    /** Their footers are intact, so nothing waits for their rewrite. After an upgrade they can be the whole store. */
    private final Set<Segment> segmentsToRewrite = new LinkedHashSet<>();

    private final LongArrayList repairedExtents = new LongArrayList();

    public DamageTracker(
            CustomerIndex index, SalvageReader salvageReader, HeaderCache headerCache, ChangeBuffer buffer) {
        this.index = index;
        this.salvageReader = salvageReader;
        this.headerCache = headerCache;
        this.buffer = buffer;
    }

    public boolean isDamaged(long digestHigh, long digestLow) {
        return !damagedDigests.isEmpty() && damagedDigests.contains(new Digest(digestHigh, digestLow));
    }

    public List<Digest> listCustomers(Digest first, Digest last, int limit) {
        if (damagedDigests.isEmpty()) {
            return List.of();
        }
        return damagedDigests.subSet(first, true, last, true).stream()
                .limit(limit)
                .toList();
    }

    /** Sets the mark in memory. The caller makes it durable. */
    public void setDamaged(Customer customer, boolean mayLackChanges) {
        customer.setDamaged(true);
        damagedDigests.add(customer.getDigest());
        if (mayLackChanges) {
            outdatedDigests.add(customer.getDigest());
        }
    }

    /** Returns whether the customer is damaged in a way that no checksum shows. */
    public boolean mayLackChanges(Customer customer) {
        return customer.isDamaged() && outdatedDigests.contains(customer.getDigest());
    }

    /** Clears the mark. The caller has the replaced extents purged, and the cleaner overwrites the dead data around them. */
    public void markRepaired(Customer customer) {
        customer.setDamaged(false);
        damagedDigests.remove(customer.getDigest());
        outdatedDigests.remove(customer.getDigest());
        repairedExtents.addElements(repairedExtents.size(), customer.extents);
    }

    public void markCustomer(Customer customer) {
        if (index.isVisible(customer) && !customer.isDamaged()) {
            queueDescriptor(customer);
            setDamaged(customer, /* mayLackChanges= */ false);
        }
    }

    /** Marks a customer whose records do not match its header, although their checksums may be valid. */
    public void markOutdated(Customer customer) {
        if (index.isVisible(customer) && !mayLackChanges(customer)) {
            queueDescriptor(customer);
            setDamaged(customer, /* mayLackChanges= */ true);
        }
    }

    /** Marks a customer whose extents a step found damaged, unless a newer change has replaced them all. */
    public void markExtents(Customer customer) {
        if (customer.pending == null || !customer.pending.cleared) {
            markCustomer(customer);
        }
    }

    /** Makes the customer's next flush write a descriptor from memory. */
    public void queueDescriptor(Customer customer) {
        HeaderView header = customer.isPresent() ? headerCache.readHeader(customer, salvageReader) : null;
        buffer.markPending(customer);
        if (header != null) {
            headerCache.putHeader(customer, header);
        }
    }

    public void markSegment(Segment segment) {
        damagedSegments.add(segment);
    }

    public void markMissingParity(Segment segment) {
        segmentsToRewrite.add(segment);
    }

    /** Returns a damaged segment that the cleaner can reclaim now. No step may be in progress. */
    public @Nullable Segment findReclaimableSegment() {
        return findUnpinnedSegment(damagedSegments);
    }

    /** Does the same as {@link #findReclaimableSegment} for the segments whose footers are intact. */
    public @Nullable Segment findSegmentToRewrite(SegmentLog log) {
        while (!repairedExtents.isEmpty()) {
            Segment segment = log.findSegment(repairedExtents.popLong());
            if (segment != null) {
                segmentsToRewrite.add(segment);
            }
        }
        return findUnpinnedSegment(segmentsToRewrite);
    }

    public boolean isMarked(Segment segment) {
        return damagedSegments.contains(segment) || segmentsToRewrite.contains(segment);
    }

    public void forgetSegment(Segment segment) {
        damagedSegments.remove(segment);
        segmentsToRewrite.remove(segment);
    }

    private static @Nullable Segment findUnpinnedSegment(Set<Segment> segments) {
        for (Segment segment : segments) {
            if (segment.pinCount == 0) {
                return segment;
            }
        }
        return null;
    }
}
