package io.domicile.core.partition;

import io.domicile.core.peer.Peers;
import io.domicile.core.raft.PersistentState;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.LogBase;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Saves the store and truncates the write-ahead log, one cycle at a time. A cycle rolls the log and copies the entries
 * that are not applied into the new segment, so a group that cannot commit never delays truncation. Those entries were
 * scrubbed in memory, so a cycle that purges also removes every erased content from the log.
 */
public final class Checkpointer {
    /** Requests within this time share one cycle. */
    private static final long MIN_INTERVAL_MILLIS = 900;

    private record NotedBase(PersistentState state, LogBase base) {}

    private final ShardContext context;
    private final Partitions partitions;
    private final Peers peers;
    private final WriteAheadLog log;
    private final RecordStore store;
    private final List<Runnable> waiters = new ArrayList<>();
    private boolean purgeRequested;
    private boolean running;
    private long nextCycleMillis;

    public Checkpointer(ShardContext context, Partitions partitions, Peers peers) {
        this.peers = peers;
        this.context = context;
        this.partitions = partitions;
        log = context.getHost().log();
        store = context.getHost().store();
    }

    /** Runs {@code onDurable} once the store's present state is durable. */
    public void requestCheckpoint(Runnable onDurable) {
        waiters.add(onDurable);
    }

    public void requestPurge() {
        purgeRequested = true;
    }

    /** Runs {@code onErased} once no file holds contents that the present tombstones cover. */
    public void requestPurge(Runnable onErased) {
        requestPurge();
        waiters.add(onErased);
    }

    public void tick() {
        if (running) {
            return;
        }
        long threshold = context.getSettings().checkpointBytes();
        boolean requested = purgeRequested || !waiters.isEmpty() || !log.hasCapacity();
        boolean intervalPassed = context.getNowMillis() >= nextCycleMillis;
        if (store.getDirtyBytes() >= threshold || (intervalPassed && (requested || log.getSizeBytes() >= threshold))) {
            startCycle();
        }
    }

    private void startCycle() {
        running = true;
        nextCycleMillis = context.getNowMillis() + MIN_INTERVAL_MILLIS;
        List<Runnable> cycleWaiters = List.copyOf(waiters);
        waiters.clear();
        long firstKeptPosition = log.roll();
        List<NotedBase> bases = new ArrayList<>();
        for (Partition partition : partitions.getAll()) {
            for (RaftGroup group : partition.getGroups()) {
                LogBase base = group.getState().describeBase(partition.getAppliedIndex(group));
                group.getState().rewriteAfter(base);
                bases.add(new NotedBase(group.getState(), base));
            }
        }
        peers.persistDisks();
        Runnable onSaved = () -> {
            bases.forEach(noted -> noted.state().persistBase(noted.base()));
            log.truncate(firstKeptPosition, () -> {
                running = false;
                cycleWaiters.forEach(Runnable::run);
            });
        };
        context.count(Counter.CHECKPOINTS);
        if (purgeRequested) {
            purgeRequested = false;
            context.count(Counter.PURGES);
            store.purge(onSaved);
        } else {
            store.checkpoint(onSaved);
        }
    }
}
