package io.domicile.core.replica;

import io.domicile.core.lease.Heartbeats;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.IndexEntry;
import io.domicile.storage.RecordStore.ReadAheadStatus;
import java.util.List;

/**
 * Caches the customers of this shard's region during a failback under heavy load, one partition after the other. It starts
 * after the first group has returned, because that group's reads show which keys to cache.
 */
public final class CachePrefill {
    private static final int STEP_CUSTOMER_COUNT = 64;

    private final LocalShard localShard;
    private final Customers customers;
    private final Heartbeats heartbeats;
    private final LoopScheduler.Task task;
    private final HeaderView header = new HeaderView();
    private Digest nextDigest = Digest.MIN;

    public CachePrefill(LocalShard localShard, LoopScheduler scheduler, Customers customers, Heartbeats heartbeats) {
        this.localShard = localShard;
        this.customers = customers;
        this.heartbeats = heartbeats;
        task = scheduler.createTask(WorkClass.CACHE_FILL, this::runStep);
    }

    public void tick() {
        if (heartbeats.needsCachePrefill()) {
            task.wakeTask();
        }
    }

    /** Returns whether the next step may follow before the next tick. */
    private boolean runStep() {
        RecordStore store = customers.getStore();
        ReadAheadStatus status = store.getReadAheadStatus();
        if (status == ReadAheadStatus.BUSY) {
            return false;
        }
        List<IndexEntry> entries = status == ReadAheadStatus.READY
                ? store.listCustomers(nextDigest, Digest.MAX, STEP_CUSTOMER_COUNT + 1)
                : List.of();
        for (IndexEntry entry : entries.subList(0, Math.min(entries.size(), STEP_CUSTOMER_COUNT))) {
            if (hasLocalHome(entry.digest())) {
                store.readCustomerAhead(entry.digest());
            }
        }
        if (entries.size() <= STEP_CUSTOMER_COUNT) {
            heartbeats.setPrefillPartition(Integer.MAX_VALUE);
            return false;
        }
        nextDigest = entries.getLast().digest();
        heartbeats.setPrefillPartition(localShard.getTopology().getPartition(nextDigest));
        return true;
    }

    private boolean hasLocalHome(Digest digest) {
        customers.readHeader(digest.high(), digest.low(), header);
        return Customers.isResident(header.getPlacement())
                && header.getPlacement().getHome() == localShard.getRegion();
    }
}
