package io.domicile.core.partition;

import com.google.protobuf.ByteString;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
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
    private final HeaderView header = new HeaderView();
    private long digestHigh;
    private long digestLow;
    private Partition partition;
    private RaftGroup group;
    private Leader leader;
    private Customers customers;
    private @Nullable CustomerHeader appliedHeader;

    /** No replica has intact records, so an erasure must be evaluated without the stored results. */
    private boolean recordsLost;

    private Proposals.@Nullable PendingCustomer pending;

    /** The time of this call, or 0 until {@link #getClockReading} takes it. */
    private long clockReading;

    private long watermarkMillis;

    @SuppressWarnings("NullAway.Init") // The router calls readState and tryAcquire before it passes the object on.
    OwnedCustomer() {}

    /** Points this reusable object at a customer's applied state. */
    void readState(long newDigestHigh, long newDigestLow, Partition newPartition, Customers newCustomers) {
        digestHigh = newDigestHigh;
        digestLow = newDigestLow;
        partition = newPartition;
        customers = newCustomers;
        customers.readHeader(digestHigh, digestLow, header);
        group = partition.getGroups().get(header.getPlacement().getHome());
        appliedHeader = null;
        recordsLost = false;
        clockReading = 0;
    }

    /** Returns false while a change of the customer's placement is pending, or any of its changes is held. */
    boolean tryAcquire(Leader confirmedLeader) {
        leader = confirmedLeader;
        Digest digest = getDigest();
        pending = partition.getProposals(group).find(digest);
        return (pending == null || !pending.changesPlacement) && !partition.isHeld(digest);
    }

    void setRecordsLost(boolean lost) {
        recordsLost = lost;
    }

    /** Drops the reference to the pending changes, which hold contents. */
    void releaseProposals() {
        pending = null;
    }

    public Digest getDigest() {
        return new Digest(digestHigh, digestLow);
    }

    public long getDigestHigh() {
        return digestHigh;
    }

    public long getDigestLow() {
        return digestLow;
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
        return header.getPlacement();
    }

    /** Returns the applied header, which the caller must not modify. */
    public HeaderView getHeader() {
        return header;
    }

    /** Returns {@link #getHeader} as a message. */
    public CustomerHeader getAppliedHeader() {
        if (appliedHeader == null) {
            appliedHeader = header.toMessage();
        }
        return appliedHeader;
    }

    /** Returns the header as of the last proposal. */
    public CustomerHeader getLatestHeader() {
        return pending != null ? pending.header : getAppliedHeader();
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
            if (Customers.isResident(getPlacement())) {
                watermarkMillis += clock.measureElapsedMillis(latest.getClockReading(), clockReading);
            }
        }
    }

    public @Nullable StoredRecord getAppliedRecord(ByteString key) {
        return recordsLost ? null : customers.getStore().getRecord(getDigest(), key);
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

    /** Points {@code target} at the record as of the last proposal until the next read, or returns false. */
    public boolean readLatestRecord(Slice key, RecordView target) {
        StoredRecord mutation = pending != null ? pending.findRecord(key.toByteString()) : null;
        if (mutation != null) {
            target.readFields(new ProtoReader().wrap(new Slice().wrap(mutation.toByteArray())));
        } else if (recordsLost || !customers.getStore().readRecord(digestHigh, digestLow, key, target)) {
            return false;
        }
        return !target.isDeleted()
                && (target.getExpiresAtMillis() == 0 || target.getExpiresAtMillis() > getWatermarkMillis());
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
                .setDigestHigh(digestHigh)
                .setDigestLow(digestLow)
                .setHeader(latest.toBuilder()
                        .clearPlacement()
                        .setSequence(latest.getSequence() + 1)
                        .setWatermarkMillis(getWatermarkMillis())
                        .setClockReading(getClockReading()));
    }

    public void propose(Change.Builder builder, Completion completion) {
        Change change = builder.build();
        CustomerHeader header = change.getHeader();
        boolean raisesGeneration = header.getGeneration() != getHeader().getGeneration();
        if ((raisesGeneration && !change.getClear()) || (change.getClear() && !header.hasPlacement())) {
            throw new IllegalStateException("a new generation needs clear, and clear needs a placement");
        }
        List<StoredRecord> mutations = change.getMutationsList();
        long index = leader.propose(PartitionEntry.encodeChange(leader.getTerm(), change));
        partition.getProposals(group).add(index, getDigest(), header, header.hasPlacement(), mutations, completion);
    }
}
