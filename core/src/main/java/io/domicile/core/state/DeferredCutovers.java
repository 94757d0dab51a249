package io.domicile.core.state;

import io.domicile.core.customer.Moves;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.QuarantineReason;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Leaves the commit of a move to the reconciliation, if the restored log does not show that its entry was committed. The lost
 * history may have discarded the entry and aborted the move, and the entry would then remove the only copy of the records.
 *
 * <p>The leader that a recovery elects replaces such a change by a scrubbed one, which replicas hold. If another voter has logged
 * the entry too, it was committed: that voter applies it, and a merge brings the tombstone. Otherwise {@link GapRepair} supersedes it.
 *
 * <p>An erasure is deferred likewise. It may have been acknowledged, so its customer is quarantined unless the reconciliation repeats it.
 */
public final class DeferredCutovers {
    private DeferredCutovers() {}

    /** Defers the cutovers of a replica that may be no quorum together with the leader, so that its entries prove no commit. */
    public static void prepareParticipant(RaftGroup group, LocalShard localShard) {
        if (!group.isVoter() || group.getMembership().hasIncoming()) {
            deferCutovers(group, localShard);
        }
    }

    /** Defers each cutover above the commit index of {@code group}, unless its customer has a later entry. */
    public static void deferCutovers(RaftGroup group, LocalShard localShard) {
        // Release 0.4.0 would neither replay the replacement of an erasure, nor quarantine its customer.
        boolean defersErasures = localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL);
        Map<Digest, Long> indexesByDigest = new LinkedHashMap<>();
        PartitionEntry entry = new PartitionEntry();
        Slice entryBytes = new Slice();
        for (long index = group.getCommitIndex() + 1; index <= group.getLastIndex(); index++) {
            if (entry.wrap(group.readEntry(index, entryBytes)).hasChange()) {
                ChangeView change = entry.getChange();
                // A leader proposes nothing for a customer until the last change of its placement is committed.
                indexesByDigest.remove(change.getDigest());
                if (change.isClear()
                        && Moves.isCutover(change.getHeader().toMessage())
                        && (defersErasures || !change.getHeader().getPlacement().getErased())) {
                    indexesByDigest.put(change.getDigest(), index);
                }
            }
        }
        for (long index : indexesByDigest.values()) {
            Change deferred = entry.wrap(group.readEntry(index, entryBytes)).getChange().toMessage().toBuilder()
                    .clearClear()
                    .setScrubbed(true)
                    .build();
            group.replaceEntry(index, PartitionEntry.encodeChange(entry.getTerm(), deferred));
        }
    }

    /** If {@code superseded} is a deferred cutover, records that in the move or the quarantine of {@code header}. */
    static void markMove(CustomerHeader.Builder header, Change superseded) {
        if (!Moves.isDeferredCutover(ChangeView.copyOf(superseded))) {
            return;
        }
        if (superseded.getHeader().getPlacement().getErased() && Customers.isResident(header.getPlacement())) {
            Quarantine.addReason(header.getPlacementBuilder(), QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY);
        }
        for (Move.Builder move : header.getPlacementBuilder().getMovesBuilderList()) {
            if (move.getAttempt() == superseded.getHeader().getGeneration()) {
                move.setDecisionSequence(superseded.getHeader().getSequence());
            }
        }
    }
}
