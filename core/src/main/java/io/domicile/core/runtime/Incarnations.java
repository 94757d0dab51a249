package io.domicile.core.runtime;

import io.domicile.protocol.wire.IncarnationState;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.RecoveryPlan;
import io.domicile.protocol.wire.SearchState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a shard durably knows of the recoveries that operators have ordered. Each starts a new incarnation of its
 * jurisdiction, with a number above that of every earlier recovery in any jurisdiction. State of different incarnations
 * cannot be combined, because a recovery reuses terms and sequence numbers.
 *
 * <p>An order has two steps. Every shard stores it before any shard starts the incarnation. So a disk that holds data
 * and has no order for its peer's incarnation was not part of that recovery.
 */
public final class Incarnations {
    private final Durability durability;
    private IncarnationState state = IncarnationState.getDefaultInstance();
    private List<Long> startingRecoveryIds = List.of();
    private int undurableOrderCount;
    private final Map<Long, Integer> incarnationsByBackupDisk = new HashMap<>();

    public Incarnations(Durability durability) {
        this.durability = durability;
    }

    /** Returns the incarnation to which the data on this disk belongs. */
    public int getCurrent() {
        return state.getCurrent();
    }

    /** Notes that a backup agent has erased the customers whom the recovery of {@code incarnation} has forgotten. */
    public void noteReconciledBackup(long diskId, int incarnation) {
        incarnationsByBackupDisk.put(diskId, incarnation);
    }

    /** Returns false while the repository may have customers of a lost history. */
    public boolean isBackupReconciled(long diskId) {
        return incarnationsByBackupDisk.getOrDefault(diskId, 0) >= getCurrent();
    }

    public RecoveryIdentity getCurrentIdentity() {
        return new RecoveryIdentity(state.getCurrent(), state.getRecoveryIdsList());
    }

    public RecoveryIdentity getOrderedIdentity() {
        return new RecoveryIdentity(state.getOrdered(), state.getOrderedRecoveryIdsList());
    }

    /** Returns the time of the backup that this disk holds until its first recovery, or 0. */
    public long getSeedTime() {
        return state.getSeedTime();
    }

    /** Identifies the source of the seed of {@link #getSeedTime}. */
    public long getSeedChecksum() {
        return state.getSeedChecksum();
    }

    /** Returns the highest incarnation that any jurisdiction is known to have started. */
    public int getHighest() {
        return Math.max(state.getHighest(), state.getCurrent());
    }

    /** Returns the highest known incarnations of the other jurisdictions, by name. */
    public Map<String, Integer> getForeign() {
        return state.getForeignMap();
    }

    /** Returns whether {@code jurisdiction}, another one, is known to have replaced {@code incarnation}. */
    public boolean isObsolete(String jurisdiction, int incarnation) {
        return incarnation < state.getForeignOrDefault(jurisdiction, 0);
    }

    /** Returns the incarnation of the last stored order, or 0. */
    public int getLastOrdered() {
        return state.getOrdered();
    }

    /** Returns the same as {@link #getLastOrdered}, or 0 if that order is not durable, or the disk has lost state since. */
    public int getOrdered(long lineageId) {
        return undurableOrderCount == 0 && state.getOrderedLineageId() == lineageId ? state.getOrdered() : 0;
    }

    /** Keeps the ids of other orders for the same incarnation, since a concurrent run may start any of them. */
    public void storeOrder(RecoveryIdentity identity, long lineageId, List<RecoveryPlan> plans, SearchState search) {
        Set<Long> recoveryIds = new TreeSet<>(identity.recoveryIds());
        if (identity.incarnation() == state.getOrdered()) {
            recoveryIds.addAll(state.getOrderedRecoveryIdsList());
        }
        update(state.toBuilder()
                .setOrdered(identity.incarnation())
                .clearOrderedRecoveryIds()
                .addAllOrderedRecoveryIds(recoveryIds)
                .setOrderedLineageId(lineageId)
                .setOrderedSearch(search)
                .clearOrderedPlans()
                .addAllOrderedPlans(plans));
        undurableOrderCount++;
        durability.runWhenDurable(() -> undurableOrderCount--);
    }

    /** Sets the ids that {@link #start} persists with the next incarnation. */
    public void setStartingRecoveryIds(List<Long> recoveryIds) {
        startingRecoveryIds = recoveryIds;
    }

    /** Keeps the plans of a later order, because an empty disk can store it before it joins its peers' incarnation. */
    public void start(int incarnation) {
        IncarnationState.Builder next = state.toBuilder()
                .setCurrent(incarnation)
                .clearSeedTime()
                .clearSeedChecksum()
                .clearRecoveryIds()
                .addAllRecoveryIds(startingRecoveryIds)
                .clearPlans()
                .addAllPlans(listOrderedPlans(incarnation));
        if (state.getOrderedSearch().getIncarnation() == incarnation) {
            next.setSearch(state.getOrderedSearch()).clearOrderedSearch();
        }
        update(incarnation < state.getOrdered() ? next : next.clearOrderedPlans());
    }

    public SearchState getSearch() {
        return state.getSearch();
    }

    /** Returns whether the shard must refuse applications. */
    public boolean isSearchPending() {
        return isPending(getSearch());
    }

    public static boolean isPending(SearchState search) {
        return search.getIncarnation() > 0 && search.getEndMillis() == 0;
    }

    /** Ends the pending search, unless a recovery after {@code incarnation} has ordered it. */
    public void endSearch(int incarnation, long wallMillis) {
        if (isSearchPending() && getSearch().getIncarnation() <= incarnation) {
            update(state.toBuilder().setSearch(getSearch().toBuilder().setEndMillis(Math.max(1, wallMillis))));
        }
    }

    /** Takes the state of a peer in the same incarnation if it is newer, because a disk can miss either order. */
    public void mergeSearch(SearchState search) {
        if (search.getIncarnation() > getSearch().getIncarnation()) {
            update(state.toBuilder().setSearch(search));
        } else if (search.getEndMillis() != 0) {
            endSearch(search.getIncarnation(), search.getEndMillis());
        }
    }

    /** Lists the plans that take effect when {@code incarnation} starts. */
    public List<RecoveryPlan> listOrderedPlans(int incarnation) {
        return incarnation == state.getOrdered() ? state.getOrderedPlansList() : List.of();
    }

    /** Lists the unfinished plans of the current incarnation. */
    public List<RecoveryPlan> listPlans() {
        return state.getPlansList();
    }

    public @Nullable RecoveryPlan findPlan(int partition) {
        return listPlans().stream()
                .filter(plan -> plan.getPartition() == partition)
                .findFirst()
                .orElse(null);
    }

    public void finishPlan(RecoveryPlan plan) {
        update(state.toBuilder().removePlans(listPlans().indexOf(plan)));
    }

    public void raiseHighest(int incarnation) {
        if (incarnation > state.getHighest()) {
            update(state.toBuilder().setHighest(incarnation));
        }
    }

    /** Returns whether {@code incarnation} is higher than the one that was known of {@code jurisdiction}. */
    public boolean raiseForeign(String jurisdiction, int incarnation) {
        boolean isHigher = incarnation > state.getForeignOrDefault(jurisdiction, 0);
        if (isHigher) {
            update(state.toBuilder().putForeign(jurisdiction, incarnation));
        }
        return isHigher;
    }

    /** Returns the time up to which this disk has the writes, for an operator who considers a recovery; or 0. */
    public long getNewestWriteMillis() {
        return state.getNewestWriteMillis();
    }

    /** Returns, by partition, the earlier times of the replicas that were not caught up at {@link #getNewestWriteMillis}. */
    public Map<Integer, Long> getLaggingWriteMillis() {
        return state.getLaggingWriteMillisMap();
    }

    public void setNewestWriteMillis(long wallMillis, List<Integer> laggingPartitions) {
        IncarnationState.Builder next =
                state.toBuilder().setNewestWriteMillis(wallMillis).clearLaggingWriteMillis();
        laggingPartitions.forEach(partition -> next.putLaggingWriteMillis(
                partition, state.getLaggingWriteMillisOrDefault(partition, state.getNewestWriteMillis())));
        update(next);
    }

    public long getCaughtUpMillis() {
        return state.getCaughtUpMillis();
    }

    public void setCaughtUpMillis(long wallMillis) {
        update(state.toBuilder().setCaughtUpMillis(wallMillis));
    }

    /** Lists the partitions of which this disk has ever begun to erase a replica. */
    public List<Integer> listDroppedPartitions() {
        return state.getDroppedPartitionsList();
    }

    /** Appends no record: replay finds the dropped replica until the next checkpoint, which persists the state. */
    public void addDroppedPartition(int partition) {
        if (!listDroppedPartitions().contains(partition)) {
            state = state.toBuilder().addDroppedPartitions(partition).build();
        }
    }

    public void restore(IncarnationState persisted) {
        state = persisted;
    }

    /** Appends the state, so that it survives a truncation of the log. */
    public void persist() {
        if (!state.equals(IncarnationState.getDefaultInstance())) {
            durability.append(LogRecord.newBuilder().setIncarnations(state).build());
        }
    }

    private void update(IncarnationState.Builder next) {
        if (!next.build().equals(state)) {
            state = next.build();
            persist();
        }
    }
}
