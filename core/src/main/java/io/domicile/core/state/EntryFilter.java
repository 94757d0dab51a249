package io.domicile.core.state;

import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import org.jspecify.annotations.Nullable;

/** Keeps the contents of customers who do not reside here out of a partition's logs. */
public final class EntryFilter {
    private final Counters counters;
    private final Customers customers;
    private final HeaderView storedHeader = new HeaderView();

    public EntryFilter(Counters counters, Customers customers) {
        this.counters = counters;
        this.customers = customers;
    }

    /** Returns a copy of {@code entry} without its contents if a tombstone covers them, and otherwise null. */
    @Nullable
    public PartitionEntry filterErased(PartitionEntry entry) {
        ChangeView change = entry.getChange();
        if (!entry.hasContents()
                || change.getHeader().getGeneration()
                        >= readStoredHeader(change).getGeneration()) {
            return null;
        }
        counters.count(Counter.ENTRIES_SCRUBBED);
        return entry.copyWithoutContents();
    }

    /** Returns whether {@code entry} has lost its contents although no tombstone covers them. */
    public boolean lacksLiveContents(PartitionEntry entry) {
        ChangeView change = entry.getChange();
        return entry.hasChange()
                && change.isScrubbed()
                && change.getHeader().getGeneration()
                        >= readStoredHeader(change).getGeneration();
    }

    /** No header here records a chunk that was never committed, and a recovery can make its source forget the move. */
    public boolean needsPurgeIfDiscarded(PartitionEntry entry) {
        return entry.hasContents()
                && !Customers.isResident(readStoredHeader(entry.getChange()).getPlacement());
    }

    private HeaderView readStoredHeader(ChangeView change) {
        customers.readHeader(change.getDigestHigh(), change.getDigestLow(), storedHeader);
        return storedHeader;
    }
}
