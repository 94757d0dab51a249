package io.domicile.core.routing;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.lease.Heartbeats;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.GapCopies;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Damage;
import io.domicile.core.state.Proposals;
import io.domicile.core.state.WaitList;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.NotLoadedException;
import io.domicile.storage.RecordStore;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The one place that decides whether this replica is a customer's accepting home. */
public final class Router {
    /** A task waits this long into an election. After that, another replica probably knows more. */
    private static final long ELECTION_WAIT_MILLIS = 300;

    /**
     * A turn is one batch of requests, the tasks that are woken together, or those that peers send in one cycle. Once it has
     * read or sent this much, its other tasks run as background steps, so that the loop can send its heartbeats.
     */
    private static final long MAX_TURN_BYTES = 8 << 20;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final Partitions partitions;
    private final Customers customers;
    private final WaitList waitList;
    private final Heartbeats heartbeats;

    /** The tasks that have ended one step of a long piece of work, or did not fit into their turn. */
    private final ArrayDeque<RoutedTask> steppingTasks = new ArrayDeque<>();

    private final LoopScheduler.Task stepRunner;

    /** By a hash of the group: a leader that had its lease at some time during the running batch. */
    private final @Nullable Leader[] leaseHolders = new Leader[Long.SIZE];

    /** The elements of {@link #leaseHolders} that are set. */
    private long leaseHolderMask;

    private boolean isInBatch;
    private long turnBytes;
    private long turnRunCount;

    public Router(
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            Partitions partitions,
            Customers customers,
            WaitList waitList,
            Heartbeats heartbeats,
            LoopScheduler loopScheduler) {
        stepRunner = loopScheduler.createTask(WorkClass.REQUEST_BLOCKING, this::runNextStep);
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.partitions = partitions;
        this.customers = customers;
        this.waitList = waitList;
        this.heartbeats = heartbeats;
    }

    /**
     * Runs {@code batch}, which dispatches only tasks that arrived before this call and delivers no other event. One
     * valid lease per group then confirms them all, because applied state does not change until the call returns.
     */
    public void runBatch(Runnable batch) {
        isInBatch = true;
        turnBytes = 0;
        try {
            batch.run();
        } finally {
            isInBatch = false;
            forgetLeases();
        }
    }

    /** Adds the bytes that the running task has read or sent. */
    public void chargeTurn(long byteCount) {
        turnBytes += byteCount;
    }

    /** Returns the customer if this replica can act on it right now. */
    public @Nullable OwnedCustomer tryAcquire(Digest digest) {
        Partition partition = partitions.find(digest);
        if (partition == null) {
            return null;
        }
        OwnedCustomer customer = new OwnedCustomer();
        customer.readState(digest.high(), digest.low(), partition, customers);
        Leader leader = customer.getGroup().getLeader();
        return leader != null && leader.isServing() && leader.hasLease() && customer.tryAcquire(leader)
                ? customer
                : null;
    }

    /** Executes, redirects or refuses {@code task}, now or after it has waited. */
    public void dispatch(RoutedTask task) {
        Partition partition = partitions.find(task.digestHigh, task.digestLow);
        if (partition == null) {
            task.reportNotHosted();
            return;
        }
        OwnedCustomer customer = task.customer;
        customer.readState(task.digestHigh, task.digestLow, partition, customers);
        RaftGroup group = customer.getGroup();
        Leader leader = group.getLeader();
        if (customer.getHeader().getSequence() < task.minSequence && partition.isLeadingAnyGroup()) {
            // A release to a group that this replica leads may be on its way, or the old leader may be cut off.
            if (getWaitedMillis(task) >= GapCopies.COPY_DELAY_MILLIS) {
                partition.requestAwaitedCopy(task.getDigest(), task.minSequence);
            }
            deferTask(task, task.getDigest());
        } else if (leader == null) {
            RemoteReplica knownLeader = partition.findRemoteLeader(group);
            // A replica that has been replaced loses its leader before its map says why, and no other will follow.
            boolean electing =
                    knownLeader == null && group.isVoter() && group.getLeaderlessMillis() < ELECTION_WAIT_MILLIS;
            if (electing || !task.redirect(partition, customer.getAppliedHeader(), knownLeader)) {
                deferTask(task, group);
            }
        } else if ((!leader.isServing() && !mayReadEarly(task, leader)) || !confirmLeadership(task, leader)) {
            deferTask(task, group);
        } else if (isTurnOver()) {
            deferStep(task);
        } else if (task.isRestartable() && task.recordLoad.mayRunWithoutTrial(clock)) {
            runWithoutBlocking(task, leader);
        } else {
            loadAndRun(task, leader);
        }
    }

    /** Evaluates the task once unless it misses the page cache, and never lets a slow device stall the loop. */
    private void runWithoutBlocking(RoutedTask task, Leader leader) {
        RecordStore store = customers.getStore();
        boolean isDone;
        store.setNonBlocking(true);
        try {
            isDone = tryExecute(task, leader);
        } catch (NotLoadedException _) {
            store.setNonBlocking(false);
            counters.count(Counter.REQUESTS_AWAITING_LOAD);
            task.customer.readState(task.digestHigh, task.digestLow, task.customer.getPartition(), customers);
            loadAndRun(task, leader);
            return;
        } finally {
            store.setNonBlocking(false);
        }
        finishRun(task, leader, isDone);
    }

    private void loadAndRun(RoutedTask task, Leader leader) {
        if (isLoaded(task)) {
            finishRun(task, leader, tryExecute(task, leader));
        } else {
            deferTask(task, task);
        }
    }

    private void finishRun(RoutedTask task, Leader leader, boolean isDone) {
        OwnedCustomer customer = task.customer;
        if (isDone) {
            customer.getPartition().countRequest();
            leader.countRequest();
        } else if (customer.needsQuorum()) {
            awaitQuorum(task, leader);
        } else if (customer.takeStepRequest()) {
            counters.count(Counter.SCANS_INTERRUPTED);
            deferStep(task);
        } else {
            deferTask(task, task.getDigest());
        }
    }

    /** The first commit takes seconds if it needs a follower with a backlog. */
    private boolean mayReadEarly(RoutedTask task, Leader leader) {
        OwnedCustomer customer = task.customer;
        boolean mayRead = task.readsOnlyRecords()
                && Customers.isResident(customer.getPlacement())
                && leader.mayReadBeforeCommit(
                        customer.getPartition().getLogs().getProcessedIndex(customer.getGroup()), task.digestLow);
        counters.count(Counter.READS_BEFORE_FIRST_COMMIT, mayRead && leader.hasLease() ? 1 : 0);
        return mayRead;
    }

    private boolean isTurnOver() {
        if (turnRunCount != waitList.getRunCount()) {
            turnRunCount = waitList.getRunCount();
            turnBytes = 0;
        }
        return turnBytes > MAX_TURN_BYTES;
    }

    private void deferStep(RoutedTask task) {
        if (tryAdmitWait(task)) {
            steppingTasks.add(task);
            stepRunner.wakeTask();
        }
    }

    private boolean runNextStep() {
        RoutedTask task = steppingTasks.poll();
        if (task != null) {
            turnBytes = 0;
            resume(task);
        }
        return !steppingTasks.isEmpty();
    }

    /** Returns false if the task must wait for the customer's next change or its repair. */
    private boolean tryExecute(RoutedTask task, Leader leader) {
        OwnedCustomer customer = task.customer;
        customer.setHasQuorum(task.needsQuorum);
        customer.setWaitedMillis(getWaitedMillis(task));
        try {
            if (!customer.tryAcquire(leader)) {
                return customer.getPartition().hasHeldChanges()
                        && customer.getPartition().isHeld(task.getDigest())
                        && task.tryRefuseWhileHeld();
            }
            Damage damage = customers.findDamage(task.digestHigh, task.digestLow);
            if (damage != null && task.needsIntactRecords(customer.getAppliedHeader())) {
                boolean isRefused = damage.isUnrepairable() && customer.tryConfirmByQuorum();
                if (isRefused) {
                    task.refuseDamaged(customer.getAppliedHeader(), true);
                }
                return isRefused;
            }
            customer.setDamage(damage);
            return task.execute(customer);
        } catch (DamagedCustomerException _) {
            // A task reads before it proposes or answers, so it has had no effect.
            return false;
        }
    }

    private boolean isLoaded(RoutedTask task) {
        RecordStore store = customers.getStore();
        return (task.waitingSinceMillis < 0 && !store.isCold())
                || task.recordLoad.isReady(store, clock, () -> task.tryReads(store), () -> waitList.wake(task));
    }

    private boolean hasLease(OwnedCustomer customer, Leader leader) {
        int index = (customer.getPartition().getIndex() * Topology.REGION_COUNT
                        + customer.getPlacement().getHome())
                & (leaseHolders.length - 1);
        if (leader.equals(leaseHolders[index])) {
            return true;
        }
        boolean hasLease = leader.hasLease();
        if (hasLease && isInBatch) {
            leaseHolders[index] = leader;
            leaseHolderMask |= 1L << index;
        }
        return hasLease;
    }

    private void forgetLeases() {
        for (; leaseHolderMask != 0; leaseHolderMask &= leaseHolderMask - 1) {
            leaseHolders[Long.numberOfTrailingZeros(leaseHolderMask)] = null;
        }
    }

    /** A heartbeat round costs all replicas as much as ten writes. In a busy group, the next write is a round without cost. */
    private void awaitQuorum(RoutedTask task, Leader leader) {
        task.needsQuorum = true;
        Proposals proposals = task.customer.getProposals();
        if (proposals.getSize() >= settings.getBusyProposalCount()) {
            task.awaitedLeader = leader;
            task.confirmation = proposals.requestConfirmation();
            deferTask(task, task.confirmation);
        } else {
            dispatch(task);
        }
    }

    /** Returns whether {@code leader} was the only leader at some time after the task arrived. */
    private boolean confirmLeadership(RoutedTask task, Leader leader) {
        if (!task.needsQuorum && hasLease(task.customer, leader)) {
            return true;
        }
        if (task.confirmation != null) {
            if (task.confirmation.isCommitted() && leader.equals(task.awaitedLeader)) {
                counters.count(Counter.CONFIRMATIONS_BY_COMMIT);
                return true;
            }
            task.confirmation = null;
            task.awaitedLeader = null;
        }
        if (!leader.equals(task.awaitedLeader)) {
            counters.count(Counter.QUORUM_WAITS);
            task.awaitedLeader = leader;
            task.awaitedRound = heartbeats.requestRound();
        }
        return leader.getConfirmedRound() >= task.awaitedRound;
    }

    private void deferTask(RoutedTask task, Object key) {
        if (tryAdmitWait(task)) {
            if (task.takesLock()) {
                task.recordLoad.keepRoundCount();
            }
            waitList.add(key, task.takesLock(), () -> resume(task));
        }
    }

    /** Refuses the task, and returns false, if too many are waiting. */
    private boolean tryAdmitWait(RoutedTask task) {
        if (task.waitingSinceMillis < 0) {
            task.waitingSinceMillis = clock.getNowMillis();
            task.prepareToWait();
        }
        if (waitList.getSize() + steppingTasks.size() >= settings.maxPendingRequests()) {
            counters.count(Counter.REQUESTS_SHED);
            task.refuse(task.customer.getAppliedHeader(), true);
            return false;
        }
        return true;
    }

    private void resume(RoutedTask task) {
        if (getWaitedMillis(task) >= task.maxWaitMillis) {
            counters.count(Counter.REQUESTS_EXPIRED);
            CustomerHeader header = customers.getHeader(task.getDigest());
            if (customers.isDamaged(task.getDigest())) {
                task.refuseDamaged(header, false);
            } else {
                task.refuse(header, false);
            }
        } else {
            dispatch(task);
        }
    }

    private long getWaitedMillis(RoutedTask task) {
        return task.waitingSinceMillis < 0 ? 0 : clock.getNowMillis() - task.waitingSinceMillis;
    }
}
