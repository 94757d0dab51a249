package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.domicile.protocol.Clock;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.PlacementChange;
import io.domicile.protocol.wire.Redirect;
import io.domicile.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides where and when each attempt of a call is sent, and which response ends the call. */
final class Router {
    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(5);
    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(40);
    private static final long MAX_AGED_BACKOFF_NANOS = MILLISECONDS.toNanos(200);
    private static final long MIN_OVERLOAD_BACKOFF_NANOS = MILLISECONDS.toNanos(40);
    private static final long MAX_OVERLOAD_BACKOFF_NANOS = MILLISECONDS.toNanos(1_000);
    private static final long TRIAL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** A dead leader is replaced within this time. Relaying sooner would queue the whole load at the other replicas. */
    private static final long RELAY_AFTER_NANOS = MILLISECONDS.toNanos(800);

    /** Longer than the reconnect interval, so that a call never fails on evidence that is older than the call. */
    private static final long FAIL_FAST_AFTER_NANOS = MILLISECONDS.toNanos(300);

    /** The replicas may have moved, so calls wait longer while other nodes are asked for a newer map. */
    private static final long FAIL_DURING_SEARCH_AFTER_NANOS = MILLISECONDS.toNanos(1_500);

    private static final Failure NO_QUORUM = Requests.createFailure(
            FailureCode.FAILURE_CODE_UNAVAILABLE, "every replica of the customer is unreachable or isolated");
    private static final Failure NO_LEADER = Requests.createFailure(
            FailureCode.FAILURE_CODE_UNAVAILABLE,
            "no reachable replica of the customer has a leader ('status' shows whether regions are down or need 'region recover')");
    private static final Failure NODE_DOWN =
            Requests.createFailure(FailureCode.FAILURE_CODE_UNAVAILABLE, "the node is unreachable");
    private static final Failure NODE_UNLISTED =
            Requests.createFailure(FailureCode.FAILURE_CODE_UNAVAILABLE, "the node is removed or not in the map");

    private final CallTable calls;
    private final LinkTable links;
    private final ResidenceChecker residence;
    private final ResidenceFilters filters;
    private final LeaseRenewer leaseRenewer;
    private final TopologyFetcher fetcher;
    private final OverloadControl overloadControl;
    private final Clock clock;
    private final RandomGenerator random;
    private final @Nullable Group[] groups;
    private final ArrayDeque<Group> blockedGroups = new ArrayDeque<>();
    private final PriorityQueue<Call> backoffQueue =
            new PriorityQueue<>((first, second) -> Long.signum(first.retryNanos - second.retryNanos));

    private final Backlog backlog = new Backlog(this::routeCall);

    /** The time of the event that is being handled. */
    private long nowNanos;

    private boolean isHostIsolated;

    Router(
            SharedTopology sharedTopology,
            Topology.Location location,
            CustomerCache cache,
            Clock clock,
            RandomGenerator random,
            ClientNetwork network,
            CallTable calls,
            long nowNanos) {
        Topology topology = sharedTopology.getTopology();
        this.calls = calls;
        this.clock = clock;
        this.random = random;
        this.groups = new Group[(topology.getCatalogPartition() + 1) * Topology.REGION_COUNT];
        AttemptWriter attemptWriter = new AttemptWriter(nowNanos);
        this.links = new LinkTable(
                topology,
                location,
                (address, region) -> new Link(
                        address,
                        region,
                        network,
                        attemptWriter,
                        random,
                        new ResidenceLease(cache, this::addDeparture),
                        this::loadResidence,
                        this::routeCall));
        this.filters = new ResidenceFilters(topology, location.jurisdiction().name(), links);
        this.leaseRenewer = new LeaseRenewer(links, random, nowNanos);
        this.residence = new ResidenceChecker(cache, calls, links, filters, this::routeCall);
        this.overloadControl = new OverloadControl(calls, this::routeCall);
        this.fetcher = new TopologyFetcher(sharedTopology, links, random, nowNanos);
    }

    LinkTable getLinks() {
        return links;
    }

    void setTime(long nowNanos) {
        this.nowNanos = nowNanos;
    }

    /** An isolated host sends nothing more to another region without a sign of life, so its refusals are definite. */
    void setHostIsolated(boolean isolated) {
        if (isolated && !isHostIsolated) {
            List.copyOf(links.getLinks()).stream()
                    .filter(links::isRemote)
                    .forEach(link -> link.suspendIfSilent(nowNanos));
        }
        isHostIsolated = isolated;
    }

    /** Queues the next attempt of {@code call} on a link, or makes the call wait. */
    void routeCall(Call call) {
        if (discardIfAbandoned(call) || !overloadControl.admitCall(call, nowNanos)) {
            return;
        }
        if (call.target != null) {
            routeToShard(call, call.target);
            return;
        }
        boolean isProbe = call instanceof Probe;
        if (!isProbe && (call.home == Call.NONE || !call.maySendAt(nowNanos))) {
            residence.loadCachedPlacement(call, nowNanos);
        }
        if (!call.maySendAt(nowNanos)) {
            Probe newProbe = residence.awaitProbe(call, nowNanos);
            if (newProbe != null) {
                routeCall(newProbe);
            }
            return;
        }
        if (call instanceof ResidenceCheck check) {
            calls.completeCall(call, check.createConfirmation());
            return;
        }
        if (call.home != Call.NONE) {
            Group group = getGroup(call);
            if (group.isBlocked && !call.isTrial) {
                blockCall(call);
                return;
            }
            Link leader = group.leader;
            if (leader != null && !call.hasTried(leader) && leader.checkReachable(nowNanos)) {
                call.isRelayed = false;
                leader.enqueueCall(call, nowNanos);
                return;
            }
            if (leader != null
                    && !group.isBlocked
                    && !leader.checkReachable(nowNanos)
                    && leader.getUnreachableNanos(nowNanos) < RELAY_AFTER_NANOS) {
                // The survivors are electing a leader, and would only redirect the backlog of the lost one.
                blockGroup(group, nowNanos + TRIAL_INTERVAL_NANOS / 2);
                call.isTrial = true;
            }
        } else if (isProbe) {
            // A local replica that does not lead its region's group is slow or catching up.
            Link leader = getGroup(call.partition, links.getClientRegion()).leader;
            if (leader != null && !call.hasTried(leader) && leader.checkReachable(nowNanos)) {
                leader.enqueueCall(call, nowNanos);
                return;
            }
        }
        Link nearest = links.findNearestReplica(call, nowNanos);
        if (nearest == null) {
            blockCall(call);
        } else {
            nearest.enqueueCall(call, nowNanos);
        }
    }

    /** Routes by the jurisdiction's map in {@code topology}, if it is newer. */
    void adoptMap(Topology topology) {
        if (!links.adoptMap(topology, nowNanos)) {
            return;
        }
        fetcher.resetBackoff(nowNanos);
        for (Group group : groups) {
            if (group != null) {
                List<Link> replicas = List.of(links.getReplicaLinks(group.partition));
                if (group.leader != null && !replicas.contains(group.leader)) {
                    group.leader = links.findOldestReplica(group.partition, group.leader.region);
                }
                group.isolatedReplicas.retainAll(replicas);
                group.nextTrialNanos = nowNanos;
            }
        }
    }

    /** Handles the response to the last attempt of {@code call}. */
    void handleResponse(Call call, Link link, ResponseView response) {
        if (call instanceof LinkCall) {
            call.complete(response);
            return;
        }
        overloadControl.recordResponse(call, link, response, nowNanos);
        if (response.hasRedirect()) {
            Redirect redirect = response.getRedirect();
            call.recordRedirect(link.region);
            fetcher.observeVersion(link, redirect.getTopologyVersion(), nowNanos);
            if (redirect.getNotHosted()) {
                handleNotHosted(call, link);
            } else {
                handleRedirect(call, link, redirect);
                residence.recordResponse(call, link, response);
            }
            return;
        }
        if (response.getClockReading() != 0 && !call.isRelayed) {
            link.clockReading = response.getClockReading();
        }
        Failure failure = response.getFailure();
        boolean isUnavailable = response.hasFailure()
                && isUnavailable(failure)
                && !failure.getNeedsClockReading()
                && !failure.getOutOfSpace();
        if (call.target == null) {
            residence.recordResponse(call, link, response);
            if (!isUnavailable) {
                recordLeader(call, link, response);
            }
        }
        if (discardIfAbandoned(call)) {
            return;
        }
        if (!response.hasFailure() || failure.getFenced()) {
            finishCall(call, link, response);
        } else if (isUnavailable) {
            retryUnavailable(call, link, failure);
        } else if (failure.getPlacementVersion() != 0) {
            call.adoptPlacementVersion(failure.getPlacementVersion());
            link.enqueueCall(call, nowNanos);
        } else if (failure.getNeedsClockReading()) {
            if (call.renewClockReading(response.getClockReading(), nowNanos, clock.getWallMillis())) {
                link.enqueueCall(call, nowNanos);
            } else {
                calls.failCall(call, failure);
            }
        } else if (failure.getCode() == FailureCode.FAILURE_CODE_MOVING
                && (!failure.hasConflict() || call.hasUnknownOutcome)) {
            // After a conflict, the coordinator releases the locks of the other parts before it waits.
            call.lastFailure = failure;
            backOff(call, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        } else if (failure.getCode() == FailureCode.FAILURE_CODE_OVERLOADED) {
            // Even an idle shard refuses an attempt at its deadline, so the earlier failure is the timeout's cause.
            if (call.lastFailure == null || !call.isPastDeadline(nowNanos)) {
                call.lastFailure = failure;
            }
            backOff(call, MIN_OVERLOAD_BACKOFF_NANOS, MAX_OVERLOAD_BACKOFF_NANOS);
        } else if (call.hasUnknownOutcome) {
            calls.failCall(call, failure);
        } else {
            finishCall(call, link, response);
        }
    }

    void tick() {
        fetcher.tick(nowNanos);
        leaseRenewer.renewIfDue(nowNanos);
        backlog.tick(nowNanos);
        overloadControl.tick(nowNanos);
        while (!backoffQueue.isEmpty() && nowNanos - backoffQueue.element().retryNanos >= 0) {
            Call call = backoffQueue.remove();
            if (call.isTooLateForRetry(nowNanos)) {
                backOff(call, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
            } else {
                routeCall(call);
            }
        }
        for (int remaining = blockedGroups.size(); remaining > 0; remaining--) {
            Group group = blockedGroups.remove();
            if (group.isBlocked && nowNanos - group.nextTrialNanos >= 0) {
                startTrial(group);
            }
            group.isScheduled = group.isBlocked;
            if (group.isBlocked) {
                blockedGroups.add(group);
            }
        }
    }

    private void loadResidence(Call call) {
        residence.loadCachedPlacement(call, nowNanos);
    }

    private void addDeparture(PlacementChange departure) {
        filters.addDeparture(departure);
    }

    private void routeToShard(Call call, ShardAddress target) {
        Link link = links.findLink(target);
        if (call instanceof LinkCall) {
            call.reject(NODE_DOWN);
        } else if (link == null) {
            calls.failCall(call, NODE_UNLISTED);
        } else if (link.checkReachable(nowNanos)) {
            link.enqueueCall(call, nowNanos);
        } else if (link.isDown() && nowNanos - call.startNanos >= FAIL_FAST_AFTER_NANOS) {
            calls.failCall(call, NODE_DOWN);
        } else {
            backOff(call, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
    }

    /** The replica has left the node, or the node has not yet seen the map that lists it. */
    private void handleNotHosted(Call call, Link link) {
        Group group = getGroup(call);
        if (link.equals(group.leader)) {
            group.leader = null;
        }
        call.markTried(link);
        routeCall(call);
    }

    private void handleRedirect(Call call, Link link, Redirect redirect) {
        boolean wasRelayed = call.isRelayed;
        call.isRelayed = false;
        if (call.home == Call.NONE || redirect.getSequence() >= call.minSequence) {
            call.isTrial &= call.home == Call.NONE || call.home == redirect.getHome();
            call.home = redirect.getHome();
            call.minSequence = Math.max(call.minSequence, redirect.getSequence());
            recordHint(call, redirect);
        }
        Group group = getGroup(call.partition, redirect.getHome());
        group.isolatedReplicas.remove(link);
        if (redirect.getIsolated()) {
            group.isolatedReplicas.add(link);
        }
        Link leader = redirect.hasLeaderRegion()
                ? links.findLink(new ShardAddress(redirect.getLeaderNodeId(), link.address.shardIndex()))
                : null;
        if (leader == null) {
            // If the leader is a node of a newer map, the relay serves the call while that map is fetched.
            retryElsewhere(call, link, redirect.hasLeaderRegion() && !wasRelayed);
            return;
        }
        if (!leader.equals(group.leader)) {
            // A restarted node has its leadership back.
            leader.reconnectNow(nowNanos);
            group.leader = leader;
        }
        if (!leader.checkReachable(nowNanos)) {
            retryElsewhere(call, link, !wasRelayed && leader.getUnreachableNanos(nowNanos) >= RELAY_AFTER_NANOS);
        } else if (leader.equals(link) || call.hasTried(leader)) {
            // The replicas disagree, as during a handover.
            backOff(call, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        } else {
            retryElsewhere(call, link, false);
        }
    }

    /** Keeps the hint of the replica with the highest sequence number, for the failure if no leader is found. */
    private static void recordHint(Call call, Redirect redirect) {
        if (!redirect.getHintJurisdiction().isEmpty()) {
            call.lastFailure = addHint(NO_LEADER, redirect.getHintJurisdiction(), redirect.getHintEpoch());
        } else if (call.lastFailure != null && call.lastFailure.getDetail().startsWith(NO_LEADER.getDetail())) {
            call.lastFailure = NO_LEADER;
        }
    }

    private static Failure addHint(Failure failure, String jurisdiction, long epoch) {
        return jurisdiction.isEmpty()
                ? failure
                : failure.toBuilder()
                        .setDetail(failure.getDetail() + "; the customer may reside in " + jurisdiction)
                        .setHintJurisdiction(jurisdiction)
                        .setHintEpoch(epoch)
                        .build();
    }

    /** Sends {@code call} to another replica or, if {@code relays}, asks the replica of {@code link} to forward it. */
    private void retryElsewhere(Call call, Link link, boolean relays) {
        if (relays) {
            call.isRelayed = true;
            link.enqueueCall(call, nowNanos);
        } else {
            call.markTried(link);
            routeCall(call);
        }
    }

    /** Learns from a response that is neither a redirect nor {@code unavailable}. */
    private void recordLeader(Call call, Link link, ResponseView response) {
        if ((call instanceof Probe && !call.isTrial)
                || call.command == Request.CommandCase.LIST_CUSTOMERS
                || call.command == Request.CommandCase.READ_CHANGES) {
            // Any replica can confirm residence, list customers or serve the feed, so this says nothing about the
            // leader.
            return;
        }
        Group group = getGroup(call);
        boolean isFromLeader = !call.isRelayed && response.hasRecords();
        if (isFromLeader && response.getResident() && response.getHome() == call.home) {
            group.leader = link;
        }
        group.isolatedReplicas.clear();
        if (group.isBlocked) {
            group.isBlocked = false;
            backlog.takeCalls(group.blockedCalls, nowNanos);
        } else {
            backlog.handleResponse(call, link, nowNanos);
        }
    }

    private void retryUnavailable(Call call, Link link, Failure failure) {
        call.lastFailure = failure;
        if (failure.getCode() == FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN) {
            call.abandonAttempt();
        }
        call.markTried(link);
        // The cause may be this one customer, so it must not block the group.
        if (call.target == null && links.findNearestReplica(call, nowNanos) != null) {
            routeCall(call);
        } else {
            backOff(call, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
    }

    /** Waits with exponential backoff and jitter. An old call may exceed {@code maxNanos}, up to an eighth of its age. */
    private void backOff(Call call, long minNanos, long maxNanos) {
        long limitNanos = Math.max(maxNanos, Math.min(MAX_AGED_BACKOFF_NANOS, (nowNanos - call.startNanos) / 8));
        long delayNanos = Math.min(limitNanos, minNanos << Math.min(call.backoffCount++, 16));
        call.retryNanos = nowNanos + random.nextLong(delayNanos / 2, delayNanos);
        call.resetRouting();
        backoffQueue.add(call);
    }

    private void blockCall(Call call) {
        Group group = getGroup(call);
        call.resetRouting();
        if (call.lastFailure == null) {
            call.lastFailure = NO_LEADER;
        }
        group.blockedCalls.add(call);
        if (!group.isBlocked) {
            blockGroup(group, nowNanos);
        }
    }

    private void blockGroup(Group group, long nextTrialNanos) {
        group.isBlocked = true;
        group.nextTrialNanos = nextTrialNanos;
        if (!group.isScheduled) {
            group.isScheduled = true;
            blockedGroups.add(group);
        }
    }

    private void startTrial(Group group) {
        group.nextTrialNanos = nowNanos + random.nextLong(TRIAL_INTERVAL_NANOS / 2, TRIAL_INTERVAL_NANOS);
        Link[] replicas = links.getReplicaLinks(group.partition);
        if (isHostIsolated
                && Stream.of(replicas).noneMatch(link -> links.isRemote(link) && link.checkReachable(nowNanos))) {
            fetcher.searchNodes(replicas, nowNanos);
            failBlockedCalls(group, call -> true);
        } else if (!hasUsableReplica(group)) {
            fetcher.searchNodes(replicas, nowNanos);
            // A slow connect or a short silence alone is no proof: it needs an isolated replica, or only failed links.
            if (!group.isolatedReplicas.isEmpty() || Stream.of(replicas).allMatch(Link::isDown)) {
                failBlockedCalls(group, this::mayFailEarly);
            }
        }
        while (!group.blockedCalls.isEmpty()) {
            Call call = group.blockedCalls.remove();
            if (!discardIfAbandoned(call)) {
                call.isTrial = true;
                routeCall(call);
                return;
            }
        }
        group.isBlocked = false;
    }

    private boolean hasUsableReplica(Group group) {
        for (Link link : links.getReplicaLinks(group.partition)) {
            if (link.checkReachable(nowNanos) && !group.isolatedReplicas.contains(link)) {
                return true;
            }
        }
        return false;
    }

    /** A call with an unknown outcome keeps trying until its timeout, since it may still get a definite result. */
    private boolean mayFailEarly(Call call) {
        // The customer of a call with a hint probably lives abroad, so a newer map would not help.
        boolean awaitsMap =
                fetcher.isBusy() && getLastFailure(call).getHintJurisdiction().isEmpty();
        return !call.hasUnknownOutcome
                && nowNanos - call.startNanos >= (awaitsMap ? FAIL_DURING_SEARCH_AFTER_NANOS : FAIL_FAST_AFTER_NANOS);
    }

    private static Failure getLastFailure(Call call) {
        return Objects.requireNonNullElse(call.lastFailure, NO_LEADER);
    }

    private void failBlockedCalls(Group group, Predicate<Call> selector) {
        List<Call> blockedCalls = new ArrayList<>(group.blockedCalls);
        group.blockedCalls.clear();
        for (Call call : blockedCalls) {
            if (discardIfAbandoned(call)) {
                continue;
            }
            if (!selector.test(call)) {
                group.blockedCalls.add(call);
                continue;
            }
            Failure last = getLastFailure(call);
            Failure failure = addHint(NO_QUORUM, last.getHintJurisdiction(), last.getHintEpoch());
            if (call instanceof Probe) {
                call.reject(failure);
            } else {
                calls.failCall(call, failure);
            }
        }
    }

    private void finishCall(Call call, Link link, ResponseView response) {
        call.servedRegion = link.region;
        if (!(call instanceof Probe)) {
            calls.completeCall(call, response);
        } else if (response.hasFailure() || response.getResident()) {
            call.complete(response);
        } else {
            backOff(call, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
    }

    private boolean discardIfAbandoned(Call call) {
        boolean isAbandoned = call.isAbandoned();
        if (isAbandoned && call instanceof Probe probe) {
            residence.discardProbe(probe);
        }
        return isAbandoned;
    }

    /** Returns the group that owns the call's customer, or the initial owner if that is not known. */
    private Group getGroup(Call call) {
        int home = call.home == Call.NONE ? call.getDigest().getInitialHome() : call.home;
        return getGroup(call.partition, home);
    }

    private Group getGroup(int partition, int home) {
        int index = partition * Topology.REGION_COUNT + home;
        Group group = groups[index];
        if (group == null) {
            group = new Group(partition, links.findOldestReplica(partition, home));
            groups[index] = group;
        }
        return group;
    }

    private static boolean isUnavailable(Failure failure) {
        return failure.getCode() == FailureCode.FAILURE_CODE_UNAVAILABLE
                || failure.getCode() == FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN;
    }
}
