package io.domicile.core.replica;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.time.LocalClock;
import io.domicile.storage.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;

/** Reads the backlogs of a shard's leaders from its write-ahead log, normally with one {@link BacklogScan} per receiving node. */
public final class BacklogReader {
    /** After this time, the groups that wait behind a follower that accepts no entries get a scan of their own. */
    private static final long BLOCKED_SCAN_TIMEOUT_MILLIS = 1_000;

    private static final int MAX_SCANS_PER_NODE = 4;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final LoopScheduler scheduler;
    private final WriteAheadLog log;
    private final List<BacklogScan> scans = new ArrayList<>();

    public BacklogReader(
            ShardSettings settings, LocalClock clock, Counters counters, LoopScheduler scheduler, WriteAheadLog log) {
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.scheduler = scheduler;
        this.log = log;
    }

    public void tick() {
        scans.removeIf(BacklogScan::isFinished);
        for (BacklogScan scan : List.copyOf(scans)) {
            if (scans.stream()
                            .filter(other -> other.getNodeId() == scan.getNodeId())
                            .count()
                    < MAX_SCANS_PER_NODE) {
                splitScan(scan);
            }
        }
    }

    long getRetainedPosition() {
        return log.getRetainedPosition();
    }

    void addTarget(BacklogScan.Target target) {
        int nodeId = target.buffer().getNodeId();
        for (BacklogScan scan : scans.reversed()) {
            if (scan.getNodeId() == nodeId && scan.tryAddTarget(target)) {
                return;
            }
        }
        createScan(nodeId).tryAddTarget(target);
    }

    /** Runs {@code action} once no read buffer holds bytes that were read from the log before this call, perhaps at once. */
    void runAfterPresentReads(Runnable action) {
        Runnable chain = action;
        for (BacklogScan scan : scans) {
            Runnable next = chain;
            chain = () -> scan.runAfterBatch(next);
        }
        chain.run();
    }

    private void splitScan(BacklogScan scan) {
        List<BacklogScan.Target> blocked = scan.removeBlockedTargets(BLOCKED_SCAN_TIMEOUT_MILLIS);
        if (!blocked.isEmpty()) {
            counters.count(Counter.BACKLOG_SCANS_SPLIT);
            blocked.forEach(createScan(scan.getNodeId())::tryAddTarget);
        }
    }

    private BacklogScan createScan(int nodeId) {
        scans.add(new BacklogScan(nodeId, settings, clock, counters, scheduler, log));
        return scans.getLast();
    }
}
