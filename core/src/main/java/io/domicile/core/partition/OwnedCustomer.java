package io.domicile.core.partition;

import com.google.protobuf.ByteString;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right to read a customer and to propose one change to it. The {@link Router} grants it to the confirmed leader of
 * the owning group, for the current call only. The placement is committed, because no change to it is pending.
 */
public final class OwnedCustomer {
    private final Digest digest;
    private final Partition partition;
    private final RaftGroup group;
    private final Leader leader;
    private final Customers customers;
    private final CustomerHeader appliedHeader;
    /** No replica has intact records, so an erasure must be evaluated without the stored results. */
    private final boolean recordsLost;

    private final Proposals.@Nullable PendingCustomer pending;

    /** The time of this call, or 0 until {@link #getClockReading} takes it. */
    private long clockReading;

    private long watermarkMillis;

    OwnedCustomer(
            Digest digest,
            Partition partition,
            Leader leader,
            Customers customers,
            CustomerHeader header,
            boolean recordsLost) {
        this.recordsLost = recordsLost;
        this.digest = digest;
        this.partition = partition;
        this.leader = leader;
        this.customers = customers;
        group = partition.getOwner(header);
        appliedHeader = header;
        pending = partition.getProposals(group).find(digest);
    }

    public Digest getDigest() {
        return digest;
    }

    public Partition getPartition() {
        return partition;
    }

    public RaftGroup getGroup() {
        return group;
    }

    public Leader getLeader() {
        return leader;
    }

    public Placement getPlacement() {
        return appliedHeader.getPlacement();
    }

    public CustomerHeader getAppliedHeader() {
        return appliedHeader;
    }

    /** Returns the header as of the last proposal. */
    public CustomerHeader getLatestHeader() {
        return pending != null ? pending.header : appliedHeader;
    }

    /** Returns the time of this call on the shard's {@link SteadyClock}. */
    public long getClockReading() {
        readClock();
        return clockReading;
    }

    /** Returns the watermark at the time of this call. */
    public long getWatermarkMillis() {
        readClock();
        return watermarkMillis;
    }

    /** The watermark runs only where the customer resides, so no time counts in two jurisdictions. */
    private void readClock() {
        if (clockReading == 0) {
            SteadyClock clock = customers.getSteadyClock();
            CustomerHeader latest = getLatestHeader();
            clockReading = clock.getReading();
            watermarkMillis = latest.getWatermarkMillis();
            if (Customers.isResident(appliedHeader)) {
                watermarkMillis += clock.measureElapsedMillis(latest.getClockReading(), clockReading);
            }
        }
    }

    public @Nullable StoredRecord getAppliedRecord(ByteString key) {
        return recordsLost ? null : customers.getStore().getRecord(digest, key);
    }

    /** Returns the record as of the last proposal. */
    public @Nullable StoredRecord getLatestRecord(ByteString key) {
        StoredRecord record = pending != null ? pending.findRecord(key) : null;
        if (record == null) {
            record = getAppliedRecord(key);
        }
        return record == null || record.getDeleted() || Customers.isExpired(record, getWatermarkMillis())
                ? null
                : record;
    }

    /** Returns whether this shard and a quorum of the owning group have disk space for a change with contents. */
    public boolean admitsContents() {
        return partition.getFreeSpace().admitsContents(group.getMembership());
    }

    /** Returns whether too few reachable voters have space, so that no other leader would admit contents either. */
    public boolean isSpaceExhausted() {
        return partition.getFreeSpace().isExhausted(group.getMembership());
    }

    /** Returns the number of proposals that the owning group has in flight. */
    public int countGroupProposals() {
        return partition.getProposals(group).getSize();
    }

    /** Completes once the state that {@link #getLatestRecord} showed is committed. */
    public void awaitPending(Completion completion) {
        if (pending == null) {
            completion.complete(true);
        } else {
            pending.addCompletion(completion);
        }
    }

    /** Starts the next change: its header is the latest one with the next sequence number, the present time and no placement. */
    public Change.Builder createChange() {
        CustomerHeader latest = getLatestHeader();
        return Change.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(latest.toBuilder()
                        .clearPlacement()
                        .setSequence(latest.getSequence() + 1)
                        .setWatermarkMillis(getWatermarkMillis())
                        .setClockReading(getClockReading()));
    }

    public void propose(Change.Builder builder, Completion completion) {
        Change change = builder.build();
        CustomerHeader header = change.getHeader();
        boolean raisesGeneration = header.getGeneration() != appliedHeader.getGeneration();
        if ((raisesGeneration && !change.getClear()) || (change.getClear() && !header.hasPlacement())) {
            throw new IllegalStateException("a new generation needs clear, and clear needs a placement");
        }
        List<StoredRecord> mutations = change.getMutationsList();
        long index = leader.propose(PartitionEntry.encodeChange(leader.getTerm(), change));
        partition.getProposals(group).add(index, digest, header, header.hasPlacement(), mutations, completion);
    }
}
