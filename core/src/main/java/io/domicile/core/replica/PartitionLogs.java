package io.domicile.core.replica;

import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.state.PartitionApplier;
import io.domicile.core.state.PartitionEntry;
import io.domicile.core.state.Proposals;
import io.domicile.core.state.RecentChanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Tick;
import java.util.List;

/** Passes the committed entries of a partition's three logs to its applier, and completes their proposals. */
public final class PartitionLogs {
    private static final int COMPACTIONS_PER_RETAINED_LOG = 16;

    private final PartitionApplier applier;
    private final ClosedTimes closedTimes;
    private final RecentChanges recentChanges = new RecentChanges();
    private final EntryPrefetcher prefetcher;
    private final Runnable logCompaction;

    /** The applied entries of one batch after which the log is compacted. */
    private final long compactionBytes;

    private final Proposals[] proposals = new Proposals[Topology.REGION_COUNT];

    /** By home: the last entry that was applied, skipped or held. */
    private final long[] processedIndexes = new long[Topology.REGION_COUNT];

    /** By home: the last entry that {@link #announceEntries} has passed. */
    private final long[] announcedIndexes = new long[Topology.REGION_COUNT];

    private final PartitionEntry entryView = new PartitionEntry();
    private final Slice entryBytes = new Slice();

    PartitionLogs(
            List<RaftGroup> groups,
            PartitionApplier applier,
            ClosedTimes closedTimes,
            EntryPrefetcher prefetcher,
            long retainedLogBytes,
            Runnable logCompaction) {
        this.applier = applier;
        this.closedTimes = closedTimes;
        this.prefetcher = prefetcher;
        this.logCompaction = logCompaction;
        compactionBytes = retainedLogBytes / COMPACTIONS_PER_RETAINED_LOG;
        for (RaftGroup group : groups) {
            proposals[group.getHome()] =
                    new Proposals(entryIndex -> readEntry(group, entryIndex).getChange(), applier.getWaitList()::wake);
        }
    }

    RecentChanges getRecentChanges() {
        return recentChanges;
    }

    public Proposals getProposals(RaftGroup group) {
        return proposals[group.getHome()];
    }

    /** Returns a view for a proposal, which is valid until the partition reads or applies an entry. */
    public PartitionEntry getEntryView() {
        return entryView;
    }

    public long getProcessedIndex(RaftGroup group) {
        return Math.max(processedIndexes[group.getHome()], group.getBaseIndex());
    }

    /** Returns the commit time of the first change of {@code group} that is not processed yet, or {@link Long#MAX_VALUE}. */
    long findFirstPendingTime(RaftGroup group) {
        for (long entryIndex = getProcessedIndex(group) + 1; entryIndex <= group.getLastIndex(); entryIndex++) {
            PartitionEntry entry = new PartitionEntry().wrap(group.readEntry(entryIndex, new Slice()));
            if (entry.hasChange()) {
                return entry.getCommitTime();
            }
        }
        return Long.MAX_VALUE;
    }

    void applyCommitted(RaftGroup group) {
        int home = group.getHome();
        processedIndexes[home] = getProcessedIndex(group);
        long appliedBytes = 0;

        while (processedIndexes[home] < group.getCommitIndex()) {
            if (processedIndexes[home] >= announcedIndexes[home]) {
                announceEntries(group);
                prefetcher.prefetchEntries();
            }
            long entryIndex = ++processedIndexes[home];
            PartitionEntry entry = readEntry(group, entryIndex);
            appliedBytes += entry.getSizeBytes();
            recentChanges.addEntry(home, entryIndex, entry);
            Tick tick = entry.getTick();
            if (tick != null) {
                closedTimes.addTick(home, entryIndex, tick);
            } else if (entry.hasChange()) {
                processChange(group, entryIndex, entry.getChange());
            }
            proposals[home].complete(entryIndex);
            if (appliedBytes > compactionBytes) {
                // After a start, one batch is the whole log. The store copies it, and two copies may not fit in memory.
                logCompaction.run();
                appliedBytes = 0;
            }
        }
        entryView.clear();
        entryBytes.clear();
    }

    /** Adds the next batch of committed entries to the prefetcher. */
    void announceEntries(RaftGroup group) {
        int home = group.getHome();
        long processedIndex = getProcessedIndex(group);
        long lastIndex = Math.min(group.getCommitIndex(), processedIndex + EntryPrefetcher.BATCH_ENTRY_COUNT);
        prefetcher.addEntries(group, Math.max(processedIndex, announcedIndexes[home]), lastIndex);
        announcedIndexes[home] = lastIndex;
    }

    private PartitionEntry readEntry(RaftGroup group, long entryIndex) {
        return entryView.wrap(group.readEntry(entryIndex, entryBytes));
    }

    private void processChange(RaftGroup group, long entryIndex, ChangeView change) {
        boolean changesPlacement = change.getHeader().hasPlacement();
        int nextHome = changesPlacement ? change.getHeader().getPlacement().getHome() : group.getHome();
        if (nextHome != group.getHome() && getProposals(group).startsAt(entryIndex)) {
            proposals[nextHome]
                    .getSequenceOffsets()
                    .observeRelease(change.getHeader().getClockReading());
        }
        applier.processChange(change, group.getHome(), entryIndex);
        Leader leader = group.getLeader();
        if (leader != null && changesPlacement) {
            // The next owner, and every holder that must erase, waits for this commit.
            leader.announceCommit();
        }
    }
}
