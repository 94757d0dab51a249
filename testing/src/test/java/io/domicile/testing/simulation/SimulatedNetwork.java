package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.EventQueue.NANOS_PER_MILLI;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/** The directed links between all machines, with their latencies and faults. */
final class SimulatedNetwork {
    /** The host discards a transmitted frame between nodes that has not arrived within this time. */
    static final long MAX_FRAME_DELAY_NANOS = 1_500 * NANOS_PER_MILLI;

    /** The heartbeat, replication and bulk lanes, or the three of a border. Client links use the first. */
    private static final int LANE_COUNT = 3;

    /** What a fault adds to every frame of a jurisdiction. */
    record Noise(double lossProbability, double repeatProbability, double delayProbability, int maxDelayMillis) {}

    /** Limits each direction of the selected links between nodes. {@link SendQueues} enforces it. */
    record BandwidthLimit(double bytesPerSecond, BiPredicate<Machine, Machine> selector) {}

    private static final class Link {
        final long latencyNanos;
        final long[] lastArrivalNanos = new long[LANE_COUNT];
        final List<Runnable> retransmissions = new ArrayList<>();
        final List<Runnable> connectionRetransmissions = new ArrayList<>();
        int cutCount;
        long queueingNanos;

        Link(long latencyNanos) {
            this.latencyNanos = latencyNanos;
        }
    }

    /** How often minutes or hours have passed at once. */
    int timeSkipCount;

    private final EventQueue events;
    private final Scenario scenario;
    private final SplittableRandom random;
    private final Link[][] links;
    private final List<BandwidthLimit> bandwidthLimits = new ArrayList<>();
    private final List<Noise> borderNoises = new ArrayList<>();
    private final List<List<Noise>> noisesByJurisdiction = new ArrayList<>();

    SimulatedNetwork(Environment environment, Scenario scenario, List<Machine> machines) {
        events = environment.events;
        this.scenario = scenario;
        random = environment.createRandom("network");
        links = new Link[machines.size()][machines.size()];
        for (Machine from : machines) {
            for (Machine to : machines) {
                int latencyMicros = from.jurisdiction != to.jurisdiction
                        ? random.nextInt(40_000, 75_000)
                        : from.region != to.region ? random.nextInt(1_000, 10_000) : random.nextInt(50, 300);
                links[from.id][to.id] = new Link(latencyMicros * 1_000L);
            }
        }
        Scenario.JURISDICTIONS.forEach(_ -> noisesByJurisdiction.add(new ArrayList<>()));
    }

    /** Delivers a frame between nodes zero or more times. */
    void sendFrame(Machine from, Machine to, int lane, Runnable delivery) {
        Link link = links[from.id][to.id];
        if (link.cutCount > 0) {
            // A connection that survives a short partition retransmits what was sent during it.
            long deadlineNanos = events.getNowNanos() + MAX_FRAME_DELAY_NANOS - link.latencyNanos;
            link.retransmissions.add(() -> {
                if (events.getNowNanos() <= deadlineNanos) {
                    events.scheduleNanos(link.latencyNanos, delivery);
                }
            });
            return;
        }
        Noise noise = findNoise(from, to);
        if (drawChance(random, noise == null ? scenario.lossProbability() : noise.lossProbability)) {
            return;
        }
        long delayNanos = drawDelayNanos(link, noise);
        if (noise == null && !scenario.reordersFrames()) {
            delayNanos = keepOrder(link, lane, delayNanos);
        }
        if (delayNanos <= MAX_FRAME_DELAY_NANOS) {
            events.scheduleNanos(delayNanos, delivery);
        }
        if (noise != null && drawChance(random, noise.repeatProbability)) {
            events.scheduleNanos(random.nextLong(link.latencyNanos, MAX_FRAME_DELAY_NANOS), delivery);
        }
    }

    /** Delivers a message of a client connection once and in order, however late. */
    void sendOnConnection(Machine from, Machine to, Runnable delivery) {
        Link link = links[from.id][to.id];
        if (link.cutCount > 0) {
            link.connectionRetransmissions.add(() -> sendOnConnection(from, to, delivery));
        } else {
            events.scheduleNanos(keepOrder(link, 0, drawDelayNanos(link, findNoise(from, to))), delivery);
        }
    }

    void setQueueingDelay(Machine from, Machine to, int delayMillis) {
        links[from.id][to.id].queueingNanos = delayMillis * NANOS_PER_MILLI;
    }

    void cutLink(Machine from, Machine to) {
        links[from.id][to.id].cutCount++;
    }

    void healLink(Machine from, Machine to) {
        Link link = links[from.id][to.id];
        if (--link.cutCount == 0) {
            if (!link.retransmissions.isEmpty() && random.nextBoolean()) {
                link.retransmissions.forEach(Runnable::run);
            }
            link.retransmissions.clear();
            link.connectionRetransmissions.forEach(Runnable::run);
            link.connectionRetransmissions.clear();
        }
    }

    boolean isConnected(Machine from, Machine to) {
        return links[from.id][to.id].cutCount == 0 && links[to.id][from.id].cutCount == 0;
    }

    void addBandwidthLimit(BandwidthLimit limit) {
        bandwidthLimits.add(limit);
    }

    void removeBandwidthLimit(BandwidthLimit limit) {
        bandwidthLimits.remove(limit);
    }

    /** Returns infinity for a link without a limit. */
    double getBytesPerSecond(Machine from, Machine to) {
        double bytesPerSecond = Double.POSITIVE_INFINITY;
        for (BandwidthLimit limit : bandwidthLimits) {
            if (limit.selector().test(from, to)) {
                bytesPerSecond = Math.min(bytesPerSecond, limit.bytesPerSecond());
            }
        }
        return bytesPerSecond;
    }

    void addNoise(int jurisdiction, Noise noise) {
        noisesByJurisdiction.get(jurisdiction).add(noise);
    }

    void removeNoise(int jurisdiction, Noise noise) {
        noisesByJurisdiction.get(jurisdiction).remove(noise);
    }

    void addBorderNoise(Noise noise) {
        borderNoises.add(noise);
    }

    void removeBorderNoise(Noise noise) {
        borderNoises.remove(noise);
    }

    private Noise findNoise(Machine from, Machine to) {
        if (from.jurisdiction != to.jurisdiction && !borderNoises.isEmpty()) {
            return borderNoises.getLast();
        }
        List<Noise> noises = noisesByJurisdiction.get(from.jurisdiction);
        if (noises.isEmpty()) {
            noises = noisesByJurisdiction.get(to.jurisdiction);
        }
        return noises.isEmpty() ? null : noises.getLast();
    }

    private long drawDelayNanos(Link link, Noise noise) {
        long delayNanos = link.latencyNanos + random.nextLong(link.latencyNanos / 2) + link.queueingNanos;
        return noise != null && drawChance(random, noise.delayProbability)
                ? delayNanos + random.nextLong(noise.maxDelayMillis * NANOS_PER_MILLI)
                : delayNanos;
    }

    private long keepOrder(Link link, int lane, long delayNanos) {
        link.lastArrivalNanos[lane] = Math.max(link.lastArrivalNanos[lane], events.getNowNanos() + delayNanos);
        return link.lastArrivalNanos[lane] - events.getNowNanos();
    }
}
