package io.domicile.core.replica;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.time.LocalClock;
import io.domicile.storage.RecordStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the store keep its deletion markers while another replica is behind, so that a merge can send it deltas. */
public final class MarkerRetention {
    /** A longer absence may end in full copies. */
    private static final long MAX_RETENTION_MILLIS = 30 * 60_000;

    /** A replica is behind if it has been silent since the previous check, or lacks an entry that was committed then. */
    private static final long CHECK_INTERVAL_MILLIS = 200;

    private record Sample(RaftGroup group, long commitIndex) {}

    private final LocalClock clock;
    private final RecordStore store;
    private final Partitions partitions;
    private @Nullable List<Sample> samples;
    private long nextCheckMillis;
    private long retainUntilMillis;

    /** A shard that starts does not know the other replicas' positions, so it retains the markers. */
    public MarkerRetention(LocalClock clock, RecordStore store, Partitions partitions) {
        this.clock = clock;
        this.store = store;
        this.partitions = partitions;
        retainUntilMillis = clock.getNowMillis() + MAX_RETENTION_MILLIS;
        store.setRetainsDeletions(true);
    }

    public void tick() {
        long nowMillis = clock.getNowMillis();
        if (nowMillis < nextCheckMillis) {
            return;
        }
        nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
        boolean isReplicaBehind = samples == null
                || hasSilentReplica()
                || samples.stream().anyMatch(sample -> sample.group.getReplicatedIndex() < sample.commitIndex);
        if (!isReplicaBehind) {
            retainUntilMillis = nowMillis + MAX_RETENTION_MILLIS;
        }
        store.setRetainsDeletions(isReplicaBehind && nowMillis < retainUntilMillis);
        samples = partitions.getActiveGroups().stream()
                .map(group -> new Sample(group, group.getCommitIndex()))
                .toList();
    }

    private boolean hasSilentReplica() {
        return partitions.listPeers().stream().anyMatch(peer -> peer.getSilenceMillis() > CHECK_INTERVAL_MILLIS);
    }
}
