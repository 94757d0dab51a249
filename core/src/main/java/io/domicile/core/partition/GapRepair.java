package io.domicile.core.partition;

import io.domicile.core.move.Moves;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.raft.RaftLog;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Closes the gaps in customers' histories that no replica can fill any more.
 *
 * <p>A sole survivor can have a change in the log of a customer's new home, and lack the end of the old home's log with
 * the release. It would hold that change for ever. Its logs are now the only ones, so it finds every such gap in them,
 * and appends to the old home's log one release that stands for all the lost changes.
 */
final class GapRepair {
    private record LoggedChange(Change change, int home) {}

    private final ShardContext context;
    private final Partition partition;
    private final Customers customers;

    /** The replica of {@code partition} leads all three groups, and none of them serves yet. */
    GapRepair(ShardContext context, Partition partition, Customers customers) {
        this.context = context;
        this.partition = partition;
        this.customers = customers;
    }

    void proposeRepairs() {
        Map<Digest, TreeMap<Long, LoggedChange>> changesByCustomer = new TreeMap<>();
        for (RaftGroup group : partition.getGroups()) {
            RaftLog log = group.getState().getLog();
            for (long index = partition.getAppliedIndex(group) + 1; index <= log.getLastIndex(); index++) {
                Entry entry = log.get(index).takeDecoded();
                if (entry.hasChange()) {
                    Change change = entry.getChange();
                    changesByCustomer
                            .computeIfAbsent(
                                    new Digest(change.getDigestHigh(), change.getDigestLow()), _ -> new TreeMap<>())
                            .merge(
                                    change.getHeader().getSequence(),
                                    new LoggedChange(change, group.getHome()),
                                    (first, second) -> first.change().getScrubbed() ? second : first);
                }
            }
        }
        changesByCustomer.forEach(this::repairCustomer);
    }

    /** Follows the header through {@code changes}, which are keyed by sequence number, as a replica will apply them. */
    private void repairCustomer(Digest digest, NavigableMap<Long, LoggedChange> changes) {
        CustomerHeader header = customers.getHeader(digest);
        for (LoggedChange logged : changes.tailMap(header.getSequence(), false).values()) {
            Change change = logged.change();
            CustomerHeader next = change.getHeader();
            if (change.getScrubbed()) {
                // A later change supersedes it, unless that one is lost too.
                if (next.getSequence() == changes.lastKey()) {
                    proposeRepair(digest, header, logged, next.getSequence());
                }
                continue;
            }
            if (!change.getClear() && Partition.followsGap(change, header)) {
                header = proposeRepair(digest, header, logged, next.getSequence() - 1);
            }
            header = next.hasPlacement()
                    ? next
                    : next.toBuilder().setPlacement(header.getPlacement()).build();
        }
    }

    /** Proposes the change that leads from {@code previous} to {@code sequence}, and returns its header. */
    private CustomerHeader proposeRepair(Digest digest, CustomerHeader previous, LoggedChange next, long sequence) {
        CustomerHeader nextHeader = next.change().getHeader();
        int generation = Math.max(previous.getGeneration(), nextHeader.getGeneration());
        Placement placement = previous.getPlacement().getHome() == next.home()
                ? previous.getPlacement()
                : createRelease(previous.getPlacement(), next.home(), generation, sequence);
        CustomerHeader header = nextHeader.toBuilder()
                .setSequence(sequence)
                .setGeneration(generation)
                .setPlacement(placement)
                .setHasUnfinishedMoves(!placement.getMovesList().stream().allMatch(Moves::isFinished))
                .build();
        Change.Builder change = Change.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(header)
                .setClear(generation > previous.getGeneration())
                .setLostChangeCount(sequence - previous.getSequence() - 1);
        RaftGroup owner = partition.getOwner(previous);
        Leader leader = Objects.requireNonNull(owner.getLeader());
        long index = leader.propose(Entry.newBuilder().setChange(change));
        // The leader may serve before this entry commits, and must not give its sequence numbers to other changes.
        partition.getProposals(owner).add(index, digest, header, true, List.of(), Completion.IGNORE);
        context.count(Counter.GAPS_REPAIRED);
        return header;
    }

    /** Only a creation, a re-home or an arrival changes the owner. Each leaves a resident without an undecided move. */
    private static Placement createRelease(Placement previous, int home, int generation, long sequence) {
        Placement.Builder placement = previous.toBuilder()
                .setResidence(Residence.RESIDENCE_RESIDENT)
                .setHome(home)
                .setEpoch(previous.getEpoch() + 1)
                .setAttempt(Math.max(previous.getAttempt(), generation))
                .clearHintJurisdiction()
                .clearStream()
                .clearNextChunk();
        for (Move.Builder move : placement.getMovesBuilderList()) {
            if (Moves.isUndecided(move.build())) {
                move.setState(MoveState.MOVE_STATE_ABORTING).setDecisionSequence(sequence);
            }
        }
        return placement.build();
    }
}
