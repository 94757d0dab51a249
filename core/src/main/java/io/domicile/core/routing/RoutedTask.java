package io.domicile.core.routing;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.Leader;
import io.domicile.core.replica.Partition;
import io.domicile.core.state.Proposals;
import io.domicile.core.state.RecordLoad;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** Work that must run at the leader of the group that owns a customer. The {@link Router} ends it in exactly one way. */
public abstract class RoutedTask {
    final OwnedCustomer customer = new OwnedCustomer();
    long digestHigh;
    long digestLow;
    long minSequence;
    boolean needsQuorum;
    final RecordLoad recordLoad = new RecordLoad();

    /** When the task first had to wait, or -1. */
    long waitingSinceMillis = -1;

    long maxWaitMillis = Limits.MAX_SERVER_WAIT_MILLIS;

    /** The leadership for which the task awaits the confirmation of {@link #awaitedRound}. */
    @Nullable
    Leader awaitedLeader;

    long awaitedRound;
    /** What confirms {@link #awaitedLeader} in place of a round. */
    Proposals.@Nullable Confirmation confirmation;

    /**
     * Sets the target of a task that has never waited.
     *
     * @param minSequence a sequence number that the sender has seen for the customer
     * @param needsQuorum confirm the leadership by a heartbeat round even if it has a lease
     */
    protected final void resetTask(long digestHigh, long digestLow, long minSequence, boolean needsQuorum) {
        this.digestHigh = digestHigh;
        this.digestLow = digestLow;
        awaitedLeader = null;
        confirmation = null;
        this.minSequence = minSequence;
        this.needsQuorum = needsQuorum;
    }

    /** Shortens the time after which a waiting task is refused. */
    protected final void limitWait(long waitMillis) {
        maxWaitMillis = Math.min(maxWaitMillis, waitMillis);
    }

    Digest getDigest() {
        return new Digest(digestHigh, digestLow);
    }

    /** Called once, before the task first outlives the call of {@link Router#dispatch}. */
    protected void prepareToWait() {}

    /** Makes the reads that {@link #execute} will probably make, and ignores their results. */
    protected void tryReads(RecordStore store) {}

    /**
     * Returns whether the task must wait while this replica's records of the customer are damaged. A task that need not
     * wait sees no records at all once no replica has intact ones.
     */
    protected boolean needsIntactRecords(CustomerHeader header) {
        return true;
    }

    /** Returns whether the task can run at a leader that may not propose yet. */
    protected boolean readsOnlyRecords() {
        return false;
    }

    /** Returns whether {@link #execute} changes nothing before {@link OwnedCustomer#hasEffect}, so that any read may end it. */
    protected boolean isRestartable() {
        return false;
    }

    /** Returns whether the task prepares a part of a transaction across customers. */
    protected boolean takesLock() {
        return false;
    }

    /** Runs the task, or returns false to wait for the customer's next change. */
    protected abstract boolean execute(OwnedCustomer customer);

    /**
     * Sends the task elsewhere, or returns false to wait for a new leader.
     *
     * @param leader the leader of the group that owns the customer according to {@code header}, if one is known
     */
    protected abstract boolean redirect(Partition partition, CustomerHeader header, @Nullable RemoteReplica leader);

    /** The task has waited too long, or too many are waiting. It had no effect. */
    protected abstract void refuse(CustomerHeader header, boolean overloaded);

    /** The customer's changes are held, which lasts as long as a purge rewrites it. Returns false to wait for that. */
    protected boolean tryRefuseWhileHeld() {
        return false;
    }

    /** The task needs records that are damaged here, and on every replica if {@code unrepairable}. It had no effect. */
    protected void refuseDamaged(CustomerHeader header, boolean unrepairable) {
        refuse(header, false);
    }

    /** This shard has no replica of the customer's partition. */
    protected abstract void reportNotHosted();
}
