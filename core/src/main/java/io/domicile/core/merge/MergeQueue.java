package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Checkpointer;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.Counter;
import io.domicile.protocol.wire.ListReply;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard's merges as a pipeline: one starts when the others have listed their customers, so its round trips overlap their
 * copies and checkpoints. More at once would end no sooner in all, but each would end later, and need more retained entries.
 */
final class MergeQueue {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final int MAX_RUNNING_COUNT = 2;

    /** While a quorum waits for the merges, no entries accumulate, and round trips are most of a small partition's outage. */
    private static final int MAX_URGENT_RUNNING_COUNT = 8;

    private record MergeRequest(RemoteReplica peer, Consumer<Boolean> onMerged) {}

    private record RunningMerge(Merge merge, Consumer<Boolean> onMerged) {}

    private final MergeContext context;
    private final Checkpointer checkpointer;
    private final Scheduler storeScheduler;
    private final BiFunction<Partition, RemoteReplica, Merge> mergeFactory;
    private final LinkedHashMap<Partition, MergeRequest> queuedMerges = new LinkedHashMap<>();
    private final Map<Partition, RunningMerge> runningMerges = new LinkedHashMap<>();
    private final Set<Partition> awaitingCheckpoint = new HashSet<>();

    MergeQueue(
            MergeContext context,
            Checkpointer checkpointer,
            Scheduler storeScheduler,
            BiFunction<Partition, RemoteReplica, Merge> mergeFactory) {
        this.context = context;
        this.checkpointer = checkpointer;
        this.storeScheduler = storeScheduler;
        this.mergeFactory = mergeFactory;
    }

    void addRequest(Partition partition, RemoteReplica peer, Consumer<Boolean> onMerged) {
        MergeRequest queued = queuedMerges.get(partition);
        if (queued == null ? !isRunning(partition) : !queued.peer().isReachable()) {
            partition.wake();
            queuedMerges.put(partition, new MergeRequest(peer, onMerged));
        }
    }

    boolean isQueued(Partition partition) {
        return queuedMerges.containsKey(partition);
    }

    boolean isRunning(Partition partition) {
        return runningMerges.containsKey(partition) || awaitingCheckpoint.contains(partition);
    }

    void receivePage(Partition partition, ListReply page) {
        context.counters().count(Counter.CUSTOMERS_LISTED, ListedCustomers.countEntries(page));
        RunningMerge running = runningMerges.get(partition);
        if (running != null) {
            running.merge().receivePage(page);
        }
    }

    void removePartition(Partition partition) {
        queuedMerges.remove(partition);
        awaitingCheckpoint.remove(partition);
        stopMerge(partition);
    }

    void tick() {
        while (!queuedMerges.isEmpty() && mayStartMerge()) {
            Map.Entry<Partition, MergeRequest> next = queuedMerges.pollFirstEntry();
            startMerge(next.getKey(), next.getValue());
        }
        if (!runningMerges.isEmpty()) {
            List.copyOf(runningMerges.values()).forEach(this::advanceMerge);
        }
        boolean isUnpaced = !runningMerges.isEmpty() && (!context.health().isBusy() || hasUrgentMerge());
        storeScheduler.setDebt(BackgroundWork.IMPORT, isUnpaced ? 1 : 0);
    }

    private boolean hasUrgentMerge() {
        return runningMerges.values().stream()
                .anyMatch(running -> running.merge().isUrgent());
    }

    private boolean mayStartMerge() {
        return runningMerges.size() < (hasUrgentMerge() ? MAX_URGENT_RUNNING_COUNT : MAX_RUNNING_COUNT)
                && runningMerges.values().stream()
                        .noneMatch(running ->
                                running.merge().isListing() && !running.merge().isUrgent());
    }

    private void startMerge(Partition partition, MergeRequest request) {
        if (request.peer().isReachable()) {
            LOG.info("{}: merges partition {}", context.localShard(), partition.getIndex());
            context.counters().count(Counter.MERGES_STARTED);
            runningMerges.put(
                    partition, new RunningMerge(mergeFactory.apply(partition, request.peer()), request.onMerged()));
        }
    }

    private void stopMerge(Partition partition) {
        RunningMerge running = runningMerges.remove(partition);
        if (running != null) {
            running.merge().cancelSteps();
        }
    }

    private void advanceMerge(RunningMerge running) {
        Merge merge = running.merge();
        Partition partition = merge.getPartition();
        merge.tick();
        if (merge.isCopied()) {
            stopMerge(partition);
            awaitingCheckpoint.add(partition);
            // Until a rebuilt replica is durable, the partition cannot lose another region.
            if (partition.isRecovering() || merge.isUrgent()) {
                checkpointer.requestUrgentCheckpoint(() -> finishMerge(running));
            } else {
                checkpointer.requestCheckpoint(() -> finishMerge(running));
            }
        } else if (merge.isAbandoned() || (!queuedMerges.isEmpty() && merge.isBlockedByDamage())) {
            stopMerge(partition);
        }
    }

    private void finishMerge(RunningMerge running) {
        Merge merge = running.merge();
        LOG.info(
                "{}: has merged partition {}",
                context.localShard(),
                merge.getPartition().getIndex());
        context.counters().count(Counter.MERGES_FINISHED);
        if (awaitingCheckpoint.remove(merge.getPartition())) {
            merge.raiseBases();
            running.onMerged().accept(merge.hasPeerProcessedLogs());
        }
    }
}
