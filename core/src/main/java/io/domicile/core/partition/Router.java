package io.domicile.core.partition;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.lease.Heartbeats;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** The one place that decides whether this replica is a customer's accepting home. */
public final class Router {
    /** A task waits this long into an election. After that, another replica probably knows more. */
    private static final long ELECTION_WAIT_MILLIS = 300;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final Partitions partitions;
    private final Customers customers;
    private final WaitList waitList;
    private final Heartbeats heartbeats;

    public Router(
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            Partitions partitions,
            Customers customers,
            WaitList waitList,
            Heartbeats heartbeats) {
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.partitions = partitions;
        this.customers = customers;
        this.waitList = waitList;
        this.heartbeats = heartbeats;
    }

    /** Returns the customer if this replica can act on it right now. */
    public @Nullable OwnedCustomer tryAcquire(Digest digest) {
        Partition partition = partitions.find(digest);
        if (partition == null) {
            return null;
        }
        CustomerHeader header = customers.getHeader(digest);
        RaftGroup group = partition.getOwner(header);
        Leader leader = group.getLeader();
        return leader != null && leader.isServing() && leader.hasLease() && !isBlocked(partition, group, digest)
                ? new OwnedCustomer(digest, partition, leader, customers, header, false)
                : null;
    }

    /** Executes, redirects or refuses {@code task}, now or after it has waited. */
    public void dispatch(RoutedTask task) {
        Digest digest = task.digest;
        Partition partition = partitions.find(digest);
        if (partition == null) {
            task.reportNotHosted();
            return;
        }
        CustomerHeader header = customers.getHeader(digest);
        RaftGroup group = partition.getOwner(header);
        Leader leader = group.getLeader();
        if (header.getSequence() < task.minSequence && partition.isLeadingAnyGroup()) {
            // A release to a group that this replica leads may be on its way, or the old leader may be cut off.
            if (getWaitedMillis(task) >= Partition.COPY_DELAY_MILLIS) {
                partition.requestCopy(digest, task.minSequence);
            }
            defer(task, digest, header);
        } else if (leader == null) {
            RemoteReplica knownLeader = partition.findRemoteLeader(group);
            // A replica that has been replaced loses its leader before its map says why, and no other will follow.
            boolean electing =
                    knownLeader == null && group.isVoter() && group.getLeaderlessMillis() < ELECTION_WAIT_MILLIS;
            if (electing || !task.redirect(partition, header, knownLeader)) {
                defer(task, group, header);
            }
        } else if (!leader.isServing() || !confirmLeadership(task, leader)) {
            defer(task, group, header);
        } else if (!isLoaded(task)) {
            defer(task, task, header);
        } else if (isBlocked(partition, group, digest) || !tryExecute(task, partition, leader, header)) {
            defer(task, digest, header);
        } else {
            partition.countWork();
        }
    }

    /** Returns false if the task must wait for the customer's next change or its repair. */
    private boolean tryExecute(RoutedTask task, Partition partition, Leader leader, CustomerHeader header) {
        Damage damage = customers.findDamage(task.digest);
        boolean unrepairable = damage != null && damage.isUnrepairable();
        if (damage != null && task.needsIntactRecords(header)) {
            if (unrepairable) {
                task.refuseDamaged(header, true);
            }
            return unrepairable;
        }
        try {
            return task.execute(new OwnedCustomer(task.digest, partition, leader, customers, header, unrepairable));
        } catch (DamagedCustomerException _) {
            // A task reads before it proposes or answers, so it has had no effect.
            return false;
        }
    }

    private boolean isLoaded(RoutedTask task) {
        RecordStore store = customers.getStore();
        return task.recordLoad.isReady(store, clock, () -> task.tryReads(store), () -> waitList.wake(task));
    }

    private static boolean isBlocked(Partition partition, RaftGroup group, Digest digest) {
        Proposals.PendingCustomer pending = partition.getProposals(group).find(digest);
        return (pending != null && pending.changesPlacement) || partition.isHeld(digest);
    }

    /** Returns whether {@code leader} was the only leader at some time after the task arrived. */
    private boolean confirmLeadership(RoutedTask task, Leader leader) {
        if (!task.needsQuorum && leader.hasLease()) {
            return true;
        }
        if (!leader.equals(task.awaitedLeader)) {
            counters.count(Counter.QUORUM_WAITS);
            task.awaitedLeader = leader;
            task.awaitedRound = heartbeats.requestRound();
        }
        return leader.getConfirmedRound() >= task.awaitedRound;
    }

    private void defer(RoutedTask task, Object key, CustomerHeader header) {
        if (task.waitingSinceMillis < 0) {
            task.waitingSinceMillis = clock.getNowMillis();
        }
        if (waitList.getSize() >= settings.maxPendingRequests()) {
            counters.count(Counter.REQUESTS_SHED);
            task.refuse(header, true);
        } else {
            waitList.add(key, () -> resume(task));
        }
    }

    private void resume(RoutedTask task) {
        if (getWaitedMillis(task) >= Limits.MAX_SERVER_WAIT_MILLIS) {
            counters.count(Counter.REQUESTS_EXPIRED);
            CustomerHeader header = customers.getHeader(task.digest);
            if (customers.isDamaged(task.digest)) {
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
