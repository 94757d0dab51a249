package io.domicile.core.routing;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.AdmissionContext;
import io.domicile.core.customer.ExpiryContext;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.Floors;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.state.ChangeSizes;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Damage;
import io.domicile.core.state.PartitionEntry;
import io.domicile.core.state.Proposals;
import io.domicile.core.state.ReplacedRecordWriter;
import io.domicile.core.state.SequenceOffsets;
import io.domicile.core.state.WriteAgeWriter;
import io.domicile.core.time.MedianClock;
import io.domicile.core.time.UndecidedClockException;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Work;
import io.domicile.storage.LogPriority;
import io.domicile.storage.RecordStore;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The right to read a customer and to propose one change to it. The {@link Router} grants it to the confirmed leader of
 * the owning group, for the current call only. The placement is committed, because no change to it is pending.
 */
public final class OwnedCustomer implements AdmissionContext, ExpiryContext {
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

    private boolean recordsDamaged;

    private final HeaderView nextHeader = new HeaderView();
    private boolean hasNextHeader;
    private long nextSequenceOffset;

    /** That of the header which {@link #nextHeader} follows. */
    private long lastWriteTime;

    /** A lookup since {@link #readState} has found no proposal. */
    private boolean hasNoProposal;

    private boolean wasLastReadPending;
    private boolean needsNextStep;
    private boolean hasEffect;

    /** A heartbeat round or a write that started after the task's arrival has confirmed the leader. */
    private boolean hasQuorum;

    private boolean needsQuorum;
    private long waitedMillis;

    @SuppressWarnings("NullAway.Init") // The router calls readState and tryAcquire before it passes the object on.
    OwnedCustomer() {}

    /** Points this reusable object at a customer's applied state. */
    void readState(long newDigestHigh, long newDigestLow, Partition newPartition, Customers newCustomers) {
        digestHigh = newDigestHigh;
        digestLow = newDigestLow;
        partition = newPartition;
        customers = newCustomers;
        customers.readHeader(digestHigh, digestLow, header);
        group = partition.getGroup(header.getPlacement().getHome());
        appliedHeader = null;
        recordsDamaged = false;
        recordsLost = false;
        hasEffect = false;
        hasNextHeader = false;
        hasNoProposal = false;
    }

    /** Returns false while a change of the customer's placement is pending, or any of its changes is held. */
    boolean tryAcquire(Leader confirmedLeader) {
        leader = confirmedLeader;
        return !getProposals().hasPlacementChange(digestHigh, digestLow)
                && !(partition.hasHeldChanges() && partition.isHeld(getDigest()));
    }

    void setWaitedMillis(long newWaitedMillis) {
        waitedMillis = newWaitedMillis;
    }

    /** The records of a quarantined customer do not expire. */
    @Override
    public long getExpiryCutoffMillis() {
        MedianClock clock = getMedianClock();
        long wallMillis = clock.isDecided() ? clock.getWallMillis() : clock.getUpperWallMillis();
        return Customers.isServed(getPlacement()) ? wallMillis : 0;
    }

    /**
     * Returns the cutoff for a scan or an export: the earliest time since the task's arrival that no applied change follows. With the present
     * time, records that keep expiring would delay the task for ever.
     */
    public long getScanCutoffMillis() {
        long cutoffMillis = getExpiryCutoffMillis();
        if (cutoffMillis == 0 || waitedMillis == 0) {
            return cutoffMillis;
        }
        SteadyClock clock = customers.getSteadyClock();
        return cutoffMillis
                - Math.min(waitedMillis, clock.measureElapsedMillis(header.getClockReading(), clock.getReading()));
    }

    @Override
    public long getFirstDeadlineMillis() {
        return getNextHeader().getFirstDeadlineMillis();
    }

    @Override
    public long getTtlStartMillis() {
        if (!getMedianClock().isDecided()) {
            throw new UndecidedClockException();
        }
        return getMedianClock().getUpperWallMillis();
    }

    public MedianClock getMedianClock() {
        return customers.getHybridClock().getMedianClock();
    }

    void setDamage(@Nullable Damage damage) {
        recordsDamaged = damage != null;
        recordsLost = damage != null && damage.isUnrepairable();
    }

    @Override
    public boolean hasDamagedRecords() {
        return recordsDamaged;
    }

    @Override
    public boolean hasHeader() {
        return header.getSequence() != 0;
    }

    /** A lost customer has no records at first. */
    @Override
    public boolean hasResumableRestore() {
        return Quarantine.getReasons(getPlacement())
                        .equals(Set.of(QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE))
                && !getPlacement().hasIntactSequence()
                && getAppliedRecord(SystemKeys.CUSTOMER_ID) != null;
    }

    @Override
    public boolean hasLostRecords() {
        return recordsLost;
    }

    /** Makes a task that returns false run again as soon as the loop has time, without waiting for a change. */
    public void requestNextStep() {
        needsNextStep = true;
    }

    boolean takeStepRequest() {
        boolean wasRequested = needsNextStep;
        needsNextStep = false;
        return wasRequested;
    }

    /**
     * Returns whether the applied state is current whatever the clocks do, which a command needs for a definite answer
     * that commits nothing. Otherwise the task must return false, and runs again once a quorum has confirmed the leader.
     */
    public boolean tryConfirmByQuorum() {
        needsQuorum = !hasQuorum;
        return hasQuorum;
    }

    void setHasQuorum(boolean newHasQuorum) {
        hasQuorum = newHasQuorum;
        needsQuorum = false;
    }

    /** Returns whether {@link #tryConfirmByQuorum} has returned false in this execution. */
    public boolean needsQuorum() {
        return needsQuorum;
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

    @Override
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

    /**
     * Returns the header of the next change, which the caller must not modify: that of the last proposal, with the next
     * sequence number, the time of this call and no placement.
     */
    public HeaderView getNextHeader() {
        if (!hasNextHeader) {
            computeNextHeader(customers.getSteadyClock().getReading());
        }
        return nextHeader;
    }

    /** Permits a further change after {@link #propose}. It has the same clock reading, on which {@link #getScanCutoffMillis} depends. */
    public void advanceNextHeader() {
        computeNextHeader(getClockReading());
    }

    private void computeNextHeader(long clockReading) {
        hasNextHeader = true;
        Proposals.Proposal pending = findLastProposal();
        nextHeader.copyFrom(pending != null ? getProposals().readHeader(pending) : header);
        lastWriteTime = nextHeader.getLastWriteTime();
        SteadyClock clock = customers.getSteadyClock();
        // The watermark runs only where the customer resides, so no time counts in two jurisdictions.
        long elapsedMillis = Customers.isResident(getPlacement()) && !customers.areWatermarksPaused()
                ? clock.measureElapsedMillis(nextHeader.getClockReading(), clockReading)
                : 0;
        nextSequenceOffset = pending != null
                ? 0
                : getProposals().getSequenceOffsets().selectOffset(leader, header.getClockReading(), clockReading);
        nextHeader
                .setPlacement(null)
                .setJournalExpiryMillis(0)
                .setWriteAgeMicros(0)
                .setFirstDeadlineMillis(Deadlines.decodeFirstDeadline(nextHeader.getFirstDeadlineMillis()))
                .setVersion(computeBaseVersion(nextHeader.getVersion()))
                .setSequence(nextHeader.getSequence() + nextSequenceOffset + 1)
                .setWatermarkMillis(nextHeader.getWatermarkMillis() + elapsedMillis)
                .setClockReading(clockReading)
                .setCommitTime(customers.getHybridClock().computeNextTime(nextHeader.getCommitTime()));
    }

    /**
     * A frozen customer has no uncommitted writes, so it needs no offset. It must keep the version of its copy abroad,
     * because a recovery prefers the copy with the higher version. A locked customer has none either, and must keep
     * the version of its intent.
     */
    private long computeBaseVersion(long version) {
        return nextSequenceOffset > 0
                        && getPlacement().getResidence() == Residence.RESIDENCE_RESIDENT
                        && !isLockedForReads()
                ? Floors.addVersionOffset(version, SequenceOffsets.computeVersionOffset(nextSequenceOffset))
                : version;
    }

    @Override
    public boolean isLockedForReads() {
        return hasIntent(header);
    }

    /** Notes that the change that was just proposed depends on a record with {@code deadlineMillis}, unless that is 0. */
    public void setReadDeadline(long deadlineMillis) {
        if (deadlineMillis != 0) {
            getProposals().setLastReadDeadline(deadlineMillis);
        }
    }

    /**
     * Deadlines after the task's arrival do not count, or such writes could delay the task for ever.
     */
    @Override
    public boolean hasOverdueWrite() {
        return hasProposals()
                && getProposals()
                        .hasPassedReadDeadline(
                                digestHigh, digestLow, getMedianClock().getUpperWallMillis() - waitedMillis);
    }

    @Override
    public boolean isLockedForWrites() {
        return hasIntent(header) || hasIntent(getNextHeader());
    }

    @Override
    public boolean tryDrainTransactions() {
        Work work = getNextHeader().getWork();
        if (isLockedForWrites() || (work != null && work.getOpenDecisionCount() > 0)) {
            partition.getDrains().startDrain(getDigest());
            return false;
        }
        partition.getDrains().endDrain(getDigest());
        return true;
    }

    public boolean isDrainingTransactions() {
        return partition.getDrains().isDraining(getDigest());
    }

    /** Returns null if this replica's records of the customer are not damaged. */
    public @Nullable Damage findDamage() {
        return customers.findDamage(digestHigh, digestLow);
    }

    public boolean hasProposals() {
        return findLastProposal() != null;
    }

    private static boolean hasIntent(HeaderView view) {
        Work work = view.getWork();
        return work != null && work.hasIntent();
    }

    @Override
    public boolean isAtVersionLimit() {
        return getProposals().isAtVersionLimit(findLastProposal());
    }

    /** Returns the {@code sequence_offset} of the change with {@link #getNextHeader}. */
    public long getNextSequenceOffset() {
        getNextHeader();
        return nextSequenceOffset;
    }

    /** Returns the time of this call on the shard's {@link SteadyClock}. */
    public long getClockReading() {
        return getNextHeader().getClockReading();
    }

    public @Nullable StoredRecord getAppliedRecord(ByteString key) {
        return recordsLost ? null : customers.getStore().getRecord(getDigest(), key);
    }

    /** Returns the record as of the last proposal. */
    public @Nullable StoredRecord getLatestRecord(ByteString key) {
        RecordView record = new RecordView();
        return readLatestRecord(Slice.copyOf(key), record) ? record.toMessage() : null;
    }

    /** Points {@code target} at the record as of the last proposal until the next read, or returns false. */
    public boolean readLatestRecord(Slice key, RecordView target) {
        Proposals.Proposal pending = findLastProposal();
        RecordView mutation = pending != null ? getProposals().findMutation(pending, key) : null;
        wasLastReadPending = mutation != null;
        if (mutation != null) {
            target.wrap(mutation);
        } else if (recordsLost || !customers.getStore().readRecord(digestHigh, digestLow, key, target)) {
            return false;
        }
        return !target.isDeleted()
                && (target.getExpiresAtMillis() == 0
                        || !Deadlines.isDead(
                                target.getExpiresAtMillis(), getNextHeader().getWatermarkMillis()));
    }

    /** Visits the mutations that are proposed and not applied. {@code visitor} must not call this object. */
    public void visitPendingMutations(Consumer<RecordView> visitor) {
        getProposals().visitMutations(findLastProposal(), visitor);
    }

    /** Returns whether the last {@link #readLatestRecord} found its record in a proposal, not in applied state. */
    public boolean wasLastReadPending() {
        return wasLastReadPending;
    }

    /** Returns whether this shard and a quorum of the owning group have disk space for a change with contents. */
    public boolean admitsContents() {
        return partition.getFreeSpace().admitsContents(getPlacement().getHome(), group);
    }

    /** Returns whether this shard and a quorum of the owning group have log space for a change of {@code priority}. */
    public boolean admitsChange(LogPriority priority) {
        return partition.getFreeSpace().admitsChange(group.getMembership(), priority);
    }

    /** Returns whether the replicas have disk space for the commit of a purge, and {@code rewriteBytes} for a second copy of the records. */
    public boolean admitsPurge(long rewriteBytes) {
        return admitsContents() && partition.getFreeSpace().admitsRewrite(rewriteBytes);
    }

    /** Returns whether the customer has no header yet, and this shard's index has no room for one. */
    public boolean exceedsIndex() {
        RecordStore store = customers.getStore();
        return getHeader().getSequence() == 0 && store.getIndexBytes() >= store.getIndexLimitBytes();
    }

    /** Returns whether the copy of a move has no memory for further changed keys. */
    public boolean hasFullExport() {
        return customers.hasFullExport(digestHigh, digestLow);
    }

    public boolean admitsErasure() {
        return admitsChange(LogPriority.ERASURE);
    }

    /** Returns whether too few reachable voters have space, so that no other leader would admit contents either. */
    public boolean isSpaceExhausted() {
        return partition.getFreeSpace().isExhausted(group.getMembership());
    }

    /** Returns the number of proposals that the owning group has in flight. */
    public int countGroupProposals() {
        return getProposals().getSize();
    }

    /** Returns whether this execution has begun to propose a change, or has registered a completion. */
    public boolean hasEffect() {
        return hasEffect;
    }

    /** Completes once the state that {@link #getLatestRecord} showed is committed. */
    public void awaitPending(Completion completion) {
        beginEffect();
        Proposals.Proposal pending = findLastProposal();
        if (pending == null) {
            completion.complete(true);
        } else {
            pending.addCompletion(completion);
        }
    }

    /** Starts the next change, with {@link #getNextHeader}. */
    public Change.Builder createChange() {
        return Change.newBuilder()
                .setDigestHigh(digestHigh)
                .setDigestLow(digestLow)
                .setHeader(getNextHeader().toMessage())
                .setSequenceOffset(getNextSequenceOffset());
    }

    /** Writes the fields of the next change that precede its mutations. {@code newHeader} derives from {@link #getNextHeader}. */
    public void beginChange(ProtoWriter change, HeaderView newHeader) {
        change.writeFixed64(Change.DIGEST_HIGH_FIELD_NUMBER, digestHigh);
        change.writeFixed64(Change.DIGEST_LOW_FIELD_NUMBER, digestLow);
        newHeader.writeTo(change, Change.HEADER_FIELD_NUMBER);
        change.writeVarint(Change.SEQUENCE_OFFSET_FIELD_NUMBER, getNextSequenceOffset());
    }

    public void propose(Change.Builder change, Completion completion) {
        propose(new Slice().wrap(change.build().toByteArray()), completion);
    }

    public void propose(Slice encodedChange, Completion completion) {
        int journalRetentionSeconds =
                Digest.isCatalog(digestHigh, digestLow) ? 0 : customers.getJournalRetentionSeconds();
        PartitionEntry entry =
                partition.getLogs().getEntryView().wrapChange(leader.getTerm(), encodedChange, journalRetentionSeconds);
        ReplacedRecordWriter writer = customers.getReplacedRecordWriter();
        boolean isRestoreStep = writer.isEnabled()
                && journalRetentionSeconds != 0
                && RestoreStepWriter.isRestoreStep(getPlacement(), entry.getChange());
        boolean needsReplacedRecords = (isRestoreStep || Customers.isServed(getPlacement()))
                && writer.needsReplacedRecords(entry.getChange(), getPlacement(), journalRetentionSeconds);
        if (isRestoreStep || needsReplacedRecords) {
            // The request's read limit bounds its response, which has none of these records.
            customers.getStore().setReadLimit(0);
            Slice extended = isRestoreStep
                    ? RestoreStepWriter.addRestoreStep(
                            getPlacement(),
                            this::getLatestRecord,
                            encodedChange,
                            readLastCommitTime(),
                            journalRetentionSeconds)
                    : encodedChange;
            if (extended != null && needsReplacedRecords) {
                extended = Objects.requireNonNullElse(
                        ReplacedRecordWriter.addReplacedRecords(
                                this::readLatestRecord, extended, journalRetentionSeconds),
                        extended);
            }
            // Full disks admit a resolve or an expiry only for its own size, so the backup gets a gap instead.
            if (extended == null
                    || (extended.getLength() - encodedChange.getLength() > ChangeSizes.MAX_SMALL_PART_BYTES
                            && !admitsContents())) {
                extended = encodedChange;
            }
            entry.wrapChange(leader.getTerm(), extended, journalRetentionSeconds);
        }
        WriteAgeWriter ageWriter = customers.getWriteAgeWriter();
        if (journalRetentionSeconds != 0 && ageWriter.needsWriteAge(entry.getChange(), getPlacement())) {
            entry.wrapChange(
                    leader.getTerm(), ageWriter.addWriteAge(entry.getChange(), lastWriteTime), journalRetentionSeconds);
        }
        ChangeView change = entry.getChange();
        boolean raisesGeneration = change.getHeader().getGeneration() != header.getGeneration();
        if ((change.isClear() || change.rewritesRecords()) ? !change.getHeader().hasPlacement() : raisesGeneration) {
            throw new IllegalStateException("a new generation needs clear, and clear needs a placement");
        }
        if (!ChangeSizes.isStorable(change)) {
            entry.clear();
            ageWriter.clear();
            throw new IllegalArgumentException(
                    "the store cannot hold a change of " + encodedChange.getLength() + " bytes");
        }
        beginEffect();
        getProposals().add(leader.propose(entry), change, completion);
        entry.clear();
        ageWriter.clear();
        hasNoProposal = false;
    }

    /** From here on, a read must not end the execution. */
    private void beginEffect() {
        hasEffect = true;
        customers.getStore().setNonBlocking(false);
    }

    /** Returns the commit time of the last proposal, or else of the applied header. */
    public long readLastCommitTime() {
        Proposals.Proposal pending = findLastProposal();
        return (pending != null ? getProposals().readHeader(pending) : header).getCommitTime();
    }

    private Proposals.@Nullable Proposal findLastProposal() {
        Proposals.Proposal last = hasNoProposal ? null : getProposals().findLast(digestHigh, digestLow);
        hasNoProposal = last == null;
        return last;
    }

    Proposals getProposals() {
        return partition.getLogs().getProposals(group);
    }
}
