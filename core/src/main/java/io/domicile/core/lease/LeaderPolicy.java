package io.domicile.core.lease;

import static java.util.Objects.requireNonNull;

import io.domicile.core.lease.LoadSnapshot.AwayGroup;
import io.domicile.core.lease.LoadSnapshot.LedGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which groups a shard hands over and takes back. Every result depends only on the arguments. A shard with a lasting queue
 * never receives a group for its load, so nothing moves under general overload.
 */
final class LeaderPolicy {
    /** Below this utilization, the survivor that has won a group keeps it: it is usually the nearer one to its clients. */
    static final int MIN_BALANCE_PERCENT = 65;

    /** A shorter queue is a burst, which ends before a handover would help. */
    static final long LASTING_QUEUE_MILLIS = 400;

    /** The least time between shedding a group and taking one back. */
    static final long MIN_BACKOFF_MILLIS = 4_000;

    private static final int MAX_TARGET_PERCENT = 85;

    /** After this time with a queue, requests will miss their deadlines unless a target gives up its reserve. */
    private static final long URGENT_QUEUE_MILLIS = 1_000;

    private static final int MAX_URGENT_TARGET_PERCENT = 90;

    /** From this delay on, or once the shard is overloaded, steps are larger, and any voter with a far shorter delay is a target. */
    private static final long SEVERE_DELAY_MILLIS = 100;

    private static final int SEVERE_STEP_FACTOR = 2;
    private static final int SEVERE_DELAY_RATIO = 4;
    private static final int MAX_SEVERE_TARGET_PERCENT = 105;

    /** Divides a home's backoff if the leader is overloaded, or if an exchange of groups would not raise the home's load. */
    private static final int RELIEF_BACKOFF_DIVISOR = 4;

    /** The backoff of a home that has room for a group of a saturated leader. */
    private static final long MIN_RELIEF_BACKOFF_MILLIS = 1_000;

    /** A home takes a group from a busier leader up to this utilization. */
    private static final int MAX_RETURN_PERCENT = 95;

    /** A slow shard still serves, so its targets keep a reserve for the loss of a region, unless that has happened. */
    private static final int MAX_SLOWNESS_TARGET_PERCENT = 60;

    private static final int MAX_SLOWNESS_SURVIVOR_PERCENT = 80;

    /** By how much a handover must lower the higher of two utilizations. */
    private static final int MIN_TAKEOVER_GAIN_PERCENT = 2;

    private static final int MIN_BALANCE_GAIN_PERCENT = 5;

    /** Handing over a lighter group relieves nothing. */
    private static final double MIN_WEIGHT = 0.1;

    /** Utilization overstates the load of a loop that batches, so a home without a queue tries a group after this time. */
    private static final long PROBE_MILLIS = 2_000;

    /** A shard that has had a queue trusts its utilization for this multiple of its backoff. */
    private static final int PROBE_BACKOFF_FACTOR = 16;

    enum Reason {
        /** Checkpoints are too slow for the writes. */
        CHECKPOINTS,
        /** The survivors share the groups of a lost region, before the requests that have waited for them arrive. */
        TAKEOVER,
        /** Requests have had to wait for the loop for a while. */
        QUEUE,
        /** The loop or the log is far slower than that of a peer. */
        SLOWNESS,
        /** A group that is away from its home has a far less busy voter. */
        BALANCE
    }

    /** {@code predictedPercent} is the utilization of {@code target} after the handover. */
    record Handover(LedGroup group, ShardLoad target, Reason reason, double predictedPercent) {}

    /**
     * What paces the return of groups.
     *
     * @param sinceShedMillis since the shard handed one of its own groups over
     * @param backoffMillis how long it then takes none back
     * @param sinceReturnMillis since it last took one back
     * @param leadsForeignGroup it leads a group of another region, whose home may wait for the same reason
     */
    record ReturnHistory(long sinceShedMillis, long backoffMillis, long sinceReturnMillis, boolean leadsForeignGroup) {}

    private final LoadSnapshot snapshot;
    private final ShardLoad local;
    private final LoadForecast forecast;
    private final List<LedGroup> ledGroups;
    private final boolean leadsForeignGroup;
    private final List<Handover> handovers = new ArrayList<>();

    private LeaderPolicy(LoadSnapshot snapshot, List<LedGroup> groups) {
        this.snapshot = snapshot;
        local = snapshot.local();
        forecast = new LoadForecast(snapshot);
        ledGroups = new ArrayList<>(groups);
        leadsForeignGroup = groups.stream().anyMatch(group -> !isAtHome(group) && group.weight() >= MIN_WEIGHT);
    }

    /** Returns the handovers of {@code groups} that should start now, for the first of {@code reasons} that yields any. */
    static List<Handover> planHandovers(LoadSnapshot snapshot, List<LedGroup> groups, Set<Reason> reasons) {
        LeaderPolicy policy = new LeaderPolicy(snapshot, groups);
        for (Reason reason : Reason.values()) {
            if (policy.handovers.isEmpty() && reasons.contains(reason) && policy.hasReason(reason)) {
                policy.addHandovers(reason);
            }
        }
        return policy.handovers;
    }

    /** Returns those of {@code groups} that the local shard should take back now. The busiest leader is relieved first. */
    static List<AwayGroup> planReturns(LoadSnapshot snapshot, List<AwayGroup> groups, ReturnHistory history) {
        LeaderPolicy policy = new LeaderPolicy(snapshot, List.of());
        List<AwayGroup> returns = new ArrayList<>();
        Comparator<AwayGroup> order = Comparator.<AwayGroup, Boolean>comparing(group -> group.weight() < MIN_WEIGHT)
                .thenComparingDouble(group -> -policy.forecast.predictPercent(policy.getPeer(group.leaderNodeId())));
        for (AwayGroup group : groups.stream().sorted(order).toList()) {
            if (returns.size() < snapshot.stepCount() && policy.mayReturn(group, history)) {
                returns.add(group);
                policy.forecast.addShift(policy.getPeer(group.leaderNodeId()), snapshot.local(), group.weight());
            }
        }
        return returns;
    }

    /** Returns whether {@code local} refuses every group of {@code leader}, whatever its own utilization. */
    static boolean defersTo(ShardLoad local, ShardLoad leader) {
        return (local.hasSlowCheckpoints() && !leader.hasSlowCheckpoints())
                || (local.isSlow() && !leader.isSlow() && !leader.isOverloaded());
    }

    private boolean mayReturn(AwayGroup group, ReturnHistory history) {
        ShardLoad leader = getPeer(group.leaderNodeId());
        long backoffMillis = leader.isOverloaded() || history.leadsForeignGroup()
                ? Math.max(MIN_BACKOFF_MILLIS, history.backoffMillis() / RELIEF_BACKOFF_DIVISOR)
                : history.backoffMillis();
        double percent = forecast.predictAfterShift(leader, local, group.weight());
        // The leader would otherwise pass the group to the third voter, which would displace one of that voter's own.
        if (leader.hasQueue() && leader.utilizationPercent() > MAX_RETURN_PERCENT && percent <= MAX_RETURN_PERCENT) {
            backoffMillis = MIN_RELIEF_BACKOFF_MILLIS;
        }
        if (local.hasQueue() || defersTo(local, leader) || history.sinceShedMillis() < backoffMillis) {
            return false;
        }
        boolean mayProbe = history.sinceShedMillis() >= PROBE_BACKOFF_FACTOR * history.backoffMillis()
                || (history.leadsForeignGroup() && local.utilizationPercent() < MAX_RETURN_PERCENT)
                || (history.backoffMillis() == MIN_BACKOFF_MILLIS && percent < MAX_SEVERE_TARGET_PERCENT);
        return percent <= Math.clamp(forecast.predictPercent(leader), MAX_TARGET_PERCENT, MAX_RETURN_PERCENT)
                || (mayProbe
                        && !local.isSlow()
                        && (leader.isOverloaded() || history.sinceReturnMillis() >= PROBE_MILLIS));
    }

    private boolean hasReason(Reason reason) {
        return switch (reason) {
            case CHECKPOINTS -> local.hasSlowCheckpoints();
            case TAKEOVER -> forecast.predictPercent(local) >= MIN_BALANCE_PERCENT;
            case QUEUE -> snapshot.queuedMillis() >= LASTING_QUEUE_MILLIS;
            case SLOWNESS -> local.isSlow();
            case BALANCE -> snapshot.shifts().isEmpty() && local.utilizationPercent() >= MIN_BALANCE_PERCENT;
        };
    }

    /** Prefers a group that is away from its home anyway, then the least busy target, then the heaviest group. */
    private void addHandovers(Reason reason) {
        int maxCount = switch (reason) {
            case CHECKPOINTS, TAKEOVER -> Integer.MAX_VALUE;
            case QUEUE ->
                snapshot.stepCount() * (local.queueDelayMillis() >= SEVERE_DELAY_MILLIS ? SEVERE_STEP_FACTOR : 1);
            case SLOWNESS, BALANCE -> snapshot.stepCount();
        };
        ledGroups.sort(Comparator.comparing(this::isAtHome)
                .thenComparingDouble(this::predictLowestTargetPercent)
                .thenComparingDouble(group -> -group.weight()));
        for (LedGroup group : ledGroups) {
            if (handovers.size() < maxCount) {
                streamPeers(group.readyNodeIds())
                        .map(target -> new Handover(group, target, reason, predictTargetPercent(group, target, reason)))
                        .filter(this::isUseful)
                        .min(Comparator.comparingDouble(Handover::predictedPercent))
                        .ifPresent(handover -> {
                            handovers.add(handover);
                            forecast.addShift(local, handover.target(), group.weight());
                        });
            }
        }
    }

    private boolean isUseful(Handover handover) {
        LedGroup group = handover.group();
        ShardLoad target = handover.target();
        boolean relievesLoop = group.weight() >= MIN_WEIGHT && !target.isSlow();
        boolean isTargetAway = target.region() != group.id().home();
        boolean hasAllVoters = streamPeers(group.voterNodeIds()).allMatch(ShardLoad::isHealthy);
        double gainPercent = forecast.predictPercent(local) - handover.predictedPercent();
        return switch (handover.reason()) {
            // This shard refuses contents as a follower too, so a transfer helps only if both other voters keep up.
            case CHECKPOINTS ->
                hasAllVoters && streamPeers(group.voterNodeIds()).allMatch(ShardLoad::hasCheckpointHeadroom);
            case TAKEOVER ->
                group.isTakenOver()
                        && isTargetAway
                        && relievesLoop
                        && gainPercent >= MIN_TAKEOVER_GAIN_PERCENT
                        && !(target.hasQueue() && target.utilizationPercent() > local.utilizationPercent());
            // A shard that exchanges its own group for a foreign one would take it back, and never settle.
            case QUEUE ->
                relievesLoop
                        && canAbsorbQueue(target, handover.predictedPercent())
                        && (!isAtHome(group)
                                || !leadsForeignGroup
                                || snapshot.queuedMillis() >= URGENT_QUEUE_MILLIS
                                || local.queueDelayMillis() >= SEVERE_DELAY_MILLIS);
            // Every commit waits for a slow log that the quorum needs, whichever replica leads.
            case SLOWNESS ->
                (hasAllVoters || snapshot.hasSlowLoop())
                        && !target.isSlow()
                        && !target.hasQueue()
                        && forecast.predictPercent(target)
                                < (hasAllVoters ? MAX_SLOWNESS_TARGET_PERCENT : MAX_SLOWNESS_SURVIVOR_PERCENT);
            // A healthy home will soon take its group back.
            case BALANCE ->
                !isAtHome(group)
                        && isTargetAway
                        && relievesLoop
                        && !target.hasQueue()
                        && gainPercent >= MIN_BALANCE_GAIN_PERCENT
                        && (!hasAllVoters || local.utilizationPercent() >= MAX_TARGET_PERCENT);
        };
    }

    /** The longer the local queue, the less spare time {@code target} may keep. */
    private boolean canAbsorbQueue(ShardLoad target, double predictedPercent) {
        if (local.queueDelayMillis() >= SEVERE_DELAY_MILLIS || local.isOverloaded()) {
            return (!target.hasQueue() || SEVERE_DELAY_RATIO * target.queueDelayMillis() < local.queueDelayMillis())
                    && forecast.predictPercent(target) < MAX_URGENT_TARGET_PERCENT
                    && predictedPercent < MAX_SEVERE_TARGET_PERCENT;
        }
        return !target.hasQueue()
                && (predictedPercent < MAX_TARGET_PERCENT
                        || (snapshot.queuedMillis() >= URGENT_QUEUE_MILLIS
                                && forecast.predictPercent(target) < MAX_URGENT_TARGET_PERCENT
                                && predictedPercent < ShardLoad.SATURATED_PERCENT));
    }

    private double predictTargetPercent(LedGroup group, ShardLoad target, Reason reason) {
        return reason == Reason.TAKEOVER
                ? forecast.predictAfterTakeover(local, target, group.weight())
                : forecast.predictAfterShift(local, target, group.weight());
    }

    private double predictLowestTargetPercent(LedGroup group) {
        return streamPeers(group.readyNodeIds())
                .mapToDouble(forecast::predictPercent)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private boolean isAtHome(LedGroup group) {
        return group.id().home() == local.region();
    }

    private Stream<ShardLoad> streamPeers(List<Integer> nodeIds) {
        return nodeIds.stream().map(this::getPeer);
    }

    private ShardLoad getPeer(int nodeId) {
        return requireNonNull(snapshot.peers().get(nodeId));
    }
}
