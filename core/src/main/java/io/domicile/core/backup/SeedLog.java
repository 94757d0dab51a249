package io.domicile.core.backup;

import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.IncarnationState;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.StoreCommit;
import io.domicile.protocol.wire.Trust;
import io.domicile.protocol.wire.Voter;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The write-ahead log of a seeded shard. Its first record marks the disk as a seed. Its groups get a base only once the store is
 * complete, so an interrupted seed can lead no recovery.
 */
final class SeedLog {
    /** An empty replica is behind this base, and so merges the store. */
    private static final long BASE_INDEX = 1;

    private static final long BASE_TERM = 1;

    private final WriteAheadLog log;
    private final RecordStore store;
    private final long time;
    private final long checksum;
    private StoreCommit lastCommit = StoreCommit.getDefaultInstance();
    private long earlierSeedTime;
    private long earlierChecksum;
    private boolean hasState;

    /** Replays {@code log}. Throws {@link BackupException} unless the shard is empty, or has only a seed of the same {@code time}. */
    SeedLog(WriteAheadLog log, RecordStore store, long time, long checksum) {
        this.checksum = checksum;
        this.log = log;
        this.store = store;
        this.time = time;
        log.replay(record -> replayRecord(Slice.copyOf(record).parseMessage(LogRecord.parser())));
        if (log.isDamaged() || store.isDamaged()) {
            throw createRefusal("is damaged");
        } else if (earlierSeedTime != time && (hasState || store.getCustomerCount() > 0)) {
            throw createRefusal(earlierSeedTime == 0 ? "has data" : "has a seed of another time");
        } else if (earlierChecksum != 0 && earlierChecksum != checksum && store.getCustomerCount() > 0) {
            throw createRefusal("has a seed from another agent, or with other states");
        }
        store.requireCommitNumber(
                lastCommit.getCommitNumber(), Math.max(lastCommit.getHighestCommitNumber(), store.getCommitNumber()));
    }

    private static BackupException createRefusal(String finding) {
        return new BackupException(
                FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                "the data directory " + finding + "; nothing was changed, and a seed needs an empty one");
    }

    private void replayRecord(LogRecord record) {
        hasState |= record.hasEntry() || record.getBase().getIndex() > 0;
        earlierSeedTime = record.hasIncarnations() ? record.getIncarnations().getSeedTime() : earlierSeedTime;
        earlierChecksum = record.hasIncarnations() ? record.getIncarnations().getSeedChecksum() : earlierChecksum;
        lastCommit = record.hasStoreCommit() ? record.getStoreCommit() : lastCommit;
    }

    /** The incarnation stays 0, so that the disk of any real recovery outranks the seed. */
    void appendMark(int highestIncarnation) {
        appendRecord(LogRecord.newBuilder()
                .setIncarnations(IncarnationState.newBuilder()
                        .setSeedTime(time)
                        .setSeedChecksum(checksum)
                        .setHighest(highestIncarnation)
                        .setNewestWriteMillis(time / 1000)));
    }

    /** Follows the store's last checkpoint. {@code hybridTime} is at least every commit time in the store. */
    void appendCommit(long hybridTime) {
        appendRecord(LogRecord.newBuilder().setHybridTime(hybridTime));
        appendRecord(LogRecord.newBuilder()
                .setStoreCommit(StoreCommit.newBuilder()
                        .setCommitNumber(store.getCommitNumber())
                        .setHighestCommitNumber(Math.max(lastCommit.getHighestCommitNumber(), store.getCommitNumber()))
                        .setLogPosition(log.getLastPosition())));
    }

    /** Gives the three groups of a partition an empty log. {@code local} is one of its {@code replicas}. */
    void appendGroups(
            int partition, Topology.Replica local, List<Topology.Replica> replicas, Collection<Holder> retiredDisks) {
        LogBase.Builder base =
                LogBase.newBuilder().setIndex(BASE_INDEX).setTerm(BASE_TERM).setReset(true);
        base.getMembershipBuilder().setVersion(1);
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            Topology.Replica voter = findNewestReplica(replicas, region);
            base.getMembershipBuilder()
                    .addVoters(Voter.newBuilder()
                            .setReplicaId(voter.id())
                            .setNodeId(voter.nodeId())
                            .setRegion(region));
            // Disk 0 is the placeholder for all earlier disks of the node.
            base.addHolders(Holder.newBuilder().setNodeId(voter.nodeId()));
        }
        base.addAllHolders(retiredDisks);
        for (int home = 0; home < Topology.REGION_COUNT; home++) {
            LogRecord.Builder record = LogRecord.newBuilder()
                    .setPartition(partition)
                    .setReplicaId(local.id())
                    .setHome(home);
            appendRecord(record.setHardState(
                    HardState.newBuilder().setTerm(BASE_TERM).setTrust(Trust.TRUST_OLD)));
            appendRecord(record.setBase(base));
        }
    }

    private static Topology.Replica findNewestReplica(List<Topology.Replica> replicas, int region) {
        return replicas.stream()
                .filter(replica -> replica.region() == region)
                .max(Comparator.comparingInt(Topology.Replica::id))
                .orElseThrow();
    }

    /** Starts the sync of the appended records, and returns whether they are all durable. */
    boolean flushRecords() {
        log.flush();
        return log.getDurablePosition() >= log.getLastPosition();
    }

    private void appendRecord(LogRecord.Builder record) {
        log.append(new Slice().wrap(record.build().toByteArray()));
    }
}
