package io.domicile.core;

import io.domicile.core.lease.Heartbeats;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.PartitionListener;
import io.domicile.core.runtime.RecoveryIdentity;
import io.domicile.core.time.MedianClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.RejectionReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Connects the lower layers to the ones that are built on them. */
final class ShardCallbacks implements PartitionListener, Heartbeats.Listener {
    private final Shard shard;

    ShardCallbacks(Shard shard) {
        this.shard = shard;
    }

    @Override
    public void requestCopy(Partition partition, Digest digest, long minSequence) {
        shard.getComponents().catchUp.requestCopy(partition, digest, minSequence);
    }

    @Override
    public void requestAwaitedCopy(Partition partition, Digest digest, long minSequence) {
        shard.getComponents().catchUp.requestAwaitedCopy(partition, digest, minSequence);
    }

    @Override
    public void requestTombstone(Partition partition, Digest digest, long minSequence) {
        shard.getComponents().catchUp.requestTombstone(partition, digest, minSequence);
    }

    @Override
    public void requestMerge(Partition partition, RemoteReplica leader) {
        shard.getComponents().catchUp.requestMerge(partition, leader, _ -> {});
    }

    @Override
    public boolean isMerging(Partition partition) {
        return shard.getComponents().catchUp.isMerging(partition);
    }

    @Override
    public boolean isMergeRunning(Partition partition) {
        return shard.getComponents().catchUp.isMergeRunning(partition);
    }

    @Override
    public boolean isRecoveryCommanded(Partition partition) {
        return shard.getComponents().recovery.isOrdered(partition);
    }

    @Override
    public void observeIncarnations(Peer peer, RecoveryIdentity identity, HeartbeatReply reply) {
        ShardComponents components = shard.getComponents();
        RecoveryIdentity current = components.incarnations.getCurrentIdentity();
        if (identity.incarnation() >= current.incarnation() && current.isLaterThan(identity)) {
            // The numbers of a discarded history would make the present incarnations of other jurisdictions obsolete.
            return;
        }
        components.incarnations.raiseHighest(reply.getHighestIncarnation());
        reply.getForeignIncarnationsMap().forEach(components.moveDriver::observeIncarnation);
        if (identity.isLaterThan(current) && !components.recovery.tryJoin(identity)) {
            rejectDisk(peer, RejectionReason.REJECTION_REASON_OLD_INCARNATION);
        }
    }

    @Override
    public boolean hasData() {
        return shard.getComponents().recovery.hasData();
    }

    @Override
    public void observeHeartbeat(Peer peer, Heartbeat heartbeat) {
        ShardComponents components = shard.getComponents();
        if (peer.getRegion() >= 0 && peer.getMaxHeartbeatAgeMillis() <= MedianClock.MAX_SAMPLE_AGE_MILLIS) {
            components
                    .hybridClock
                    .getMedianClock()
                    .addPeerSample(
                            peer.getNodeId(),
                            peer.getRegion(),
                            heartbeat.getSentAtWallMillis(),
                            heartbeat.getReferenceWallMillis());
        }
        if (heartbeat.getNeedsTicks()) {
            components.tickProposer.receivePeerRequest();
        }
    }

    @Override
    public long getReferenceWallMillis() {
        return shard.getComponents().hybridClock.getMedianClock().getSharedReferenceMillis();
    }

    @Override
    public boolean needsTicks() {
        return shard.getComponents().tickProposer.hasLocalRequest();
    }

    @Override
    public void notifyGeneration(Digest digest, int generation) {
        ShardComponents components = shard.getComponents();
        components.purger.noteGeneration(digest, generation);
        components.catchUp.eraseCustomer(digest);
    }

    @Override
    public boolean prepareRewrite(Digest digest, int generation) {
        return shard.getComponents().rewriter.prepareRewrite(digest, generation);
    }

    @Override
    public long getMaxApplyBytes() {
        return shard.getComponents().checkpointer.getMaxApplyBytes();
    }

    @Override
    public boolean hasBacklogCapacity() {
        return shard.getComponents().logRetention.hasBacklogCapacity();
    }

    @Override
    public boolean defersBacklogs() {
        return shard.getComponents().logRetention.defersBacklogs();
    }

    @Override
    public int getLaggingGroupCount() {
        return shard.getComponents().logRetention.getLaggingGroupCount();
    }

    @Override
    public void compactLogs() {
        shard.getComponents().logRetention.compactLogs();
    }

    @Override
    public void requestPurge() {
        shard.getComponents().purger.requestPurge();
    }

    @Override
    public void requestFullPurge(Digest digest) {
        shard.getComponents().purger.requestFullPurge(digest, digest, () -> {});
    }

    @Override
    public void notifyPlacementChange(Digest digest, CustomerHeader previous, CustomerHeader header) {
        ShardComponents components = shard.getComponents();
        components
                .recovery
                .getMarkedCustomers()
                .observePlacement(digest, previous.getPlacement(), header.getPlacement());
        components.residence.observePlacement(digest, previous, header);
        if (Quarantine.isDuplicate(previous.getPlacement()) && header.getGeneration() > previous.getGeneration()) {
            requestPurge();
        }
    }

    @Override
    public void notifyMoveChange(Digest digest) {
        shard.getComponents().moveDriver.wakeCustomer(digest);
    }

    @Override
    public void notifyLeadership(Partition partition) {
        shard.getComponents().moveDriver.resume(partition);
    }

    @Override
    public void notifyRemoval(Partition partition) {
        ShardComponents components = shard.getComponents();
        components.catchUp.removePartition(partition);
        components.requests.discardRequestState();
        components.residence.removePartition(partition);
    }

    @Override
    public void distrustDisk() {
        shard.distrustDisk();
        shard.getDiskListener().handleOldDisk();
    }

    boolean requestFoundingConfirmation() {
        return shard.getDiskListener().requestFoundingConfirmation();
    }

    @Override
    public @Nullable RejectionReason findRejectionReason(int nodeId, HeartbeatReply reply) {
        return isDiskRetired(nodeId, reply.getDiskId()) ? RejectionReason.REJECTION_REASON_RETIRED : null;
    }

    @Override
    public void rejectDisk(Peer peer, RejectionReason reason) {
        shard.getDiskListener()
                .handleRejectedDisk(DiskRejections.describeRejection(shard.getComponents().localShard, peer, reason));
    }

    @Override
    public List<Long> listEarlierDiskIds(int nodeId, long diskId) {
        return shard.getComponents().holders.listEarlierDiskIds(nodeId, diskId);
    }

    @Override
    public List<Long> listOtherDiskIds(int nodeId, long diskId) {
        return shard.getComponents().holders.listOtherDiskIds(nodeId, diskId);
    }

    @Override
    public boolean isDiskRetired(int nodeId, long diskId) {
        return shard.getComponents().holders.isRetiredAnywhere(nodeId, diskId);
    }

    @Override
    public void attestRetirement(int nodeId, long diskId) {
        shard.getComponents().holders.attestRetirement(nodeId, diskId);
    }
}
