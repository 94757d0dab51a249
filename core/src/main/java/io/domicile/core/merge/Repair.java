package io.domicile.core.merge;

import io.domicile.core.customer.Moves;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Checkpointer;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Floors;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Damage;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerChunk;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Residence;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the peers for copies of the shard's damaged customers.
 *
 * <p>A merge or a gap can also need a customer that only damaged peers have at that sequence number. With one damaged
 * disk, the other replicas' stores and logs still hold every change, so this replica waits for them. If all of them
 * answer that they cannot advance it, waiting would block the log for ever. It then adopts the damaged peer's header.
 * That makes its own records damaged, except in a recovery, whose operator has accepted the loss of the latest changes.
 */
final class Repair {
    private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
    private static final int CUSTOMERS_PER_TICK = 256;
    private static final long RETRY_MILLIS = 50;
    private static final long UNREPAIRABLE_RETRY_MILLIS = 1_000;
    /** How long an intact peer or the log may take to deliver a customer before a damaged header is adopted. */
    private static final long ADOPTION_DELAY_MILLIS = 2_000;

    /** How long a damaged customer may block a merge before the merges of other partitions go first. */
    private static final long STALL_MILLIS = 2 * ADOPTION_DELAY_MILLIS;

    /** {@code exhaustedSequences} holds, by replica id, the sequence number past which that replica cannot lead. */
    private record Adoption(
            Partition partition, CustomerHeader header, long startMillis, Map<Integer, Long> exhaustedSequences) {}

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Incarnations incarnations;
    private final Partitions partitions;
    private final Customers customers;
    private final Checkpointer checkpointer;
    private final Map<Digest, Adoption> adoptions = new LinkedHashMap<>();
    private Digest nextDigest = Digest.MIN;

    Repair(MergeContext context, Incarnations incarnations, Partitions partitions, Checkpointer checkpointer) {
        localShard = context.localShard();
        clock = context.clock();
        counters = context.counters();
        customers = context.customers();
        this.incarnations = incarnations;
        this.partitions = partitions;
        this.checkpointer = checkpointer;
    }

    /** Notes what a peer has answered to a request for the customer. */
    void recordAnswer(
            Partition partition, RemoteReplica from, Digest digest, long requestedSequence, CustomerChunk chunk) {
        Damage damage = customers.findDamage(digest);
        if (damage != null) {
            boolean wasUnrepairable = damage.isUnrepairable();
            damage.recordAnswer(
                    from.id(),
                    chunk.hasDamagedHeader(),
                    partition.getReplicas().getListedOthers().stream()
                            .map(RemoteReplica::id)
                            .toList());
            if (damage.isUnrepairable() && !wasUnrepairable) {
                LOG.error(
                        "{}: customer {} is damaged on every replica, and is unavailable until it is erased",
                        localShard,
                        digest);
            }
        }
        if (chunk.hasDamagedHeader()) {
            adoptions.putIfAbsent(
                    digest, new Adoption(partition, chunk.getDamagedHeader(), clock.getNowMillis(), new HashMap<>()));
        }
        Adoption adoption = adoptions.get(digest);
        if (adoption != null && chunk.getExhausted()) {
            adoption.exhaustedSequences().put(from.id(), requestedSequence);
        } else if (adoption != null) {
            adoption.exhaustedSequences().remove(from.id());
        }
    }

    boolean isAdoptionPending(Digest digest) {
        return adoptions.containsKey(digest);
    }

    /** Returns whether the customer has blocked a merge or a log for {@link #STALL_MILLIS}. */
    boolean isStalled(Digest digest) {
        Adoption adoption = adoptions.get(digest);
        return adoption != null && clock.getNowMillis() >= adoption.startMillis() + STALL_MILLIS;
    }

    void tick() {
        for (Digest digest : List.copyOf(adoptions.keySet())) {
            advanceAdoption(digest, Objects.requireNonNull(adoptions.get(digest)));
        }
        List<Digest> digests = customers.getStore().listDamagedCustomers(nextDigest, Digest.MAX, CUSTOMERS_PER_TICK);
        nextDigest = digests.size() < CUSTOMERS_PER_TICK
                ? Digest.MIN
                : digests.getLast().getSuccessor();
        digests.forEach(this::requestRepair);
    }

    private void requestRepair(Digest digest) {
        Partition partition = partitions.find(digest);
        Damage damage = partition == null ? null : customers.findDamage(digest);
        if (partition == null || damage == null || clock.getNowMillis() < damage.getNextRequestMillis()) {
            return;
        }
        if (damage.getNextRequestMillis() < 0) {
            LOG.warn("{}: customer {} is damaged, and will be repaired from another replica", localShard, digest);
            counters.count(Counter.CUSTOMERS_DAMAGED);
            checkpointer.requestCheckpoint(() -> {});
        }
        damage.setNextRequestMillis(
                clock.getNowMillis() + (damage.isUnrepairable() ? UNREPAIRABLE_RETRY_MILLIS : RETRY_MILLIS));
        partition.requestCopy(digest, damage.getBaseSequence());
        if (damage.isUnrepairable() && partition.isHeld(digest)) {
            // The commit of a purge no longer waits for a repair.
            partition.getApplier().applyHeldChanges(digest);
        }
    }

    private void advanceAdoption(Digest digest, Adoption adoption) {
        Partition partition = adoption.partition();
        long sequence = adoption.header().getSequence();
        boolean blocksLog = partition.equals(partitions.find(digest))
                && (partition.isHeld(digest) || partition.isMergeRunning())
                && !partition.getApplier().isRewriting(digest)
                && customers.getHeader(digest).getSequence() < sequence;
        if (!blocksLog) {
            adoptions.remove(digest);
        } else if (clock.getNowMillis() < adoption.startMillis() + ADOPTION_DELAY_MILLIS
                || !areReplicasExhausted(digest, adoption)) {
            partition.requestCopy(digest, sequence);
        } else {
            adoptions.remove(digest);
            adoptHeader(partition, digest, adoption.header());
        }
    }

    private void adoptHeader(Partition partition, Digest digest, CustomerHeader header) {
        CustomerHeader local = customers.getHeader(digest);
        boolean hasEarlierState = !customers.isDamaged(digest)
                && Moves.getArrivalGeneration(local) == Moves.getArrivalGeneration(header)
                && local.getGeneration() <= header.getGeneration()
                && Customers.isResident(header)
                && (Customers.isResident(local) || local.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED);
        boolean isInRecovery = incarnations.findPlan(partition.getIndex()) != null;
        if (!hasEarlierState || !isInRecovery) {
            partition.getApplier().adoptDamagedHeader(digest, header);
            return;
        }
        CustomerHeader.Builder adopted = header.toBuilder();
        if (header.getVersion()
                >= Floors.forIncarnation(incarnations.getCurrent()).version()) {
            // The other replicas have reconciled the customer, and may have served its newer state since.
            adopted.getPlacementBuilder().setHasGap(!digest.isCatalog());
        }
        partition.getApplier().rollBackRecords(digest, adopted.build());
    }

    private boolean areReplicasExhausted(Digest digest, Adoption adoption) {
        Long sequence = customers.getUselessSequence(digest);
        return adoption.partition().getReplicas().getListedOthers().stream()
                        .allMatch(peer ->
                                sequence.equals(adoption.exhaustedSequences().get(peer.id())))
                && !adoption.partition().listUncommittedCustomers().contains(digest);
    }
}
